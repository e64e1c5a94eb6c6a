// Scripted reproductions of protocol bugs. Unlike a seed, they survive changes to the schedule.
#include <gtest/gtest.h>

#include <string>

#include "base/task_group.h"
#include "rpc/call.h"
#include "server/storage/bytes.h"
#include "tools/admin/replace_server.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_regression_test {
namespace {

using enum OperationType;

constexpr Timing kTiming;

class SimulatedRegressionTest : public testing::Test, public DirectedRun {
 protected:
  // Flips a bit in every stored copy of `bytes`.
  void CorruptBytes(size_t server_index, std::string_view bytes) {
    size_t corrupted_count = 0;
    for (auto& [number, segment] : GetServer(server_index).disk.GetImage().segments) {
      for (size_t offset = 0; (offset = segment.bytes.find(bytes)) != std::string::npos; ++corrupted_count)
        segment.bytes[offset] ^= 1;
    }
    EXPECT_GT(corrupted_count, 0);
  }

  std::string& FindSegment(size_t server_index, std::string_view bytes) {
    auto& segments = GetServer(server_index).disk.GetImage().segments;
    const auto segment = std::ranges::find_if(
        segments, [&](const auto& each) { return each.second.bytes.find(bytes) != std::string::npos; });
    MENDFS_CHECK(segment != segments.end());
    return segment->second.bytes;
  }

  // Returns the first sector of the log block that holds `bytes`.
  std::span<char> FindFirstSector(size_t server_index, std::string_view bytes) {
    std::string& segment = FindSegment(server_index, bytes);
    return {&segment[RoundDownToBlock(segment.find(bytes))], kSectorBytes};
  }

  // Loses the batch that holds `bytes`, and the rest of its segment.
  void TruncateLog(size_t server_index, std::string_view bytes) {
    std::string& segment = FindSegment(server_index, bytes);
    segment.resize(RoundDownToBlock(segment.find(bytes)));
  }

  // Afterwards only servers 0 and 1 hold the bytes "acknowledged", in their last batches.
  Task<FileId> WriteWithoutServer2() {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "old");
    co_await Sleep(2s);
    cluster_.fabric.Block(other_.host, GetServer(2).host);
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    co_await Execute(other_, {.type = kWrite, .file_id = file_id, .bytes = "acknowledged"});
    co_return file_id;
  }

  // Reads the file while only servers 0 and 2 run. `damage` stops server 0 and damages its disk.
  Task<> RestartWithoutOtherHolder(Task<> damage) {
    const FileId file_id = co_await WriteWithoutServer2();
    GetServer(1).Crash(CrashType::kProcess);
    co_await damage;
    KillAndUnblock(other_, {2});
    GetServer(0).Start();
    co_await Sleep(3s);
    co_await Record(other_, {.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
    GetServer(1).Start();
  }

  void SetDiskLatency(Duration max_latency) {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(max_latency);
  }

  // Drops what the client has sent to the server while it was blocked.
  void KillAndUnblock(SimulatedClient& client, std::initializer_list<size_t> server_indexes) {
    client.Restart(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(client.host);
    for (const size_t index : server_indexes) cluster_.fabric.Unblock(client.host, GetServer(index).host);
  }

  Task<> ExecuteContended(SimulatedClient& client, RecordedOperation request) {
    const RecordedOperation* operation = co_await Record(client, std::move(request));
    EXPECT_FALSE(IsAvailabilityError(operation->error_code)) << FormatCall(*operation);
  }

  SimulatedClient& other_ = cluster_.AddClient("other");
};

TEST_F(SimulatedRegressionTest, WriteSurvivesRotInABlobOfTheLastBatchWhileTheOtherHolderIsDown) {
  const auto damage = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    CorruptBytes(0, "acknowledged");
    co_return;
  };
  ExpectCorrectRun(RestartWithoutOtherHolder(damage()));
}

TEST_F(SimulatedRegressionTest, WriteSurvivesRotInTheHeaderOfTheLastBatchWhileTheOtherHolderIsDown) {
  const auto damage = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    FindFirstSector(0, "acknowledged")[0] ^= 1;
    co_return;
  };
  ExpectCorrectRun(RestartWithoutOtherHolder(damage()));
}

TEST_F(SimulatedRegressionTest, WriteSurvivesAZeroedSectorAfterAShutdownWhileTheOtherHolderIsDown) {
  const auto damage = [&]() -> Task<> {
    co_await GetServer(0).ShutDown();
    std::ranges::fill(FindFirstSector(0, "acknowledged"), '\0');
  };
  ExpectCorrectRun(RestartWithoutOtherHolder(damage()));
}

TEST_F(SimulatedRegressionTest, WriteSurvivesAZeroedSectorAfterACrashWhileTheOtherHolderIsDown) {
  const auto damage = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    std::ranges::fill(FindFirstSector(0, "acknowledged"), '\0');
    co_return;
  };
  ExpectCorrectRun(RestartWithoutOtherHolder(damage()));
}

TEST_F(SimulatedRegressionTest, RestartedServerWaitsForItsPeersOnlyAfterAPowerCut) {
  const auto restart_and_ping = [&]() -> Task<bool> {
    GetServer(0).Start();
    co_await Sleep(kTiming.lease_duration + 500ms);
    co_return (co_await CallReplica(client_.GetSession().cluster.GetSet(0), 0, PingRequest{})).has_value();
  };
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await WriteWithoutServer2();
    for (const size_t index : {0, 2}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await restart_and_ping());
    co_await GetServer(0).ShutDown();
    GetServer(0).Crash(CrashType::kPowerLoss);
    EXPECT_TRUE(co_await restart_and_ping());
    GetServer(0).Crash(CrashType::kPowerLoss);
    EXPECT_FALSE(co_await restart_and_ping());
    GetServer(2).Start();
    KillAndUnblock(other_, {2});
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
    co_await Sleep(kTiming.operation_timeout);
    cluster_.fabric.Block(other_.host, GetServer(2).host);
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    co_await Execute(other_, {.type = kWrite, .file_id = file_id, .bytes = "again"});
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await restart_and_ping());
    KillAndUnblock(other_, {2});
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
  };
  ExpectCorrectRun(scenario());
}

// The peers have cleared their pending marks because of that batch, so only a rebuild restores its changes.
// Each restart appends to the log, which then extends past the position that the peers have seen.
TEST_F(SimulatedRegressionTest, PeersDetectTheLossOfABatchThatTheyHaveSeen) {
  const auto is_rebuilt_after_power_cut = [&](bool loses_batch, int restart_count) -> Task<bool> {
    const std::string name = fmt::format("file {} {}", loses_batch, restart_count);
    co_await Sleep(10s);
    co_await MakeFile({kRootId, name}, "bytes");
    const Epoch epoch = client_.GetSession().cluster.GetSet(0).GetEpoch();
    co_await Sleep(700ms);  // After the digests, and before the checkpoint of an idle store.
    for (size_t index = 0; index < kReplicaCount; ++index) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.CutPowerBeforeWriteback();
    if (loses_batch) TruncateLog(0, name);
    for (int count = 0; count < restart_count; ++count) {
      GetServer(0).Start();
      co_await Sleep(1s);
      GetServer(0).Crash(CrashType::kProcess);
    }
    for (size_t index = 0; index < kReplicaCount; ++index) GetServer(index).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_return client_.GetSession().cluster.GetSet(0).GetEpoch() > epoch;
  };
  const auto scenario = [&]() -> Task<> {
    for (const int restart_count : {0, 20}) {
      EXPECT_FALSE(co_await is_rebuilt_after_power_cut(false, restart_count));
      EXPECT_TRUE(co_await is_rebuilt_after_power_cut(true, restart_count)) << restart_count;
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, WriteSurvivesAZeroedSectorAfterAPowerCutAndAFurtherCrash) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await WriteWithoutServer2();
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.CutPowerBeforeWriteback();
    std::ranges::fill(FindFirstSector(0, "acknowledged"), '\0');
    KillAndUnblock(other_, {2});
    GetServer(0).Start();
    co_await Sleep(500ms);
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).Start();

    // The reader's only quorum is the server that has lost the write and the one that has missed it.
    cluster_.fabric.Block(other_.host, GetServer(1).host);
    const auto poll = [&]() -> Task<> {
      while (true) {
        co_await Record(other_, {.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
        co_await other_.host.Sleep(50ms);
      }
    };
    other_.tasks.Spawn(poll());
    co_await Sleep(3s);
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
    co_await Sleep(3s);
    EXPECT_GT(std::ranges::count(recorder_.GetHistory(), "acknowledged", &RecordedOperation::bytes), 1);
    KillAndUnblock(other_, {1});
  };
  ExpectCorrectRun(scenario());
}

// Server 0 loses a write and an unlink that it has acknowledged, while servers 1 and 2 keep running.
// The parameter is the number of times that it starts and crashes again before its last start.
class SimulatedLostBatchTest : public SimulatedRegressionTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::string_view kNewBytes = "acknowledged";

  Task<> CreateFiles() {
    file_id_ = co_await MakeFile({kRootId, "file"}, "old");
    co_await MakeFile(deleted_location_, "deleted");
    co_await Sleep(10s);
  }

  // Only servers 0 and 1 receive the changes from the client.
  Task<> WriteAndUnlink() {
    cluster_.fabric.Block(other_.host, GetServer(2).host);
    co_await Execute(other_, {.type = kWrite, .file_id = file_id_, .bytes = std::string(kNewBytes)});
    co_await Execute(other_, {.type = kUnlink, .location = deleted_location_});
    // Otherwise the servers would settle the unlink later, which would write the entry to server 0 again.
    co_await other_.GetSession().Drain();
    KillAndUnblock(other_, {2});
  }

  Task<> LoseChangesAndRestart() {
    SimulatedServer& server = GetServer(0);
    server.Crash(CrashType::kPowerLoss);
    server.disk.CutPowerBeforeWriteback();
    TruncateLog(0, kNewBytes);
    for (int count = 0; count < GetParam(); ++count) {
      server.Start();
      co_await Sleep(300ms);
      server.Crash(CrashType::kProcess);
    }
    server.Start();
  }

  // Reads through the quorum of server 0 and the peer that is not `excluded_index`, as soon as it exists.
  Task<> ExpectChangesWithoutServer(size_t excluded_index) {
    SimulatedClient& reader = cluster_.AddClient("reader");
    cluster_.fabric.Block(reader.host, GetServer(excluded_index).host);
    const TimePoint deadline = reader.host.GetTime() + kTiming.operation_timeout;
    while (!co_await CallReplica(reader.GetSession().cluster.GetSet(0), 0, PingRequest{}) &&
           reader.host.GetTime() < deadline)
      co_await reader.host.Sleep(10ms);
    const RecordedOperation* lookup =
        co_await Record(reader, {.type = kLookUpEntry, .location = deleted_location_});
    EXPECT_EQ(lookup->error_code, ENOENT) << "without server " << excluded_index;
    const RecordedOperation* read =
        co_await Record(reader, {.type = kRead, .file_id = file_id_, .length = kMaxAtomicBytes});
    EXPECT_EQ(read->bytes, kNewBytes) << "without server " << excluded_index;
    KillAndUnblock(reader, {excluded_index});
  }

  // No client reads the name until the peers have dropped its tombstone, because a read would repair it.
  Task<> ExpectChangesAfterTombstonesExpire() {
    co_await Sleep(4 * kTiming.history_lifetime);
    for (const size_t excluded_index : {1, 2}) co_await ExpectChangesWithoutServer(excluded_index);
  }

  // The peers then no longer mark the changes as pending for server 0. Its store has no checkpoint of them.
  Waiter WaitForDigests() { return Sleep(700ms); }

 private:
  const Location deleted_location_{kRootId, "deleted"};
  FileId file_id_ = 0;
};

TEST_P(SimulatedLostBatchTest, ChangesSurviveIfBothPeersHaveThem) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateFiles();
    co_await WriteAndUnlink();
    co_await WaitForDigests();
    co_await LoseChangesAndRestart();
    co_await ExpectChangesAfterTombstonesExpire();
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedLostBatchTest, ChangesSurviveIfOnlyTheLastStartReachesThePeers) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateFiles();
    co_await WriteAndUnlink();
    co_await WaitForDigests();
    for (const size_t index : {1, 2}) cluster_.fabric.Block(GetServer(0).host, GetServer(index).host);
    co_await LoseChangesAndRestart();
    for (const size_t index : {1, 2}) cluster_.fabric.Unblock(GetServer(0).host, GetServer(index).host);
    co_await ExpectChangesAfterTombstonesExpire();
  };
  ExpectCorrectRun(scenario());
}

// No digest has announced the lost batches, so the peers cannot detect the loss.
TEST_P(SimulatedLostBatchTest, ChangesSurviveIfOnePeerHasMissedThem) {
  const auto unblock_peers_later = [&]() -> Task<> {
    co_await Sleep(5s);
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
  };
  const auto scenario = [&]() -> Task<> {
    co_await CreateFiles();
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    co_await WriteAndUnlink();
    co_await LoseChangesAndRestart();
    client_.tasks.Spawn(unblock_peers_later());
    co_await ExpectChangesWithoutServer(1);
    co_await ExpectChangesAfterTombstonesExpire();
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(RestartCounts, SimulatedLostBatchTest, testing::Values(0, 1, 2, 20),
                         testing::PrintToStringParamName());

TEST_F(SimulatedRegressionTest, KeyStaysWritableAfterTheOnlyCopyOfAnUnchosenBlobRots) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "old");
    co_await Sleep(1s);
    co_await Execute(other_, {.type = kWrite, .file_id = file_id, .bytes = "owned"});
    for (const size_t index : {1, 2}) {
      cluster_.fabric.Block(other_.host, GetServer(index).host);
      cluster_.fabric.Block(GetServer(0).host, GetServer(index).host);
    }
    other_.tasks.Spawn(Record(other_, {.type = kWrite, .file_id = file_id, .bytes = "unchosen"}));
    co_await Sleep(300ms);
    KillAndUnblock(other_, {1, 2});
    CorruptBytes(0, "unchosen");
    co_await Execute({.type = kAppend, .file_id = file_id, .bytes = "new"});
    for (const size_t index : {1, 2}) cluster_.fabric.Unblock(GetServer(0).host, GetServer(index).host);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, IdleClientFindsAReplacedServerWhileAnotherOneIsDown) {
  const auto scenario = [&]() -> Task<> {
    co_await Execute(other_, {.type = kPublish, .location = {kRootId, "file"}});
    co_await other_.GetSession().Drain();
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 0, "new:1"));
    GetServer(0).TakeOver(cluster_.AddReplacement(0, "new:1"));
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(2s);
    co_await Execute(other_, {.type = kLookUp, .location = {kRootId, "file"}});
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, ServerWaitsForSpaceToOpenItsStore) {
  const auto scenario = [&]() -> Task<> {
    SimulatedServer& server = GetServer(0);
    server.Crash(CrashType::kProcess);
    server.disk.SetCapacity(0);
    server.Start();
    co_await Sleep(10s);
    EXPECT_TRUE(server.IsRunning());
    server.disk.SetCapacity(SimulatedDiskOptions().capacity_bytes);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, OpenOrphanSurvivesAFreezeDuringTheCollectorsSweep) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "x");
    const std::shared_ptr<void> handle = client_.GetSession().KeepOpen(file_id);
    co_await Execute({.type = kUnlink, .location = {kRootId, "file"}});
    // The deletion of another orphan suspends the sweep. Each freeze starts at another offset from it.
    SetDiskLatency(300ms);
    for (int index = 0; index < 40; ++index) {
      co_await MakeFile({kRootId, "closed"}, "x");
      co_await Execute({.type = kUnlink, .location = {kRootId, "closed"}});
      co_await Sleep(kTiming.orphan_lifetime + index * 50ms);
      for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(true);
      co_await Sleep(2 * kTiming.orphan_lifetime + index * 90ms);
      for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(false);
      co_await Sleep(2 * kTiming.orphan_lifetime);
    }
    SetDiskLatency(1ms);
    co_await Execute({.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, FragmentedFileIsReadableFromSlowDisks) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "x");
    for (uint64_t index = 0; index < 1000; ++index)
      co_await Execute({.type = kWrite, .file_id = file_id, .offset = 2 * index, .bytes = "y"});
    co_await Sleep(5s);
    SetDiskLatency(300ms);
    co_await Execute({.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
    SetDiskLatency(1ms);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, MergeDeclinesAnOwnedInodeThatIsOlderThanItsBase) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "x");
    // Each client's write starts a merge, while the other client keeps adding edits.
    for (int round = 0; round < 20; ++round) {
      TaskGroup writes(client_.host);
      for (int index = 0; index < 30; ++index) {
        writes.Spawn(ExecuteContended(index % 10 == 0 ? client_ : other_,
                                      {.type = kAppend, .file_id = file_id, .bytes = "y"}));
        co_await writes.WaitUntilBelow(2);
      }
      co_await writes.WaitForAll();
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, PublishFailsWithErofsIfItsUnnamedFileExpires) {
  const auto scenario = [&]() -> Task<> {
    int chunk_count = 0;
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      if (++chunk_count == 7) {
        other_.host.SetFrozen(true);
        co_await Sleep(kTiming.GetSilenceLimit() + 3 * kTiming.orphan_lifetime);
        other_.host.SetFrozen(false);
      }
      co_return Buffer::Copy(chunk_count < 8 ? "chunk" : "");
    };
    const Result<Attributes> result = co_await PublishFile(other_.GetSession(), {}, {kRootId, "file"}, 0644,
                                                           RenameMode::kReplace, read_content);
    EXPECT_TRUE(HasErrorCode(result, EROFS));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, ContendedChangesOfDirectoriesFinishOnSlowDisks) {
  constexpr int kClientCount = 5;
  const auto scenario = [&]() -> Task<> {
    std::vector<SimulatedClient*> clients;
    clients.reserve(kClientCount);
    for (int index = 0; index < kClientCount; ++index)
      clients.push_back(&cluster_.AddClient(fmt::format("c{}", index)));
    for (int round = 0; round < 20; ++round) {
      const Location target{kRootId, fmt::format("target{}", round)};
      const Location shared_source{kRootId, fmt::format("source{}", round)};
      co_await MakeDirectory(target, GetShardCount(kRootId));
      co_await MakeDirectory(shared_source);
      SetDiskLatency(60ms);
      TaskGroup changes(client_.host);
      for (SimulatedClient* client : clients) {
        changes.Spawn(ExecuteContended(
            *client,
            round % 2 == 0
                ? RecordedOperation{.type = kRemoveDirectory, .location = target}
                : RecordedOperation{.type = kRename, .location = shared_source, .destination = target}));
      }
      co_await changes.WaitForAll();
      SetDiskLatency(1ms);
    }
  };
  ExpectCorrectRun(scenario());
}

// A server that resumes after a freeze grants leases to the requests of connections that have since closed.
// The parameter is the number of replicas that refuse the write.
class SimulatedPreemptionTest : public SimulatedRegressionTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Refusals, SimulatedPreemptionTest, testing::Values(1, 2));

TEST_P(SimulatedPreemptionTest, WriteDoesNotWaitForALeaseOnOneReplica) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "old");
    co_await Sleep(300ms);
    const Key key = MakeInodeKey(file_id);
    ReplicaSet& set = other_.GetSession().cluster.GetSet(0);
    const auto read = co_await CallReplica(set, 2, ReadRequest{key, LeaseCondition::kIfIdle});
    EXPECT_GT(read.value().lease_nanoseconds, 0);
    const Ballot ballot = other_.GetSession().proposer.MakeBallot(key);
    for (size_t index = 0; index < GetParam(); ++index)
      EXPECT_TRUE(co_await CallReplica(set, index, ReadRequest{.key = key, .ballot = ballot}));
    other_.Restart(CrashType::kProcess);
    const Duration start_time = simulation_.GetTrueTime();
    co_await Execute({.type = kWrite, .file_id = file_id, .bytes = "new"});
    EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, 200);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRegressionTest, DeadClientDelaysAContendedNameByLessThan200Milliseconds) {
  const auto scenario = [&]() -> Task<> {
    const RecordedOperation creation{.type = kCreate, .location = {kRootId, "frame.tmp"}};
    co_await Execute(other_, creation);  // Leaves the intent of a predicted rename.
    other_.Restart(CrashType::kPowerLoss);
    const Duration start_time = simulation_.GetTrueTime();
    co_await Execute({.type = kUnlink, .location = creation.location});
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 200ms);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_regression_test
