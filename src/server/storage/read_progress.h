// Notices a disk that completes writes but no read, so that clients ask the server last.
#pragma once

#include <cstddef>

#include "base/scheduler.h"

namespace mendfs {

class ReadProgress {
 public:
  explicit ReadProgress(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void BeginRead() {
    if (pending_count_++ == 0) progress_time_ = scheduler_.GetTime();
  }
  void EndRead() {
    if (--pending_count_ > 0) progress_time_ = scheduler_.GetTime();
  }

  // For how long reads have been pending without any completing. Zero for a wait that a seek explains.
  Duration GetStall() const {
    const Duration stall = pending_count_ == 0 ? Duration::zero() : scheduler_.GetTime() - progress_time_;
    return stall >= kMinStall ? stall : Duration::zero();
  }

 private:
  static constexpr Duration kMinStall = 100ms;

  const Scheduler& scheduler_;
  size_t pending_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace mendfs
