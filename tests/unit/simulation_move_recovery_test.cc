// `server recover` on either set of a move, from a survivor that has stopped at any step. No file changes
// during the move, so some set holds each of them, and none may be lost.
#include "tools/admin/repair_tree.h"
#include "unit/slot_move_fixture.h"

namespace mendfs {
namespace {

// The step, the recovered set, the survivor's replica index, and for how long its peers outlive it.
using MoveRecoveryCase = std::tuple<std::string, size_t, size_t, Duration>;

class MoveRecoveryTest : public SlotMoveRun, public testing::TestWithParam<MoveRecoveryCase> {
 protected:
  Task<> RecoverSet(size_t set_index, size_t survivor_index) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      GetMember(set_index, index).Crash(CrashType::kPowerLoss);
      if (index != survivor_index) GetMember(set_index, index).disk.Wipe();
    }
    EXPECT_TRUE(co_await GetMember(set_index, survivor_index).RecoverSet());
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(admin_));
  }

  Task<> RunScenario() {
    const auto& [step, set_index, survivor_index, delay] = GetParam();
    const FileId file_id = co_await MakeFile({kRootId, "log"}, "old");
    co_await Execute(user_, {.type = OperationType::kRead, .file_id = file_id, .length = kMaxAtomicBytes});
    co_await Sleep(2s);
    co_await AddDestination();
    TaskGroup change(client_.host);
    change.Spawn(SetSlotTargets(admin_, {GetFileSlot(file_id)}, kDestinationSet));
    co_await hooks_.WaitForBranch("move: " + step);
    GetMember(set_index, survivor_index).Crash(CrashType::kPowerLoss);
    co_await Sleep(delay);
    co_await RecoverSet(set_index, survivor_index);
    co_await change.WaitForAll();

    // Two owners would give these clients different files.
    for (SimulatedClient* client : {&user_, &cluster_.AddClient("new"), &client_})
      co_await Execute(*client, {.type = OperationType::kAppend, .file_id = file_id, .bytes = "new"});
    const auto report_problem = [](const std::string& path, std::string_view problem) {
      ADD_FAILURE() << path << ": " << problem;
    };
    EXPECT_TRUE(co_await RepairTree(admin_, {.report_problem = report_problem}));
  }
};

INSTANTIATE_TEST_SUITE_P(
    Steps, MoveRecoveryTest,
    testing::Combine(testing::Values("claimed", "copied", "sealed", "committed", "opened"),
                     testing::Values(0, 1), testing::Values(0, kMoverReplicaIndex), testing::Values(0s, 5s)));

TEST_P(MoveRecoveryTest, SlotEndsAtItsTargetWithItsFile) { ExpectCorrectRun(RunScenario()); }

}  // namespace
}  // namespace mendfs
