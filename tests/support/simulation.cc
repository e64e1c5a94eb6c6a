#include "support/simulation.h"

#include <xxhash.h>

#include <algorithm>

namespace mendfs {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr int64_t kMaxRateErrorPpm = 500;
constexpr Duration kWallClockOrigin = 1'800'000'000s;
// A turn takes time, so that a task that only yields cannot stop the clock.
constexpr Duration kTurnDuration = 2us;

Task<> RunAndSetFlag(Task<> task, bool& is_finished) {
  co_await task;
  is_finished = true;
}

}  // namespace

SimulatedHost::SimulatedHost(Simulation& simulation, std::string name)
    : simulation_(simulation), name_(std::move(name)) {
  ResetMonotonicClock();
}

void SimulatedHost::ResetMonotonicClock() {
  if (GetNextDeadline() != kNoDeadline) return;
  Random& random = simulation_.GetRandom();
  rate_error_ppm_ = static_cast<int64_t>(random.DrawBelow(2 * kMaxRateErrorPpm + 1)) - kMaxRateErrorPpm;
  clock_offset_ = Duration::zero();
  clock_offset_ = random.DrawDuration(1s, 1000h) - GetTime().time_since_epoch();
}

void SimulatedHost::SetFrozen(bool is_frozen) {
  const TimePoint time = GetTime();
  is_frozen_ = is_frozen;
  stopped_time_.reset();
  clock_offset_ -= GetTime() - time;
  if (is_frozen && is_virtual_) stopped_time_ = time;
}

TimePoint SimulatedHost::GetTime() const {
  if (stopped_time_) return *stopped_time_;
  const Duration true_time = simulation_.GetTrueTime() + turn_cpu_time_;
  return TimePoint(clock_offset_ + true_time + true_time * rate_error_ppm_ / kMillion);
}

WallTime SimulatedHost::GetWallTime() const {
  return (kWallClockOrigin + wall_clock_skew_ + simulation_.GetTrueTime()).count();
}

uint64_t SimulatedHost::DrawRandom() { return simulation_.GetRandom().Draw(); }

void SimulatedHost::Post(Duration true_time, std::function<void()> callback) {
  callbacks_.emplace(true_time, std::move(callback));
}

Duration SimulatedHost::ConsumeCpu(Duration duration) {
  // A test may drive a client from a task of another host.
  return simulation_.running_host_ == this ? turn_cpu_time_ += duration : Duration();
}

Duration SimulatedHost::GetNextTurnTime() {
  if (is_frozen_) return Duration::max();
  Duration turn_time = callbacks_.empty() ? Duration::max() : callbacks_.begin()->first;
  const TimePoint deadline = GetNextDeadline();
  if (deadline == TimePoint::min()) return busy_until_;
  if (deadline != kNoDeadline) {
    // A first-order inverse of GetTime. A turn that comes too early does nothing and is repeated.
    const Duration remaining = std::min<Duration>(deadline - GetTime(), 1h);
    const Duration true_remaining = remaining - remaining * rate_error_ppm_ / kMillion + 1us;
    turn_time = std::min(turn_time, simulation_.GetTrueTime() + true_remaining);
  }
  return std::max(turn_time, busy_until_);
}

void SimulatedHost::RunTurn() {
  const Duration now = simulation_.GetTrueTime();
  busy_until_ = now + kTurnDuration;
  BeginTurn(GetTime());
  while (!callbacks_.empty() && callbacks_.begin()->first <= now) {
    callbacks_.extract(callbacks_.begin()).mapped()();
  }
  RunReadyTasks();
  RunBackgroundStep();
  EndTurn(GetTime());
  busy_until_ += std::exchange(turn_cpu_time_, {});
  if (Random& random = simulation_.GetRandom();
      stall_probability_ > 0 && random.DrawChance(stall_probability_)) {
    busy_until_ += random.DrawDuration(max_stall_duration_ / 30, max_stall_duration_);
    simulation_.Trace("stalls for {} us", (busy_until_ - now) / 1us);
  }
}

bool Simulation::Run(Task<> task, Duration time_limit) {
  const Duration end_time = true_time_ + time_limit;
  bool is_finished = false;
  TaskScope scope;
  scope.Spawn(RunAndSetFlag(std::move(task), is_finished));
  while (!is_finished) {
    SimulatedHost* next_host = nullptr;
    Duration next_time = end_time;
    for (SimulatedHost& host : hosts_) {
      if (const Duration turn_time = host.GetNextTurnTime(); turn_time < next_time) {
        next_time = turn_time;
        next_host = &host;
      }
    }
    if (next_host == nullptr) break;
    true_time_ = std::max(true_time_, next_time);
    trace_hash_ = trace_hash_ * 0x100000001b3 + true_time_.count();
    running_host_ = next_host;
    next_host->RunTurn();
  }
  running_host_ = nullptr;
  return is_finished;
}

void Simulation::AddToHash(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
}

void Simulation::PrintTraceLine(std::string_view text) const {
  fmt::print("{:10.3f} {:8} {}\n", std::chrono::duration<double, std::milli>(true_time_).count(),
             running_host_ == nullptr ? "" : running_host_->GetName(), text);
}

}  // namespace mendfs
