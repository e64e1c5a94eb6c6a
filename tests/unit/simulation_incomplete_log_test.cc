// A server whose disk may have lost its last acknowledged writes.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "server/heal/records/undecided_keys.h"
#include "server/replica/lost_keys.h"
#include "tools/admin/health.h"
#include "tools/admin/repair_tree.h"
#include "unit/incomplete_log_fixture.h"
#include "unit/known_issues.h"

namespace mendfs::simulation_incomplete_log_test {
namespace {

class IncompleteLogTest : public ::testing::Test, public IncompleteLogRun {
 protected:
  // Server 0 crashes while server 2 lags. Then server 1 dies.
  Task<> RestartBesideDeadPeer(bool keeps_volatile_watermark) {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(10s);
    co_await WriteFile();
    GetServer(0).Crash(CrashType::kProcess);
    if (!keeps_volatile_watermark) GetServer(0).disk.DeleteVolatileWatermarks();
    GetServer(2).Start();
    co_await Sleep(30s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
  }

  // Each server in turn stays silent after a power cut of all three.
  Task<> CutPowerWithEachDeadServer(bool needs_operator) {
    co_await CreateFile();
    for (const size_t dead_index : {0, 1, 2}) {
      co_await WriteFile();
      for (const size_t index : {1, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
      co_await Sleep(10s);
      GetServer(0).Crash(CrashType::kPowerLoss);
      for (const size_t index : GetPeerServerIndexes(dead_index)) GetServer(index).Start();
      co_await Sleep(5s);
      if (needs_operator) co_await ExpectSetWaitsForOperator(dead_index);
      EXPECT_EQ((co_await ReadFile())->bytes, "new");
      GetServer(dead_index).Start();
      co_await Sleep(20s);
    }
  }

  Task<> ExpectSetWaitsForOperator(size_t silent_index) {
    co_await Sleep(20min);
    EXPECT_EQ((co_await ReadFile())->error_code, EROFS);
    const Assessment assessment = AssessHealth((co_await FetchHealSummary(client_.GetSession())).value());
    const std::string problems = fmt::format("{}", fmt::join(assessment.problems, "\n"));
    const size_t command_offset =
        problems.find(fmt::format("`mendfs server replace --index {} --accept-data-loss`", silent_index));
    EXPECT_NE(command_offset, std::string::npos) << problems;
    EXPECT_LT(problems.find(fmt::format("start server {}", silent_index)), command_offset) << problems;
    EXPECT_EQ(co_await SkipServer(silent_index), true);
  }

  Task<> RebootServer(size_t server_index) {
    co_await GetServer(server_index).ShutDown();
    GetServer(server_index).Crash(CrashType::kPowerLoss);
    co_await Sleep(1min);
    GetServer(server_index).Start();
  }

  Task<> ExpectSetWaitsForServer1() {
    co_await Sleep(30min);
    EXPECT_EQ((co_await ReadFile())->error_code, EROFS);
    GetServer(1).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  }

  // Returns the number of segments in which it has damaged `content`, in two sectors, which no parity
  // restores.
  size_t DamageBlob(size_t server_index, const std::string& content) {
    size_t damaged_count = 0;
    for (auto& [number, segment] : GetServer(server_index).disk.GetImage().segments) {
      const size_t offset = segment.bytes.find(content.substr(0, 64));
      if (offset == std::string::npos) continue;
      segment.bytes[offset] ^= 1;
      segment.bytes[offset + kSectorBytes] ^= 1;
      ++damaged_count;
    }
    return damaged_count;
  }

  // Only server 0 stores a write, whose blob is then damaged.
  Task<> DamageUndecidedWrite() {
    co_await CreateFile();
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "old"});
    for (const size_t index : {1, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
    const std::string content = "new" + std::string(2000, 'x');
    const RecordedOperation* write =
        co_await Record(client_, {.type = OperationType::kWrite, .file_id = file_id_, .bytes = content});
    EXPECT_EQ(write->error_code, EIO);
    client_.Restart(CrashType::kPowerLoss);
    EXPECT_EQ(DamageBlob(0, content), 1);
  }

  // Only that replica gets the accept, which repeats the current value.
  Task<> StoreUndecidedVersion(size_t replica_index, const Key& key) {
    const Ballot ballot = client_.GetSession().proposer.MakeBallot(key);
    const mendfs::Record record =
        (co_await CallReplica(GetSet(), replica_index, ReadRequest{.key = key})).value().record;
    Value value = DecodeValue(key, record.value).value();
    value.new_blobs.clear();
    EXPECT_TRUE(
        co_await CallReplica(GetSet(), replica_index, AcceptRequest{key, {{ballot, 1}, Encode(value)}}));
  }

  Task<> StartServers1And2() {
    for (const size_t index : {1, 2}) {
      GetServer(index).Start();
      co_await Sleep(1min);
    }
  }

  // As `server recover-keys` does.
  Task<> AcceptLossOfServer2() {
    SimulatedServer& server = GetServer(2);
    co_await server.ShutDown();
    const auto accept_loss = [&]() -> Task<> {
      const auto store = co_await OpenStore(server.host, server.disk, SimulatedClusterOptions().store, {});
      LostKeys(*store.value()).AcceptLoss();
      co_await store.value()->SealLog();
    };
    co_await accept_loss();
    server.Start();
    co_await Sleep(1min);
  }
};

TEST_F(IncompleteLogTest, ServerWaitsForTheOnlyOtherHolderOfItsLastWrites) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(5s);
    co_await WriteAndLoseBatch(CrashType::kProcess);
    GetServer(1).Crash(CrashType::kProcess);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(30min);
    EXPECT_EQ((co_await ReadFile())->error_code, EROFS);
    GetServer(1).Start();
    co_await WaitUntilVoting(0);
    GetServer(1).Crash(CrashType::kProcess);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, ServerRepairsPeersThatCannotReachEachOtherBeforeItVotes) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    co_await WriteAndLoseBatch(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(client_.host);
    cluster_.fabric.Unblock(client_.host, GetServer(2).host);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    GetServer(1).Crash(CrashType::kProcess);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, SetResumesAfterAPowerCutBesidePartitionedPeers) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
    co_await Sleep(1min);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, ServerRepairsANewDirectoryOfPartitionedPeers) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    for (const size_t index : {0, 1}) cluster_.fabric.Block(GetServer(index).host, GetServer(2).host);
    cluster_.fabric.Block(GetServer(0).host, GetServer(1).host);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"});
    file_id_ = co_await MakeFile({directory_id, "frame"}, "new");
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    client_.Restart(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(client_.host);
    cluster_.fabric.ResetConnections(GetServer(0).host);
    cluster_.fabric.Unblock(client_.host, GetServer(2).host);
    for (const size_t index : {1, 2}) cluster_.fabric.Unblock(GetServer(0).host, GetServer(index).host);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Execute({.type = OperationType::kLookUp, .location = {directory_id, "frame"}});
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DamagedUndecidedWriteDoesNotBlockAnAdmission) {
  const auto run_scenario = [&]() -> Task<> {
    co_await DamageUndecidedWrite();
    co_await StartServers1And2();
    EXPECT_TRUE(co_await IsVoting(2));
    co_await AcceptLossOfServer2();
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, DamagedUndecidedWriteDoesNotBlockARebuild) {
  const auto run_scenario = [&]() -> Task<> {
    co_await DamageUndecidedWrite();
    GetServer(2).disk.Wipe();
    co_await StartServers1And2();
    EXPECT_TRUE(co_await IsVoting(2));
    EXPECT_NE((co_await ReadFile())->error_code, 0) << "the lost disk may have acknowledged the write";
    co_await AcceptLossOfServer2();
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, KnownIssueDamagedUndecidedWriteDoesNotBlockItsFile) {
  const auto run_scenario = [&]() -> Task<> {
    co_await DamageUndecidedWrite();
    co_await StartServers1And2();
    ExpectBrokenPromise((co_await ReadFile())->bytes == "old", "the file is unreadable");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, WaitEndsWhenTheHolderStartsWithAnEmptyDisk) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(5s);
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    GetServer(0).disk.DeleteVolatileWatermarks();
    GetServer(1).disk.Wipe();
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, PowerCutWithADeadServerEndsWithoutAnOperatorIfFlushesAreTrusted) {
  TrustDiskFlushes();
  ExpectCorrectRun(CutPowerWithEachDeadServer(/*needs_operator=*/false));
}

TEST_F(IncompleteLogTest, PowerCutWithADeadServerEndsWithServerReplace) {
  ExpectCorrectRun(CutPowerWithEachDeadServer(/*needs_operator=*/true));
}

TEST_F(IncompleteLogTest, PowerCutWithADeadDiskEndsWithoutAnOperator) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    co_await WriteFile();
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    GetServer(1).disk.FailNextReads(SIZE_MAX);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    EXPECT_FALSE(GetServer(1).GetExitError());
    GetServer(1).disk.FailNextReads(0);
  };
  ExpectCorrectRun(run_scenario());
}

// Each server alone holds the latest version of one file, so none can wait until the other two vote.
TEST_F(IncompleteLogTest, SiteWidePowerCutWithUndecidedWritesEndsWithoutAnOperator) {
  const auto run_scenario = [&]() -> Task<> {
    std::vector<FileId> file_ids;
    for (const char* name : {"a", "b", "c"}) file_ids.push_back(co_await MakeFile({kRootId, name}, "old"));
    co_await Sleep(10s);
    for (size_t index = 0; index < kReplicaCount; ++index)
      co_await StoreUndecidedVersion(index, MakeInodeKey(file_ids[index]));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    client_.Restart(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(2s);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const ServerStatus status = (co_await CallReplica(GetSet(), index, StatusRequest{})).value();
      EXPECT_EQ(status.state, ReplicaState::kVoting);
      EXPECT_EQ(status.lost_key_count, 0);
    }
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, AcceptedMembershipOfAPartitionedPeerBlocksNoAdmission) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(0).Crash(CrashType::kPowerLoss);
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    cluster_.fabric.Block(GetServer(2).host, GetServer(1).host);
    const Membership current = GetSet().GetMembership();
    const ProposeMembershipRequest accept{current.epoch, {1, 1}, current.MakeSuccessor()};
    EXPECT_TRUE(co_await CallReplica(GetSet(), 1, accept));
    co_await Sleep(10s);
    GetServer(0).Start();
    co_await Sleep(5s);
    EXPECT_TRUE(co_await IsVoting(0));
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
    cluster_.fabric.Unblock(GetServer(2).host, GetServer(1).host);
  };
  ExpectCorrectRun(run_scenario());
}

// The peer dies just before the shutdown, when its last reply still shows it voting.
TEST_F(IncompleteLogTest, RebootsWorkBesideEachDeadPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    for (const size_t dead_index : {0, 1, 2}) {
      GetServer(dead_index).Crash(CrashType::kPowerLoss);
      for (const size_t index : GetPeerServerIndexes(dead_index)) {
        co_await RebootServer(index);
        co_await Sleep(2s);
        EXPECT_TRUE(co_await IsVoting(index));
        co_await WriteFile();
      }
      GetServer(dead_index).Start();
      co_await Sleep(20s);
    }
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, WitnessThatDiesDuringARebootNeedsServerReplace) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    co_await GetServer(0).ShutDown();
    co_await WriteFile();
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
    co_await ExpectSetWaitsForOperator(1);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, OperatorCannotSkipAServerBesideAnotherSilentOne) {
  const auto run_scenario = [&]() -> Task<> {
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
    co_await Sleep(10s);
    EXPECT_TRUE(HasErrorCode(co_await SkipServer(1), EBUSY));
    GetServer(2).Start();
    co_await Sleep(10s);
    EXPECT_FALSE(co_await IsVoting(0)) << "the refused command must have no effect";
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

// The peers' barrier needs a rewrite of the unchosen version, and thus the blob of the starting server.
TEST_F(IncompleteLogTest, StartingServerServesTheBlobThatThePeersBarrierNeeds) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(5s);
    const std::string content = "new" + std::string(20'000, 'x');
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = content});
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(1).Crash(CrashType::kProcess);
    client_.Restart(CrashType::kPowerLoss);
    EXPECT_EQ(DamageBlob(1, content), 1);
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await Sleep(10s);
    GetServer(0).Start();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await IsVoting(0));
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, CrashedServerVotesBesideADeadPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartBesideDeadPeer(/*keeps_volatile_watermark=*/true);
    co_await Sleep(5s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DetachedDiskThatLostTheLaggingPeerMarkDoesNotVote) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutWrite(CrashType::kProcess, RestoreMode::kDiskOnly);
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, RollbackToAShutdownOfTheSameBootDoesNotVote) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartFromShutdownImage(RestoreMode::kDiskOnly);
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

// Its store equals that of a detached disk which has lost a write of the dead peer.
TEST_F(IncompleteLogTest, ServerWithoutAVolatileWatermarkWaitsForServerReplace) {
  TrustDiskFlushes();
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartBesideDeadPeer(/*keeps_volatile_watermark=*/false);
    co_await ExpectSetWaitsForOperator(1);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DetachedDiskWithoutAVolatileWatermarkWaitsForBothPeers) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutWrite(CrashType::kProcess, RestoreMode::kBlockLevel);
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DetachedDiskDoesNotTrustAnOutdatedMarkOfALaggingPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(10s);
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(1).Start();
    co_await WriteAndLoseBatch(CrashType::kProcess);
    GetServer(1).Crash(CrashType::kProcess);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DiskThatLostWritesInAPowerCutWaitsForBothPeers) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutWrite(CrashType::kPowerLoss);
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, RollbackToAShutdownOfAnEarlierBootWaitsForTheWitness) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartFromShutdownImage(RestoreMode::kBlockLevel);
    co_await ExpectSetWaitsForServer1();
  };
  ExpectCorrectRun(run_scenario());
}

// The command's risk: the write is missing until the skipped server returns with its store.
TEST_F(IncompleteLogTest, SkippedServerKeepsTheWriteThatADiskHasLost) {
  const auto run_scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await RestartWithoutWrite(CrashType::kPowerLoss);
    co_await ExpectSetWaitsForOperator(1);
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
    GetServer(1).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(5s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

// Servers 0 and 1 agree, and a prepare usually asks only those two.
TEST_F(IncompleteLogTest, SkippedThirdVoterKeepsTheWriteThatADiskHasLost) {
  const auto run_scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await CreateFile();
    GetServer(1).Crash(CrashType::kProcess);
    co_await WriteAndLoseBatch(CrashType::kPowerLoss);
    GetServer(2).Crash(CrashType::kProcess);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await ExpectSetWaitsForOperator(2);
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, RollbackAfterASkippedWitnessIsDetectedByTheOtherPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RollBackAfterSkippingTheWitness();
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(1min);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    EXPECT_FALSE(co_await IsRollbackReported()) << "server 0 has not voted since";
  };
  ExpectCorrectRun(run_scenario());
}

// The second run of the proof in journal/admission.md.
TEST_F(IncompleteLogTest, RebootWorksBesideARestartedWitnessAndADeadPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await ShutDownAndStopWitness();
    for (const size_t index : {0, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
    GetServer(2).Start();
    co_await Sleep(1min);
    EXPECT_FALSE(co_await IsRollbackReported());
  };
  ExpectCorrectRun(run_scenario());
}

// The restarts raise the log position of server 0 above any that server 2 has seen.
TEST_F(IncompleteLogTest, HolderRestoresAndReportsAWriteAfterARollbackBesideASkippedWitness) {
  const auto run_scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await RollBackAfterSkippingTheWitness();
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
    for (const char* name : {"a", "b", "c"}) {
      co_await MakeFile({kRootId, name}, name);
      co_await RebootServer(0);
      co_await Sleep(10s);
    }
    GetServer(2).Start();
    co_await Sleep(1min);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    co_await Execute({.type = OperationType::kLookUp, .location = {kRootId, "c"}});
    co_await RebootServer(1);
    co_await Sleep(1min);
    EXPECT_TRUE(co_await IsRollbackReported());
    const TreeRepairOptions options{.report_problem = [](const auto&, const auto&) {}};
    EXPECT_TRUE(co_await RepairTree(client_.GetSession(), options));
    co_await Sleep(1min);
    EXPECT_FALSE(co_await IsRollbackReported());
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, PowerCutAfterTheChoiceOfAMoveNeedsNoSecondCommand) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    GetServer(1).Crash(CrashType::kPowerLoss);
    const Membership current = GetSet().GetMembership();
    const Membership moved = current.MakeSuccessor(1, {0, 1, "moved:1", JoinCause::kMove});
    for (const size_t index : {0, 2}) {
      EXPECT_TRUE(
          co_await CallReplica(GetSet(), index, ProposeMembershipRequest{current.epoch, {1, 1}, moved}));
    }
    for (const size_t index : {0, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
    cluster_.AddReplacement(1, "moved:1");
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(1min);
    EXPECT_EQ((co_await ReadFile())->bytes, "old");
  };
  ExpectCorrectRun(run_scenario());
}

// After a restart, the ring of the deferred batches begins at index 1 and ends at index 0.
TEST_F(IncompleteLogTest, ListOfUndecidedKeysCoversAWrappedRing) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    SimulatedServer& server = GetServer(0);
    co_await server.ShutDown();
    const NodeOptions& options = server.GetOptions();
    const std::unique_ptr<Store> store =
        (co_await OpenStore(server.host, server.disk, options.store, {})).value();
    const ReplicaMetadata metadata = LoadMetadata(*store, options.cluster_map, 0).value();
    const std::vector<Key> keys{MakeInodeKey(file_id_), MakeEntryKey(kRootId, "frame")};
    {
      Replica replica{
          server.host, *store, options.timing, {server.host, *store, options.timing, metadata, {}, {}}};
      for (const Key& key : keys) {
        const Value value = DecodeValue(key, replica.records.LoadRecord(key).value).value();
        const Ballot ballot{metadata.membership.epoch, replica.identity.GetClock().Tick(), 1};
        replica.records.StoreAccepted({.key = key, .record = {{ballot, 1}, Encode(value)}}, value,
                                      replica.records.LoadState(key));
        replica.records.GetWorkTables().GetDeferredKeys().SealBatches();
      }
    }
    Replica replica{
        server.host, *store, options.timing, {server.host, *store, options.timing, metadata, {}, {}}};
    const CheckedPeer peer{replica.identity.GetBootId(), metadata.membership.epoch};
    std::vector<Key> listed_keys;
    for (std::optional cursor = UndecidedKeyCursor(); cursor;) {
      const auto page =
          (co_await HandleListUndecidedKeys(replica, {.peer = peer, .cursor = *cursor})).value();
      for (const KeyVersion& each : page.keys) listed_keys.push_back(each.key);
      cursor = page.next_cursor;
    }
    EXPECT_EQ(listed_keys, keys);
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_incomplete_log_test
