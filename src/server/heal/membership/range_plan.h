// Decides what a learner does with each record of a page of its sources. It runs on a repair thread.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "protocol/messages.h"
#include "server/replica/tombstone_queue.h"
#include "server/replica/unqueued_files.h"
#include "server/storage/store.h"

namespace mendfs {

struct RangePage {
  ReadRangeReply first;
  std::optional<ReadRangeReply> second;  // Asked for the chunks of `first`. Empty with a sole source.
  std::vector<Row> local_rows;
  std::vector<LostKey> lost_keys;  // The learner's own, in key order.
  bool copies_gates = true;        // SafetyRule::kLearnerCopiesGate, which a repair thread cannot ask for.
  Clock horizon = 0;

  const Key& GetEnd() const { return second ? second->end : first.end; }
};

struct LearnedRecord {
  Key key;
  Record record;
  Value value;
};

struct RangePlan {
  // Most records enter the index as they are. The next four fields are what follows from them.
  std::vector<RowRun> runs;
  FileTotals files;
  std::vector<Tombstone> tombstones;
  absl::btree_map<Key, RecentChanges> shard_changes;  // By guard key. Includes those of the sources.
  Clock max_clock = 0;

  // Those with further derived rows, or with an earlier local version.
  std::vector<LearnedRecord> records;
  // A version that only one source holds may or may not have been chosen with the lost disk.
  std::vector<Key> disputed_keys;
  size_t key_count = 0;
  size_t skipped_tombstone_count = 0;
};

// Fails with EBADMSG if a reply is malformed. The runs keep `page` alive.
Result<RangePlan> PlanRange(const Key& begin, const std::shared_ptr<RangePage>& page);

}  // namespace mendfs
