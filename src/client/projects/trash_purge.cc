#include "client/projects/trash_purge.h"

#include <algorithm>
#include <deque>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "client/projects/trash_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentPurges = 128;
// Most passes end at the first item.
constexpr uint32_t kFirstPurgePageSize = 4;

// The logical clock jumps ahead at restarts, and the wall clock of the item's client may be wrong. So both
// must agree, unless the logical one is far beyond the retention.
Duration ComputeRemainingTime(Session& session, const Removal& removal, Duration retention) {
  const Duration age = session.cluster.clock.GetAge(removal.clock);
  const WallTime now = session.scheduler.GetWallTime();
  const Duration wall_age(now - std::clamp<WallTime>(removal.time, 0, std::max<WallTime>(now, 0)));
  if (!IsEnabled(SafetyRule::kTrashExpiryNeedsBothClocks)) return retention - wall_age;
  const Duration max_age = 2 * retention + session.cluster.timing.history_lifetime;
  return std::max(retention - age, std::min(retention - wall_age, max_age - age));
}

}  // namespace

Task<Result<std::optional<Duration>>> PurgeExpiredTrash(Session& session, FileId trash_directory_id,
                                                        std::optional<uint64_t> trash_seconds) {
  TrashCursor cursor(session, {&trash_directory_id, 1}, kFirstPurgePageSize);
  TaskGroup purges(session.scheduler);
  std::optional<Duration> remaining_time;
  while (!purges.HasFailed()) {
    CO_ASSIGN_OR_RETURN(const std::optional<TrashItem> item, co_await cursor.ReadItem());
    if (!item) break;
    const std::chrono::seconds retention(trash_seconds.value_or(item->removal.trash_seconds));
    if (const Duration time = ComputeRemainingTime(session, item->removal, retention);
        time > Duration::zero()) {
      remaining_time = time;
      break;
    }
    CountBranch("trash item expired");
    purges.Spawn(EraseTrashItem(session, item->location));
    co_await purges.WaitUntilBelow(kMaxConcurrentPurges);
  }
  CO_RETURN_IF_ERROR(co_await purges.Join());
  co_return remaining_time;
}

Task<Result<uint64_t>> PurgeTrashForSpace(Session& session, std::span<const FileId> trash_directory_ids,
                                          std::map<size_t, uint64_t> needed_bytes_by_set) {
  TaskGroup purges(session.scheduler);
  uint64_t purged_count = 0;
  TrashCursor cursor(session, trash_directory_ids, kFirstPurgePageSize);
  // The sizes of a batch are read together, and its items are then chosen in the order of their age.
  for (bool is_at_end = false; !is_at_end && !needed_bytes_by_set.empty();) {
    std::deque<std::pair<TrashItem, uint64_t>> batch;
    const auto get_set_index = [&](const TrashItem& item) {
      return session.cluster.GetSetIndexOfKey(MakeInodeKey(item.file_id));
    };
    const auto read_size = [&](FileId file_id, uint64_t& byte_count) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                          co_await session.reader.Read(MakeInodeKey(file_id)));
      const Inode* inode = snapshot->value.FindInode();
      // The links of a file share its bytes, which the last one frees.
      if (inode != nullptr && inode->CountNames() == 0 && inode->GetAllocatedBytes() != 0) {
        byte_count =
            std::max<uint64_t>(inode->GetAllocatedBytes() / std::max<size_t>(inode->link_ids.size(), 1), 1);
      }
      co_return {};
    };
    TaskGroup reads(session.scheduler);
    while (!is_at_end && batch.size() < kMaxConcurrentPurges) {
      CO_ASSIGN_OR_RETURN(std::optional<TrashItem> item, co_await cursor.ReadItem());
      is_at_end = !item;
      if (!item || !S_ISREG(item->type) || !needed_bytes_by_set.contains(get_set_index(*item))) continue;
      auto& sized_item = batch.emplace_back(std::move(*item), 0);
      reads.Spawn(read_size(sized_item.first.file_id, sized_item.second));
    }
    CO_RETURN_IF_ERROR(co_await reads.Join());
    for (const auto& [item, byte_count] : batch) {
      const auto needed = needed_bytes_by_set.find(get_set_index(item));
      if (byte_count == 0 || needed == needed_bytes_by_set.end()) continue;
      needed->second -= std::min(needed->second, byte_count);
      if (needed->second == 0) needed_bytes_by_set.erase(needed);
      ++purged_count;
      purges.Spawn(EraseTrashItem(session, item.location));
    }
    CO_RETURN_IF_ERROR(co_await purges.Join());
  }
  co_return purged_count;
}

}  // namespace mendfs
