// A source that has lost a claim in a recovery uses its move id again.
#include <gtest/gtest.h>

#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_reused_move_id_test {
namespace {

class ReusedMoveIdTest : public testing::Test, public SlotMoveRun {
 protected:
  ReusedMoveIdTest() : SlotMoveRun({.set_count = 3}) {}
};

TEST_F(ReusedMoveIdTest, ImportOfTheLostClaimIsCancelled) {
  const auto scenario = [&]() -> Task<> {
    constexpr Slot kSlot = 1;
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    co_await MoveSlots(admin_, {kSlot}, 0);
    SetRegisters registers(admin_.cluster, 2);
    EXPECT_TRUE(co_await registers.Update(MakeSlotGateKey(kSlot), [](Proposal& proposal) -> Result<> {
      proposal.Modify().content =
          SlotGate{.state = GateState::kImporting, .move_id = 1, .other_set_index = 1};
      return {};
    }));
    EXPECT_TRUE(co_await WaitForMoves(admin_));
    const SlotGate gate = (co_await ReadSlotGate(admin_, 2, kSlot)).value();
    EXPECT_EQ(gate.FindLocation(kSlot, 2), SlotLocation(kSlot, 0, 1));
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_reused_move_id_test
