#include "base/scheduler.h"

#include <algorithm>

namespace mendfs {
namespace {

// Bounds a step and the debt of a step, either of which a pause of the process would inflate.
constexpr Duration kMaxStep = 10ms;

}  // namespace

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  if (wait_list_ != nullptr) wait_list_->push_back(*this);
  if (deadline_ != kNoDeadline) scheduler_.timers_.insert(*this);
}

void Scheduler::MakeReady(Waiter& waiter, bool is_notified) {
  waiter.AutoUnlinkHook::unlink();
  waiter.set_base_hook::unlink();
  waiter.is_notified_ = is_notified;
  (waiter.priority_ == TaskPriority::kForeground ? foreground_waiters_ : background_waiters_)
      .push_back(waiter);
}

void Scheduler::ResumeFirst(IntrusiveList<Waiter>& waiters) {
  const std::coroutine_handle<> handle = waiters.front().handle_;
  priority_ = waiters.front().priority_;
  waiters.pop_front();
  handle.resume();
  priority_ = TaskPriority::kForeground;
}

void Scheduler::RunReadyTasks() {
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) MakeReady(*timers_.begin(), false);
  while (!foreground_waiters_.empty()) ResumeFirst(foreground_waiters_);
}

void Scheduler::RunBackgroundStep() {
  const std::optional<TimePoint> backlog_time = std::exchange(backlog_time_, std::nullopt);
  if (background_waiters_.empty()) return;
  TimePoint now = GetTime();
  const auto earned_time = std::chrono::duration_cast<Duration>((now - backlog_time.value_or(now)) *
                                                                budget_.foreground_time_ratio);
  step_end_ = now + std::max(budget_.min_step, std::min(earned_time, kMaxStep)) - step_debt_;
  for (bool has_time = now <= step_end_; has_time && !background_waiters_.empty();) {
    ResumeFirst(background_waiters_);
    now = GetTime();
    has_time = now < step_end_;
  }
  step_debt_ = std::clamp(now - step_end_, Duration::zero(), kMaxStep);
  if (!background_waiters_.empty()) backlog_time_ = now;
}

TimePoint Scheduler::GetNextDeadline() const {
  if (!foreground_waiters_.empty() || !background_waiters_.empty()) return TimePoint::min();
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

}  // namespace mendfs
