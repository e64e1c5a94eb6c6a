// The content verifier and the statistics of the publish benchmark.
#include <gtest/gtest.h>

#include "tools/bench/statistics.h"
#include "tools/workload/frame_content.h"

namespace mendfs::bench {
namespace {

constexpr size_t kSize = 3 * 4096 + 5;

TEST(FrameContentTest, AcceptsTheRightContentOfAnySize) {
  for (const size_t size : {0, 1, 7, 8, 9, 4096, 100'001}) {
    const std::string content = MakeFrameContent(0x1122334455667788, "/a", size);
    EXPECT_TRUE(VerifyFrameContent(content, 0x1122334455667788, "/a", size)) << size;
    EXPECT_TRUE(VerifyFrameContent(content, std::nullopt, "/a", size)) << size;
  }
}

TEST(FrameContentTest, RejectsWrongContentOnUniqueAndRacedNames) {
  const std::string content = MakeFrameContent(7, "/a", kSize);
  std::vector<std::string> wrong_contents = {
      content.substr(0, kSize - 1),
      std::string(kSize, '\0'),
      MakeFrameContent(7, "/b", kSize),
      content.substr(0, 4096) + MakeFrameContent(8, "/a", kSize).substr(4096),  // Two writers mixed.
      content.substr(0, 8192) + content.substr(4096, kSize - 8192),             // A misplaced block.
  };
  for (const size_t offset : {size_t{0}, size_t{8}, size_t{5000}, kSize - 1}) {
    wrong_contents.emplace_back(content)[offset] ^= 1;
  }
  for (const std::string& wrong_content : wrong_contents) {
    EXPECT_TRUE(HasErrorCode(VerifyFrameContent(wrong_content, 7, "/a", kSize), EBADMSG));
    EXPECT_TRUE(HasErrorCode(VerifyFrameContent(wrong_content, std::nullopt, "/a", kSize), EBADMSG));
  }
  EXPECT_TRUE(HasErrorCode(VerifyFrameContent(content, 8, "/a", kSize), EBADMSG));
}

TEST(BenchStatisticsTest, MergesThreadsAndShowsAStallAsAnEmptyInterval) {
  Statistics first;
  Statistics second;
  for (int index = 1; index <= 1000; ++index) {
    IntervalStatistics& interval = index % 2 == 0 ? first.intervals[0] : second.intervals[2];
    interval.latencies.Record(index * 1ms);
    ++interval.publish_count;
  }
  second.intervals[2].error_count = 3;
  first.Merge(second);
  PublishBenchmarkResult result{.options = {.frame_bytes = 2000}, .elapsed_seconds = 4};
  SummarizeStatistics(first, result);
  EXPECT_DOUBLE_EQ(result.publishes_per_second, 250);
  EXPECT_DOUBLE_EQ(result.megabytes_per_second, 0.5);
  EXPECT_NEAR(result.p50_ms, 502.5, 2.5);
  EXPECT_NEAR(result.p99_ms, 995, 5);
  EXPECT_DOUBLE_EQ(result.max_ms, 1000);
  EXPECT_EQ(result.error_count, 3);
  ASSERT_EQ(result.timeline.size(), 3);
  EXPECT_EQ(result.timeline[1].publish_count, 0);
  const std::string json = FormatAsJson(result);
  EXPECT_EQ(json.find('\n'), json.size() - 1);
}

}  // namespace
}  // namespace mendfs::bench
