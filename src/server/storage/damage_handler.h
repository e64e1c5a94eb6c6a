// Decides about a blob that a read, the scrub or the compactor has found damaged: it is restored from the
// parity and written again, or else erased and reported as lost.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/storage/segment_reader.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {

class DamageHandler {
 public:
  DamageHandler(StoreCore& core, const SpaceMonitor& space) : core_(core), space_(space) {}

  // Returns the restored blob, which stays damaged on a disk without free blocks. Fails with ENOENT if it has
  // erased the blob, with EAGAIN if the blob is not at that location any more, or with the error of the disk.
  Task<Result<BlobBytes>> RestoreOrEraseBlob(StoredBlob blob);
  uint64_t GetDamagedBlobCount() const { return damaged_blob_count_; }

 private:
  Task<Result<BlobBytes>> RunRestoration(StoredBlob blob);

  StoreCore& core_;
  const SpaceMonitor& space_;
  absl::flat_hash_map<SegmentNumber, size_t> failed_restoration_counts_;
  uint64_t damaged_blob_count_ = 0;
};

}  // namespace mendfs
