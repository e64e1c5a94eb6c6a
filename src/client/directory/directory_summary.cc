#include "client/directory/directory_summary.h"

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/read_shards.h"
#include "client/inodes.h"

namespace mendfs {
namespace {

bool HasOutdatedShard(const DirectorySummary& summary) {
  return std::ranges::count(summary.shards, kOutdatedShardMark, &ShardState::outdated_mark) > 0;
}

// A hash of the weights and of `salt`, below kMaxTimeOffset.
WallTime ComputeOffset(const DirectorySummary& summary, Clock salt) {
  std::array<uint64_t, 2> words{salt};
  for (const ShardState& shard : summary.shards) words[1] += shard.weight;
  return static_cast<WallTime>(HashBytes({reinterpret_cast<const char*>(words.data()), sizeof(words)}) %
                               kMaxTimeOffset);
}

// Whether a name has changed since the directory's modification time was set.
bool HasChangedNames(const DirectorySummary& summary, const Inode& directory) {
  if (summary.latest_clock == 0) return summary.latest_time > directory.overridden_shard_time;
  const std::vector<ShardState>& overridden = directory.overridden_shards;
  if (overridden.empty()) return summary.latest_clock > directory.overridden_change_clock;
  return std::ranges::any_of(summary.shards, [&](const ShardState& shard) {
    const auto old = std::ranges::lower_bound(overridden, shard.slot, {}, &ShardState::slot);
    return shard.weight > (old != overridden.end() && old->slot == shard.slot ? old->weight : 0);
  });
}

Task<> StoreInBackground(Session& session, FileId directory_id, DirectorySummary summary) {
  CountBranch("summary of an earlier release completed");
  // The next stat repeats it after a failure.
  std::ignore = co_await StoreSummary(session, directory_id, summary);
}

}  // namespace

bool HasCompleteSummary(const Inode& directory) {
  return directory.summary && directory.summary->is_complete;
}

bool NeedsShardRead(Session& session, FileId directory_id, const Inode& directory) {
  if (HasCompleteSummary(directory) && !HasOutdatedShard(*directory.summary) &&
      !MayLackServerLinks(session.cluster.GetSetOfKey(MakeInodeKey(directory_id))))
    return false;
  const TimePoint min_time = session.scheduler.GetTime() - session.cluster.timing.lease_duration;
  return !session.reader.UsesLeases() ||
         session.shard_cache.GetDirectoryRead(directory_id).start_time < min_time;
}

// These states have the read clock 0. A shard that changes after the read publishes a higher one.
Task<> CompleteSummary(Session& session, FileId directory_id) {
  if (!co_await ReadAvailableShards(session, directory_id)) co_return;
  DirectorySummary summary{.is_complete = true};
  session.shard_cache.MergeInto(directory_id, summary);
  session.background_tasks.Spawn(StoreInBackground(session, directory_id, std::move(summary)));
}

Task<Result<>> StoreSummary(Session& session, FileId directory_id, const DirectorySummary& summary) {
  co_return co_await session.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
    const Inode* inode = proposal.GetValue().FindInode();
    if (inode == nullptr || !S_ISDIR(inode->mode) || inode->link_ids.empty() ||
        (summary.is_complete && HasCompleteSummary(*inode)))
      return {};
    // The last of a full disk's log is for removals.
    RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    std::optional<DirectorySummary>& stored = proposal.Modify().GetOrCreate<Inode>().summary;
    if (!stored) stored.emplace();
    MergeSummary(*stored, summary, ShardOrder::kByReadClock);
    stored->is_complete |= summary.is_complete;
    return {};
  });
}

Task<Result<>> InvalidateShardState(Session& session, UnpublishedChange change) {
  const auto needs_invalidation = [&](const Inode* inode) {
    if (inode == nullptr || !inode->summary || !inode->summary->is_complete || inode->link_ids.empty())
      return false;
    const std::vector<ShardState>& states = inode->summary->shards;
    const auto position = std::ranges::find(states, change.slot, &ShardState::slot);
    const ShardState state = position != states.end() ? *position : ShardState{};
    return state.outdated_mark != kOutdatedShardMark && state.read_clock < change.clock &&
           state.weight < change.shard_weight;
  };
  // All changing clients come here, and only the first ones should contend for the inode.
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, change.directory_id));
  if (!needs_invalidation(directory.get())) co_return {};
  co_return co_await session.proposer.Update(
      MakeInodeKey(change.directory_id), [&](Proposal& proposal) -> Result<> {
        if (!needs_invalidation(proposal.GetValue().FindInode())) return {};
        RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
        if (std::optional<DirectorySummary>& stored = proposal.Modify().GetOrCreate<Inode>().summary) {
          MergeSummary(*stored, {.shards = {{.slot = change.slot}}}, ShardOrder::kByReadClock);
          std::ranges::find(stored->shards, change.slot, &ShardState::slot)->outdated_mark =
              kOutdatedShardMark;
        }
        return {};
      });
}

void OverrideModificationTime(Session& session, FileId directory_id, Inode& directory) {
  DirectorySummary summary = directory.summary.value_or(DirectorySummary{});
  session.shard_cache.MergeInto(directory_id, summary, WeightType::kDecided);
  directory.overridden_shard_time = summary.latest_time;
  directory.overridden_change_clock = summary.latest_clock;
  std::erase_if(summary.shards, [](const ShardState& shard) { return shard.weight == 0; });
  directory.overridden_shards = std::move(summary.shards);
}

void ApplyDirectorySummary(Session& session, const Inode& directory, Attributes& attributes) {
  DirectorySummary summary = directory.summary.value_or(DirectorySummary{});
  const Clock salt = session.shard_cache.MergeInto(attributes.file_id, summary);
  const bool is_ordered = summary.latest_clock != 0;
  const WallTime time = AddTimeOffset(summary.latest_time, is_ordered ? ComputeOffset(summary, salt) : 0);
  if (HasChangedNames(summary, directory)) attributes.modification_time = time;
  if (!is_ordered) {
    if (directory.change_clock == 0) attributes.change_time = std::max(attributes.change_time, time);
  } else {
    const bool is_inode_later = directory.change_clock > summary.latest_clock;
    attributes.change_time = AddTimeOffset(is_inode_later ? directory.change_time : summary.latest_time,
                                           ComputeOffset(summary, salt + directory.change_clock));
  }
}

}  // namespace mendfs
