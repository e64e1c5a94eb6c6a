// Fails the servers of one simulated set in turn, under a load, and measures the calls and the repair.
#pragma once

#include "latency/measured_load.h"

namespace mendfs {

enum class LatencyFault : uint8_t {
  kNone,
  kKill,
  kFreeze,
  kWipe,
  kPowerCut,
  kSpare,      // The server never returns.
  kSlowCpu,    // Its requests cost 20 times as much.
  kSlowDisk,   // A sync takes 500 ms.
  kPartition,  // It reaches neither its peers nor any client, and no connection is reset.
  kDamagedIndex,
};

struct LatencyProfile {
  LoadShape load;
  CpuCosts server_costs{.message = 4us, .request = 12us, .handshake = 300us};
  SimulatedDiskOptions disk{.max_latency = 2ms};
  Duration fault_duration = 1500ms;
  // From the end of a fault until the set has three current copies. The next fault follows after this time.
  Duration heal_limit = 6s;
};

struct LatencyReport {
  CallStatistics calls;
  Duration max_healthy_latency{};  // Before the first fault.
  Duration max_heal_duration{};
  bool has_healed = true;        // After each fault, within the limit.
  uint64_t unsettled_count = 0;  // The largest of any replica at the end. Mostly files that await deletion.
};

struct LatencyRunOptions {
  LatencyProfile profile;
  LatencyFault fault = LatencyFault::kKill;
  size_t fault_count = kReplicaCount;
  Duration latency_limit = 200ms;
};

Result<LatencyReport> RunLatencySimulation(uint64_t seed, const LatencyRunOptions& options);

}  // namespace mendfs
