// Creation of a store, and its recovery from the latest checkpoint and the log.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "server/storage/log_parity.h"
#include "server/storage/pinned_rows.h"
#include "server/storage/store_state.h"
#include "server/storage/superblock.h"
#include "server/storage/watermark.h"

namespace mendfs {

// On a disk without free blocks, the log leaves a segment once this little of its allocation remains.
uint64_t GetSegmentMarginBytes(const Superblock& superblock);

struct RecoveredStore {
  Superblock superblock;
  Watermark watermark;
  LogParity log_parity;
  Index* index = nullptr;
  StoreState state;
  std::shared_ptr<PinnedRows> pinned_rows = std::make_shared<PinnedRows>();
  SegmentNumber checkpoint_segment = 0;  // Replay needs the log segments from this one on.
  LogCursor cursor;                      // Of the next batch.
  std::shared_ptr<SegmentFile> current_file;
  std::shared_ptr<SegmentFile> next_file;
  absl::btree_set<SegmentNumber> missing_segments;
};

// Blocks. Creates a store with `new_store_id` if the volume has none. See OpenStore for the errors.
Result<RecoveredStore> RecoverStore(Volume& volume, const StoreOptions& options, uint64_t new_store_id);
// Blocks. For SalvageIndex: only replays the log of an existing store, whose segment table may be incomplete.
Result<RecoveredStore> RecoverDamagedStore(Volume& volume, const StoreOptions& options);

}  // namespace mendfs
