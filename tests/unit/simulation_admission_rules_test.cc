// Each rule for the admission of a restarted replica has a scripted run that fails only without it.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "client/operations.h"
#include "register/membership_proposer.h"
#include "register/read_rule.h"
#include "rpc/server_connection.h"
#include "unit/incomplete_log_fixture.h"

namespace mendfs::simulation_admission_rules_test {
namespace {

// Each scenario returns whether it has observed a violation.
class AdmissionRuleRun final : public IncompleteLogRun, public TestHooks {
 public:
  using Scenario = Task<bool> (AdmissionRuleRun::*)();

  AdmissionRuleRun(std::optional<SafetyRule> disabled_rule, size_t spare_count)
      : IncompleteLogRun({.spare_count = spare_count}), disabled_rule_(disabled_rule) {
    test_hooks = this;
  }
  ~AdmissionRuleRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  void CountBranch(std::string_view name) override { has_listed_ |= name == "undecided keys listed"; }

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

  // Server 2 answers one call before it has the write, and server 0 after it has lost it.
  Task<bool> GatherRepliesAcrossALoss() {
    co_await LoseAWriteBesideALaggingVoter();
    Call call(GetSet(), ReadRequest{.key = MakeInodeKey(file_id_)});
    co_await GatherReply(call, 2);
    co_await AdmitServer0AfterTheRepairOfServer2();
    co_await GatherReply(call, 0);
    co_return call.CountStatus(Status::kOk) >= kQuorumSize&& call.replies[0]->record.version == old_version_;
  }

  Task<bool> PollAcrossALoss() {
    co_await LoseAWriteBesideALaggingVoter();
    ReadRule rule;
    Call first_poll(GetSet(), ReadRequest{.key = MakeInodeKey(file_id_)});
    co_await GatherReply(first_poll, 2);
    rule.FinishPoll(first_poll.replies, first_poll.GetRecoveryCounts());
    co_await AdmitServer0AfterTheRepairOfServer2();
    Call second_poll(GetSet(), ReadRequest{.key = MakeInodeKey(file_id_)});
    co_await GatherReply(second_poll, 0);
    const ReadReply* result = rule.FindResult(second_poll.replies, second_poll.GetRecoveryCounts());
    co_return result != nullptr && result->record.version == old_version_;
  }

  // Server 1 accepts after it has listed its vote, and before it learns that the recovery has ended.
  Task<bool> DeliverAMembershipAcceptAfterThePowerCut() {
    const Membership current = GetSet().GetMembership();
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    Call call(GetSet(), ProposeMembershipRequest{current.epoch, {1, 1}, current.MakeSuccessor()});
    co_await GatherReply(call, 0);
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    has_listed_ = false;
    GetServer(0).Start();
    while (!has_listed_) co_await Sleep(10us);
    BlockServers(0, 1);
    co_await GatherReply(call, 1);
    co_return call.CountStatus(Status::kOk) >= kQuorumSize;
  }

  // The witness has only heard from server 2, which stays down.
  Task<bool> RollBackBesideAnInformedWitness() {
    co_await RollBackAfterSkippingTheWitness(/*informs_witness=*/true);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    co_return co_await IsReadStale();
  }

  Task<bool> RollBackBeforeTheHolderReturns() {
    co_await RollBackAfterSkippingTheWitness();
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(10s);
    GetServer(2).Start();
    co_await Sleep(1min);
    co_return !co_await IsRollbackReported();
  }

  // The spare replaces the holder, which then reaches only server 0.
  Task<bool> RollBackUntilTheHolderIsReplaced() {
    GetServer(3).Crash(CrashType::kProcess);  // As a witness, it would detect the rollback before any vote.
    co_await RollBackAfterSkippingTheWitness();
    for (const size_t index : {0, 1, 3}) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_EQ(co_await ReplaceBySpare(client_.GetSession(), 2, 3), 3);
    BlockServers(1, 2);
    GetServer(2).Start();
    co_await Sleep(1min);
    co_return !co_await IsRollbackReported();
  }

  // The spare 3 replaces server 1. Server 0 loses that change, and a write that server 2 has missed.
  Task<bool> LoseAWriteOfARetiredHolder() {
    co_await CreateFile();
    for (const size_t index : {0, 2}) BlockServers(index, 1);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    BlockServers(0, 2);
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    co_await WriteFile();
    client_.Restart(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(GetServer(2).host);
    cluster_.fabric.Unblock(client_.host, GetServer(2).host);
    ClusterClient& cluster = client_.GetSession().cluster;
    ServerConnection spare(cluster, 3, cluster.map.GetServerAddress(3));
    while (co_await spare.Call(ClaimMemberRequest{1, 0}, 1s) != std::string()) co_await Sleep(10ms);
    while ((co_await CallReplica(GetSet(), 2, StatusRequest{})).value().membership.epoch == 0)
      co_await Sleep(10us);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    for (const size_t index : {0, 2}) UnblockServers(index, 1);
    cluster_.fabric.ResetConnections(GetServer(0).host);
    UnblockServers(0, 2);
    GetServer(0).Start();
    co_await Sleep(1min);
    if (co_await IsReadStale()) co_return true;
    const Assessment assessment = AssessHealth((co_await FetchHealSummary(client_.GetSession())).value());
    EXPECT_THAT(assessment.problems,
                testing::Contains(testing::HasSubstr("start the server that server 3 has replaced")));
    GetServer(1).Start();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await IsVoting(0));
    co_return (co_await ReadFile())->bytes != "new";
  }

  // Server 1 alone keeps the report of the open file, and stops before it votes again.
  Task<bool> LoseTheReportOfAnOpenFile() {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kPowerLoss);
    BlockServers(0, 1);
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    const std::shared_ptr<void> handle =
        client_.GetSession().open_files.Add(file_id_, ReportMode::kImmediate);
    co_await Sleep(2s);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kPowerLoss);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    UnblockServers(0, 1);
    // The client cannot repeat the report.
    client_.host.SetFrozen(true);
    SimulatedClient& remover = cluster_.AddClient("remover");
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await remover.host.Sleep(700ms);
    GetServer(1).Start();
    co_await remover.host.Sleep(900ms);
    GetServer(1).Crash(CrashType::kPowerLoss);
    co_await Execute(remover, {.type = OperationType::kUnlink, .location = {kRootId, "frame"}});
    co_await remover.host.Sleep(1min);
    const bool is_deleted = !co_await GetAttributes(remover.GetSession(), file_id_);
    client_.host.SetFrozen(false);
    co_return is_deleted;
  }

 private:
  static Task<> GatherReply(CallBase& call, size_t replica_index) {
    co_await call.Gather({.order = {replica_index}, .initial_count = 1, .total_count = 1},
                         [&] { return call.GetStatus(replica_index) == Status::kOk; });
    EXPECT_NE(call.GetStatus(replica_index), Status::kUnreachable);
  }

  // Server 2 votes, but has missed the write. Server 0 stays down.
  Task<> LoseAWriteBesideALaggingVoter() {
    co_await CreateFile();
    const ReadRequest read{.key = MakeInodeKey(file_id_)};
    old_version_ = (co_await CallReplica(GetSet(), 2, read)).value().record.version;
    BlockServers(1, 2);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    co_await WriteAndLoseBatch(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(GetServer(2).host);
    cluster_.fabric.Unblock(client_.host, GetServer(2).host);
    co_await WaitUntilVoting(2);
  }

  // No peer can then bring server 0 up to date.
  Task<> AdmitServer0AfterTheRepairOfServer2() {
    UnblockServers(1, 2);
    co_await Sleep(5s);
    GetServer(0).Start();
    co_await WaitUntilVoting(0);
    for (const size_t index : {1, 2}) BlockServers(0, index);
  }

  Task<bool> IsReadStale() { co_return (co_await ReadFile())->bytes == "old"; }

  // Server 1 stops before its heal can begin.
  Task<> StartAllAndStopServer1() {
    for (SimulatedServer& server : cluster_.servers) server.Start();
    for (const size_t index : {0, 2}) co_await WaitUntilVoting(index);
    GetServer(1).Crash(CrashType::kPowerLoss);
  }

  std::optional<SafetyRule> disabled_rule_;
  Version old_version_;
  bool has_listed_ = false;
};

struct AdmissionRuleCase {
  std::string name;
  SafetyRule rule;
  AdmissionRuleRun::Scenario scenario;
  size_t spare_count = 0;
};

void PrintTo(const AdmissionRuleCase& rule_case, std::ostream* output) { *output << rule_case.name; }

class AdmissionRuleTest : public testing::TestWithParam<AdmissionRuleCase> {};

TEST_P(AdmissionRuleTest, RunIsCorrectOnlyWithTheRule) {
  EXPECT_FALSE(AdmissionRuleRun(std::nullopt, GetParam().spare_count).FindViolation(GetParam().scenario));
  EXPECT_TRUE(AdmissionRuleRun(GetParam().rule, GetParam().spare_count).FindViolation(GetParam().scenario));
}

using enum SafetyRule;

INSTANTIATE_TEST_SUITE_P(
    Rules, AdmissionRuleTest,
    testing::Values(
        AdmissionRuleCase{"UnprovenLogNeedsBothPeers", kUnprovenLogNeedsBothPeers,
                          &AdmissionRuleRun::LoseAWriteInAPowerCut},
        AdmissionRuleCase{"CrashNeedsVolatileWatermark", kCrashNeedsVolatileWatermark,
                          &AdmissionRuleRun::LoseAWriteInAContainer},
        AdmissionRuleCase{"StartNeedsWitness", kStartNeedsWitness, &AdmissionRuleRun::RollBackToAShutdown},
        AdmissionRuleCase{"WitnessStoresStart", kWitnessStoresStart,
                          &AdmissionRuleRun::RollBackBesideAnIsolatedWitness},
        AdmissionRuleCase{"LostVotesAreReplaced", kLostVotesAreReplaced,
                          &AdmissionRuleRun::LoseTheHolderAfterASiteWidePowerCut},
        AdmissionRuleCase{"LostMembershipVoteIsReplaced", kLostMembershipVoteIsReplaced,
                          &AdmissionRuleRun::LoseAVoteOnTheMembership},
        AdmissionRuleCase{"PeersRefuseEarlierBallots", kPeersRefuseEarlierBallots,
                          &AdmissionRuleRun::DeliverAnAcceptAfterThePowerCut},
        AdmissionRuleCase{"VotesShareRecovery", kVotesShareRecovery,
                          &AdmissionRuleRun::GatherRepliesAcrossALoss},
        AdmissionRuleCase{"PollsShareRecovery", kPollsShareRecovery, &AdmissionRuleRun::PollAcrossALoss},
        AdmissionRuleCase{"RecoveryPrecedesListing", kRecoveryPrecedesListing,
                          &AdmissionRuleRun::DeliverAMembershipAcceptAfterThePowerCut},
        AdmissionRuleCase{"UnwitnessedStartIsStored", kUnwitnessedStartIsStored,
                          &AdmissionRuleRun::RollBackBesideAnInformedWitness},
        AdmissionRuleCase{"UndetectedRollbackIsReported", kUndetectedRollbackIsReported,
                          &AdmissionRuleRun::RollBackBeforeTheHolderReturns},
        AdmissionRuleCase{"RetiredHolderReportsRollback", kUndetectedRollbackIsReported,
                          &AdmissionRuleRun::RollBackUntilTheHolderIsReplaced, 1},
        AdmissionRuleCase{"RetiredHolderIsAwaited", kRetiredHolderIsAwaited,
                          &AdmissionRuleRun::LoseAWriteOfARetiredHolder, 1},
        AdmissionRuleCase{"OpenFilesAreRestored", kOpenFilesAreRestored,
                          &AdmissionRuleRun::LoseTheReportOfAnOpenFile}),
    [](const testing::TestParamInfo<AdmissionRuleCase>& info) { return info.param.name; });

}  // namespace
}  // namespace mendfs::simulation_admission_rules_test
