#include "client/projects/usage.h"

#include <algorithm>
#include <set>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "protocol/usage.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

using UsageReplies = std::array<std::optional<UsageReply>, kReplicaCount>;

uint64_t GetChecksumOfAllSlots() {
  static const uint64_t kChecksum = [] {
    uint64_t checksum = 0;
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) checksum += ComputeSlotChecksum(slot);
    return checksum;
  }();
  return kChecksum;
}

// An acknowledged change is on one of any two replicas, so one peer can vouch for a replica.
std::optional<size_t> ChooseCurrentReplica(const UsageReplies& replies, const ReplicaOrder& order,
                                           Duration max_lag) {
  if (std::cmp_less(std::ranges::count_if(replies, &std::optional<UsageReply>::has_value), kQuorumSize))
    return std::nullopt;
  for (const size_t index : order) {
    const auto reports_lag = [&](const std::optional<UsageReply>& peer) {
      return peer && std::chrono::milliseconds(peer->peer_lag_milliseconds[index]) > max_lag &&
             IsEnabled(SafetyRule::kUsageNeedsCurrentReplica);
    };
    if (replies[index] && replies[index]->is_counted && std::ranges::none_of(replies, reports_lag))
      return index;
  }
  return std::nullopt;
}

class UsageFetch {
 public:
  UsageFetch(Session& session, ReadUsageRequest request) : session_(session), request_(request) {}

  Task<ClusterUsage> Run(Duration timeout) {
    const TimePoint deadline = session_.scheduler.GetTime() + timeout;
    TaskScope attempts;
    attempts.Spawn(RepeatAttempts());
    if (!is_finished_) co_await finished_.Wait(deadline);
    if (is_finished_) co_return std::move(usage_);
    usage_.result = pending_set_indexes_.empty()
                        ? MakeError(EAGAIN, "slots kept moving between sets while their usage was read")
                        : MakeError(EAGAIN,
                                    "set {} has no current counts of usage; its servers may be unreachable, "
                                    "catching up, or counting their files after a restart",
                                    *pending_set_indexes_.begin());
    co_return std::move(usage_);
  }

 private:
  Task<> RepeatAttempts() {
    while (true) {
      usage_ = {};
      slot_checksum_ = 0;
      TaskGroup sets(session_.scheduler);
      for (const size_t set_index : session_.cluster.map.ListRemainingSetIndexes()) {
        if (session_.cluster.IsSetInUse(set_index)) sets.Spawn(AddSet(set_index));
      }
      usage_.result = co_await sets.Join();
      if (!usage_.result || slot_checksum_ == GetChecksumOfAllSlots() ||
          !IsEnabled(SafetyRule::kUsageCoversAllSlots))
        break;
      CountBranch("usage read during a slot move");
      co_await session_.cluster.GetMapRefresher().FetchNow();
      co_await session_.scheduler.Sleep(session_.cluster.timing.lock_duration);
    }
    is_finished_ = true;
    finished_.NotifyAll();
  }

  Task<Result<>> AddSet(size_t set_index) {
    const Timing& timing = session_.cluster.timing;
    ReplicaSet& set = session_.cluster.GetSet(set_index);
    pending_set_indexes_.insert(set_index);
    while (true) {
      CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
      const ReplicaOrder order = set.OrderVoters();
      Call call(set, request_);
      std::optional<size_t> index;
      co_await call.Gather({.order = order, .initial_count = kReplicaCount, .limits_wait_for_third = true},
                           [&] {
                             index = ChooseCurrentReplica(call.replies, order, timing.max_backlog_age / 5);
                             return index.has_value();
                           });
      if (!index) index = ChooseCurrentReplica(call.replies, order, timing.max_backlog_age);
      if (const std::optional<UsageReply> reply = index ? std::move(call.replies[*index]) : std::nullopt) {
        AddReply(set_index, *reply);
        co_return {};
      }
      co_await session_.scheduler.Sleep(timing.lock_duration);
    }
  }

  void AddReply(size_t set_index, const UsageReply& reply) {
    pending_set_indexes_.erase(set_index);
    slot_checksum_ += reply.slot_checksum;
    for (const UsageRow& row : reply.rows) {
      usage_.counts[{row.project_id, row.user_id}].Add(row.counts);
      if (row.counts.trash_bytes != 0) usage_.trash_bytes_by_set[set_index] += row.counts.trash_bytes;
    }
  }

  Session& session_;
  ReadUsageRequest request_;
  ClusterUsage usage_;
  uint64_t slot_checksum_ = 0;
  std::set<size_t> pending_set_indexes_;
  bool is_finished_ = false;
  Signal finished_{session_.scheduler};
};

}  // namespace

UsageCounts ClusterUsage::SumProject(FileId project_id) const {
  UsageCounts sum;
  for (auto row = counts.lower_bound({project_id, 0}); row != counts.end() && row->first.first == project_id;
       ++row)
    sum.Add(row->second);
  return sum;
}

Task<ClusterUsage> FetchUsage(Session& session, ReadUsageRequest request, Duration timeout) {
  co_return co_await UsageFetch(session, request).Run(timeout);
}

}  // namespace mendfs
