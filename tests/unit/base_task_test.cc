// Tasks, their cancellation, the scheduler and task groups.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "base/task_group.h"

namespace mendfs::base_task_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class TaskTest : public ::testing::Test, public Scheduler {
 public:
  TimePoint GetTime() const override { return now; }
  WallTime GetWallTime() const override { return 0; }
  uint64_t DrawRandom() override { return 0; }

  void RunUntilIdle() {
    while (GetNextDeadline() != kNoDeadline) {
      now = std::max(now, GetNextDeadline());
      RunReadyTasks();
      RunBackgroundStep();
    }
  }

  Task<Result<>> RecordAfterSleep(Duration delay, int event, int error_code = 0) {
    co_await Sleep(delay);
    events.push_back(event);
    co_return MakeResult(error_code);
  }

  Task<> WorkInBackground(Duration duration, int event, TaskPriority priority = TaskPriority::kRepair) {
    co_await SwitchPriority(priority);
    now += duration;
    events.push_back(event);
  }

  // Records `event` if notified and its negation on timeout.
  Task<> RecordAfterSignal(int event, TimePoint deadline = kNoDeadline) {
    const bool is_notified = co_await signal.Wait(deadline);
    events.push_back(is_notified ? event : -event);
  }

  TimePoint now;
  std::vector<int> events;
  Signal signal{*this};
  TaskScope scope;
};

Task<int> CountDown(int depth) { co_return depth == 0 ? 0 : 1 + co_await CountDown(depth - 1); }

TEST_F(TaskTest, ReturnsValuesThroughNestedTasks) {
  const auto run = [this]() -> Task<> { events.push_back(co_await CountDown(1000)); };
  scope.Spawn(run());
  EXPECT_THAT(events, ElementsAre(1000));
  EXPECT_TRUE(scope.IsEmpty());
}

TEST_F(TaskTest, DoesNotStartUntilAwaited) {
  const Task<Result<>> task = RecordAfterSleep(0s, 1);
  RunUntilIdle();
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(TaskTest, CancellationDestroysNestedFramesAndTimers) {
  const auto resource = std::make_shared<int>();
  const auto run = [&]() -> Task<> {
    const std::vector references = {resource};
    EXPECT_TRUE(co_await RecordAfterSleep(1s, 1));
  };
  scope.Spawn(run());
  EXPECT_EQ(resource.use_count(), 2);
  scope.CancelAll();
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(GetNextDeadline(), kNoDeadline);
}

TEST_F(TaskTest, CancellationRemovesATaskThatIsAlreadyReady) {
  scope.Spawn(RecordAfterSignal(1));
  signal.NotifyAll();
  scope.CancelAll();
  RunUntilIdle();
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(TaskTest, TimersExpireByDeadlineAndThenByInsertionOrder) {
  scope.Spawn(RecordAfterSleep(2s, 3));
  scope.Spawn(RecordAfterSleep(1s, 1));
  scope.Spawn(RecordAfterSleep(1s, 2));
  EXPECT_EQ(GetNextDeadline(), now + 1s);
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
}

TEST_F(TaskTest, YieldResumesInTheNextTurn) {
  const auto run = [this]() -> Task<> {
    for (int turn = 0; turn < 3; ++turn) {
      co_await Yield();
      events.push_back(turn);
    }
  };
  scope.Spawn(run());
  RunReadyTasks();
  EXPECT_THAT(events, ElementsAre(0));
  scope.CancelAll();
}

TEST_F(TaskTest, ChildOfBackgroundTaskRunsAfterForegroundTasks) {
  const auto run = [this]() -> Task<> {
    co_await SwitchPriority(TaskPriority::kRepair);
    scope.Spawn(RecordAfterSleep(1s, 1));
  };
  scope.Spawn(run());
  RunBackgroundStep();
  scope.Spawn(RecordAfterSleep(1s, 2));
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(2, 1));
}

TEST_F(TaskTest, LongBackgroundStepShortensTheNextSteps) {
  SetStepLimits({.step = 1ms});
  scope.Spawn(WorkInBackground(3500us, 1));
  scope.Spawn(WorkInBackground(1ms, 2));
  for (int turn = 0; turn < 3; ++turn) RunBackgroundStep();
  EXPECT_THAT(events, ElementsAre(1));
  RunBackgroundStep();
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(TaskTest, BackgroundStepGrowsWithForegroundTime) {
  SetStepLimits({.step = 1ms, .min_time_ratio = 0.5});
  for (int event = 1; event <= 5; ++event) scope.Spawn(WorkInBackground(1ms, event));
  RunBackgroundStep();
  EXPECT_THAT(events, ElementsAre(1));
  now += 6ms;
  RunBackgroundStep();
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 4));
}

TEST_F(TaskTest, BackgroundStepShrinksWhileTurnsExceedTheirTarget) {
  SetStepLimits({.step = 400us, .target_turn = 1200us, .min_time_ratio = 0.05});
  for (int event = 0; event < 10000; ++event) scope.Spawn(WorkInBackground(10us, event));
  const auto measure_step = [this](Duration foreground_time) {
    TimePoint start_time;
    for (int turn = 0; turn < 60; ++turn) {
      start_time = now += foreground_time;
      RunBackgroundStep();
    }
    return std::chrono::duration<double, std::micro>(now - start_time).count();
  };
  EXPECT_NEAR(measure_step(500us), 400, 10);
  EXPECT_NEAR(measure_step(1000us), 200, 10);
  EXPECT_NEAR(measure_step(2000us), 100, 10);
  EXPECT_NEAR(measure_step(0us), 400, 10);
}

TEST_F(TaskTest, CleanupDoesNotInheritTheStepOfRepair) {
  SetStepLimits({.step = 400us, .cleanup_target_turn = 100us, .repair_weight = 1000});
  for (int event = 0; event < 1000; ++event)
    scope.Spawn(WorkInBackground(10us, event, TaskPriority::kCleanup));
  for (int event = 0; event < 60; ++event) scope.Spawn(WorkInBackground(10us, event));
  const auto measure_step = [this] {
    const TimePoint start_time = now;
    RunBackgroundStep();
    return now - start_time;
  };
  EXPECT_EQ(measure_step(), 400us);
  EXPECT_EQ(measure_step(), 210us);  // One task of cleanup ran among the 60 of repair.
  EXPECT_EQ(measure_step(), 100us);
}

TEST_F(TaskTest, CleanupGetsQuarterOfBackgroundTime) {
  for (int event = 1; event <= 4; ++event) scope.Spawn(WorkInBackground(1ms, event, TaskPriority::kCleanup));
  for (int event = 5; event <= 6; ++event) scope.Spawn(WorkInBackground(9ms, event));
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(5, 1, 2, 3, 6, 4));
}

TEST_F(TaskTest, RepairWeightSetsTheShareOfCleanup) {
  SetStepLimits({.repair_weight = 9});
  for (int event = 1; event <= 2; ++event) scope.Spawn(WorkInBackground(1ms, event, TaskPriority::kCleanup));
  for (int event = 3; event <= 4; ++event) scope.Spawn(WorkInBackground(9ms, event));
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(3, 1, 4, 2));
}

TEST_F(TaskTest, SignalQueuesWaitersInOrderAndReportsTimeouts) {
  scope.Spawn(RecordAfterSignal(1, now + 1s));
  scope.Spawn(RecordAfterSignal(2, now + 1s));
  signal.NotifyOne();
  EXPECT_THAT(events, IsEmpty());
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(1, -2));
}

TEST_F(TaskTest, GroupJoinsAllChildrenAndReturnsTheFirstErrorOnce) {
  const auto run = [this]() -> Task<> {
    TaskGroup group(*this);
    group.Spawn(RecordAfterSleep(2s, 2, EIO));
    group.Spawn(RecordAfterSleep(1s, 1, ENOENT));
    group.Spawn(RecordAfterSleep(3s, 3));
    EXPECT_TRUE(HasErrorCode(co_await group.Join(), ENOENT));
    events.push_back(4);
    EXPECT_TRUE(co_await group.Join());
  };
  scope.Spawn(run());
  RunUntilIdle();
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 4));
}

TEST_F(TaskTest, GroupBoundsConcurrency) {
  const auto run = [this]() -> Task<> {
    TaskGroup group(*this);
    for (int index = 0; index < 6; ++index) {
      co_await group.WaitUntilBelow(2);
      group.Spawn(RecordAfterSleep(1s, index));
    }
    EXPECT_TRUE(co_await group.Join());
  };
  scope.Spawn(run());
  RunUntilIdle();
  EXPECT_EQ(events.size(), 6);
  EXPECT_EQ(now, TimePoint(3s));
}

TEST_F(TaskTest, GroupDestructionCancelsChildren) {
  TaskGroup(*this).Spawn(RecordAfterSleep(1s, 1));
  RunUntilIdle();
  EXPECT_THAT(events, IsEmpty());
}

}  // namespace
}  // namespace mendfs::base_task_test
