// The faults of FaultInjector in which a link is slow or unreliable, but not down.
#include "simulation/fault_injector.h"

namespace mendfs {
namespace {

constexpr int kOutageCount = 6;

}  // namespace

// The slowest link takes several round timeouts for the largest write.
Task<> FaultInjector::LimitBandwidth(size_t) {
  const std::vector<SimulatedHost*> hosts = DrawHosts(0.4);
  for (const SimulatedHost* host : hosts) {
    HostLink& link = cluster_.fabric.GetLink(*host);
    link.send_bytes_per_second = random_.DrawOneOf<uint64_t>({0, 50'000, 500'000});
    link.receive_bytes_per_second = random_.DrawOneOf<uint64_t>({0, 50'000, 500'000});
  }
  co_await WaitForFaultDuration();
  for (const SimulatedHost* host : hosts) cluster_.fabric.GetLink(*host) = {};
}

Task<> FaultInjector::DropLargeMessages(size_t) {
  const std::vector<SimulatedHost*> hosts = DrawHosts(0.3);
  const auto max_bytes = random_.DrawOneOf<size_t>({200, 500, 1500});
  for (const SimulatedHost* host : hosts) cluster_.fabric.GetLink(*host).max_message_bytes = max_bytes;
  co_await WaitForFaultDuration();
  for (const SimulatedHost* host : hosts) cluster_.fabric.GetLink(*host) = {};
}

Task<> FaultInjector::RepeatShortOutages(size_t) {
  const std::vector<SimulatedHost*> hosts = DrawHosts(0.3);
  const Duration period = random_.DrawDuration(1ms, scenario_.cluster.timing.round_timeout);
  for (int count = 0; count < kOutageCount; ++count) {
    const std::vector<Link> links = BlockLinks(hosts, DrawHosts(1), false);
    co_await administrator_.host.Sleep(period);
    UnblockLinks(links);
    co_await administrator_.host.Sleep(period / 4);
  }
}

Task<> FaultInjector::MoveDropBetweenServers(size_t server_index) {
  const Duration period = random_.DrawDuration(1ms, scenario_.cluster.timing.round_timeout);
  for (size_t offset = 0; offset < kOutageCount; ++offset) {
    const std::vector<Link> links =
        BlockLinks({&GetSetMember(server_index, offset).host}, DrawHosts(1), false);
    co_await administrator_.host.Sleep(period);
    UnblockLinks(links);
  }
}

Task<> FaultInjector::ForgetConnections(size_t) {
  for (const SimulatedHost* host : DrawHosts(0.4)) cluster_.fabric.ForgetConnections(*host);
  co_return;
}

}  // namespace mendfs
