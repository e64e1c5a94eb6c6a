// Decides about a fragment that a read, the scrub or the compactor has found damaged: it is restored from the
// parity and written again, or else discarded and reported as lost. A divisible blob then gets gaps for the
// damaged chunks, and any other is erased. See journal/gaps-in-blobs.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/storage/segment_reader.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {

class DamageHandler {
 public:
  DamageHandler(StoreCore& core, const SpaceMonitor& space) : core_(core), space_(space) {}

  // Returns the restored fragment, which stays damaged on a disk without free blocks. Fails with ENOENT if it
  // has discarded the fragment, with EAGAIN if that is not live any more, with ENOSPC if its intact chunks do
  // not fit, or with the error of the disk.
  Task<Result<BlobBytes>> RestoreOrDiscardFragment(StoredFragment fragment);
  uint64_t GetDamagedBlobCount() const { return damaged_blob_count_; }

 private:
  Task<Result<BlobBytes>> RunRestoration(StoredFragment fragment);
  Task<Result<std::vector<BlobBytes>>> ReadIntactRanges(StoredFragment fragment);
  Task<Result<>> DiscardFragment(const StoredFragment& fragment);

  StoreCore& core_;
  const SpaceMonitor& space_;
  absl::flat_hash_map<SegmentNumber, size_t> failed_restoration_counts_;
  uint64_t damaged_blob_count_ = 0;
};

}  // namespace mendfs
