// The wait for a quorum while each new connection advances and then closes.
#include "rpc/cluster_client.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_failing_handshake_test {
namespace {

class AdvancingConnection final : public Connection {
 public:
  void Send(std::span<const Buffer> /*fragments*/) override {}
  size_t GetQueuedBytes() const override { return 0; }
  size_t GetIncompleteMessageBytes() const override { return ++received_bytes_; }
  ConnectionProgress GetProgress() const override { return {.transferred_bytes = received_bytes_}; }
  Role GetRemoteRole() const override { return Role::kAdmin; }
  RemoteEnd GetRemoteEnd() const override { return {}; }
  const std::string& GetRemoteAddress() const override { return address_; }
  void SetHandler(ConnectionHandler& new_handler) override { *handler = &new_handler; }

  const std::shared_ptr<ConnectionHandler*> handler = std::make_shared<ConnectionHandler*>();

 private:
  mutable size_t received_bytes_ = 0;
  std::string address_;
};

// Closes each connection with `error_code` after `lifetime`.
class FailingNetwork final : public Network {
 public:
  FailingNetwork(Scheduler& scheduler, Duration lifetime, int error_code)
      : scheduler_(scheduler), lifetime_(lifetime), error_code_(error_code) {}

  std::unique_ptr<Connection> Connect(const std::string& /*address*/, const ServerIdentity& /*expected*/,
                                      ConnectionHandler& handler) override {
    auto connection = std::make_unique<AdvancingConnection>();
    connection->SetHandler(handler);
    scope_.Spawn(CloseConnectionLater(connection->handler));
    return connection;
  }

  Result<std::unique_ptr<Listener>> Listen(const std::string& /*address*/, const ServerIdentity& /*identity*/,
                                           AcceptCallback /*callback*/) override {
    return MakeError(ENOTSUP);
  }

 private:
  Task<> CloseConnectionLater(std::weak_ptr<ConnectionHandler*> weak_handler) {
    co_await scheduler_.Sleep(lifetime_);
    if (const auto handler = weak_handler.lock()) (*handler)->HandleClose({error_code_, ""});
  }

  Scheduler& scheduler_;
  Duration lifetime_;
  int error_code_;
  TaskScope scope_;
};

class FailingHandshakeTest : public testing::Test, public DirectedRun {
 protected:
  static Task<> ExpectNoQuorum(ReplicaSet& set) { EXPECT_FALSE(co_await set.GetProber().WaitForQuorum()); }

  Task<> ExpectRefusal(int error_code, Duration timeout) {
    for (Duration lifetime = 1s; lifetime < 1250ms; lifetime += 25ms) {
      FailingNetwork network(client_.host, lifetime, error_code);
      ClusterClient cluster(client_.host, network, client_.GetSession().cluster.map, Timing());
      for (size_t index = 0; index < kReplicaCount; ++index)
        cluster.GetSet(0).GetChannel(index).Probe(/*pings_healthy_replica=*/true);
      co_await Sleep(lifetime + 1ms);
      TaskScope wait;
      wait.Spawn(ExpectNoQuorum(cluster.GetSet(0)));
      co_await Sleep(timeout);
      EXPECT_TRUE(wait.IsEmpty()) << "connections close after " << lifetime / 1ms << " ms";
    }
  }
};

TEST_F(FailingHandshakeTest, WrongServersAreRefusedAtOnce) {
  ExpectCorrectRun(ExpectRefusal(kIdentityMismatchCode, 2s));
}

TEST_F(FailingHandshakeTest, WrongKeyIsRefusedAtTheQuorumTimeout) {
  ExpectCorrectRun(ExpectRefusal(EACCES, 6s));
}

TEST_F(FailingHandshakeTest, ResetsAreRefusedAtTheOperationTimeout) {
  ExpectCorrectRun(ExpectRefusal(ECONNRESET, 21s));
}

}  // namespace
}  // namespace mendfs::simulation_failing_handshake_test
