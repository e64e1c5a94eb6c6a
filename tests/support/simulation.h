// A deterministic discrete-event simulation of several machines on one thread.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "base/scheduler.h"
#include "base/task.h"
#include "support/random.h"

namespace mendfs {

class Simulation;

// The time for which each event keeps a host from its next turn.
struct CpuCosts {
  Duration message{};    // Sent or received.
  Duration request{};    // Needs TestHooks that call Simulation::ChargeRequest.
  Duration handshake{};  // Of an accepted connection.
};

// The scheduler of one machine. Its clocks differ from the true time, which only the simulation knows.
class SimulatedHost final : public Scheduler {
 public:
  SimulatedHost(Simulation& simulation, std::string name);

  TimePoint GetTime() const override;
  WallTime GetWallTime() const override;
  uint64_t DrawRandom() override;

  const std::string& GetName() const { return name_; }
  // Calls `callback` in the first turn of this host at or after `true_time`.
  void Post(Duration true_time, std::function<void()> callback);
  // A frozen host takes no turn, while its clocks advance.
  void SetFrozen(bool is_frozen);
  // From now on a freeze stops the monotonic clock, as the pause of a virtual machine does.
  void MakeVirtual() { is_virtual_ = true; }
  // After each turn the host stalls with this probability, for up to `max_duration`.
  void SetStalls(double probability, Duration max_duration) {
    stall_probability_ = probability;
    max_stall_duration_ = max_duration;
  }
  void SetWallClockSkew(Duration skew) { wall_clock_skew_ = skew; }
  // Gives the monotonic clock a new origin and rate, as a reboot does, unless a timer is pending.
  void ResetMonotonicClock();
  // Advances the clocks of the running host. Returns the CPU time of the current turn so far.
  Duration ConsumeCpu(Duration duration);

  CpuCosts cpu_costs;

 private:
  friend class Simulation;

  Duration GetNextTurnTime();
  void RunTurn();

  Simulation& simulation_;
  std::string name_;
  Duration clock_offset_{};
  int64_t rate_error_ppm_ = 0;
  Duration wall_clock_skew_{};
  bool is_frozen_ = false;
  bool is_virtual_ = false;
  std::optional<TimePoint> stopped_time_;
  double stall_probability_ = 0;
  Duration max_stall_duration_{};
  Duration busy_until_{};
  Duration turn_cpu_time_{};
  std::multimap<Duration, std::function<void()>> callbacks_;
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed, bool is_tracing = false) : random_(seed), is_tracing_(is_tracing) {}

  // The host lives as long as the simulation.
  SimulatedHost& AddHost(std::string name) { return hosts_.emplace_back(*this, std::move(name)); }

  // Runs all hosts until `task` completes. Returns false, and cancels `task`, after `time_limit` of true
  // time.
  [[nodiscard]] bool Run(Task<> task, Duration time_limit);

  const std::deque<SimulatedHost>& GetHosts() const { return hosts_; }
  Duration GetTrueTime() const { return true_time_; }
  Random& GetRandom() { return random_; }
  // The host whose turn it is, if any.
  const SimulatedHost* GetRunningHost() const { return running_host_; }
  void ChargeRequest() { running_host_->ConsumeCpu(running_host_->cpu_costs.request); }

  // Two runs with equal hashes took the same turns at the same times and passed the same bytes to AddToHash.
  uint64_t GetTraceHash() const { return trace_hash_; }
  void AddToHash(std::string_view bytes);

  bool IsTracing() const { return is_tracing_; }
  // Prints a line with the true time and the running host to standard output, if tracing.
  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) PrintTraceLine(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  friend class SimulatedHost;

  void PrintTraceLine(std::string_view text) const;

  Random random_;
  bool is_tracing_;
  Duration true_time_{};
  uint64_t trace_hash_ = 0;
  std::deque<SimulatedHost> hosts_;
  SimulatedHost* running_host_ = nullptr;
};

}  // namespace mendfs
