// Lists a directory in the order of offsets that depend only on the names, so a listing can resume at any
// offset, on any client. The entries that it keeps are only a cache. See journal/directory-offsets.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "client/operations.h"

namespace mendfs {

class ListingBudget;

struct LargeLoad : AutoUnlinkHook {
  ReplicaSet* set = nullptr;  // Of the shard that it scans.
};

class DirectoryListing : public AutoUnlinkHook {
 public:
  // Receives an entry and the offset that follows it. Returns false to refuse the entry and end the read.
  using EntryVisitor = absl::FunctionRef<bool(const DirectoryEntry&, uint64_t next_offset)>;

  DirectoryListing(Session& session, ListingBudget& budget, FileId directory_id);
  DirectoryListing(const DirectoryListing&) = delete;
  DirectoryListing& operator=(const DirectoryListing&) = delete;
  ~DirectoryListing() { ReplaceBatch({}); }

  // Visits some of the entries from `offset` on, "." and ".." included, and none only at the end. Offset 0
  // discards the cache. Offsets are below 2^63. Checks no permission. REQUIRES: no other read is running.
  Task<Result<>> Read(uint64_t offset, EntryVisitor visit);

 private:
  friend class ListingBudget;

  struct Item {
    uint64_t offset = 0;
    DirectoryEntry entry;
  };

  // All entries with an offset in [begin, end).
  struct Batch {
    // Lowers `end` until the items take at most `max_bytes`, or all have one hash. Needs no order.
    void Truncate(size_t max_bytes);
    // Sorts the items by offset and name.
    void Finish();

    uint64_t begin = 0;
    uint64_t end = 0;
    std::vector<Item> items;
    size_t byte_count = 0;
  };

  // Returns false if it has stopped because the batch has exceeded `max_bytes` and `may_truncate` is false.
  Task<Result<bool>> ScanShards(Batch& batch, size_t max_bytes, bool may_truncate);
  Task<> WaitForLoadSlot(uint32_t shard_index);
  Task<Result<>> LoadBatch(uint64_t offset);
  void ReplaceBatch(Batch batch);
  void ShrinkBatch(size_t max_bytes);
  void RecordForPrefetch(size_t begin_index, size_t end_index);

  Session& session_;
  ListingBudget& budget_;
  FileId directory_id_;
  Batch batch_;
  LargeLoad large_load_;
  uint64_t read_offset_ = 0;
  uint64_t prefetch_offset_ = 0;  // The prefetcher has been given the entries below it.
  bool has_large_shards_ = false;
  bool has_large_batches_ = false;
};

// Bounds the memory of all listings that share it.
class ListingBudget {
 public:
  // The listings cache `max_bytes`, and those that are loading hold about as much again.
  explicit ListingBudget(Scheduler& scheduler, size_t max_bytes = size_t{128} << 20U)
      : max_bytes_(max_bytes), load_finished_(scheduler) {}

  size_t GetCachedBytes() const { return cached_bytes_; }

 private:
  friend class DirectoryListing;

  // Shrinks the largest caches, so that no number of listings takes the whole cache from another.
  void ShrinkCaches();

  size_t max_bytes_;
  size_t cached_bytes_ = 0;
  IntrusiveList<DirectoryListing> listings_;
  // Large loads start in the order of their arrival.
  IntrusiveList<LargeLoad> large_loads_;
  Signal load_finished_;
};

}  // namespace mendfs
