// Rolling upgrades from feature level 0 to 1, and for each of their safety rules a schedule that needs it.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "tools/admin/upgrade.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_upgrade_test {
namespace {

using enum SafetyRule;
using testing::HasSubstr;

constexpr size_t kSpareIndex = 6;
constexpr FeatureLevels kFinalizedLevels{1, 1};

class UpgradeRun : public DirectedRun, public TestHooks {
 public:
  // Returns true if its outcome is correct.
  using Scenario = Task<bool> (UpgradeRun::*)();

  explicit UpgradeRun(std::optional<SafetyRule> disabled_rule = std::nullopt)
      : DirectedRun({.set_count = 2, .spare_count = 1, .initial_feature_level = 0}),
        disabled_rule_(disabled_rule) {
    test_hooks = this;
    UpgradeClient(client_);
    UpgradeClient(administrator_);
  }
  ~UpgradeRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  void CountBranch(std::string_view /*name*/) override {}

  bool Run(Scenario scenario) {
    bool is_correct = false;
    const auto run = [&]() -> Task<> { is_correct = co_await (this->*scenario)(); };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
    return is_correct;
  }

  Task<bool> CallAsOlderClient() {
    co_await UpgradeServers();
    EXPECT_TRUE(co_await HasQuorum(older_client_, 0));
    EXPECT_TRUE(co_await Finalize(/*is_forced=*/true));
    co_return !co_await HasQuorum(older_client_, 0);
  }

  // The client learns the level from server 1, as it would with a record in a new format.
  Task<bool> CallOlderServer() {
    co_await UpgradeServers(/*first_index=*/1);
    EXPECT_TRUE(co_await Finalize(/*is_forced=*/true));
    SimulatedClient& client = UpgradeClient(cluster_.AddClient("new client"));
    EXPECT_TRUE(co_await IsServedBy(client, 1));
    co_return !co_await IsServedBy(client, 0);
  }

  Task<bool> RollBackAfterFinalization() {
    co_await UpgradeServers();
    EXPECT_TRUE(co_await Finalize());
    co_await RestartServer(0, 0);
    co_await Sleep(5s);
    co_return !GetServer(0).IsRunning() && GetServer(0).GetExitError().value_or(Error{}).code == EPROTO;
  }

  Task<bool> CallServerThatMissedFinalization() {
    co_await UpgradeServers();
    for (const SimulatedServer& server : cluster_.servers) Partition(server.host, 0, 1);
    Partition(administrator_.host, 0, 1);
    EXPECT_TRUE(co_await Finalize(/*is_forced=*/true));
    SimulatedClient& client = UpgradeClient(cluster_.AddClient("new client"));
    EXPECT_TRUE(co_await IsServedBy(client, 1));
    const bool is_served = co_await IsServedBy(client, 0);
    EXPECT_EQ(GetServer(0).GetFeatureLevels(), FeatureLevels());
    co_return !is_served;
  }

  Task<bool> CutPowerAfterFinalization() {
    co_await UpgradeServers();
    EXPECT_TRUE(co_await Finalize());
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    // Their requests would tell the servers the level again.
    for (SimulatedClient* client : {&client_, &administrator_}) client->Restart(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(10s);
    co_return !co_await HasQuorum(older_client_, 0) && !co_await HasQuorum(older_client_, 1);
  }

  Task<bool> LoseASetDuringFinalization() {
    co_await UpgradeServers();
    const UpgradeStatus status = co_await FetchUpgradeStatus(administrator_.GetSession());
    for (const size_t index : {size_t{0}, size_t{1}, size_t{2}, kSpareIndex})
      Partition(GetServer(index).host, 3, 6);
    Partition(administrator_.host, 3, 6);
    EXPECT_TRUE(HasErrorCode(co_await FinalizeUpgrade(administrator_.GetSession(), status, false), EROFS));
    EXPECT_TRUE(co_await HasQuorum(older_client_, 1));
    co_return GetServer(0).GetFeatureLevels() == FeatureLevels{.required = 1};
  }

 protected:
  static SimulatedClient& UpgradeClient(SimulatedClient& client) {
    client.max_feature_level = 1;
    client.Restart(CrashType::kProcess);
    return client;
  }

  Task<> RestartServer(size_t server_index, FeatureLevel max_level) {
    co_await GetServer(server_index).ShutDown();
    GetServer(server_index).max_feature_level = max_level;
    GetServer(server_index).Start();
  }

  Task<> UpgradeServers(size_t first_index = 0) {
    for (size_t index = first_index; index < cluster_.servers.size(); ++index) {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await RestartServer(index, 1);
    }
    co_await Sleep(1s);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  // Each call is a new process.
  Task<UpgradeStatus> FetchStatus() { return FetchUpgradeStatus(UpgradeClient(administrator_).GetSession()); }

  Task<Result<>> Finalize(bool is_forced = false) {
    const UpgradeStatus status = co_await FetchStatus();
    co_return co_await FinalizeUpgrade(administrator_.GetSession(), status, is_forced);
  }

  static Task<bool> HasQuorum(SimulatedClient& client, size_t set_index) {
    Call call(client.GetSession().cluster.GetSet(set_index), PingRequest{});
    co_return co_await call.GatherQuorum({});
  }

  static Task<bool> IsServedBy(SimulatedClient& client, size_t replica_index) {
    co_return (co_await CallReplica(client.GetSession().cluster.GetSet(0), replica_index, PingRequest{},
                                    client.host.GetTime() + 1s))
        .has_value();
  }

  // Separates `host` from the servers in [begin_index, end_index).
  void Partition(const SimulatedHost& host, size_t begin_index, size_t end_index) {
    for (size_t index = begin_index; index < end_index; ++index) {
      cluster_.fabric.Block(host, GetServer(index).host);
      cluster_.fabric.Block(GetServer(index).host, host);
    }
  }

  std::optional<SafetyRule> disabled_rule_;
  SimulatedClient& administrator_ = cluster_.AddClient("administrator", Role::kAdmin);
  SimulatedClient& older_client_ = cluster_.AddClient("older client");
};

struct RuleCase {
  const char* name;
  SafetyRule rule;
  UpgradeRun::Scenario scenario;
};

class UpgradeRuleTest : public testing::TestWithParam<RuleCase> {};

TEST_P(UpgradeRuleTest, HoldsWithTheRule) { EXPECT_TRUE(UpgradeRun().Run(GetParam().scenario)); }

TEST_P(UpgradeRuleTest, DetectsItsRemoval) {
  EXPECT_FALSE(UpgradeRun(GetParam().rule).Run(GetParam().scenario));
}

INSTANTIATE_TEST_SUITE_P(
    Rules, UpgradeRuleTest,
    testing::Values(
        RuleCase{"OutdatedCallerIsRefused", kOutdatedCallerIsRefused, &UpgradeRun::CallAsOlderClient},
        RuleCase{"OutdatedServerRefuses", kOutdatedServerRefuses, &UpgradeRun::CallOlderServer},
        RuleCase{"RepliesSpreadFeatureLevels", kRepliesSpreadFeatureLevels, &UpgradeRun::CallOlderServer},
        RuleCase{"OutdatedProgramRefusesStore", kOutdatedProgramRefusesStore,
                 &UpgradeRun::RollBackAfterFinalization},
        RuleCase{"NewFormatsNeedRequiredLevel", kNewFormatsNeedRequiredLevel,
                 &UpgradeRun::CallServerThatMissedFinalization},
        RuleCase{"FeatureLevelsAreStored", kFeatureLevelsAreStored, &UpgradeRun::CutPowerAfterFinalization},
        RuleCase{"FinalizationHasTwoPhases", kFinalizationHasTwoPhases,
                 &UpgradeRun::LoseASetDuringFinalization}),
    [](const testing::TestParamInfo<RuleCase>& info) { return info.param.name; });

class SimulatedUpgradeTest : public testing::Test, public UpgradeRun {
 protected:
  Task<const RecordedOperation*> PublishAsOlderClient(std::string name) {
    return Record(older_client_,
                  {.type = OperationType::kPublish, .location = {kRootId, name}, .bytes = name});
  }
};

TEST_F(SimulatedUpgradeTest, ListsOlderProgramsAndRollsBackUntilFinalization) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_THAT((co_await Finalize(/*is_forced=*/true)).error().message,
                HasSubstr("these sets lack them: 0, 1"));
    co_await UpgradeServers();
    co_await RestartServer(4, 0);
    co_await RestartServer(kSpareIndex, 0);
    EXPECT_EQ((co_await PublishAsOlderClient("first"))->error_code, 0);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));

    UpgradeStatus status = co_await FetchStatus();
    EXPECT_THAT(status.older_servers,
                testing::ElementsAre(testing::Field(&ServerReport::server_index, 4),
                                     testing::Field(&ServerReport::server_index, kSpareIndex)));
    EXPECT_THAT(status.older_clients,
                testing::ElementsAre(testing::Field(&ProgramInfo::host_name, "older client")));
    EXPECT_THAT((co_await Finalize()).error().message, HasSubstr("3 of the programs"));
    EXPECT_EQ((co_await PublishAsOlderClient("second"))->error_code, 0);

    co_await UpgradeServers(/*first_index=*/4);
    UpgradeClient(older_client_);
    co_await GetServer(kSpareIndex).ShutDown();
    EXPECT_THAT((co_await Finalize()).error().message, HasSubstr("1 of the programs"));
    GetServer(kSpareIndex).Start();
    co_await Sleep(1s);
    EXPECT_FALSE(client_.GetSession().cluster.IsFeatureLevelUsable(1));
    EXPECT_TRUE(co_await Finalize());
    for (const SimulatedServer& server : cluster_.servers)
      EXPECT_EQ(server.GetFeatureLevels(), kFinalizedLevels);
    EXPECT_TRUE((co_await FetchStatus()).is_finalized);
    EXPECT_EQ((co_await PublishAsOlderClient("third"))->error_code, 0);
    EXPECT_TRUE(older_client_.GetSession().cluster.IsFeatureLevelUsable(1));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedUpgradeTest, AnOlderClientFailsAtOnceWithTheCause) {
  const auto scenario = [&]() -> Task<> {
    co_await UpgradeServers();
    EXPECT_EQ((co_await PublishAsOlderClient("first"))->error_code, 0);
    EXPECT_TRUE(co_await Finalize(/*is_forced=*/true));
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_NE((co_await PublishAsOlderClient("second"))->error_code, 0);
    EXPECT_LT(client_.host.GetTime() - start_time, Timing().quorum_timeout);
    EXPECT_THAT(older_client_.GetSession().cluster.GetSet(0).MakeNoQuorumError().value().message,
                HasSubstr("the cluster requires feature level 1, and this program (mendfs "));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedUpgradeTest, RebuiltServersAndSparesLearnTheLevelWithoutAnOperator) {
  const auto scenario = [&]() -> Task<> {
    co_await UpgradeServers();
    EXPECT_TRUE(co_await Finalize());
    for (const size_t index : {size_t{0}, kSpareIndex}) {
      GetServer(index).Crash(CrashType::kProcess);
      GetServer(index).disk.Wipe();
      GetServer(index).Start();
    }
    for (const TimePoint end = client_.host.GetTime() + 10s; client_.host.GetTime() < end;
         co_await Sleep(1ms))
      EXPECT_FALSE(co_await IsServedBy(older_client_, 0));
    EXPECT_EQ(GetServer(0).GetFeatureLevels(), kFinalizedLevels);
    EXPECT_EQ(GetServer(kSpareIndex).GetFeatureLevels(), kFinalizedLevels);
    EXPECT_TRUE(co_await IsServedBy(UpgradeClient(older_client_), 0));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedUpgradeTest, ALockedOutServerCatchesUpAfterItsUpgrade) {
  const auto scenario = [&]() -> Task<> {
    co_await UpgradeServers(/*first_index=*/1);
    EXPECT_TRUE(co_await Finalize(/*is_forced=*/true));
    for (int index = 0; index < 10; ++index) co_await MakeFile({kRootId, std::to_string(index)}, "content");
    EXPECT_THAT((co_await GetServerStatuses(client_.GetSession()))[0].status.error().message,
                HasSubstr("and the server (mendfs "));
    co_await RestartServer(0, 1);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ(GetServer(0).GetFeatureLevels(), kFinalizedLevels);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_upgrade_test
