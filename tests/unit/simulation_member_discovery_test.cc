// Clients and servers find the members of a set after replacements.
#include "unit/spares_fixture.h"

namespace mendfs::simulation_member_discovery_test {
namespace {

class MemberDiscoveryTest : public testing::Test, public SparesRun {
 protected:
  MemberDiscoveryTest() : SparesRun(1, 3) {}

  // Returns once the replaced server is a spare.
  Task<> ReplaceAndRelease(size_t server_index, size_t spare_index) {
    co_await Replace(server_index, spare_index);
    EXPECT_TRUE(co_await WaitForState(server_index, ReplicaState::kSpare));
  }

  static Task<bool> ReadRoot(SimulatedClient& client) {
    co_return (co_await client.GetSession().reader.Read(MakeInodeKey(kRootId))).has_value();
  }
};

TEST_F(MemberDiscoveryTest, AConfigurationWithoutSparesFindsMembersAtOtherIndexes) {
  const auto scenario = [&]() -> Task<> {
    co_await ReplaceAndRelease(0, 3);
    co_await ReplaceAndRelease(1, 0);
    co_await ReplaceAndRelease(2, 1);
    ClusterMap map = client_.GetSession().cluster.map;
    map.spare_addresses.clear();
    SimulatedClient& reader = cluster_.AddClient("old configuration");
    reader.Restart(CrashType::kProcess, &map);
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_TRUE(co_await ReadRoot(reader));
    EXPECT_LT(client_.host.GetTime() - start_time, 1s);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MemberDiscoveryTest, AVoterOfAnOldEpochDoesNotHideTheSet) {
  const auto scenario = [&]() -> Task<> {
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(2).GetOptions().cluster_map.spare_addresses.clear();
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kVoting));
    for (const size_t index : {4, 5}) GetServer(index).Crash(CrashType::kProcess);
    cluster_.fabric.RedirectAddress("s2:1", "closed:1");
    cluster_.fabric.ResetConnections(GetServer(2).host);
    GetServer(2).host.SetFrozen(true);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    GetServer(4).Start();
    co_await ReplaceAndRelease(0, 4);
    co_await ReplaceAndRelease(1, 0);
    Block(GetServer(2).host, {0, 1, 3, 4});
    GetServer(2).host.SetFrozen(false);
    cluster_.fabric.RedirectAddress("s2:1", "s2:1");
    EXPECT_EQ((co_await FetchStatus(2)).value().state, ReplicaState::kVoting);
    EXPECT_TRUE(co_await ReadRoot(cluster_.AddClient("new")));
    Unblock(GetServer(2).host, {0, 1, 3, 4});
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kSpare));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MemberDiscoveryTest, AClientFindsTheMembersWithinASecondAfterALongOutage) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {0, 1, 2}) co_await ReplaceAndRelease(index, index + 3);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    SimulatedClient& reader = cluster_.AddClient("early");
    const auto read_until_success = [&]() -> Task<> {
      while (!co_await ReadRoot(reader)) co_await reader.host.Sleep(1ms);
    };
    reader.tasks.Spawn(read_until_success());
    co_await Sleep(45s);
    for (const size_t index : {3, 4}) GetServer(index).Start();
    for (const size_t index : {3, 4}) EXPECT_TRUE(co_await WaitForState(index, ReplicaState::kVoting));
    co_await Sleep(1s);
    EXPECT_TRUE(reader.tasks.IsEmpty());
    reader.tasks.CancelAll();
    GetServer(5).Start();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_member_discovery_test
