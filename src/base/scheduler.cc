#include "base/scheduler.h"

#include <algorithm>

namespace mendfs {
namespace {

// Bounds a step and the debt of a step, either of which a pause of the process would inflate.
constexpr Duration kMaxStep = 10ms;
constexpr int kAveragedTurnCount = 8;

}  // namespace

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  trace_id_ = scheduler_.trace_id_;
  if (wait_list_ != nullptr) wait_list_->push_back(*this);
  if (deadline_ != kNoDeadline) scheduler_.timers_.insert(*this);
}

void Scheduler::MakeReady(Waiter& waiter, bool is_notified) {
  waiter.AutoUnlinkHook::unlink();
  waiter.set_base_hook::unlink();
  waiter.is_notified_ = is_notified;
  GetQueue(waiter.priority_).push_back(waiter);
}

void Scheduler::ResumeFirst(TaskPriority priority) {
  const std::coroutine_handle<> handle = GetQueue(priority).front().handle_;
  trace_id_ = GetQueue(priority).front().trace_id_;
  GetQueue(priority).pop_front();
  priority_ = priority;
  recent_time_.reset();
  is_resuming_ = true;
  handle.resume();
  is_resuming_ = false;
  trace_id_ = kNoTrace;
  priority_ = TaskPriority::kForeground;
}

void Scheduler::RunReadyTasks() {
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) MakeReady(*timers_.begin(), false);
  while (HasReadyTask(TaskPriority::kForeground)) ResumeFirst(TaskPriority::kForeground);
}

Duration Scheduler::ChooseStepLength(Duration foreground_time, Duration target_turn) const {
  const auto min_step = std::chrono::duration_cast<Duration>(foreground_time * step_limits_.min_time_ratio);
  return std::max(std::min(step_limits_.step, target_turn - average_foreground_time_),
                  std::min(min_step, kMaxStep));
}

void Scheduler::RunBackgroundStep() {
  const std::optional<TimePoint> backlog_time = std::exchange(backlog_time_, std::nullopt);
  if (!HasBackgroundTask()) return;
  TimePoint now = GetTime();
  const Duration foreground_time = now - backlog_time.value_or(now);
  const Duration sample = std::min(foreground_time, kMaxStep);
  if (backlog_time) average_foreground_time_ += (sample - average_foreground_time_) / kAveragedTurnCount;
  step_end_ = now + ChooseStepLength(foreground_time, step_limits_.target_turn) - step_debt_;
  const TimePoint cleanup_end = std::min(
      step_end_, now + ChooseStepLength(foreground_time, step_limits_.cleanup_target_turn) - step_debt_);
  if (!HasReadyTask(TaskPriority::kRepair)) step_end_ = cleanup_end;
  for (bool has_time = now <= step_end_; has_time && HasBackgroundTask();) {
    const bool is_repair = HasReadyTask(TaskPriority::kRepair) &&
                           (repair_lead_ <= Duration::zero() || !HasReadyTask(TaskPriority::kCleanup));
    ResumeFirst(is_repair ? TaskPriority::kRepair : TaskPriority::kCleanup);
    const TimePoint start_time = std::exchange(now, GetTime());
    repair_lead_ =
        std::clamp(repair_lead_ + (is_repair ? 1 : -step_limits_.repair_weight) * (now - start_time),
                   -kMaxStep, kMaxStep);
    if (!HasReadyTask(TaskPriority::kRepair)) step_end_ = std::clamp(now, cleanup_end, step_end_);
    has_time = now < step_end_;
  }
  step_debt_ = std::clamp(now - step_end_, Duration::zero(), kMaxStep);
  if (HasBackgroundTask()) backlog_time_ = now;
}

TimePoint Scheduler::GetNextDeadline() const {
  if (HasReadyTask(TaskPriority::kForeground) || HasBackgroundTask()) return TimePoint::min();
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

}  // namespace mendfs
