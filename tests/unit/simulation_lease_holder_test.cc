// Leases of a client that replaces its control connection.
#include "rpc/call.h"
#include "unit/simulation_link_fixture.h"

namespace mendfs::simulation_lease_holder_test {
namespace {

// One control connection of a channel to server 0. It ignores recalls.
class ChannelConnection final : public ConnectionHandler {
 public:
  ChannelConnection(NetworkFabric& fabric, SimulatedClient& client)
      : network_(fabric, client.host, Role::kClient) {
    ReplicaSet& set = client.GetSession().cluster.GetSet(0);
    connection_ = network_.Connect(set.GetChannel(0).GetAddress(), set.MakeIdentity(0), *this);
  }

  void Send(const Request& request) { connection_->Send(EncodeRequest(kPingId, request)); }
  void Announce(uint64_t connection_number) {
    Send(AnnounceChannelRequest{.channel_id = 7, .connection_number = connection_number});
  }

  size_t recall_count = 0;
  bool is_closed = false;

 private:
  void HandleMessage(Buffer message) override {
    if (OpenMessage(message).DecodeNext<ReplyHeader>().value().id == kUnsolicitedId) ++recall_count;
  }
  void HandleClose(const Error& /*error*/) override { is_closed = true; }

  SimulatedNetwork network_;
  std::unique_ptr<Connection> connection_;
};

class SimulatedLeaseHolderTest : public SimulatedLinkTest {
 protected:
  // Returns how long server 0 takes to end the leases on `key`.
  Task<Duration> MeasureRecall(const Key& key) {
    const Duration start_time = GetTime();
    EXPECT_TRUE(co_await CallReplica(client_.GetSession().cluster.GetSet(0), 0, RecallLeasesRequest{key}));
    co_return GetTime() - start_time;
  }

  Task<Key> CreateLeasableKey() {
    const Key key = MakeInodeKey(co_await CreateFile(client_, 1));
    co_await Sleep(3s);
    co_return key;
  }

  static ReadRequest MakeLeaseRequest(const Key& key) {
    return {.key = key, .lease_condition = LeaseCondition::kIfIdle};
  }
};

TEST_F(SimulatedLeaseHolderTest, RecallReachesClientThatHasReconnected) {
  const auto scenario = [&]() -> Task<> {
    const Key key = co_await CreateLeasableKey();
    ReplicaSet& set = mount_.GetSession().cluster.GetSet(0);
    EXPECT_GT((co_await CallReplica(set, 0, MakeLeaseRequest(key))).value().lease_nanoseconds, 0);
    cluster_.fabric.ResetConnections(mount_.host);
    co_await Sleep(20ms);
    EXPECT_TRUE(co_await CallReplica(set, 0, PingRequest{}));
    EXPECT_LT(co_await MeasureRecall(key), 10ms);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedLeaseHolderTest, LostRecallIsRepeatedOnTheReplacement) {
  const auto scenario = [&]() -> Task<> {
    const Key key = co_await CreateLeasableKey();
    ReplicaSet& set = mount_.GetSession().cluster.GetSet(0);
    EXPECT_GT((co_await CallReplica(set, 0, MakeLeaseRequest(key))).value().lease_nanoseconds, 0);
    cluster_.fabric.ForgetConnections(mount_.host);
    TaskScope pings;
    pings.Spawn(CallReplica(set, 0, PingRequest{}));
    EXPECT_LT(co_await MeasureRecall(key), 600ms);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedLeaseHolderTest, LateReleaseOnReplacedConnectionErasesNoLease) {
  const auto scenario = [&]() -> Task<> {
    const Key key = co_await CreateLeasableKey();
    ChannelConnection first(cluster_.fabric, mount_);
    ChannelConnection second(cluster_.fabric, mount_);
    ChannelConnection third(cluster_.fabric, mount_);
    first.Announce(1);
    co_await Sleep(10ms);
    third.Announce(3);
    third.Send(MakeLeaseRequest(key));
    co_await Sleep(10ms);
    first.Send(ReleaseLeasesRequest{{key}});
    second.Announce(2);
    second.Send(ReleaseLeasesRequest{{key}});
    co_await Sleep(10ms);
    EXPECT_GT(co_await MeasureRecall(key), 900ms);
    EXPECT_TRUE(first.is_closed && second.is_closed && !third.is_closed);
    EXPECT_EQ(third.recall_count, 1);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_lease_holder_test
