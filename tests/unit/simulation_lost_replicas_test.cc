// Replicas that start again after `server recover` has declared them lost.
#include "unit/spares_fixture.h"

namespace mendfs {
namespace {

class LostReplicasTest : public testing::Test, public SparesRun {
 protected:
  Task<> CrashAllServers() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
  }

  // Recovers from server 0, with new machines for servers 1 and 2.
  Task<> RecoverAtNewAddresses(std::string survivor_address) {
    const std::array servers{&GetServer(0), &cluster_.AddReplacement(1, "new:1"),
                             &cluster_.AddReplacement(2, "new:2")};
    for (SimulatedServer* server : servers) {
      server->Crash(CrashType::kProcess);
      server->GetOptions().cluster_map.SetServerAddress(0, survivor_address);
      server->GetOptions().cluster_map.SetServerAddress(1, "new:1");
      server->GetOptions().cluster_map.SetServerAddress(2, "new:2");
    }
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
    for (SimulatedServer* server : servers) server->Start();
    co_await Sleep(30s);
  }

  Task<> ExpectNoVoteWithoutSurvivor() {
    GetServer(0).Crash(CrashType::kProcess);
    for (const size_t index : {1, 2}) GetServer(index).Start();
    EXPECT_FALSE(co_await WaitForState(1, ReplicaState::kVoting, 10s));
    EXPECT_FALSE(co_await WaitForState(2, ReplicaState::kVoting, 1s));
  }
};

TEST_F(LostReplicasTest, MembersAtNewAddressesStopThemBeforeTheyVote) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    co_await RecoverAtNewAddresses("s0:1");
    co_await ExpectNoVoteWithoutSurvivor();
    for (const size_t index : {1, 2})
      EXPECT_EQ(GetServer(index).GetExitError().value_or(Error()).code, EIDRM);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(LostReplicasTest, FormerSparesRetireThemBeforeTheyVote) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
    for (const size_t index : {0, 3, 4}) GetServer(index).Start();
    for (const size_t index : {3, 4}) EXPECT_TRUE(co_await WaitForState(index, ReplicaState::kVoting, 5min));
    co_await Sleep(5s);
    // Otherwise their search for the members may find the spares first.
    for (const size_t index : {1, 2}) GetServer(index).GetOptions().cluster_map.spare_addresses.clear();
    co_await ExpectNoVoteWithoutSurvivor();
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(LostReplicasTest, ARecoveryOnOtherMachinesDoesNotStopTheOriginalServers) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await RecoverAtNewAddresses("new:3");
    for (const size_t index : {1, 2}) EXPECT_TRUE(co_await WaitForState(index, ReplicaState::kVoting));
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs
