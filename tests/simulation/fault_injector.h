// Injects a random mix of faults, each of which ends by itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/task_group.h"
#include "simulation/move_workload.h"
#include "simulation/scenario.h"
#include "simulation/workload.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// Disk damage stays within what three replicas tolerate: one disk per set until the set has healed. With
// spares, which move between the sets, it is one disk of the cluster.
class FaultInjector {
 public:
  // Runs on the host of `administrator`. Half of the faults are injected shortly after `trigger` is notified.
  // `takeover` is notified at each kTakeoverBranch. `moves` is null in a run without moves.
  FaultInjector(Simulation& simulation, SimulatedCluster& cluster, SimulatedClient& administrator,
                const Scenario& scenario, Workload& workload, const History& history, Signal& trigger,
                Signal& takeover, MoveWorkload* moves);

  // Returns when the workload has finished and all faults have ended.
  Task<> Run();
  bool HasDamagedDisk() const { return has_damaged_disk_; }
  // The server on `host` may have lost a write that only one peer holds, so it is the damaged one of its set.
  void RecordLostKeys(const SimulatedHost& host);

 private:
  using Fault = Task<> (FaultInjector::*)(size_t server_index);

  using Link = std::pair<SimulatedHost*, SimulatedHost*>;

  enum class DiskDamage : uint8_t { kNone, kLatent, kEndsWithRebuild };

  struct FaultType {
    const char* name;
    Fault inject;
    // Whether it impairs only its one server, or only a client.
    bool is_maskable;
    DiskDamage damage = DiskDamage::kNone;
  };

  struct SetState {
    bool is_impaired = false;
    // A server whose disk is being rebuilt, or may hold damage that nothing has detected.
    std::optional<size_t> damaged_server_index;
    std::optional<size_t> replaced_server_index;
    uint64_t damage_count = 0;
    bool is_being_damaged = false;
    bool may_have_lost_writes = false;  // On the damaged server. An operator must then skip no peer.
  };

  static const std::vector<FaultType>& GetFaultTypes();
  std::vector<uint32_t> DrawFaultWeights();
  bool AreUnknownOutcomesAtLimit() const;
  // Empty if clients keep reaching the servers that are up. Otherwise how long its delays outlast the fault.
  std::optional<Duration> GetSilenceAfter(Fault fault) const;
  Task<> InjectFault(const FaultType& type, size_t server_index);
  // Returns false if it has injected no fault.
  Task<bool> InjectFaultAtMoveStep(const std::vector<uint32_t>& weights);
  // Omits the servers of the sets that are not added yet, or removed.
  size_t DrawServerIndex();
  Task<> UseUnequalDisks();
  Waiter WaitForFaultDuration();
  std::vector<Link> BlockLinks(const std::vector<SimulatedHost*>& sources,
                               const std::vector<SimulatedHost*>& destinations, bool is_one_way);
  void UnblockLinks(const std::vector<Link>& links);
  Task<> BlockLinksTemporarily(std::vector<SimulatedHost*> sources, std::vector<SimulatedHost*> destinations,
                               bool is_one_way);
  std::vector<SimulatedHost*> GetServerHosts();
  std::vector<SimulatedHost*> GetClientHosts();
  std::vector<SimulatedHost*> DrawHosts(double probability);
  // Counts cyclically from `server_index` within its set.
  SimulatedServer& GetSetMember(size_t server_index, size_t offset);
  CrashType DrawCrashType();

  Task<> CrashServer(size_t server_index);
  Task<> FreezeServer(size_t server_index);
  Task<> IsolateServer(size_t server_index);
  Task<> ResetServerConnections(size_t server_index);
  Task<> SlowDownDisk(size_t server_index);
  Task<> HangDisk(size_t server_index);
  Task<> WipeDisk(size_t server_index);
  Task<> RestoreDisk(size_t server_index);
  Task<> CorruptDisk(size_t server_index);
  Task<> DamageIndex(size_t server_index);
  Task<> FailReads(size_t server_index);
  Task<> ZeroLastBatch(size_t server_index);
  Task<> FailSync(size_t server_index);
  Task<> FillDisk(size_t server_index);
  Task<> FillDiskByOtherProgram(size_t server_index);
  Task<> KillClient(size_t server_index);
  Task<> FreezeClient(size_t server_index);
  Task<> CutAllPower(size_t server_index);
  Task<> PartitionNetwork(size_t server_index);
  Task<> DegradeNetwork(size_t server_index);
  Task<> FlipBits(size_t server_index);
  Task<> RedirectAddress(size_t server_index);
  Task<> MisconfigureClient(size_t server_index);
  Task<> SkewClock(size_t server_index);
  Task<> StallHosts(size_t server_index);
  Task<> FlapLinks(size_t server_index);
  Task<> LimitBandwidth(size_t server_index);
  Task<> DropLargeMessages(size_t server_index);
  Task<> RepeatShortOutages(size_t server_index);
  Task<> MoveDropBetweenServers(size_t server_index);
  Task<> ForgetConnections(size_t server_index);
  Task<> SeparatePeers(size_t server_index);
  Task<> RollBackDisk(size_t server_index);
  Task<> PauseAllClients(size_t server_index);
  Task<> LimitAcceptsToOneReplica(size_t server_index);
  Task<> SupersedeFailedAccept(size_t server_index);
  Task<> InterruptCatchUp(size_t server_index);
  Task<> WaitForCatchUpProgress(size_t source_index, size_t server_index);
  Task<> StopBeyondHistoryLifetime(size_t server_index);
  Task<> IsolateServersBeyondAllTimers(size_t server_index);
  // The next six are not among GetFaultTypes.
  Task<> TakeQuorumAway(size_t server_index);
  Task<> FreezeClientAcrossMoves(size_t server_index);
  Task<> HideServerFromClients(size_t server_index);
  Task<> HideServerFromServers(size_t server_index);
  Task<> RestartServer(size_t server_index);
  Task<> FreezeServerUntilMoveStep(size_t server_index);
  Task<> ReplaceMachine(size_t server_index);
  Task<> KillDisk(size_t server_index);
  Task<> ReplaceLiveServer(size_t server_index);
  Task<> RebootServer(size_t server_index);
  Task<> RestartContainer(size_t server_index);
  Task<> LoseConfirmedWrites(size_t server_index);
  Task<> RollBackToShutdown(size_t server_index);
  Task<> CutPowerAndSkipServer(size_t server_index);
  Task<> PowerOffCleanly(SimulatedServer& server);
  // Blocks the server's links to all clients and to its peers.
  std::vector<Link> IsolateMember(size_t server_index);
  Task<> StartBesideLaggingPeer(size_t server_index, size_t holder_index, const std::vector<Link>& links);
  // The first step of `mendfs server replace`.
  Task<> SkipIfAwaited(size_t server_index);
  Task<Result<>> AnnounceNewAddress(size_t server_index, const std::string& address);

  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  SimulatedClient& administrator_;
  const Scenario& scenario_;
  Workload& workload_;
  const History& history_;
  Signal& trigger_;
  Signal& takeover_;
  MoveWorkload* moves_;
  std::vector<SetState> sets_;
  std::vector<uint64_t> capacities_;  // By server, in bytes.
  bool has_damaged_disk_ = false;
  bool is_replacing_ = false;
  bool is_catch_up_interrupted_ = false;
  bool has_isolated_all_servers_ = false;
  TaskGroup active_faults_;
};

}  // namespace mendfs
