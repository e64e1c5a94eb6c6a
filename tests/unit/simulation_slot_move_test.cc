// Slots move with their files, times, locks and open files, under load and after a fault at any step.
#include <gmock/gmock.h>

#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "client/inodes.h"
#include "tools/admin/set_changes.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_slot_move_test {
namespace {

using enum OperationType;

class SlotMoveTest : public testing::Test, public SlotMoveRun {
 protected:
  // Records its appends, and the longest of them.
  Task<> AppendUntilStopped(FileId file_id, Duration interval) {
    for (size_t index = 0; !is_stopped_; ++index) {
      const Duration start_time = GetTime();
      co_await Record(user_, {.type = kAppend, .file_id = file_id, .bytes = fmt::format("{},", index)});
      longest_call_ = std::max(longest_call_, GetTime() - start_time);
      co_await user_.host.Sleep(interval);
    }
  }

  // The history check needs too much memory for large files.
  Task<> WriteUnrecorded(FileId file_id, uint64_t offset, size_t size) {
    std::string bytes(size, static_cast<char>('a' + (++write_count_ % 26)));
    content_.resize(std::max(content_.size(), offset + size));
    content_.replace(offset, size, bytes);
    EXPECT_TRUE(co_await Write(user_.GetSession(), {}, file_id, offset, Buffer::Copy(bytes)));
  }

  Task<FileId> CreateUnrecorded(size_t size) {
    const FileId file_id =
        (co_await Create(user_.GetSession(), {}, unrecorded_, {.mode = S_IFREG | 0644})).value().file_id;
    for (uint64_t offset = 0; offset < size; offset += kMaxAtomicBytes)
      co_await WriteUnrecorded(file_id, offset, kMaxAtomicBytes);
    co_return file_id;
  }

  Task<> CheckAndRemoveUnrecorded(FileId file_id) {
    EXPECT_TRUE(co_await WaitForMoves(admin_));
    for (uint64_t offset = 0; offset < content_.size(); offset += kMaxAtomicBytes) {
      const Result<Buffer> bytes = co_await Read(admin_, file_id, offset, kMaxAtomicBytes);
      EXPECT_TRUE(bytes && bytes->GetView() == content_.substr(offset, kMaxAtomicBytes)) << offset;
    }
    EXPECT_TRUE(co_await CheckConsistency(admin_));
    EXPECT_TRUE(co_await Unlink(admin_, {}, unrecorded_));
  }

  Task<> WaitForCopiedBytes(uint64_t byte_count) {
    while ((co_await GetMoveStatus(kSourceSet)).moved_bytes < byte_count) co_await Sleep(10ms);
  }

  void LimitCopyRate(uint64_t bytes_per_second) {
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      cluster_.fabric.GetLink(GetMember(kDestinationSet, replica_index).host).receive_bytes_per_second =
          bytes_per_second;
    }
  }

  const Location unrecorded_{kRootId, "unrecorded"};
  std::string content_;
  size_t write_count_ = 0;
  bool is_stopped_ = false;
  Duration longest_call_{};
};

TEST_F(SlotMoveTest, TreeMovesThereAndBackWhileAClientIsFrozen) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 4);
    const FileId file_id = co_await MakeFile({directory_id, "frame"}, "first");
    co_await MakeFile({directory_id, "removed"}, "gone");
    co_await Execute({.type = kUnlink, .location = {directory_id, "removed"}});
    co_await Execute({.type = kLink, .location = {kRootId, "link"}, .file_id = file_id});
    co_await Execute({.type = kMakeSymlink, .location = {directory_id, "symlink"}, .bytes = "frame"});
    co_await Execute(user_, {.type = kRead, .file_id = file_id, .length = 100});
    co_await AddDestination();
    user_.host.SetFrozen(true);
    const std::vector<Slot> slots = co_await ListUsedSlots(kSourceSet);
    co_await MoveSlots(admin_, slots, kDestinationSet);
    co_await Execute({.type = kAppend, .file_id = file_id, .bytes = " second"});
    co_await WaitForRelease(kSourceSet);
    EXPECT_EQ((co_await GetMoveStatus(kSourceSet)).moved_slot_count, slots.size());
    EXPECT_EQ((co_await GetMoveStatus(kDestinationSet)).owned_slot_count, slots.size());
    co_await MoveSlots(admin_, slots, kSourceSet);
    user_.host.SetFrozen(false);
    const RecordedOperation* read =
        co_await Record(user_, {.type = kRead, .file_id = file_id, .length = 100});
    EXPECT_EQ(read->bytes, "first second");
  };
  ExpectCorrectRun(scenario());
  EXPECT_EQ(hooks_.branch_counts["move: aborted"], 0);
}

TEST_F(SlotMoveTest, WriterOfALeasedSlotWaitsOnlyForTheSeal) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    const FileId file_id = co_await MakeFile({directory_id, "log"}, "");
    co_await AddDestination();
    const auto read_directory = [&]() -> Task<> {
      for (; !is_stopped_; co_await Sleep(5ms)) {
        const Duration start_time = GetTime();
        EXPECT_TRUE(co_await GetAttributes(admin_, directory_id));
        longest_call_ = std::max(longest_call_, GetTime() - start_time);
      }
    };
    TaskGroup load(client_.host);
    load.Spawn(AppendUntilStopped(file_id, 5ms));
    load.Spawn(read_directory());
    co_await Sleep(200ms);
    const Duration start_time = GetTime();
    co_await MoveSlots(admin_, {GetFileSlot(directory_id), GetFileSlot(file_id)}, kDestinationSet);
    EXPECT_LT(GetTime() - start_time, 1500ms);
    co_await Sleep(200ms);
    is_stopped_ = true;
    co_await load.WaitForAll();
    EXPECT_LT(longest_call_ / 1ms, 20);
  };
  ExpectCorrectRun(scenario());
}

enum class MoveFault : uint8_t { kCrashMover, kFreezeMover, kCrashDestinationMember, kPowerCut };

class MoveFaultTest : public SlotMoveTest,
                      public testing::WithParamInterface<std::tuple<std::string, MoveFault>> {
 protected:
  Task<> InjectFault(MoveFault fault) {
    if (fault == MoveFault::kCrashMover) GetMover().Crash(CrashType::kProcess);
    if (fault == MoveFault::kFreezeMover) GetMover().host.SetFrozen(true);
    if (fault == MoveFault::kCrashDestinationMember) GetMember(kDestinationSet, 0).Crash(CrashType::kProcess);
    for (SimulatedServer& server : cluster_.servers) {
      if (fault == MoveFault::kPowerCut) server.Crash(CrashType::kPowerLoss);
    }
    co_await Sleep(2s);
    GetMover().host.SetFrozen(false);
    for (SimulatedServer& server : cluster_.servers) server.Start();
  }
};

INSTANTIATE_TEST_SUITE_P(Steps, MoveFaultTest,
                         testing::Combine(testing::Values("claimed", "scanned", "copied", "leases shortened",
                                                          "sealed", "delta imported", "committed", "opened"),
                                          testing::Values(MoveFault::kCrashMover, MoveFault::kFreezeMover,
                                                          MoveFault::kCrashDestinationMember,
                                                          MoveFault::kPowerCut)));

TEST_P(MoveFaultTest, MoveResumesAndLosesNoWrite) {
  const auto scenario = [&]() -> Task<> {
    const MoveFault fault = std::get<MoveFault>(GetParam());
    const FileId file_id = co_await MakeFile({kRootId, "log"}, "");
    co_await AddDestination();
    TaskGroup tasks(client_.host);
    tasks.Spawn(AppendUntilStopped(file_id, 10ms));
    tasks.Spawn(MoveSlots(admin_, {GetFileSlot(file_id)}, kDestinationSet));
    co_await hooks_.WaitForBranch("move: " + std::get<std::string>(GetParam()));
    co_await InjectFault(fault);
    co_await tasks.WaitUntilBelow(2);
    co_await Sleep(100ms);
    is_stopped_ = true;
    co_await tasks.WaitForAll();
    if (fault != MoveFault::kPowerCut) EXPECT_LT(longest_call_ / 1ms, 200);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, ReleaseResumesAfterAPowerCutAndFreesTheSource) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(4 * kMaxAtomicBytes);
    co_await AddDestination();
    co_await MoveSlots(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    GetMember(kDestinationSet, 1).Crash(CrashType::kProcess);
    co_await Sleep(30s);
    const MoveStatus status = co_await GetMoveStatus(kSourceSet);
    EXPECT_GE(status.blob_bytes, content_.size());
    EXPECT_THAT(status.blocked_slots.at(0).reason, testing::HasSubstr("does not have three copies"));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    co_await WaitForRelease(kSourceSet);
    co_await Sleep(2s);
    EXPECT_EQ((co_await GetMoveStatus(kSourceSet)).blob_bytes, 0);
    co_await CheckAndRemoveUnrecorded(file_id);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, LargeFileMovesOnceWhileItIsOverwrittenAndExtended) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(32 * kMaxAtomicBytes);
    co_await AddDestination();
    LimitCopyRate(uint64_t{20} << 20U);
    const auto change_file = [&]() -> Task<> {
      for (; !is_stopped_; co_await user_.host.Sleep(20ms)) {
        co_await WriteUnrecorded(file_id, simulation_.GetRandom().DrawBelow(content_.size() / 2), 8192);
        co_await WriteUnrecorded(file_id, content_.size(), 1000);
        co_await WriteUnrecorded(file_id, content_.size(), 1000);
      }
    };
    TaskGroup writer(client_.host);
    writer.Spawn(change_file());
    co_await MoveSlots(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    co_await Sleep(100ms);
    is_stopped_ = true;
    co_await writer.WaitForAll();
    EXPECT_GT(hooks_.branch_counts["file imported with several accepts"], 10);
    EXPECT_LT((co_await GetMoveStatus(kSourceSet)).moved_bytes, content_.size() * 5 / 4);
    co_await CheckAndRemoveUnrecorded(file_id);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, BusySlotIsNamedAndMovesOnceItsWriterStops) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(4 * kMaxAtomicBytes);
    const FileId idle_id = co_await MakeFile({co_await MakeDirectory({kRootId, "idle"}), "file"}, "idle");
    co_await AddDestination();
    LimitCopyRate(uint64_t{20} << 20U);
    const auto overwrite_file = [&]() -> Task<> {
      for (size_t index = 0; !is_stopped_; ++index) {
        const Duration start_time = GetTime();
        co_await WriteUnrecorded(file_id, index % 4 * kMaxAtomicBytes, kMaxAtomicBytes);
        longest_call_ = std::max(longest_call_, GetTime() - start_time);
        co_await user_.host.Sleep(30ms);
      }
    };
    TaskGroup writer(client_.host);
    writer.Spawn(overwrite_file());
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id), GetFileSlot(idle_id)}, kDestinationSet);
    MoveStatus status;
    do {
      co_await Sleep(100ms);
      status = co_await GetMoveStatus(kSourceSet);
    } while (status.blocked_slots.empty() && status.slots_to_move > 0);
    EXPECT_THAT(status.blocked_slots.at(0).reason, testing::HasSubstr("faster than it is copied"));
    EXPECT_EQ(status.blocked_slots[0].first_slot, GetFileSlot(file_id));
    EXPECT_EQ(status.slots_to_move, 1);
    is_stopped_ = true;
    co_await writer.WaitForAll();
    EXPECT_LT(longest_call_ / 1ms, 200);
    co_await CheckAndRemoveUnrecorded(file_id);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, FileWithALostBlobBlocksOnlyItsSlotUntilItIsRemoved) {
  const auto scenario = [&]() -> Task<> {
    const Slot intact_slot = GetFileSlot(co_await MakeFile({kRootId, "intact"}, "content"));
    co_await AddDestination();
    const Key key = MakeInodeKey(MakeFileId(1000, 1, 300));
    Inode inode{.mode = S_IFREG, .size = 1, .link_ids = {{1, 1}}};
    inode.extent_map.pages.push_back({0, {{.sequence = 1}, 0, 55}, 1});
    const auto store_value = [&](Value value) -> Task<> {
      EXPECT_TRUE(co_await admin_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
        proposal.Modify().content = value.content;
        return {};
      }));
    };
    co_await store_value({.content = inode});
    co_await SetSlotTargets(admin_, {GetSlot(key), intact_slot}, kDestinationSet);
    co_await Sleep(1min);
    const MoveStatus status = co_await GetMoveStatus(kSourceSet);
    EXPECT_EQ(status.slots_to_move, 1);
    EXPECT_EQ(status.slots_to_release, 0);
    EXPECT_EQ(status.blocked_slots.at(0).reason, "no replica has a blob of " + FormatKey(key));
    co_await store_value({});
    co_await WaitForRelease(kSourceSet);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, PauseStopsACopyAndResumeContinuesIt) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(16 * kMaxAtomicBytes);
    co_await AddDestination();
    LimitCopyRate(uint64_t{10} << 20U);
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    co_await WaitForCopiedBytes(4 * kMaxAtomicBytes);
    EXPECT_TRUE(co_await PauseRebalance(admin_));
    co_await Sleep(1s);
    const MoveStatus paused = co_await GetMoveStatus(kSourceSet);
    EXPECT_EQ(paused.moving_count, 0);
    co_await Sleep(20s);
    EXPECT_EQ((co_await GetMoveStatus(kSourceSet)).moved_bytes, paused.moved_bytes);
    EXPECT_TRUE(co_await ChangeLayout(admin_, [](Layout& layout) -> Result<> {
      layout.is_paused = false;
      return {};
    }));
    co_await WaitForRelease(kSourceSet);
    EXPECT_LT((co_await GetMoveStatus(kSourceSet)).moved_bytes, content_.size() + kMaxAtomicBytes);
    co_await CheckAndRemoveUnrecorded(file_id);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, CancelledImportFreesTheDestination) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(16 * kMaxAtomicBytes);
    co_await AddDestination();
    LimitCopyRate(uint64_t{10} << 20U);
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    co_await WaitForCopiedBytes(4 * kMaxAtomicBytes);
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id)}, kSourceSet);
    co_await WaitForRelease(kDestinationSet);
    co_await Sleep(2s);
    EXPECT_EQ((co_await GetMoveStatus(kDestinationSet)).blob_bytes, 0);
    EXPECT_EQ(hooks_.branch_counts["move: cancelled"], 1);
    EXPECT_EQ(hooks_.branch_counts["move: sealed"], 0);
    co_await CheckAndRemoveUnrecorded(file_id);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, CopyYieldsToTheRebuildOfADestinationMemberAndRestarts) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateUnrecorded(16 * kMaxAtomicBytes);
    co_await AddDestination();
    LimitCopyRate(uint64_t{5} << 20U);
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    co_await WaitForCopiedBytes(2 * kMaxAtomicBytes);
    SimulatedServer& member = GetMember(kDestinationSet, 0);
    member.Crash(CrashType::kPowerLoss);
    co_await Sleep(10s);
    const MoveStatus status = co_await GetMoveStatus(kSourceSet);
    EXPECT_EQ(status.blocked_slots.at(0).reason, "replica 0 of set 1 does not vote");
    EXPECT_LT(status.moved_bytes, content_.size());
    member.disk.Wipe();
    member.Start();
    co_await CheckAndRemoveUnrecorded(file_id);
    EXPECT_EQ(hooks_.branch_counts["move: claimed"], 2);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, DirectoryTimesSurviveMovesThereAndBack) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 4);
    for (int index = 0; index < 8; ++index) co_await MakeFile({directory_id, fmt::format("{}", index)}, "");
    co_await Execute({.type = kUnlink, .location = {directory_id, "3"}});
    const auto get_modification_time = [&]() -> Task<WallTime> {
      Session& session = cluster_.AddClient("reader").GetSession();
      co_await ReadAvailableShards(session, directory_id);
      co_return (co_await GetAttributes(session, directory_id)).value().modification_time;
    };
    co_await AddDestination();
    // The tombstone of the last change is dropped meanwhile.
    co_await Sleep(1min);
    const WallTime modification_time = co_await get_modification_time();
    const std::vector<Slot> slots = co_await ListUsedSlots(kSourceSet);
    for (const size_t set_index : {kDestinationSet, kSourceSet}) {
      co_await MoveSlots(admin_, slots, set_index);
      EXPECT_EQ(co_await get_modification_time(), modification_time);
      co_await Sleep(1min);
      EXPECT_EQ(co_await get_modification_time(), modification_time);
    }
    co_await MakeFile({directory_id, "later"}, "");
    EXPECT_GT(co_await get_modification_time(), modification_time);
  };
  ExpectCorrectRun(scenario());
}

// The parameter selects an unlink before the move.
class OpenFileMoveTest : public SlotMoveTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(UnlinkTimes, OpenFileMoveTest, testing::Bool());

TEST_P(OpenFileMoveTest, FrozenClientKeepsItsUnlinkedFileUntilItClosesIt) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "scratch"}, "kept");
    std::shared_ptr<void> handle = user_.GetSession().KeepOpen(file_id);
    co_await AddDestination();
    co_await Sleep(1s);
    user_.host.SetFrozen(true);
    if (GetParam()) co_await Execute({.type = kUnlink, .location = {kRootId, "scratch"}});
    co_await MoveSlots(admin_, {GetFileSlot(file_id)}, kDestinationSet);
    if (!GetParam()) co_await Execute({.type = kUnlink, .location = {kRootId, "scratch"}});
    co_await Sleep(2min);
    EXPECT_EQ((co_await GetMoveStatus(kSourceSet)).slots_to_release, 1);
    user_.host.SetFrozen(false);
    const Duration thaw_time = GetTime();
    co_await WaitForRelease(kSourceSet);
    EXPECT_LT(GetTime() - thaw_time, 40s);
    co_await Sleep(1min);
    EXPECT_EQ((co_await Record(user_, {.type = kRead, .file_id = file_id, .length = 9}))->bytes, "kept");
    handle.reset();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, LockIsHeldAcrossAMoveAndItsWaiterGetsItAfterwards) {
  const auto scenario = [&]() -> Task<> {
    const LockCaller caller{.file_id = co_await MakeFile({kRootId, "database"}, "")};
    co_await AddDestination();
    const auto take_lock = [&](Session& session) -> Task<> {
      EXPECT_TRUE(co_await session.file_locks.SetLock(
          caller, {.lock = {LockMode::kExclusive, kWholeLockRange}}, [] { return Result<>(); }));
    };
    co_await take_lock(user_.GetSession());
    Session& waiter = cluster_.AddClient("waiter").GetSession();
    TaskGroup wait(client_.host);
    wait.Spawn(take_lock(waiter));
    for (const size_t set_index : {kDestinationSet, kSourceSet}) {
      co_await MoveSlots(admin_, {GetFileSlot(caller.file_id)}, set_index);
      co_await Sleep(2 * Timing().file_lock_timeout);
      EXPECT_TRUE(user_.GetSession().file_locks.MakeFence(caller).CheckKnownState());
      EXPECT_THAT(waiter.file_locks.ListOwnHolders(caller.file_id), testing::IsEmpty());
    }
    co_await user_.GetSession().file_locks.ReleaseAll();
    co_await wait.WaitForAll();
    co_await waiter.file_locks.ReleaseAll();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SlotMoveTest, EmptySlotsMoveInBatchesAndAreReleasedAtOnce) {
  const auto scenario = [&]() -> Task<> {
    co_await AddDestination();
    std::vector<Slot> slots;
    for (Slot slot = 0; slot < kSlotCount; slot += 16) slots.push_back(slot);
    const Duration start_time = GetTime();
    co_await SetSlotTargets(admin_, slots, kDestinationSet);
    co_await WaitForRelease(kSourceSet);
    EXPECT_EQ((co_await GetMoveStatus(kDestinationSet)).owned_slot_count, slots.size());
    EXPECT_LT((GetTime() - start_time) / 1ms, 5000);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_slot_move_test
