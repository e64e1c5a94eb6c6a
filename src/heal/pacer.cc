#include "heal/pacer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace mendfs {
namespace {

// Requests create repair work, so on a saturated server a step lasts as long as they took, divided by this.
constexpr int kRequestTimeDivisor = 4;
constexpr Duration kMaxStep = 5ms;

}  // namespace

Task<> Pacer::WaitForStep() {
  while (IsStepOver() && is_next_step_taken_) co_await step_started_.Wait();
  if (!IsStepOver()) co_return;
  is_next_step_taken_ = true;
  const absl::Cleanup release = [this] {
    is_next_step_taken_ = false;
    step_started_.NotifyAll();
  };
  const TimePoint yield_time = scheduler_.GetTime();
  co_await scheduler_.Yield();
  const TimePoint now = scheduler_.GetTime();
  step_end_ = now + std::max(min_step_, std::min((now - yield_time) / kRequestTimeDivisor, kMaxStep));
}

}  // namespace mendfs
