#include "base/scheduler.h"

namespace mendfs {

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  if (wait_list_ != nullptr) wait_list_->push_back(*this);
  if (deadline_ != kNoDeadline) scheduler_.timers_.insert(*this);
}

void Scheduler::MakeReady(Waiter& waiter, bool is_notified) {
  waiter.AutoUnlinkHook::unlink();
  waiter.set_base_hook::unlink();
  waiter.is_notified_ = is_notified;
  ready_waiters_.push_back(waiter);
}

void Scheduler::RunReadyTasks() {
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) MakeReady(*timers_.begin(), false);
  while (!ready_waiters_.empty()) {
    const std::coroutine_handle<> handle = ready_waiters_.front().handle_;
    ready_waiters_.pop_front();
    handle.resume();
  }
}

TimePoint Scheduler::GetNextDeadline() const {
  if (!ready_waiters_.empty()) return TimePoint::min();
  return timers_.empty() ? kNoDeadline : timers_.begin()->deadline_;
}

}  // namespace mendfs
