#include "server/node/offline_changes.h"

#include "base/codec.h"
#include "server/node/abandoned_addresses.h"
#include "server/replica/counter_margin.h"
#include "server/replica/replica.h"
#include "server/storage/index_salvage.h"

namespace mendfs {
namespace {

// RecoverGates advances those of the slots whose arrival the store lacks.
std::vector<Key> ListOwnCounterKeys(Store& store, const ReplicaMetadata& metadata) {
  return ListCounterKeys(
      [&](Slot slot) { return LoadSlotGate(store, metadata, slot).state != GateState::kMoved; });
}

// For a store that all other members will copy, so no peer needs a mark.
void AdvanceCounter(Scheduler& scheduler, Store& store, const Key& key, const Ballot& ballot) {
  const std::optional<std::string> row = store.Get(Table::kRecords, key);
  const Value value = AddCounterMargin(scheduler, key, row ? DecodeTrusted<Record>(*row) : Record{});
  store.InsertOrReplace(Table::kRecords, key, Encode(Record{{ballot, 1}, Encode(value)}), row.has_value());
}

// Stores each counter like an accept that has reached no peer, so heal gets the highest version chosen.
void ProposeCounterMargins(Scheduler& scheduler, Store& store, const NodeOptions& options,
                           const ReplicaMetadata& metadata) {
  Replica replica{scheduler, store, options.timing, {scheduler, store, options.timing, metadata, {}, {}}};
  replica.identity.StartVoting();
  const Ballot ballot{replica.identity.GetEpoch(), replica.identity.GetClock().Tick(),
                      scheduler.DrawRandom()};
  replica.identity.CoverClock(ballot.clock);
  for (const Key& key : ListOwnCounterKeys(store, metadata)) {
    KeyState& state = replica.records.LoadState(key);
    if (replica.lost_keys.Contains(key) || ballot <= state.promise) continue;
    const Value value = AddCounterMargin(scheduler, key, replica.records.LoadRecord(key));
    replica.records.StoreAccepted({.key = key, .record = {{ballot, 1}, Encode(value)}}, value, state);
  }
}

bool HasLostRanges(Store& store) {
  return !LostKeys(store).GetUnlistedRanges().empty() || store.Get(Table::kMetadata, kLostRangesKey);
}

// The stored address stays if the configuration lacks the server.
std::string GetConfiguredAddress(const Member& member, const ClusterMap& map) {
  return member.server_index < map.GetServerCount() ? map.GetServerAddress(member.server_index)
                                                    : member.address;
}

}  // namespace

Result<> AdoptReplica(Scheduler& scheduler, Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  for (Member& member : metadata.membership.members) {
    const bool is_successor = metadata.IsRetired() && member.server_index == metadata.server_index;
    if (is_successor || member.address != GetConfiguredAddress(member, options.cluster_map))
      member.address.clear();
  }
  if (metadata.predecessor) metadata.predecessor->address.clear();
  metadata.needs_repair_mark = true;
  if (metadata.IsMember() && !metadata.is_learner) {
    metadata.own_adoption_id = DrawHistoryId(scheduler);
    const auto replica_index = static_cast<uint32_t>(metadata.member_index % kReplicaCount);
    metadata.adoptions.push_back({metadata.own_adoption_id, replica_index,
                                  metadata.membership.members[replica_index].id, metadata.membership.epoch,
                                  /*min_epoch=*/0, metadata.announced_position});
  }
  SaveMetadata(store, metadata);
  store.InsertOrReplace(Table::kMetadata, kAdoptedSetCountKey,
                        EncodeBigEndian(options.cluster_map.GetSetCount()),
                        store.Get(Table::kMetadata, kAdoptedSetCountKey).has_value());
  AbandonedAddresses(store).EraseConfiguredAddresses(options.cluster_map);
  // The copy may be a backup. A learner and a lost key take their counters from the peers.
  if (metadata.IsMember() && !metadata.is_learner && !HasLostRanges(store))
    ProposeCounterMargins(scheduler, store, options, metadata);
  return {};
}

Result<> AcceptKeyLoss(Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  metadata.needs_repair_mark = true;
  SaveMetadata(store, metadata);
  LostKeys(store).AcceptLoss();
  return {};
}

Result<> CheckSurvivor(Store& store, const ReplicaMetadata& metadata) {
  if (!metadata.member_id) return MakeError(EINVAL, "server {} is no member of a set", metadata.server_index);
  if (metadata.is_learner) {
    const std::string advice =
        metadata.predecessor
            ? fmt::format("; start it, and recover the set from server {}, which it was replacing",
                          metadata.predecessor->server_index)
            : "";
    return MakeError(EINVAL, "server {} was being rebuilt and holds only a part of the set's records{}",
                     metadata.server_index, advice);
  }
  if (store.Get(Table::kMetadata, kLostRangesKey)) {
    return MakeError(EINVAL,
                     "server {} has not finished the salvage of its index; start it once, and stop it again",
                     metadata.server_index);
  }
  return {};
}

Result<> DeclareSoleSurvivor(Scheduler& scheduler, Store& store, const NodeOptions& options,
                             std::optional<std::array<size_t, 2>> peer_server_indexes) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  RETURN_IF_ERROR(CheckSurvivor(store, metadata));
  auto& members = metadata.membership.members;
  // A retired server takes its index back.
  if (metadata.IsRetired())
    members[metadata.member_index % kReplicaCount] = {metadata.member_id.value_or(0), metadata.server_index};
  for (size_t index = 0; peer_server_indexes && index < peer_server_indexes->size(); ++index) {
    members[GetPeerServerIndexes(metadata.member_index % kReplicaCount)[index]].server_index =
        static_cast<uint32_t>((*peer_server_indexes)[index]);
  }
  metadata.claim.reset();
  // See AwaitsRepair. The other two members get new causes when they join.
  members[metadata.member_index % kReplicaCount].cause = JoinCause::kRecovery;
  for (Member& member : members) member.address = GetConfiguredAddress(member, options.cluster_map);
  for (const size_t index : GetPeerServerIndexes(metadata.member_index % kReplicaCount)) {
    members[index].id = DrawMemberId(scheduler);
    members[index].cause = JoinCause::kRecovery;
    metadata.recovery_member_id = members[index].id;
  }
  for (const HistoryId id : metadata.ListPendingHistoryIds()) metadata.membership.AddHistoryId(id);
  metadata.membership.AddHistoryId(DrawHistoryId(scheduler));
  metadata.membership.epoch =
      DrawHistoryEpoch(scheduler, std::max(metadata.membership.epoch, metadata.min_epoch));
  metadata.vote = {};
  metadata.verified_membership.reset();

  const Ballot ballot{metadata.membership.epoch, ++metadata.ceiling};
  if (LostKeys lost_keys(store); !lost_keys.IsEmpty()) {
    // The keys become absent, like those of dropped tombstones.
    lost_keys.Clear();
    metadata.horizon = std::max(metadata.horizon, metadata.ceiling);
    metadata.has_old_blobs = true;
  }
  for (const Key& key : ListOwnCounterKeys(store, metadata)) AdvanceCounter(scheduler, store, key, ballot);
  AbandonedAddresses(store).RecordLostPeers(metadata, options.cluster_map);
  SaveMetadata(store, metadata);
  return {};
}

}  // namespace mendfs
