// A name that `server recover` has brought back shares its link with the file's current name until `repair`.
#include <gtest/gtest.h>

#include "client/health/pending_repair.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "register/membership_proposer.h"
#include "tools/admin/fsck.h"
#include "tools/admin/repair_tree.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_revived_name_test {
namespace {

constexpr size_t kHealthySetIndex = 2;

class RevivedNameTest : public testing::Test, public DirectedRun {
 protected:
  RevivedNameTest() : DirectedRun({.set_count = 3}) {}

  void Run(Task<> scenario) { EXPECT_TRUE(simulation_.Run(std::move(scenario), 1h)); }

  // Returns a location in the root whose entry belongs to the set.
  Location ChooseLocation(const std::string& prefix, size_t set_index) const {
    for (int number = 0;; ++number) {
      Location location{kRootId, prefix + std::to_string(number)};
      if (session_.cluster.map.GetInitialSetIndex(GetSlot(MakeEntryKey(kRootId, location.name))) == set_index)
        return location;
    }
  }

  Task<> Move(Location source, Location destination) {
    EXPECT_TRUE(co_await Rename(writer_, {}, source, destination, RenameMode::kReplace));
  }

  // Leaves a revived name on each of the first `set_count` sets. The inode and `published_` are on the third.
  Task<> ReviveNames(size_t set_count) {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    Location current = ChooseLocation("first", kHealthySetIndex);
    file_id_ = co_await MakeFile(current, "frame");
    for (size_t set_index = 0; set_index < set_count; ++set_index) {
      const Location next = ChooseLocation("revived", set_index);
      co_await Move(std::exchange(current, next), next);
      co_await Sleep(5s);
      GetServer(set_index * kReplicaCount).Crash(CrashType::kProcess);
    }
    co_await Move(current, published_);
    co_await Sleep(1min);
    for (size_t set_index = 0; set_index < set_count; ++set_index) {
      for (const size_t index : {1, 2}) {
        GetServer(set_index * kReplicaCount + index).Crash(CrashType::kPowerLoss);
        GetServer(set_index * kReplicaCount + index).disk.Wipe();
      }
      EXPECT_TRUE(co_await GetServer(set_index * kReplicaCount).RecoverSet());
    }
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  Task<Location> MoveToHealthySet(size_t set_index) {
    const Location moved = ChooseLocation(fmt::format("moved{}-", set_index), kHealthySetIndex);
    co_await Move(ChooseLocation("revived", set_index), moved);
    co_return moved;
  }

  // Waits until the servers have deleted their orphans.
  Task<std::string> ReadPublishedFile() {
    co_await Sleep(2min);
    const Result<Attributes> file = co_await LookUp(session_, {}, published_);
    if (!file) co_return FormatError(file.error());
    co_return std::string((co_await Read(session_, file->file_id, 0, 100)).value_or(Buffer()).GetView());
  }

  Task<> ExpectIntactFileAfterRepair() {
    EXPECT_TRUE(
        co_await RepairTree(session_, {.report_problem = [](const std::string&, std::string_view) {}}));
    EXPECT_EQ(co_await ReadPublishedFile(), "frame");
    EXPECT_EQ((co_await RunFsck(session_)).value().problem_count, 0);
    // The recorded names no longer keep the file.
    EXPECT_TRUE(co_await Unlink(writer_, {}, published_));
    co_await Sleep(2min);
    EXPECT_TRUE(HasErrorCode(co_await ReadInode(session_, file_id_), ESTALE));
  }

  // The last step of a `repair` that was interrupted after this set.
  Task<> MarkRepaired(size_t set_index) {
    ReplicaSet& set = session_.cluster.GetSet(set_index);
    const Membership current = set.GetMembership();
    EXPECT_TRUE(co_await ProposeMembership(set, current, MakeRepairedMembership(current)));
  }

  DisabledRule hooks_;
  Session& session_ = client_.GetSession();
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  const Location published_ = ChooseLocation("final", kHealthySetIndex);
  FileId file_id_ = 0;
};

TEST_F(RevivedNameTest, RemovalAfterAMoveKeepsTheFile) {
  const auto scenario = [&]() -> Task<> {
    co_await ReviveNames(1);
    EXPECT_TRUE(co_await Unlink(writer_, {}, co_await MoveToHealthySet(0)));
    EXPECT_EQ(co_await ReadPublishedFile(), "frame");
    co_await ExpectIntactFileAfterRepair();
  };
  Run(scenario());
}

TEST_F(RevivedNameTest, ReplacementAfterAMoveKeepsTheFile) {
  const auto scenario = [&]() -> Task<> {
    co_await ReviveNames(1);
    co_await MakeFile(co_await MoveToHealthySet(0), "other");
    EXPECT_EQ(co_await ReadPublishedFile(), "frame");
    co_await ExpectIntactFileAfterRepair();
  };
  Run(scenario());
}

TEST_F(RevivedNameTest, RemovalAfterAnUnrecordedMoveDeletesTheFile) {
  hooks_.rule = SafetyRule::kRenameRecordsRecoveredSource;
  const auto scenario = [&]() -> Task<> {
    co_await ReviveNames(1);
    EXPECT_TRUE(co_await Unlink(writer_, {}, co_await MoveToHealthySet(0)));
    EXPECT_NE(co_await ReadPublishedFile(), "frame");
  };
  Run(scenario());
}

// The parameter disables the rule.
class LostCommitTest : public RevivedNameTest, public testing::WithParamInterface<bool> {};

TEST_P(LostCommitTest, NameThatAnAbortRevivesOnAHealthySetKeepsTheFile) {
  if (GetParam()) hooks_.rule = SafetyRule::kRenameRecordsRecoveredSource;
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    const Location first = ChooseLocation("first", kHealthySetIndex);
    const Location second = ChooseLocation("second", 0);
    file_id_ = co_await MakeFile(first, "frame");
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    SimulatedClient& publisher = cluster_.AddClient("publisher");
    EXPECT_TRUE(co_await Rename(publisher.GetSession(), {}, first, second, RenameMode::kReplace));
    EXPECT_TRUE(co_await Rename(publisher.GetSession(), {}, second, published_, RenameMode::kReplace));
    // The intent on `first` is unsettled, and set 0 loses its receipt.
    publisher.Restart(CrashType::kPowerLoss);
    for (const size_t index : {1, 2}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      GetServer(index).disk.Wipe();
    }
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await Sleep(1min);
    EXPECT_TRUE(co_await Unlink(writer_, {}, first));
    EXPECT_EQ(co_await ReadPublishedFile() == "frame", !GetParam());
    if (!GetParam()) co_await ExpectIntactFileAfterRepair();
  };
  Run(scenario());
}

INSTANTIATE_TEST_SUITE_P(IsDisabled, LostCommitTest, testing::Bool());

// The parameters are whether the names move before their removal, and the set that is repaired first.
class TwoRevivedNamesTest : public RevivedNameTest,
                            public testing::WithParamInterface<std::tuple<bool, size_t>> {};

TEST_P(TwoRevivedNamesTest, FileStaysUntilBothSetsAreRepaired) {
  const auto scenario = [&]() -> Task<> {
    co_await ReviveNames(2);
    for (const size_t set_index : {0, 1}) {
      Location location = ChooseLocation("revived", set_index);
      if (std::get<bool>(GetParam())) location = co_await MoveToHealthySet(set_index);
      EXPECT_TRUE(co_await Unlink(writer_, {}, location));
    }
    co_await MarkRepaired(std::get<size_t>(GetParam()));
    EXPECT_EQ(co_await ReadPublishedFile(), "frame");
    co_await ExpectIntactFileAfterRepair();
  };
  Run(scenario());
}

INSTANTIATE_TEST_SUITE_P(Orders, TwoRevivedNamesTest,
                         testing::Combine(testing::Bool(), testing::Values(0, 1)));

}  // namespace
}  // namespace mendfs::simulation_revived_name_test
