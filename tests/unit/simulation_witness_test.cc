// What a formatted, rebooted or skipped server must prove before it votes or erases its store.
#include <gmock/gmock.h>

#include "rpc/server_connection.h"
#include "unit/disabled_rule.h"
#include "unit/incomplete_log_fixture.h"
#include "unit/known_issues.h"

namespace mendfs::simulation_witness_test {
namespace {

constexpr size_t kSpareIndex = 3;

// Each scenario returns whether it has observed a violation.
class WitnessRun final : public IncompleteLogRun {
 public:
  using IncompleteLogRun::IncompleteLogRun;

  bool FindViolation(Task<bool> scenario, std::optional<SafetyRule> disabled_rule = std::nullopt) {
    hooks_.rule = disabled_rule;
    bool has_violation = false;
    const auto run_scenario = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      has_violation = co_await std::move(scenario);
    };
    EXPECT_TRUE(simulation_.Run(run_scenario(), 1h));
    return has_violation;
  }

  bool FormsAfterTheLossOfOneDisk() {
    bool is_voting = false;
    const auto run_scenario = [&]() -> Task<> {
      GetServer(0).Crash(CrashType::kPowerLoss);
      GetServer(0).disk.Wipe();
      GetServer(0).Start();
      co_await Sleep(10min);
      is_voting = co_await IsVoting(1);
    };
    EXPECT_TRUE(simulation_.Run(run_scenario(), 1h));
    return is_voting;
  }

  Task<> RebootWhileAServerDies(size_t dead_index) {
    co_await CreateFile();
    co_await Reboot(0);
    GetServer(dead_index).Crash(CrashType::kPowerLoss);
    GetServer(0).Start();
    co_await Sleep(5s);
    EXPECT_TRUE(co_await IsVoting(0));
    co_await WriteFile();
    GetServer(dead_index).Start();
  }

  // Only the servers of set 0 return at first.
  Task<> RestartTheSite() {
    co_await CreateFile();
    for (size_t index = 0; index < cluster_.servers.size(); ++index) co_await Reboot(index);
    for (size_t index = 0; index < kReplicaCount; ++index) GetServer(index).Start();
    co_await Sleep(5s);
    for (size_t index = 0; index < kReplicaCount; ++index) EXPECT_TRUE(co_await IsVoting(index));
    for (SimulatedServer& server : cluster_.servers) server.Start();
  }

  Task<> ShutDownWhileTheStoreOpens() {
    co_await CreateFile();
    GetServer(1).Crash(CrashType::kPowerLoss);
    co_await Sleep(3s);
    co_await Reboot(0);
    GetServer(0).Start();
    co_await Reboot(0);
    GetServer(0).Start();
    co_await Sleep(5s);
    EXPECT_TRUE(co_await IsVoting(0));
    GetServer(1).Start();
  }

  // The first start has the checks of server 2 and the spare. The second has those of server 1 and the spare.
  Task<bool> RollBackBesideTheOtherPeer() {
    const SimulatedDisk::Image snapshot = co_await ShutDownAndStopWitness();
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    BlockServers(0, 2);
    co_await WriteFile();
    for (const size_t index : {0, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    client_.Restart(CrashType::kPowerLoss);
    if (stops_spare) GetServer(kSpareIndex).Crash(CrashType::kPowerLoss);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    co_return (co_await ReadFile())->bytes == "old";
  }

  Task<bool> FormatTwoReplacements() {
    co_await CreateFile();
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    for (const size_t index : {1, 2}) {
      GetServer(index).disk.Wipe();
      EXPECT_TRUE(co_await GetServer(index).Format());
      GetServer(index).Start();
    }
    client_.Restart(CrashType::kPowerLoss);
    co_await Sleep(10s);
    const RecordedOperation lookup{.type = OperationType::kLookUp, .location = {kRootId, "frame"}};
    co_return (co_await Record(client_, lookup))->error_code != EROFS;
  }

  // Returns whether the skipped server has erased its store.
  Task<bool> ReplaceASkippedServer(bool loses_write) {
    if (loses_write) {
      co_await RestartWithoutWrite(CrashType::kPowerLoss);
    } else {
      co_await CreateFile();
      for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kPowerLoss);
      GetServer(0).Start();
      co_await Sleep(10s);
    }
    EXPECT_EQ(co_await SkipServer(1), true);
    EXPECT_EQ(co_await ReplaceBySpare(client_.GetSession(), 1, std::nullopt), kSpareIndex);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    GetServer(1).Start();
    co_await Sleep(60s);
    const HealSummary summary = (co_await FetchHealSummary(client_.GetSession())).value();
    if (summary.FindStatus(1)->state == ReplicaState::kSpare) co_return true;
    EXPECT_THAT(AssessHealth(summary).notes,
                testing::Contains(testing::HasSubstr("has changes that set 0 lacks")));
    co_return false;
  }

  bool stops_spare = false;

 private:
  // Leaves the machine off.
  Task<> Reboot(size_t server_index) {
    co_await GetServer(server_index).ShutDown();
    GetServer(server_index).Crash(CrashType::kPowerLoss);
  }

  DisabledRule hooks_;
};

TEST(WitnessTest, RebootSurvivesTheDeathOfAnyOneServer) {
  for (const size_t dead_index : {1, 2, 3}) {
    WitnessRun run({.spare_count = 1});
    run.ExpectCorrectRun(run.RebootWhileAServerDies(dead_index));
  }
}

TEST(WitnessTest, AMemberOfAnotherSetIsAWitness) {
  WitnessRun run({.set_count = 2});
  run.ExpectCorrectRun(run.RebootWhileAServerDies(1));
}

TEST(WitnessTest, ASetRestartsWithoutTheOtherSets) {
  WitnessRun run({.set_count = 2, .spare_count = 1});
  run.ExpectCorrectRun(run.RestartTheSite());
}

TEST(WitnessTest, AShutdownDuringTheStartSealsTheLog) {
  WitnessRun run;
  run.ExpectCorrectRun(run.ShutDownWhileTheStoreOpens());
}

TEST(WitnessTest, TheExternalWitnessDetectsARollbackOnlyIfItStoresTheStart) {
  for (const bool is_disabled : {false, true}) {
    WitnessRun run({.spare_count = 1});
    const auto rule = is_disabled ? std::optional(SafetyRule::kExternalWitnessStoresStart) : std::nullopt;
    EXPECT_EQ(run.FindViolation(run.RollBackBesideTheOtherPeer(), rule), is_disabled);
  }
}

TEST(WitnessTest, ARollbackPassesOneWitnessOnlyIfTwoAreNotNeeded) {
  for (const bool is_disabled : {false, true}) {
    WitnessRun run({.spare_count = 1});
    run.stops_spare = true;
    const auto rule = is_disabled ? std::optional(SafetyRule::kStartNeedsTwoWitnesses) : std::nullopt;
    EXPECT_EQ(run.FindViolation(run.RollBackBesideTheOtherPeer(), rule), is_disabled);
  }
}

TEST(WitnessTest, FormattedReplacementsServeOnlyIfTheyDoNotNeedBothPeers) {
  for (const bool is_disabled : {false, true}) {
    WitnessRun run;
    const auto rule = is_disabled ? std::optional(SafetyRule::kFirstVoteNeedsBothPeers) : std::nullopt;
    EXPECT_EQ(run.FindViolation(run.FormatTwoReplacements(), rule), is_disabled);
  }
}

TEST(WitnessTest, KnownIssueNewSetFormsAfterTheLossOfOneDisk) {
  ExpectBrokenPromise(WitnessRun().FormsAfterTheLossOfOneDisk(), "the two intact members do not vote");
}

TEST(WitnessTest, ASkippedServerErasesTheOnlyCopyOnlyWithoutTheComparison) {
  for (const bool is_disabled : {false, true}) {
    WitnessRun run({.spare_count = 1});
    const auto rule = is_disabled ? std::optional(SafetyRule::kSkippedStoreIsKept) : std::nullopt;
    EXPECT_EQ(run.FindViolation(run.ReplaceASkippedServer(/*loses_write=*/true), rule), is_disabled);
  }
}

TEST(WitnessTest, ASkippedServerBecomesASpareIfItsSetHasAllOfItsRecords) {
  WitnessRun run({.spare_count = 1});
  EXPECT_TRUE(run.FindViolation(run.ReplaceASkippedServer(/*loses_write=*/false)));
}

}  // namespace
}  // namespace mendfs::simulation_witness_test
