// The servers keep exactly the open files, also across moves, restarts on full disks and late opens.
#include <gtest/gtest.h>

#include "client/layout/layout_register.h"
#include "client/operations/open.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_kept_files_test {
namespace {

constexpr size_t kFileSet = 1;

// The parameter disables the rule of the test.
class KeptFilesTest : public testing::TestWithParam<bool>, public SlotMoveRun {
 protected:
  KeptFilesTest() : SlotMoveRun({.set_count = 2}) {}

  void Run(std::optional<SafetyRule> rule, Task<> scenario) {
    if (GetParam()) hooks_.disabled_rule = rule;
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(admin_));
      while (GetSlot(MakeEntryKey(kRootId, location_.name)) % 2 != kFileSet) location_.name += "x";
      file_id_ = co_await MakeFile(location_, "frame");
      co_await Sleep(5s);
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<Result<SnapshotPointer>> OpenFile() {
    handle_ = user_.GetSession().KeepOpen(file_id_);
    return ConfirmOpen(user_.GetSession(), file_id_, /*expects_read=*/false);
  }

  Task<> OpenFileAndFreeze() {
    EXPECT_TRUE(co_await OpenFile());
    co_await Sleep(2s);
    user_.host.SetFrozen(true);
  }

  Task<bool> FileExists(FileId file_id) { co_return (co_await GetAttributes(admin_, file_id)).has_value(); }

  Task<> ExpectExpiry() {
    co_await Sleep(admin_.cluster.timing.GetSilenceLimit() + 1min);
    EXPECT_FALSE(co_await FileExists(file_id_));
  }

  Location location_{kRootId, "frame"};
  FileId file_id_ = 0;
  std::shared_ptr<void> handle_;
};

INSTANTIATE_TEST_SUITE_P(IsDisabled, KeptFilesTest, testing::Bool());

TEST_P(KeptFilesTest, PausedMoveKeepsOnlyTheFileOfASilentClient) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFileAndFreeze();
    co_await MoveSlots(admin_, {GetFileSlot(file_id_)}, 0);
    EXPECT_TRUE(co_await ChangeLayout(admin_, [](Layout& layout) -> Result<> {
      layout.is_paused = true;
      return {};
    }));
    const FileId replaced_id = co_await MakeFile(location_, "second");
    EXPECT_EQ(GetFileSlot(replaced_id), GetFileSlot(file_id_));
    co_await MakeFile(location_, "third");
    co_await Sleep(30s);
    EXPECT_FALSE(co_await FileExists(replaced_id));
    EXPECT_EQ(co_await FileExists(file_id_), !GetParam());
    co_await ExpectExpiry();
  };
  Run(SafetyRule::kKeptFilesFollowSlot, scenario());
}

TEST_P(KeptFilesTest, GracePeriodEndsAfterTheForcedRemovalOfItsSource) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFileAndFreeze();
    co_await MoveSlots(admin_, {GetFileSlot(file_id_)}, 0);
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      GetMember(kFileSet, replica_index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    // The silent client may have reported to the source until its removal.
    co_await Sleep(10min);
    EXPECT_TRUE(co_await ChangeLayout(admin_, [&](Layout& layout) -> Result<> {
      for (Slot slot = 0; slot < kSlotCount; ++slot) layout.SetTargetSet(admin_.cluster.map, slot, 0);
      layout.SetSetState(kFileSet, SetState::kRemoved);
      return {};
    }));
    co_await Sleep(1min);
    EXPECT_EQ(co_await FileExists(file_id_), !GetParam());
    EXPECT_EQ((co_await GetMoveStatus(0)).slots_to_release, GetParam() ? 0 : 1);
    co_await ExpectExpiry();
    EXPECT_EQ((co_await GetMoveStatus(0)).slots_to_release, 0);
  };
  Run(SafetyRule::kOrphansHaveGracePeriod, scenario());
}

TEST_P(KeptFilesTest, ReportOnFullDisksSurvivesARestart) {
  const auto scenario = [&]() -> Task<> {
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      GetMember(kFileSet, replica_index).disk.SetFilledByOtherProgram(true);
    co_await Sleep(5s);
    // Uses up the share of the log in which reports are still saved.
    const FileId other_id = MakeFileId(1, 1, GetFileSlot(file_id_));
    for (size_t count = 0; count < 100;
         count += hooks_.branch_counts["report of an open file not saved"] > 0 ? 1 : 0) {
      handle_ = admin_.KeepOpen(other_id, ReportMode::kMarker);
      co_await admin_.open_files.WaitUntilReported(other_id);
      handle_.reset();
      co_await admin_.open_files.ConfirmClose(other_id);
    }
    co_await OpenFileAndFreeze();
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      GetMember(kFileSet, replica_index).Crash(CrashType::kProcess);
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      GetMember(kFileSet, replica_index).disk.SetFilledByOtherProgram(false);
      GetMember(kFileSet, replica_index).Start();
    }
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    co_await Sleep(4min);
    EXPECT_EQ(co_await FileExists(file_id_), !GetParam());
    co_await ExpectExpiry();
  };
  Run(SafetyRule::kLostReportsKeepOrphans, scenario());
}

TEST_P(KeptFilesTest, OpenCancelsADeletionThatHasBeenDecided) {
  const auto scenario = [&]() -> Task<> {
    // Between its decision and the deletion, the collector asks set 0 whether it awaits `repair`.
    EXPECT_TRUE(co_await admin_.proposer.Update(MakeInodeKey(file_id_), [](Proposal& proposal) -> Result<> {
      proposal.Modify().GetOrCreate<Inode>().recovered_name_slot = 0;
      return {};
    }));
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    co_await Sleep(9500ms);
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      GetMember(0, replica_index).host.SetFrozen(true);
    co_await hooks_.WaitForBranch("collector asks the set of a revived name");
    EXPECT_TRUE(co_await OpenFile());
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
      GetMember(0, replica_index).host.SetFrozen(false);
    co_await Sleep(30s);
    EXPECT_EQ(co_await FileExists(file_id_), !GetParam());
  };
  Run(SafetyRule::kOpenRenewsOrphan, scenario());
}

}  // namespace
}  // namespace mendfs::simulation_kept_files_test
