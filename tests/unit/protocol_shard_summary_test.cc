// The merge of recent changes, and the rows that store them.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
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
                std::to_string(generator() % 20), generator() % 2 == 0};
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

TEST(ShardSummaryTest, StampsGiveOneSummaryInAnyOrder) {
  std::array<ShardStamp, 4> stamps{{{3, 0, 5000}, {1, 10, 900}, {2, 20, 800}, {1, 30, 700}}};
  do {
    DirectorySummary summary;
    for (const ShardStamp& stamp : stamps) {
      AddStamp(summary, stamp);
      EXPECT_TRUE(IncludesStamp(summary, stamp));
    }
    EXPECT_EQ(summary.latest_time, 700);
    EXPECT_EQ(summary.shards, (std::vector<ShardState>{{1, 0, 30, 30}, {2, 0, 20, 20}}));
    EXPECT_FALSE(IncludesStamp(summary, {2, 21, 100}));
  } while (std::ranges::next_permutation(stamps, {}, &ShardStamp::clock).found);
}

TEST(ShardSummaryTest, StateOfEarlierFormatKeepsItsWeightUntilTheNextChange) {
  // Slot 1 was published by a server, and slot 2 by a client's first stat.
  DirectorySummary summary{
      .latest_clock = 100, .latest_time = 5, .shards = {{1, 7, 190, 110}, {2, 7, 150, 0}}};
  EXPECT_TRUE(IncludesStamp(summary, {1, 100, 5}));
  EXPECT_TRUE(IncludesStamp(summary, {2, 80, 4}));
  AddStamp(summary, {1, 300, 6});
  EXPECT_EQ(summary.shards, (std::vector<ShardState>{{1, 0, 300, 300}, {2, 7, 150, 100}}));
  EXPECT_FALSE(IncludesStamp(summary, {2, 200, 6}));
}

TEST(ShardSummaryTest, RowsOfEarlierFormatsKeepTheirLatestChange) {
  const std::string prefix = Encode(WallTime{9000}) + Encode(int64_t{3});
  EXPECT_EQ(DecodeShardRow(prefix), (ShardSummary{{.unordered_time = 9000}}));
  struct HashedChange {
    Clock clock;
    WallTime time;
    uint32_t name_hash;
    uint16_t slot;
  };
  const std::vector<HashedChange> changes{{20, 200, 1, 5}, {10, 100, 2, 5}};
  ShardSummary shard = DecodeShardRow(prefix + Encode(int64_t{2}) + Encode(changes));
  EXPECT_EQ(shard, (ShardSummary{{{{20, 200}}, 9000}, 2}));
  shard.recent.Add({30, 300, "name"});
  EXPECT_EQ(DecodeShardRow(EncodeShardRow(shard)), shard);
}

}  // namespace
}  // namespace mendfs::protocol_shard_summary_test
