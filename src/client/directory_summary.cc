#include "client/directory_summary.h"

#include <algorithm>

#include "base/task_group.h"

namespace mendfs {
namespace {

constexpr size_t kMaxCachedSummaryCount = 4096;

Task<> AddShard(Session& session, Key guard_key, ShardSummary& summary) {
  const Result<SnapshotPointer> guard = co_await session.reader.Read(guard_key, {.is_optional = true});
  if (!guard) co_return;
  summary.change_time = std::max(summary.change_time, (*guard)->shard.change_time);
  summary.subdirectory_count += (*guard)->shard.subdirectory_count;
}

}  // namespace

Task<ShardSummary> LoadDirectorySummary(Session& session, FileId directory_id) {
  const Key key = MakeInodeKey(directory_id);
  const TimePoint now = session.scheduler.GetTime();
  const Duration lifetime = session.cluster.timing.lease_duration;
  session.directory_summaries.Evict(now, lifetime, kMaxCachedSummaryCount, kEvictionsPerUse,
                                    [](std::string_view, const CachedSummary&) { return true; });
  CachedSummary& cached = session.directory_summaries.Touch(key, now);
  if (now < cached.expiry) co_return cached.summary;

  CachedSummary loaded{.expiry = now + lifetime, .load_id = session.proposer.MakeOperationId()};
  cached.load_id = loaded.load_id;
  TaskGroup reads(session.scheduler);
  for (const Key& guard_key : MakeGuardKeys(directory_id))
    reads.Spawn(AddShard(session, guard_key, loaded.summary));
  co_await reads.WaitForAll();
  CachedSummary* current = session.directory_summaries.Find(key);
  if (current != nullptr && current->load_id == loaded.load_id) {
    // Includes the changes that this session has made during the load.
    loaded.summary.change_time = std::max(loaded.summary.change_time, current->summary.change_time);
    *current = loaded;
  }
  co_return loaded.summary;
}

std::optional<ShardSummary> FindDirectorySummary(Session& session, FileId directory_id) {
  const CachedSummary* cached = session.directory_summaries.Find(MakeInodeKey(directory_id));
  return cached != nullptr && session.scheduler.GetTime() < cached->expiry ? std::optional(cached->summary)
                                                                           : std::nullopt;
}

void RecordEntryChange(Session& session, FileId directory_id, WallTime change_time) {
  if (CachedSummary* cached = session.directory_summaries.Find(MakeInodeKey(directory_id))) {
    cached->summary.change_time = std::max(cached->summary.change_time, change_time);
  }
}

void InvalidateDirectorySummary(Session& session, FileId directory_id) {
  session.directory_summaries.Erase(MakeInodeKey(directory_id));
}

void ApplyDirectorySummary(const ShardSummary& summary, const Inode& directory, Attributes& attributes) {
  if (summary.change_time > directory.overridden_shard_time)
    attributes.modification_time = summary.change_time;
  attributes.change_time = std::max(attributes.change_time, summary.change_time);
  if (attributes.link_count > 0) attributes.link_count += static_cast<uint32_t>(summary.subdirectory_count);
}

}  // namespace mendfs
