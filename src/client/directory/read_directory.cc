// Lists a directory shard by shard, from two replicas each. A listing is complete or an error, never short.
#include "client/directory/read_directory.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/task_group.h"
#include "client/operations.h"
#include "client/transaction/entries.h"
#include "protocol/projects.h"
#include "protocol/scan_merge.h"
#include "register/quorum_scan.h"

namespace mendfs {
namespace {

// Small directories are listed in one round, by scanning all shards at once.
constexpr uint32_t kFirstPageRowCount = 128;
constexpr size_t kSparseRowsPerCandidate = 4;
constexpr size_t kMaxConcurrentResolutions = 64;

struct ShardPage {
  // The snapshot is null if the replicas disagree. Invalid keys, and those absent on both, are left out.
  std::vector<std::pair<Key, SnapshotPointer>> candidates;
  std::optional<Key> next_key;
  size_t row_count = 0;  // Tombstones included.
};

Result<> AddCandidates(const ScanReply& first, const ScanReply& second, ShardPage& page) {
  const MergedScan merged = MergeScans(first, second);
  page.next_key = merged.next_key;
  page.row_count += merged.pairs.size();
  for (const ScanRowPair& pair : merged.pairs) {
    const bool is_agreed = pair.IsAgreed();
    for (const ScanRow* row : {pair.first, is_agreed ? nullptr : pair.second}) {
      if (row == nullptr) continue;
      ASSIGN_OR_RETURN(Value value, DecodeValue(row->key, row->record.value));
      if (value.IsTombstone() || !IsCanonicalKey(row->key)) continue;
      page.candidates.emplace_back(
          row->key, is_agreed ? std::make_shared<Snapshot>(row->record.version, std::move(value)) : nullptr);
      break;
    }
  }
  return {};
}

// Scans on through tombstones. Otherwise a small directory with many recent renames would be listed like a
// large one: shard after shard, with the reads of each page before the next scan.
Task<Result<>> ScanShard(Session& session, Key guard_key, const std::string& first_name, uint32_t row_limit,
                         ShardPage& page) {
  const Key prefix = GetEntryPrefix(guard_key);
  ScanRequest request{prefix + first_name, GetPrefixEnd(prefix), row_limit};
  request.listed_guard_key = guard_key;
  request.shown_stamp_clock = session.cluster.shown_stamp_clock;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await ScanSlot(session.cluster, request));
    CO_RETURN_IF_ERROR(AddCandidates(replies[0], replies[1], page));
    const bool is_sparse = page.candidates.size() * kSparseRowsPerCandidate < page.row_count;
    if (!page.next_key || !is_sparse || page.candidates.size() >= row_limit) co_return {};
    request.begin = *page.next_key;
    request.row_limit = kMaxBatchCount;
  }
}

// Returns the names that have links.
Task<Result<std::vector<std::pair<std::string, Link>>>> ResolveCandidates(
    Session& session, std::span<const std::pair<Key, SnapshotPointer>> candidates, bool needs_inodes) {
  std::vector<std::pair<std::string, Link>> links(candidates.size());
  const auto resolve = [&](size_t index) -> Task<Result<>> {
    const Key& key = candidates[index].first;
    CO_ASSIGN_OR_RETURN(std::optional<Link> link,
                        co_await ResolveEntry(session, key, {}, candidates[index].second, needs_inodes));
    if (link) links[index] = {std::string(GetName(key)), std::move(*link)};
    co_return {};
  };
  TaskGroup steps(session.scheduler);
  for (size_t index = 0; index < candidates.size(); ++index) {
    co_await steps.WaitUntilBelow(kMaxConcurrentResolutions);
    steps.Spawn(resolve(index));
  }
  CO_RETURN_IF_ERROR(co_await steps.Join());
  std::erase_if(links, [](const auto& link) { return link.first.empty(); });
  co_return links;
}

Task<Result<std::vector<DirectoryEntry>>> ReadNonemptyPage(Session& session, FileId directory_id,
                                                           DirectoryCursor& cursor, bool needs_inodes) {
  const bool is_first_page = cursor.shard_index == 0 && cursor.next_name.empty();
  std::vector<DirectoryEntry> entries;
  while (entries.empty() && cursor.shard_index < GetShardCount(directory_id)) {
    CO_ASSIGN_OR_RETURN(entries, co_await ReadDirectoryPage(session, directory_id, cursor, needs_inodes));
  }
  session.listing_prefetcher.RecordListing(directory_id, entries, is_first_page);
  co_return entries;
}

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> ReadDirectoryPage(Session& session, FileId directory_id,
                                                            DirectoryCursor& cursor, bool needs_inodes) {
  std::vector<ShardPage> pages(cursor.is_large ? 1 : GetShardCount(directory_id) - cursor.shard_index);
  TaskGroup steps(session.scheduler);
  for (uint32_t index = 0; index < pages.size(); ++index) {
    steps.Spawn(ScanShard(session, MakeGuardKey(directory_id, cursor.shard_index + index), cursor.next_name,
                          cursor.is_large ? kMaxBatchCount : kFirstPageRowCount, pages[index]));
  }
  CO_RETURN_IF_ERROR(co_await steps.Join());

  DirectoryCursor next_cursor{.shard_index = cursor.shard_index,
                              .is_large = cursor.is_large,
                              .lists_registry = cursor.lists_registry};
  std::vector<std::pair<Key, SnapshotPointer>> candidates;
  for (ShardPage& page : pages) {
    std::ranges::move(page.candidates, std::back_inserter(candidates));
    if (page.next_key) {
      next_cursor.next_name = GetName(*page.next_key);
      next_cursor.is_large = true;
      break;
    }
    ++next_cursor.shard_index;
  }
  CO_ASSIGN_OR_RETURN(auto links, co_await ResolveCandidates(session, candidates, needs_inodes));
  std::vector<DirectoryEntry> entries;
  entries.reserve(links.size());
  for (auto& [name, link] : links) {
    if (directory_id != kRootId || name != kRegistryName || cursor.lists_registry)
      entries.push_back({std::move(name), link.file_id, link.type});
  }
  cursor = std::move(next_cursor);
  co_return entries;
}

Task<Result<ShardLinks>> ReadShardLinks(Session& session, Key guard_key, std::string first_name,
                                        uint32_t row_limit) {
  ShardPage page;
  CO_RETURN_IF_ERROR(co_await ScanShard(session, std::move(guard_key), first_name, row_limit, page));
  ShardLinks result;
  CO_ASSIGN_OR_RETURN(result.links,
                      co_await ResolveCandidates(session, page.candidates, /*needs_inodes=*/true));
  if (page.next_key) result.next_name = GetName(*page.next_key);
  co_return result;
}

Task<Result<std::vector<DirectoryEntry>>> ReadDirectory(Session& session, FileId directory_id,
                                                        DirectoryCursor& cursor) {
  return ReadNonemptyPage(session, directory_id, cursor, /*needs_inodes=*/true);
}

Task<Result<std::vector<DirectoryEntry>>> ReadDirectoryNames(Session& session, FileId directory_id,
                                                             DirectoryCursor& cursor) {
  return ReadNonemptyPage(session, directory_id, cursor, /*needs_inodes=*/false);
}

}  // namespace mendfs
