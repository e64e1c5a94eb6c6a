// The in-memory state that the log's records change, identically in normal operation and in replay.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>

#include "server/storage/log_format.h"
#include "server/storage/overlay.h"

namespace mendfs {

struct SegmentUsage {
  uint64_t size = 0;            // The end of the last batch.
  uint64_t live_bytes = 0;      // The footprints of the fragments that the blob table refers to.
  uint64_t appended_count = 0;  // Those of them that are not the first of their blob.
};

class SegmentTable {
 public:
  void Extend(SegmentNumber number, uint64_t size);
  // `sign` is 1 for a fragment that becomes live, and -1 for one that becomes garbage.
  void CountFragment(std::string_view key, const Fragment& fragment, int64_t sign);
  void Drop(SegmentNumber number);
  // Adds a segment that the index holds.
  void Load(SegmentNumber number, SegmentUsage usage);

  const absl::btree_map<SegmentNumber, SegmentUsage>& GetSegments() const { return segments_; }
  uint64_t GetTotalBytes() const { return total_bytes_; }
  uint64_t GetLiveBytes() const { return live_bytes_; }
  // Returns the segments that changed or were dropped since the previous call.
  absl::btree_set<SegmentNumber> TakeChanged() { return std::exchange(changed_, {}); }

 private:
  absl::btree_map<SegmentNumber, SegmentUsage> segments_;
  absl::btree_set<SegmentNumber> changed_;
  uint64_t total_bytes_ = 0;
  uint64_t live_bytes_ = 0;
};

// A lookup tries `active`, then `frozen`, then the index.
struct TableLayers {
  const Overlay::Entry* Find(std::string_view key) const { return Find(HashedKey(key)); }
  const Overlay::Entry* Find(const HashedKey& key) const {
    const Overlay::Entry* entry = active->Find(key);
    return entry == nullptr && frozen ? frozen->Find(key) : entry;
  }

  std::shared_ptr<Overlay> active = std::make_shared<Overlay>();
  std::shared_ptr<Overlay> frozen;  // What the running checkpoint writes to the index, or null.
};

struct StoreTotals {
  std::array<uint64_t, kTableIdLimit> row_counts{};
  std::array<int64_t, kCounterIdLimit> counters{};
  uint64_t blob_bytes = 0;
  SegmentNumber scrub_cursor = 0;  // The running scrub pass still has to read the segments below this one.
};

struct StoreState {
  // Returns false if `record` visibly contradicts the state. REQUIRES: it is well formed.
  bool Apply(const LogRecord& record);
  // Of the active overlays.
  uint64_t GetMemoryBytes() const;

  std::array<TableLayers, kTableIdLimit> tables;
  StoreTotals totals;
  SegmentTable segments;
};

}  // namespace mendfs
