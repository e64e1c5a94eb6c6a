#include "server/replica/slot_trackers.h"

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "protocol/limits.h"

namespace mendfs {
namespace {

// With the overhead of the two maps.
size_t CountTrackedBytes(const Row& row) { return (2 * row.key.size()) + row.value.size() + 160; }

}  // namespace

TrackerId SlotTrackers::Start(Slot slot, MoveId move_id) {
  Stop(slot);
  const TrackerId id = scheduler_.DrawRandom();
  trackers_[slot] = {id, move_id, scheduler_.GetTime()};
  return id;
}

void SlotTrackers::Stop(Slot slot) {
  if (const auto tracker = trackers_.extract(slot)) byte_count_ -= tracker.mapped().byte_count;
}

MoveId SlotTrackers::GetMoveId(Slot slot) const {
  const auto tracker = trackers_.find(slot);
  return tracker != trackers_.end() ? tracker->second.move_id : 0;
}

PollTrackerReply SlotTrackers::Poll(const PollTrackerRequest& request) {
  PollTrackerReply reply{.sequence = request.sequence};
  const auto position = trackers_.find(request.slot);
  if (position == trackers_.end() || position->second.id != request.tracker_id) {
    reply.has_tracker = !IsEnabled(SafetyRule::kWitnessHasTracker);
    return reply;
  }
  reply.has_tracker = true;
  Tracker& tracker = position->second;
  tracker.poll_time = scheduler_.GetTime();
  while (!tracker.rows.empty() && tracker.rows.begin()->first <= request.sequence)
    EraseRecord(tracker, tracker.rows.begin()->second.key);
  size_t reply_bytes = 0;
  for (const auto& [sequence, row] : tracker.rows) {
    if (reply.records.size() == LimitScanRowCount(kMaxBatchCount) || reply_bytes > kMaxScanBytes) break;
    reply.records.push_back({row.key, DecodeTrusted<Record>(row.value)});
    reply.sequence = sequence;
    reply_bytes += row.value.size();
  }
  reply.remaining_count = static_cast<uint32_t>(tracker.rows.size() - reply.records.size());
  return reply;
}

void SlotTrackers::EvictExpired() {
  std::vector<Slot> slots;
  for (const auto& [slot, tracker] : trackers_) {
    if (scheduler_.GetTime() - tracker.poll_time > kTrackerTimeout) slots.push_back(slot);
  }
  for (const Slot slot : slots) Stop(slot);
}

void SlotTrackers::AddRecord(const Key& key, const EncodedRecord& record) {
  const auto position = trackers_.find(GetSlot(key));
  if (position == trackers_.end()) return;
  Tracker& tracker = position->second;
  EraseRecord(tracker, key);
  tracker.sequences[key] = ++tracker.last_sequence;
  const size_t byte_count = CountTrackedBytes(tracker.rows[tracker.last_sequence] = {key, record.row});
  tracker.byte_count += byte_count;
  byte_count_ += byte_count;
  const auto get_byte_count = [](const auto& each) { return each.second.byte_count; };
  while (byte_count_ > kMaxTrackedBytes) Stop(std::ranges::max_element(trackers_, {}, get_byte_count)->first);
}

void SlotTrackers::EraseRecord(Tracker& tracker, const Key& key) {
  const auto sequence = tracker.sequences.extract(key);
  if (!sequence) return;
  const size_t byte_count = CountTrackedBytes(tracker.rows.extract(sequence.mapped()).mapped());
  tracker.byte_count -= byte_count;
  byte_count_ -= byte_count;
}

void SlotTrackers::HandleDroppedTombstone(const Key& key) {
  if (IsEnabled(SafetyRule::kTrackerKeepsTombstones)) return;
  if (const auto position = trackers_.find(GetSlot(key)); position != trackers_.end())
    EraseRecord(position->second, key);
}

}  // namespace mendfs
