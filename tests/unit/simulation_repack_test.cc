// A file keeps at most about twice its live bytes, however its blobs were overwritten.
#include <gtest/gtest.h>

#include "client/inodes.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_repack_test {
namespace {

constexpr size_t kBlockBytes = 4096;

// The writes are too large for the recorded history.
class RepackTest : public testing::Test, public DirectedRun {
 protected:
  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      file_id_ = co_await MakeFile({kRootId, "file"}, "");
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<> WriteBytes(uint64_t offset, size_t byte_count) {
    const std::string bytes(byte_count, static_cast<char>('a' + (++write_count_ % 26)));
    content_.resize(std::max<size_t>(content_.size(), offset + byte_count));
    content_.replace(offset, byte_count, bytes);
    EXPECT_TRUE(co_await Write(session_, {}, file_id_, offset, Buffer::Copy(bytes)));
  }

  Task<> WriteShiftedMebibytes(size_t count) {
    for (size_t index = 0; index < count; ++index) co_await WriteBytes(index * kBlockBytes, kMaxAtomicBytes);
  }

  Task<> ExpectStoredBytesAtMost(uint64_t byte_count) {
    const Attributes before = (co_await GetAttributes(session_, file_id_)).value();
    co_await Sleep(5s);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto status = co_await CallReplica(session_.cluster.GetSet(0), index, StatusRequest{});
      EXPECT_LE(status.value().blob_bytes, byte_count) << "replica " << index;
    }
    Session& reader = cluster_.AddClient("reader").GetSession();
    const Attributes after = (co_await GetAttributes(reader, file_id_)).value();
    EXPECT_EQ(after.size, content_.size());
    EXPECT_EQ(after.modification_time, before.modification_time);
    EXPECT_EQ(after.change_time, before.change_time);
    for (size_t offset = 0; offset < content_.size(); offset += kMaxAtomicBytes) {
      const Buffer bytes = (co_await Read(reader, file_id_, offset, kMaxAtomicBytes)).value();
      EXPECT_TRUE(bytes.GetView() == content_.substr(offset, kMaxAtomicBytes)) << "offset " << offset;
    }
    EXPECT_TRUE(co_await CheckConsistency(session_));
  }

  Session& session_ = client_.GetSession();
  FileId file_id_ = 0;
  std::string content_;
  int write_count_ = 0;
};

TEST_F(RepackTest, ShiftedOverwritesAreFreed) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteShiftedMebibytes(64);
    co_await ExpectStoredBytesAtMost(content_.size() + kBlockBytes);
  };
  RunScenario(scenario());
}

TEST_F(RepackTest, ExitOfTheClientDoesNotLeaveGarbage) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteShiftedMebibytes(8);
    co_await session_.Drain();
    const InodePointer inode = (co_await ReadInode(session_, file_id_)).value();
    EXPECT_FALSE(BlobRepacker::MayHaveSparseBlob(*inode));
    co_await ExpectStoredBytesAtMost(content_.size());
  };
  RunScenario(scenario());
}

TEST_F(RepackTest, TruncatedTailIsFreed) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteBytes(0, kMaxAtomicBytes);
    content_.resize(100);
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id_, {.size = content_.size()}));
    co_await ExpectStoredBytesAtMost(content_.size());
  };
  RunScenario(scenario());
}

TEST_F(RepackTest, HolesAreFreedAndStayHoles) {
  const auto scenario = [&]() -> Task<> {
    constexpr size_t kPeriodBytes = 8 * kBlockBytes;
    constexpr size_t kHoleBytes = kPeriodBytes - kBlockBytes;
    co_await WriteBytes(0, kMaxAtomicBytes);
    for (size_t offset = 0; offset < content_.size(); offset += kPeriodBytes) {
      content_.replace(offset, kHoleBytes, kHoleBytes, '\0');
      EXPECT_TRUE(co_await Allocate(session_, {}, file_id_, offset, kHoleBytes,
                                    {.keeps_size = true, .makes_hole = true}));
    }
    co_await ExpectStoredBytesAtMost(content_.size() / 8 + kBlockBytes);
  };
  RunScenario(scenario());
}

TEST_F(RepackTest, RandomOverwritesKeepAtMostTwiceTheSize) {
  const auto scenario = [&]() -> Task<> {
    constexpr size_t kFileBytes = 4 * kMaxAtomicBytes;
    Random& random = simulation_.GetRandom();
    for (int count = 0; count < 2000; ++count) {
      const size_t byte_count =
          count % 20 == 0 ? kMaxAtomicBytes / 2 : random.DrawBetween(1, 4 * kBlockBytes);
      co_await WriteBytes(random.DrawBelow(kFileBytes - byte_count), byte_count);
      co_await Sleep(3ms);
    }
    co_await ExpectStoredBytesAtMost(2 * kFileBytes);
  };
  RunScenario(scenario());
}

TEST_F(RepackTest, SmallOverwriteCausesNoRepack) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteBytes(0, kMaxAtomicBytes);
    co_await WriteBytes(400, kBlockBytes);
    co_await Sleep(5s);
    EXPECT_EQ((co_await ReadInode(session_, file_id_)).value()->extent_map.edits.size(), 2);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_repack_test
