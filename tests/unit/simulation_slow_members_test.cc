// Slow and flapping members: what `status` says, when a spare takes over, and the rules that prevent that.
#include <gmock/gmock.h>

#include "tools/admin/health.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_slow_members_test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kReplaceAfter = 30s;
constexpr CpuCosts kServerCosts{.message = 400us, .request = 2ms};
// Such a server still answers its peers in time.
constexpr CpuCosts kLaggingCosts{.message = 400us, .request = 15ms};

CpuCosts ScaleCosts(int factor) { return {kServerCosts.message * factor, kServerCosts.request * factor}; }

class SlowMemberTest : public SimulatedOverloadTest {
 protected:
  explicit SlowMemberTest(size_t set_count = 1)
      : SimulatedOverloadTest(set_count, /*spare_count=*/1, {.replace_after = kReplaceAfter}) {}

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  size_t CountReplacements() { return branch_counts_["standby joins a set"]; }
  Task<HealSummary> FetchSummary() { co_return (co_await FetchHealSummary(client_.GetSession())).value(); }

  // Saturates the servers.
  Task<> StartLoad(size_t task_count = 80) {
    co_await StartFarm({.client_count = 20, .server_costs = kServerCosts});
    for (size_t index = 0; index < task_count; ++index)
      load_.Spawn(PublishUntil(*clients_[index % clients_.size()], 1h));
  }

  Task<> StartModerateLoad() {
    co_await StartFarm({.client_count = 10, .server_costs = kServerCosts});
    const size_t set_count = cluster_.servers.size() / kReplicaCount;
    load_.Spawn(OfferLoad(/*rate=*/20.0 * static_cast<double>(set_count), 10min));
  }

  Task<> PublishKeptFile(int index, size_t byte_count) {
    co_await Execute(client_, {.type = OperationType::kPublish,
                               .location = {kRootId, fmt::format("kept{}", index)},
                               .bytes = std::string(byte_count, 'x')});
  }

  Task<> Restart(size_t server_index, Duration downtime) {
    GetServer(server_index).Crash(CrashType::kProcess);
    co_await Sleep(downtime);
    GetServer(server_index).Start();
  }

  Task<> Flap(size_t server_index, int restart_count) {
    for (int index = 0; index < restart_count; ++index) {
      co_await Restart(server_index, 8s);
      co_await Sleep(4s);
    }
  }

  Task<> WaitForReplacement(Duration timeout) {
    for (const Duration end_time = GetTime() + timeout; CountReplacements() == 0 && GetTime() < end_time;)
      co_await Sleep(1s);
  }

  std::optional<SafetyRule> disabled_rule_;
  TaskScope load_;
};

class SlowdownTest : public SlowMemberTest, public testing::WithParamInterface<int> {};

TEST_P(SlowdownTest, SpareReplacesAMemberThatCannotCatchUpUnderLoad) {
  const auto scenario = [&]() -> Task<> {
    co_await StartLoad();
    GetServer(0).host.cpu_costs = ScaleCosts(GetParam());
    co_await Sleep(2s);
    co_await Restart(0, 10s);
    co_await Sleep(kReplaceAfter - 13s);
    EXPECT_EQ(CountReplacements(), 0);
    co_await WaitForReplacement(2 * kReplaceAfter);
    EXPECT_EQ(CountReplacements(), 1);
    if (HasFailure()) co_return;
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ((co_await FetchSummary()).servers[0].server_index, 3);
    EXPECT_EQ(CountReplacements(), 1);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(Factors, SlowdownTest, testing::Values(10, 100));

TEST_F(SlowMemberTest, SpareReplacesAVotingMemberWhoseBacklogGrows) {
  const auto scenario = [&]() -> Task<> {
    co_await StartModerateLoad();
    GetServer(0).host.cpu_costs = kLaggingCosts;
    co_await Sleep(kReplaceAfter - 5s);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).problems, Contains(HasSubstr("server 0 is slow")));
    co_await Sleep(4s);
    EXPECT_EQ(CountReplacements(), 0);
    co_await WaitForReplacement(kReplaceAfter);
    EXPECT_EQ(CountReplacements(), 1);
    if (HasFailure()) co_return;
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const HealSummary summary = co_await FetchSummary();
    EXPECT_EQ(summary.servers[0].server_index, 3);
    EXPECT_EQ(summary.servers[0].status.value().membership.members[0].cause, JoinCause::kLag);
  };
  RunScenario(scenario());
}

TEST_F(SlowMemberTest, StatusNamesASlowMemberThatKeepsUpAndNoSpareReplacesIt) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    const auto throttle = [&]() -> Task<> {
      for (const Duration end_time = GetTime() + 2 * kReplaceAfter; GetTime() < end_time;
           co_await Sleep(10ms)) {
        GetServer(1).host.SetFrozen(true);
        co_await Sleep(90ms);
        GetServer(1).host.SetFrozen(false);
      }
    };
    load_.Spawn(throttle());
    co_await OfferLoad(/*rate=*/10, 15s);
    const Assessment assessment = AssessHealth(co_await FetchSummary());
    EXPECT_EQ(assessment.health, Health::kDegraded);
    EXPECT_THAT(assessment.problems, testing::ElementsAre(HasSubstr("server 1 is slow")));
    co_await OfferLoad(/*rate=*/10, 2 * kReplaceAfter);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).problems, IsEmpty());
  };
  RunScenario(scenario());
  EXPECT_EQ(CountReplacements(), 0);
}

TEST_F(SlowMemberTest, OverloadNamesNoMemberAndStartsNoRebuild) {
  const auto scenario = [&]() -> Task<> {
    co_await StartLoad(/*task_count=*/400);
    co_await Restart(0, 10s);
    for (int index = 0; index < 9; ++index) {
      co_await Sleep(kReplaceAfter / 3);
      EXPECT_THAT(AssessHealth(co_await FetchSummary()).problems,
                  testing::Not(Contains(HasSubstr("is slow"))));
    }
  };
  RunScenario(scenario());
  EXPECT_EQ(CountReplacements(), 0);
}

TEST_F(SlowMemberTest, StatusNamesAFlappingMemberUntilItIsStable) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    co_await Flap(2, 2);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).notes, IsEmpty());
    co_await Flap(2, 1);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).notes,
                testing::ElementsAre(HasSubstr("server 2 is flapping: it has stopped voting 3 times")));
    co_await Sleep(kReplaceAfter / 3);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).notes, IsEmpty());
    co_await Flap(2, 3);
  };
  RunScenario(scenario());
  EXPECT_EQ(CountReplacements(), 0);
}

// Each test runs with its rule, and without it, which must change the number of replacements.
class SlowMemberRuleTest : public SlowMemberTest, public testing::WithParamInterface<bool> {
 protected:
  using SlowMemberTest::SlowMemberTest;

  void ExpectReplacementCount(SafetyRule rule, size_t expected_count, Task<> scenario) {
    if (!GetParam()) disabled_rule_ = rule;
    RunScenario(std::move(scenario));
    EXPECT_EQ(CountReplacements() == expected_count, GetParam()) << CountReplacements() << " replacements";
  }
};

TEST_P(SlowMemberRuleTest, AbsencesAddUp) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    co_await Flap(0, 7);
  };
  ExpectReplacementCount(SafetyRule::kAbsencesAddUp, 1, scenario());
}

TEST_P(SlowMemberRuleTest, FlappingMemberStaysRetired) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    for (int index = 0; index < 40; ++index) {
      co_await PublishKeptFile(index, 256U << 10U);
    }
    cluster_.fabric.GetLink(GetServer(3).host).receive_bytes_per_second = 200'000;
    co_await Flap(0, 7);
    co_await Sleep(10s);
  };
  ExpectReplacementCount(SafetyRule::kFlappingMemberStaysRetired, 1, scenario());
}

TEST_P(SlowMemberRuleTest, FlappingNeedsStablePeers) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    for (int index = 0; index < 14; ++index) {
      co_await Restart(0, 4s);
      co_await Sleep(2s);
      co_await Restart(1, 3s);
      co_await Sleep(2s);
    }
  };
  ExpectReplacementCount(SafetyRule::kFlappingNeedsStablePeers, 0, scenario());
}

TEST_P(SlowMemberRuleTest, ReplacementNeedsGrowingBacklog) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 4});
    GetServer(0).Crash(CrashType::kProcess);
    for (int index = 0; index < 400; ++index) {
      co_await PublishKeptFile(index, 64U << 10U);
    }
    cluster_.fabric.GetLink(GetServer(0).host).receive_bytes_per_second = 300'000;
    GetServer(0).host.cpu_costs = {.message = 15ms, .request = 10ms};
    GetServer(0).Start();
    co_await Sleep(2 * kReplaceAfter);
  };
  ExpectReplacementCount(SafetyRule::kReplacementNeedsGrowingBacklog, 0, scenario());
}

// The member is as fast as its peers, but repair cannot keep up on their overloaded links.
TEST_P(SlowMemberRuleTest, ReplacementNeedsSlowMember) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    cluster_.fabric.Block(client_.host, GetServer(0).host);
    for (SimulatedServer& server : cluster_.servers)
      cluster_.fabric.GetLink(server.host).send_bytes_per_second = 100'000;
    for (int index = 0; index < 150; ++index) {
      load_.Spawn(PublishKeptFile(index, 256U << 10U));
      co_await Sleep(500ms);
    }
  };
  ExpectReplacementCount(SafetyRule::kReplacementNeedsSlowMember, 0, scenario());
}

TEST_P(SlowMemberRuleTest, ReplacementNeedsCurrentPeers) {
  const auto scenario = [&]() -> Task<> {
    co_await StartModerateLoad();
    GetServer(0).host.cpu_costs = kLaggingCosts;
    cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
    cluster_.fabric.Block(GetServer(2).host, GetServer(1).host);
    co_await WaitForReplacement(3 * kReplaceAfter);
  };
  ExpectReplacementCount(SafetyRule::kReplacementNeedsCurrentPeers, 0, scenario());
}

class FourSetsRuleTest : public SlowMemberRuleTest {
 protected:
  FourSetsRuleTest() : SlowMemberRuleTest(/*set_count=*/4) {}
};

TEST_P(FourSetsRuleTest, SlowMembersAreLimited) {
  const auto scenario = [&]() -> Task<> {
    co_await StartModerateLoad();
    for (size_t index = 0; index < 4; ++index)
      GetServer(index * kReplicaCount).host.cpu_costs = kLaggingCosts;
    co_await WaitForReplacement(2 * kReplaceAfter);
  };
  ExpectReplacementCount(SafetyRule::kUnstableMembersAreLimited, 0, scenario());
}

TEST_P(FourSetsRuleTest, FlappingMembersAreLimited) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm({.client_count = 1});
    for (size_t index = 0; index < 4; ++index) {
      load_.Spawn(Flap(index * kReplicaCount, 7));
      co_await Sleep(3s);
    }
    co_await WaitForReplacement(3 * kReplaceAfter);
  };
  ExpectReplacementCount(SafetyRule::kUnstableMembersAreLimited, 0, scenario());
}

std::string GetCaseName(const testing::TestParamInfo<bool>& info) {
  return info.param ? "IsCorrectWithTheRule" : "DetectsItsRemoval";
}

INSTANTIATE_TEST_SUITE_P(Rules, SlowMemberRuleTest, testing::Bool(), GetCaseName);
INSTANTIATE_TEST_SUITE_P(Rules, FourSetsRuleTest, testing::Bool(), GetCaseName);

}  // namespace
}  // namespace mendfs::simulation_slow_members_test
