// The configuration, workload mix and fault mix that a seed draws.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "support/random.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// Progress is promised only once the faults stop, so they must stop well before the time limit of a run. So
// do the long pauses of the workload, whose sum could otherwise exceed that limit.
constexpr Duration kMaxInjectionTime = 50s;

enum class FaultLevel : uint8_t {
  kNone,
  // At most one server of each set is impaired at a time, so no operation may fail for lack of a quorum.
  // Clients with an outage timeout also get outages that are shorter than that, and the same rule applies.
  kMasked,
  kUnrestricted,
};

enum class Focus : uint8_t {
  kGeneral,
  kHotName,          // Twenty clients rename their files onto one name.
  kOneFile,          // A few clients change one file, and the faults separate the steps of their rounds.
  kDirectoryLeases,  // A few clients look up and change a few directories, with pauses of about a lease.
  kDirectoryTimes,   // Many tasks change the names of one directory, while others compare its times.
  kPieces,  // A few clients write files in consecutive pieces, and read, overwrite and truncate them.
};

struct WorkloadOptions {
  Focus focus = Focus::kGeneral;
  bool has_kernel_caches = false;
  // The first client uses no leases, and its clock stops while it is frozen.
  bool has_virtual_machine = false;
  bool favors_open_files = false;  // Most actions of Focus::kGeneral then create or hold files.
  size_t client_count = 1;
  size_t tasks_per_client = 1;
  size_t operation_count = 0;
  size_t name_count = 1;
  // How many of the most recently seen files, directories and names the operations choose from.
  size_t working_set_size = 1;
  size_t max_write_bytes = 1;
  // Between two actions a task pauses with this probability, for up to `max_pause`.
  double pause_probability = 0;
  Duration max_pause{};
};

// The replacement of a learner and the loss of a disk would be two faults, so a run has only one of them.
enum class SpareUse : uint8_t {
  kNone,
  kReplaceSilentServers,  // After a few round timeouts. No disk is damaged.
  kReplaceDeadDisks,      // And whatever an operator requests.
};

struct MoveOptions {
  size_t round_count = 0;  // Of changes of the slots' targets. No slot moves without any.
  // The operations wait for the steps of moves, instead of running at their own pace.
  bool paces_workload = false;
  // The same for the faults, which then hit the servers of the move. Otherwise they delay most moves.
  bool focuses_faults = false;
};

struct Scenario {
  SpareUse spare_use = SpareUse::kNone;
  SimulatedClusterOptions cluster;
  WorkloadOptions workload;
  MoveOptions moves;
  FaultLevel fault_level = FaultLevel::kNone;
  Duration max_fault_interval{};
  Duration max_fault_duration{};
  size_t max_scan_row_count = SIZE_MAX;
  size_t max_missed_log_bytes = SIZE_MAX;
  size_t max_unsynced_bytes = SIZE_MAX;
  size_t max_control_bytes = SIZE_MAX;
  size_t max_window_bytes = SIZE_MAX;
  size_t min_stream_bytes = SIZE_MAX;
  size_t min_garbage_bytes = SIZE_MAX;
  size_t max_import_bytes = SIZE_MAX;
};

Scenario DrawScenario(Random& random, std::optional<FaultLevel> fault_level, bool moves_slots = false);
std::string FormatScenario(const Scenario& scenario);

// Swarm testing: a run omits a random subset of the choices and weighs the others unevenly.
std::vector<uint32_t> DrawWeights(Random& random, size_t choice_count);

}  // namespace mendfs
