// An operator who adds, drains and removes sets, and keeps moving the slots that a Workload uses.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string_view>
#include <vector>

#include "simulation/workload.h"

namespace mendfs {

// The branches that a move passes, in their order.
inline constexpr std::array<std::string_view, 9> kMoveSteps = {
    "move: claimed",        "move: scanned",   "move: copied", "move: leases shortened", "move: sealed",
    "move: delta imported", "move: committed", "move: opened", "move: released"};
inline constexpr std::string_view kOpenedStep = kMoveSteps[7];
inline constexpr std::string_view kReleasedStep = kMoveSteps[8];

class MoveWorkload {
 public:
  // Runs on the host of `administrator`.
  MoveWorkload(Simulation& simulation, SimulatedCluster& cluster, SimulatedClient& administrator,
               const Scenario& scenario);

  // Must receive each branch of the run.
  void ObserveBranch(std::string_view name);
  // Returns after the last change of the layout. Most rounds move `busy_slot`, if there is one.
  Task<> Run(Workload& workload, const History& history, std::optional<Slot> busy_slot = {});

  // Returns false at the timeout, or if the workload has finished.
  Task<bool> WaitForStep(std::string_view step, Duration timeout);
  // Returns the server that took the latest step, one of its peers, or a server of the latest target.
  size_t DrawInvolvedServerIndex();
  // Makes the next rounds move the same slots again. Returns after two moves, or a timeout.
  Task<> WaitForSecondMove();
  // No fault may hit any other server, because no check would wait for its recovery.
  bool IsServerInUse(size_t server_index) const;

  // By server index. A set is not removed while a fault waits for one of its servers.
  std::vector<size_t> active_fault_counts;

 private:
  Task<> RunRound(std::optional<Slot> busy_slot);
  Task<> WaitForTurn();
  void AllowOperations();
  std::vector<Slot> DrawSlots();
  Task<> AddSet();
  Task<> DrainSet(size_t set_index);
  Task<> RemoveDrainedSet(size_t set_index);
  bool IsRunning() const;

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  SimulatedClient& administrator_;
  const Scenario& scenario_;
  // Both are valid during Run.
  const Workload* workload_ = nullptr;
  const History* history_ = nullptr;
  size_t set_count_;
  std::optional<size_t> removed_set_index_;
  std::vector<Slot> slots_;  // Of the latest round.
  size_t target_set_index_ = 0;
  size_t repeated_round_count_ = 0;  // The further rounds that keep `slots_`.
  std::array<size_t, kMoveSteps.size()> step_counts_{};
  size_t stepping_server_index_ = 0;
  std::string_view awaited_step_;       // It allows further operations.
  size_t allowed_operation_count_ = 0;  // No action starts once the history has this size.
  Signal step_taken_;
  Signal operations_allowed_;
};

}  // namespace mendfs
