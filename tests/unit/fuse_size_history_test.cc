// The values of i_size that a request under the inode's lock may have used.
#include <gtest/gtest.h>

#include "fuse/caller/size_history.h"

namespace mendfs::fuse {
namespace {

constexpr uint64_t kHandle = 5;
constexpr TimePoint kRequestTime{1s};
constexpr TimePoint kChangeTime{2s};

TEST(SizeHistory, KeepsEachSizeUntilItIsRestrictedButNoneBetween) {
  SizeHistory history;
  history.AddReply(10);
  history.AddRaise(30);
  history.AddRaise(5);
  EXPECT_TRUE(history.Contains(10, kHandle) && history.Contains(30, kHandle));
  EXPECT_FALSE(history.Contains(5, kHandle) || history.Contains(20, kHandle));

  history.Restrict(30, 30, kHandle + 1);
  EXPECT_TRUE(history.Contains(10, kHandle));
  EXPECT_FALSE(history.Contains(10, kHandle + 1));
  history.Restrict(30, 30);
  EXPECT_FALSE(history.Contains(10, kHandle));
  EXPECT_TRUE(history.Contains(30, kHandle + 1));
}

TEST(SizeHistory, TakesNoOlderSizeFromAReplyThatAnOwnChangeHasOvertaken) {
  SizeHistory history;
  history.AddReply(10);
  history.RecordWrite(20, kChangeTime);
  history.AddReply(10, kRequestTime);
  history.AddReply(30, kRequestTime);
  EXPECT_FALSE(history.Contains(10, kHandle));
  EXPECT_TRUE(history.Contains(20, kHandle) && history.Contains(30, kHandle));

  history.RecordTruncation(0, kChangeTime);
  history.AddReply(30, kRequestTime);
  EXPECT_FALSE(history.Contains(30, kHandle));
  history.AddReply(10, kChangeTime);
  EXPECT_TRUE(history.Contains(0, kHandle) && history.Contains(10, kHandle));
}

TEST(SizeHistory, LosesNoSizeWhenItJoinsEntries) {
  SizeHistory history;
  for (uint64_t size = 10; size <= 10000; size += 10) history.AddReply(size);
  for (uint64_t size = 10; size <= 10000; size += 10) EXPECT_TRUE(history.Contains(size, kHandle)) << size;
  EXPECT_FALSE(history.Contains(0, kHandle) || history.Contains(9995, kHandle));
}

}  // namespace
}  // namespace mendfs::fuse
