// One simulated run, from its seed to its verdict.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/test_hooks.h"
#include "simulation/scenario.h"

namespace mendfs {

struct RunOptions {
  std::optional<SafetyRule> disabled_rule;
  // Replaces the fault level that the seed draws.
  std::optional<FaultLevel> fault_level;
  bool is_tracing = false;
  bool finalizes_upgrade = false;  // See UpgradeChecker.
  bool uses_project = false;       // The root becomes a project with a trash during the workload.
  bool moves_slots = false;        // See MoveWorkload.
};

// The occurrences of rare branches, faults and operation outcomes.
using EventCounts = std::map<std::string, uint64_t, std::less<>>;

struct RunReport {
  // EILSEQ: a wrong answer. EUCLEAN: inconsistent or leaked state. EAGAIN: lack of progress. E2BIG: the
  // linearizability search reached its limit.
  Result<> verdict;
  uint64_t trace_hash = 0;
  EventCounts event_counts;
};

RunReport RunSeed(uint64_t seed, const RunOptions& options = {});

}  // namespace mendfs
