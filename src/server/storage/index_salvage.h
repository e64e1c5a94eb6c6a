// Replaces a damaged index with a copy of its readable rows. See journal/disk-damage.md.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/log_format.h"

namespace mendfs {

// The rows of `table` in `range` that the store still shows are current. Others may have been lost.
struct LostRange {
  TableId table = 0;
  KeyRange range;
};

// A row of Table::kMetadata with an encoded vector of LostRange. The store's user erases it after the repair.
inline constexpr std::string_view kLostRangesKey = "lost ranges";

// A lookup often succeeds where a scan fails, because it skips the index files that lack its key.
struct SalvageHints {
  // The salvage fails if one of these rows of Table::kMetadata may be lost.
  std::vector<std::string> required_metadata_keys;
  // Returns the keys of Table::kRecords that a row of a later table names. Runs in a job.
  std::function<std::vector<std::string>(Table table, const Row& row)> list_record_keys;
};

// Returns the number of lost rows. Fails with EUCLEAN, and keeps the index, if the damage is elsewhere, or
// includes the checkpoint, a required row of Table::kMetadata, Table::kDeferredKeys or too many records.
// If the parity restores a block, it only does that, and any remaining damage needs another call.
// REQUIRES: the store is closed.
Task<Result<uint64_t>> SalvageIndex(Disk& disk, StoreOptions options, SalvageHints hints);

}  // namespace mendfs
