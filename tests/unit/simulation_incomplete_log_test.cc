// A server whose disk may have lost its last acknowledged writes.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "rpc/call.h"
#include "server/replica/lost_keys.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_incomplete_log_test {
namespace {

using RestoreMode = SimulatedDisk::RestoreMode;

class IncompleteLogTest : public ::testing::Test, public DirectedRun {
 protected:
  Task<> CreateFile() {
    file_id_ = co_await MakeFile({kRootId, "frame"}, "old");
    co_await Sleep(10s);
  }

  // The disk of server 0 loses the write, in a power cut or while it is detached.
  Task<> WriteAndLoseBatch(CrashType crash_type, RestoreMode restore_mode = RestoreMode::kBlockLevel) {
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
    GetServer(0).Crash(crash_type);
    if (!is_watermark_cached_) GetServer(0).disk.Remount();
    GetServer(0).disk.RestoreSnapshot(snapshot, restore_mode);
    client_.Restart(CrashType::kPowerLoss);
  }

  // Server 0 crashes while server 2 lags, and its watermark is evicted. Then server 1 dies.
  Task<> RestartAfterEviction(bool keeps_volatile_watermark) {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(10s);
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).disk.Remount();
    if (!keeps_volatile_watermark) GetServer(0).disk.DeleteVolatileWatermarks();
    GetServer(2).Start();
    co_await Sleep(30s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
  }

  // Server 0 loses a write and the mark that server 2 lags. Server 1 stays down.
  Task<> RestartWithoutLaggingPeerMark(RestoreMode restore_mode) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await WriteAndLoseBatch(CrashType::kProcess, restore_mode);
    GetServer(1).Crash(CrashType::kProcess);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(10s);
  }

  // Server 0 returns to the image of a shutdown, and server 2 has missed the later write. Server 1 stays
  // down.
  Task<> RestartFromShutdownImage(RestoreMode restore_mode) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await CreateFile();
    for (const size_t index : {2, 0}) co_await GetServer(index).ShutDown();
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    GetServer(0).Start();
    co_await Sleep(5s);
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
    for (const size_t index : {0, 1}) co_await GetServer(index).ShutDown();
    GetServer(0).disk.RestoreSnapshot(snapshot, restore_mode);
    client_.Restart(CrashType::kPowerLoss);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(10s);
  }

  Task<> ExpectSetWaitsForServer1() {
    co_await Sleep(30min);
    EXPECT_EQ((co_await ReadFile())->error_code, EROFS);
    GetServer(1).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  }

  Task<bool> IsVoting(size_t server_index) {
    co_return (co_await CallReplica(client_.GetSession().cluster.GetSet(0), server_index, PingRequest{}))
        .has_value();
  }

  Task<const RecordedOperation*> ReadFile() {
    return Record(client_, {.type = OperationType::kRead, .file_id = file_id_, .length = 3});
  }

  // Returns the number of segments in which it has flipped a bit of `content`.
  size_t DamageBlob(size_t server_index, const std::string& content) {
    size_t damaged_count = 0;
    for (auto& [number, segment] : GetServer(server_index).disk.GetImage().segments) {
      const size_t offset = segment.bytes.find(content.substr(0, 64));
      if (offset == std::string::npos) continue;
      segment.bytes[offset] ^= 1;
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

  FileId file_id_ = 0;
  bool is_watermark_cached_ = false;  // A program reads it before server 0 starts.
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
    while (!co_await IsVoting(0)) co_await Sleep(10ms);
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
    while (!co_await IsVoting(0)) co_await Sleep(10ms);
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
    while (!co_await IsVoting(0)) co_await Sleep(10ms);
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
    GetServer(0).disk.Remount();
    GetServer(0).disk.DeleteVolatileWatermarks();
    GetServer(1).disk.Wipe();
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, PowerCutWithADeadServerEndsWithoutAnOperator) {
  const auto run_scenario = [&]() -> Task<> {
    co_await CreateFile();
    for (const size_t dead_index : {0, 1, 2}) {
      co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
      for (const size_t index : {1, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
      co_await Sleep(10s);
      GetServer(0).Crash(CrashType::kPowerLoss);
      for (const size_t index : GetPeerServerIndexes(dead_index)) GetServer(index).Start();
      co_await Sleep(5s);
      EXPECT_EQ((co_await ReadFile())->bytes, "new");
      GetServer(dead_index).Start();
      co_await Sleep(20s);
    }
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

TEST_F(IncompleteLogTest, IntactServerWithAnEvictedWatermarkVotesBesideADeadPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartAfterEviction(/*keeps_volatile_watermark=*/true);
    co_await Sleep(5s);
    EXPECT_EQ((co_await ReadFile())->bytes, "new");
    GetServer(1).Start();
  };
  ExpectCorrectRun(run_scenario());
}

TEST_F(IncompleteLogTest, DetachedDiskThatLostTheLaggingPeerMarkDoesNotVote) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutLaggingPeerMark(RestoreMode::kDiskOnly);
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

// Recovery then cannot distinguish an eviction of the watermark's page from a new mount.
TEST_F(IncompleteLogTest, KnownIssueServerWithoutAVolatileWatermarkWaitsForADeadPeer) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartAfterEviction(/*keeps_volatile_watermark=*/false);
    co_await Sleep(5min);
    const bool is_voting = co_await IsVoting(0);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_voting), "is_voting");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, DetachedDiskWithoutAVolatileWatermarkOrAMarkWaitsForBothPeers) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutLaggingPeerMark(RestoreMode::kBlockLevel);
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

// The store then equals an intact one in a new container.
TEST_F(IncompleteLogTest, KnownIssueDetachedDiskWithoutAVolatileWatermarkVotesWithoutItsWrites) {
  is_watermark_cached_ = true;
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartWithoutLaggingPeerMark(RestoreMode::kBlockLevel);
    const std::string bytes = (co_await ReadFile())->bytes;
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(bytes, "old") << "stale read", "stale read");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

TEST_F(IncompleteLogTest, KnownIssueWritesLostInAPowerCutAreNotDetectedWithoutTheOtherHolder) {
  const auto run_scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await WriteAndLoseBatch(CrashType::kPowerLoss);
    GetServer(1).Crash(CrashType::kPowerLoss);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(10s);
    const std::string bytes = (co_await ReadFile())->bytes;
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(bytes, "old") << "stale read", "stale read");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

// The stores of servers 0 and 2 equal those after a shutdown of all three without the write.
TEST_F(IncompleteLogTest, KnownIssueRollbackToAShutdownIsNotDetectedWithoutTheOtherHolder) {
  const auto run_scenario = [&]() -> Task<> {
    co_await RestartFromShutdownImage(RestoreMode::kBlockLevel);
    const std::string bytes = (co_await ReadFile())->bytes;
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(bytes, "old") << "stale read", "stale read");
  };
  ASSERT_TRUE(simulation_.Run(run_scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_incomplete_log_test
