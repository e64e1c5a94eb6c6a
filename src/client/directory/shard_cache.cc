#include "client/directory/shard_cache.h"

#include <algorithm>
#include <bit>

namespace mendfs {
namespace {

constexpr size_t kMaxDirectoryCount = 4096;

bool MayChangeSubdirectories(const Value& value) {
  const Entry& entry = value.GetEntry();
  const auto removes_directory = [](const Receipt& receipt) {
    return receipt.displaced_link && receipt.displaced_link->IsDirectory();
  };
  return (entry.link && entry.link->IsDirectory()) || std::ranges::any_of(entry.receipts, removes_directory);
}

// Readers count the source of a committed rename before the shard lists it.
bool MayOvertake(const ShardSummary& shard, Clock clock) {
  const int64_t later_count = std::ranges::count_if(
      shard.recent.changes, [clock](const NameChange& change) { return change.clock > clock; });
  return std::cmp_greater_equal(later_count + shard.outgoing_count, RecentChanges::kMaxCount);
}

// Whether the replicas behind `update` differ only in changes that are known to be chosen: those of `cached`,
// and `chosen_change`. A later agreement would then alter the directory's times without a change.
bool HasOnlyChosenChanges(const QuorumShard& update, const QuorumShard& cached,
                          const std::optional<NameChange>& chosen_change) {
  RecentChanges chosen = cached.summary.recent;
  if (chosen_change) chosen.Add(*chosen_change);
  return cached.is_agreed && chosen == update.summary.recent;
}

}  // namespace

bool MayLackServerLinks(const ReplicaSet& set) {
  const auto has_both_peers = [](uint8_t mask) { return std::popcount(mask) > 1; };
  return std::cmp_greater_equal(std::ranges::count_if(set.GetLaggingPeerMasks(), has_both_peers),
                                kQuorumSize);
}

ShardCache::Directory& ShardCache::TouchDirectory(FileId directory_id) {
  const TimePoint now = cluster_.scheduler.GetTime();
  const Timing& timing = cluster_.timing;
  directories_.Evict(
      now, timing.GetShardCacheLifetime(), kMaxDirectoryCount, kEvictionsPerUse,
      [&](std::string_view inode_key, const Directory& directory) {
        return now - directory.update_time > 2 * timing.GetSummaryLag() &&
               (directories_.GetSize() > kMaxDirectoryCount || !IsInOutage(inode_key, directory));
      });
  Directory& directory = directories_.Touch(MakeInodeKey(directory_id), now);
  directory.update_time = now;
  return directory;
}

bool ShardCache::IsInOutage(std::string_view inode_key, const Directory& directory) const {
  const auto has_quorum = [this](const auto& item) { return cluster_.GetSetOfSlot(item.first).HasQuorum(); };
  return !cluster_.GetSetOfKey(inode_key).HasQuorum() || !std::ranges::all_of(directory.shards, has_quorum);
}

// An unchosen change never reaches the inode, so a later state replaces it although its weight is lower. The
// others do, but only after an outage has ended.
bool ShardCache::IsExpired(const Shard& shard, bool is_superseded) const {
  const Timing& timing = cluster_.timing;
  const Duration lifetime =
      is_superseded && !shard.latest.is_agreed ? 2 * timing.GetSummaryLag() : timing.GetShardCacheLifetime();
  return shard.update_time < cluster_.scheduler.GetTime() - lifetime;
}

// The replies to concurrent requests arrive in any order.
void ShardCache::UpdateShard(Shard& shard, QuorumShard update) {
  RecentChanges& cached = shard.latest.summary.recent;
  if (!IsExpired(shard, /*is_superseded=*/true) && !update.summary.recent.Includes(cached)) {
    if (cached.Includes(update.summary.recent)) {
      shard.update_clock = cluster_.clock.Tick();
      return;
    }
    update.summary.recent.Merge(cached);
    update.is_agreed = false;
  }
  shard.latest = std::move(update);
  shard.update_time = cluster_.scheduler.GetTime();
  shard.update_clock = cluster_.clock.Tick();
}

void ShardCache::RecordAccept(const Key& entry_key, const Value& value, const AcceptReplies& replies) {
  if (std::ranges::none_of(replies, &std::optional<AcceptReply>::has_value)) {
    TouchShard(entry_key).overtaken_clock = cluster_.clock.Tick();
    return;
  }
  ShardReplies shards{};
  size_t later_change_count = 0;
  Clock first_store_clock = UINT64_MAX;
  Clock last_store_clock = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<AcceptReply>& reply = replies[index];
    if (!reply || !reply->shard) continue;
    shards[index] = &*reply->shard;
    later_change_count += reply->has_later_change ? 1 : 0;
    first_store_clock = std::min(first_store_clock, reply->store_clock);
    last_store_clock = std::max(last_store_clock, reply->store_clock);
  }
  const ReplicaSet& set = cluster_.GetSetOfKey(entry_key);
  std::optional<QuorumShard> merged = MergeShardReplies(shards);
  if (!merged) return;
  Shard& shard = TouchShard(entry_key);
  const Clock clock = GetStampClock(entry_key, value);
  // After the first replica has replied, changes that the second one lacks may overtake this one.
  const auto max_gap = static_cast<Clock>(set.ExtendTimeout(set.GetHedgeDelay() / 2).count());
  // The change of a subdirectory's entry waits for leases between its stamp and its accept.
  const bool may_follow_renames = MayChangeSubdirectories(value) && merged->summary.outgoing_count > 0 &&
                                  MayOvertake(merged->summary, clock);
  if ((merged->summary.recent.Overtakes(clock) && later_change_count < kQuorumSize) || may_follow_renames ||
      last_store_clock - first_store_clock > max_gap)
    shard.overtaken_clock = std::max(shard.overtaken_clock, clock);
  const Entry& entry = value.GetEntry();
  merged->is_agreed |= HasOnlyChosenChanges(*merged, shard.latest,
                                            MakeNameChange(entry_key, entry.change_clock, entry.change_time));
  const UnpublishedChange change{GetFileId(entry_key), GetSlot(entry_key), entry.change_clock,
                                 merged->summary.recent.ComputeWeight()};
  UpdateShard(shard, std::move(*merged));
  shard.epoch = set.GetEpoch();
  if (handle_unpublished_change && MayLackServerLinks(set) &&
      &cluster_.GetSetOfKey(MakeInodeKey(change.directory_id)) != &set)
    handle_unpublished_change(change);
}

void ShardCache::RecordShardRead(const Key& guard_key, QuorumShard shard, TimePoint start_time) {
  Shard& cached = TouchShard(guard_key);
  if (cached.update_time < start_time) cached.update_time = TimePoint::min();
  shard.is_agreed |= HasOnlyChosenChanges(shard, cached.latest, std::nullopt);
  UpdateShard(cached, std::move(shard));
}

void ShardCache::RecordDirectoryRead(FileId directory_id, DirectoryRead read) {
  TouchDirectory(directory_id).read = read;
}

bool ShardCache::RecordSourceChange(const Key& source_key, const NameChange& change) {
  Shard& shard = TouchShard(source_key);
  shard.source_changes.Add(change);
  ShardSummary& summary = shard.latest.summary;
  summary.outgoing_count = std::max<int64_t>(summary.outgoing_count - 1, 0);
  const auto is_later = [&](const NameChange& other) {
    return other.name_hash == change.name_hash && other.clock >= change.clock && other != change;
  };
  return change.clock > shard.overtaken_clock && std::ranges::none_of(summary.recent.changes, is_later);
}

bool ShardCache::MayBeOvertaken(const Key& entry_key, Clock clock) {
  return clock != 0 && clock <= TouchShard(entry_key).overtaken_clock;
}

bool ShardCache::IsOvertaken(const Key& entry_key, Clock clock) {
  return MayOvertake(TouchShard(entry_key).latest.summary, clock);
}

bool ShardCache::ListsChange(const Key& entry_key, Clock clock) {
  const uint32_t name_hash = MakeNameChange(entry_key, clock, 0).name_hash;
  return std::ranges::any_of(
      TouchShard(entry_key).latest.summary.recent.changes,
      [&](const NameChange& change) { return change.name_hash == name_hash && change.clock >= clock; });
}

ShardCache::DirectoryRead ShardCache::GetDirectoryRead(FileId directory_id) {
  const Directory* directory = directories_.Find(MakeInodeKey(directory_id));
  return directory != nullptr ? directory->read : DirectoryRead{};
}

Clock ShardCache::MergeInto(FileId directory_id, DirectorySummary& summary, WeightType type) {
  const Directory* directory = directories_.Find(MakeInodeKey(directory_id));
  if (directory == nullptr) return 0;
  Clock salt = 0;
  for (const auto& [slot, shard] : directory->shards) {
    const auto position = std::ranges::lower_bound(summary.shards, slot, {}, &ShardState::slot);
    const ShardState stored =
        position != summary.shards.end() && position->slot == slot ? *position : ShardState{};
    const bool is_superseded = stored.read_clock > shard.update_clock;
    // An outage of any length can delay a summary. Only a new epoch can undo a chosen change.
    const bool may_be_unpublished =
        !is_superseded && shard.latest.is_agreed && shard.epoch == cluster_.GetSetOfSlot(slot).GetEpoch();
    if (!may_be_unpublished && IsExpired(shard, is_superseded)) continue;
    QuorumShard merged = shard.latest;
    merged.summary.recent.Merge(shard.source_changes);
    if (type == WeightType::kDecided) merged = {{merged.summary.recent}, /*is_agreed=*/true};
    const uint64_t decided_weight = merged.summary.recent.ComputeWeight();
    if (merged.ComputeWeight() != decided_weight && decided_weight > stored.weight)
      salt += shard.update_clock;
    MergeSummary(summary, SummarizeShard(slot, merged), ShardOrder::kByWeight);
  }
  return salt;
}

}  // namespace mendfs
