// Wrong cluster maps, wrong addresses and keys of other sets, at production timing.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "simulation_fixture.h"
#include "tools/admin/fsck.h"

namespace mendfs::simulation_identity_test {
namespace {

using testing::HasSubstr;

class SimulatedIdentityTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedIdentityTest() : DirectedRun({.set_count = 2}) {}

  Task<> ExpectPromptRefusal(ClusterMap map, std::string expected_text) {
    SimulatedClient& client = cluster_.AddClient("misconfigured");
    client.Restart(CrashType::kProcess, &map);
    const TimePoint start_time = client_.host.GetTime();
    const Result<Attributes> root = co_await GetAttributes(client.GetSession(), kRootId);
    EXPECT_LT(client_.host.GetTime() - start_time, 1s);
    EXPECT_TRUE(HasErrorCode(root, EROFS));
    EXPECT_THAT(root ? "" : root.error().message, HasSubstr(expected_text));
  }

  template <typename RequestType>
  Task<> ExpectWrongSet(RequestType request) {
    const auto reply = co_await CallReplica(client_.GetSession().cluster.GetSet(0), 0, std::move(request));
    EXPECT_EQ(reply ? Status::kOk : reply.error(), Status::kWrongSet) << typeid(RequestType).name();
  }

  // As wire version 3 did for a client with a wrong map. The rows reach the index.
  static Task<> StoreForeignKeys(SimulatedServer& server, std::vector<Key> keys) {
    const mendfs::Record record{{.sequence = 1}, Encode(Value{Counter{1}})};
    server.Crash(CrashType::kProcess);
    StoreOptions options = MakeSimulatedStoreOptions();
    options.memory_bytes = 1;
    auto store = (co_await OpenStore(server.host, server.disk, options, {})).value();
    for (const Key& key : keys) {
      store->Insert(Table::kRecords, key, Encode(record));
      store->Insert(Table::kPendingPrevious, key, {});
    }
    while (!server.disk.GetImage().index->contains(static_cast<char>(Table::kRecords) + keys.back()))
      co_await server.host.Sleep(10ms);
    store.reset();
    server.Start();
  }

  const ClusterMap map_ = client_.GetSession().cluster.map;
  const Key own_key_ = MakeInodeKey(MakeFileId(1000, 1, 0));
  const Key foreign_key_ = MakeInodeKey(MakeFileId(1000, 1, 1));
};

TEST_F(SimulatedIdentityTest, RefusesAWrongMapWithinASecond) {
  const auto scenario = [&]() -> Task<> {
    const auto& sets = map_.set_addresses;
    const std::string& id = map_.cluster_id;
    co_await ExpectPromptRefusal({id, {sets[0]}}, "expected set count 1, found set count 2");
    co_await ExpectPromptRefusal({id, {sets[0], sets[1], sets[1]}},
                                 "expected set count 3, found set count 2");
    co_await ExpectPromptRefusal({id, {sets[1], sets[0]}}, "expected server 0, found server 3");
    co_await ExpectPromptRefusal({id, {{"s1:1", "s0:1", "s2:1"}, sets[1]}},
                                 "expected server 0, found server 1");
    co_await ExpectPromptRefusal({id, {{"s2:1", "s2:1", "s2:1"}, sets[1]}},
                                 "expected server 1, found server 2");
    co_await ExpectPromptRefusal({"other", sets}, "expected cluster other, found cluster simulated");
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedIdentityTest, ExcludesAServerWithAnotherLeaseDuration) {
  const auto scenario = [&]() -> Task<> {
    SimulatedServer& server = GetServer(0);
    server.Crash(CrashType::kProcess);
    server.GetOptions().timing.lease_duration /= 2;
    server.Start();
    co_await Sleep(3s);
    co_await MakeFile({kRootId, "file"}, "content");
    ReplicaSet& set = client_.GetSession().cluster.GetSet(0);
    EXPECT_FALSE(co_await CallReplica(set, 0, PingRequest{}));
    EXPECT_THAT(set.GetChannel(0).GetLastError().message, HasSubstr("found lease nanoseconds 500000000"));
    server.Crash(CrashType::kProcess);
    server.GetOptions().timing.lease_duration *= 2;
    server.Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedIdentityTest, RefusesEveryReadAndChangeOfAKeyOfAnotherSet) {
  const auto scenario = [&]() -> Task<> {
    co_await ExpectWrongSet(ReadRequest{.key = foreign_key_});
    const auto renewal = co_await CallReplica(client_.GetSession().cluster.GetSet(0), 0,
                                              ReadRequest{.key = own_key_, .renewals = {{foreign_key_}}});
    EXPECT_THAT(renewal.value().renewal_nanoseconds, testing::ElementsAre(0));
    co_await ExpectWrongSet(AcceptRequest{.key = foreign_key_});
    co_await ExpectWrongSet(ReadBlobsRequest{.key = foreign_key_});
    co_await ExpectWrongSet(ScanRequest{.begin = foreign_key_, .end = foreign_key_ + "z"});
    const std::vector<Key> guard_keys = MakeGuardKeys(kRootId);
    co_await ExpectWrongSet(ScanRequest{.guard_key = guard_keys[GetSlot(guard_keys[0]) % 2 == 1 ? 0 : 1]});
    co_await ExpectWrongSet(LockRequest{.key = foreign_key_});
    co_await ExpectWrongSet(RecallLeasesRequest{foreign_key_});
    co_await ExpectWrongSet(ReadShardsRequest{guard_keys});
    co_await ExpectWrongSet(PageLeaseRequest{.keys = {foreign_key_}});
    co_await ExpectWrongSet(FindSilentHoldersRequest{foreign_key_});
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedIdentityTest, HealsAndReportsAStoreThatHoldsAKeyOfAnotherSet) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<Key> keys = {MakeAllocatorKey(1)};
    for (const size_t server_index : {0, 1}) co_await StoreForeignKeys(GetServer(server_index), keys);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ((co_await CheckConsistency(client_.GetSession())).value().misplaced_record_count, 1);
    for (size_t server_index = 0; server_index < 2; ++server_index) {
      GetServer(server_index).Crash(CrashType::kProcess);
      GetServer(server_index).disk.Wipe();
      GetServer(server_index).Start();
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      EXPECT_EQ((co_await CheckConsistency(client_.GetSession())).value().problem_count, 0);
    }
    EXPECT_EQ((co_await CheckConsistency(client_.GetSession())).value().misplaced_record_count, 1);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedIdentityTest, SalvagesAnIndexThatIsDamagedAmongKeysOfAnotherSet) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<Key> keys = {MakeAllocatorKey(1), MakeAllocatorKey(3), MakeAllocatorKey(5)};
    for (const size_t server_index : {0, 1, 2}) co_await StoreForeignKeys(GetServer(server_index), keys);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await GetServer(0).ShutDown();
    const std::string index_key = static_cast<char>(Table::kRecords) + keys[1];
    GetServer(0).disk.GetImage().index_damage.push_back({index_key, index_key});
    GetServer(0).Start();
    co_await Sleep(10s);
    const auto status = co_await CallReplica(client_.GetSession().cluster.GetSet(0), 0, StatusRequest{});
    EXPECT_EQ(status.value().state, ReplicaState::kVoting);
    EXPECT_EQ(status.value().membership.epoch, 0);
    EXPECT_EQ(status.value().lost_key_count, 0);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_identity_test
