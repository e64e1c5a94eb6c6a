// Damaged indexes and blobs, also beside a dead disk, and the audits that repair them.
#include <gtest/gtest.h>

#include <map>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "rpc/call.h"
#include "server/replica/lost_keys.h"
#include "simulation_fixture.h"
#include "tools/admin/server_statuses.h"

namespace mendfs::simulation_disk_damage_test {
namespace {

class DiskDamageRun : public DirectedRun, public TestHooks {
 public:
  explicit DiskDamageRun(uint64_t seed = 1) : DirectedRun(MakeOptions(), seed) { test_hooks = this; }
  ~DiskDamageRun() override { test_hooks = nullptr; }
  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view name) override { ++branch_counts_[std::string(name)]; }

  // For scenarios whose calls are too many to record.
  void ExpectConsistentRun(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await Sleep(2min);
      const Result<FsckReport> result = co_await CheckConsistency(session_);
      EXPECT_TRUE(result) << result.error().message;
    };
    ASSERT_TRUE(simulation_.Run(run(), 10h));
  }

  // Server 2 has lost its disk, and the copy of its replacement is the first to read the damage of server 0.
  Task<> RebuildFromDamagedPeer(bool is_unreadable) {
    co_await PublishFrames(2500);
    WipeServer(2);
    const Key key = MakeInodeKey(co_await FindFrame(7));
    DamageRow(Table::kRecords, key, is_unreadable);
    GetServer(2).Start();
    for (int second = 0; second < 60; ++second) {
      EXPECT_TRUE(co_await Publish("probe", "bytes")) << second;
      co_await Sleep(1s);
    }
    EXPECT_EQ(branch_counts_["index salvaged"], 1);
    EXPECT_EQ(branch_counts_["store replaced"], 0);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    WipeServer(1);
    for (int index = 0; index < 2500; ++index) EXPECT_EQ(co_await ReadFrame(index), "old") << index;
    GetServer(1).Start();
  }

  // Every table has rows: server 2 is dead while files, directories and tombstones are made.
  Task<> DamageRandomRowsBesideDeadDisk() {
    for (int index = 0; index < 60; ++index) {
      if (index == 30) WipeServer(2);
      const Location location{kRootId, fmt::format("name{}", index)};
      co_await (index % 4 == 0 ? MakeDirectory(location) : MakeFile(location, std::string(3000, 'f')));
      if (index % 4 == 1) co_await Execute({.type = OperationType::kUnlink, .location = location});
    }
    co_await Sleep(5s);
    EXPECT_TRUE(GetServer(0).disk.CorruptInnerIndexRows());
    co_await RestartServer(0);
    co_await Sleep(10s);
    for (int index = 0; index < 60; index += 2)
      co_await Execute({.type = OperationType::kLookUp, .location = {kRootId, fmt::format("name{}", index)}});
    GetServer(2).Start();
  }

  // Each listed server loses the inodes of its frames, and any other one stays down.
  Task<> RestartWithDamagedIndexes(std::vector<std::vector<int>> frame_indexes_by_server) {
    if (frame_indexes_by_server.size() < kReplicaCount) TrustDiskFlushes();
    co_await PublishFrames(2500);
    std::array<Key, 3> keys;
    for (int index = 0; index < 3; ++index) keys[index] = MakeInodeKey(co_await FindFrame(500 * index));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (size_t server_index = 0; server_index < frame_indexes_by_server.size(); ++server_index) {
      for (const int index : frame_indexes_by_server[server_index])
        DamageRow(Table::kRecords, keys[index], /*is_unreadable=*/true, server_index);
      GetServer(server_index).Start();
    }
    co_await Sleep(20s);
    EXPECT_EQ(branch_counts_["index salvaged"], frame_indexes_by_server.size());
    for (int index = 0; index < 3; ++index) EXPECT_EQ(co_await ReadFrame(500 * index), "old") << index;
    EXPECT_EQ(branch_counts_["store replaced"], 0);
    if (frame_indexes_by_server.size() < kReplicaCount) GetServer(2).Start();
  }

  // Open files and parked orphans have rows in Table::kMetadata, beside those that no salvage can restore.
  Task<> DamageRowsOfOpenOrphanBesideDeadDisk() {
    const FileId file_id = (co_await Publish("open", "old")).value().file_id;
    std::shared_ptr<void> handle = session_.KeepOpen(file_id);
    EXPECT_TRUE(co_await Unlink(session_, {}, {kRootId, "open"}));
    co_await Sleep(30s);
    co_await PublishFrames(2500);
    WipeServer(2);
    const SimulatedDisk::IndexRows& rows = *GetServer(0).disk.GetImage().index;
    for (const std::string prefix : {"open/", "parked/"}) {
      const std::string key = rows.lower_bound(static_cast<char>(Table::kMetadata) + prefix)->first.substr(1);
      EXPECT_TRUE(key.starts_with(prefix));
      DamageRow(Table::kMetadata, key, /*is_unreadable=*/true);
    }
    co_await RestartServer(0);
    co_await Sleep(1min);
    EXPECT_EQ(branch_counts_["store replaced"], 0);
    EXPECT_EQ((co_await GetStatus(0)).open_orphan_count, 1);
    EXPECT_EQ((co_await Read(session_, file_id, 0, 3)).value_or(Buffer()).GetView(), "old");
    handle.reset();
    GetServer(2).Start();
  }

  // Server 1 misses a write, and server 0 loses its record while server 2 is dead or only stopped.
  Task<> LoseRecordThatThePeerMissed(bool is_disk_dead, bool is_logged) {
    if (!is_logged) max_missed_log_bytes = 0;
    co_await PublishFrames(200);
    const FileId file_id = co_await FindFrame(7);
    GetServer(1).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await Write(session_, {}, file_id, 0, Buffer::Copy("new")));
    co_await PublishFrames(50, "later");
    GetServer(2).Crash(CrashType::kProcess);
    DamageRow(Table::kRecords, MakeInodeKey(file_id), /*is_unreadable=*/true);
    // After a shutdown it would wait for server 2, its witness.
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).Start();
    GetServer(1).Start();
    co_await Sleep(10s);
    co_await ExpectOnlyFrameIsRefused(7);
    if (is_disk_dead) GetServer(2).disk.Wipe();
    GetServer(2).Start();
    co_await Sleep(30s);
    if (is_disk_dead) co_await AcceptLossOfFrame(7);
    EXPECT_EQ(co_await ReadFrame(7), is_disk_dead && !is_logged ? "old" : "new");
  }

  // Server 1 misses the first use of an allocator, whose record server 0 then loses beside a dead disk.
  Task<> LoseAllocatorThatThePeerMissed() {
    max_missed_log_bytes = 0;
    GetServer(1).Crash(CrashType::kProcess);
    co_await PublishFrames(200);
    const IdBlock block = GetIdBlock(co_await FindFrame(7));
    const Key key = MakeAllocatorKey(block.allocator);
    co_await PublishFrames(2500, "later");
    WipeServer(2);
    DamageRow(Table::kRecords, key, /*is_unreadable=*/true);
    co_await RestartServer(0);
    GetServer(1).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await GetStatus(0)).lost_key_count, 1);
    co_await AcceptLostKeys();
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    Value value = (co_await session_.reader.Read(key)).value()->value;
    EXPECT_GE(value.GetOrCreate<Counter>().count, block.number);
  }

  // A merge has queued the file for the deletion of its replaced pages when a repair read finds the damage.
  Task<> DamageBlobDuringAppends() {
    const std::string marker = "the first blob of the file";
    const FileId file_id = (co_await Publish("cache", marker)).value().file_id;
    const BlobId blob_id = *(co_await ReadInode(session_, file_id)).value()->extent_map.edits[0].blob;
    co_await Sleep(3s);
    const auto append_forever = [&]() -> Task<> {
      // The gaps give each write an edit of its own.
      for (uint64_t offset = marker.size() + 1;; offset += 10) {
        EXPECT_TRUE(co_await Write(session_, {}, file_id, offset, Buffer::Copy("appended")));
        co_await Sleep(2ms);
      }
    };
    TaskScope writer;
    writer.Spawn(append_forever());
    co_await Sleep(1s + simulation_.GetRandom().DrawDuration(1ms, 200ms));
    for (auto& [number, segment] : GetServer(0).disk.GetImage().segments) {
      for (size_t offset = 0; (offset = segment.bytes.find(marker)) != std::string::npos;)
        segment.bytes[offset] ^= 1;
    }
    const ReadBlobsRequest request{MakeInodeKey(file_id), {{blob_id, 0, blob_id.size}}, /*is_repair=*/true};
    EXPECT_FALSE((co_await CallReplica(GetSet(), 0, request)).value()[0]);
    co_await Sleep(1s);
    writer.CancelAll();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_TRUE((co_await CallReplica(GetSet(), 0, request)).value()[0]);
  }

  Task<> AbandonBarriersDuringRebuild() {
    co_await StartSlowBlobCopy();
    SimulatedClient& command = cluster_.AddClient("command", Role::kAdmin);
    const auto pass_barrier = [&]() -> Task<> {
      std::ignore = co_await CallReplica(command.GetSession().cluster.GetSet(0), 2,
                                         HealBarrierRequest{HealStage::kBlobs});
    };
    branch_counts_.clear();
    for (int command_count = 0; command_count < 20; ++command_count) {
      command.tasks.Spawn(pass_barrier());
      co_await Sleep(100ms);
      command.Restart(CrashType::kProcess);
      EXPECT_EQ(branch_counts_["blob barrier started"] - branch_counts_["blob barrier finished"], 1);
    }
    GetServer(2).disk.SetMaxLatency(400us);
  }

  // Server 0 holds the second copy of the blobs that server 2 still lacks.
  Task<> DamageIndexDuringBlobCopy() {
    co_await StartSlowBlobCopy();
    DamageRow(Table::kRecords, MakeInodeKey(co_await FindFrame(7)), /*is_unreadable=*/false);
    const uint64_t blob_count = (co_await GetStatus(0)).blob_count;
    co_await RestartServer(0);
    co_await Sleep(5s);
    EXPECT_GT((co_await GetStatus(2)).audit_count, 0);
    EXPECT_EQ((co_await GetStatus(0)).state, ReplicaState::kVoting);
    EXPECT_EQ(branch_counts_["store replaced"], 0);
    EXPECT_EQ((co_await GetStatus(0)).blob_count, blob_count);
    GetServer(2).disk.SetMaxLatency(400us);
  }

  // Server 0 is set aside, and its new store is full because of the old one.
  Task<> SetStoreAsideDuringBlobCopy() {
    co_await StartSlowBlobCopy();
    // The slow disk alone would end the copy about when server 0 has been rebuilt.
    HostLink& link = cluster_.fabric.GetLink(GetServer(2).host);
    link.receive_bytes_per_second = 1'000'000;
    SimulatedDisk& disk = GetServer(0).disk;
    GetServer(0).Crash(CrashType::kProcess);
    disk.GetImage().is_superblock_unreadable = true;
    GetServer(0).Start();
    while (!disk.HasSetAsideVolume() || !(co_await GetStatus(0)).member_id) co_await Sleep(100us);
    disk.SetCapacity(4U << 20U);
    while (!(co_await GetStatus(0)).is_full) co_await Sleep(100ms);
    co_await Sleep(10s);
    EXPECT_GT((co_await GetStatus(2)).audit_count, 0);
    EXPECT_TRUE(disk.HasSetAsideVolume());
    GetServer(2).disk.SetMaxLatency(400us);
    link = {};
    co_await Sleep(1min);
    EXPECT_FALSE(disk.HasSetAsideVolume());
    disk.SetCapacity(uint64_t{1} << 30U);
  }

  Task<> TruncateLargeFileAfterAudit() {
    const FileId file_id = (co_await Publish("large", "")).value().file_id;
    TaskGroup writes(client_.host);
    for (uint64_t index = 0; index < 60'000; ++index) {
      co_await writes.WaitUntilBelow(32);
      writes.Spawn(Write(session_, {}, file_id, 2 * index, Buffer::Copy("x")));
    }
    EXPECT_TRUE(co_await writes.Join());
    EXPECT_TRUE(co_await Write(session_, {}, file_id, 0, Buffer::Copy("y")));
    while ((co_await GetStatus(0)).audit_count > 0) co_await Sleep(10ms);
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id, {.size = 0}));
    co_await Sleep(1s);
    EXPECT_EQ((co_await GetStatus(0)).blob_bytes, 0);
  }

 private:
  // A pass of the scrub takes weeks in production, so these runs have none.
  static SimulatedClusterOptions MakeOptions() {
    SimulatedClusterOptions options;
    options.store.scrub_bytes_per_second = 0;
    return options;
  }

  ReplicaSet& GetSet() { return session_.cluster.GetSet(0); }

  Task<Result<Attributes>> Publish(std::string name, std::string bytes) {
    Buffer remainder = Buffer::Copy(bytes);
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return std::exchange(remainder, {});
    };
    co_return co_await PublishFile(session_, {}, {kRootId, std::move(name)}, 0644, RenameMode::kReplace,
                                   read_content);
  }

  // Returns once the frames are in the index.
  Task<> PublishFrames(int frame_count, std::string prefix = "frame", std::string bytes = "old") {
    TaskGroup publishes(client_.host);
    for (int index = 0; index < frame_count; ++index) {
      co_await publishes.WaitUntilBelow(32);
      publishes.Spawn(Publish(prefix + std::to_string(index), bytes));
    }
    EXPECT_TRUE(co_await publishes.Join());
    co_await Sleep(40s);
  }

  Task<FileId> FindFrame(int index) {
    co_return (co_await LookUp(session_, {}, {kRootId, fmt::format("frame{}", index)})).value().file_id;
  }

  Task<std::string> ReadFrame(int index) {
    const Result<Attributes> frame = co_await LookUp(session_, {}, {kRootId, fmt::format("frame{}", index)});
    if (!frame) co_return "error";
    const Result<Buffer> bytes = co_await Read(session_, frame->file_id, 0, 3);
    co_return bytes ? std::string(bytes->GetView()) : "error";
  }

  Task<ServerStatus> GetStatus(size_t server_index) {
    co_return (co_await CallReplica(GetSet(), server_index, StatusRequest{})).value_or(ServerStatus{});
  }

  void WipeServer(size_t server_index) {
    GetServer(server_index).Crash(CrashType::kProcess);
    GetServer(server_index).disk.Wipe();
  }

  Task<> RestartServer(size_t server_index) {
    co_await GetServer(server_index).ShutDown();
    GetServer(server_index).Start();
  }

  void DamageRow(Table table, const Key& key, bool is_unreadable, size_t server_index = 0) {
    SimulatedDisk::Image& image = GetServer(server_index).disk.GetImage();
    const std::string index_key = static_cast<char>(table) + key;
    EXPECT_TRUE(image.index->contains(index_key));
    image.index_damage.push_back({index_key, index_key, is_unreadable});
  }

  Task<> ExpectOnlyFrameIsRefused(int lost_index) {
    for (int index = 0; index < 20; ++index)
      EXPECT_EQ(co_await ReadFrame(index), index == lost_index ? "error" : "old") << index;
    EXPECT_TRUE(co_await Publish("probe", "bytes"));
  }

  // The learner has become a voter that refuses the key too, so no two servers return the older record.
  Task<> AcceptLossOfFrame(int lost_index) {
    for (const size_t server_index : {0, 1, 2}) {
      EXPECT_EQ((co_await GetStatus(server_index)).lost_key_count, server_index == 1 ? 0 : 1);
      GetServer(server_index).Crash(CrashType::kPowerLoss);
      co_await ExpectOnlyFrameIsRefused(lost_index);
      GetServer(server_index).Start();
      co_await Sleep(25s);
    }
    EXPECT_FALSE(co_await CallReplica(GetSet(), 0, HealBarrierRequest{HealStage::kRecords}));
    co_await AcceptLostKeys();
  }

  Task<> AcceptLostKeys() {
    SimulatedServer& server = GetServer(0);
    co_await server.ShutDown();
    {
      const auto store =
          (co_await OpenStore(server.host, server.disk, server.GetOptions().store, {})).value();
      LostKeys(*store).AcceptLoss();
      co_await store->WaitUntilDurable(store->GetPosition());
    }
    server.Start();
    co_await Sleep(10s);
  }

  Task<> StartSlowBlobCopy() {
    co_await PublishFrames(3000, "frame", "old" + std::string(33000, 'x'));
    WipeServer(2);
    GetServer(2).Start();
    while ((co_await GetStatus(2)).state != ReplicaState::kVoting) co_await Sleep(20ms);
    GetServer(2).disk.SetMaxLatency(800ms);
  }

  Session& session_ = client_.GetSession();
  std::map<std::string, uint64_t> branch_counts_;
};

TEST(DiskDamageTest, RebuildEndsDespiteADamagedIndexBlockOnAPeer) {
  for (const bool is_unreadable : {false, true}) {
    DiskDamageRun run;
    run.ExpectConsistentRun(run.RebuildFromDamagedPeer(is_unreadable));
  }
}

TEST(DiskDamageTest, DamageInAnyTableBesideADeadDiskLosesNothing) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    DiskDamageRun run(seed);
    run.ExpectCorrectRun(run.DamageRandomRowsBesideDeadDisk());
  }
}

TEST(DiskDamageTest, DamagedRowsOfAnOpenOrphanBesideADeadDiskAreRestored) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.DamageRowsOfOpenOrphanBesideDeadDisk());
}

TEST(DiskDamageTest, KeyThatThePeerMissedIsRefusedUntilTheThirdServerReturns) {
  for (const bool is_logged : {false, true}) {
    DiskDamageRun run;
    run.ExpectConsistentRun(run.LoseRecordThatThePeerMissed(/*is_disk_dead=*/false, is_logged));
  }
}

TEST(DiskDamageTest, MissedLogRestoresTheOnlyCurrentCopyOfAKey) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.LoseRecordThatThePeerMissed(/*is_disk_dead=*/true, /*is_logged=*/true));
}

TEST(DiskDamageTest, KeyWithoutAnyCurrentCopyIsRefusedUntilItsLossIsAccepted) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.LoseRecordThatThePeerMissed(/*is_disk_dead=*/true, /*is_logged=*/false));
}

TEST(DiskDamageTest, AcceptedLossOfAnAllocatorReusesNoFileId) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.LoseAllocatorThatThePeerMissed());
}

TEST(DiskDamageTest, DamagedBlobIsCopiedAlthoughAMergeHasQueuedItsFile) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    DiskDamageRun run(seed);
    run.ExpectConsistentRun(run.DamageBlobDuringAppends());
  }
}

TEST(DiskDamageTest, AbandonedBarriersShareOneSweep) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.AbandonBarriersDuringRebuild());
}

TEST(DiskDamageTest, DamagedIndexKeepsTheSecondCopyOfItsBlobs) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.DamageIndexDuringBlobCopy());
}

TEST(DiskDamageTest, SetAsideStoreIsKeptOnAFullDiskUntilBothPeersHaveAllBlobs) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.SetStoreAsideDuringBlobCopy());
}

TEST(DiskDamageTest, TruncateFreesALargeFileRightAfterItsAudit) {
  DiskDamageRun run;
  run.ExpectConsistentRun(run.TruncateLargeFileAfterAudit());
}

TEST(JointDiskDamageTest, ServersWithDamagedIndexesRestoreEachOther) {
  using FrameIndexes = std::vector<std::vector<int>>;
  for (const FrameIndexes& indexes :
       {FrameIndexes{{0}, {1}}, FrameIndexes{{0}, {1}, {2}}, FrameIndexes{{0, 1}, {1, 2}, {2, 0}}}) {
    SCOPED_TRACE(testing::PrintToString(indexes));
    DiskDamageRun run;
    run.ExpectConsistentRun(run.RestartWithDamagedIndexes(indexes));
  }
}

}  // namespace
}  // namespace mendfs::simulation_disk_damage_test
