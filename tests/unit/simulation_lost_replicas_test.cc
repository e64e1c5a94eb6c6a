// Replicas that start again after `server recover` has declared them lost.
#include "unit/offline_commands.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_lost_replicas_test {
namespace {

class LostReplicasTest : public testing::Test, public SparesRun {
 protected:
  explicit LostReplicasTest(size_t set_count = 1) : SparesRun(set_count) {}

  Task<> CrashAllServers() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
  }

  // Recovers from server 0, with new machines for servers 1 and 2.
  Task<> RecoverAtNewAddresses(std::string survivor_address) {
    new_members_ = {&GetServer(0), &cluster_.AddReplacement(1, "new:1"),
                    &cluster_.AddReplacement(2, "new:2")};
    for (SimulatedServer* server : new_members_) {
      server->Crash(CrashType::kProcess);
      server->GetOptions().cluster_map.SetServerAddress(0, survivor_address);
      server->GetOptions().cluster_map.SetServerAddress(1, "new:1");
      server->GetOptions().cluster_map.SetServerAddress(2, "new:2");
    }
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
    for (SimulatedServer* server : new_members_) server->Start();
    co_await Sleep(30s);
  }

  Task<> ExpectNoVoteWithoutSurvivor() {
    GetServer(0).Crash(CrashType::kProcess);
    for (const size_t index : {1, 2}) GetServer(index).Start();
    EXPECT_FALSE(co_await WaitForState(1, ReplicaState::kVoting, 10s));
    EXPECT_FALSE(co_await WaitForState(2, ReplicaState::kVoting, 1s));
  }

  void CrashNewMembers() {
    for (SimulatedServer* server : new_members_) server->Crash(CrashType::kProcess);
  }

  static Task<> AdoptAndStart(SimulatedServer& server) {
    co_await AdoptStore(server);
    server.Start();
  }

  std::array<SimulatedServer*, kReplicaCount> new_members_{};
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

TEST_F(LostReplicasTest, AClientThatHasSeenTheRecoveryRefusesThem) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    co_await RecoverAtNewAddresses("s0:1");
    co_await Publish(client_, "file");
    CrashNewMembers();
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await Sleep(10s);
    for (const OperationType type : {OperationType::kLookUp, OperationType::kCreate}) {
      const RecordedOperation* operation =
          co_await Record(client_, {.type = type, .location = {kRootId, "file"}});
      EXPECT_THAT(operation->error_code, testing::AnyOf(EROFS, EIO, EBUSY, ETIMEDOUT));
    }
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(LostReplicasTest, AFenceLeavesTheEvidenceOfAnOutdatedAdoption) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    SimulatedServer& server = GetServer(2);
    const NodeOptions& options = server.GetOptions();
    const auto store = (co_await OpenStore(server.host, server.disk, options.store, {})).value();
    ReplicaMetadata metadata = LoadMetadata(*store, options.cluster_map, 2).value();
    metadata.peer_positions[0] = {.boot_id = 1, .position = 20};
    const std::vector<Adoption> adoptions{{.id = 1, .announced_position = 10}};
    Identity identity(server.host, *store, options.timing, metadata, "s2:1", [](const Error& /*reason*/) {});
    identity.ObserveHello({.state = ReplicaState::kVoting,
                           .membership = {100, {{{7, 0}, {8, 1}, {9, 3}}}},
                           .member_id = 7,
                           .boot_id = 2},
                          {});
    EXPECT_TRUE(identity.GetMetadata().IsRetired());
    EXPECT_EQ(identity.GetMetadata().FindOutdatedAdoptions(adoptions), adoptions);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST(AdoptionTest, AStoreThatHasReachedTheMinimumEpochIsNotNewer) {
  const std::vector<Adoption> adoptions{{.id = 1, .member_id = 7, .min_epoch = 5000}};
  ReplicaMetadata metadata{.is_learner = false, .membership = {.epoch = 1}};
  EXPECT_EQ(metadata.FindOutdatedAdoptions(adoptions), adoptions);
  metadata.membership.epoch = 5001;
  EXPECT_THAT(metadata.FindOutdatedAdoptions(adoptions), testing::IsEmpty());
}

TEST(AdoptionTest, OnlyTheHistoryIdShowsThatAStoreHasSeenAnAdoption) {
  const std::vector<Adoption> adoptions{{.id = 1, .member_id = 7}};
  ReplicaMetadata metadata{.is_learner = false, .membership = {.epoch = 1U << 30U}};
  EXPECT_EQ(metadata.FindOutdatedAdoptions(adoptions), adoptions);
  metadata.membership.AddHistoryId(1);
  EXPECT_THAT(metadata.FindOutdatedAdoptions(adoptions), testing::IsEmpty());
}

class LostReplicasOfTwoSetsTest : public LostReplicasTest {
 protected:
  LostReplicasOfTwoSetsTest() : LostReplicasTest(2) {}

  // Afterwards only set 1 runs, and it has been restarted since the recovery.
  Task<> RecoverAndCutPower() {
    for (const size_t index : {3, 4, 5}) GetServer(index).Start();
    co_await RecoverAtNewAddresses("s0:1");
    CrashNewMembers();
    for (const size_t index : {3, 4, 5}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      GetServer(index).Start();
    }
  }
};

TEST_F(LostReplicasOfTwoSetsTest, AnotherSetStopsThemBeforeTheyVote) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    co_await RecoverAndCutPower();
    co_await ExpectNoVoteWithoutSurvivor();
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(LostReplicasOfTwoSetsTest, AnotherSetDoesNotStopThemAfterAnAdoption) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    co_await RecoverAndCutPower();
    for (const size_t index : {1, 2}) co_await AdoptAndStart(GetServer(index));
    co_await Sleep(10s);
    for (const size_t index : {1, 2}) EXPECT_TRUE(co_await WaitForState(index, ReplicaState::kVoting, 1s));
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(LostReplicasOfTwoSetsTest, AnotherSetDoesNotStopTheLearnerOfAnAdoptedPair) {
  const auto scenario = [&]() -> Task<> {
    co_await CrashAllServers();
    const SimulatedDisk::Image backup = GetServer(0).disk.TakeSnapshot();
    co_await RecoverAndCutPower();
    GetServer(0).disk.RestoreSnapshot(backup, SimulatedDisk::RestoreMode::kBlockLevel);
    GetServer(0).GetOptions().cluster_map = GetServer(1).GetOptions().cluster_map;
    for (const size_t index : {0, 1}) co_await AdoptAndStart(GetServer(index));
    GetServer(2).disk.Wipe();
    GetServer(2).disk.SetSyncDelay(5ms);
    GetServer(2).Start();
    // The relayed membership precedes the first hello, which carries the adoptions.
    branch_counts_.clear();
    while (!branch_counts_.contains("standby joins a set")) co_await Sleep(1ms);
    Block(GetServer(2).host, {0, 1});
    co_await Sleep(1s);
    Unblock(GetServer(2).host, {0, 1});
    co_await Sleep(30s);
    for (const size_t index : {0, 1, 2})
      EXPECT_TRUE(co_await WaitForState(index, ReplicaState::kVoting, 10s)) << index;
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_lost_replicas_test
