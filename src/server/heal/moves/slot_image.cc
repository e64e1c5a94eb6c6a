#include "server/heal/moves/slot_image.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/moves/slot_scan.h"

namespace mendfs {
namespace {

Version GetImageVersion(const RecordPointer& record) { return record ? record->version : Version(); }

}  // namespace

void SlotImage::MergeRecord(size_t replica_index, const Key& key, Record record) {
  if (!IsValidKey(key) || GetSlot(key) != move_.slot) return;
  std::array<RecordPointer, kReplicaCount>& records = records_[key];
  // A tracker also reports the records that its scan has seen.
  if (record.version <= GetImageVersion(records[replica_index])) return;
  const auto* const equal = std::ranges::find(records, record.version, GetImageVersion);
  records[replica_index] = equal != records.end() ? *equal : std::make_shared<Record>(std::move(record));
  changed_keys.insert(key);
}

Task<Result<>> SlotImage::ScanReplica(size_t replica_index) {
  ReplicaSet& set = context_.GetSet(move_.source_index, ImportPriority::kBulk);
  const Outcome<TrackerId> tracker_id =
      co_await CallReplica(set, replica_index, StartTrackerRequest{move_.slot, move_.move_id},
                           context_.scheduler.GetTime() + context_.timing.round_timeout);
  if (!tracker_id) co_return MakeError(EAGAIN);
  for (auto& [key, records] : records_) {
    records[replica_index] = nullptr;
    changed_keys.insert(key);
  }
  std::vector<ShardChanges> shards;
  const auto merge_row = [&](ScanRow& row) {
    if (GetKind(row.key) == KeyKind::kGuard) shards.push_back({row.key, std::move(row.shard_changes)});
    MergeRecord(replica_index, row.key, std::move(row.record));
  };
  CO_RETURN_IF_ERROR(
      co_await ScanSlotOfReplica(set, replica_index, move_.slot, {.is_replication = true}, merge_row));
  for (const ShardChanges& shard : shards) AddDroppedStamps(replica_index, shard);
  ++scan_count_;
  views_[replica_index] = {.tracker_id = *tracker_id};
  co_return {};
}

// The import of an entry brings its stamp. A stamp whose tombstone has been dropped was on every replica, and
// travels without its name, which makes it count as chosen. A copied one may be unchosen, and keeps its name.
// See FindLatestStamp.
void SlotImage::AddDroppedStamps(size_t replica_index, const ShardChanges& shard) {
  RecentChanges dropped{.unordered_time = shard.changes.unordered_time};
  for (const NameChange& change : shard.changes.changes) {
    const Key entry_key = GetEntryPrefix(shard.key) + change.name;
    if (!change.name.empty() && GetRecord(entry_key, ReplicaMask().set(replica_index))) continue;
    dropped.Add(change.is_copied && !change.name.empty() ? change : NameChange{change.clock, change.time});
  }
  if (dropped != RecentChanges()) dropped_stamps_[shard.key].Merge(dropped);
}

std::vector<ShardChanges> SlotImage::TakeDroppedStamps() {
  std::vector<ShardChanges> shards;
  for (auto& [key, changes] : std::exchange(dropped_stamps_, {})) shards.push_back({key, std::move(changes)});
  return shards;
}

Task<> SlotImage::PollReplica(size_t replica_index, std::optional<uint64_t> seal_id) {
  ReplicaView& view = views_[replica_index];
  while (view.tracker_id) {
    const PollTrackerRequest request{move_.slot, *view.tracker_id, view.sequence, seal_id};
    Outcome<PollTrackerReply> reply =
        co_await CallReplica(context_.GetSet(move_.source_index), replica_index, request,
                             context_.scheduler.GetTime() + context_.timing.round_timeout);
    view.last_reply.reset();
    if (!reply) co_return;
    if (!reply->has_tracker) {
      CountBranch("tracker of a move lost");
      view = {};
      co_return;
    }
    for (TrackedRecord& tracked : std::exchange(reply->records, {}))
      MergeRecord(replica_index, tracked.key, std::move(tracked.record));
    view.sequence = reply->sequence;
    if (reply->remaining_count > 0) continue;
    view.last_reply = std::move(*reply);
    co_return;
  }
}

Task<> SlotImage::RefreshReplica(size_t replica_index) {
  views_[replica_index].last_reply.reset();
  co_await PollReplica(replica_index);
  if (!views_[replica_index].tracker_id && co_await ScanReplica(replica_index))
    co_await PollReplica(replica_index);
}

Task<Result<SourceState>> SlotImage::Refresh() {
  TaskGroup polls(context_.scheduler);
  for (size_t index = 0; index < kReplicaCount; ++index) polls.Spawn(RefreshReplica(index));
  co_await polls.WaitForAll();
  co_return MergeQuorumReplies();
}

Task<Result<SourceState>> SlotImage::Poll() {
  TaskGroup polls(context_.scheduler);
  for (size_t index = 0; index < kReplicaCount; ++index) polls.Spawn(PollReplica(index));
  co_await polls.WaitForAll();
  co_return MergeQuorumReplies();
}

Result<SourceState> SlotImage::MergeQuorumReplies() const {
  ReplicaMask replicas;
  for (size_t index = 0; index < kReplicaCount; ++index)
    replicas[index] = views_[index].last_reply.has_value();
  if (replicas.count() < kQuorumSize)
    return MakeError(EAGAIN, "no two replicas of set {} track the slot", move_.source_index);
  return MergeReplies(replicas);
}

Task<> SlotImage::KeepTrackersAlive() {
  while (true) {
    co_await context_.scheduler.Sleep(context_.timing.survey_interval);
    for (size_t index = 0; index < kReplicaCount; ++index) co_await PollReplica(index);
  }
}

// A replica may get the seal late, or still have a lease.
Task<> SlotImage::PollWitness(size_t replica_index, uint64_t seal_id, Signal& polled) {
  while (views_[replica_index].tracker_id) {
    co_await PollReplica(replica_index, seal_id);
    polled.NotifyAll();
    co_await context_.scheduler.Sleep(context_.timing.vote_hedge_delay +
                                      context_.timing.GetMinProbeInterval());
  }
}

// An unchosen seal can still be replaced by a gate that serves.
ReplicaMask SlotImage::FindWitnesses() const {
  const size_t required_count = IsEnabled(SafetyRule::kTwoWitnesses) ? kQuorumSize : 1;
  for (const ReplicaView& first : views_) {
    if (!first.last_reply) continue;
    ReplicaMask witnesses;
    for (size_t index = 0; index < kReplicaCount && witnesses.count() < required_count; ++index) {
      const std::optional<PollTrackerReply>& reply = views_[index].last_reply;
      witnesses[index] = reply && reply->is_witness &&
                         (reply->gate_version == first.last_reply->gate_version ||
                          !IsEnabled(SafetyRule::kWitnessFollowsChosenSeal));
    }
    if (witnesses.count() == required_count) return witnesses;
  }
  return {};
}

Task<Result<SourceState>> SlotImage::CollectWitnesses(uint64_t seal_id, TimePoint deadline) {
  for (ReplicaView& view : views_) view.last_reply.reset();
  Signal polled(context_.scheduler);
  TaskScope polls;
  for (size_t index = 0; index < kReplicaCount; ++index) polls.Spawn(PollWitness(index, seal_id, polled));
  while (FindWitnesses().none()) {
    if (!co_await polled.Wait(deadline))
      co_return MakeError(ETIMEDOUT, "no two replicas of set {} have confirmed the seal", move_.source_index);
  }
  co_return MergeReplies(FindWitnesses());
}

SourceState SlotImage::MergeReplies(ReplicaMask replicas) const {
  SourceState state{replicas};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<PollTrackerReply>& reply = views_[index].last_reply;
    if (!replicas[index] || !reply) continue;
    state.horizon = std::max(state.horizon, reply->horizon);
    state.clock = std::max(state.clock, reply->clock);
    std::ranges::copy(reply->announced_unlinks, std::back_inserter(state.announced_unlinks));
  }
  return state;
}

RecordPointer SlotImage::GetRecord(const Key& key, ReplicaMask replicas) const {
  const auto records = records_.find(key);
  if (records == records_.end()) return nullptr;
  const bool takes_higher = IsEnabled(SafetyRule::kImageTakesHigherVersion);
  const RecordPointer* result = nullptr;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const RecordPointer& record = records->second[index];
    if (replicas[index] &&
        (result == nullptr || (GetImageVersion(record) > GetImageVersion(*result)) == takes_higher))
      result = &record;
  }
  return result != nullptr ? *result : nullptr;
}

bool SlotImage::HaveSameVersion(const Key& key, ReplicaMask replicas) const {
  const auto records = records_.find(key);
  if (records == records_.end()) return true;
  std::optional<Version> common_version;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (!replicas[index] || !views_[index].tracker_id) continue;
    const Version version = GetImageVersion(records->second[index]);
    if (std::exchange(common_version, version).value_or(version) != version) return false;
  }
  return true;
}

}  // namespace mendfs
