// The planner's shares, its movement, and the spacing of the slots that it moves.
#include "cluster/slot_planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "cluster/layout.h"

namespace mendfs::slot_planner_test {
namespace {

constexpr uint64_t kTerabyte = 1'000'000'000'000;

std::vector<uint16_t> MakeInitialOwners(size_t set_count) {
  std::vector<uint16_t> owners(kSlotCount);
  for (size_t slot = 0; slot < kSlotCount; ++slot) owners[slot] = static_cast<uint16_t>(slot % set_count);
  return owners;
}

int64_t CountMovedSlots(const std::vector<uint16_t>& owners, const std::vector<uint16_t>& targets) {
  return std::inner_product(owners.begin(), owners.end(), targets.begin(), int64_t{0}, std::plus(),
                            std::not_equal_to());
}

// Returns the most slots that one set has among the shards of a directory.
int64_t FindLargestShare(const std::vector<uint16_t>& targets, size_t shard_count) {
  int64_t largest_count = 0;
  for (size_t first = 0; first + shard_count <= targets.size(); ++first) {
    const auto shards = std::span(targets).subspan(first, shard_count);
    largest_count = std::max(largest_count, std::ranges::count(shards, shards.front()));
  }
  return largest_count;
}

TEST(SlotPlannerTest, RandomChangesGiveEachSetItsShareAndMoveNoMoreThanThat) {
  std::mt19937_64 random(1);
  std::vector<uint16_t> owners = MakeInitialOwners(3);
  std::vector<uint64_t> capacities(3, kTerabyte);
  for (int step = 0; step < 60; ++step) {
    // Set 0 stays, so that some capacity is left.
    if (step % 3 == 2) capacities[1 + random() % (capacities.size() - 1)] = 0;
    capacities.push_back(kTerabyte + random() % (8 * kTerabyte));
    const std::vector<uint16_t> targets = PlanTargetSets(owners, capacities);
    const double total = std::accumulate(capacities.begin(), capacities.end(), 0.0);
    int64_t gained_count = 0;
    for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
      const int64_t count = std::ranges::count(targets, set_index);
      const double share = static_cast<double>(capacities[set_index]) / total * kSlotCount;
      EXPECT_NEAR(static_cast<double>(count), share, std::min(1.0, share * 0.05));
      gained_count += std::max<int64_t>(0, count - std::ranges::count(owners, set_index));
    }
    EXPECT_EQ(CountMovedSlots(owners, targets), gained_count);
    EXPECT_FALSE(IsPlanBalanced(owners, capacities));
    EXPECT_TRUE(IsPlanBalanced(targets, capacities));
    EXPECT_EQ(PlanTargetSets(targets, capacities), targets);
    owners = targets;
  }
}

TEST(SlotPlannerTest, GrowthFrom80To100SetsMovesAFifthAndKeepsDirectoriesSpread) {
  const std::vector<uint16_t> owners = MakeInitialOwners(80);
  const std::vector<uint16_t> targets = PlanTargetSets(owners, std::vector<uint64_t>(100, 25 * kTerabyte));
  EXPECT_NEAR(static_cast<double>(CountMovedSlots(owners, targets)), kSlotCount / 5.0, 20);
  EXPECT_LE(FindLargestShare(targets, 64), 2);
}

TEST(SlotPlannerTest, SetsThatAreAddedInTurnShareTheShardsOfEachDirectory) {
  std::vector<uint16_t> owners = MakeInitialOwners(1);
  for (size_t set_count = 2; set_count <= 8; ++set_count) {
    owners = PlanTargetSets(owners, std::vector<uint64_t>(set_count, kTerabyte));
    EXPECT_LE(FindLargestShare(owners, 64), 64 / set_count + 4) << set_count;
  }
}

// Directories of one slot each, whose sizes differ by a factor of 30.
std::vector<uint64_t> MakeSkewedSlotBytes(size_t directory_count, std::mt19937_64& random) {
  std::vector<uint64_t> slot_bytes(kSlotCount);
  for (size_t index = 0; index < directory_count; ++index)
    slot_bytes[random() % kSlotCount] += 30'000'000'000 / (1 + random() % 30);
  return slot_bytes;
}

std::vector<double> SumBytesBySet(const std::vector<uint16_t>& sets, const std::vector<uint64_t>& slot_bytes,
                                  size_t set_count) {
  std::vector<double> sums(set_count);
  for (size_t slot = 0; slot < kSlotCount; ++slot) sums[sets[slot]] += static_cast<double>(slot_bytes[slot]);
  return sums;
}

TEST(SlotPlannerTest, SkewedDataIsSharedWithin5PercentAndLittleMoreThanThatMoves) {
  std::mt19937_64 random(1);
  const std::vector<std::vector<uint64_t>> steps = {{2, 2}, {2, 2, 2, 2, 4}, {0, 2, 2, 0, 4}};
  for (const size_t directory_count : {200, 200, 200, 1000, 100'000}) {
    const std::vector<uint64_t> slot_bytes = MakeSkewedSlotBytes(directory_count, random);
    const double total_bytes = std::accumulate(slot_bytes.begin(), slot_bytes.end(), 0.0);
    std::vector<uint16_t> owners = MakeInitialOwners(1);
    for (const std::vector<uint64_t>& capacities : steps) {
      const std::vector<uint16_t> targets = PlanTargetSets(owners, capacities, slot_bytes);
      const std::vector<double> old_bytes = SumBytesBySet(owners, slot_bytes, capacities.size());
      const std::vector<double> new_bytes = SumBytesBySet(targets, slot_bytes, capacities.size());
      double missing_bytes = 0;
      for (size_t set_index = 0; set_index < capacities.size(); ++set_index) {
        const double fraction = static_cast<double>(capacities[set_index]) /
                                std::accumulate(capacities.begin(), capacities.end(), 0.0);
        EXPECT_NEAR(new_bytes[set_index], fraction * total_bytes, 0.05 * fraction * total_bytes);
        EXPECT_NEAR(static_cast<double>(std::ranges::count(targets, set_index)), fraction * kSlotCount,
                    0.05 * fraction * kSlotCount);
        missing_bytes += std::max(0.0, fraction * total_bytes - old_bytes[set_index]);
      }
      double moved_bytes = 0;
      for (size_t slot = 0; slot < kSlotCount; ++slot)
        moved_bytes += owners[slot] == targets[slot] ? 0 : static_cast<double>(slot_bytes[slot]);
      EXPECT_LE(moved_bytes, 1.05 * missing_bytes);
      EXPECT_EQ(PlanTargetSets(targets, capacities, slot_bytes), targets);
      owners = targets;
    }
  }
}

TEST(SlotPlannerTest, TwoLargeSlotsNeverEndOnOneSet) {
  for (Slot slot = 0; slot < 40; ++slot) {
    std::vector<uint64_t> slot_bytes(kSlotCount);
    slot_bytes[slot] = slot_bytes[slot + 1] = kTerabyte;
    const std::vector<uint16_t> targets =
        PlanTargetSets(MakeInitialOwners(2), std::vector<uint64_t>{1, 1, 1, 1, 2}, slot_bytes);
    EXPECT_NE(targets[slot], targets[slot + 1]);
  }
}

TEST(SlotPlannerTest, ADrainIsRefusedIfAnySetWouldBeOver90PercentFull) {
  const std::vector<uint16_t> targets = MakeInitialOwners(2);
  const std::vector<uint64_t> usable_bytes{3000, 1000};
  std::vector<uint64_t> slot_bytes(kSlotCount);
  slot_bytes[1] = 800;
  EXPECT_TRUE(CheckDataFits(targets, slot_bytes, 200, usable_bytes));
  EXPECT_THAT(CheckDataFits(targets, slot_bytes, 202, usable_bytes).error().message,
              testing::HasSubstr("set 1 would hold 901 bytes"));
}

TEST(LayoutTest, AddedServersKeepTheirIndexesInAMapWithFewerOrMoreSpares) {
  Layout layout{
      .version = 2, .added_servers = {{"spare:1"}, {"d:1"}, {"e:1"}, {"f:1"}}, .added_set_servers = {4}};
  for (const std::vector<std::string>& spares :
       {std::vector<std::string>{}, {"spare:1"}, {"spare:1", "late:1"}}) {
    ClusterMap map{"cluster", {{"a:1", "b:1", "c:1"}}, spares};
    EXPECT_EQ(ApplyLayout(map, EncodeLayout(layout)), true);
    EXPECT_EQ(ApplyLayout(map, EncodeLayout(layout)), false);
    EXPECT_EQ(map.GetServerCount(), 7);
    EXPECT_EQ(map.GetServerAddress(map.GetInitialServerIndex(3)), "d:1");
    EXPECT_EQ(map.FindInitialMemberIndex(3), std::nullopt);
    EXPECT_EQ(map.FindInitialMemberIndex(6), 5);
  }
}

TEST(LayoutTest, ALayoutWithAnIndexOutOfRangeIsRefused) {
  const ClusterMap map{"cluster", {{"a:1", "b:1", "c:1"}}};
  const std::vector<Layout> layouts = {{.added_servers = {{"d:1"}, {"e:1"}}, .added_set_servers = {3}},
                                       {.added_set_servers = {0}},
                                       {.removed_server_indexes = {3}},
                                       {.set_states = {SetState::kActive, SetState::kActive}},
                                       {.set_states = {SetState::kRemoved}},
                                       {.target_sets = {0}},
                                       {.target_sets = std::vector<uint16_t>(kSlotCount, 1)}};
  for (const Layout& layout : layouts)
    EXPECT_TRUE(HasErrorCode(DecodeLayout(EncodeLayout(layout), map), EBADMSG));
}

}  // namespace
}  // namespace mendfs::slot_planner_test
