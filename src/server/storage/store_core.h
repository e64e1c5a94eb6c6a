// What the store's operations and its background tasks share.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <string_view>

#include "server/storage/bulk_io.h"
#include "server/storage/failure_latch.h"
#include "server/storage/fragment_reader.h"
#include "server/storage/log_writer.h"
#include "server/storage/recovery.h"
#include "server/storage/table_reader.h"

namespace mendfs {

struct StoreCore {
  StoreCore(Scheduler& scheduler, Volume& volume, const StoreOptions& options, StoreCallbacks callbacks,
            RecoveredStore recovered_store);

  // Logs `record` and applies it.
  void Mutate(const LogRecord& record);

  BlobLayout FindBlob(std::string_view key);
  // REQUIRES: `change.previous` is the current layout.
  void ChangeBlob(std::string_view key, const BlobChange& change);
  // Stores those of `bytes` that are in a gap of the blob or beyond its end. It may add a gap before them.
  void FillBlob(std::string_view key, const BlobBytes& bytes);

  // True if the store's user has not mutated it for 2 s, so that its garbage has stopped growing. This
  // decides which work is worthwhile; `budget` decides how fast it runs.
  bool IsQuiescent();

  Scheduler& scheduler;
  Volume& volume;
  const StoreOptions options;
  const std::function<void(std::string_view, uint32_t)> handle_lost_blob;
  const std::function<std::vector<RowKey>(std::string_view)> list_lost_blob_rows;
  const std::function<bool(std::string_view)> is_divisible_blob;
  RecoveredStore recovered;
  const Superblock& superblock = recovered.superblock;
  Index& index = *recovered.index;
  StoreState& state = recovered.state;
  BackgroundBudget budget{scheduler};
  BulkIo bulk_io{scheduler, volume, budget};
  FailureLatch failure;
  TableReader tables;
  LogWriter log;
  FragmentReader fragments{*this};

  // Replay needs the log segments from this one on.
  SegmentNumber checkpoint_segment = recovered.checkpoint_segment;
  // A checkpoint has released log segments while space is tight.
  Signal segments_released{scheduler};
  // Segments with a missing file or corrupt records, which the compactor evacuates first.
  absl::btree_set<SegmentNumber> damaged_segments = std::move(recovered.missing_segments);
  // When a peer last read blobs in the order of the disk.
  TimePoint window_read_time = TimePoint::min();
  bool has_new_user_mutation = true;  // Since the previous IsQuiescent.
  TimePoint last_activity_time;
};

}  // namespace mendfs
