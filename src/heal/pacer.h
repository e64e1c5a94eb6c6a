// Gives repair the time of the scheduler's thread that requests leave. All repair work together runs for one
// short step in each turn of the scheduler, so a request waits for one step at most, and an idle server
// repairs at full speed. Bulk work is also admitted at a rate that falls as requests queue up. See
// journal/heal-pacing.md.
#pragma once

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class Pacer {
 public:
  Pacer(Scheduler& scheduler, Duration min_step)
      : scheduler_(scheduler), min_step_(min_step), step_started_(scheduler) {}

  bool IsStepOver() const { return scheduler_.GetTime() >= step_end_; }
  // Returns at once if the current step has time left.
  Task<> WaitForStep();
  // Precedes bulk work that costs this server about as much as `key_count` lookups of cold keys.
  Task<> WaitForAdmission(size_t key_count);

 private:
  Scheduler& scheduler_;
  Duration min_step_;
  TimePoint step_end_ = TimePoint::min();
  Duration average_request_time_{};  // Of one turn.
  TimePoint next_admission_time_ = TimePoint::min();
  bool is_next_step_taken_ = false;
  Signal step_started_;
};

}  // namespace mendfs
