// The merge of recent changes, and the rows that store them.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/codec.h"
#include "protocol/shard_summary.h"

namespace mendfs {
namespace {

TEST(ShardSummaryTest, MergeIgnoresOrderGroupingAndRepetition) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 300; ++round) {
    const uint64_t shard_count = 1U << (round % 7);
    std::vector<NameChange> changes(generator() % 600);
    RecentChanges expected;
    for (NameChange& change : changes) {
      change = {generator() % 1000, static_cast<WallTime>(generator() % 1000),
                static_cast<uint32_t>(generator() % 20), static_cast<uint16_t>(generator() % shard_count)};
      expected.Add(change);
    }
    std::ranges::shuffle(changes, generator);
    std::vector<RecentChanges> parts(5);
    for (const NameChange& change : changes) {
      for (int copy = 0; copy < 2; ++copy) parts[generator() % parts.size()].Add(change);
    }
    RecentChanges merged;
    for (const size_t index : {3, 0, 4, 0, 1, 2, 3}) merged.Merge(parts[index]);
    ASSERT_TRUE(merged.IsValid());
    ASSERT_EQ(merged, expected) << round;
  }
}

TEST(ShardSummaryTest, ChangeWithLowerClockChangesTheTime) {
  RecentChanges recent;
  recent.Add({.clock = 100, .time = 5000});
  for (uint32_t index = 1; index < RecentChanges::kMaxCountPerShard; ++index) {
    const WallTime previous_time = recent.ComputeTime();
    recent.Add({.clock = 100 - index, .time = 9000000, .name_hash = index});
    EXPECT_NE(recent.ComputeTime(), previous_time);
    EXPECT_LT(recent.ComputeTime(), 5000 + kMaxTimeOffset);
  }
}

TEST(ShardSummaryTest, RowOfEarlierFormatKeepsItsTimeUntilTheNextChange) {
  constexpr WallTime kStoredTime = 9000000000;
  ShardSummary shard = DecodeShardRow(Encode(kStoredTime) + Encode(int64_t{3}));
  EXPECT_EQ(shard.recent.ComputeTime(), kStoredTime);
  EXPECT_EQ(shard.subdirectory_count, 3);
  shard.recent.Add({.clock = 1, .time = 1000});
  EXPECT_LT(shard.recent.ComputeTime(), 1000 + kMaxTimeOffset);
  EXPECT_EQ(DecodeShardRow(EncodeShardRow(shard)), shard);
}

}  // namespace
}  // namespace mendfs
