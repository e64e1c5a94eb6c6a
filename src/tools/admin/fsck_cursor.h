// Streams the records and blob ids of one replica in key order.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rpc/call.h"

namespace mendfs {

struct ReplicaContent {
  Record record;
  std::vector<BlobId> blob_ids;  // Sorted, and with the stored sizes.

  // Is 0 if the blob is absent, and may differ from `id.size` if it is growable.
  uint32_t GetBlobSize(const BlobId& id) const;
};

class ReplicaCursor {
 public:
  // A call fails once the replica has not answered for `timeout`.
  ReplicaCursor(ReplicaSet& set, size_t replica_index, Duration timeout)
      : set_(set), replica_index_(replica_index), timeout_(timeout) {}

  // Returns the lowest key that has a record or a blob, or nothing at the end.
  Task<Result<std::optional<Key>>> PeekKey();
  // REQUIRES: `key` is at or below the result of PeekKey.
  Task<Result<ReplicaContent>> TakeContent(const Key& key);
  // Omits the keys below `key`.
  void SkipTo(const Key& key);
  // Rises with each reply to a scan of rows or blobs.
  size_t GetPageCount() const { return page_count_; }
  // Adds the files that clients have reported as open.
  Task<Result<>> CollectOpenFiles(std::set<FileId>& file_ids);

 private:
  template <typename RequestType>
  Task<Result<typename RequestType::Reply>> AskReplica(RequestType request);
  Task<Result<>> Refill();

  ReplicaSet& set_;
  size_t replica_index_;
  Duration timeout_;
  size_t page_count_ = 0;
  std::deque<ScanRow> rows_;
  std::optional<Key> next_row_key_ = Key();
  std::deque<BlobPrefix> blobs_;
  std::optional<std::string> next_blob_key_ = std::string();
};

}  // namespace mendfs
