#include "tools/admin/repair_summaries.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/directory/read_shards.h"

namespace mendfs {

Task<Result<std::vector<SummaryRepairs::Difference>>> SummaryRepairs::FindDifferences(FileId directory_id) {
  std::vector<Difference> differences;
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session_.reader.Read(MakeInodeKey(directory_id)));
  const Inode* inode = snapshot->value.FindInode();
  if (inode == nullptr || inode->link_ids.empty() || !inode->summary || !inode->summary->is_complete)
    co_return differences;
  const DirectorySummary& summary = *inode->summary;
  const auto compare_shard = [&](Key guard_key) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(ShardReplies replies, co_await ReadShard(session_, guard_key));
    Clock listed_clock = 0;
    for (const ShardSummary& reply : replies)
      listed_clock = std::max(listed_clock, reply.recent.GetLatestClock());
    const Result<ShardStamp> actual =
        co_await FindLatestStamp(session_, guard_key, std::move(replies), 0, {});
    // The shard is changing, so the servers publish it.
    if (HasErrorCode(actual, EAGAIN)) co_return {};
    CO_RETURN_IF_ERROR(actual);
    const ShardState stored = FindShardState(summary.shards, actual->slot);
    // The clock of a legacy state is above that of its latest change. Two rebuilt replicas list a change
    // whose tombstone has been dropped, but cannot show that it was chosen.
    const bool is_change_lost =
        !IsLegacyState(stored) && stored.clock > std::max(actual->clock, listed_clock);
    if (!IncludesStamp(summary, *actual) || is_change_lost) differences.push_back({stored, *actual});
    co_return {};
  };
  TaskGroup reads(session_.scheduler);
  for (const Key& key : MakeGuardKeys(directory_id)) reads.Spawn(compare_shard(key));
  CO_RETURN_IF_ERROR(co_await reads.Join());
  co_return differences;
}

Task<Result<>> SummaryRepairs::CheckDirectory(const ListedFile& directory) {
  CO_ASSIGN_OR_RETURN(std::vector<Difference> differences, co_await FindDifferences(directory.link.file_id));
  if (!differences.empty()) suspects_.emplace_back(directory, std::move(differences));
  co_return {};
}

Task<Result<>> SummaryRepairs::RepairDifferences() {
  if (!suspects_.empty()) co_await session_.scheduler.Sleep(session_.cluster.timing.server_settle_delay);
  for (const auto& suspect : std::exchange(suspects_, {})) {
    const ListedFile& directory = suspect.first;
    CO_ASSIGN_OR_RETURN(std::vector<Difference> differences,
                        co_await FindDifferences(directory.link.file_id));
    std::erase_if(differences,
                  [&](const Difference& each) { return std::ranges::count(suspect.second, each) == 0; });
    if (differences.empty() ||
        !co_await ReportProblem(options_, directory.path + "/", "its times do not match its names"))
      continue;
    const auto store_states = [&](Proposal& proposal) -> Result<> {
      for (const Difference& difference : differences) {
        const Inode* inode = proposal.GetValue().FindInode();
        if (inode == nullptr || !inode->summary ||
            FindShardState(inode->summary->shards, difference.stored.slot) != difference.stored)
          continue;
        DirectorySummary summary = *inode->summary;
        std::erase(summary.shards, difference.stored);
        AddStamp(summary, difference.actual);
        auto& repaired = proposal.Modify().GetOrCreate<Inode>();
        repaired.summary = std::move(summary);
        // The clocks of the recovered set may be below those of its lost changes.
        for (ShardState& state : repaired.overridden_shards) {
          if (state.slot == difference.actual.slot && !IsLegacyState(state))
            state.weight = state.clock = std::min(state.clock, difference.actual.clock);
        }
      }
      return {};
    };
    CO_RETURN_IF_ERROR(co_await session_.proposer.Update(MakeInodeKey(directory.link.file_id), store_states));
  }
  co_return {};
}

}  // namespace mendfs
