// A set returns to an older state, while the other sets keep what was derived from the newer one.
#include <gmock/gmock.h>

#include "base/key_order.h"
#include "client/health/pending_repair.h"
#include "client/operations.h"
#include "server/replica/lost_keys.h"
#include "tools/admin/fsck.h"
#include "tools/admin/repair_tree.h"
#include "tools/admin/repair_unnamed.h"
#include "tools/admin/server_statuses.h"
#include "unit/known_issues.h"
#include "unit/offline_commands.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_rolled_back_set_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RolledBackSetTest : public testing::Test, public DirectedRun {
 protected:
  explicit RolledBackSetTest(FeatureLevel level = GetBuildInfo().max_feature_level)
      : DirectedRun({.set_count = 2, .initial_feature_level = level}) {}

  void Run(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  static Task<Result<Attributes>> Publish(Session& session, std::string name, std::string content) {
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return Buffer::Copy(std::exchange(content, {}));
    };
    co_return co_await PublishFile(session, {}, {kRootId, name}, 0644, RenameMode::kReplace, read_content);
  }

  Task<std::string> ReadFile(std::string name) {
    const Result<Attributes> file = co_await LookUp(session_, {}, {kRootId, name});
    if (!file) co_return FormatError(file.error());
    co_return std::string((co_await Read(session_, file->file_id, 0, 100)).value_or(Buffer()).GetView());
  }

  Task<std::vector<std::string>> Repair() {
    std::vector<std::string> problems;
    const auto report_problem = [&](const std::string& path, std::string_view problem) {
      problems.push_back(fmt::format("{}: {}", path, problem));
    };
    EXPECT_TRUE(co_await RepairTree(session_, {.report_problem = report_problem}));
    co_return problems;
  }

  // Each client reserves a block of ids from a random allocator, and all files get one slot.
  Task<> PublishOldFilesAndResetAllocators() {
    for (int index = 0; index < kFileCount; ++index) {
      Session& session = cluster_.AddClient("old").GetSession();
      EXPECT_TRUE(co_await Publish(session, "frame", "old"));
      EXPECT_TRUE(co_await Rename(session, {}, {kRootId, "frame"}, {kRootId, std::to_string(index)},
                                  RenameMode::kReplace));
    }
    for (Slot slot = 0; slot < kAllocatorCount; ++slot) {
      EXPECT_TRUE(
          co_await session_.proposer.Update(MakeAllocatorKey(slot), [](Proposal& proposal) -> Result<> {
            proposal.Modify().content = Counter{};
            return {};
          }));
    }
    co_await Sleep(5s);
  }

  Task<> ExpectOldFiles() {
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_EQ(co_await ReadFile(std::to_string(index)), "old");
  }

  // Recovers set 0 from server 0, which the caller has stopped earlier.
  Task<> RecoverFromStaleSurvivor() {
    co_await Sleep(1min);
    for (const size_t index : {1, 2}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      GetServer(index).disk.Wipe();
    }
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  // Returns a name whose entry belongs to the set.
  std::string ChooseName(const std::string& prefix, size_t set_index, FileId directory_id = kRootId) const {
    for (int number = 0;; ++number) {
      std::string name = prefix + std::to_string(number);
      if (session_.cluster.map.GetInitialSetIndex(GetSlot(MakeEntryKey(directory_id, name))) == set_index)
        return name;
    }
  }

  static Task<> Move(Session& session, std::string source, std::string destination) {
    EXPECT_TRUE(
        co_await Rename(session, {}, {kRootId, source}, {kRootId, destination}, RenameMode::kReplace));
  }

  // Unlinks `locations` when the repair reports its first problem that contains `problem_substring`.
  Task<> UnlinkDuringRepair(std::string problem_substring, std::vector<Location> locations) {
    bool is_reported = false;
    const auto report_problem = [&](const std::string&, std::string_view problem) {
      is_reported = is_reported || problem.find(problem_substring) != std::string_view::npos;
    };
    const auto flush_reports = [&]() -> Task<bool> {
      if (!is_reported || locations.empty()) co_return true;
      const std::vector<Location> pending_locations = std::exchange(locations, {});
      for (const Location& location : pending_locations) EXPECT_TRUE(co_await Unlink(writer_, {}, location));
      co_await Sleep(5s);
      co_return true;
    };
    const TreeRepairOptions options{.report_problem = report_problem, .flush_reports = flush_reports};
    EXPECT_TRUE(co_await RepairTree(session_, options));
    EXPECT_TRUE(is_reported);
  }

  // Leaves one file with both `temporary` and `published`, whose entries must be on sets 0 and 1.
  Task<> ReviveTemporaryName(Location temporary, Location published) {
    const std::string first_name = ChooseName("first", 1);
    EXPECT_TRUE(co_await Publish(writer_, first_name, "frame"));
    EXPECT_TRUE(co_await Rename(writer_, {}, {kRootId, first_name}, temporary, RenameMode::kReplace));
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await Rename(writer_, {}, temporary, published, RenameMode::kReplace));
    co_await RecoverFromStaleSurvivor();
  }

  // Also waits until the orphans are deleted.
  Task<> ExpectNoProblems() {
    co_await Sleep(1min);
    EXPECT_THAT(co_await Repair(), testing::IsEmpty());
    const FsckReport report = (co_await RunFsck(session_)).value();
    for (const FsckProblem& problem : report.problems)
      ADD_FAILURE() << FormatKey(problem.key) << ": " << problem.description;
    EXPECT_EQ(report.orphan_count, 0);
  }

  // Server 2 starts long after the other two. REQUIRES: the servers of set 0 are stopped.
  Task<> AdoptFirstSet() {
    for (const size_t index : {0, 1, 2}) co_await AdoptStore(GetServer(index));
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(2min);
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  // `restore_set` starts the stopped servers of set 0.
  Task<> CheckUnsettledLinkSurvives(Task<> restore_set) {
    const std::string temporary_name = ChooseName("temporary", 0);
    const std::string final_name = ChooseName("final", 1);
    // The survivor gets the inode with its intent, but not the commit on the entry.
    const FileId file_id = (co_await Publish(writer_, temporary_name, "frame")).value().file_id;
    co_await Move(writer_, temporary_name, final_name);
    co_await Sleep(5s);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_TRUE(co_await writer_.proposer.Update(MakeInodeKey(file_id), [&](Proposal& proposal) -> Result<> {
      const OperationId link_id = proposal.Modify().GetOrCreate<Inode>().link_ids.front();
      proposal.Modify().intent = Intent{link_id, MakeEntryKey(kRootId, temporary_name)};
      return {};
    }));
    co_await Sleep(100ms);
    for (const size_t index : {0, 1, 2}) GetServer(index).Crash(CrashType::kProcess);
    co_await restore_set;
    co_await Sleep(5min);
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr("the file does not count this name")));
    co_await ExpectNoProblems();
    EXPECT_EQ(co_await ReadFile(final_name), "frame");
  }

  Session& writer_ = cluster_.AddClient("writer").GetSession();
  static constexpr int kFileCount = 40;
  Session& session_ = client_.GetSession();
};

TEST_F(RolledBackSetTest, CreationDoesNotReplaceAnInode) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishOldFilesAndResetAllocators();
    std::array<int, 2> refusal_counts{};
    for (int index = 0; index < 2 * kFileCount; ++index) {
      Session& session = cluster_.AddClient("new").GetSession();
      Result<Attributes> file = MakeError(ENOENT);
      if (index % 2 == 0) {
        file = co_await Publish(session, "frame", "new");
      } else {
        file = co_await Create(session, {}, {kRootId, "frame"}, {.mode = S_IFREG | 0644});
        // The last write follows the settling of the creation.
        for (const Duration pause : {0s, 5s}) {
          co_await Sleep(pause);
          const FileId file_id = file ? file->file_id : 0;
          if (HasErrorCode(co_await Write(session, {}, file_id, 0, Buffer::Copy("new")), kReusedIdCode))
            ++refusal_counts[1];
        }
      }
      if (HasErrorCode(file, kReusedIdCode)) ++refusal_counts[0];
      EXPECT_NE(co_await ReadFile("frame"), "old");
      std::ignore = co_await Unlink(session, {}, {kRootId, "frame"});
    }
    EXPECT_THAT(refusal_counts, testing::Each(testing::Gt(0)));
    co_await ExpectOldFiles();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairRaisesTheAllocators) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishOldFilesAndResetAllocators();
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr("below a number that is in use")));
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_TRUE(co_await Publish(cluster_.AddClient("new").GetSession(), "frame", "new"));
    co_await ExpectOldFiles();
  };
  Run(scenario());
}

// Only at this level does a server stamp the entry of an abandoned change.
class RolledBackSetAtLevel0Test : public RolledBackSetTest {
 protected:
  RolledBackSetAtLevel0Test() : RolledBackSetTest(0) {}
};

TEST_F(RolledBackSetAtLevel0Test, RepairKeepsTheFinalNameAlthoughTheRevivedOneIsStampedAgain) {
  const auto scenario = [&]() -> Task<> {
    const Key key = MakeEntryKey(kRootId, "temporary");
    EXPECT_TRUE(co_await Publish(session_, "temporary", "frame"));
    const Entry unsettled_entry = (co_await session_.reader.Read(key)).value()->value.GetEntry();
    EXPECT_FALSE(unsettled_entry.receipts.empty());
    EXPECT_TRUE(
        co_await Rename(session_, {}, {kRootId, "temporary"}, {kRootId, "final"}, RenameMode::kReplace));
    for (int index = 0; index < 400; ++index)
      EXPECT_TRUE(co_await Publish(session_, std::to_string(index), "x"));
    co_await Sleep(5s);
    EXPECT_TRUE(co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = unsettled_entry;
      return {};
    }));
    co_await Sleep(20s);
    EXPECT_GT((co_await session_.reader.Read(key)).value()->value.GetEntry().change_clock,
              unsettled_entry.change_clock);
    EXPECT_THAT(co_await Repair(), Contains("/temporary: a lost rename left this name besides /final"));
    EXPECT_EQ(co_await ReadFile("final"), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, FileWhoseLinkWasUnsettledSurvivesUntilRepair) {
  Run(CheckUnsettledLinkSurvives(RecoverFromStaleSurvivor()));
}

TEST_F(RolledBackSetTest, FileWhoseLinkWasUnsettledInAdoptedBackupsSurvivesUntilRepair) {
  Run(CheckUnsettledLinkSurvives(AdoptFirstSet()));
}

TEST_F(RolledBackSetTest, RemovalOfARevivedNameKeepsTheFileOnAnotherSet) {
  const auto scenario = [&]() -> Task<> {
    const std::string temporary_name = ChooseName("temporary", 0);
    const std::string final_name = ChooseName("final", 1);
    const std::string deleted_name = ChooseName("deleted", 0);
    for (const std::string& name : {temporary_name, deleted_name}) {
      EXPECT_TRUE(co_await Publish(writer_, ChooseName("first", 1), "frame"));
      co_await Move(writer_, ChooseName("first", 1), name);
    }
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Move(writer_, temporary_name, final_name);
    co_await RecoverFromStaleSurvivor();
    for (const std::string& name : {temporary_name, deleted_name})
      EXPECT_TRUE(co_await Unlink(writer_, {}, {kRootId, name}));
    co_await Sleep(5min);
    EXPECT_EQ(co_await ReadFile(final_name), "frame");
    co_await Repair();
    co_await ExpectNoProblems();
    EXPECT_EQ(co_await ReadFile(final_name), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, UnlinkOfARevivedNameDuringTheSecondWalkKeepsTheFile) {
  const auto scenario = [&]() -> Task<> {
    const Location temporary{kRootId, ChooseName("temporary", 0)};
    const Location published{kRootId, ChooseName("final", 1)};
    co_await ReviveTemporaryName(temporary, published);
    co_await UnlinkDuringRepair("a lost rename left", std::vector<Location>(1, temporary));
    co_await ExpectNoProblems();
    EXPECT_EQ(co_await ReadFile(published.name), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, UnlinkOfARevivedNameBeforeTheFirstWalkListsItKeepsTheFile) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "staging"});
    const Location temporary{directory_id, ChooseName("temporary", 0, directory_id)};
    const Location published{kRootId, ChooseName("final", 1)};
    co_await ReviveTemporaryName(temporary, published);
    // The walk reports a wrong parent_id after it has listed the root, and before it lists this directory.
    EXPECT_TRUE(
        co_await writer_.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
          proposal.Modify().GetOrCreate<Inode>().parent_id = directory_id;
          return {};
        }));
    co_await UnlinkDuringRepair("names another directory", std::vector<Location>(1, temporary));
    co_await ExpectNoProblems();
    EXPECT_EQ(co_await ReadFile(published.name), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, UnsettledUnlinkOfARevivedNameKeepsTheFile) {
  const auto scenario = [&]() -> Task<> {
    const Location temporary{kRootId, ChooseName("temporary", 0)};
    const Location published{kRootId, ChooseName("final", 1)};
    co_await ReviveTemporaryName(temporary, published);
    // The commit of a client that crashes before it settles.
    const Key key = MakeEntryKey(kRootId, temporary.name);
    EXPECT_TRUE(co_await writer_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      auto& entry = proposal.Modify().GetOrCreate<Entry>();
      Receipt receipt{.id = writer_.proposer.MakeOperationId(), .time = entry.change_time};
      receipt.displaced_link = std::exchange(entry.link, std::nullopt);
      entry.receipts.push_back(std::move(receipt));
      return {};
    }));
    co_await Repair();
    co_await ExpectNoProblems();
    EXPECT_EQ(co_await ReadFile(published.name), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairRemovesARevivedNameInADirectoryThatMovesDuringTheWalk) {
  const auto scenario = [&]() -> Task<> {
    const FileId active_id = co_await MakeDirectory({kRootId, "active"});
    const Location old_location{active_id, "shot"};
    const Location new_location{kRootId, "shot"};
    const FileId shot_id = co_await MakeDirectory(old_location);
    const Location temporary{shot_id, ChooseName("temporary", 0, shot_id)};
    const Location published{kRootId, ChooseName("final", 1)};
    co_await ReviveTemporaryName(temporary, published);
    // The walk reports a wrong parent_id after it has listed the root, and before it lists this directory.
    EXPECT_TRUE(
        co_await writer_.proposer.Update(MakeInodeKey(active_id), [&](Proposal& proposal) -> Result<> {
          proposal.Modify().GetOrCreate<Inode>().parent_id = active_id;
          return {};
        }));
    bool is_reported = false;
    bool is_moved = false;
    const auto report_problem = [&](const std::string& path, std::string_view) {
      is_reported |= path == "/active";
    };
    const auto flush_reports = [&]() -> Task<bool> {
      if (!is_reported || std::exchange(is_moved, true)) co_return true;
      EXPECT_TRUE(co_await Rename(writer_, {}, old_location, new_location, RenameMode::kReplace));
      co_return true;
    };
    const TreeRepairOptions options{.report_problem = report_problem, .flush_reports = flush_reports};
    EXPECT_TRUE(co_await RepairTree(session_, options));
    EXPECT_TRUE(is_moved);
    EXPECT_TRUE(HasErrorCode(co_await Unlink(writer_, {}, temporary), ENOENT));
    co_await Sleep(1min);
    EXPECT_EQ(co_await ReadFile(published.name), "frame");
  };
  Run(scenario());
}

// The directories below /active/shot, which a client moves out of the way of the walk.
class MovedDuringRepairTest : public RolledBackSetTest {
 protected:
  Task<> MakeShot() {
    active_name_ = ChooseName("active", 1);
    active_id_ = co_await MakeDirectory({kRootId, active_name_});
    shot_location_ = {active_id_, ChooseName("shot", 1, active_id_)};
    shot_id_ = co_await MakeDirectory(shot_location_);
  }

  Task<> SetParent(FileId directory_id, FileId parent_id) {
    EXPECT_TRUE(
        co_await writer_.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
          proposal.Modify().GetOrCreate<Inode>().parent_id = parent_id;
          return {};
        }));
  }

  Task<> MoveShotDuringRepair() {
    // The walk reports this after it has listed the root, and before it lists the directory.
    co_await SetParent(active_id_, active_id_);
    bool is_reported = false;
    bool is_moved = false;
    const auto report_problem = [&](const std::string& path, std::string_view) {
      is_reported |= path == "/" + active_name_;
    };
    const auto flush_reports = [&]() -> Task<bool> {
      if (!is_reported || std::exchange(is_moved, true)) co_return true;
      EXPECT_TRUE(co_await Rename(writer_, {}, shot_location_, {kRootId, "shot"}, RenameMode::kReplace));
      co_return true;
    };
    const TreeRepairOptions options{.report_problem = report_problem, .flush_reports = flush_reports};
    EXPECT_TRUE(co_await RepairTree(session_, options));
    EXPECT_TRUE(is_moved);
  }

  std::string active_name_;
  FileId active_id_ = 0;
  Location shot_location_;
  FileId shot_id_ = 0;
};

TEST_F(MovedDuringRepairTest, RepairRestoresTheShardsAndTheParent) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeShot();
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    const FileId layer_id = co_await MakeDirectory({shot_id_, ChooseName("layer", 1, shot_id_)});
    co_await RecoverFromStaleSurvivor();
    co_await SetParent(layer_id, kRootId);
    co_await MoveShotDuringRepair();
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(MovedDuringRepairTest, RepairRemovesTheSecondNameOfADirectory) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeShot();
    const Location old_location{shot_id_, ChooseName("layer", 0, shot_id_)};
    co_await MakeDirectory(old_location);
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(
        co_await Rename(writer_, {}, old_location, {kRootId, ChooseName("layer", 1)}, RenameMode::kReplace));
    co_await RecoverFromStaleSurvivor();
    co_await MoveShotDuringRepair();
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(MovedDuringRepairTest, RepairFailsWhileADirectoryKeepsMoving) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeShot();
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await RecoverFromStaleSurvivor();
    const auto move_repeatedly = [&]() -> Task<> {
      while (true) {
        co_await Move(writer_, active_name_, "moved");
        co_await Move(writer_, "moved", active_name_);
      }
    };
    TaskScope mover;
    mover.Spawn(move_repeatedly());
    const TreeRepairOptions options{.report_problem = [](const std::string&, std::string_view) {}};
    EXPECT_TRUE(HasErrorCode(co_await RepairTree(session_, options), EBUSY));
    EXPECT_TRUE(AwaitsRepair(session_.cluster.GetSet(0).GetMembership()));
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, AnAdoptedPairAwaitsRepairAndThenDeletesFiles) {
  const auto scenario = [&]() -> Task<> {
    const Location location{kRootId, ChooseName("frame", 0)};
    const Key key = MakeInodeKey((co_await Publish(writer_, location.name, "frame")).value().file_id);
    co_await Sleep(5s);
    for (const size_t index : {0, 1, 2}) co_await GetServer(index).ShutDown();
    for (const size_t index : {0, 1}) {
      co_await AdoptStore(GetServer(index));
      GetServer(index).Start();
    }
    co_await Sleep(5s);
    EXPECT_TRUE(co_await Unlink(writer_, {}, location));
    EXPECT_TRUE(AwaitsRepair(writer_.cluster.GetSet(0).GetMembership()));
    EXPECT_THAT(co_await Repair(), testing::IsEmpty());
    co_await Sleep(1min);
    EXPECT_FALSE((co_await session_.reader.Read(key)).value()->value.HasContent());
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairWaitsForTheMarkOfAnAdoptedMember) {
  const auto scenario = [&]() -> Task<> {
    for (int attempt = 0; attempt < 8; ++attempt) {
      co_await GetServer(0).ShutDown();
      co_await AdoptStore(GetServer(0));
      GetServer(0).Start();
      while ((co_await GetServerStatuses(session_))[0].status.value_or(ServerStatus()).state !=
             ReplicaState::kVoting)
        co_await Sleep(1ms);
      // The proposal of the mark is delayed.
      const auto delay_proposal = [&]() -> Task<> {
        for (const size_t index : {1, 2}) cluster_.fabric.Block(GetServer(0).host, GetServer(index).host);
        co_await Sleep(3s);
        for (const size_t index : {1, 2}) cluster_.fabric.Unblock(GetServer(0).host, GetServer(index).host);
      };
      TaskScope tasks;
      tasks.Spawn(delay_proposal());
      EXPECT_THAT(co_await Repair(), testing::IsEmpty());
      co_await Sleep(20s);
      EXPECT_FALSE(AwaitsRepair((co_await GetServerStatuses(session_))[0].status.value().membership));
    }
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, SetAwaitsRepairAfterTheReplacementOfAllDisks) {
  const auto scenario = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    co_await RecoverFromStaleSurvivor();
    for (const size_t index : {0, 1, 2}) {
      GetServer(index).Crash(CrashType::kProcess);
      GetServer(index).disk.Wipe();
      GetServer(index).Start();
      EXPECT_TRUE(co_await WaitForHeal(session_));
      EXPECT_TRUE(AwaitsRepair(session_.cluster.GetSet(0).GetMembership()));
    }
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairLinksAFileOnAFullCluster) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = (co_await Publish(writer_, ChooseName("old", 1), "frame")).value().file_id;
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Move(writer_, ChooseName("old", 1), ChooseName("new", 0));
    co_await RecoverFromStaleSurvivor();
    for (SimulatedServer& server : cluster_.servers) server.disk.SetCapacity(32U << 20U);
    co_await Sleep(3s);
    for (int index = 0, failure_count = 0; failure_count < 30; ++index) {
      const bool is_saved =
          (co_await Publish(writer_, std::to_string(index), std::string(256U << 10U, 'x'))).has_value();
      failure_count = is_saved ? 0 : failure_count + 1;
      co_await Sleep(100ms);
    }
    EXPECT_THAT(co_await Repair(), Contains(fmt::format("/lost+found/{}: its name is lost", file_id)));
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, FsckAcceptsPostponedDeletions) {
  const auto scenario = [&]() -> Task<> {
    const Location location{kRootId, ChooseName("frame", 0)};
    EXPECT_TRUE(co_await Publish(writer_, location.name, "frame"));
    co_await GetServer(0).ShutDown();
    co_await AdoptStore(GetServer(0));
    GetServer(0).Start();
    co_await Sleep(10s);
    EXPECT_TRUE(co_await Unlink(writer_, {}, location));
    co_await Sleep(1min);
    const FsckReport report = (co_await RunFsck(session_)).value();
    EXPECT_EQ(report.orphan_count, 1);
    EXPECT_EQ(report.problem_count, 0);
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairSkipsAFileWithAnUnsettledRename) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = (co_await Publish(writer_, "frame", "frame")).value().file_id;
    co_await Sleep(1min);
    // What the scans see of a file that concurrent renames hide: a receipt, but no link.
    EXPECT_TRUE(
        co_await writer_.proposer.Update(MakeEntryKey(kRootId, "frame"), [&](Proposal& proposal) -> Result<> {
          auto& entry = proposal.Modify().GetOrCreate<Entry>();
          entry.link.reset();
          entry.receipts.push_back({.id = writer_.proposer.MakeOperationId(),
                                    .time = entry.change_time,
                                    .renamed_file_id = file_id});
          return {};
        }));
    co_await Sleep(1500ms);  // All replicas drop the link within server_settle_delay.
    EXPECT_THAT(co_await Repair(), testing::Not(Contains(HasSubstr("its name is lost"))));
    co_await Sleep(1min);
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr("its name is lost")));
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairRemovesTheDuplicateNameInLostAndFound) {
  const auto scenario = [&]() -> Task<> {
    const FileId lost_id = co_await MakeDirectory({kRootId, "lost+found"});
    const FileId file_id = (co_await Publish(writer_, "frame", "frame")).value().file_id;
    const Location published{kRootId, "frame"};
    const Location duplicate{lost_id, std::to_string(file_id)};
    const Key key = MakeEntryKey(kRootId, published.name);
    co_await Sleep(5s);
    const Entry entry = (co_await writer_.reader.Read(key)).value()->value.GetEntry();
    EXPECT_TRUE(co_await Rename(writer_, {}, published, duplicate, RenameMode::kReplace));
    co_await Sleep(5s);
    EXPECT_TRUE(co_await writer_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = entry;
      return {};
    }));
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr("a lost rename left this name besides /frame")));
    co_await Sleep(1min);
    EXPECT_EQ(co_await ReadFile(published.name), "frame");
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairLinksADirectoryCycle) {
  const auto scenario = [&]() -> Task<> {
    const Location outer{kRootId, ChooseName("old", 1)};
    const FileId outer_id = co_await MakeDirectory(outer);
    const Location inner{outer_id, ChooseName("new", 0, outer_id)};
    const FileId inner_id = co_await MakeDirectory(inner);
    const Location moved_inner{kRootId, ChooseName("new", 0)};
    const Location moved_outer{inner_id, ChooseName("backup", 1, inner_id)};
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    // The recovery reverts only the first rename.
    EXPECT_TRUE(co_await Rename(writer_, {}, inner, moved_inner, RenameMode::kReplace));
    EXPECT_TRUE(co_await Rename(writer_, {}, outer, moved_outer, RenameMode::kReplace));
    co_await RecoverFromStaleSurvivor();
    EXPECT_THAT(co_await Repair(), Contains(HasSubstr(fmt::format("/lost+found/{}:", inner_id))));
    const Location lost_directory{kRootId, "lost+found"};
    const Location restored_inner{
        (co_await LookUp(session_, {}, lost_directory)).value_or(Attributes()).file_id,
        std::to_string(inner_id)};
    EXPECT_TRUE(co_await LookUp(session_, {}, restored_inner));
    EXPECT_TRUE(co_await LookUp(session_, {}, moved_outer));
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairNamesWhatALostRenameHasHidden) {
  const auto scenario = [&]() -> Task<> {
    const std::string old_name = ChooseName("old", 1);
    const FileId directory_id = co_await MakeDirectory({kRootId, old_name});
    const FileId file_id = co_await MakeFile({directory_id, "frame"}, "frame");
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Move(writer_, old_name, ChooseName("new", 0));
    co_await RecoverFromStaleSurvivor();
    const std::string path = fmt::format("/lost+found/{}", directory_id);
    EXPECT_THAT(co_await Repair(), Contains(path + ": its name is lost"));
    const FileId lost_id =
        co_await Execute({.type = OperationType::kLookUp, .location = {kRootId, "lost+found"}});
    EXPECT_EQ(co_await Execute(
                  {.type = OperationType::kLookUp, .location = {lost_id, std::to_string(directory_id)}}),
              directory_id);
    EXPECT_EQ(co_await Execute({.type = OperationType::kLookUp, .location = {directory_id, "frame"}}),
              file_id);
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairDoesNotIgnoreUnnamedInodesThatAreInUse) {
  const auto scenario = [&]() -> Task<> {
    const Location directory{kRootId, ChooseName("job", 1)};
    const FileId directory_id = co_await MakeDirectory(directory);
    const FileId file_id = (co_await Publish(writer_, ChooseName("log", 1), "line")).value().file_id;
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Move(writer_, directory.name, ChooseName("new_job", 0));
    co_await Move(writer_, ChooseName("log", 1), ChooseName("new_log", 0));
    co_await RecoverFromStaleSurvivor();
    const auto change_inodes = [&]() -> Task<> {
      while (true) {
        EXPECT_TRUE(co_await Write(writer_, {}, file_id, 0, Buffer::Copy("line")));
        // A new version, as from a summary.
        EXPECT_TRUE(
            co_await writer_.proposer.Update(MakeInodeKey(directory_id), [](Proposal& proposal) -> Result<> {
              proposal.Modify();
              return {};
            }));
      }
    };
    TaskScope tasks;
    tasks.Spawn(change_inodes());
    std::vector<std::string> paths;
    const TreeRepairOptions options{
        .report_problem = [&](const std::string& path, std::string_view) { paths.push_back(path); }};
    EXPECT_TRUE(HasErrorCode(co_await RepairTree(session_, options), EBUSY));
    EXPECT_THAT(paths, Contains(fmt::format("/lost+found/{}", directory_id)));
    tasks.CancelAll();
    co_await Sleep(5s);
    EXPECT_THAT(co_await Repair(), Contains(fmt::format("/lost+found/{}: its name is lost", file_id)));
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairFindsTheNamesOfFilesThatKeepMoving) {
  constexpr Duration kSendDelay = 400ms;
  std::array names{ChooseName("task", 1), ChooseName("task", 0)};
  Signal scan_received(writer_.scheduler);
  // Moves the name to the set that has just been scanned, for five scans of both sets.
  const auto hide_name = [&]() -> Task<> {
    for (int count = 0; count < 10; ++count, std::swap(names[0], names[1])) {
      co_await scan_received.Wait();
      co_await Sleep(20ms);
      co_await Move(writer_, names[0], names[1]);
      co_await Sleep(kSendDelay - 50ms);  // Skips the requests to the other replicas.
    }
  };
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await Publish(writer_, names[0], "task"));
    co_await Sleep(5s);
    cluster_.fabric.GetLink(client_.host).send_delay = kSendDelay;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Result<RequestEnvelope> envelope = DecodeRequest(message);
      if (envelope && std::holds_alternative<ScanRequest>(envelope->request)) scan_received.NotifyAll();
    };
    TaskScope mover;
    mover.Spawn(hide_name());
    const TreeRepairOptions options{
        .report_problem = [](const std::string& path, std::string_view) { ADD_FAILURE() << path; }};
    EXPECT_TRUE(co_await RepairUnnamedFiles(session_, options));
    EXPECT_TRUE(mover.IsEmpty());
  };
  Run(scenario());
  cluster_.fabric.observe_request = [](const Buffer& /*message*/) {};
}

TEST_F(RolledBackSetTest, SetIsRecoveredFromASurvivorThatHasLostRecords) {
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_TRUE(co_await Publish(writer_, std::to_string(index), "frame"));
    co_await Sleep(5s);
    for (const size_t index : {0, 1, 2}) co_await GetServer(index).ShutDown();
    {
      // The state after a salvage.
      SimulatedServer& server = GetServer(0);
      const auto store =
          (co_await OpenStore(server.host, server.disk, server.GetOptions().store, {})).value();
      const Key key = GetInodeKeyOfBlob((co_await store->ListBlobs({}, 1)).at(0));
      store->Erase(Table::kRecords, key);
      LostKeys(*store).SetUnlistedRanges({{key, GetSuccessorKey(key)}});
      co_await store->WaitUntilDurable(store->GetPosition());
    }
    co_await RecoverFromStaleSurvivor();
    EXPECT_THAT(co_await Repair(), testing::ElementsAre(HasSubstr("the file is lost")));
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairKeepsTheSurvivingSubdirectories) {
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> directory_ids;
    for (const size_t set_index : {0, 1})
      directory_ids.push_back(co_await MakeDirectory({kRootId, ChooseName("shot", set_index)}));
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    for (const FileId directory_id : directory_ids) {
      for (const size_t set_index : {0, 1})
        co_await MakeDirectory({directory_id, ChooseName("layer", set_index, directory_id)});
    }
    co_await RecoverFromStaleSurvivor();
    co_await Repair();
    Session& reader = cluster_.AddClient("reader").GetSession();
    for (const FileId directory_id : directory_ids) {
      EXPECT_FALSE(co_await LookUp(reader, {}, {directory_id, ChooseName("layer", 0, directory_id)}));
      EXPECT_TRUE(co_await LookUp(reader, {}, {directory_id, ChooseName("layer", 1, directory_id)}));
      EXPECT_EQ((co_await GetAttributes(reader, directory_id)).value().link_count, 1);
    }
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

TEST_F(RolledBackSetTest, RepairedDirectoryShowsItsNextChange) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, ChooseName("shot", 1)});
    co_await Sleep(5s);
    GetServer(0).Crash(CrashType::kProcess);
    for (int index = 0; index < 8 * kFileCount; ++index) {
      const Location location{directory_id, ChooseName(fmt::format("frame{}_", index), 0, directory_id)};
      EXPECT_TRUE(co_await Create(writer_, {}, location, {.mode = S_IFREG}));
    }
    EXPECT_TRUE(co_await SetAttributes(writer_, {}, directory_id, {.modification_time = 1000}));
    co_await RecoverFromStaleSurvivor();
    co_await Repair();
    Session& client = cluster_.AddClient("remounted").GetSession();
    EXPECT_EQ((co_await GetAttributes(client, directory_id)).value().modification_time, 1000);
    const Location location{directory_id, ChooseName("layer", 0, directory_id)};
    EXPECT_TRUE(co_await Create(client, {}, location, {.mode = S_IFDIR}));
    const Attributes attributes = (co_await GetAttributes(client, directory_id)).value();
    EXPECT_GT(attributes.modification_time, 1000);
    co_await ExpectNoProblems();
  };
  Run(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_rolled_back_set_test
