#include "tools/admin/repair_summaries.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/directory/read_shards.h"

namespace mendfs {
namespace {

ShardState FindShardState(const std::vector<ShardState>& states, uint32_t slot) {
  const auto state = std::ranges::find(states, slot, &ShardState::slot);
  return state != states.end() ? *state : ShardState{slot};
}

}  // namespace

Task<Result<std::vector<SummaryRepairs::Difference>>> SummaryRepairs::FindDifferences(FileId directory_id) {
  std::vector<Difference> differences;
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session_.reader.Read(MakeInodeKey(directory_id)));
  const Inode* inode = snapshot->value.FindInode();
  if (inode == nullptr || inode->link_ids.empty() || !inode->summary || !inode->summary->is_complete)
    co_return differences;
  const DirectorySummary& summary = *inode->summary;
  const auto compare_shard = [&](Key guard_key) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const QuorumShard shard, co_await ReadShard(session_, guard_key));
    const ShardState stored = FindShardState(summary.shards, GetSlot(guard_key));
    // The read clock stays, so that every later publication replaces the state.
    const ShardState actual = SummarizeShard(GetSlot(guard_key), shard, stored.read_clock).shards.front();
    // A weight only rises, so one above the shard's would hide the shard's next changes.
    const uint64_t max_weight =
        std::max(stored.weight, FindShardState(inode->overridden_shards, stored.slot).weight);
    if (shard.is_agreed && max_weight > shard.summary.recent.ComputeWeight())
      differences.push_back({stored, actual});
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
        !co_await ReportProblem(options_, directory.path + "/", "its times include lost changes"))
      continue;
    const auto store_states = [&](Proposal& proposal) -> Result<> {
      for (const Difference& difference : differences) {
        const Inode* inode = proposal.GetValue().FindInode();
        if (inode == nullptr || !inode->summary ||
            FindShardState(inode->summary->shards, difference.stored.slot) != difference.stored)
          continue;
        DirectorySummary summary = *inode->summary;
        std::erase(summary.shards, difference.stored);
        MergeSummary(summary, {.shards = {difference.actual}}, ShardOrder::kByReadClock);
        auto& repaired = proposal.Modify().GetOrCreate<Inode>();
        repaired.summary = std::move(summary);
        for (ShardState& state : repaired.overridden_shards) {
          if (state.slot == difference.actual.slot)
            state.weight = std::min(state.weight, difference.actual.weight);
        }
      }
      return {};
    };
    CO_RETURN_IF_ERROR(co_await session_.proposer.Update(MakeInodeKey(directory.link.file_id), store_states));
  }
  co_return {};
}

}  // namespace mendfs
