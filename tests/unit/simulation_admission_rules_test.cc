// Each rule for the admission of a restarted replica has a scripted run that fails only without it.
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "register/membership_proposer.h"
#include "unit/incomplete_log_fixture.h"

namespace mendfs::simulation_admission_rules_test {
namespace {

// Each scenario returns whether it has observed a violation.
class AdmissionRuleRun final : public IncompleteLogRun, public TestHooks {
 public:
  using Scenario = Task<bool> (AdmissionRuleRun::*)();

  explicit AdmissionRuleRun(std::optional<SafetyRule> disabled_rule) : disabled_rule_(disabled_rule) {
    test_hooks = this;
  }
  ~AdmissionRuleRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  void CountBranch(std::string_view /*name*/) override {}

  bool FindViolation(Scenario scenario) {
    bool has_violation = false;
    const auto run_scenario = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      has_violation = co_await (this->*scenario)();
    };
    EXPECT_TRUE(simulation_.Run(run_scenario(), 1h));
    return has_violation;
  }

  Task<bool> LoseAWriteInAPowerCut() {
    co_await RestartWithoutWrite(CrashType::kPowerLoss);
    co_return co_await IsReadStale();
  }

  Task<bool> LoseAWriteInAContainer() {
    co_await RestartWithoutWrite(CrashType::kProcess);
    co_return co_await IsReadStale();
  }

  Task<bool> RollBackToAShutdown() {
    co_await RestartFromShutdownImage(RestoreMode::kBlockLevel);
    co_return co_await IsReadStale();
  }

  // Server 1 is the witness, and hears nothing of the first start once that votes.
  Task<bool> RollBackBesideAnIsolatedWitness() {
    co_await CreateFile();
    co_await GetServer(0).ShutDown();
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    for (const size_t index : {0, 1}) BlockServers(index, 2);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    GetServer(1).Crash(CrashType::kProcess);
    co_await WriteFile();
    for (const size_t index : {0, 2}) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    client_.Restart(CrashType::kPowerLoss);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    co_return co_await IsReadStale();
  }

  // No digest has announced the write, so the check of server 1 passes.
  Task<bool> LoseTheHolderAfterASiteWidePowerCut() {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kPowerLoss);
    co_await WriteAndLoseBatch(CrashType::kPowerLoss);
    GetServer(1).Crash(CrashType::kPowerLoss);
    co_await StartAllAndStopServer1();
    const RecordedOperation* read = co_await ReadFile();
    EXPECT_EQ(read->error_code, 0);
    co_return read->bytes == "old";
  }

  Task<bool> LoseAVoteOnTheMembership() {
    const Membership current = GetSet().GetMembership();
    Membership chosen = current.MakeSuccessor();
    chosen.members[2].cause = JoinCause::kOperator;
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    for (const size_t index : {0, 1}) {
      EXPECT_TRUE(
          co_await CallReplica(GetSet(), index, ProposeMembershipRequest{current.epoch, {1, 1}, chosen}));
    }
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    client_.Restart(CrashType::kPowerLoss);
    co_await StartAllAndStopServer1();
    const Result<Membership> later = co_await ProposeMembership(GetSet(), current, current.MakeSuccessor());
    EXPECT_TRUE(later);
    co_return later != chosen;
  }

  // The proposer would count the late vote together with the lost one.
  Task<bool> DeliverAnAcceptAfterThePowerCut() {
    co_await CreateFile();
    const Key key = MakeEntryKey(kRootId, "frame");
    const Ballot ballot = client_.GetSession().proposer.MakeBallot(key);
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    AcceptRequest accept{key};
    for (const size_t index : {0, 1}) {
      const Outcome<ReadReply> promise =
          co_await CallReplica(GetSet(), index, ReadRequest{.key = key, .ballot = ballot});
      accept.record = {{ballot, 1}, promise.value().record.value};
    }
    EXPECT_TRUE(co_await CallReplica(GetSet(), 0, accept));
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    cluster_.fabric.ResetConnections(GetServer(0).host);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    co_return (co_await CallReplica(GetSet(), 1, accept)).has_value();
  }

 private:
  Task<bool> IsReadStale() { co_return (co_await ReadFile())->bytes == "old"; }

  void BlockServers(size_t first_index, size_t second_index) {
    cluster_.fabric.Block(GetServer(first_index).host, GetServer(second_index).host);
    cluster_.fabric.Block(GetServer(second_index).host, GetServer(first_index).host);
  }

  // Server 1 stops before its heal can begin.
  Task<> StartAllAndStopServer1() {
    for (SimulatedServer& server : cluster_.servers) server.Start();
    for (const size_t index : {0, 2}) co_await WaitUntilVoting(index);
    GetServer(1).Crash(CrashType::kPowerLoss);
  }

  std::optional<SafetyRule> disabled_rule_;
};

struct AdmissionRuleCase {
  std::string name;
  SafetyRule rule;
  AdmissionRuleRun::Scenario scenario;
};

void PrintTo(const AdmissionRuleCase& rule_case, std::ostream* output) { *output << rule_case.name; }

class AdmissionRuleTest : public testing::TestWithParam<AdmissionRuleCase> {};

TEST_P(AdmissionRuleTest, RunIsCorrectOnlyWithTheRule) {
  EXPECT_FALSE(AdmissionRuleRun(std::nullopt).FindViolation(GetParam().scenario));
  EXPECT_TRUE(AdmissionRuleRun(GetParam().rule).FindViolation(GetParam().scenario));
}

using enum SafetyRule;

INSTANTIATE_TEST_SUITE_P(
    Rules, AdmissionRuleTest,
    testing::Values(AdmissionRuleCase{"UnprovenLogNeedsBothPeers", kUnprovenLogNeedsBothPeers,
                                      &AdmissionRuleRun::LoseAWriteInAPowerCut},
                    AdmissionRuleCase{"CrashNeedsVolatileWatermark", kCrashNeedsVolatileWatermark,
                                      &AdmissionRuleRun::LoseAWriteInAContainer},
                    AdmissionRuleCase{"StartNeedsWitness", kStartNeedsWitness,
                                      &AdmissionRuleRun::RollBackToAShutdown},
                    AdmissionRuleCase{"WitnessStoresStart", kWitnessStoresStart,
                                      &AdmissionRuleRun::RollBackBesideAnIsolatedWitness},
                    AdmissionRuleCase{"LostVotesAreReplaced", kLostVotesAreReplaced,
                                      &AdmissionRuleRun::LoseTheHolderAfterASiteWidePowerCut},
                    AdmissionRuleCase{"LostMembershipVoteIsReplaced", kLostMembershipVoteIsReplaced,
                                      &AdmissionRuleRun::LoseAVoteOnTheMembership},
                    AdmissionRuleCase{"PeersRefuseEarlierBallots", kPeersRefuseEarlierBallots,
                                      &AdmissionRuleRun::DeliverAnAcceptAfterThePowerCut}),
    [](const testing::TestParamInfo<AdmissionRuleCase>& info) { return info.param.name; });

}  // namespace
}  // namespace mendfs::simulation_admission_rules_test
