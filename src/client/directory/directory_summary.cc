#include "client/directory/directory_summary.h"

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/read_shards.h"
#include "client/inodes.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

// A hash of the weights and of `salt`, below kMaxTimeOffset.
WallTime ComputeOffset(const DirectorySummary& summary, Clock salt) {
  std::array<uint64_t, 2> words{salt};
  for (const ShardState& shard : summary.shards) words[1] += shard.weight;
  for (const Clock clock : summary.late_change_clocks) words[1] += clock;
  return static_cast<WallTime>(HashBytes({reinterpret_cast<const char*>(words.data()), sizeof(words)}) %
                               kMaxTimeOffset);
}

// Whether a name has changed since the directory's modification time was set.
bool HasChangedNames(const DirectorySummary& summary, const Inode& directory) {
  if (summary.latest_clock == 0) return summary.latest_time > directory.overridden_shard_time;
  if (directory.overridden_shards.empty()) return summary.latest_clock > directory.overridden_change_clock;
  return std::ranges::any_of(summary.shards, [&](const ShardState& state) {
    const ShardState old = FindShardState(directory.overridden_shards, state.slot);
    if (IsLegacyState(state)) return state.weight > old.weight;
    return state.clock > std::max(old.clock, IsLegacyState(old) ? directory.overridden_change_clock : 0);
  });
}

bool WasJustRead(Session& session, const Key& guard_key) {
  const TimePoint min_time = session.scheduler.GetTime() - session.cluster.timing.lease_duration;
  return session.reader.UsesLeases() && session.shard_cache.GetReadTime(guard_key) >= min_time;
}

Task<> StoreInBackground(Session& session, FileId directory_id, std::vector<ShardStamp> stamps) {
  CountBranch("summary of an earlier release completed");
  // The next stat repeats it after a failure.
  std::ignore = co_await StoreStamps(session, directory_id, stamps, /*is_complete=*/true);
}

}  // namespace

bool NeedsShardRead(Session& session, FileId directory_id, const Inode& directory) {
  if (directory.summary && directory.summary->is_complete) return false;
  return !std::ranges::all_of(MakeGuardKeys(directory_id),
                              [&](const Key& key) { return WasJustRead(session, key); });
}

std::vector<Key> ListUnpublishedShards(Session& session, FileId directory_id, const Snapshot& directory) {
  const std::vector<uint32_t>& set_indexes = directory.unpublished_set_indexes;
  if (set_indexes.empty() || !IsEnabled(SafetyRule::kStatReadsUnpublishedShards)) return {};
  std::vector<Key> guard_keys = MakeGuardKeys(directory_id);
  // The replicas have named the sets by their own slot maps.
  const bool may_maps_differ = session.cluster.GetMapRefresher().HasSeenChanges();
  std::erase_if(guard_keys, [&](const Key& key) {
    return (!may_maps_differ &&
            std::ranges::count(set_indexes, session.cluster.GetSetIndexOfKey(key)) == 0) ||
           WasJustRead(session, key);
  });
  return guard_keys;
}

Task<> CompleteSummary(Session& session, FileId directory_id) {
  if (!co_await ReadAvailableShards(session, directory_id)) co_return;
  session.background_tasks.Spawn(
      StoreInBackground(session, directory_id, session.shard_cache.ListStamps(directory_id)));
}

Task<Result<>> StoreStamps(Session& session, FileId directory_id, std::span<const ShardStamp> stamps,
                           bool is_complete) {
  co_return co_await session.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
    const Inode* inode = proposal.GetValue().FindInode();
    if (inode == nullptr || !S_ISDIR(inode->mode) || inode->link_ids.empty()) return {};
    DirectorySummary summary = inode->summary.value_or(DirectorySummary{});
    const auto is_included = [&](const ShardStamp& stamp) { return IncludesStamp(summary, stamp); };
    if (std::ranges::all_of(stamps, is_included) && (summary.is_complete || !is_complete)) return {};
    // The last of a full disk's log is for removals.
    RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    for (const ShardStamp& stamp : stamps) AddStamp(summary, stamp);
    summary.is_complete |= is_complete;
    proposal.Modify().GetOrCreate<Inode>().summary = std::move(summary);
    return {};
  });
}

void OverrideModificationTime(Session& session, FileId directory_id, Inode& directory) {
  DirectorySummary summary = directory.summary.value_or(DirectorySummary{});
  session.shard_cache.MergeInto(directory_id, summary);
  directory.overridden_shard_time = summary.latest_time;
  directory.overridden_change_clock = summary.latest_clock;
  std::erase_if(summary.shards, [](const ShardState& shard) { return shard.weight == 0; });
  directory.overridden_shards = std::move(summary.shards);
}

void ApplyDirectorySummary(Session& session, const Inode& directory, Attributes& attributes) {
  DirectorySummary summary = directory.summary.value_or(DirectorySummary{});
  session.shard_cache.MergeInto(attributes.file_id, summary);
  session.cluster.shown_stamp_clock = std::max(session.cluster.shown_stamp_clock, summary.latest_clock);
  const bool is_ordered = summary.latest_clock != 0;
  const Clock latest_clock = std::max(summary.latest_clock, summary.late_stamp_clock);
  const WallTime latest_time =
      latest_clock > summary.latest_clock ? summary.late_stamp_time : summary.latest_time;
  const WallTime time = AddTimeOffset(latest_time, is_ordered ? ComputeOffset(summary, 0) : 0);
  if (HasChangedNames(summary, directory)) attributes.modification_time = time;
  if (!is_ordered) {
    if (directory.change_clock == 0) attributes.change_time = std::max(attributes.change_time, time);
  } else {
    const bool is_inode_later = directory.change_clock > latest_clock;
    attributes.change_time = AddTimeOffset(is_inode_later ? directory.change_time : latest_time,
                                           ComputeOffset(summary, directory.change_clock));
  }
}

}  // namespace mendfs
