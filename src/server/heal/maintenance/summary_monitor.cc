#include "server/heal/maintenance/summary_monitor.h"

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {

void SummaryMonitor::AddUnpublishedSets(FileId directory_id, std::vector<uint32_t>& set_indexes) {
  const TimePoint now = context_.scheduler.GetTime();
  const TimePoint min_time = GetMinPublicationTime();
  sources_.resize(context_.GetCluster().GetSetCount());
  const Slot first_slot = GetSlot(MakeGuardKey(directory_id, 0));
  for (uint32_t index = 0; index < GetShardCount(directory_id); ++index) {
    const auto set_index =
        static_cast<uint32_t>(context_.GetCluster().GetSetIndexOfSlot((first_slot + index) % kSlotCount));
    Source& source = sources_[set_index];
    source.use_time = now;
    if (!std::exchange(source.is_polled, true)) polls_.Spawn(PollSet(set_index));
    if (source.publication_time >= min_time && source.listing_expiry <= now) continue;
    const auto position = std::ranges::lower_bound(set_indexes, set_index);
    if (position == set_indexes.end() || *position != set_index) set_indexes.insert(position, set_index);
  }
}

// Overloaded servers publish late, and the clients' reads of the shards would add to their load.
TimePoint SummaryMonitor::GetMinPublicationTime() const {
  const Timing& timing = context_.replica.timing;
  return context_.scheduler.GetTime() -
         ExtendTimeout(timing.GetMaxPublicationAge(), context_.GetClientDelay(), timing);
}

Task<TimePoint> SummaryMonitor::FetchPublicationTime(size_t set_index, TimePoint known_time) {
  const TimePoint start_time = context_.scheduler.GetTime();
  ReplicaSet& set = context_.GetSession().cluster.GetSet(set_index);
  Call call(set, GetPublicationAgeRequest{static_cast<uint32_t>(context_.replica.identity.GetSetIndex())});
  // An acknowledged change is on one of any two replicas.
  const auto get_confirmed_time = [&] {
    std::array<TimePoint, kReplicaCount> times;
    std::ranges::transform(call.replies, times.begin(), [&](const std::optional<uint32_t>& milliseconds) {
      return milliseconds ? start_time - std::chrono::milliseconds(*milliseconds) : TimePoint::min();
    });
    std::ranges::sort(times);
    return times[kReplicaCount - kQuorumSize];
  };
  const TimePoint min_time = start_time - context_.replica.timing.summary_interval * 5 / 4;
  co_await call.Gather({set.OrderReplicas(context_.replica.identity.GetMetadata().member_index)},
                       [&] { return get_confirmed_time() >= min_time; });
  co_return std::max(known_time, get_confirmed_time());
}

// A healthy set is asked once in each interval, halfway between two of its publications.
Task<> SummaryMonitor::PollSet(size_t set_index) {
  Scheduler& scheduler = context_.scheduler;
  const Timing& timing = context_.replica.timing;
  Source& source = sources_[set_index];
  co_await scheduler.SwitchPriority(TaskPriority::kForeground);
  while (scheduler.GetTime() - source.use_time < timing.GetSummaryPollRetention()) {
    const TimePoint time = co_await FetchPublicationTime(set_index, source.publication_time);
    if (source.publication_time < GetMinPublicationTime())
      source.listing_expiry = scheduler.GetTime() + timing.GetUnpublishedOverlap();
    source.publication_time = time;
    co_await scheduler.SleepUntil(
        std::max(time + timing.summary_interval * 3 / 2, scheduler.GetTime() + timing.summary_interval / 5));
  }
  source.is_polled = false;
}

}  // namespace mendfs
