#include "server/summary_cache.h"

#include "client/directory_summary.h"

namespace mendfs {
namespace {

constexpr size_t kMaxItemCount = 1024;
// Fractions of Timing::lease_duration. With rarer requests, the loads would cost more than they save.
constexpr int kMaxAgeDivisor = 2;
constexpr int kReloadAgeDivisor = 4;
constexpr int kRequestIntervalDivisor = 16;

}  // namespace

std::optional<RecentSummary> SummaryCache::FindSummary(FileId directory_id) {
  const TimePoint now = context_.scheduler.GetTime();
  const Duration lease_duration = context_.replica.timing.lease_duration;
  items_.Evict(now, lease_duration, kMaxItemCount, kEvictionsPerUse,
               [](std::string_view, const Item& item) { return !item.is_loading; });
  if (items_.GetSize() > kMaxItemCount) return std::nullopt;
  Item& item = items_.Touch(MakeInodeKey(directory_id), now);
  const bool is_busy = std::exchange(item.request_time, now) > now - lease_duration / kRequestIntervalDivisor;
  if (is_busy && !item.is_loading && item.load_time < now - lease_duration / kReloadAgeDivisor)
    loads_.Spawn(LoadSummary(directory_id, item));
  if (item.load_time < now - lease_duration / kMaxAgeDivisor) return std::nullopt;
  return RecentSummary{item.summary, (now - item.load_time).count()};
}

Task<> SummaryCache::LoadSummary(FileId directory_id, Item& item) {
  const TimePoint start_time = context_.scheduler.GetTime();
  item.is_loading = true;
  item.summary = co_await ReadShardSummaries(context_.GetSession(), directory_id);
  item.load_time = start_time;
  item.is_loading = false;
}

}  // namespace mendfs
