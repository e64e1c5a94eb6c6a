// The summaries of directories that many clients stat. A client then sends one request a second for such a
// directory, not two for each of its shards. See journal/shard-count.md.
#pragma once

#include <optional>

#include "base/expiring_map.h"
#include "heal/heal_context.h"

namespace mendfs {

class SummaryCache {
 public:
  explicit SummaryCache(HealContext& context) : context_(context) {}

  // Returns a summary that is less than half a lease duration old. Frequent calls keep one loaded.
  std::optional<RecentSummary> FindSummary(FileId directory_id);

 private:
  struct Item {
    ShardTotals summary;
    TimePoint load_time = TimePoint::min();  // When the reads of `summary` began.
    TimePoint request_time = TimePoint::min();
    bool is_loading = false;
  };

  Task<> LoadSummary(FileId directory_id, Item& item);

  HealContext& context_;
  ExpiringMap<Item> items_;  // By inode key.
  TaskScope loads_;
};

}  // namespace mendfs
