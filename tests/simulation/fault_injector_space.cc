// The faults of FaultInjector that concern the space of disks.
#include "base/test_hooks.h"
#include "simulation/fault_injector.h"

namespace mendfs {

// A store reserves 8 segments. The disks grow after the workload, because one may be too small for a rebuild.
Task<> FaultInjector::UseUnequalDisks() {
  CountBranch("fault: unequal disks");
  for (size_t index = 0; index < capacities_.size(); ++index) {
    if (random_.DrawChance(0.5))
      capacities_[index] = random_.DrawBetween(9, 24) * scenario_.cluster.store.segment_bytes;
    cluster_.servers[index].disk.SetCapacity(capacities_[index]);
  }
  while (!workload_.IsFinished() && simulation_.GetTrueTime() <= kMaxInjectionTime)
    co_await administrator_.host.Sleep(scenario_.max_fault_interval);
  for (size_t index = 0; index < capacities_.size(); ++index) {
    capacities_[index] = scenario_.cluster.disk.capacity_bytes;
    cluster_.servers[index].disk.SetCapacity(capacities_[index]);
  }
}

Task<> FaultInjector::FillDisk(size_t server_index) {
  const double probability = random_.DrawOneOf({0.0, 0.8});
  for (SimulatedServer& server : cluster_.servers) {
    if (&server != &cluster_.servers[server_index] && !random_.DrawChance(probability)) continue;
    server.disk.SetCapacity(server.disk.GetUsedBytes() +
                            random_.DrawBelow(9 * scenario_.cluster.store.segment_bytes));
  }
  co_await WaitForFaultDuration();
  for (size_t index = 0; index < capacities_.size(); ++index)
    cluster_.servers[index].disk.SetCapacity(capacities_[index]);
}

Task<> FaultInjector::FillDiskByOtherProgram(size_t server_index) {
  const double probability = random_.DrawOneOf({0.0, 0.8});
  for (SimulatedServer& server : cluster_.servers) {
    if (&server == &cluster_.servers[server_index] || random_.DrawChance(probability))
      server.disk.SetFilledByOtherProgram(true);
  }
  co_await WaitForFaultDuration();
  for (SimulatedServer& server : cluster_.servers) server.disk.SetFilledByOtherProgram(false);
}

}  // namespace mendfs
