// The merge of slot locations, and the difference between two maps.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/slot_map.h"

namespace mendfs::cluster_slot_map_test {
namespace {

TEST(SlotMapTest, SlotsStartAtTheirInitialSets) {
  const SlotMap map(3);
  EXPECT_EQ(map.GetLocation(7), (SlotLocation{7, 1, 0}));
  EXPECT_EQ(map.GetSlotCount(0), 5462);
  EXPECT_EQ(map.GetSlotCount(2), 5461);
  EXPECT_EQ(map.GetSlotCount(3), 0);
  EXPECT_EQ(map.GetVersion(), 0);
  EXPECT_THAT(map.ListLocations(), testing::IsEmpty());
}

TEST(SlotMapTest, HighestMoveIdWinsInAnyOrder) {
  SlotMap ascending(1);
  EXPECT_TRUE(ascending.Merge({5, 1, 1}));
  EXPECT_TRUE(ascending.Merge({5, 2, 4}));
  SlotMap descending(1);
  EXPECT_TRUE(descending.Merge({5, 2, 4}));
  EXPECT_FALSE(descending.Merge({5, 1, 1}));
  for (const SlotMap& map : {ascending, descending}) {
    EXPECT_EQ(map.GetSetIndex(5), 2);
    EXPECT_EQ(map.GetVersion(), 4);
    EXPECT_EQ(map.GetSlotCount(0), kSlotCount - 1);
    EXPECT_EQ(map.GetSlotCount(1), 0);
    EXPECT_EQ(map.GetSlotCount(2), 1);
  }
  EXPECT_EQ(ascending.GetDigests(), descending.GetDigests());
}

TEST(SlotMapTest, SlotPastTheLimitIsIgnored) {
  SlotMap map(1);
  EXPECT_FALSE(map.Merge({kSlotCount, 1, 1}));
  EXPECT_EQ(map.GetVersion(), 0);
}

TEST(SlotMapTest, MapsOfEqualVersionsExchangeOnlyTheRangesThatDiffer) {
  SlotMap first(1);
  SlotMap second(1);
  for (SlotMap* map : {&first, &second}) map->Merge({9000, 1, 1});
  first.Merge({1, 1, 1});
  second.Merge({2, 1, 1});
  ASSERT_EQ(first.GetVersion(), second.GetVersion());
  EXPECT_THAT(first.ListLocations(second.GetDigests()), testing::ElementsAre(SlotLocation{1, 1, 1}));
  EXPECT_THAT(first.ListLocations(first.GetDigests()), testing::IsEmpty());
}

}  // namespace
}  // namespace mendfs::cluster_slot_map_test
