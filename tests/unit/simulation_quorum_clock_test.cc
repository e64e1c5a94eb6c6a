// The time of an outage does not count towards the timeouts that end a silent client's open files.
#include <gtest/gtest.h>

#include "client/operations.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_quorum_clock_test {
namespace {

// The parameter disables the rule.
class OutageTimerTest : public testing::TestWithParam<bool>, public DirectedRun {
 protected:
  // Cuts the links from `host` to all other servers, or restores them.
  void SetIsolated(SimulatedHost& host, bool is_isolated) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      SimulatedHost& server = GetServer(index).host;
      if (&server == &host) continue;
      is_isolated ? cluster_.fabric.Block(host, server) : cluster_.fabric.Unblock(host, server);
    }
  }

  void SetServersIsolated(bool is_isolated) {
    for (size_t index = 0; index < kReplicaCount; ++index) SetIsolated(GetServer(index).host, is_isolated);
  }

  DisabledRule hooks_;
  SimulatedClient& holder_ = cluster_.AddClient("holder");
};

TEST_P(OutageTimerTest, OpenUnlinkedFileSurvivesALongOutage) {
  if (GetParam()) hooks_.rule = SafetyRule::kTimersStopWithoutQuorum;
  const auto scenario = [&]() -> Task<> {
    Session& session = holder_.GetSession();
    const Timing& timing = session.cluster.timing;
    const Location location{kRootId, "frame"};
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const FileId file_id = (co_await Create(session, {}, location, {.mode = S_IFREG | 0644})).value().file_id;
    EXPECT_TRUE(co_await Write(session, {}, file_id, 0, Buffer::Copy("content")));
    const auto handle = session.KeepOpen(file_id);
    co_await Sleep(5s);
    EXPECT_TRUE(co_await Unlink(session, {}, location));
    co_await Sleep(5s);
    SetIsolated(holder_.host, true);
    SetServersIsolated(true);
    co_await Sleep(2 * timing.GetSilenceLimit() + 2 * timing.orphan_lifetime);
    SetServersIsolated(false);
    co_await Sleep(timing.silent_client_lifetime / 2);
    SetIsolated(holder_.host, false);
    co_await Sleep(5s);
    const Result<Buffer> bytes = co_await Read(session, file_id, 0, 100);
    EXPECT_EQ(HasErrorCode(bytes, ESTALE), GetParam());
    EXPECT_EQ(bytes && bytes->GetView() == "content", !GetParam());
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

INSTANTIATE_TEST_SUITE_P(RuleDisabled, OutageTimerTest, testing::Bool());

}  // namespace
}  // namespace mendfs::simulation_quorum_clock_test
