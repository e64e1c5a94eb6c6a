#include "server/heal/records/undecided_keys.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

bool IsCheckedPeer(const Identity& identity, const CheckedPeer& peer) {
  return identity.GetState() <= ReplicaState::kVoting && peer.boot_id == identity.GetBootId() &&
         peer.epoch == identity.GetEpoch();
}

// The keys of the next batch of deferred keys, or else of the next pending rows.
Task<std::vector<Key>> ListPendingKeys(Replica& replica, const UndecidedKeyCursor& cursor,
                                       std::optional<UndecidedKeyCursor>& next_cursor) {
  WorkTables& tables = replica.records.GetWorkTables();
  std::vector<DeferredKeys::BatchIndex> batch_indexes = tables.GetDeferredKeys().SealBatches();
  std::ranges::sort(batch_indexes);  // They come in the order of their ring, and the cursor is an index.
  if (const auto batch = std::ranges::lower_bound(batch_indexes, cursor.deferred_batch_index);
      batch != batch_indexes.end()) {
    next_cursor = {.deferred_batch_index = static_cast<uint32_t>(*batch + 1)};
    co_return tables.GetDeferredKeys().LoadBatch(*batch);
  }
  // An undecided key has a row for each peer, so the smaller table suffices.
  const size_t peer_index = std::ranges::min(replica.identity.GetPeerIndexes(), {}, [&](size_t index) {
    return replica.store.GetRowCount(tables.GetPendingTable(index));
  });
  TableCursor rows(replica.store, tables.GetPendingTable(peer_index), LimitScanRowCount(kMaxBatchCount),
                   {cursor.pending_begin});
  std::vector<Key> keys = GetKeys(co_await rows.ReadBatch());
  if (!rows.IsAtEnd()) next_cursor = {UINT32_MAX, GetSuccessorKey(keys.back())};
  co_return keys;
}

Task<KeyState> ReadKeyState(Replica& replica, const Key& key) {
  co_await replica.scheduler.YieldIfStepOver();
  replica.records.EvictStates(kEvictionsPerUse);
  const RowPins pins = co_await replica.records.LoadRows(key, KeyAccess::kState);
  co_return replica.records.LoadState(key);
}

}  // namespace

Task<Outcome<ListUndecidedKeysReply>> HandleListUndecidedKeys(Replica& replica,
                                                              const ListUndecidedKeysRequest& request) {
  if (request.fence_clock > replica.min_ballot_clock && IsEnabled(SafetyRule::kPeersRefuseEarlierBallots)) {
    replica.min_ballot_clock = request.fence_clock;
    // The ceiling extends the refusal beyond a restart.
    if (replica.store.GetLogSpace() != LogSpace::kExhausted) replica.identity.CoverClock(request.fence_clock);
  }
  ListUndecidedKeysReply reply;
  for (Key& key : co_await ListPendingKeys(replica, request.cursor, reply.next_cursor)) {
    const KeyState state = co_await ReadKeyState(replica, key);
    if (state.version.HasRecord() && !state.IsChosen() && !replica.lost_keys.Contains(key))
      reply.keys.push_back({std::move(key), state.version});
  }
  if (!reply.next_cursor) CountBranch("undecided keys listed");
  reply.membership_vote = replica.identity.GetMetadata().vote;
  co_await replica.WaitUntilDurable();
  if (!IsCheckedPeer(replica.identity, request.peer)) co_return tl::unexpected(Status::kWrongEpoch);
  co_return reply;
}

Task<Outcome<ReadVersionsRequest::Reply>> HandleReadVersions(Replica& replica,
                                                             const ReadVersionsRequest& request) {
  ReadVersionsRequest::Reply reply;
  for (const Key& key : request.keys) {
    StoredVersion stored{(co_await ReadKeyState(replica, key)).version};
    for (const LostKey& lost : replica.lost_keys.List({key, GetSuccessorKey(key)})) {
      stored.is_lost = true;
      for (size_t index = 0; index < kReplicaCount; ++index)
        stored.lost_holder_mask |= lost.holders[index] ? 1U << index : 0;
    }
    reply.push_back(stored);
  }
  co_await replica.WaitUntilDurable();
  if (!IsCheckedPeer(replica.identity, request.peer)) co_return tl::unexpected(Status::kWrongEpoch);
  co_return reply;
}

Task<Outcome<ReadReply>> HandlePrepareRewrite(Replica& replica, Acceptor& acceptor,
                                              const PrepareRewriteRequest& request) {
  const RowPins pins = co_await replica.records.PinRows({&request.key, 1}, KeyAccess::kRead);
  if (!IsCheckedPeer(replica.identity, request.peer)) co_return tl::unexpected(Status::kWrongEpoch);
  if (replica.lost_keys.Contains(request.key)) co_return tl::unexpected(Status::kBusy);
  const ReadRequest prepare{.key = request.key, .ballot = request.rewrite_ballot};
  co_return co_await acceptor.Read(prepare, {}, {.is_replication = true});
}

}  // namespace mendfs
