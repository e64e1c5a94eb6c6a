#include "server/heal/membership/gate_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "cluster/layout.h"
#include "rpc/call.h"
#include "server/heal/moves/gate_changes.h"
#include "server/heal/moves/grace_periods.h"
#include "server/replica/counter_margin.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentGateChecks = 128;
// In Table::kMetadata. The store has not been rolled back since its gates agreed with the other sets.
constexpr std::string_view kVerifiedGatesKey = "replica verified gates";
constexpr std::string_view kAwaitsRepairReason = "this set awaits `repair`";

// The values ascend with the share of a slot's files that a set has.
enum class CopyExtent : uint8_t { kNone, kPartial, kComplete };

CopyExtent GetCopyExtent(const SlotGate& gate) {
  if (!gate.IsForeign()) return CopyExtent::kComplete;
  if (gate.state == GateState::kImporting) return CopyExtent::kPartial;
  if (!gate.needs_release || gate.erased_move_id == gate.move_id) return CopyExtent::kNone;
  return gate.seal_id == 0 ? CopyExtent::kPartial : CopyExtent::kComplete;
}

// The best copy of a slot is the complete one that arrived last, and otherwise the import of the set that
// should own it.
std::tuple<CopyExtent, MoveId, MoveId> RankCopy(const SlotGate& gate, bool is_expected_owner) {
  const CopyExtent extent = GetCopyExtent(gate);
  if (extent == CopyExtent::kComplete) return {extent, gate.arrival_move_id, gate.IsForeign() ? 0 : 1};
  return {extent, is_expected_owner ? 1 : 0, gate.move_id};
}

size_t LoadAdoptedSetCount(Store& store) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kAdoptedSetCountKey);
  return row ? DecodeBigEndian(*row) : 0;
}

// Each step compares a chosen gate with locations that were known before it was read. A location is a fact
// about the past, so a gate that contradicts one has been rolled back, also while other moves are running.
class GateRecovery {
 public:
  explicit GateRecovery(HealContext& context) : context_(context) {}

  Task<Result<>> Run() {
    for (size_t set_index = 0; set_index < cluster_.GetSetCount(); ++set_index) {
      if (set_index != own_index_ && !cluster_.map.IsSetRemoved(set_index))
        CO_RETURN_IF_ERROR(co_await FetchSlotMap(set_index));
    }
    if (const size_t set_count = LoadAdoptedSetCount(context_.replica.store);
        cluster_.GetSetCount() < set_count) {
      co_return MakeError(EAGAIN, "its configuration lacks some of the {} sets with which it was adopted",
                          set_count);
    }
    if (cluster_.LacksSets()) co_return MakeError(EAGAIN, "a slot is on a set that the layout lacks");
    std::vector<SlotLocation> locations;
    TaskGroup checks(context_.scheduler);
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!MayBeOutdated(slot)) continue;
      co_await checks.WaitUntilBelow(kMaxConcurrentGateChecks);
      checks.Spawn(RecoverGate(slot, locations));
    }
    CO_RETURN_IF_ERROR(co_await checks.Join());
    // This replica may not have stored a rewrite yet.
    for (const SlotLocation& location : locations) {
      if (HasMissedDeparture(context_.replica.gates.Get(location.slot), location))
        co_return MakeError(EAGAIN, "it lacks the current gate of slot {}", location.slot);
    }
    co_return {};
  }

  // Returns once a chosen gate of the set contradicts the slot map. A replica that only lags gets its gate
  // from heal during the delay, and then sends no request. Returns at once if a set beyond `known_set_count`
  // may own slots already, because the layout can precede the slot map.
  Task<> WaitForRolledBackGate(size_t& known_set_count) {
    for (uint64_t checked_version = 0; !HasMissedJoiningSet(known_set_count);) {
      if (cluster_.GetSlotMap().GetVersion() == checked_version) {
        co_await cluster_.map_changed.Wait();
        continue;
      }
      checked_version = cluster_.GetSlotMap().GetVersion();
      std::vector<SlotLocation> locations = cluster_.GetSlotMap().ListLocations();
      const auto agrees_with_stored_gate = [this](const SlotLocation& location) {
        return !Contradicts(context_.replica.gates.Get(location.slot), location);
      };
      std::erase_if(locations, agrees_with_stored_gate);
      if (locations.empty()) continue;
      co_await context_.scheduler.Sleep(context_.replica.timing.survey_interval);
      for (const SlotLocation& location : locations) {
        if (agrees_with_stored_gate(location)) continue;
        const Result<SlotGate> gate = co_await ReadGate(own_index_, location.slot);
        if (gate && Contradicts(*gate, location)) co_return;
        if (gate) continue;
        checked_version = 0;
        break;
      }
    }
  }

 private:
  // An ordinary `set add` announces each set while it is joining. Updates `known_set_count`.
  bool HasMissedJoiningSet(size_t& known_set_count) const {
    for (size_t index = std::exchange(known_set_count, cluster_.GetSetCount()); index < known_set_count;
         ++index) {
      if (cluster_.map.GetLayout().GetSetState(index) != SetState::kJoining) return true;
    }
    return false;
  }

  // A replica's map has the locations that its gates prove. A server that does not vote, and so refuses the
  // ping, may have an empty or old disk. Without two voters, all three servers must therefore answer.
  Task<Result<>> FetchSlotMap(size_t set_index) {
    ReplicaSet& set = cluster_.GetSet(set_index);
    Call ping(set, PingRequest{});
    co_await ping.GatherQuorum({.initial_count = kReplicaCount});
    std::vector<size_t> voter_indexes;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (ping.GetStatus(index) == Status::kOk) voter_indexes.push_back(index);
    }
    const bool has_quorum = voter_indexes.size() >= kQuorumSize;
    Call call(set, cluster_.MakeSlotMapRequest());
    const auto has_replied = [&](size_t index) { return call.GetStatus(index) == Status::kOk; };
    const auto is_sufficient = [&] {
      return has_quorum ? std::ranges::count_if(voter_indexes, has_replied) >= int{kQuorumSize}
                        : call.CountStatus(Status::kOk) >= kQuorumSize;
    };
    if (!co_await call.Gather({.initial_count = kReplicaCount}, is_sufficient))
      co_return MakeError(EROFS, "set {} has no quorum", set_index);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (const std::optional<SlotMapReply>& reply = call.replies[index]) {
        cluster_.MergeSlotMapReply(*reply);
      } else if (!has_quorum) {
        const TimePoint deadline = context_.scheduler.GetTime() + cluster_.timing.round_timeout;
        const auto third_reply = co_await CallReplica(set, index, cluster_.MakeSlotMapRequest(), deadline);
        if (!third_reply) co_return MakeError(EROFS, "set {} has no quorum", set_index);
        cluster_.MergeSlotMapReply(*third_reply);
      }
    }
    co_return {};
  }

  SlotLocation GetLocation(Slot slot) const { return cluster_.GetSlotMap().GetLocation(slot); }

  static bool IsClaimed(const SlotGate& gate) {
    return !gate.IsForeign() && gate.move_id > gate.arrival_move_id;
  }

  // The slot has left the set since `gate`. After `repair`, each failed claim raises the move id of a gate
  // that has been rolled back, but not the id of its arrival.
  bool HasMissedDeparture(const SlotGate& gate, const SlotLocation& location) const {
    if (location.set_index == own_index_ || gate.state == GateState::kMoved) return false;
    return gate.move_id <= location.move_id ||
           (gate.state == GateState::kOwned && gate.arrival_move_id < location.move_id);
  }

  bool HasMissedArrival(const SlotGate& gate, const SlotLocation& location) const {
    return location.set_index == own_index_ && gate.IsForeign() && gate.move_id <= location.move_id;
  }

  // A further move could get an id that has been used.
  bool HasMissedClaim(const SlotGate& gate, const SlotLocation& location) const {
    return location.set_index == own_index_ && !gate.IsForeign() && gate.move_id < location.move_id;
  }

  bool HasMissedMove(const SlotGate& gate, const SlotLocation& location) const {
    return HasMissedArrival(gate, location) || HasMissedClaim(gate, location);
  }

  // No move causes this in a chosen gate. A source's gate is still kCommitted when its destination opens.
  bool Contradicts(const SlotGate& gate, const SlotLocation& location) const {
    return (gate.state < GateState::kCommitted && HasMissedDeparture(gate, location)) ||
           HasMissedArrival(gate, location);
  }

  bool MayBeOutdated(Slot slot) const {
    const SlotGate gate = context_.replica.gates.Get(slot);
    const SlotLocation location = GetLocation(slot);
    return IsClaimed(gate) || HasMissedDeparture(gate, location) || HasMissedMove(gate, location) ||
           (gate.keeps_orphans && !gate.IsForeign());
  }

  SetRegisters& GetRegisters(size_t set_index) {
    if (set_index == own_index_) return context_.GetOwnRegisters();
    return registers_.try_emplace(set_index, cluster_, set_index, RequestFlags{.is_replication = true})
        .first->second;
  }

  // Returns the chosen gate.
  Task<Result<SlotGate>> ReadGate(size_t set_index, Slot slot) {
    return ReadChosenGate(GetRegisters(set_index), cluster_.map, set_index, slot);
  }

  // Returns the chosen gate. Writes it in any case, which decides a version that only one replica has, and
  // brings it to this replica.
  Task<Result<SlotGate>> RewriteGate(size_t set_index, Slot slot,
                                     std::function<void(SlotGate&)> change = {}) {
    SlotGate gate;
    const auto change_value = [&](Proposal& proposal) -> Result<> {
      const SlotGate* stored = proposal.GetValue().FindGate();
      gate = stored != nullptr ? *stored
                               : SlotGate::MakeInitial(slot, set_index, cluster_.map.GetInitialSetCount());
      if (change) change(gate);
      proposal.Modify().content = gate;
      return {};
    };
    CO_RETURN_IF_ERROR(co_await GetRegisters(set_index).Update(MakeSlotGateKey(slot), change_value));
    if (const std::optional<SlotLocation> location = gate.FindLocation(slot, set_index))
      cluster_.MergeSlotLocation(*location);
    co_return gate;
  }

  // The source may have ended it in the lost state, and would not do so again. While it still has reports of
  // open files in the slot, it has not.
  Task<Result<bool>> HasGracePeriodEnded(Slot slot, const SlotGate& gate) {
    if (!gate.keeps_orphans || gate.IsForeign()) co_return false;
    const size_t source_index = gate.other_set_index;
    // See GracePeriodExpiry.
    if (source_index >= cluster_.GetSetCount() || cluster_.map.IsSetRemoved(source_index)) co_return false;
    // Only a gate without a grace period starts a move, such as one back to the source.
    CO_ASSIGN_OR_RETURN(const SlotGate source_gate, co_await ReadGate(source_index, slot));
    if (source_gate.state == GateState::kImporting && source_gate.move_id > gate.arrival_move_id)
      co_return true;
    std::vector<Slot> slots{slot};
    CO_ASSIGN_OR_RETURN(const std::set<Slot> closed_slots,
                        co_await FetchClosedSlots(cluster_.GetSet(source_index), std::move(slots)));
    co_return closed_slots.contains(slot);
  }

  // Appends the location that the gate agrees with.
  Task<Result<>> RecoverGate(Slot slot, std::vector<SlotLocation>& locations) {
    SlotLocation location = GetLocation(slot);
    CO_ASSIGN_OR_RETURN(const SlotGate own_gate, co_await RewriteGate(own_index_, slot));
    // The lost state may have committed this move, and have begun to open its destination.
    if (IsClaimed(own_gate) && own_gate.other_set_index < cluster_.GetSetCount() &&
        !cluster_.map.IsSetRemoved(own_gate.other_set_index))
      CO_RETURN_IF_ERROR(co_await RewriteGate(own_gate.other_set_index, slot));
    if (HasMissedMove(own_gate, location)) CO_RETURN_IF_ERROR(co_await ChooseOwner(location));
    CO_ASSIGN_OR_RETURN(const bool has_grace_period_ended, co_await HasGracePeriodEnded(slot, own_gate));
    location = GetLocation(slot);
    locations.push_back(location);
    CO_ASSIGN_OR_RETURN(const SlotGate final_gate,
                        co_await RewriteGate(own_index_, slot, [&](SlotGate& gate) {
                          if (HasMissedDeparture(gate, location)) {
                            CountBranch("recovered set closes a slot that has left it");
                            // Without a seal, the release would take the rows for those of a cancelled
                            // import.
                            if (!gate.IsForeign()) gate.seal_id |= 1U;
                            gate.state = GateState::kMoved;
                            gate.move_id = location.move_id;
                            gate.other_set_index = location.set_index;
                            gate.needs_release = true;
                            gate.keeps_orphans = false;
                          } else if (has_grace_period_ended && gate.move_id == own_gate.move_id) {
                            gate.keeps_orphans = false;
                          }
                        }));
    if (HasMissedMove(final_gate, location)) co_return MakeError(EAGAIN, "slot {} has moved meanwhile", slot);
    co_return {};
  }

  struct SlotCopy {
    size_t set_index = 0;
    SlotGate gate;
  };

  // Reads the gates of all other sets, and merges the locations that they prove.
  Task<Result<std::vector<SlotCopy>>> ListOtherCopies(Slot slot) {
    std::vector<SlotCopy> copies;
    for (const size_t set_index : cluster_.map.ListRemainingSetIndexes()) {
      if (set_index == own_index_) continue;
      CO_ASSIGN_OR_RETURN(SlotGate gate, co_await ReadGate(set_index, slot));
      if (const std::optional<SlotLocation> known = gate.FindLocation(slot, set_index))
        cluster_.MergeSlotLocation(*known);
      if (gate.state != GateState::kOwned && !gate.IsForeign())
        co_return MakeError(EAGAIN, "set {} has not finished the move of slot {}", set_index, slot);
      copies.push_back({set_index, std::move(gate)});
    }
    co_return copies;
  }

  // For a slot that has arrived, or been claimed, in a state that this set has lost.
  Task<Result<>> ChooseOwner(SlotLocation location) {
    const Slot slot = location.slot;
    CO_ASSIGN_OR_RETURN(std::vector<SlotCopy> copies, co_await ListOtherCopies(slot));
    // A move that was still opening this set has done so before its source's gate became kMoved.
    CO_ASSIGN_OR_RETURN(const SlotGate own_gate, co_await RewriteGate(own_index_, slot));
    if (GetLocation(slot) != location) co_return MakeError(EAGAIN, "slot {} has moved meanwhile", slot);
    if (!HasMissedMove(own_gate, location)) co_return {};
    copies.insert(copies.begin(), {own_index_, own_gate});
    const SlotCopy& best = *std::ranges::max_element(copies, {}, [this](const SlotCopy& copy) {
      return RankCopy(copy.gate, copy.set_index == own_index_);
    });
    const bool is_own = best.set_index == own_index_;
    // The location may come from the import of the next move.
    MoveId move_id = location.move_id + (is_own && own_gate.IsForeign() ? 0 : 1);
    for (const SlotCopy& copy : copies) {
      if (copy.set_index != own_index_ && copy.gate.state != GateState::kMoved)
        move_id = std::max(move_id, copy.gate.move_id + 1);
    }
    CO_RETURN_IF_ERROR(co_await OpenCopy(slot, best, move_id));
    if (is_own && !own_gate.IsForeign()) co_return {};
    CountBranch(is_own ? "recovered set opens a slot that had arrived" : "recovered set returns a slot");
    spdlog::warn("this set has lost the arrival of slot {}; set {} serves it with the records that it has",
                 slot, best.set_index);
    co_return {};
  }

  // Fails if the gate has changed since it was read, above all if the erasure of the copy has begun.
  Task<Result<>> OpenCopy(Slot slot, const SlotCopy& copy, MoveId move_id) {
    if (copy.gate.IsForeign()) CO_RETURN_IF_ERROR(co_await RequireRepair(copy.set_index));
    CO_RETURN_IF_ERROR(co_await AdvanceCounters(copy.set_index, slot));
    const auto open = [&](SlotGate& gate) {
      if (gate.state != copy.gate.state || gate.move_id != copy.gate.move_id ||
          GetCopyExtent(gate) != GetCopyExtent(copy.gate))
        return;
      if (gate.IsForeign()) gate.horizon = gate.handover_clock = cluster_.clock.Tick();
      gate.state = GateState::kOwned;
      gate.move_id = gate.arrival_move_id = move_id;
      gate.keeps_orphans = gate.needs_release = false;
    };
    CO_ASSIGN_OR_RETURN(const SlotGate opened, co_await RewriteGate(copy.set_index, slot, open));
    if (opened.IsForeign() || opened.arrival_move_id < move_id)
      co_return MakeError(EAGAIN, "the gate of slot {} has changed meanwhile", slot);
    co_return {};
  }

  // The slot returns to an earlier state, so the set that serves it may have revived names, or lack receipts.
  Task<Result<>> RequireRepair(size_t set_index) {
    if (!IsEnabled(SafetyRule::kReturnedSlotAwaitsRepair) ||
        (set_index == own_index_ && context_.replica.identity.GetMetadata().needs_repair_mark))
      co_return {};
    // Concurrent proposals would preempt each other.
    while (is_marking_) co_await marked_.Wait();
    is_marking_ = true;
    const Result<> result = co_await MarkAwaitingRepair(cluster_.GetSet(set_index));
    is_marking_ = false;
    marked_.NotifyAll();
    co_return result;
  }

  // The lost state may have handed out further numbers.
  Task<Result<>> AdvanceCounters(size_t set_index, Slot slot) {
    for (const Key& key : ListCounterKeys([&](Slot each) { return each == slot; })) {
      CO_RETURN_IF_ERROR(co_await GetRegisters(set_index).Update(key, [&](Proposal& proposal) -> Result<> {
        AddCounterMargin(context_.scheduler, key, proposal.Modify().GetOrCreate<Counter>());
        return {};
      }));
    }
    co_return {};
  }

  HealContext& context_;
  ClusterClient& cluster_ = context_.GetSession().cluster;
  size_t own_index_ = context_.replica.identity.GetSetIndex();
  std::map<size_t, SetRegisters> registers_;  // Of the other sets.
  bool is_marking_ = false;
  Signal marked_{context_.scheduler};
};

bool HasGrown(HealContext& context) {
  const ClusterClient& cluster = context.GetCluster();
  return cluster.map.layout_version > 0 || cluster.GetSetCount() > cluster.map.GetInitialSetCount() ||
         cluster.GetSetCount() < LoadAdoptedSetCount(context.replica.store) ||
         cluster.GetSlotMap().GetVersion() > 0 || !context.replica.gates.GetStored().empty();
}

// Changes with each adoption or recovery of the store.
std::string EncodeRollbackIds(const ReplicaMetadata& metadata) {
  return fmt::format("{} {} {}", metadata.member_id.value_or(0), metadata.own_adoption_id,
                     metadata.recovery_member_id.value_or(0));
}

// Spares a restart the wait for all other sets, which may be down.
void SetVerified(Replica& replica, bool is_verified) {
  const std::optional<std::string> stored = replica.store.Get(Table::kMetadata, kVerifiedGatesKey);
  const std::string ids = EncodeRollbackIds(replica.identity.GetMetadata());
  if (!is_verified && stored) replica.store.Erase(Table::kMetadata, kVerifiedGatesKey);
  if (is_verified && stored != ids)
    replica.store.InsertOrReplace(Table::kMetadata, kVerifiedGatesKey, ids, stored.has_value());
}

bool IsVerified(Replica& replica) {
  const ReplicaMetadata& metadata = replica.identity.GetMetadata();
  return !metadata.needs_repair_mark && !metadata.late_rollback_server_index &&
         replica.store.Get(Table::kMetadata, kVerifiedGatesKey) == EncodeRollbackIds(metadata);
}

Task<> VerifyGates(HealContext& context, std::string_view reason) {
  Replica& replica = context.replica;
  SetVerified(replica, false);
  replica.gates.SetUnverified(true);
  spdlog::info("{}, so this server serves no slot until it has asked all other sets", reason);
  for (std::string logged_cause;;) {
    const Result<> result = co_await GateRecovery(context).Run();
    if (result) break;
    if (const std::string cause = FormatError(result.error()); std::exchange(logged_cause, cause) != cause)
      spdlog::warn("this server serves no slot yet: {}", cause);
    co_await context.scheduler.Sleep(replica.timing.digest_interval);
  }
  replica.gates.SetUnverified(false);
  SetVerified(replica, true);
  spdlog::info("the gates of this set agree with the other sets");
}

}  // namespace

Task<> RecoverGates(HealContext& context) {
  const ReplicaMetadata& metadata = context.replica.identity.GetMetadata();
  const auto awaits_repair = [&] { return metadata.needs_repair_mark || AwaitsRepair(metadata.membership); };
  if (!IsEnabled(SafetyRule::kRecoveredSetChecksGates)) co_return;
  size_t known_set_count = context.GetCluster().GetSetCount();
  const bool is_verified = !awaits_repair() || IsVerified(context.replica);
  const bool has_grown = HasGrown(context);
  if (has_grown || context.GetCluster().GetSetCount() > 1) SetVerified(context.replica, is_verified);
  // An adopted backup and its configuration may precede the first layout, which the other sets have.
  if (!is_verified && !has_grown && !metadata.adoptions.empty() && context.GetCluster().GetSetCount() > 1)
    co_await VerifyGates(context, kAwaitsRepairReason);
  // If they have all been restored too, only an added set can reveal it.
  while (awaits_repair() && !HasGrown(context)) co_await context.GetCluster().map_changed.Wait();
  if (awaits_repair() && !(is_verified && has_grown)) co_await VerifyGates(context, kAwaitsRepairReason);
  // That can happen after `repair`. Only an adoption can return a store to a time before the first layout.
  while (!metadata.adoptions.empty()) {
    co_await GateRecovery(context).WaitForRolledBackGate(known_set_count);
    CountBranch("rolled-back gate found");
    co_await VerifyGates(context, "a gate of this set may have been rolled back");
  }
}

}  // namespace mendfs
