// Time, randomness and the run queues of one thread. The event loop and the simulator both derive from it.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <optional>

#include "base/task.h"
#include "mendfs/types.h"

namespace mendfs {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): literals only.

inline constexpr TimePoint kNoDeadline = TimePoint::max();

class Scheduler;

// A task keeps its priority across suspensions, and passes it on to the tasks that it spawns.
// While both background priorities have ready tasks, however many, kCleanup gets a quarter of their time.
enum class TaskPriority : uint8_t { kForeground, kRepair, kCleanup };

// Identifies the call that a task works for. A task keeps it and passes it on like its priority.
using TraceId = uint64_t;
inline constexpr TraceId kNoTrace = 0;

// Background tasks together get one step in each turn.
struct StepLimits {
  // The step has this length if the average turn then stays below `target_turn`, and otherwise shrinks.
  Duration step = 200us;
  Duration target_turn = Duration::max();
  // Also shortens the step, while no repair task is ready.
  Duration cleanup_target_turn = Duration::max();
  // The step is never shorter than this share of the time since the previous one.
  double min_time_ratio = 0;
  // While both have ready tasks, repair gets this many times the time of cleanup.
  int repair_weight = 3;
};

struct TurnStatistics {
  Duration longest_turn{};  // Of the last one to two minutes.
  uint64_t long_turn_count = 0;
};

// A suspended coroutine that resumes at its deadline or when notified. co_await yields true if notified.
class [[nodiscard]] Waiter
    : public AutoUnlinkHook,
      public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Waiter(Scheduler& scheduler, IntrusiveList<Waiter>* wait_list, TimePoint deadline, TaskPriority priority)
      : scheduler_(scheduler), wait_list_(wait_list), deadline_(deadline), priority_(priority) {}
  // Does not suspend.
  explicit Waiter(Scheduler& scheduler) : scheduler_(scheduler), is_ready_(true) {}

  // NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
  bool await_ready() const { return is_ready_; }
  void await_suspend(std::coroutine_handle<> handle);
  bool await_resume() const { return is_notified_; }
  // NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

  bool operator<(const Waiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  IntrusiveList<Waiter>* wait_list_ = nullptr;
  TimePoint deadline_;
  std::coroutine_handle<> handle_;
  TraceId trace_id_ = kNoTrace;
  TaskPriority priority_ = TaskPriority::kForeground;
  bool is_ready_ = false;
  bool is_notified_ = false;
};

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Monotonic, and advancing while the process is paused. Leases rely on its rate.
  virtual TimePoint GetTime() const = 0;
  // A reading of GetTime since the running task last resumed. For heuristics that run many times in a call,
  // never for a lease.
  TimePoint GetRecentTime() const {
    if (!is_resuming_) return GetTime();
    if (!recent_time_) recent_time_ = GetTime();
    return *recent_time_;
  }
  // May be skewed and may jump. It affects file times and progress, never safety.
  virtual WallTime GetWallTime() const = 0;
  virtual uint64_t DrawRandom() = 0;
  // Zeros unless the driver measures its turns.
  virtual TurnStatistics GetTurnStatistics() const { return {}; }

  // Returns a uniformly distributed duration in [0, limit].
  Duration DrawDuration(Duration limit) { return Duration(DrawRandom() % (limit.count() + 1)); }

  Waiter SleepUntil(TimePoint deadline) { return {*this, nullptr, deadline, priority_}; }
  Waiter Sleep(Duration duration) { return SleepUntil(GetTime() + duration); }
  // Resumes in the next turn, after the driver has polled for I/O.
  Waiter Yield() { return Sleep(Duration::zero()); }

  // Resumes as a ready task of `priority`, which the task and its callers then keep.
  Waiter SwitchPriority(TaskPriority priority) { return {*this, &GetQueue(priority), kNoDeadline, priority}; }
  // True if a background task should yield.
  bool IsStepOver() const { return priority_ != TaskPriority::kForeground && GetTime() >= step_end_; }
  Waiter YieldIfStepOver() { return IsStepOver() ? Yield() : Waiter(*this); }
  void SetStepLimits(StepLimits limits) { step_limits_ = limits; }

  // Of the running task.
  TaskPriority GetPriority() const { return priority_; }

  TraceId GetTraceId() const { return trace_id_; }
  void SetTraceId(TraceId trace_id) { trace_id_ = trace_id; }

  // The driver calls these before it handles the input of a turn, and after it has sent the output.
  void BeginTurn(TimePoint now) { overrun_start_ = std::min(overrun_start_, now + kMaxRegularTurn); }
  void EndTurn(TimePoint now) {
    turn_overrun_ = GetTurnOverrun(now);
    overrun_start_ = kNoDeadline;
  }
  // The total time by which turns have exceeded kMaxRegularTurn. The thread can neither send a request nor
  // receive a reply in that time, so it must not count against a server.
  Duration GetTurnOverrun(TimePoint now) const {
    return turn_overrun_ + (now - std::min(now, overrun_start_));
  }

  // The first half of a turn: expires timers, and resumes every foreground task that is or becomes ready.
  void RunReadyTasks();
  // The second half. A step that exceeds its budget shortens the following ones.
  void RunBackgroundStep();
  bool HasBackgroundTask() const {
    return HasReadyTask(TaskPriority::kRepair) || HasReadyTask(TaskPriority::kCleanup);
  }
  // When the driver must run the next turn: a past time if a task is ready, kNoDeadline if idle.
  TimePoint GetNextDeadline() const;

 private:
  friend class Signal;
  friend class Waiter;

  static constexpr Duration kMaxRegularTurn = 100ms;

  void MakeReady(Waiter& waiter, bool is_notified);
  IntrusiveList<Waiter>& GetQueue(TaskPriority priority) { return queues_[static_cast<size_t>(priority)]; }
  bool HasReadyTask(TaskPriority priority) const { return !queues_[static_cast<size_t>(priority)].empty(); }
  void ResumeFirst(TaskPriority priority);
  Duration ChooseStepLength(Duration foreground_time, Duration target_turn) const;

  bool is_resuming_ = false;
  mutable std::optional<TimePoint> recent_time_;
  TaskPriority priority_ = TaskPriority::kForeground;  // Of the running task.
  TraceId trace_id_ = kNoTrace;                        // Of the running task.
  Duration turn_overrun_{};
  TimePoint overrun_start_ = kNoDeadline;
  StepLimits step_limits_;
  Duration step_debt_{};
  Duration average_foreground_time_{};  // Between two steps.
  TimePoint step_end_;
  std::optional<TimePoint> backlog_time_;  // The end of the previous step, if it left tasks ready.
  Duration repair_lead_{};                 // By how much the recent time of kRepair exceeds its share.
  std::array<IntrusiveList<Waiter>, 3> queues_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
};

// A condition variable for coroutines. Notification queues the waiters and never resumes one inline.
class Signal {
 public:
  explicit Signal(Scheduler& scheduler) : scheduler_(scheduler) {}

  Waiter Wait(TimePoint deadline = kNoDeadline) {
    return {scheduler_, &waiters_, deadline, scheduler_.priority_};
  }

  void NotifyOne() {
    if (!waiters_.empty()) scheduler_.MakeReady(waiters_.front(), true);
  }
  void NotifyAll() {
    while (!waiters_.empty()) NotifyOne();
  }

 private:
  Scheduler& scheduler_;
  IntrusiveList<Waiter> waiters_;
};

// Notifies its waiters when it is destroyed, so they also resume if its owner is cancelled.
class CompletionSignal : private Signal {
 public:
  using Signal::Signal;
  using Signal::Wait;
  ~CompletionSignal() { NotifyAll(); }
};

}  // namespace mendfs
