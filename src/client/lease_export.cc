#include "client/lease_export.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/directory_summary.h"
#include "client/inodes.h"

namespace mendfs {
namespace {

constexpr int kMinLookupCount = 32;
// Fractions of Timing::lease_duration.
constexpr int kMaxTimeoutDivisor = 10;
constexpr int kMarginDivisor = 4;

}  // namespace

LeaseExport::LeaseExport(Session& session, std::function<bool(FileId)> invalidate_attributes)
    : session_(session),
      invalidate_attributes_(std::move(invalidate_attributes)),
      max_timeout_(session.cluster.timing.lease_duration / kMaxTimeoutDivisor),
      margin_(session.cluster.timing.lease_duration / kMarginDivisor) {
  session_.reader.handle_recall = [this](const Key& key) { return HandleRecall(key); };
}

LeaseExport::~LeaseExport() { session_.reader.handle_recall = nullptr; }

TimePoint LeaseExport::HandleRecall(const Key& key) {
  KeyState* state = keys_.Find(key);
  if (state == nullptr || !IsEnabled(SafetyRule::kRecallWaitsForKernel)) return TimePoint::min();
  state->lookup_count = 0;
  const TimePoint now = session_.scheduler.GetTime();
  if (GetKind(key) != KeyKind::kInode || state->hold_time <= now) return state->hold_time;
  if (invalidate_attributes_(GetFileId(key))) state->hold_time = TimePoint::min();
  return std::min(state->hold_time, now + session_.cluster.timing.hedge_delay);
}

LeaseExport::KeyState& LeaseExport::TouchKey(const Key& key) {
  const TimePoint now = session_.scheduler.GetTime();
  // A state outlives its hold time.
  keys_.Evict(now, max_timeout_ + margin_, SIZE_MAX, SIZE_MAX,
              [now](std::string_view, const KeyState& state) { return state.hold_time <= now; });
  return keys_.Touch(key, now);
}

Duration LeaseExport::HoldLease(const Key& key, const Snapshot& snapshot) {
  const TimePoint now = session_.scheduler.GetTime();
  const Duration available = snapshot.lease_expiry - now - margin_;
  const Duration timeout = std::clamp(available, Duration::zero(), max_timeout_);
  KeyState& state = TouchKey(key);
  if (timeout > Duration::zero()) state.hold_time = std::max(state.hold_time, now + timeout + margin_);
  if (available < 2 * max_timeout_ && renewing_keys_.insert(key).second) renewals_.Spawn(RenewLease(key));
  return timeout;
}

Task<> LeaseExport::RenewLease(Key key) {
  std::ignore = co_await session_.reader.Read(key, {.is_cacheable = true, .renews_lease = true});
  renewing_keys_.erase(key);
}

Duration LeaseExport::ExportDirectoryEntry(const Location& location, FileId directory_id) {
  const Key key = MakeEntryKey(location.directory_id, location.name);
  KeyState& entry = TouchKey(key);
  const TimePoint now = session_.scheduler.GetTime();
  const bool has_paused = now - std::exchange(entry.lookup_time, now) >= max_timeout_ + margin_;
  if (std::exchange(entry.directory_id, directory_id) != directory_id || has_paused) entry.lookup_count = 0;
  entry.lookup_count = std::min(entry.lookup_count + 1, kMinLookupCount);
  const SnapshotPointer snapshot =
      entry.lookup_count == kMinLookupCount ? session_.reader.FindLeasedValue(key) : nullptr;
  if (snapshot == nullptr) return {};
  const std::optional<Link>& link = snapshot->value.GetEntry().link;
  if (!link || link->file_id != directory_id) return {};
  CountBranch("directory entry exported");
  return HoldLease(key, *snapshot);
}

std::optional<LeaseExport::CacheableAttributes> LeaseExport::ExportAttributes(FileId file_id) {
  const Key key = MakeInodeKey(file_id);
  const SnapshotPointer snapshot = session_.reader.FindLeasedValue(key);
  const Inode* inode = snapshot != nullptr ? snapshot->value.FindInode() : nullptr;
  if (inode == nullptr) return std::nullopt;
  Attributes attributes = MakeAttributes(file_id, *inode);
  if (S_ISDIR(inode->mode)) {
    const std::optional<ShardSummary> summary = FindDirectorySummary(session_, file_id);
    if (!summary) return std::nullopt;
    ApplyDirectorySummary(*summary, *inode, attributes);
    // An invalidation makes the kernel discard an answer that is on its way, and check the caller against the
    // previous mode. New permissions are therefore first sent uncached, so that they need no invalidation.
    const std::array permissions{inode->mode, inode->user_id, inode->group_id};
    if (std::exchange(TouchKey(key).permissions, permissions) != permissions)
      return CacheableAttributes{attributes, {}};
  } else if (session_.settle_queue.Affects(file_id)) {
    return std::nullopt;
  }
  return CacheableAttributes{attributes, HoldLease(key, *snapshot)};
}

}  // namespace mendfs
