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

// The latest version of each inode is on one of any two replicas, so the sum of their counts omits none.
std::optional<UsageReply> SumTwoReplies(const UsageReplies& replies) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<UsageReply>& first = replies[index];
    const std::optional<UsageReply>& second = replies[(index + 1) % kReplicaCount];
    if (!first || !second || !first->is_counted || !second->is_counted ||
        first->slot_checksum != second->slot_checksum)
      continue;
    UsageReply sum = *first;
    sum.rows.insert(sum.rows.end(), second->rows.begin(), second->rows.end());
    return sum;
  }
  return std::nullopt;
}

// The replicas that hold every change that was acknowledged before `start_time`.
class ConfirmedReplicas {
 public:
  explicit ConfirmedReplicas(TimePoint start_time) : start_time_(start_time) {}

  // Returns true if `replies`, which were requested at `send_time`, confirm a further replica. Its own reply
  // may precede its repair, so only a later one counts.
  bool AddConfirmations(const UsageReplies& replies, TimePoint send_time) {
    const std::array previous = is_confirmed_;
    for (size_t peer_index = 0; peer_index < kReplicaCount; ++peer_index) {
      const std::optional<UsageReply>& peer = replies[peer_index];
      for (size_t index = 0; peer && index < kReplicaCount; ++index) {
        // The server rounds the lag down.
        const std::chrono::milliseconds lag(peer->peer_lag_milliseconds[index]);
        if (index != peer_index && (lag == 0ms || lag + 1ms <= send_time - start_time_))
          is_confirmed_[index] = true;
      }
    }
    return is_confirmed_ != previous;
  }

  std::optional<UsageReply> FindCountedReply(const UsageReplies& replies) const {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const std::optional<UsageReply>& reply = replies[index];
      if (is_confirmed_[index] && reply && reply->is_counted) return reply;
    }
    return std::nullopt;
  }

 private:
  TimePoint start_time_;
  std::array<bool, kReplicaCount> is_confirmed_{};
};

class UsageFetch {
 public:
  UsageFetch(Session& session, ReadUsageRequest request, UsageAccuracy accuracy)
      : session_(session), request_(request), accuracy_(accuracy) {}

  Task<ClusterUsage> Run(Duration timeout) {
    const TimePoint deadline = session_.scheduler.GetTime() + timeout;
    TaskScope attempts;
    attempts.Spawn(RepeatAttempts());
    const Timing& timing = session_.cluster.timing;
    TimePoint check_time =
        accuracy_ == UsageAccuracy::kRecent ? deadline : session_.scheduler.GetTime() + timing.lease_duration;
    while (!is_finished_) {
      co_await finished_.Wait(std::min(check_time, deadline));
      if (is_finished_ || check_time >= deadline) break;
      if (LacksOnlySetsWithoutQuorum()) {
        usage_.result = MakeError(EROFS, "set {} has no quorum", *pending_set_indexes_.begin());
        co_return std::move(usage_);
      }
      check_time = session_.scheduler.GetTime() + timing.lock_duration;
    }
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
  bool LacksOnlySetsWithoutQuorum() const {
    const auto has_quorum = [&](size_t set_index) { return session_.cluster.GetSet(set_index).HasQuorum(); };
    return !pending_set_indexes_.empty() && std::ranges::none_of(pending_set_indexes_, has_quorum);
  }

  Task<> RepeatAttempts() {
    while (true) {
      usage_ = {};
      slot_checksum_ = 0;
      TaskGroup sets(session_.scheduler);
      for (const size_t set_index : session_.cluster.map.ListRemainingSetIndexes()) {
        if (!session_.cluster.IsSetInUse(set_index)) continue;
        sets.Spawn(accuracy_ == UsageAccuracy::kRecent ? AddRecentCounts(set_index)
                                                       : AddAcknowledgedCounts(set_index));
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

  Task<Result<>> AddRecentCounts(size_t set_index) {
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

  Task<Result<>> AddAcknowledgedCounts(size_t set_index) {
    ReplicaSet& set = session_.cluster.GetSet(set_index);
    pending_set_indexes_.insert(set_index);
    ConfirmedReplicas confirmed(session_.scheduler.GetTime());
    while (true) {
      CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
      const TimePoint send_time = session_.scheduler.GetTime();
      Call call(set, request_);
      std::optional<UsageReply> reply;
      const auto choose_reply = [&] {
        reply = confirmed.FindCountedReply(call.replies);
        if (!reply && accuracy_ == UsageAccuracy::kUpperBound) reply = SumTwoReplies(call.replies);
        return reply.has_value();
      };
      co_await call.Gather(
          {.order = set.OrderVoters(), .initial_count = kReplicaCount, .limits_wait_for_third = true},
          choose_reply);
      if (reply) {
        AddReply(set_index, *reply);
        co_return {};
      }
      if (!confirmed.AddConfirmations(call.replies, send_time))
        co_await session_.scheduler.Sleep(session_.cluster.timing.lock_duration);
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
  UsageAccuracy accuracy_;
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

Task<ClusterUsage> FetchUsage(Session& session, ReadUsageRequest request, Duration timeout,
                              UsageAccuracy accuracy) {
  co_return co_await UsageFetch(session, request, accuracy).Run(timeout);
}

}  // namespace mendfs
