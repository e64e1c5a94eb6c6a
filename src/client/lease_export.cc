#include "client/lease_export.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/directory_summary.h"
#include "client/inodes.h"

namespace mendfs {
namespace {

constexpr int kMinLookupCount = 32;

}  // namespace

LeaseExport::LeaseExport(Session& session, std::function<void(FileId)> invalidate_attributes)
    : session_(session),
      invalidate_attributes_(std::move(invalidate_attributes)),
      max_timeout_(session.cluster.timing.lease_duration / 10),
      margin_(session.cluster.timing.lease_duration / 4) {
  session_.reader.handle_recall = [this](const Key& key) { return HandleRecall(key); };
}

LeaseExport::~LeaseExport() { session_.reader.handle_recall = nullptr; }

TimePoint LeaseExport::HandleRecall(const Key& key) {
  if (GetKind(key) == KeyKind::kInode) invalidate_attributes_(GetFileId(key));
  EntryState* entry = entries_.Find(key);
  if (entry == nullptr) return TimePoint::min();
  entry->lookup_count = 0;
  return entry->hold_time;
}

Duration LeaseExport::GetTimeout(const Key& key, const Snapshot& snapshot) {
  const Duration timeout = snapshot.lease_expiry - session_.scheduler.GetTime() - margin_;
  if (timeout < 2 * max_timeout_ && renewing_keys_.insert(key).second) renewals_.Spawn(RenewLease(key));
  return std::clamp(timeout, Duration::zero(), max_timeout_);
}

Task<> LeaseExport::RenewLease(Key key) {
  std::ignore = co_await session_.reader.Read(key, {.is_cacheable = true, .renews_lease = true});
  renewing_keys_.erase(key);
}

Duration LeaseExport::ExportDirectoryEntry(const Location& location, FileId directory_id) {
  const TimePoint now = session_.scheduler.GetTime();
  // An entry outlives its hold time, and its count starts again after a pause in the lookups.
  entries_.Evict(now, max_timeout_ + margin_, SIZE_MAX, SIZE_MAX,
                 [](const Key&, const EntryState&) { return true; });
  const Key key = MakeEntryKey(location.directory_id, location.name);
  EntryState& entry = entries_.Touch(key, now);
  entry.lookup_count = std::min(entry.lookup_count + 1, kMinLookupCount);
  const SnapshotPointer snapshot =
      entry.lookup_count == kMinLookupCount ? session_.reader.FindLeasedValue(key) : nullptr;
  if (snapshot == nullptr) return {};
  const std::optional<Link>& link = snapshot->value.GetEntry().link;
  const Duration timeout =
      link && link->file_id == directory_id ? GetTimeout(key, *snapshot) : Duration::zero();
  if (timeout > Duration::zero()) {
    CountBranch("directory entry exported");
    entry.hold_time = std::max(entry.hold_time, now + timeout + margin_);
  }
  return timeout;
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
  } else if (session_.settle_queue.Affects(file_id)) {
    return std::nullopt;
  }
  return CacheableAttributes{attributes, GetTimeout(key, *snapshot)};
}

}  // namespace mendfs
