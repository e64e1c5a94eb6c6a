#include "server/node/slow_member_tracker.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/health/member_condition.h"

namespace mendfs {
namespace {

// In Timing::replace_after.
constexpr int kLagIntervalCount = 4;
// Of Timing::max_backlog_age. A slow member also delays the confirmations between its peers.
constexpr int kPeerAgeFactor = 4;

bool IsOldBacklog(std::optional<int64_t> age_nanoseconds, Duration max_age) {
  return age_nanoseconds.value_or(INT64_MAX) > max_age.count();
}

// REQUIRES: both peers have answered.
bool IsSlowerThanPeers(const ClusterSurvey& survey, size_t member_index, const Timing& timing) {
  if (survey.FindMemberStatus(member_index) == nullptr) return true;
  const auto [next_index, previous_index] = GetPeerServerIndexes(member_index);
  return IsDelayOutlier(
      survey.GetResponseDelay(member_index),
      std::max(survey.GetResponseDelay(next_index), survey.GetResponseDelay(previous_index)), timing);
}

}  // namespace

bool ArePeersCurrent(const ClusterSurvey& survey, size_t member_index, const Timing& timing) {
  const Duration max_age = kPeerAgeFactor * timing.max_backlog_age;
  const auto is_current = [&](size_t index, size_t reporter_index) {
    return survey.IsVoting(index) && survey.IsVoting(reporter_index) &&
           (!IsEnabled(SafetyRule::kReplacementNeedsCurrentPeers) ||
            (!IsOldBacklog(survey.FindMemberStatus(index)->missing_blob_age_nanoseconds, max_age) &&
             !IsOldBacklog(
                 survey.FindMemberStatus(reporter_index)->backlogs[index % kReplicaCount].age_nanoseconds,
                 max_age)));
  };
  const auto [next_index, previous_index] = GetPeerServerIndexes(member_index);
  return is_current(next_index, previous_index) && is_current(previous_index, next_index);
}

void SlowMemberTracker::ObserveSurvey(const ClusterSurvey& survey, size_t member_index, bool is_absent,
                                      TimePoint now, const Timing& timing) {
  const ServerStatus* status = survey.FindMemberStatus(member_index);
  if (status != nullptr) audit_count_ = status->audit_count;
  bool is_behind =
      status == nullptr || IsOldBacklog(status->missing_blob_age_nanoseconds, timing.max_backlog_age);
  uint64_t key_count = 0;
  size_t voter_count = 0;
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    if (!survey.IsVoting(index)) continue;
    ++voter_count;
    const PeerBacklog& backlog = survey.FindMemberStatus(index)->backlogs[member_index % kReplicaCount];
    is_behind |= IsOldBacklog(backlog.age_nanoseconds, timing.max_backlog_age);
    key_count = std::max(key_count, backlog.key_count);
  }
  const uint64_t backlog_count = key_count + audit_count_;
  // The backlog of a learner says nothing about the progress of its copy.
  if (!is_behind || (status != nullptr && status->state == ReplicaState::kRebuilding)) {
    interval_.reset();
    lag_duration_ = {};
    return;
  }
  if (!interval_ && voter_count < kQuorumSize) return;
  if (!interval_) interval_ = {now, backlog_count};
  if (!is_absent) {
    ++interval_->poll_count;
    if (ArePeersCurrent(survey, member_index, timing) &&
        (IsSlowerThanPeers(survey, member_index, timing) ||
         !IsEnabled(SafetyRule::kReplacementNeedsSlowMember)))
      ++interval_->slow_poll_count;
  }
  const Duration duration = now - interval_->start_time;
  if (duration < timing.replace_after / kLagIntervalCount || voter_count < kQuorumSize) return;
  // A backlog of overwritten files stops growing once it has all of them.
  const bool has_grown = (backlog_count > 0 && backlog_count >= interval_->initial_backlog_count) ||
                         !IsEnabled(SafetyRule::kReplacementNeedsGrowingBacklog);
  const bool was_slow = 2 * interval_->slow_poll_count > interval_->poll_count;
  lag_duration_ = has_grown && was_slow ? lag_duration_ + duration : Duration();
  // Repair proceeds in batches, so a growing backlog can be lower than at the end of the previous interval.
  interval_ = {now, lag_duration_ > Duration() ? interval_->initial_backlog_count : backlog_count};
}

}  // namespace mendfs
