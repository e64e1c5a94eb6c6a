#include "runtime/reactor.h"

#include <boost/asio/executor_work_guard.hpp>
#include <thread>

#include "base/result.h"

namespace mendfs {

asio::signal_set& Reactor::GetSignalSet() {
  return signal_set_ ? *signal_set_ : signal_set_.emplace(context_);
}

void Reactor::RunUntil(const std::function<bool()>& is_finished) {
  MENDFS_CHECK(is_finished_ == nullptr);
  is_finished_ = &is_finished;
  const auto work_guard = asio::make_work_guard(context_);
  context_.restart();
  RequestTurn();
  while (!context_.stopped()) RunHandlers();
  is_finished_ = nullptr;
}

void Reactor::RunHandlers() {
  const TimePoint start_time = scheduler_.GetTime();
  if (is_turn_requested_ || !poll_policy_.ShouldPoll(start_time)) {
    context_.run_one();
  } else if (context_.poll() == 0) {
    std::this_thread::yield();
    const TimePoint now = scheduler_.GetTime();
    poll_policy_.RecordYield(now, now - start_time);
  }
}

// The turn is queued behind the handlers of the current poll, so it sees all of their messages.
void Reactor::RequestTurn() {
  if (std::exchange(is_turn_requested_, true)) return;
  turn_start_time_ = scheduler_.GetTime();
  scheduler_.BeginTurn(turn_start_time_);
  if (turn_monitor_) turn_monitor_->BeginTurn(turn_start_time_);
  asio::post(context_, [this] { RunTurn(); });
}

void Reactor::RunTurn() {
  is_turn_requested_ = false;
  TurnTimes times{.input_start = turn_start_time_, .foreground_start = GetPhaseTime()};
  scheduler_.RunReadyTasks();
  times.background_start = times.output_start = GetPhaseTime();
  if (scheduler_.HasBackgroundTask()) {
    flush_queue_.StartFlushes();
    scheduler_.RunBackgroundStep();
    times.output_start = GetPhaseTime();
  }
  // With background work left, the next turn follows at once, and completes the flushes.
  if (!scheduler_.HasBackgroundTask()) flush_queue_.FlushAll();
  if ((*is_finished_)()) {
    flush_queue_.FlushAll();
    scheduler_.EndTurn(scheduler_.GetTime());
    context_.stop();
    return;
  }
  const TimePoint deadline = scheduler_.GetNextDeadline();
  const TimePoint now = scheduler_.GetTime();
  poll_policy_.RecordTurn(turn_start_time_, now);
  scheduler_.EndTurn(now);
  if (is_turn_requested_) scheduler_.BeginTurn(now);
  times.end = now;
  if (turn_monitor_) turn_monitor_->EndTurn(times);
  if (deadline <= now) {
    Post([] {});  // Unlike RequestTurn, this lets the handlers of the next poll run before the next turn.
  } else if (deadline < armed_deadline_) {
    ArmTimer(deadline, now);
  }
}

// Most deadlines are timeouts that never expire. The timer therefore only moves to an earlier deadline, and
// an occasional empty turn replaces a system call in every turn.
void Reactor::ArmTimer(TimePoint deadline, TimePoint now) {
  armed_deadline_ = deadline;
  timer_.expires_after(deadline - now);
  timer_.async_wait([this](error_code error) {
    if (error) return;
    armed_deadline_ = kNoDeadline;
    RequestTurn();
  });
}

}  // namespace mendfs
