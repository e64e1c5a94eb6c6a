#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <regex>
#include <sstream>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/turn_monitor.h"

namespace mendfs::runtime_turn_monitor_test {
namespace {

TEST(TurnMonitorTest, LogsABlockedTurnWithItsPhaseAndProcessorTime) {
  std::ostringstream log;
  auto& sinks = spdlog::default_logger()->sinks();
  const auto original_sinks = std::exchange(sinks, {std::make_shared<spdlog::sinks::ostream_sink_mt>(log)});
  EventLoop loop;
  loop.MonitorTurns(200ms);
  const auto block_loop = [&]() -> Task<> {
    co_await loop.SwitchPriority(TaskPriority::kRepair);
    std::this_thread::sleep_for(300ms);
    co_await loop.Sleep(1ms);
  };
  loop.RunUntilComplete(block_loop());
  sinks = original_sinks;
  EXPECT_GE(loop.GetTurnStatistics().longest_turn, 300ms);
  EXPECT_GE(loop.GetTurnStatistics().long_turn_count, 1);
  const std::string text = log.str();
  std::smatch match;
  ASSERT_TRUE(
      std::regex_search(text, match, std::regex(R"(with (\d+) ms of processor.*background tasks (\d+) ms)")))
      << text;
  EXPECT_LT(std::stoi(match[1]), 150);
  EXPECT_GE(std::stoi(match[2]), 300);
}

TEST(TurnMonitorTest, ForgetsTheLongestTurnAfterTwoMinutes) {
  TurnMonitor monitor(1h);
  const auto get_longest_turn_after = [&](Duration start, Duration duration) {
    monitor.EndTurn({.input_start = TimePoint(start), .end = TimePoint(start + duration)});
    return monitor.GetStatistics().longest_turn;
  };
  EXPECT_EQ(get_longest_turn_after(0s, 30ms), 30ms);
  EXPECT_EQ(get_longest_turn_after(61s, 2ms), 30ms);
  EXPECT_EQ(get_longest_turn_after(122s, 1ms), 2ms);
}

}  // namespace
}  // namespace mendfs::runtime_turn_monitor_test
