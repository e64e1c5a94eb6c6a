// The servers' slot maps converge, also if they differ and have the same version.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "client/layout/layout_register.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_slot_map_gossip_test {
namespace {

class SlotMapGossipTest : public testing::Test, public SlotMoveRun {
 protected:
  SlotMapGossipTest() : SlotMoveRun({.set_count = 2}) {}
};

TEST_F(SlotMapGossipTest, DifferentMapsOfEqualVersionsAreMerged) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    EXPECT_TRUE(co_await ChangeLayout(admin_, [](Layout& layout) -> Result<> {
      layout.is_paused = true;
      return {};
    }));
    // Each set learns of a cancelled move of one of its slots.
    const std::vector<SlotLocation> locations{{2, 0, 1}, {3, 1, 1}};
    TaskGroup calls(admin_.scheduler);
    for (size_t index = 0; index < cluster_.servers.size(); ++index)
      calls.Spawn(SendSlotMap(admin_.cluster, index, {.locations = {locations[index / kReplicaCount]}}));
    co_await calls.WaitForAll();
    co_await Sleep(1min);
    for (const size_t set_index : {0, 1}) {
      const auto map = co_await CallReplica(admin_.cluster.GetSet(set_index), 0, GetSlotMapRequest{});
      EXPECT_EQ(map.value().locations, locations);
    }
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_slot_map_gossip_test
