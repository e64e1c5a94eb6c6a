// The counters and the slow-call log of a client, in exact time.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "rpc/call_tracer.h"
#include "rpc/retry.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_call_trace_test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class SimulatedCallTraceTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedCallTraceTest() { spdlog::default_logger()->sinks().swap(sinks_); }
  ~SimulatedCallTraceTest() override { spdlog::default_logger()->sinks().swap(sinks_); }

  CallTracer& GetTracer() { return client_.GetSession().cluster.tracer; }
  const OperationCounters& GetCounters(std::string_view operation) {
    return GetTracer().GetCountersByOperation().at(operation);
  }

  // Returns what the end of the call has logged.
  Task<std::string> TraceCall(std::string_view operation, std::string name, Task<> body) {
    co_await Sleep(0ms);
    {
      const CallTrace trace(GetTracer(), operation, 0x2a, name);
      co_await body;
      log_.str("");
      spdlog::set_level(spdlog::level::warn);
    }
    spdlog::set_level(spdlog::level::off);
    co_return log_.str();
  }

  Task<> RunSteps(int step_count, Duration duration) {
    for (int index = 0; index < step_count; ++index) {
      const TraceSpan span(GetTracer(), "step");
      co_await Sleep(duration);
    }
  }

  Task<> PublishAndSleep(std::string name, Duration duration) {
    co_await MakeFile({kRootId, std::move(name)}, "content");
    Retry retry(client_.GetSession().cluster);
    EXPECT_TRUE(co_await retry.BackOff());
    co_await Sleep(duration);
  }

 private:
  std::ostringstream log_;
  std::vector<spdlog::sink_ptr> sinks_{std::make_shared<spdlog::sinks::ostream_sink_mt>(log_)};
};

TEST_F(SimulatedCallTraceTest, LogsTheRoundsAndRetriesOfASlowCallWithAnEscapedName) {
  const auto scenario = [&]() -> Task<> {
    const std::string line = co_await TraceCall("publish", "a\n\x1b[2J\xff{}", PublishAndSleep("a", 100ms));
    EXPECT_THAT(line, HasSubstr(R"(slow call: publish of file 0x2a, name "a\n\x1b[2J\xff{}", took )"));
    EXPECT_THAT(line, ContainsRegex(R"(; at [0-9.]+ Accept \(set [0-9]\) [0-9.]+ ms)"));
    EXPECT_THAT(line, HasSubstr(" retry 0.0 ms"));
    EXPECT_EQ(std::ranges::count(line, '\n'), 1);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedCallTraceTest, LimitsTheRateAndTheLengthOfTheLog) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_EQ(co_await TraceCall("read", "", RunSteps(1, 99ms)), "");
    EXPECT_THAT(co_await TraceCall("read", "", RunSteps(1, 101ms)), HasSubstr("; at 0.0 step 101."));
    EXPECT_EQ(co_await TraceCall("read", "", RunSteps(1, 400ms)), "");
    EXPECT_EQ(co_await TraceCall("read", "", RunSteps(1, 400ms)), "");
    EXPECT_THAT(co_await TraceCall("read", "", RunSteps(100, 10ms)),
                HasSubstr("; 76 shorter steps omitted; 2 earlier slow calls not logged"));
    EXPECT_EQ(GetCounters("read").call_count, 5);
    EXPECT_EQ(GetCounters("read").slow_call_count, 4);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedCallTraceTest, AttributesRequestsToTheCallThatSendsThem) {
  const auto scenario = [&]() -> Task<> {
    TaskScope other_calls;
    other_calls.Spawn(TraceCall("idle", "", RunSteps(1000, 100us)));
    co_await TraceCall("publish", "", PublishAndSleep("a", 0ms));
    const uint64_t request_count = GetCounters("publish").request_count;
    EXPECT_GE(request_count, kQuorumSize);
    // The task still has the id of the finished call.
    const uint64_t background_count = GetCounters(CallTracer::kBackgroundName).request_count;
    co_await PublishAndSleep("b", 1s);
    EXPECT_GE(GetCounters(CallTracer::kBackgroundName).request_count, background_count + kQuorumSize);
    EXPECT_EQ(GetCounters("publish").request_count, request_count);
    EXPECT_EQ(GetCounters("idle").call_count, 1);
    EXPECT_EQ(GetCounters("idle").request_count, 0);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_call_trace_test
