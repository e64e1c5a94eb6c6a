#include "server/replica/deferred_space.h"

#include "base/saturating.h"

namespace mendfs {

bool HasSpaceBesideDeferredKeys(Replica& replica, SpaceNeed need) {
  const uint8_t percent = replica.space.GetFreeReservePercent();
  if (!IsSatisfied(need, percent)) return false;
  // A change in place adds no key.
  if (percent == 100 || need <= SpaceNeed::kInPlaceChange) return true;
  const WorkTables& tables = replica.records.GetWorkTables();
  uint64_t row_count = replica.store.GetRowCount(Table::kRecords);
  uint64_t deferred_count = 0;
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    const uint64_t missed_count = tables.CountMissedKeys(peer_index);
    row_count += missed_count;
    deferred_count = std::max(deferred_count, tables.GetBacklog(peer_index).key_count - missed_count);
  }
  const StoreSpace space = replica.store.GetSpace();
  const uint64_t index_bytes = SubtractSaturating(space.data_bytes, replica.store.GetStatistics().blob_bytes);
  const uint64_t deferred_bytes = deferred_count * (index_bytes / std::max<uint64_t>(row_count, 1));
  return IsSatisfied(
      need, static_cast<uint8_t>(SubtractSaturating(percent, 100 * deferred_bytes / space.reserve_bytes)));
}

}  // namespace mendfs
