// A read that finds a blob missing tells a replaced blob from a lost one.
#include <gtest/gtest.h>

#include "client/data/compare_and_write.h"
#include "client/data/pages.h"
#include "register/blob_fetch.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_read_race_test {
namespace {

class SimulatedReadRaceTest : public testing::Test, public DirectedRun {
 protected:
  // Returns after the replicas have freed the previous blob.
  Task<> ChangeFile(OperationType type, FileId file_id, std::string bytes) {
    co_await Execute({.type = type, .file_id = file_id, .bytes = std::move(bytes)});
    co_await Sleep(2s);
  }

  Task<Result<>> LoadFirstByte(FileId file_id, SnapshotPointer snapshot) {
    CO_ASSIGN_OR_RETURN(first_byte_, co_await reader_.read_cache.Read(file_id, std::move(snapshot), {0, 1}));
    co_return {};
  }

  Session& reader_ = cluster_.AddClient("reader").GetSession();
  Buffer first_byte_;
  int attempt_count_ = 0;
};

TEST_F(SimulatedReadRaceTest, OverwritesDoNotEndAReadAtItsTimeout) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "0");
    const auto load_blobs = [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
      if (++attempt_count_ < 20) {
        co_await Sleep(10s);  // Exceeds the retention of garbage that the previous miss has started.
        co_await ChangeFile(OperationType::kWrite, file_id, std::to_string(attempt_count_ % 10));
      }
      co_return co_await LoadFirstByte(file_id, snapshot);
    };
    EXPECT_TRUE(co_await ReadContent(reader_, file_id, {}, load_blobs));
    EXPECT_EQ(attempt_count_, 20);
    EXPECT_EQ(first_byte_.GetView(), "9");
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedReadRaceTest, BlobThatIsUnreachableAndThenReplacedIsNotLost) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "0");
    const auto load_blobs = [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
      if (++attempt_count_ == 1) co_return MakeError(EAGAIN, "no replica answered");
      if (attempt_count_ == 2) co_await ChangeFile(OperationType::kWrite, file_id, "1");
      co_return co_await LoadFirstByte(file_id, snapshot);
    };
    EXPECT_TRUE(co_await ReadContent(reader_, file_id, {}, load_blobs));
    EXPECT_EQ(attempt_count_, 3);
    EXPECT_EQ(first_byte_.GetView(), "1");
  };
  ExpectCorrectRun(scenario());
}

// The writes are too many for the recorded history.
TEST_F(SimulatedReadRaceTest, OverwritesDoNotStarveADistantReader) {
  const auto scenario = [&]() -> Task<> {
    Session& writer = client_.GetSession();
    EXPECT_TRUE(co_await WaitForHeal(writer));
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "0");
    SimulatedClient& reader = cluster_.AddClient("distant reader");
    cluster_.fabric.GetLink(reader.host).send_delay = 800ms;
    EXPECT_TRUE(co_await Read(reader.GetSession(), file_id, 0, 1));
    const auto read_file = [&]() -> Task<> {
      co_await Sleep(2s);
      const Duration start_time = simulation_.GetTrueTime();
      EXPECT_TRUE(co_await Read(reader.GetSession(), file_id, 0, 1));
      EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, 30'000);
    };
    reader.tasks.Spawn(read_file());
    for (int count = 0; count < 24'000; ++count) {
      EXPECT_TRUE(co_await Write(writer, {}, file_id, 0, Buffer::Copy("1")));
      co_await Sleep(5ms);
    }
    EXPECT_TRUE(reader.tasks.IsEmpty());
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

class SimulatedDistantSaveTest : public SimulatedReadRaceTest, public testing::WithParamInterface<int> {};

TEST_P(SimulatedDistantSaveTest, WritesToAnotherRangeDoNotStarveCompareAndWrite) {
  const auto scenario = [&]() -> Task<> {
    Session& writer = client_.GetSession();
    EXPECT_TRUE(co_await WaitForHeal(writer));
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "aaaa");
    SimulatedClient& saver = cluster_.AddClient("distant saver");
    cluster_.fabric.GetLink(saver.host).send_delay = std::chrono::milliseconds(GetParam());
    EXPECT_TRUE(co_await Read(saver.GetSession(), file_id, 0, 1));
    const auto increment_byte = [&](uint64_t offset) -> Task<> {
      const auto increment = [](std::string_view bytes) -> Result<Buffer> {
        return Buffer::Adopt(std::string(1, static_cast<char>(bytes.at(0) + 1)));
      };
      co_await Sleep(1s);
      EXPECT_TRUE(co_await CompareAndWrite(saver.GetSession(), file_id, {offset, offset + 1}, increment, {}));
    };
    for (const uint64_t offset : {0, 1, 1}) saver.tasks.Spawn(increment_byte(offset));
    const TimePoint deadline = writer.scheduler.GetTime() + 30s;
    while (writer.scheduler.GetTime() < deadline && !saver.tasks.IsEmpty())
      EXPECT_TRUE(co_await Write(writer, {}, file_id, 3, Buffer::Copy("z")));
    EXPECT_TRUE(saver.tasks.IsEmpty());
    co_await Sleep(60s);
    EXPECT_EQ((co_await Read(writer, file_id, 0, 4)).value_or(Buffer()).GetView(), "bcaz");
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

INSTANTIATE_TEST_SUITE_P(DelayMilliseconds, SimulatedDistantSaveTest, testing::Values(30, 100, 400));

class SimulatedLostBlobTest : public SimulatedReadRaceTest, public testing::WithParamInterface<bool> {};

TEST_P(SimulatedLostBlobTest, ReadOfAGrowingFileFails) {
  const bool is_server_down = GetParam();
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "0");
    const Key key = MakeInodeKey(file_id);
    const std::array absent_blob_ids{BlobId{.size = 1}};
    const auto load_blobs = [&](const SnapshotPointer& /*snapshot*/) -> Task<Result<>> {
      ++attempt_count_;
      co_await ChangeFile(OperationType::kAppend, file_id, "1");
      CO_RETURN_IF_ERROR(co_await FetchWholeBlobs(reader_.cluster.GetSetOfKey(key), key, absent_blob_ids));
      co_return {};
    };
    if (is_server_down) GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(HasErrorCode(co_await ReadContent(reader_, file_id, {}, load_blobs), EIO));
    // The absent server may have the blob, so the read waits for it until the quorum timeout.
    EXPECT_EQ(attempt_count_, is_server_down ? 4 : 2);
    if (is_server_down) GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(ServerDown, SimulatedLostBlobTest, testing::Bool());

}  // namespace
}  // namespace mendfs::simulation_read_race_test
