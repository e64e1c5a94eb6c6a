// Moves batches of records between peers. A small file's blobs travel with its inode.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "heal/heal_context.h"

namespace mendfs {

inline constexpr uint64_t kMaxSmallFileBytes = uint64_t{32} << 10U;

Task<Outcome<FetchRequest::Reply>> HandleFetch(HealContext& context, const FetchRequest& request);

// Installs the peer's chosen records that are above the local ones, and the missing blobs of small files.
// Returns the keys whose local version is then known to have all its blobs.
Task<std::vector<Key>> FetchRecords(HealContext& context, size_t peer_index, std::vector<Key> keys);

}  // namespace mendfs
