// After a restoration, a layout that has removed a set may be of the abandoned history.
#include <gtest/gtest.h>

#include "client/layout/layout_register.h"
#include "unit/offline_commands.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_removed_restored_set_test {
namespace {

// The parameter is whether the stores of the removed set have been adopted.
class RemovedRestoredSetTest : public testing::TestWithParam<bool>, public SlotMoveRun {
 protected:
  RemovedRestoredSetTest() : SlotMoveRun({.set_count = 2}) {}
};

INSTANTIATE_TEST_SUITE_P(IsAdopted, RemovedRestoredSetTest, testing::Bool());

TEST_P(RemovedRestoredSetTest, OnlyAnAdoptedStoreOutlastsTheRemovalOfItsSet) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    Location location{kRootId, "frame"};
    while (GetSlot(MakeEntryKey(kRootId, location.name)) % 2 != 1) location.name += "x";
    const Key key = MakeInodeKey(co_await MakeFile(location, "frame"));
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      co_await GetMember(1, replica_index).ShutDown();
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      if (GetParam()) co_await AdoptStore(GetMember(1, replica_index));
      GetMember(1, replica_index).Start();
    }
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    // It lists none of the servers as removed, as if spares had replaced them after the backup.
    EXPECT_TRUE(co_await ChangeLayout(admin_, [&](Layout& layout) -> Result<> {
      for (Slot slot = 0; slot < kSlotCount; ++slot) layout.SetTargetSet(admin_.cluster.map, slot, 0);
      layout.SetSetState(1, SetState::kRemoved);
      return {};
    }));
    co_await Sleep(1min);
    co_await GetMember(1, 0).ShutDown();
    co_await ChangeStore(GetMember(1, 0), [&](Store& store) {
      EXPECT_EQ(store.Get(Table::kRecords, key).has_value(), GetParam());
    });
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_removed_restored_set_test
