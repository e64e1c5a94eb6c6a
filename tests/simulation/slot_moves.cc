#include "simulation/slot_moves.h"

#include <map>

#include "client/layout/layout_register.h"
#include "register/set_registers.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/set_changes.h"

namespace mendfs {
namespace {

struct ReplicaContent {
  std::map<Slot, SlotGate> gates;
  std::map<Slot, Key> first_keys;  // Of the other records.
};

Task<Result<ReplicaContent>> ScanReplicaContent(Session& session, size_t set_index, size_t replica_index) {
  SetRegisters registers(session.cluster, set_index, {.is_replication = true});
  ReplicaContent content;
  for (std::optional<Key> key = Key(); key;) {
    const Outcome<ScanReply> reply = co_await registers.ScanReplica(replica_index, {.begin = *key});
    if (!reply) co_return MakeError(EAGAIN, "replica {} of set {} refuses a scan", replica_index, set_index);
    for (const ScanRow& row : reply->rows) {
      if (GetKind(row.key) != KeyKind::kSlotGate) {
        content.first_keys.try_emplace(GetSlot(row.key), row.key);
        continue;
      }
      CO_ASSIGN_OR_RETURN(const Value value, Decode<Value>(row.record.value));
      if (const SlotGate* gate = value.FindGate()) content.gates[GetSlot(row.key)] = *gate;
    }
    key = reply->next_key;
  }
  co_return content;
}

// The target is the only owner if its gates are kOwned and those of all other sets are kMoved.
Result<> CheckReplicaContent(const ClusterMap& map, size_t set_index, const ReplicaContent& content,
                             bool checks_records) {
  const Layout& layout = map.GetLayout();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto stored = content.gates.find(slot);
    const SlotGate gate = stored != content.gates.end()
                              ? stored->second
                              : SlotGate::MakeInitial(slot, set_index, map.GetInitialSetCount());
    const size_t target_index = layout.GetTargetSet(map, slot);
    if (gate.state == (target_index == set_index ? GateState::kOwned : GateState::kMoved) &&
        !gate.keeps_orphans && !gate.needs_release)
      continue;
    return MakeError(EUCLEAN,
                     "slot {} has target {}, and at set {} state {}, move_id {}, keeps_orphans {}, "
                     "needs_release {}",
                     slot, target_index, set_index, static_cast<int>(gate.state), gate.move_id,
                     gate.keeps_orphans, gate.needs_release);
  }
  for (const auto& [slot, key] : content.first_keys) {
    if (checks_records && layout.GetTargetSet(map, slot) != set_index)
      return MakeError(EUCLEAN, "set {} keeps {} after the release of its slot", set_index, FormatKey(key));
  }
  return {};
}

Task<Result<>> CheckAllReplicas(Session& session, bool checks_records) {
  if (!co_await RefreshLayout(session)) co_return MakeError(EAGAIN, "the layout is unreadable");
  for (const size_t set_index : session.cluster.map.ListRemainingSetIndexes()) {
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      CO_ASSIGN_OR_RETURN(const ReplicaContent content,
                          co_await ScanReplicaContent(session, set_index, replica_index));
      CO_RETURN_IF_ERROR(CheckReplicaContent(session.cluster.map, set_index, content, checks_records));
    }
  }
  co_return {};
}

}  // namespace

Task<size_t> AddSimulatedSet(Session& session, SimulatedCluster& cluster) {
  const size_t set_index = session.cluster.GetSetCount();
  const size_t first_index = session.cluster.map.GetServerCount();
  ServerAddition addition{.state = SetState::kActive};
  for (size_t index = first_index; index < first_index + kReplicaCount; ++index)
    addition.servers.push_back({cluster.servers.at(index).GetOptions().GetAdvertisedAddress()});
  while (!co_await AddServers(session, addition))
    co_await session.scheduler.Sleep(session.cluster.timing.round_timeout);
  for (size_t index = first_index; index < first_index + kReplicaCount; ++index)
    cluster.servers[index].Start();
  co_return set_index;
}

Task<> SetSlotTargets(Session& session, std::vector<Slot> slots, size_t set_index) {
  const auto set_targets = [&](Layout& layout) -> Result<> {
    for (const Slot slot : slots) layout.SetTargetSet(session.cluster.map, slot, set_index);
    return {};
  };
  while (!co_await ChangeLayout(session, set_targets))
    co_await session.scheduler.Sleep(session.cluster.timing.round_timeout);
}

Task<> MoveSlots(Session& session, std::vector<Slot> slots, size_t set_index) {
  co_await SetSlotTargets(session, slots, set_index);
  for (const Slot slot : slots) {
    while (true) {
      const Result<SlotGate> gate = co_await ReadSlotGate(session, set_index, slot);
      if (gate && gate->state == GateState::kOwned) break;
      co_await session.scheduler.Sleep(session.cluster.timing.hedge_delay);
    }
  }
}

Task<Result<SlotGate>> ReadSlotGate(Session& session, size_t set_index, Slot slot) {
  SetRegisters registers(session.cluster, set_index);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await registers.Read(MakeSlotGateKey(slot)));
  if (const SlotGate* gate = snapshot->value.FindGate()) co_return *gate;
  co_return SlotGate::MakeInitial(slot, set_index, session.cluster.map.GetInitialSetCount());
}

Task<Result<>> WaitForMoves(Session& session) {
  const Timing& timing = session.cluster.timing;
  // A release may wait for the open files of a killed client, and another move of the slot may follow it.
  // Servers that have missed the announcement of a layout find it at their next poll.
  const TimePoint deadline = session.scheduler.GetTime() + 3 * timing.GetSilenceLimit() +
                             10 * timing.operation_timeout + 2 * timing.reachability_interval;
  const auto wait_for_rebalance = [&]() -> Task<> { MENDFS_CHECK(co_await WaitForRebalance(session)); };
  TaskScope rebalance;
  rebalance.Spawn(wait_for_rebalance());
  while (!rebalance.IsEmpty() && session.scheduler.GetTime() < deadline)
    co_await session.scheduler.Sleep(timing.digest_interval);
  // The third replica of a set may get its gates later.
  while (true) {
    const Result<> result = co_await CheckAllReplicas(session, /*checks_records=*/false);
    if (result && rebalance.IsEmpty()) co_return {};
    if (session.scheduler.GetTime() >= deadline) {
      co_return MakeError(EAGAIN, "a move did not end: {}",
                          result ? "only WaitForRebalance still waits" : result.error().message);
    }
    co_await session.scheduler.Sleep(2 * timing.round_timeout);
  }
}

Task<Result<>> CheckSlotOwnership(Session& session) {
  return CheckAllReplicas(session, /*checks_records=*/true);
}

}  // namespace mendfs
