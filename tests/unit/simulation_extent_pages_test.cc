// The pages of an extent map are joined when they lose extents, so their limit follows the file's extents.
#include <gtest/gtest.h>

#include "client/inodes.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_extent_pages_test {
namespace {

// The parameter is the size of each overwrite. The writes are too many for the recorded history.
class ExtentPagesTest : public testing::TestWithParam<uint64_t>, public DirectedRun {
 protected:
  static constexpr uint64_t kFileBytes = 4096;

  Task<> WriteBytes(uint64_t offset, uint64_t byte_count) {
    const std::string bytes(byte_count, static_cast<char>('a' + (++write_count_ % 26)));
    expected_content_.replace(offset, byte_count, bytes);
    EXPECT_TRUE(co_await Write(session_, {}, file_id_, offset, Buffer::Copy(bytes)));
  }

  Task<size_t> CountPages() {
    co_await Sleep(1s);
    co_return (co_await ReadInode(session_, file_id_)).value()->extent_map.pages.size();
  }

  Task<> CheckOverwrites() {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    file_id_ = (co_await Create(session_, {}, {kRootId, "file"}, {.mode = S_IFREG})).value().file_id;
    // Backwards, because consecutive writes would extend one extent.
    for (uint64_t end = kFileBytes; end > 0; --end) co_await WriteBytes(end - 1, 1);
    EXPECT_GE(co_await CountPages(), kFileBytes / kMaxPageExtentCount);
    for (uint64_t offset = 0; offset < kFileBytes; offset += GetParam()) {
      // The repetitions make each range the subject of a merge of its own.
      for (int count = 0; count < 50; ++count) co_await WriteBytes(offset, GetParam());
    }
    EXPECT_EQ(co_await CountPages(), 1);
    Session& reader = cluster_.AddClient("reader").GetSession();
    EXPECT_EQ((co_await Read(reader, file_id_, 0, kFileBytes)).value().GetView(), expected_content_);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_TRUE(co_await CheckConsistency(session_));
  }

  Session& session_ = client_.GetSession();
  FileId file_id_ = 0;
  std::string expected_content_ = std::string(kFileBytes, '\0');
  int write_count_ = 0;
};

TEST_P(ExtentPagesTest, OverwritesJoinPages) { ASSERT_TRUE(simulation_.Run(CheckOverwrites(), 1h)); }

INSTANTIATE_TEST_SUITE_P(OverwriteSizes, ExtentPagesTest, testing::Values(128, 4096));

}  // namespace
}  // namespace mendfs::simulation_extent_pages_test
