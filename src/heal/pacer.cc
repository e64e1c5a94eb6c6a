#include "heal/pacer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace mendfs {
namespace {

// Requests create repair work, so on a saturated server a step lasts as long as they took, divided by this.
constexpr int kRequestTimeDivisor = 4;
constexpr Duration kMaxStep = 5ms;
// Turns of this length admit one key in a microsecond. The interval grows with the square of the length.
constexpr Duration kReferenceTurn = 100us;
// About a tenth of a saturated server.
constexpr Duration kMaxKeyInterval = 200us;
constexpr int kAveragedTurnCount = 8;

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
  average_request_time_ += (now - yield_time - average_request_time_) / kAveragedTurnCount;
  step_end_ = now + std::max(min_step_, std::min((now - yield_time) / kRequestTimeDivisor, kMaxStep));
}

Task<> Pacer::WaitForAdmission(size_t key_count) {
  co_await WaitForStep();
  const double load = std::chrono::duration<double>(average_request_time_) / kReferenceTurn;
  const Duration key_interval =
      std::min(std::chrono::duration_cast<Duration>(load * load * 1us), kMaxKeyInterval);
  const TimePoint admission_time = std::max(next_admission_time_, scheduler_.GetTime());
  next_admission_time_ = admission_time + key_interval * key_count;
  co_await scheduler_.SleepUntil(admission_time);
}

}  // namespace mendfs
