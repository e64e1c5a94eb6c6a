// The merge of recent changes, and the rows that store them.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/codec.h"
#include "protocol/shard_summary.h"

namespace mendfs::protocol_shard_summary_test {
namespace {

TEST(ShardSummaryTest, MergeIgnoresOrderGroupingAndRepetition) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 300; ++round) {
    std::vector<NameChange> changes(generator() % 600);
    RecentChanges expected;
    for (NameChange& change : changes) {
      change = {generator() % 1000, static_cast<WallTime>(generator() % 1000),
                static_cast<uint32_t>(generator() % 20)};
      const RecentChanges previous = expected;
      expected.Add(change);
      ASSERT_TRUE(expected.Includes(previous));
      ASSERT_EQ(previous.Includes(expected), previous.changes == expected.changes);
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

TEST(ShardSummaryTest, ChangeWithLowerClockRaisesTheWeightUnlessItIsOvertaken) {
  RecentChanges recent;
  recent.Add({.clock = 100, .time = 5000});
  for (uint32_t index = 1; index < 2 * RecentChanges::kMaxCount; ++index) {
    const uint64_t previous_weight = recent.ComputeWeight();
    const bool is_overtaken = recent.Overtakes(100 - index);
    EXPECT_EQ(is_overtaken, index >= RecentChanges::kMaxCount);
    recent.Add({.clock = 100 - index, .time = 9000000, .name_hash = index});
    EXPECT_EQ(recent.ComputeWeight(), previous_weight + (is_overtaken ? 0 : 100 - index));
    EXPECT_EQ(SummarizeShard(0, {{recent}}).latest_time, 5000);
  }
}

TEST(ShardSummaryTest, WeightChangesWhenASecondReplicaStoresAChange) {
  ShardSummary behind;
  behind.recent.Add({.clock = 100});
  ShardSummary ahead = behind;
  ahead.recent.Add({.clock = 200, .name_hash = 1});
  EXPECT_FALSE(MergeShardReplies({&ahead, nullptr, nullptr}));
  const QuorumShard before = MergeShardReplies({&ahead, &behind, &behind}).value_or(QuorumShard{});
  const QuorumShard undecided = MergeShardReplies({&ahead, nullptr, &behind}).value_or(QuorumShard{});
  const QuorumShard after = MergeShardReplies({&ahead, &behind, &ahead}).value_or(QuorumShard{});
  EXPECT_EQ(before.summary, behind);
  EXPECT_EQ(undecided.summary, ahead);
  EXPECT_EQ(after.summary, ahead);
  EXPECT_LT(before.ComputeWeight(), undecided.ComputeWeight());
  EXPECT_LT(undecided.ComputeWeight(), after.ComputeWeight());
}

TEST(ShardSummaryTest, RowOfEarlierFormatKeepsItsTimeUntilTheNextChange) {
  constexpr WallTime kStoredTime = 9000000000;
  ShardSummary shard = DecodeShardRow(Encode(kStoredTime) + Encode(int64_t{3}));
  EXPECT_EQ(SummarizeShard(0, {shard}).latest_time, kStoredTime);
  shard.recent.Add({.clock = 1, .time = 1000});
  EXPECT_EQ(SummarizeShard(0, {shard}).latest_time, 1000);
  EXPECT_EQ(DecodeShardRow(EncodeShardRow(shard)), shard);
}

}  // namespace
}  // namespace mendfs::protocol_shard_summary_test
