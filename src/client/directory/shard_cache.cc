#include "client/directory/shard_cache.h"

#include <algorithm>
#include <tuple>

namespace mendfs {
namespace {

constexpr size_t kMaxDirectoryCount = 4096;

}  // namespace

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

void ShardCache::RecordStamp(FileId directory_id, const ShardStamp& stamp) {
  Shard& shard = TouchDirectory(directory_id).shards[stamp.slot];
  if (std::tie(stamp.clock, stamp.time) <= std::tie(shard.stamp.clock, shard.stamp.time)) return;
  shard.stamp = stamp;
  shard.epoch = cluster_.GetSetOfSlot(stamp.slot).GetEpoch();
}

void ShardCache::RecordAccept(const Key& entry_key, const Value& value, const AcceptReplies& replies) {
  if (std::ranges::none_of(replies, &std::optional<AcceptReply>::has_value)) AssumeObserved(entry_key);
  Clock& observed_clock = TouchShard(entry_key).observed_clock;
  for (const std::optional<AcceptReply>& reply : replies) {
    if (reply) observed_clock = std::max(observed_clock, reply->observed_clock);
  }
  const Entry& entry = value.GetEntry();
  if (entry.change_clock != 0 && IsCanonicalKey(entry_key))
    RecordStamp(GetFileId(entry_key), {GetSlot(entry_key), entry.change_clock, entry.change_time});
}

std::vector<ShardStamp> ShardCache::ListStamps(FileId directory_id) {
  std::vector<ShardStamp> stamps;
  const Directory* directory = directories_.Find(MakeInodeKey(directory_id));
  if (directory == nullptr) return stamps;
  const bool is_expired =
      directory->update_time < cluster_.scheduler.GetTime() - cluster_.timing.GetShardCacheLifetime();
  for (const auto& [slot, shard] : directory->shards) {
    // An outage of any length can delay a summary. Only a new epoch can undo a chosen change.
    if (!is_expired || shard.epoch == cluster_.GetSetOfSlot(slot).GetEpoch()) stamps.push_back(shard.stamp);
  }
  return stamps;
}

void ShardCache::MergeInto(FileId directory_id, DirectorySummary& summary) {
  for (const ShardStamp& stamp : ListStamps(directory_id)) AddStamp(summary, stamp);
}

void ShardCache::AssumeObserved(const Key& entry_key) {
  Clock& observed_clock = TouchShard(entry_key).observed_clock;
  observed_clock = std::max(observed_clock, cluster_.clock.Tick());
}

bool ShardCache::MayBeObserved(const Key& entry_key, Clock clock) {
  return TouchShard(entry_key).observed_clock > clock;
}

void ShardCache::RecordReadTime(const Key& guard_key, TimePoint start_time) {
  TimePoint& read_time = TouchShard(guard_key).read_time;
  read_time = std::max(read_time, start_time);
}

TimePoint ShardCache::GetReadTime(const Key& guard_key) {
  const Directory* directory = directories_.Find(MakeInodeKey(GetFileId(guard_key)));
  if (directory == nullptr) return TimePoint::min();
  const auto shard = directory->shards.find(GetSlot(guard_key));
  return shard != directory->shards.end() ? shard->second.read_time : TimePoint::min();
}

}  // namespace mendfs
