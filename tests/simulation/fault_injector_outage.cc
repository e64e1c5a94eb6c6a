// The fault of FaultInjector that clients with an outage timeout must wait out.
#include "simulation/fault_injector.h"

namespace mendfs {

// Two or three servers of a set fail, each in its own way, and return one after another.
Task<> FaultInjector::TakeQuorumAway(size_t server_index) {
  SimulatedHost& host = administrator_.host;
  const Timing& timing = scenario_.cluster.timing;
  const Duration duration = random_.DrawDuration(timing.round_timeout / 4, 3 * timing.history_lifetime);
  const auto fail_server = [&](SimulatedServer& server) -> Task<> {
    const Duration own_duration = duration + random_.DrawDuration(1us, timing.round_timeout);
    switch (random_.DrawBelow(4)) {
      case 0:
        server.host.SetFrozen(true);
        co_await host.Sleep(own_duration);
        server.host.SetFrozen(false);
        break;
      case 1:
        server.disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
        co_await host.Sleep(own_duration);
        server.disk.SetHangMode(SimulatedDisk::HangMode::kNone);
        break;
      case 2: {
        const std::vector<Link> links = BlockLinks({&server.host}, DrawHosts(1.0), false);
        co_await host.Sleep(own_duration);
        UnblockLinks(links);
        break;
      }
      default:
        server.Crash(DrawCrashType());
        co_await host.Sleep(own_duration);
        server.Start();
    }
  };
  TaskGroup failures(host);
  const size_t failure_count = random_.DrawBetween(kQuorumSize, kReplicaCount);
  for (size_t offset = 0; offset < failure_count; ++offset)
    failures.Spawn(fail_server(GetSetMember(server_index, offset)));
  co_await failures.WaitForAll();
}

}  // namespace mendfs
