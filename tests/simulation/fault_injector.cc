#include "simulation/fault_injector.h"

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

// The linearizability search is exponential in the number of unknown outcomes.
constexpr ptrdiff_t kMaxUnknownOutcomeCount = 12;
constexpr size_t kMaxActiveFaultCount = 4;
constexpr int kFlapCount = 5;

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation, SimulatedCluster& cluster,
                             SimulatedClient& administrator, const Scenario& scenario, Workload& workload,
                             const History& history, Signal& trigger, Signal& takeover, MoveWorkload* moves)
    : simulation_(simulation),
      random_(simulation.GetRandom()),
      cluster_(cluster),
      administrator_(administrator),
      scenario_(scenario),
      workload_(workload),
      history_(history),
      trigger_(trigger),
      takeover_(takeover),
      moves_(moves),
      sets_(scenario.cluster.set_count + scenario.cluster.added_set_count),
      capacities_(cluster.servers.size(), scenario.cluster.disk.capacity_bytes),
      active_faults_(administrator.host) {}

const std::vector<FaultInjector::FaultType>& FaultInjector::GetFaultTypes() {
  static const std::vector<FaultType> kFaultTypes = {
      {"crash", &FaultInjector::CrashServer, true},
      {"freeze", &FaultInjector::FreezeServer, true},
      {"isolate", &FaultInjector::IsolateServer, true},
      {"reset connections", &FaultInjector::ResetServerConnections, true},
      {"slow disk", &FaultInjector::SlowDownDisk, true},
      {"hang a disk", &FaultInjector::HangDisk, true},
      {"wipe", &FaultInjector::WipeDisk, true, DiskDamage::kEndsWithRebuild},
      {"restore", &FaultInjector::RestoreDisk, true, DiskDamage::kEndsWithRebuild},
      {"corrupt", &FaultInjector::CorruptDisk, false, DiskDamage::kLatent},
      {"failed sync", &FaultInjector::FailSync, false},
      {"full disk", &FaultInjector::FillDisk, false},
      {"disk filled by another program", &FaultInjector::FillDiskByOtherProgram, false},
      {"kill a client", &FaultInjector::KillClient, true},
      {"freeze a client", &FaultInjector::FreezeClient, true},
      {"cut all power", &FaultInjector::CutAllPower, false},
      {"partition", &FaultInjector::PartitionNetwork, false},
      {"degrade the network", &FaultInjector::DegradeNetwork, false},
      {"flip bits", &FaultInjector::FlipBits, true},
      {"redirect an address", &FaultInjector::RedirectAddress, true},
      {"misconfigure a client", &FaultInjector::MisconfigureClient, false},
      {"stall hosts", &FaultInjector::StallHosts, false},
      {"flap links", &FaultInjector::FlapLinks, false},
      {"limit the bandwidth", &FaultInjector::LimitBandwidth, false},
      {"drop large messages", &FaultInjector::DropLargeMessages, false},
      {"repeat short outages", &FaultInjector::RepeatShortOutages, false},
      {"move a drop between servers", &FaultInjector::MoveDropBetweenServers, false},
      {"forget connections", &FaultInjector::ForgetConnections, false},
      {"separate peers", &FaultInjector::SeparatePeers, false},
      {"roll back", &FaultInjector::RollBackDisk, true, DiskDamage::kEndsWithRebuild},
      {"skew a clock", &FaultInjector::SkewClock, true},
      {"pause all clients", &FaultInjector::PauseAllClients, false},
      {"limit accepts to one replica", &FaultInjector::LimitAcceptsToOneReplica, false},
      {"stop beyond the history lifetime", &FaultInjector::StopBeyondHistoryLifetime, true},
      {"interrupt a catch-up", &FaultInjector::InterruptCatchUp, false},
      {"isolate all servers beyond all timers", &FaultInjector::IsolateServersBeyondAllTimers, false},
      {"replace a machine", &FaultInjector::ReplaceMachine, true, DiskDamage::kEndsWithRebuild},
      {"zero the last batch", &FaultInjector::ZeroLastBatch, false, DiskDamage::kLatent},
      {"damage the index", &FaultInjector::DamageIndex, false, DiskDamage::kLatent},
      {"fail reads", &FaultInjector::FailReads, false},
      {"kill a disk", &FaultInjector::KillDisk, true, DiskDamage::kEndsWithRebuild},
      {"replace a live server", &FaultInjector::ReplaceLiveServer, false},
      {"reboot", &FaultInjector::RebootServer, true},
      {"restart a container", &FaultInjector::RestartContainer, true},
      {"lose confirmed writes", &FaultInjector::LoseConfirmedWrites, false, DiskDamage::kEndsWithRebuild},
      {"roll back to a shutdown", &FaultInjector::RollBackToShutdown, false, DiskDamage::kEndsWithRebuild},
      {"cut the power and skip a server", &FaultInjector::CutPowerAndSkipServer, false},
  };
  return kFaultTypes;
}

bool FaultInjector::AreUnknownOutcomesAtLimit() const {
  return std::ranges::count_if(history_, HasUnknownOutcome) >= kMaxUnknownOutcomeCount;
}

std::vector<uint32_t> FaultInjector::DrawFaultWeights() {
  const bool is_focused = scenario_.workload.focus == Focus::kOneFile;
  if (!is_focused && (scenario_.spare_use != SpareUse::kNone ||
                      scenario_.fault_level != FaultLevel::kUnrestricted || !random_.DrawChance(0.08))) {
    std::vector<uint32_t> weights = DrawWeights(random_, GetFaultTypes().size());
    const bool replaces_silence = scenario_.spare_use == SpareUse::kReplaceSilentServers;
    for (size_t index = 0; scenario_.spare_use != SpareUse::kNone && index < weights.size(); ++index) {
      const FaultType& type = GetFaultTypes()[index];
      if (type.inject == &FaultInjector::ReplaceLiveServer ||
          type.inject == (replaces_silence ? &FaultInjector::CrashServer : &FaultInjector::KillDisk))
        weights[index] += 15;
      if (replaces_silence && type.damage != DiskDamage::kNone) weights[index] = 0;
    }
    return weights;
  }
  const auto fault =
      !is_focused
          ? &FaultInjector::InterruptCatchUp
          : random_.DrawOneOf({&FaultInjector::PauseAllClients, &FaultInjector::PauseAllClients,
                               &FaultInjector::SeparatePeers, &FaultInjector::LimitAcceptsToOneReplica});
  std::vector<uint32_t> weights;
  for (const FaultType& type : GetFaultTypes()) weights.push_back(type.inject == fault ? 1 : 0);
  return weights;
}

Task<> FaultInjector::Run() {
  SimulatedHost& host = administrator_.host;
  const std::vector<uint32_t> weights = DrawFaultWeights();
  const Duration max_interval = scenario_.max_fault_interval;
  TaskGroup unequal_disks(host);
  if (scenario_.fault_level == FaultLevel::kUnrestricted && random_.DrawChance(0.15))
    unequal_disks.Spawn(UseUnequalDisks());
  while (!workload_.IsFinished()) {
    co_await host.Sleep(random_.DrawDuration(max_interval / 20, max_interval));
    if (scenario_.fault_level == FaultLevel::kNone || AreUnknownOutcomesAtLimit()) continue;
    if (simulation_.GetTrueTime() > kMaxInjectionTime) continue;
    co_await active_faults_.WaitUntilBelow(
        scenario_.workload.focus == Focus::kOneFile ? 1 : kMaxActiveFaultCount);
    if (scenario_.moves.focuses_faults &&
        (co_await InjectFaultAtMoveStep(weights) || random_.DrawChance(0.7)))
      continue;
    if (random_.DrawChance(0.5)) {
      co_await trigger_.Wait(host.GetTime() + scenario_.workload.max_pause);
      co_await host.Sleep(random_.DrawDuration(10us, 3ms));
    }
    static constexpr FaultType kOutage{"take the quorum away", &FaultInjector::TakeQuorumAway, true};
    const bool is_outage = scenario_.cluster.timing.WaitsForOutages() && random_.DrawChance(0.5);
    static constexpr FaultType kFailedAppend{"supersede a failed accept",
                                             &FaultInjector::SupersedeFailedAccept, false};
    const bool fails_append = scenario_.workload.focus == Focus::kPieces &&
                              scenario_.fault_level == FaultLevel::kUnrestricted && random_.DrawChance(0.15);
    const FaultType* type = is_outage ? &kOutage : &kFailedAppend;
    if (!is_outage && !fails_append) type = &GetFaultTypes()[random_.DrawWeightedIndex(weights)];
    active_faults_.Spawn(InjectFault(*type, DrawServerIndex()));
  }
  co_await active_faults_.WaitUntilBelow(1);
  co_await unequal_disks.WaitForAll();
}

std::optional<Duration> FaultInjector::GetSilenceAfter(Fault fault) const {
  constexpr std::array kServerFaults{&FaultInjector::CrashServer,
                                     &FaultInjector::FreezeServer,
                                     &FaultInjector::ResetServerConnections,
                                     &FaultInjector::SlowDownDisk,
                                     &FaultInjector::HangDisk,
                                     &FaultInjector::WipeDisk,
                                     &FaultInjector::RestoreDisk,
                                     &FaultInjector::CorruptDisk,
                                     &FaultInjector::FailSync,
                                     &FaultInjector::FillDisk,
                                     &FaultInjector::KillClient,
                                     &FaultInjector::CutAllPower,
                                     &FaultInjector::RollBackDisk,
                                     &FaultInjector::SkewClock,
                                     &FaultInjector::StopBeyondHistoryLifetime,
                                     &FaultInjector::ZeroLastBatch,
                                     &FaultInjector::DamageIndex,
                                     &FaultInjector::FailReads,
                                     &FaultInjector::RebootServer,
                                     &FaultInjector::RestartServer,
                                     &FaultInjector::FreezeServerUntilMoveStep,
                                     &FaultInjector::RestartContainer,
                                     &FaultInjector::CutPowerAndSkipServer};
  // The latter records its own period.
  if (std::ranges::count(kServerFaults, fault) > 0 || fault == &FaultInjector::TakeQuorumAway ||
      fault == &FaultInjector::IsolateServersBeyondAllTimers)
    return std::nullopt;
  const Timing& timing = scenario_.cluster.timing;
  const bool leaves_delays = fault == &FaultInjector::DegradeNetwork || fault == &FaultInjector::StallHosts;
  return leaves_delays ? 2 * timing.history_lifetime : timing.round_timeout;
}

Task<> FaultInjector::InjectFault(const FaultType& type, size_t server_index) {
  SetState& set = sets_[scenario_.spare_use == SpareUse::kNone ? server_index / kReplicaCount : 0];
  const bool is_masked = scenario_.fault_level == FaultLevel::kMasked;
  if (is_masked && (!type.is_maskable || std::exchange(set.is_impaired, true))) co_return;
  if (type.damage != DiskDamage::kNone) {
    if (std::exchange(set.is_being_damaged, true)) co_return;
    ++set.damage_count;
    if (set.damaged_server_index) server_index = *set.damaged_server_index;
    set.damaged_server_index = server_index;
    has_damaged_disk_ = true;
  }
  simulation_.Trace("FAULT {} (s{})", type.name, server_index);
  CountBranch(fmt::format("fault: {}", type.name));
  const uint64_t damage_count = set.damage_count;
  const std::optional<Duration> silence = GetSilenceAfter(type.inject);
  const size_t period_index = silence ? workload_.GetSilences().BeginPeriod() : 0;
  if (moves_ != nullptr) ++moves_->active_fault_counts[server_index];
  co_await (this->*type.inject)(server_index);
  if (moves_ != nullptr) --moves_->active_fault_counts[server_index];
  if (silence) workload_.GetSilences().EndPeriod(period_index, *silence);
  if (type.damage != DiskDamage::kNone) set.is_being_damaged = false;
  simulation_.Trace("FAULT ends: {} (s{})", type.name, server_index);
  if (!is_masked && (type.damage != DiskDamage::kEndsWithRebuild || random_.DrawChance(0.5))) co_return;
  // Until then a client may not have noticed that its connection to the server is dead.
  if (is_masked) co_await administrator_.host.Sleep(scenario_.cluster.network.keepalive_timeout);
  MENDFS_CHECK(co_await WaitForHeal(administrator_.GetSession()));
  set.is_impaired = false;
  if (set.damage_count != damage_count) co_return;
  set.damaged_server_index.reset();
  set.may_have_lost_writes = false;
}

Waiter FaultInjector::WaitForFaultDuration() {
  const Duration max_duration = scenario_.max_fault_duration;
  return administrator_.host.Sleep(random_.DrawDuration(max_duration / 100, max_duration));
}

CrashType FaultInjector::DrawCrashType() {
  return random_.DrawOneOf({CrashType::kProcess, CrashType::kPowerLoss});
}

std::vector<SimulatedHost*> FaultInjector::GetServerHosts() {
  std::vector<SimulatedHost*> hosts(cluster_.servers.size());
  std::ranges::transform(cluster_.servers, hosts.begin(),
                         [](SimulatedServer& server) { return &server.host; });
  return hosts;
}

std::vector<SimulatedHost*> FaultInjector::GetClientHosts() {
  std::vector<SimulatedHost*> hosts;
  for (Workload::Client& client : workload_.GetClients()) hosts.push_back(&client.process.host);
  return hosts;
}

std::vector<SimulatedHost*> FaultInjector::DrawHosts(double probability) {
  std::vector<SimulatedHost*> hosts = GetServerHosts();
  std::ranges::copy(GetClientHosts(), std::back_inserter(hosts));
  std::erase_if(hosts, [&](SimulatedHost*) { return !random_.DrawChance(probability); });
  return hosts;
}

std::vector<FaultInjector::Link> FaultInjector::BlockLinks(const std::vector<SimulatedHost*>& sources,
                                                           const std::vector<SimulatedHost*>& destinations,
                                                           bool is_one_way) {
  std::vector<Link> links;
  for (SimulatedHost* source : sources) {
    for (SimulatedHost* destination : destinations) {
      if (source == destination) continue;
      simulation_.Trace("block {} {} {}", source->GetName(), is_one_way ? "->" : "<->",
                        destination->GetName());
      links.emplace_back(source, destination);
      if (!is_one_way) links.emplace_back(destination, source);
    }
  }
  for (const auto& [source, destination] : links) cluster_.fabric.Block(*source, *destination);
  return links;
}

void FaultInjector::UnblockLinks(const std::vector<Link>& links) {
  for (const auto& [source, destination] : links) cluster_.fabric.Unblock(*source, *destination);
}

Task<> FaultInjector::BlockLinksTemporarily(std::vector<SimulatedHost*> sources,
                                            std::vector<SimulatedHost*> destinations, bool is_one_way) {
  const std::vector<Link> links = BlockLinks(sources, destinations, is_one_way);
  co_await WaitForFaultDuration();
  UnblockLinks(links);
}

Task<> FaultInjector::CrashServer(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  server.Crash(DrawCrashType());
  co_await WaitForFaultDuration();
  server.Start();
}

Task<> FaultInjector::FreezeServer(size_t server_index) {
  SimulatedHost& host = cluster_.servers[server_index].host;
  host.SetFrozen(true);
  co_await WaitForFaultDuration();
  host.SetFrozen(false);
}

Task<> FaultInjector::IsolateServer(size_t server_index) {
  const std::vector<SimulatedHost*> isolated = {&cluster_.servers[server_index].host};
  const std::vector<SimulatedHost*> others = DrawHosts(random_.DrawOneOf({0.5, 1.0}));
  const bool is_outbound = random_.DrawChance(0.5);
  co_await BlockLinksTemporarily(is_outbound ? isolated : others, is_outbound ? others : isolated,
                                 random_.DrawChance(0.5));
}

Task<> FaultInjector::ResetServerConnections(size_t server_index) {
  cluster_.fabric.ResetConnections(cluster_.servers[server_index].host);
  co_return;
}

Task<> FaultInjector::SlowDownDisk(size_t server_index) {
  SimulatedDisk& disk = cluster_.servers[server_index].disk;
  disk.SetMaxLatency(random_.DrawDuration(2ms, scenario_.cluster.timing.round_timeout));
  co_await WaitForFaultDuration();
  disk.SetMaxLatency(scenario_.cluster.disk.max_latency);
}

Task<> FaultInjector::HangDisk(size_t server_index) {
  using enum SimulatedDisk::HangMode;
  SimulatedDisk& disk = cluster_.servers[server_index].disk;
  TaskGroup reboot(administrator_.host);
  // The set then has no quorum, although two of its servers answer.
  if (scenario_.fault_level == FaultLevel::kUnrestricted && random_.DrawChance(0.3)) {
    reboot.Spawn(CrashServer(GetPeerServerIndexes(server_index)[0] % cluster_.servers.size()));
  }
  disk.SetHangMode(random_.DrawOneOf({kWrites, kWrites, kReads, kReadsAndWrites}));
  co_await WaitForFaultDuration();
  disk.SetHangMode(kNone);
  co_await reboot.WaitForAll();
}

Task<> FaultInjector::WipeDisk(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  server.Crash(DrawCrashType());
  server.disk.Wipe();
  co_await WaitForFaultDuration();
  server.Start();
}

Task<> FaultInjector::RestoreDisk(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  const SimulatedDisk::Image snapshot = server.disk.TakeSnapshot();
  co_await WaitForFaultDuration();
  simulation_.Trace("restore s{} now", server_index);
  server.Crash(DrawCrashType());
  server.disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kFileCopy);
  server.Start();
}

Task<> FaultInjector::CorruptDisk(size_t server_index) {
  SimulatedDisk& disk = cluster_.servers[server_index].disk;
  const auto corrupt = random_.DrawOneOf({&SimulatedDisk::CorruptBlob, &SimulatedDisk::CorruptBlob,
                                          &SimulatedDisk::CorruptLog, &SimulatedDisk::CorruptIndex,
                                          &SimulatedDisk::DeleteFile, &SimulatedDisk::MakeSectorUnreadable});
  disk.SetReadErrorCode(random_.DrawOneOf({EIO, ENODATA, EILSEQ}));
  (disk.*corrupt)();
  if (random_.DrawChance(0.5)) co_await CrashServer(server_index);
}

// A restart reads the whole index, so the salvage overlaps the workload and the other faults.
Task<> FaultInjector::DamageIndex(size_t server_index) {
  while (!cluster_.servers[server_index].disk.CorruptInnerIndexRows()) {
    if (workload_.IsFinished() || simulation_.GetTrueTime() > kMaxInjectionTime) co_return;
    co_await administrator_.host.Sleep(scenario_.cluster.timing.digest_interval);
  }
  if (random_.DrawChance(0.8)) co_await CrashServer(server_index);
}

// No byte is lost, so this may hit any number of disks.
Task<> FaultInjector::FailReads(size_t server_index) {
  cluster_.servers[server_index].disk.FailNextReads(1);
  co_return;
}

// The watermark must cover this without the peers, which other faults may stop or separate.
Task<> FaultInjector::ZeroLastBatch(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  if (!server.IsRunning()) co_return;
  server.Crash(CrashType::kProcess);
  server.disk.ZeroLastBatch();
  server.Start();
}

Task<> FaultInjector::FailSync(size_t server_index) {
  cluster_.servers[server_index].disk.FailNextSync();
  co_return;
}

Task<> FaultInjector::KillClient(size_t) {
  auto& clients = workload_.GetClients();
  Workload::Client& client = clients[random_.DrawBelow(clients.size())];
  simulation_.Trace("kill {}", client.process.host.GetName());
  client.process.Restart(DrawCrashType());
  workload_.StartClient(client);
  co_return;
}

Task<> FaultInjector::FreezeClient(size_t) {
  auto& clients = workload_.GetClients();
  Workload::Client& client = clients[random_.DrawBelow(clients.size())];
  simulation_.Trace("freeze {}", client.process.host.GetName());
  client.was_frozen = true;
  client.process.host.SetFrozen(true);
  co_await WaitForFaultDuration();
  client.process.host.SetFrozen(false);
}

Task<> FaultInjector::CutAllPower(size_t) {
  for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
  co_await WaitForFaultDuration();
  for (SimulatedServer& server : cluster_.servers) server.Start();
}

Task<> FaultInjector::PartitionNetwork(size_t) {
  const std::vector<SimulatedHost*> sources = DrawHosts(0.4);
  const std::vector<SimulatedHost*> destinations = DrawHosts(0.6);
  co_await BlockLinksTemporarily(sources, destinations, random_.DrawChance(0.3));
}

Task<> FaultInjector::DegradeNetwork(size_t) {
  NetworkConditions& conditions = cluster_.fabric.conditions;
  conditions.slow_probability = random_.DrawOneOf({0.01, 0.05, 0.3});
  conditions.max_delay = random_.DrawDuration(2ms, scenario_.cluster.timing.history_lifetime * 2);
  conditions.reset_probability = random_.DrawOneOf({0.0, 0.01, 0.1});
  co_await WaitForFaultDuration();
  conditions = scenario_.cluster.network;
}

// The skew stays after the fault, until another one makes that clock jump again.
Task<> FaultInjector::SkewClock(size_t) {
  for (SimulatedHost* host : DrawHosts(0.3)) {
    const Duration skew = random_.DrawDuration(1ms, 100h) * random_.DrawOneOf({-1, 0, 1});
    simulation_.Trace("skew {} by {} ms", host->GetName(), skew / 1ms);
    host->SetWallClockSkew(skew);
  }
  co_return;
}

// A stall can fall between any two steps of a protocol.
Task<> FaultInjector::StallHosts(size_t) {
  const std::vector<SimulatedHost*> hosts = DrawHosts(0.5);
  for (SimulatedHost* host : hosts) {
    host->SetStalls(random_.DrawOneOf({0.02, 0.2}),
                    random_.DrawDuration(3ms, scenario_.cluster.timing.history_lifetime * 2));
  }
  co_await administrator_.host.Sleep(scenario_.max_fault_interval * 2);
  for (SimulatedHost* host : hosts) host->SetStalls(0, {});
}

// Leaves each client with a changing minority of the servers, so that accepts stay unchosen.
Task<> FaultInjector::FlapLinks(size_t server_index) {
  TaskGroup blocks(administrator_.host);
  for (Workload::Client& client : workload_.GetClients()) {
    for (SimulatedServer& server : cluster_.servers) {
      if (random_.DrawChance(0.5))
        blocks.Spawn(BlockLinksTemporarily({&client.process.host}, {&server.host}, true));
    }
  }
  co_await blocks.WaitUntilBelow(1);
  // What is still held back must not arrive late.
  if (random_.DrawChance(0.5)) cluster_.fabric.ResetConnections(cluster_.servers[server_index].host);
}

// Stops all heal between the servers, while the clients make their replicas diverge.
Task<> FaultInjector::SeparatePeers(size_t server_index) {
  const std::vector<Link> links = BlockLinks(GetServerHosts(), GetServerHosts(), true);
  for (int flap_count = 0; flap_count < kFlapCount; ++flap_count) co_await FlapLinks(server_index);
  UnblockLinks(links);
}

// A rollback at block level is detectable only by peers that are up and have seen a later state of the disk.
Task<> FaultInjector::RollBackDisk(size_t server_index) {
  if (scenario_.fault_level != FaultLevel::kMasked) co_return co_await WipeDisk(server_index);
  SimulatedServer& server = cluster_.servers[server_index];
  const SimulatedDisk::Image snapshot = server.disk.TakeSnapshot();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    co_await (random_.DrawChance(0.2) ? WipeDisk(server_index) : CrashServer(server_index));
    MENDFS_CHECK(co_await WaitForHeal(administrator_.GetSession()));
  }
  co_await administrator_.host.Sleep(2 * scenario_.cluster.network.keepalive_timeout +
                                     6 * scenario_.cluster.timing.digest_interval);
  server.Crash(DrawCrashType());
  server.disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
  server.Start();
}

}  // namespace mendfs
