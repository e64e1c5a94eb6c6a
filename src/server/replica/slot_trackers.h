// The records that this replica stores in the slots that are being moved. See StartTrackerRequest.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/slot_messages.h"
#include "server/replica/key_state.h"

namespace mendfs {

class SlotTrackers {
 public:
  explicit SlotTrackers(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Replaces the slot's tracker.
  TrackerId Start(Slot slot, MoveId move_id);
  void Stop(Slot slot);
  // Returns 0 if the slot has no tracker.
  MoveId GetMoveId(Slot slot) const;
  // Discards the records that `request` confirms. Sets the fields up to `remaining_count`.
  PollTrackerReply Poll(const PollTrackerRequest& request);
  void EvictExpired();

  // The next two are for RecordTable.
  void HandleStoredRecord(const Key& key, const EncodedRecord& record) {
    if (!trackers_.empty()) AddRecord(key, record);
  }
  void HandleDroppedTombstone(const Key& key);

 private:
  struct Tracker {
    TrackerId id = 0;
    MoveId move_id = 0;
    TimePoint poll_time;
    uint64_t last_sequence = 0;
    absl::btree_map<uint64_t, Row> rows;  // By sequence.
    absl::flat_hash_map<Key, uint64_t> sequences;
    size_t byte_count = 0;
  };

  void AddRecord(const Key& key, const EncodedRecord& record);
  // Does nothing if the tracker lacks the key.
  void EraseRecord(Tracker& tracker, const Key& key);

  Scheduler& scheduler_;
  absl::btree_map<Slot, Tracker> trackers_;
  size_t byte_count_ = 0;  // Of all trackers.
};

}  // namespace mendfs
