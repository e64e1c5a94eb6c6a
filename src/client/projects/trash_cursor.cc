#include "client/projects/trash_cursor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/task_group.h"
#include "client/directory/read_directory.h"
#include "client/projects/registry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentTrashScans = 64;

TrashItem MakeTrashItem(Location location, const Link& link, Removal removal) {
  // An item of release 0.3.0 has only its session, which follows the clock in its name. Its creator is
  // unknown, and a rollback journal is the one file that must not return in that doubt.
  if (removal.remover_id == 0) {
    const std::vector<std::string> parts = absl::StrSplit(location.name, '-');
    if (parts.size() > 1 && absl::SimpleHexAtoi(parts[1], &removal.remover_id)) {
      removal.is_by_creator =
          removal.remover_id == removal.link_id.proposer && removal.name.ends_with("-journal");
    }
  }
  TrashItem item{std::move(location), link.file_id, link.type, std::move(removal)};
  item.time = item.removal.time;
  if (!item.removal.removed_directory.empty()) item.type = S_IFDIR;
  if (item.removal.pinned_file_type != 0) {
    item.file_id = item.removal.file_id;
    item.type = item.removal.pinned_file_type;
  }
  return item;
}

}  // namespace

TrashCursor::TrashCursor(Session& session, std::span<const FileId> trash_directory_ids, uint32_t page_size,
                         Clock min_clock)
    : session_(session) {
  for (const FileId directory_id : trash_directory_ids) {
    for (Key& key : MakeGuardKeys(directory_id)) {
      shards_.push_back({.guard_key = std::move(key),
                         .next_name = FormatTrashNamePrefix(min_clock),
                         .page_size = page_size});
    }
  }
}

Task<Result<std::optional<TrashItem>>> TrashCursor::ReadItem() {
  if (!std::exchange(is_started_, true)) {
    TaskGroup scans(session_.scheduler);
    for (size_t index = 0; index < shards_.size(); ++index) {
      co_await scans.WaitUntilBelow(kMaxConcurrentTrashScans);
      scans.Spawn(FillShard(index));
    }
    CO_RETURN_IF_ERROR(co_await scans.Join());
  }
  if (heap_.empty()) co_return std::nullopt;
  std::ranges::pop_heap(heap_, std::greater());
  const size_t index = heap_.back().second;
  heap_.pop_back();
  TrashItem item = std::move(shards_[index].items.front());
  shards_[index].items.pop_front();
  CO_RETURN_IF_ERROR(co_await FillShard(index));
  co_return item;
}

Task<Result<>> TrashCursor::FillShard(size_t shard_index) {
  Shard& shard = shards_[shard_index];
  while (shard.items.empty() && shard.next_name) {
    CO_ASSIGN_OR_RETURN(ShardLinks page, co_await ReadShardLinks(session_, shard.guard_key, *shard.next_name,
                                                                 shard.page_size));
    shard.next_name = std::move(page.next_name);
    shard.page_size = std::min<uint32_t>(2 * shard.page_size, kMaxBatchCount);
    for (auto& [name, link] : page.links) {
      Result<Removal> removal = DecodeRemoval(link.removal);
      if (!removal) continue;
      shard.items.push_back(
          MakeTrashItem({GetFileId(shard.guard_key), std::move(name)}, link, std::move(*removal)));
    }
  }
  if (shard.items.empty()) co_return {};
  heap_.emplace_back(shard.items.front().removal.clock, shard_index);
  std::ranges::push_heap(heap_, std::greater());
  co_return {};
}

Task<Result<>> EraseTrashItem(Session& session, Location location) {
  const Result<> result = co_await Unlink(session, GetRegistryCredentials(), location);
  co_return HasErrorCode(result, ENOENT) ? Result<>() : result;
}

}  // namespace mendfs
