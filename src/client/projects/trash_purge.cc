#include "client/projects/trash_purge.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "client/projects/settings.h"
#include "client/projects/trash_cursor.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentPurges = 128;
// Most passes end at the first item.
constexpr uint32_t kFirstPurgePageSize = 4;

struct TrashRetention {
  uint64_t trash_seconds = 0;
  bool is_trash_on = false;

  // Nobody can change the time of a trash that is off, so the longer one applies.
  Duration GetDuration(const Removal& removal) const {
    return std::chrono::seconds(is_trash_on ? trash_seconds : std::max(trash_seconds, removal.trash_seconds));
  }
};

Task<Result<TrashRetention>> ReadRetention(Session& session, RegisteredProject project) {
  CO_ASSIGN_OR_RETURN(const std::optional<ProjectSettings> settings,
                      co_await ReadProjectSettings(session, project.project_id));
  if (settings && settings->trash_seconds != 0) co_return TrashRetention{settings->trash_seconds, true};
  CO_ASSIGN_OR_RETURN(const InodePointer trash, co_await ReadInode(session, project.trash_directory_id));
  co_return TrashRetention{std::min(trash->trash_seconds, kMaxTrashSeconds)};
}

Duration ComputeRemainingTime(Session& session, const KeeperState& uptime, const Removal& removal,
                              Duration retention) {
  const Duration age = IsEnabled(SafetyRule::kTrashAgeOmitsOutages)
                           ? uptime.GetUptimeSince(removal.clock)
                           : session.cluster.clock.GetAge(removal.clock);
  const WallTime now = session.scheduler.GetWallTime();
  const Duration wall_age(now - std::clamp<WallTime>(removal.time, 0, std::max<WallTime>(now, 0)));
  if (!IsEnabled(SafetyRule::kTrashExpiryNeedsBothClocks)) return retention - wall_age;
  if (removal.clock >= uptime.begin_clock) return retention - age;
  // Nobody has recorded the jumps of the logical clock before that, and the item's wall time may be wrong. So
  // both must agree, unless the age is far beyond the retention.
  const Duration max_age = 2 * retention + session.cluster.timing.history_lifetime;
  return std::max(retention - age, std::min(retention - wall_age, max_age - age));
}

class SpacePurger {
 public:
  SpacePurger(Session& session, std::span<const FileId> trash_directory_ids, SpacePurge& purge,
              SpaceCheck check_space)
      : session_(session),
        cursor_(session, trash_directory_ids, kFirstPurgePageSize),
        purge_(purge),
        check_space_(std::move(check_space)) {}

  // The sizes of a batch are read together, and its items are then chosen in the order of their age.
  Task<Result<>> Run() {
    TaskGroup erasures(session_.scheduler);
    while (!is_at_end_ && !purge_.needed_bytes_by_set.empty()) {
      CO_ASSIGN_OR_RETURN(std::deque<Candidate> batch, co_await ReadBatch());
      for (Candidate& candidate : batch) {
        if (candidate.byte_count == 0) continue;
        // Only the erasure of all its links frees a file.
        std::vector<Location>& links = links_by_file_[candidate.file_id];
        links.push_back(std::move(candidate.location));
        if (links.size() < candidate.link_count) continue;
        CO_RETURN_IF_ERROR(co_await CheckSpaceIfDue());
        const auto file = links_by_file_.extract(candidate.file_id);
        if (!TakeNeededBytes(candidate)) continue;
        for (Location& location : file.mapped()) {
          erasures.Spawn(EraseTrashItem(session_, std::move(location)));
          co_await erasures.WaitUntilBelow(kMaxConcurrentPurges);
        }
      }
      CO_RETURN_IF_ERROR(co_await erasures.Join());
    }
    co_return {};
  }

 private:
  struct Candidate {
    Location location;
    FileId file_id = 0;
    uint64_t byte_count = 0;  // 0 if the file has a name, or is open.
    size_t link_count = 0;
  };

  size_t GetSetIndex(FileId file_id) const {
    return session_.cluster.GetSetIndexOfKey(MakeInodeKey(file_id));
  }

  Task<Result<>> ReadSize(Candidate& candidate) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await session_.reader.Read(MakeInodeKey(candidate.file_id)));
    const Inode* inode = snapshot->value.FindInode();
    if (inode == nullptr || inode->CountNames() > 0) co_return {};
    ReplicaSet& set = session_.cluster.GetSet(GetSetIndex(candidate.file_id));
    Call call(set, CountOtherUsersRequest{.file_id = candidate.file_id});
    if (!co_await call.GatherQuorum({.order = set.OrderVoters()}))
      co_return MakeError(EAGAIN, "the servers have not said whether file {} is open", candidate.file_id);
    if (std::ranges::any_of(call.replies, [](const auto& reply) { return reply && reply->client_count > 0; }))
      co_return {};
    candidate.byte_count = inode->GetAllocatedBytes();
    candidate.link_count = inode->link_ids.size();
    co_return {};
  }

  Task<Result<std::deque<Candidate>>> ReadBatch() {
    std::deque<Candidate> batch;
    TaskGroup reads(session_.scheduler);
    while (!is_at_end_ && batch.size() < kMaxConcurrentPurges) {
      CO_ASSIGN_OR_RETURN(std::optional<TrashItem> item, co_await cursor_.ReadItem());
      is_at_end_ = !item;
      if (!item || !S_ISREG(item->type) || item->removal.pinned_file_type != 0 ||
          !purge_.needed_bytes_by_set.contains(GetSetIndex(item->file_id)))
        continue;
      batch.push_back({std::move(item->location), item->file_id});
      reads.Spawn(ReadSize(batch.back()));
    }
    CO_RETURN_IF_ERROR(co_await reads.Join());
    co_return batch;
  }

  Task<Result<>> CheckSpaceIfDue() {
    if (session_.scheduler.GetTime() < check_time_ || purge_.needed_bytes_by_set.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await check_space_(purge_.needed_bytes_by_set));
    check_time_ = session_.scheduler.GetTime() + session_.cluster.timing.lease_duration;
    co_return {};
  }

  // Returns false if the file's set needs no more space.
  bool TakeNeededBytes(const Candidate& candidate) {
    const auto needed = purge_.needed_bytes_by_set.find(GetSetIndex(candidate.file_id));
    if (needed == purge_.needed_bytes_by_set.end()) return false;
    needed->second -= std::min(needed->second, candidate.byte_count);
    if (needed->second == 0) purge_.needed_bytes_by_set.erase(needed);
    ++purge_.purged_file_count;
    return true;
  }

  Session& session_;
  TrashCursor cursor_;
  SpacePurge& purge_;
  SpaceCheck check_space_;
  bool is_at_end_ = false;
  TimePoint check_time_ = TimePoint::min();
  absl::flat_hash_map<FileId, std::vector<Location>> links_by_file_;  // Of files that have later links.
};

}  // namespace

Task<Result<std::optional<Duration>>> PurgeExpiredTrash(Session& session, RegisteredProject project,
                                                        KeeperState uptime) {
  TrashCursor cursor(session, {&project.trash_directory_id, 1}, kFirstPurgePageSize);
  TaskGroup purges(session.scheduler);
  std::optional<Duration> remaining_time;
  TrashRetention retention;
  for (TimePoint read_time = TimePoint::min(); !purges.HasFailed();) {
    CO_ASSIGN_OR_RETURN(const std::optional<TrashItem> item, co_await cursor.ReadItem());
    if (!item) break;
    if (const TimePoint now = session.scheduler.GetTime(); now >= read_time) {
      read_time = IsEnabled(SafetyRule::kPurgeRereadsRetention) ? now + session.cluster.timing.lease_duration
                                                                : kNoDeadline;
      CO_ASSIGN_OR_RETURN(retention, co_await ReadRetention(session, project));
    }
    const Duration time =
        ComputeRemainingTime(session, uptime, item->removal, retention.GetDuration(item->removal));
    if (time > Duration::zero()) {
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

Task<Result<>> PurgeTrashForSpace(Session& session, std::span<const FileId> trash_directory_ids,
                                  SpacePurge& purge, SpaceCheck check_space) {
  co_return co_await SpacePurger(session, trash_directory_ids, purge, std::move(check_space)).Run();
}

}  // namespace mendfs
