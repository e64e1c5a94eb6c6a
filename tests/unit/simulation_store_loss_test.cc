// A member loses its store, a part of its index or its free space while its set lacks redundancy.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_store_loss_test {
namespace {

constexpr uint64_t kMebibyte = 1U << 20U;

// The operations are not recorded.
class StoreLossTest : public ::testing::Test, public DirectedRun {
 protected:
  StoreLossTest()
      : DirectedRun(
            {.store = {.segment_bytes = kMebibyte, .memory_bytes = kMebibyte, .scrub_bytes_per_second = 0}}) {
  }

  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 3h));
  }

  static Location GetLocation(std::string_view prefix, size_t index) {
    return {kRootId, fmt::format("{}{}", prefix, index)};
  }

  Task<Result<Attributes>> Publish(Location location, size_t size) {
    Buffer remainder = Buffer::Copy(std::string(size, 'x'));
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return std::exchange(remainder, {});
    };
    co_return co_await PublishFile(session_, {}, location, 0644, RenameMode::kReplace, read_content);
  }

  Task<std::vector<FileId>> PublishFrames(std::string prefix, size_t frame_count, size_t size) {
    std::vector<FileId> file_ids;
    file_ids.reserve(frame_count);
    for (size_t index = 0; index < frame_count; ++index)
      file_ids.push_back((co_await Publish(GetLocation(prefix, index), size)).value().file_id);
    co_return file_ids;
  }

  Task<size_t> CountUnreadableFiles(std::vector<FileId> file_ids) {
    Session& session = cluster_.AddClient("reader").GetSession();
    size_t unreadable_count = 0;
    for (const FileId file_id : file_ids)
      unreadable_count += (co_await Read(session, file_id, 0, kMebibyte)).has_value() ? 0 : 1;
    co_return unreadable_count;
  }

  Task<> ExpectPublishesSucceed(Duration duration) {
    size_t failure_count = 0;
    for (const TimePoint end = client_.host.GetTime() + duration; client_.host.GetTime() < end;) {
      failure_count += (co_await Publish({kRootId, "probe"}, 100)).has_value() ? 0 : 1;
      co_await Sleep(20ms);
    }
    EXPECT_EQ(failure_count, 0);
  }

  Task<ServerStatus> GetStatus(size_t server_index) {
    co_return (co_await GetServerStatuses(session_))[server_index].status.value_or(ServerStatus{});
  }

  Task<> WaitUntilVoting(size_t server_index) {
    while ((co_await GetStatus(server_index)).state != ReplicaState::kVoting) co_await Sleep(20ms);
  }

  void RestartWithEmptyDisk(size_t server_index) {
    GetServer(server_index).Crash(CrashType::kProcess);
    GetServer(server_index).disk.Wipe();
    GetServer(server_index).Start();
  }

  // Only server 2 stores these appends, which follow the loss of the free blocks of server 0 and of server 1.
  Task<> AppendBesideFullMember(std::vector<FileId> file_ids, size_t size) {
    for (const FileId file_id : file_ids)
      EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id, {.mode = 0600}));
    co_await Sleep(20ms);
    GetServer(0).disk.SetFilledByOtherProgram(true);
    co_await Sleep(100ms);
    GetServer(1).Crash(CrashType::kPowerLoss);
    TaskGroup writes(client_.host);
    for (const FileId file_id : file_ids)
      writes.Spawn(Write(session_, {}, file_id, {}, Buffer::Copy(std::string(size, '+'))));
    std::ignore = co_await writes.Join();
  }

  // Returns the files of which only the old store of server 0 may have a copy.
  Task<std::vector<FileId>> SetLastCopiesAsideOnASmallDisk() {
    co_await PublishFrames("old", 200, kMebibyte);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    GetServer(2).Crash(CrashType::kProcess);
    const std::vector<FileId> file_ids = co_await PublishFrames("frame", 40, kMebibyte);
    co_await Sleep(5s);
    for (const size_t index : {0, 1})
      cluster_.fabric.GetLink(GetServer(index).host).send_bytes_per_second = kMebibyte / 2;
    GetServer(2).Start();
    co_await Sleep(5s);
    RestartWithEmptyDisk(1);
    co_await WaitUntilVoting(1);
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_LT((co_await GetStatus(2)).blob_count, 230);
    SimulatedDisk& disk = GetServer(0).disk;
    disk.GetImage().superblock.reset();
    for (const size_t index : {0, 1}) cluster_.fabric.GetLink(GetServer(index).host) = {};
    disk.CountSetAsideBytes();
    disk.SetCapacity(360 * kMebibyte);
    GetServer(0).Start();
    co_return file_ids;
  }

  // Two frames grow at a time, so each spans several segments. The stores then stay too busy to join them.
  Task<std::vector<FileId>> WriteFramesInPieces(size_t frame_count) {
    const Buffer piece = Buffer::Copy(std::string(kMebibyte / 32, 'p'));
    const std::vector<FileId> file_ids = co_await PublishFrames("frame", frame_count, 0);
    for (size_t first_index = 0; first_index < frame_count; first_index += 2) {
      for (uint64_t offset = 0; offset < kMebibyte; offset += piece.GetSize()) {
        for (const FileId file_id : std::span(file_ids).subspan(first_index, 2))
          EXPECT_TRUE(co_await Write(session_, {}, file_id, offset, piece, {}));
      }
    }
    load_.Spawn(ChangeRootRepeatedly());
    co_return file_ids;
  }

  Task<> ChangeRootRepeatedly() {
    while (true) {
      std::ignore = co_await SetAttributes(session_, {}, kRootId, {.mode = 0755});
      co_await Sleep(500ms);
    }
  }

  // `write_frames` runs while server 2 is down.
  Task<> ExpectImportOfLastCopies(Task<std::vector<FileId>> write_frames, bool is_reversed) {
    GetServer(2).Crash(CrashType::kProcess);
    const std::vector<FileId> file_ids = co_await write_frames;
    co_await Sleep(5s);
    HostLink& link = cluster_.fabric.GetLink(GetServer(0).host);
    // Server 2 could otherwise copy every blob from server 1.
    HostLink& second_link = cluster_.fabric.GetLink(GetServer(1).host);
    link.send_bytes_per_second = second_link.send_bytes_per_second = kMebibyte;
    GetServer(2).Start();
    co_await Sleep(5s);
    RestartWithEmptyDisk(1);
    second_link = {};
    co_await WaitUntilVoting(1);
    GetServer(0).Crash(CrashType::kProcess);
    load_.CancelAll();
    const uint64_t total_bytes = file_ids.size() * kMebibyte;
    EXPECT_LT((co_await GetStatus(1)).blob_bytes + (co_await GetStatus(2)).blob_bytes, total_bytes);
    GetServer(0).disk.GetImage().superblock.reset();
    if (is_reversed) GetServer(0).disk.ReverseSetAsideSegments();
    link = {};
    GetServer(0).Start();
    co_await Sleep(2min);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_EQ((co_await GetStatus(index)).blob_count, file_ids.size());
      EXPECT_EQ((co_await GetStatus(index)).blob_bytes, total_bytes);
    }
    EXPECT_FALSE(GetServer(0).disk.HasSetAsideVolume());
  }

  Session& session_ = client_.GetSession();
  TaskScope load_;
};

TEST_F(StoreLossTest, LastCopiesAreTakenFromTheStoreThatWasSetAside) {
  RunScenario(ExpectImportOfLastCopies(PublishFrames("frame", 40, kMebibyte), /*is_reversed=*/false));
}

TEST_F(StoreLossTest, FragmentsOfLastCopiesAreImported) {
  RunScenario(ExpectImportOfLastCopies(WriteFramesInPieces(40), /*is_reversed=*/false));
}

TEST_F(StoreLossTest, FragmentsOfLastCopiesAreImportedInAnyOrder) {
  RunScenario(ExpectImportOfLastCopies(WriteFramesInPieces(40), /*is_reversed=*/true));
}

TEST_F(StoreLossTest, IntactChunksOfADamagedLastCopyAreImported) {
  const auto scenario = [&]() -> Task<> {
    // The first write has three chunks, and the second one follows the damage.
    const FileId file_id = (co_await PublishFrames("frame", 1, 0)).front();
    co_await Sleep(1s);
    const std::string content = std::string(kBlobChunkBytes, 'a') + std::string(kBlobChunkBytes, 'b') +
                                std::string(2 * kBlobChunkBytes, 'c');
    for (const auto& [offset, size] : {std::pair(0, 3), std::pair(3, 1)}) {
      const Buffer piece = Buffer::Copy(content.substr(offset * kBlobChunkBytes, size * kBlobChunkBytes));
      EXPECT_TRUE(co_await Write(session_, {}, file_id, offset * kBlobChunkBytes, piece, {}));
    }
    EXPECT_TRUE(co_await WaitForHeal(session_));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      // The peers lose the whole blob, and find that out with their next read.
      for (auto& [number, segment] : GetServer(index).disk.GetImage().segments) {
        for (const char letter : std::string_view(index == 0 ? "b" : "abcc")) {
          const size_t offset = segment.bytes.find(std::string(kBlobChunkBytes, letter));
          if (offset != std::string::npos) segment.bytes.replace(offset + 4096, 8192, 8192, '\0');
        }
      }
    }
    GetServer(0).Crash(CrashType::kProcess);
    for (size_t offset = 0; offset < content.size(); offset += kBlobChunkBytes)
      EXPECT_FALSE(co_await Read(session_, file_id, offset, kBlobChunkBytes));
    GetServer(0).disk.GetImage().superblock.reset();
    GetServer(0).Start();
    co_await Sleep(2min);
    for (size_t offset = 0; offset < content.size(); offset += kBlobChunkBytes) {
      const Result<Buffer> bytes = co_await Read(session_, file_id, offset, kBlobChunkBytes);
      EXPECT_EQ(bytes && bytes->GetView() == content.substr(offset, kBlobChunkBytes), content[offset] != 'b');
    }
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id, {.size = 0}));
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, LastCopiesAreImportedOnceRepairHasFilledTheDisk) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await SetLastCopiesAsideOnASmallDisk();
    const SimulatedDisk& disk = GetServer(0).disk;
    co_await Sleep(2min);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
    EXPECT_FALSE(disk.HasSetAsideVolume());
    co_await ExpectPublishesSucceed(1s);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, TransientReadErrorDeletesNoSegmentThatWasSetAside) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await SetLastCopiesAsideOnASmallDisk();
    GetServer(0).disk.FailSetAsideReads(true);
    co_await Sleep(30s);
    GetServer(0).disk.FailSetAsideReads(false);
    co_await Sleep(2min);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, StoreThatWasSetAsideFreesItsSpaceBesideOneCompletePeer) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("frame", 75, kMebibyte);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    cluster_.fabric.GetLink(GetServer(2).host).receive_bytes_per_second = kMebibyte;
    RestartWithEmptyDisk(2);
    co_await WaitUntilVoting(2);
    GetServer(0).Crash(CrashType::kProcess);
    SimulatedDisk& disk = GetServer(0).disk;
    disk.GetImage().superblock.reset();
    disk.CountSetAsideBytes();
    disk.SetCapacity(128 * kMebibyte);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(1min);
    EXPECT_EQ((co_await GetStatus(0)).blob_count, file_ids.size());
    co_await ExpectPublishesSucceed(1s);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, SalvagedRecordsAreRestoredWhileAPeerCatchesUp) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("old", 300, 100);
    co_await Sleep(10s);
    GetServer(2).Crash(CrashType::kProcess);
    co_await PublishFrames("new", 3000, 100);
    co_await Sleep(10s);
    co_await GetServer(1).ShutDown();
    const std::string index_key = static_cast<char>(Table::kRecords) + MakeInodeKey(file_ids[7]);
    GetServer(1).disk.GetImage().index_damage.push_back({index_key, index_key});
    for (const size_t index : {0, 1})
      cluster_.fabric.GetLink(GetServer(index).host).send_bytes_per_second = 50'000;
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await Sleep(8s);
    const ServerStatus status = co_await GetStatus(1);
    EXPECT_EQ(status.state, ReplicaState::kVoting);
    EXPECT_GT(status.backlogs[2].key_count, 1000);
    EXPECT_EQ(status.lost_key_count, 0);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, CatchUpFreesDeletedFilesBeforeItFillsTheDisk) {
  constexpr size_t kFrameBytes = 64U << 10U;
  constexpr size_t kFrameCount = 1400;
  const auto scenario = [&]() -> Task<> {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetCapacity(128 * kMebibyte);
    co_await PublishFrames("old", kFrameCount, kFrameBytes);
    co_await Sleep(10s);
    GetServer(2).Crash(CrashType::kProcess);
    for (size_t index = 0; index < kFrameCount; ++index)
      EXPECT_TRUE(co_await Unlink(session_, {}, GetLocation("old", index)));
    co_await Sleep(1min);
    co_await PublishFrames("new", kFrameCount, kFrameBytes);
    GetServer(2).Start();
    co_await ExpectPublishesSucceed(20s);
    EXPECT_TRUE(co_await WaitForHeal(session_));
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, CopiesOfARebuildDoNotCountAsNewData) {
  const auto scenario = [&]() -> Task<> {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetCapacity(128 * kMebibyte);
    co_await PublishFrames("frame", 75, kMebibyte);
    co_await Sleep(10s);
    RestartWithEmptyDisk(2);
    co_await ExpectPublishesSucceed(10s);
    EXPECT_TRUE(co_await WaitForHeal(session_));
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, FullMemberDecidesAppendsThatFitInItsLog) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("log", 8, 4096);
    co_await AppendBesideFullMember(file_ids, 4096);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, KnownIssueAppendsThatExceedTheLogOfAFullMemberBlockReads) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("log", 8, 4096);
    co_await AppendBesideFullMember(file_ids, kMebibyte);
    const size_t unreadable_count = co_await CountUnreadableFiles(file_ids);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreadable_count, 0), "unreadable_count");
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, AppendsBesideAFullMemberHaveTwoCopiesOnceARebuiltMemberVotes) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("log", 8, 4096);
    co_await AppendBesideFullMember(file_ids, kMebibyte);
    GetServer(1).disk.Wipe();
    GetServer(1).Start();
    co_await WaitUntilVoting(1);
    GetServer(2).Crash(CrashType::kPowerLoss);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, AppendsToFilesWithPagesHaveTwoCopiesOnceARebuiltMemberVotes) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("log", 8, 4096);
    for (const FileId file_id : file_ids) {
      for (size_t index = 0; index < 30; ++index)
        EXPECT_TRUE(co_await Write(session_, {}, file_id, {}, Buffer::Copy("line")));
    }
    co_await Sleep(5s);
    co_await AppendBesideFullMember(file_ids, kMebibyte);
    GetServer(1).disk.Wipe();
    GetServer(1).Start();
    co_await WaitUntilVoting(1);
    GetServer(2).Crash(CrashType::kPowerLoss);
    EXPECT_EQ(co_await CountUnreadableFiles(file_ids), 0);
  };
  RunScenario(scenario());
}

TEST_F(StoreLossTest, KnownIssueUnlinksFailOnceAnotherProgramHasKeptAllDisksFull) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await PublishFrames("frame", 3000, 100);
    for (SimulatedServer& server : cluster_.servers) server.disk.SetFilledByOtherProgram(true);
    co_await Sleep(2s);
    size_t removed_count = 0;
    while (removed_count < file_ids.size() &&
           co_await Unlink(session_, {}, GetLocation("frame", removed_count)))
      ++removed_count;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(removed_count, file_ids.size()), "removed_count");
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_store_loss_test
