// Frees overwritten ranges. A replica frees only whole blobs, so the client that has overwritten most of one
// writes its live bytes again. See journal/repacking.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/task_group.h"
#include "protocol/value.h"

namespace mendfs {

class Session;

class BlobRepacker {
 public:
  explicit BlobRepacker(Session& session);

  // False proves that no blob of the file needs a repack.
  static bool MayHaveSparseBlob(const Inode& inode);
  // This session has replaced the bytes of `range`.
  void RecordOverwrite(FileId file_id, ByteRange range);
  // Starts the delayed repacks, and waits for them.
  Task<> Drain();

 private:
  struct File {
    absl::btree_set<uint64_t> region_indexes;  // Of the ends of the overwrites, in units of kMaxAtomicBytes.
    TimePoint overwrite_time;
  };

  Task<> RepackAfterDelay(FileId file_id);
  Task<Result<std::vector<ByteRange>>> ListRanges(FileId file_id, absl::btree_set<uint64_t> region_indexes);
  Task<Result<>> RepackRange(FileId file_id, ByteRange range);

  Session& session_;
  absl::flat_hash_map<FileId, File> files_;  // Each has a task.
  size_t running_count_ = 0;
  bool is_draining_ = false;
  Signal drain_started_;
  Signal repack_finished_;
  TaskGroup tasks_;
};

}  // namespace mendfs
