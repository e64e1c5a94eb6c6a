// Sets in which one member is smaller than the others, or another program has filled disks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/inodes.h"
#include "rpc/call.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_full_member_test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20U;
constexpr uint64_t kSegmentBytes = kMebibyte;
constexpr uint64_t kReserveBytes = 8 * kSegmentBytes;
constexpr uint64_t kSmallDiskBytes = 32 * kMebibyte;
constexpr size_t kFrameBytes = 256U << 10U;
// The writes of this many frames take three times the reserve.
constexpr size_t kFileCount = 96;

// The operations are not recorded, so each test removes all its names.
class FullMemberTest : public testing::Test, public DirectedRun {
 protected:
  explicit FullMemberTest(const Timing& timing = {})
      : DirectedRun(
            {.timing = timing, .store = {.segment_bytes = kSegmentBytes, .memory_bytes = kMebibyte}}) {}

  static Location GetLocation(size_t index) { return {kRootId, fmt::format("frame{}", index)}; }
  static std::string MakeContent(size_t index, size_t size = kFrameBytes) {
    std::string content(size, static_cast<char>('a' + index % 26));
    return content;
  }

  Task<Result<>> PublishFrame(size_t size = kFrameBytes) {
    const size_t index = file_ids_.size();
    const ContentSource read_content =
        [content = Buffer::Copy(MakeContent(index, size))]() mutable -> Task<Result<Buffer>> {
      co_return std::exchange(content, {});
    };
    CO_ASSIGN_OR_RETURN(const Attributes file, co_await PublishFile(session_, {}, GetLocation(index), 0644,
                                                                    RenameMode::kReplace, read_content));
    file_ids_.push_back(file.file_id);
    co_return {};
  }

  Task<> PublishFrames(size_t count, size_t size = kFrameBytes) {
    for (size_t index = 0; index < count; ++index) EXPECT_TRUE(co_await PublishFrame(size));
    co_await Sleep(5s);
  }

  // Until ENOSPC, even after the garbage of the log has been reclaimed.
  Task<> FillSet() {
    for (size_t count = SIZE_MAX; std::exchange(count, file_ids_.size()) != file_ids_.size();) {
      Result<> result;
      while (result && file_ids_.size() < 10 * kFileCount) {
        result = co_await PublishFrame();
        co_await Sleep(20ms);
      }
      EXPECT_TRUE(HasErrorCode(result, ENOSPC));
      co_await Sleep(10s);
    }
  }

  // A new client has no cache. `suffix` follows the first content of each file.
  Task<> ExpectFramesReadable(std::string suffix = {}) {
    Session& session = cluster_.AddClient(fmt::format("reader{}", ++reader_count_)).GetSession();
    for (size_t index = 0; index < file_ids_.size(); ++index) {
      const Result<Buffer> bytes = co_await Read(session, file_ids_[index], 0, 4 * kFrameBytes);
      EXPECT_TRUE(bytes) << index << ": " << FormatError(bytes.error());
      if (!bytes) co_return;
      EXPECT_TRUE(bytes->GetView() == MakeContent(index) + suffix) << index;
    }
  }

  // Appends to every file at once, and returns the error codes.
  Task<std::vector<int>> AppendToAllFrames(Session& session) {
    std::vector<int> codes;
    const auto append = [&](FileId file_id) -> Task<> {
      const Result<uint64_t> result = co_await Write(session, {}, file_id, {}, Buffer::Copy(suffix_));
      codes.push_back(result ? 0 : result.error().code);
    };
    TaskGroup writes(session.scheduler);
    for (const FileId file_id : file_ids_) writes.Spawn(append(file_id));
    co_await writes.WaitForAll();
    co_return codes;
  }

  Task<> ExpectAppendsRefusedPromptly() {
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_THAT(co_await AppendToAllFrames(session_), testing::Each(ENOSPC));
    EXPECT_LT(client_.host.GetTime() - start_time, 200ms);
  }

  Task<> RemoveFrames(Duration pause = {}) {
    for (; !file_ids_.empty(); file_ids_.pop_back()) {
      const Result<> result = co_await Unlink(session_, {}, GetLocation(file_ids_.size() - 1));
      EXPECT_TRUE(result) << file_ids_.size() << ": " << FormatError(result.error());
      if (!result) co_return;
      co_await Sleep(pause);
    }
  }

  Task<ServerStatus> GetStatus(size_t server_index) {
    co_return (co_await GetServerStatuses(session_))[server_index].status.value_or(ServerStatus{});
  }

  Task<Capacity> GetSize() { co_return (co_await GetCapacity(session_)).value_or(Capacity{}); }

  void RestartServer(size_t server_index, bool wipes_disk = false) {
    GetServer(server_index).Crash(CrashType::kPowerLoss);
    if (wipes_disk) GetServer(server_index).disk.Wipe();
    GetServer(server_index).Start();
  }

  // The client owns every key afterwards, so it sends its next accepts before any reply shows the full disk.
  // The peers poll less often.
  Task<> FillDiskUnnoticed(size_t server_index) {
    for (const FileId file_id : file_ids_)
      EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id, {.mode = 0600}));
    co_await Sleep(20ms);
    GetServer(server_index).disk.SetFilledByOtherProgram(true);
    co_await Sleep(100ms);
  }

  void SetAllDisksFilled(bool is_filled) {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetFilledByOtherProgram(is_filled);
  }

  // The quorum includes a member without free blocks, whose log `change` would use up several times.
  Task<> ExpectRemovalsAfterRepeatedChange(std::function<Task<Result<>>()> change) {
    co_await PublishFrames(16);
    GetServer(0).disk.SetFilledByOtherProgram(true);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(3s);
    Result<> result;
    for (size_t index = 0; index < 3000; ++index) result = co_await change();
    EXPECT_TRUE(HasErrorCode(result, ENOSPC));
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_ids_[1], {.size = 0}));
    EXPECT_TRUE(co_await Rename(session_, {}, GetLocation(15), GetLocation(14), RenameMode::kReplace));
    file_ids_.pop_back();
    co_await RemoveFrames();
    GetServer(0).disk.SetFilledByOtherProgram(false);
    GetServer(1).Start();
  }

  Session& session_ = client_.GetSession();
  const std::string suffix_ = std::string(kFrameBytes, '+');
  std::vector<FileId> file_ids_;
  size_t reader_count_ = 0;
};

// The windows never shrink, so the client sends the writes to all its files before it sees a refusal.
class FullMemberBurstTest : public FullMemberTest {
 protected:
  FullMemberBurstTest() : FullMemberTest({.bulk_queue_delay = 1000h}) {}
};

class FullMemberOutageTest : public FullMemberTest {
 protected:
  FullMemberOutageTest() : FullMemberTest({.outage_timeout = 900s}) {}
};

// The call leaves while its round asks the frozen servers whether they still lack space.
TEST_F(FullMemberOutageTest, AppendThatIsRefusedAfterAnInterruptIsNeverApplied) {
  Result<uint64_t> result;
  const auto append = [&](bool is_interrupted) -> Task<> {
    co_await client_.host.Yield();
    CallContext call(session_.cluster.tracer.calls);
    call.is_interrupted = [&] { return is_interrupted; };
    result = co_await Write(session_, {}, file_ids_[0], {}, Buffer::Copy("x"));
  };
  const auto read_absent_name = [&]() -> Task<> {
    co_await Sleep(1100ms);
    const CallContext call(session_.cluster.tracer.calls);
    EXPECT_TRUE(HasErrorCode(co_await LookUp(session_, {}, {kRootId, "absent"}), ENOENT));
  };
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(1);
    GetServer(2).disk.SetFilledByOtherProgram(true);
    co_await Sleep(3s);
    co_await append(false);
    EXPECT_TRUE(HasErrorCode(result, ENOSPC));
    // The client keeps its ballot, so the next append needs no prepare.
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_ids_[0], {.mode = 0600}));
    GetServer(1).host.SetFrozen(true);
    GetServer(2).host.SetFrozen(true);
    TaskGroup calls(client_.host);
    calls.Spawn(append(true));
    co_await Sleep(300ms);
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(2).host.SetFrozen(false);
    calls.Spawn(read_absent_name());
    co_await Sleep(4s);
    EXPECT_TRUE(HasErrorCode(result, EROFS));
    GetServer(1).host.SetFrozen(false);
    co_await calls.WaitForAll();
    co_await Sleep(5s);
    co_await ExpectFramesReadable();
    GetServer(2).disk.SetFilledByOtherProgram(false);
    GetServer(2).Start();
    co_await Sleep(5s);
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, SetAcceptsOnlyWhatItsSmallestMemberHolds) {
  const auto scenario = [&]() -> Task<> {
    GetServer(0).disk.SetCapacity(kSmallDiskBytes);
    co_await Sleep(3s);
    co_await FillSet();
    EXPECT_GT(file_ids_.size() * kFrameBytes, (kSmallDiskBytes - kReserveBytes) * 9 / 10);
    EXPECT_LT((co_await GetSize()).free_bytes, kFrameBytes);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    // Compaction may yet free less than a frame, and any free byte admits one more write.
    GetServer(0).disk.SetCapacity(kSmallDiskBytes - kFrameBytes);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(6s);
    co_await ExpectAppendsRefusedPromptly();
    co_await ExpectFramesReadable();
    RestartServer(1, /*wipes_disk=*/true);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, SmallestMemberBoundsTheSetWhileItIsDown) {
  TrustDiskFlushes();
  const auto scenario = [&]() -> Task<> {
    GetServer(0).disk.SetCapacity(kSmallDiskBytes);
    co_await Sleep(3s);
    const Capacity capacity = co_await GetSize();
    EXPECT_EQ(capacity.total_bytes, kSmallDiskBytes);
    EXPECT_NEAR(capacity.free_bytes, kSmallDiskBytes - kReserveBytes, kMebibyte);
    GetServer(0).Crash(CrashType::kProcess);
    for (const size_t server_index : {1, 2}) RestartServer(server_index);
    co_await Sleep(3s);
    EXPECT_EQ((co_await GetSize()).total_bytes, capacity.total_bytes);
    co_await FillSet();
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberBurstTest, WritesThatOneReplicaHasStoredAreReverted) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFileCount);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(3s);
    const uint64_t accept_count = (co_await GetStatus(2)).counters.accept_count;
    co_await FillDiskUnnoticed(0);
    co_await ExpectAppendsRefusedPromptly();
    EXPECT_GE((co_await GetStatus(2)).counters.accept_count - accept_count, 3 * kFileCount);
    co_await ExpectFramesReadable();
    GetServer(0).disk.SetFilledByOtherProgram(false);
    GetServer(1).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await ExpectFramesReadable();
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberBurstTest, RebuildPassesValuesThatTheFullMemberCannotStore) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFileCount);
    co_await FillDiskUnnoticed(1);
    EXPECT_THAT(co_await AppendToAllFrames(session_), testing::Each(0));
    RestartServer(2, /*wipes_disk=*/true);
    co_await Sleep(10s);
    EXPECT_EQ((co_await GetStatus(2)).state, ReplicaState::kVoting);
    co_await ExpectFramesReadable(suffix_);
    GetServer(1).disk.SetFilledByOtherProgram(false);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, MemberWithoutFreeBlocksStopsWritesOnlyWhileItRuns) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFileCount);
    GetServer(1).disk.SetFilledByOtherProgram(true);
    co_await Sleep(3s);
    co_await ExpectAppendsRefusedPromptly();
    EXPECT_EQ((co_await GetSize()).free_bytes, 0);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(3s);
    EXPECT_THAT(co_await AppendToAllFrames(session_), testing::Each(0));
    GetServer(1).Start();
    co_await Sleep(5s);
    GetServer(2).Crash(CrashType::kProcess);
    co_await ExpectFramesReadable(suffix_);
    co_await ExpectAppendsRefusedPromptly();
    co_await RemoveFrames();
    GetServer(1).disk.SetFilledByOtherProgram(false);
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, ReadsAndUnlinksContinueWithoutFreeBlocks) {
  const auto scenario = [&]() -> Task<> {
    // The unlinks need several times the log that the stores have allocated.
    co_await PublishFrames(4 * kFileCount);
    SetAllDisksFilled(true);
    co_await Sleep(2s);
    EXPECT_TRUE(HasErrorCode(co_await PublishFrame(), ENOSPC));
    EXPECT_EQ((co_await GetSize()).free_bytes, 0);
    for (size_t server_index = 0; server_index < kReplicaCount; ++server_index) RestartServer(server_index);
    co_await Sleep(10min);
    co_await ExpectFramesReadable();
    co_await RemoveFrames(2s);
    SetAllDisksFilled(false);
    co_await Sleep(2s);
    co_await PublishFrames(kFileCount);
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, OpenFilesDoNotUseUpTheLog) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(8);
    SetAllDisksFilled(true);
    co_await Sleep(2s);
    for (size_t index = 0; index < 2000; ++index) {
      const std::shared_ptr<void> handle = session_.KeepOpen(file_ids_[index % file_ids_.size()]);
      co_await Sleep(3s);
    }
    co_await ExpectFramesReadable();
    const FileId open_file_id = file_ids_.front();
    const std::shared_ptr<void> handle = session_.KeepOpen(open_file_id);
    co_await RemoveFrames();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await Read(session_, open_file_id, 0, kFrameBytes));
    EXPECT_EQ((co_await GetStatus(0)).blob_count, 1);
    // With space, the report becomes durable and outlasts a power cut while its client is silent.
    SetAllDisksFilled(false);
    co_await Sleep(5s);
    client_.host.SetFrozen(true);
    for (size_t server_index = 0; server_index < kReplicaCount; ++server_index) RestartServer(server_index);
    co_await GetServer(0).host.Sleep(1min);
    client_.host.SetFrozen(false);
    EXPECT_TRUE(co_await Read(session_, open_file_id, 0, kFrameBytes));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, OpenFilesSurviveRestartOfFullSet) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(8);
    SetAllDisksFilled(true);
    co_await Sleep(2s);
    const FileId early_id = file_ids_.front();
    const FileId late_id = file_ids_.back();
    const std::shared_ptr<void> early_handle = session_.KeepOpen(early_id);
    co_await RemoveFrames();
    co_await Sleep(2s);
    // This report arrives after the file has become an orphan.
    const std::shared_ptr<void> late_handle = session_.KeepOpen(late_id);
    co_await Sleep(1s);
    for (size_t server_index = 0; server_index < kReplicaCount; ++server_index) RestartServer(server_index);
    co_await Sleep(1min);
    EXPECT_TRUE(co_await Read(session_, early_id, 0, kFrameBytes));
    EXPECT_TRUE(co_await Read(session_, late_id, 0, kFrameBytes));
    SetAllDisksFilled(false);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, DiskProbesDoNotUseUpTheLog) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(8);
    SetAllDisksFilled(true);
    co_await Sleep(2s);
    size_t reply_count = 0;
    while (reply_count < 5000 && co_await CallReplica(session_.cluster.GetSet(0), 0, ProbeDiskRequest{}))
      ++reply_count;
    EXPECT_EQ(reply_count, 5000);
    GetServer(1).Crash(CrashType::kProcess);
    co_await RemoveFrames();
    SetAllDisksFilled(false);
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, AttributeChangesLeaveLogForRemovals) {
  ExpectCorrectRun(ExpectRemovalsAfterRepeatedChange([&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await SetAttributes(session_, {}, file_ids_[0], {.mode = 0600}));
    co_return {};
  }));
}

TEST_F(FullMemberTest, TruncatesOfAnEmptyFileLeaveLogForRemovals) {
  ExpectCorrectRun(ExpectRemovalsAfterRepeatedChange([&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await SetAttributes(session_, {}, file_ids_[0], {.size = 0}));
    co_return {};
  }));
}

TEST_F(FullMemberTest, FallocatesLeaveLogForRemovals) {
  ExpectCorrectRun(ExpectRemovalsAfterRepeatedChange(
      [&]() -> Task<Result<>> { co_return co_await Allocate(session_, {}, file_ids_[0], 0, 1, {}); }));
}

TEST_F(FullMemberTest, FileLocksLeaveLogForRemovals) {
  ExpectCorrectRun(ExpectRemovalsAfterRepeatedChange([&]() -> Task<Result<>> {
    const LockCaller caller{.file_id = file_ids_[0], .description_id = 1, .owner_id = 1};
    const FileLockRequest request{.lock = {.mode = LockMode::kExclusive, .range = kWholeLockRange}};
    CO_RETURN_IF_ERROR(co_await session_.file_locks.SetLock(caller, request, [] { return Result<>(); }));
    co_await session_.file_locks.CloseDescriptor(caller);
    co_return {};
  }));
}

TEST_F(FullMemberTest, RefusedRenamesLeaveLogForRemovals) {
  ExpectCorrectRun(ExpectRemovalsAfterRepeatedChange([&]() -> Task<Result<>> {
    co_return co_await Rename(session_, {}, GetLocation(0), {kRootId, "unused"}, RenameMode::kReplace);
  }));
}

TEST_F(FullMemberTest, ReadsContinueAfterTheLogIsUsedUp) {
  TrustDiskFlushes();
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(8);
    SetAllDisksFilled(true);
    co_await Sleep(2s);
    // Like the steps of a removal, this change has SpaceNeed::kNone.
    const auto toggle_mode = [](Proposal& proposal, const Inode&) {
      ModifyInode(proposal).mode ^= S_IXOTH;
      return Result<>();
    };
    Result<> result;
    for (uint32_t index = 0; result && index < 10000; ++index)
      result = co_await UpdateInode(session_, file_ids_[0], toggle_mode);
    EXPECT_TRUE(HasErrorCode(result, ENOSPC));
    EXPECT_TRUE(HasErrorCode(co_await Unlink(session_, {}, GetLocation(0)), ENOSPC));
    co_await Sleep(1h);
    co_await ExpectFramesReadable();
    for (size_t server_index = 0; server_index < kReplicaCount; ++server_index) RestartServer(server_index);
    co_await Sleep(10min);
    co_await ExpectFramesReadable();
    SetAllDisksFilled(false);
    co_await Sleep(2s);
    co_await RemoveFrames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FullMemberTest, ReplacementThatIsTooSmallDoesNotJoin) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFileCount);
    const Capacity capacity = co_await GetSize();
    GetServer(1).Crash(CrashType::kProcess);
    GetServer(1).disk.SetCapacity(kSmallDiskBytes / 2);
    RestartServer(1, /*wipes_disk=*/true);
    co_await Sleep(1min);
    const ServerStatus status = co_await GetStatus(1);
    EXPECT_NE(status.state, ReplicaState::kVoting);
    EXPECT_GT(status.space.required_capacity_bytes, kFileCount * kFrameBytes);
    EXPECT_EQ((co_await GetStatus(0)).membership.epoch, 0);
    EXPECT_EQ((co_await GetSize()).total_bytes, capacity.total_bytes);
    co_await PublishFrames(1);
    co_await RemoveFrames();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await Sleep(3s);
    EXPECT_EQ((co_await GetSize()).total_bytes, kSmallDiskBytes / 2);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_full_member_test
