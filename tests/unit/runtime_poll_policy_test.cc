#include <gtest/gtest.h>

#include "runtime/poll_policy.h"

namespace mendfs::runtime_poll_policy_test {
namespace {

// Returns the end of the last turn.
TimePoint RunTurns(PollPolicy& policy, Duration idle_time, Duration busy_time) {
  TimePoint now = TimePoint() + 1h;
  for (int turn = 0; turn < 1000; ++turn) {
    policy.RecordTurn(now + idle_time, now + idle_time + busy_time);
    now += idle_time + busy_time;
  }
  return now;
}

TEST(PollPolicyTest, PollsBrieflyBetweenFrequentShortTurns) {
  PollPolicy policy;
  const TimePoint now = RunTurns(policy, 200us, 20us);
  EXPECT_TRUE(policy.ShouldPoll(now));
  EXPECT_FALSE(policy.ShouldPoll(now + 1ms));
}

TEST(PollPolicyTest, SleepsWhenDisabled) {
  PollPolicy policy;
  policy.Disable();
  EXPECT_FALSE(policy.ShouldPoll(RunTurns(policy, 200us, 20us)));
}

TEST(PollPolicyTest, SleepsWhenNearlyIdle) {
  PollPolicy policy;
  EXPECT_FALSE(policy.ShouldPoll(RunTurns(policy, 100ms, 20us)));
}

TEST(PollPolicyTest, SleepsWhenWorkingInBatches) {
  PollPolicy policy;
  EXPECT_FALSE(policy.ShouldPoll(RunTurns(policy, 200us, 1ms)));
}

TEST(PollPolicyTest, SleepsWhenAnotherThreadNeedsTheProcessor) {
  PollPolicy policy;
  const TimePoint now = RunTurns(policy, 200us, 20us);
  policy.RecordYield(now, 3ms);
  EXPECT_FALSE(policy.ShouldPoll(now));
}

}  // namespace
}  // namespace mendfs::runtime_poll_policy_test
