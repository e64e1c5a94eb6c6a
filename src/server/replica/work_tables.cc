#include "server/replica/work_tables.h"

#include <bit>
#include <utility>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/replica/audit_table.h"

namespace mendfs {

WorkTables::WorkTables(Scheduler& scheduler, Store& store, Identity& identity)
    : scheduler_(scheduler),
      store_(store),
      identity_(identity),
      deferred_keys_(store),
      missed_log_(store, identity),
      tombstones_(store, identity) {}

size_t WorkTables::GetPeerRank(size_t peer_index) const {
  return peer_index == identity_.GetPeerIndexes()[0] ? 0 : 1;
}

Table WorkTables::GetPendingTable(size_t peer_index) const {
  return GetPeerRank(peer_index) == 0 ? Table::kPendingNext : Table::kPendingPrevious;
}

PeerBacklog WorkTables::GetBacklog(size_t peer_index) const {
  const PeerBacklog& deferred = deferred_totals_.backlogs[peer_index];
  const MissedSums logged = missed_log_.GetSums(peer_index);
  return {deferred.key_count + CountMissedKeys(peer_index),
          deferred.file_bytes + logged.file_bytes +
              store_.GetCounter(kFirstPendingBytesCounter + GetPeerRank(peer_index))};
}

uint64_t WorkTables::CountMissedKeys(size_t peer_index) const {
  return missed_log_.GetSums(peer_index).record_count + store_.GetRowCount(GetPendingTable(peer_index));
}

uint64_t WorkTables::GetUnsettledCount() const {
  return deferred_totals_.unsettled_count + store_.GetRowCount(Table::kUnsettled);
}

uint64_t WorkTables::GetTombstoneCount() const {
  return deferred_totals_.tombstone_count + tombstones_.GetCount();
}

void WorkTables::CountIfDeferred(const KeyState& state, int sign) {
  if (!state.is_deferred) return;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (!state.pending_peers[index]) continue;
    deferred_totals_.backlogs[index].key_count += sign;
    deferred_totals_.backlogs[index].file_bytes += sign * state.traits.file_bytes;
  }
  if (state.traits.is_unsettled) deferred_totals_.unsettled_count += sign;
  if (state.traits.is_tombstone && state.pending_peers.none()) deferred_totals_.tombstone_count += sign;
}

void WorkTables::LoadPendingPeers(const Key& key, KeyState& state) {
  MENDFS_CHECK(!state.is_deferred);  // A deferred key has no rows.
  for (const size_t peer_index : identity_.GetPeerIndexes()) {
    const Table table = GetPendingTable(peer_index);
    state.pending_peers[peer_index] = store_.GetRowCount(table) > 0 && store_.Get(table, key).has_value();
  }
}

void WorkTables::TryDefer(const Key& key, KeyState& state, bool will_be_unsettled) {
  if (state.is_deferred || state.pending_peers.any() || (state.traits.is_unsettled && will_be_unsettled))
    return;
  state.is_deferred = deferred_keys_.Add(key);
  if (state.is_deferred && HasUnsettledRow(key, state.traits)) EraseUnsettledRow(key);
  CountIfDeferred(state, 1);
}

void WorkTables::RestoreDeferred(KeyState& state) {
  if (IsEnabled(SafetyRule::kRestartMarksDeferredKeys))
    state.pending_peers.set().reset(identity_.GetReplicaIndex());
  state.is_deferred = true;
  CountIfDeferred(state, 1);
}

ValueTraits WorkTables::ApplyChange(const Key& key, KeyState& state, const ValueTraits& traits,
                                    ReplicaMask pending_peers) {
  CountIfDeferred(state, -1);
  const ValueTraits previous = std::exchange(state.traits, traits);
  const ReplicaMask previous_peers = std::exchange(state.pending_peers, pending_peers);
  CountIfDeferred(state, 1);
  UpdatePendingRows(key, state, previous_peers, previous.file_bytes, TombstoneListing::kFirst);
  UpdateUnsettledRow(key, !state.is_deferred && HasUnsettledRow(key, previous), state);
  if (traits.has_locks && !previous.has_locks) store_.Insert(Table::kLockedFiles, key, {});
  if (previous.has_locks && !traits.has_locks) store_.Erase(Table::kLockedFiles, key);
  return previous;
}

void WorkTables::SetPendingPeers(const Key& key, KeyState& state, ReplicaMask pending_peers) {
  CountIfDeferred(state, -1);
  const ReplicaMask previous_peers = std::exchange(state.pending_peers, pending_peers);
  CountIfDeferred(state, 1);
  UpdatePendingRows(key, state, previous_peers, state.traits.file_bytes, TombstoneListing::kUnverified);
}

void WorkTables::EndDeferral(const Key& key, KeyState& state) {
  CountIfDeferred(state, -1);
  state.is_deferred = false;
  UpdatePendingRows(key, state, {}, 0, TombstoneListing::kFirst);
  UpdateUnsettledRow(key, false, state);
}

void WorkTables::EndDeferralWithLog(const Key& key, KeyState& state, std::string_view row) {
  MENDFS_CHECK(state.pending_peers.count() == 1);
  const auto peer_index = static_cast<size_t>(std::countr_zero(state.pending_peers.to_ulong()));
  if (!missed_log_.TryAdd(peer_index, {key, row}, state.traits.file_bytes)) {
    EndDeferral(key, state);
    return;
  }
  CountIfDeferred(state, -1);
  state.is_deferred = false;
  state.pending_peers.reset();
  UpdateUnsettledRow(key, false, state);
  if (!state.traits.is_tombstone) return;
  if (IsEnabled(SafetyRule::kLoggedTombstonesAreHeld)) {
    tombstones_.Hold(key, state.version, peer_index);
  } else {
    tombstones_.Add(key, state.version, TombstoneListing::kUnverified);
  }
}

void WorkTables::RestorePendingMark(const Key& key, KeyState& state, size_t peer_index) {
  // The marks of a deferred or marked version are complete, because it is not in a log.
  if (state.is_deferred || state.pending_peers.any() || !state.version.HasRecord()) return;
  if (state.traits.is_tombstone) tombstones_.RecordOverwrite(key);
  ReplicaMask pending_peers;
  // The current version may be a later one, in the log of the other peer.
  for (const size_t index : identity_.GetPeerIndexes())
    pending_peers[index] = index == peer_index || !missed_log_.IsEmpty(index);
  SetPendingPeers(key, state, pending_peers);
}

void WorkTables::UpdatePendingRows(const Key& key, const KeyState& state, ReplicaMask previous_peers,
                                   uint64_t previous_file_bytes, TombstoneListing listing) {
  if (state.is_deferred) return;
  for (const size_t peer_index : identity_.GetPeerIndexes()) {
    const bool was_pending = previous_peers[peer_index];
    const bool is_pending = state.pending_peers[peer_index];
    if (is_pending && !was_pending) store_.Insert(GetPendingTable(peer_index), key, {});
    if (was_pending && !is_pending) store_.Erase(GetPendingTable(peer_index), key);
    const uint64_t change =
        (is_pending ? state.traits.file_bytes : 0) - (was_pending ? previous_file_bytes : 0);
    if (change != 0)
      store_.AddToCounter(kFirstPendingBytesCounter + GetPeerRank(peer_index), static_cast<int64_t>(change));
  }
  const bool is_held_by_all =
      state.pending_peers.none() || (state.IsChosen() && !IsEnabled(SafetyRule::kDropNeedsAllReplicas));
  if (state.traits.is_tombstone && is_held_by_all)
    tombstones_.Add(key, state.version, state.is_archived ? TombstoneListing::kUnverified : listing);
}

bool WorkTables::HasUnsettledRow(const Key& key, const ValueTraits& traits) {
  return traits.is_unsettled && (!traits.is_orphan || store_.Get(Table::kUnsettled, key).has_value());
}

void WorkTables::RestoreUnsettledRow(const Key& key, const KeyState& state) {
  if (state.traits.is_orphan && !HasUnsettledRow(key, state.traits)) UpdateUnsettledRow(key, false, state);
}

void WorkTables::UpdateUnsettledRow(const Key& key, bool has_row, const KeyState& state) {
  if (state.is_deferred) return;
  if (!state.traits.is_unsettled) {
    if (has_row) EraseUnsettledRow(key);
    return;
  }
  // Only an inode's time restarts with each change.
  if (has_row && GetKind(key) != KeyKind::kInode) return;
  const std::string row = Encode(UnsettledRow{
      identity_.GetBootId(), scheduler_.GetTime().time_since_epoch().count(), state.traits.is_orphan});
  store_.InsertOrReplace(Table::kUnsettled, key, row, has_row);
  if (!state.traits.is_orphan) {
    unfinished_changes_.Add(key, scheduler_.GetTime());
  } else if (has_row) {
    unfinished_changes_.Remove(key);
  }
}

void WorkTables::EraseUnsettledRow(const Key& key) {
  store_.Erase(Table::kUnsettled, key);
  unfinished_changes_.Remove(key);
}

}  // namespace mendfs
