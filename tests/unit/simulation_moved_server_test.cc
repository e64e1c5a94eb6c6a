// What `server replace --address` leaves to the old machine and to the old disk.
#include "server/node/offline_changes.h"
#include "tools/admin/replace_server.h"
#include "unit/known_issues.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_moved_server_test {
namespace {

class MovedServerTest : public testing::Test, public SparesRun {
 protected:
  MovedServerTest() : SparesRun(1, 1) {}

  Task<> Move(size_t server_index, std::string old_address, std::string address) {
    EXPECT_TRUE(
        co_await RecordMove(client_.GetSession(), server_index, std::move(old_address), std::move(address)));
  }

  // `mendfs server adopt` on a machine at `address`. REQUIRES: the server is stopped.
  Task<> Adopt(size_t server_index, std::string address) {
    SimulatedServer& server = GetServer(server_index);
    server.GetOptions().cluster_map.SetServerAddress(server_index, std::move(address));
    const auto store = (co_await OpenStore(server.host, server.disk, server.GetOptions().store, {})).value();
    EXPECT_TRUE(AdoptReplica(server.host, *store, server.GetOptions()));
    co_await store->WaitUntilDurable(store->GetPosition());
  }

  // Leaves "file" on server 0 and on a lost copy of the disk of server 2, which is stopped.
  Task<> PublishThroughMovedCopy() {
    for (const size_t index : {2, 3}) GetServer(index).Crash(CrashType::kProcess);
    const SimulatedDisk::Image snapshot = GetServer(2).disk.TakeSnapshot();
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:1"));
    co_await Sleep(1s);
    GetServer(1).Crash(CrashType::kProcess);
    GetServer(2).GetOptions().cluster_map.SetServerAddress(2, "new:1");
    GetServer(2).Start();
    co_await Sleep(3s);
    co_await Publish(client_, "file");
    GetServer(2).Crash(CrashType::kPowerLoss);
    GetServer(2).disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    GetServer(2).GetOptions().cluster_map.SetServerAddress(2, "s2:1");
    GetServer(1).Start();
    EXPECT_TRUE(co_await WaitForState(1, ReplicaState::kVoting));
  }

  Task<> MoveServer2WithItsDisk() {
    for (const size_t index : {2, 3}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:1"));
    GetServer(2).GetOptions().cluster_map.SetServerAddress(2, "new:1");
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  Task<> RestartMember(size_t server_index) {
    GetServer(server_index).Start();
    EXPECT_TRUE(co_await WaitForState(server_index, ReplicaState::kVoting));
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }
};

TEST_F(MovedServerTest, TheAdoptedDiskOfAFormerSpareRestoresTheQuorumAtANewAddress) {
  const auto scenario = [&]() -> Task<> {
    co_await Publish(client_, "file");
    co_await Replace(1, 3);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    GetServer(1).Crash(CrashType::kProcess);
    LoseDisk(2);
    co_await GetServer(3).ShutDown();
    co_await Adopt(3, "new:1");
    GetServer(3).Start();
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).GetOptions().cluster_map.SetServerAddress(3, "new:1");
    GetServer(0).Start();
    co_await Sleep(5s);
    EXPECT_EQ(co_await ReadFile("file"), 0);
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, TheOutdatedDiskOfAMemberThatMovesBackHidesNoFile) {
  TrustDiskFlushes();
  const auto scenario = [&]() -> Task<> {
    co_await PublishThroughMovedCopy();
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "s2:1"));
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(2).Start();
    // Server 1 has never seen the copy vote, so it cannot detect the rollback.
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kVoting, 10s));
    EXPECT_EQ(co_await ReadFile("file"), 0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, AnOutdatedDiskDoesNotVoteUnlessThePeersHaveAllRecords) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishThroughMovedCopy();
    Block(GetServer(0).host, {1});
    Block(GetServer(1).host, {0});
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "s2:1"));
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(2).Start();
    EXPECT_FALSE(co_await WaitForState(2, ReplicaState::kVoting, 10s));
    Unblock(GetServer(0).host, {1});
    Unblock(GetServer(1).host, {0});
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, TheDiskOfAMemberThatAnOperatorInstalledFollowsAMove) {
  const auto scenario = [&]() -> Task<> {
    co_await Replace(2, 3);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    for (const size_t index : {2, 3}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:1"));
    GetServer(1).Crash(CrashType::kProcess);
    co_await Adopt(3, "new:1");
    GetServer(3).Start();
    co_await Sleep(10s);
    EXPECT_EQ(co_await ReadFile("absent"), ENOENT);
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, TheDiskOfAMemberFollowsASecondMove) {
  const auto scenario = [&]() -> Task<> {
    co_await MoveServer2WithItsDisk();
    GetServer(2).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:2"));
    GetServer(1).Crash(CrashType::kProcess);
    co_await Adopt(2, "new:2");
    GetServer(2).Start();
    co_await Sleep(10s);
    EXPECT_EQ(co_await ReadFile("absent"), ENOENT);
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, KnownIssueTheDiskOfAMemberFollowsAnInterruptedSecondMove) {
  const auto scenario = [&]() -> Task<> {
    co_await MoveServer2WithItsDisk();
    // The partition makes the barrier of the first attempt time out.
    Block(GetServer(0).host, {1});
    Block(client_.host, {1});
    co_await Publish(client_, "file");
    GetServer(2).Crash(CrashType::kProcess);
    Unblock(client_.host, {1});
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:2"));
    Unblock(GetServer(0).host, {1});
    co_await Sleep(10s);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 2, "new:2"));
    GetServer(1).Crash(CrashType::kProcess);
    co_await Adopt(2, "new:2");
    GetServer(2).Start();
    const int error_code = co_await ReadFile("file");
    EXPECT_THAT(error_code, testing::AnyOf(0, EROFS));
    ExpectBrokenPromise(error_code == 0, "the disk of server 2 forms no quorum with server 0");
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, ASpareRunsAfterAMoveBackThatAMemberHasMissed) {
  const auto scenario = [&]() -> Task<> {
    GetServer(3).Crash(CrashType::kProcess);
    co_await Move(3, "s3:1", "new:1");
    GetServer(1).Crash(CrashType::kProcess);
    co_await Move(3, "new:1", "s3:1");
    co_await RestartMember(1);
    GetServer(3).Start();
    co_await Sleep(10s);
    EXPECT_TRUE(GetServer(3).IsRunning());
    GetServer(2).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(MovedServerTest, RebuiltMembersRefuseTheOldMachine) {
  const auto scenario = [&]() -> Task<> {
    GetServer(3).Crash(CrashType::kProcess);
    co_await Move(3, "s3:1", "new:1");
    for (const size_t index : {0, 1}) {
      LoseDisk(index);
      co_await RestartMember(index);
    }
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(3).Start();
    EXPECT_FALSE(co_await WaitForState(3, ReplicaState::kVoting));
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

class MovedServerOfTwoSetsTest : public testing::Test, public SparesRun {
 protected:
  MovedServerOfTwoSetsTest() : SparesRun(2, 1) {}
};

TEST_F(MovedServerOfTwoSetsTest, ASetThatHasMissedTheMoveRefusesTheOldMachine) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {3, 4, 5, 6}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await RecordMove(client_.GetSession(), 6, "s6:1", "new:1"));
    for (const size_t index : {3, 4, 5}) GetServer(index).Start();
    co_await Sleep(15s);
    // A complete set 0 would stop the old machine by itself.
    for (const size_t index : {0, 5}) GetServer(index).Crash(CrashType::kProcess);
    GetServer(5).disk.FailNextReads(SIZE_MAX);
    for (const size_t index : {5, 6}) GetServer(index).Start();
    EXPECT_FALSE(co_await WaitForState(6, ReplicaState::kVoting));
  };
  const auto run = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await scenario();
  };
  EXPECT_TRUE(simulation_.Run(run(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_moved_server_test
