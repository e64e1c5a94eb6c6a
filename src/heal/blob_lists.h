// Small operations on blobs that the healers share.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "replica/replica.h"

namespace mendfs {

// Returns sorted, distinct ids.
inline std::vector<BlobId> ListBlobIds(const Extents& extents) {
  std::vector<BlobId> ids;
  for (const Extent& extent : extents) {
    if (extent.blob) ids.push_back(*extent.blob);
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

inline size_t SumBlobBytes(std::span<const BlobId> ids) {
  size_t byte_count = 0;
  for (const BlobId& id : ids) byte_count += id.size;
  return byte_count;
}

inline void StoreHealedBlob(Replica& replica, std::string_view blob_key, Buffer bytes) {
  ++replica.counters.healed_blob_count;
  replica.MarkCatchingUp();
  replica.counters.healed_bytes += bytes.GetSize();
  replica.store.PutBlob(blob_key, std::move(bytes));
}

}  // namespace mendfs
