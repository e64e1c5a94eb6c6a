// Moves batches of records between peers. A small file's blobs travel with its inode.
#pragma once

#include <span>
#include <vector>

#include "heal/heal_context.h"

namespace mendfs {

inline constexpr uint64_t kMaxSmallFileBytes = uint64_t{32} << 10U;

Task<Outcome<FetchRequest::Reply>> HandleFetch(HealContext& context, const FetchRequest& request);

// Installs the peer's chosen records that are above the local ones, and the missing blobs of small files.
// Each item has the key's local version, and gets the later one. Returns the indexes of the keys whose local
// version is then known to have all its blobs.
Task<std::vector<size_t>> FetchRecords(HealContext& context, size_t peer_index, StateBatch& batch,
                                       std::span<BatchItem> items);

}  // namespace mendfs
