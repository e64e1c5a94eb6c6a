// The timeout that the retry loops of one call share, in exact time.
#include "rpc/retry.h"
#include "simulation_fixture.h"
#include "unit/known_issues.h"

namespace mendfs::simulation_retry_test {
namespace {

constexpr Timing kTiming;

class SimulatedRetryTest : public testing::Test, public DirectedRun {
 protected:
  ClusterClient& GetCluster() { return client_.GetSession().cluster; }

  // Each attempt of a loop is a whole loop of the next level, and the innermost one fails for `failure_time`.
  Task<Result<>> RunLoops(int depth, Duration failure_time) {
    const TimePoint end_time = client_.host.GetTime() + failure_time;
    co_return co_await RetryWhile(GetCluster(), EAGAIN, [&]() -> Task<Result<>> {
      if (depth > 1) {
        CO_RETURN_IF_ERROR(co_await RunLoops(depth - 1, failure_time));
        co_return MakeError(EAGAIN);
      }
      co_await Sleep(100ms);
      co_return MakeResult(client_.host.GetTime() < end_time ? EAGAIN : 0);
    });
  }
};

TEST_F(SimulatedRetryTest, NestedLoopsShareOneTimeout) {
  const auto scenario = [&]() -> Task<> {
    for (const Duration failure_time : {Duration(1s), Duration(15s), Duration(1h)}) {
      const CallContext call(GetCluster().tracer.calls);
      const TimePoint start_time = client_.host.GetTime();
      EXPECT_TRUE(HasErrorCode(co_await RunLoops(4, failure_time), EBUSY));
      EXPECT_GE(client_.host.GetTime() - start_time, kTiming.operation_timeout);
      EXPECT_LE(client_.host.GetTime() - start_time, kTiming.operation_timeout + 2 * kTiming.round_timeout);
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRetryTest, LoopsAfterATimeoutGetOneRoundEach) {
  const auto scenario = [&]() -> Task<> {
    const CallContext call(GetCluster().tracer.calls);
    EXPECT_TRUE(HasErrorCode(co_await RunLoops(1, 1h), EBUSY));
    for (int step = 0; step < 2; ++step) {
      const TimePoint start_time = client_.host.GetTime();
      EXPECT_TRUE(HasErrorCode(co_await RunLoops(1, 1h), EBUSY));
      EXPECT_GE(client_.host.GetTime() - start_time, kTiming.round_timeout);
      EXPECT_LT(client_.host.GetTime() - start_time, 2 * kTiming.round_timeout);
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRetryTest, KnownIssueStepsAfterATimeoutAddNoDelay) {
  const auto scenario = [&]() -> Task<> {
    const CallContext call(GetCluster().tracer.calls);
    const TimePoint start_time = client_.host.GetTime();
    for (int step = 0; step < 3; ++step) EXPECT_TRUE(HasErrorCode(co_await RunLoops(1, 1h), EBUSY));
    const Duration duration = client_.host.GetTime() - start_time;
    ExpectBrokenPromise(duration <= kTiming.operation_timeout + kTiming.round_timeout,
                        fmt::format("the call took {} ms", duration / 1ms));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedRetryTest, KnownIssuePauseUnderOverloadEndsWithTheOverload) {
  const auto scenario = [&]() -> Task<> {
    Retry retry(GetCluster());
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(co_await retry.BackOff());
    GetCluster().peak_delay.Record(kTiming.server_settle_delay);
    TaskScope pauses;
    for (int count = 0; count < 20; ++count) pauses.Spawn(retry.ShedLoad());
    while (GetCluster().peak_delay.Get() > Duration()) co_await Sleep(1s);
    co_await Sleep(1s);
    ExpectBrokenPromise(pauses.IsEmpty(), "a call still pauses after the overload");
  };
  ExpectCorrectRun(scenario());
}

class OverloadPauseTest : public SimulatedRetryTest {
 protected:
  Task<> StartPauses(Retry& retry, TaskScope& pauses) {
    co_await Sleep(2s);
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(co_await retry.BackOff());
    GetCluster().peak_delay.Record(kTiming.server_settle_delay);
    for (int count = 0; count < 20; ++count) pauses.Spawn(retry.ShedLoad());
    co_await Sleep(1s);
    EXPECT_FALSE(pauses.IsEmpty());
  }

  Task<> ExpectPausesEndInOutage(bool is_interrupted, Duration timeout) {
    CallContext call(GetCluster().tracer.calls);
    call.is_interrupted = [is_interrupted] { return is_interrupted; };
    Retry retry(GetCluster());
    TaskScope pauses;
    co_await StartPauses(retry, pauses);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(timeout);
    EXPECT_TRUE(pauses.IsEmpty());
    for (const size_t index : {0, 1}) GetServer(index).Start();
  }
};

TEST_F(OverloadPauseTest, PauseEndsInAnOutage) {
  ExpectCorrectRun(ExpectPausesEndInOutage(/*is_interrupted=*/false, kTiming.quorum_timeout + 500ms));
}

TEST_F(OverloadPauseTest, InterruptEndsAPauseInAnOutage) {
  ExpectCorrectRun(ExpectPausesEndInOutage(/*is_interrupted=*/true, 500ms));
}

TEST_F(SimulatedRetryTest, ACallWhoseStepsSucceedHasNoTimeout) {
  const auto scenario = [&]() -> Task<> {
    const CallContext call(GetCluster().tracer.calls);
    for (int step = 0; step < 4; ++step) EXPECT_TRUE(co_await RunLoops(1, 15s));
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_retry_test
