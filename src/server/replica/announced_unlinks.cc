#include "server/replica/announced_unlinks.h"

#include "base/codec.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr size_t kMaxAnnouncementCount = 65536;

}  // namespace

Task<bool> AnnouncedUnlinks::TryAdd(const AnnounceUnlinkRequest& request) {
  const Key& key = request.key;
  const RowPins pins = co_await replica_.records.LoadRows(key, KeyAccess::kRead);
  const TimePoint now = replica_.scheduler.GetTime();
  announcements_.Evict(now, replica_.timing.history_lifetime, SIZE_MAX, kEvictionsPerUse);
  if (announcements_.GetSize() >= kMaxAnnouncementCount || replica_.lost_keys.Contains(key)) co_return false;
  if (FindCommitKey(key).value_or(request.commit_key) != request.commit_key) co_return false;
  if (leases_.HasUnexpiredLeases(key) && IsEnabled(SafetyRule::kAnnouncedUnlinkExcludesLeases))
    co_return false;
  if (const Record record = replica_.records.LoadRecord(key); record.version.HasRecord()) {
    // A second name outlasts the restarts of servers, which an announcement does not.
    const Result<Value> value = Decode<Value>(record.value);
    if (!value || value->FindInode() == nullptr || value->FindInode()->link_ids.size() > 1) co_return false;
  }
  announcements_.Touch(key, now) = {request.commit_key, now + replica_.timing.history_lifetime};
  co_return true;
}

std::optional<Key> AnnouncedUnlinks::FindCommitKey(const Key& inode_key) {
  if (announcements_.GetSize() == 0) return std::nullopt;
  const Announcement* announcement = announcements_.Find(inode_key);
  if (announcement == nullptr || announcement->expiry <= replica_.scheduler.GetTime()) return std::nullopt;
  return announcement->commit_key;
}

}  // namespace mendfs
