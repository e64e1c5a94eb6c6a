#include "server/heal/records/local_rewrite.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "register/blob_fetch.h"

namespace mendfs {

Task<bool> AcceptRewrite(HealContext& context, const Key& key, const Record& record, const Value& value,
                         Ballot ballot) {
  Replica& replica = context.replica;
  const BlobFetchOptions options{.is_repair = true, .excluded_replica = replica.identity.GetReplicaIndex()};
  Result<std::vector<BlobBytes>> blobs =
      co_await FetchWholeBlobs(context.GetPeers(), key, value.new_blobs, options);
  std::vector<RowKey> blob_rows;
  blob_rows.reserve(value.new_blobs.size());
  for (const BlobId& id : value.new_blobs) blob_rows.push_back({Table::kBlobs, MakeBlobKey(key, id)});
  const RowPins pins = co_await replica.store.PinRows(std::move(blob_rows));
  const Identity& identity = replica.identity;
  if (!blobs || identity.GetState() == ReplicaState::kDamaged || identity.IsStalled() ||
      ballot.epoch != identity.GetEpoch())
    co_return false;
  if (GetKind(key) == KeyKind::kEntry && !replica.gates.IsForeign(GetSlot(key))) {
    const Key guard_key = GetGuardKey(key);
    if (replica.lost_keys.Contains(guard_key) ||
        replica.records.LoadState(guard_key).traits.RefusesEntry(value))
      co_return false;
  }
  KeyState& state = replica.records.LoadState(key);
  if (state.version >= record.version) co_return true;
  if (ballot < state.promise) co_return false;
  CountBranch("unchosen record of a lost key rewritten");
  replica.identity.CoverClock(std::max(ballot.clock, value.GetMaxClock()));
  replica.records.StoreAccepted({key, {{ballot, 1}, record.value}, {}, std::move(*blobs)}, value, state);
  co_return true;
}

}  // namespace mendfs
