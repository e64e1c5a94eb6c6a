// The faults of FaultInjector after which a server cannot prove its log complete by itself.
#include "base/test_hooks.h"
#include "simulation/fault_injector.h"
#include "tools/admin/replace_server.h"

namespace mendfs {

void FaultInjector::RecordLostKeys(const SimulatedHost& host) {
  for (size_t index = 0; index < cluster_.servers.size(); ++index) {
    if (&cluster_.servers[index].host != &host) continue;
    SetState& set = sets_[scenario_.spare_use == SpareUse::kNone ? index / kReplicaCount : 0];
    if (!set.damaged_server_index) set.damaged_server_index = index;
  }
}

// A server that is still running after the timeout loses its power, as with a service manager.
Task<> FaultInjector::PowerOffCleanly(SimulatedServer& server) {
  TaskScope shutdown;
  shutdown.Spawn(server.ShutDown());
  co_await administrator_.host.Sleep(scenario_.cluster.timing.digest_interval +
                                     8 * scenario_.cluster.disk.max_latency);
  server.Crash(CrashType::kPowerLoss);
}

Task<> FaultInjector::RebootServer(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  co_await PowerOffCleanly(server);
  co_await WaitForFaultDuration();
  server.Start();
}

Task<> FaultInjector::RestartContainer(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  server.Crash(CrashType::kProcess);
  server.disk.DeleteVolatileWatermarks();
  co_await WaitForFaultDuration();
  server.Start();
}

std::vector<FaultInjector::Link> FaultInjector::IsolateMember(size_t server_index) {
  std::vector<SimulatedHost*> hosts = GetClientHosts();
  for (const size_t index : GetPeerServerIndexes(server_index))
    hosts.push_back(&cluster_.servers[index].host);
  return BlockLinks({&cluster_.servers[server_index].host}, hosts, false);
}

// The holder, which alone shares the lost writes, is down before or just after the server's start. `links`
// have kept the writes from the third member.
Task<> FaultInjector::StartBesideLaggingPeer(size_t server_index, size_t holder_index,
                                             const std::vector<Link>& links) {
  SimulatedServer& holder = cluster_.servers[holder_index];
  const Timing& timing = scenario_.cluster.timing;
  sets_[server_index / kReplicaCount].may_have_lost_writes = true;
  holder.Crash(DrawCrashType());
  // What is still held back must not arrive late.
  for (const size_t index : GetPeerServerIndexes(holder_index))
    cluster_.fabric.ResetConnections(cluster_.servers[index].host);
  UnblockLinks(links);
  cluster_.servers[server_index].Start();
  if (random_.DrawChance(0.5)) {
    co_await administrator_.host.Sleep(timing.lease_duration);
    holder.Start();
    co_await administrator_.host.Sleep(
        random_.DrawDuration(timing.digest_interval / 4, 2 * timing.lease_duration));
    holder.Crash(DrawCrashType());
  }
  co_await administrator_.host.Sleep(timing.lease_duration + 2 * timing.round_timeout);
  holder.Start();
}

// In a power cut, or while the disk is detached from a container. With spares, the holder could retire.
Task<> FaultInjector::LoseConfirmedWrites(size_t server_index) {
  if (scenario_.spare_use != SpareUse::kNone) co_return co_await WipeDisk(server_index);
  SimulatedServer& server = cluster_.servers[server_index];
  std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(server_index);
  if (random_.DrawChance(0.5)) std::ranges::reverse(peer_indexes);
  const auto [holder_index, lagging_index] = peer_indexes;
  std::vector<Link> links = IsolateMember(lagging_index);
  // Without digests, the holder's check cannot detect the loss.
  if (random_.DrawChance(0.5)) {
    std::ranges::copy(BlockLinks({&server.host}, {&cluster_.servers[holder_index].host}, false),
                      std::back_inserter(links));
  }
  const SimulatedDisk::Image snapshot = server.disk.TakeSnapshot();
  co_await WaitForFaultDuration();
  simulation_.Trace("s{} loses its writes now", server_index);
  const CrashType crash_type = DrawCrashType();
  server.Crash(crash_type);
  server.disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
  if (crash_type == CrashType::kPowerLoss) server.disk.CutPower();
  co_await StartBesideLaggingPeer(server_index, holder_index, links);
}

Task<> FaultInjector::RollBackToShutdown(size_t server_index) {
  if (scenario_.spare_use != SpareUse::kNone) co_return co_await WipeDisk(server_index);
  SimulatedServer& server = cluster_.servers[server_index];
  const Timing& timing = scenario_.cluster.timing;
  std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(server_index);
  if (random_.DrawChance(0.5)) std::ranges::reverse(peer_indexes);
  const auto [holder_index, lagging_index] = peer_indexes;
  const std::vector<Link> links = IsolateMember(lagging_index);
  co_await PowerOffCleanly(server);
  const SimulatedDisk::Image snapshot = server.disk.TakeSnapshot();
  server.Start();
  co_await administrator_.host.Sleep(timing.lease_duration + 2 * timing.digest_interval);
  co_await WaitForFaultDuration();
  simulation_.Trace("s{} returns to its shutdown now", server_index);
  server.Crash(CrashType::kPowerLoss);
  server.disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
  co_await StartBesideLaggingPeer(server_index, holder_index, links);
}

Task<> FaultInjector::SkipIfAwaited(size_t server_index) {
  Session& session = administrator_.GetSession();
  const Result<HealSummary> summary = co_await FetchHealSummary(session);
  if (const std::optional<size_t> member_index =
          summary ? summary->FindMemberIndex(server_index) : std::nullopt)
    std::ignore = co_await EndWaitForServer(session, *summary, *member_index);
}

// No disk loses a confirmed write, so the operator's command must cause no wrong answer.
Task<> FaultInjector::CutPowerAndSkipServer(size_t server_index) {
  SetState& set = sets_[scenario_.spare_use == SpareUse::kNone ? server_index / kReplicaCount : 0];
  if (set.may_have_lost_writes || std::exchange(set.is_being_damaged, true)) co_return;
  for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
  co_await WaitForFaultDuration();
  for (SimulatedServer& server : cluster_.servers) {
    if (&server != &cluster_.servers[server_index]) server.Start();
  }
  const Timing& timing = scenario_.cluster.timing;
  co_await administrator_.host.Sleep(timing.lease_duration + 2 * timing.round_timeout);
  co_await SkipIfAwaited(server_index);
  co_await WaitForFaultDuration();
  cluster_.servers[server_index].Start();
  set.is_being_damaged = false;
}

}  // namespace mendfs
