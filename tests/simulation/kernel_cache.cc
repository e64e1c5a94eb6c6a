#include "simulation/kernel_cache.h"

#include <sys/stat.h>

#include "base/test_hooks.h"
#include "client/session.h"

namespace mendfs {
namespace {

using enum OperationType;

template <typename Map>
auto FindValue(const Map& cache, const typename Map::key_type& key, TimePoint now) {
  const auto item = cache.find(key);
  const bool is_valid = item != cache.end() && item->second.start_time <= now && now < item->second.expiry;
  return is_valid ? std::optional(item->second.value) : std::nullopt;
}

}  // namespace

KernelCache::KernelCache(Session& session)
    : session_(session),
      leases_(
          session, [this](FileId file_id) { return InvalidateAttributes(file_id); },
          [this] { return GetTimerLag(); }) {}

Duration KernelCache::GetTimerLag() const { return session_.cluster.timing.lease_duration / 50; }

Task<> KernelCache::SendNextRequest(LeaseExport::ThreadId thread_id, TimePoint time) {
  co_await session_.scheduler.SleepUntil(time);
  leases_.ConfirmReplies(thread_id);
}

template <typename T>
KernelCache::Cached<T> KernelCache::MakeCached(T value, Duration timeout) {
  // docs/guarantees.md assumes a delay of at most a quarter of the lease.
  Scheduler& scheduler = session_.scheduler;
  const Duration max_delay =
      session_.cluster.timing.lease_duration / (scheduler.DrawRandom() % 2 == 0 ? 4 : 400);
  const TimePoint start_time = scheduler.GetTime() + scheduler.DrawDuration(max_delay);
  return {std::move(value), start_time, start_time + timeout};
}

bool KernelCache::InvalidateAttributes(FileId file_id) {
  const auto cached = attributes_.find(file_id);
  if (cached == attributes_.end() || session_.scheduler.GetTime() < cached->second.start_time) return false;
  cached->second.expiry = TimePoint::min();
  return true;
}

bool KernelCache::Answer(RecordedOperation& operation) {
  const TimePoint now = session_.scheduler.GetTime();
  const Location& location = operation.location;
  const std::optional<FileId> entry = FindValue(entries_, {location.directory_id, location.name}, now);
  if (operation.type == kLookUpEntry && entry) {
    CountBranch("kernel answers from its entry cache");
    operation.file_id = *entry;
    return true;
  }
  if (operation.type != kGetAttributes && (operation.type != kLookUp || !entry)) return false;
  operation.attributes = FindValue(attributes_, entry.value_or(operation.file_id), now);
  if (operation.attributes) CountBranch("kernel answers from its attribute cache");
  return operation.attributes.has_value();
}

void KernelCache::Fill(const RecordedOperation& operation) {
  if (!operation.attributes || (operation.type != kLookUp && operation.type != kGetAttributes)) return;
  const FileId file_id = operation.attributes->file_id;
  if (const auto leased = leases_.ExportAttributes(file_id))
    attributes_.insert_or_assign(file_id, MakeCached(leased->attributes, leased->timeout));
  if (operation.type != kLookUp || !S_ISDIR(operation.attributes->mode)) return;
  const Location& location = operation.location;
  const Duration timeout = leases_.ExportDirectoryEntry(location, file_id, ++last_thread_id_);
  Cached<FileId> entry = MakeCached(file_id, timeout);
  // Some threads send no further request. For those, the assumed delay includes the lag of the timer.
  if (timeout > Duration::zero() && session_.scheduler.DrawRandom() % 16 != 0) {
    threads_.Spawn(SendNextRequest(last_thread_id_, entry.start_time));
    entry.expiry += GetTimerLag();
  }
  entries_.insert_or_assign({location.directory_id, location.name}, entry);
}

}  // namespace mendfs
