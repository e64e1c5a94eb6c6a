#include "server/node/replacement_policy.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "client/health/member_condition.h"

namespace mendfs {
namespace {

// Silence and lag are replaced while they affect at most this many members, or this percentage if that is
// more.
constexpr size_t kMaxAffectedCount = 3;
constexpr size_t kMaxAffectedPercent = 2;

}  // namespace

bool IsReachedByVotingPeer(const ClusterSurvey& survey, size_t member_index) {
  return std::ranges::any_of(GetPeerServerIndexes(member_index), [&](size_t index) {
    return survey.IsVoting(index) &&
           survey.FindMemberStatus(index)->backlogs[member_index % kReplicaCount].is_reachable;
  });
}

bool IsAbsent(const ClusterSurvey& survey, size_t member_index) {
  const ServerStatus* status = survey.FindMemberStatus(member_index);
  // A member that cannot open connections is never admitted, and copies nothing.
  const bool reaches_no_peer =
      status != nullptr && std::ranges::none_of(status->backlogs, &PeerBacklog::is_reachable);
  if (IsReachedByVotingPeer(survey, member_index)) return reaches_no_peer && survey.HasSources(member_index);
  return status == nullptr || status->state == ReplicaState::kStalled || survey.HasSources(member_index);
}

bool HasLostKeys(const ClusterSurvey& survey, size_t set_index) {
  for (size_t index = set_index * kReplicaCount; index < (set_index + 1) * kReplicaCount; ++index) {
    const ServerStatus* status = survey.FindMemberStatus(index);
    if (status != nullptr && status->lost_key_count > 0) return true;
  }
  return false;
}

uint64_t ComputeRequiredBytes(const ClusterSurvey& survey, size_t member_index, const StoreSpace& space) {
  uint64_t data_bytes = 0;
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    if (survey.IsVoting(index))
      data_bytes = std::max(data_bytes, survey.FindMemberStatus(index)->space.data_bytes);
  }
  // Blob repair may use half of the reserve, so a full set still fits on a disk of the same size.
  return data_bytes + space.reserve_bytes / 2;
}

uint64_t ComputePossibleBytes(const Store& store) {
  const StoreSpace space = store.GetSpace();
  const StoreStatistics statistics = store.GetStatistics();
  return std::min(space.capacity_bytes,
                  statistics.free_bytes + std::max(statistics.log_bytes, space.data_bytes));
}

Result<> CheckReplacement(const ClusterSurvey& survey, size_t member_index, const Store& store,
                          const std::string& failure_domain) {
  const size_t set_index = member_index / kReplicaCount;
  if (!survey.HasSources(member_index))
    return MakeError(EBUSY, "the other two servers of set {} do not both vote", set_index);
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    const ServerStatus* peer = survey.FindMemberStatus(index);
    if (peer == nullptr || failure_domain.empty() || peer->failure_domain != failure_domain) continue;
    return MakeError(EINVAL, "server {} of set {} is in the same failure domain {:?}",
                     survey.GetMember(index).server_index, set_index, failure_domain);
  }
  const uint64_t possible_bytes = ComputePossibleBytes(store);
  if (const uint64_t required_bytes = ComputeRequiredBytes(survey, member_index, store.GetSpace());
      required_bytes > possible_bytes) {
    return MakeError(ENOSPC, "its disk has space for {} bytes, and the data of set {} needs {} bytes",
                     possible_bytes, set_index, required_bytes);
  }
  return {};
}

Result<> CheckHeadroom(const ClusterSurvey& survey, size_t member_index, const Store& store) {
  const StoreSpace space = store.GetSpace();
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    if (!survey.IsVoting(index)) continue;
    const SpaceReport& peer = survey.FindMemberStatus(index)->space;
    if (!IsSpareTooSmall(space.capacity_bytes, space.usable_bytes, peer)) continue;
    return MakeError(
        ENOSPC,
        "its disk has space for {} bytes, which the {} bytes of set {} would nearly fill; `mendfs "
        "server replace --spare` accepts that",
        space.usable_bytes, peer.data_bytes, member_index / kReplicaCount);
  }
  return {};
}

void ReplacementPolicy::ObserveAbsence(size_t member_index, bool is_absent, Duration elapsed_time) {
  Absences& absences = histories_[member_index].absences;
  const bool was_absent = std::exchange(absences.is_current, is_absent);
  if (!is_absent) {
    if (absences.count > 0 &&
        (now_ - absences.end_time >= timing_.GetStableDuration() || !IsEnabled(SafetyRule::kAbsencesAddUp)))
      absences = {};
    return;
  }
  absences.end_time = now_;
  if (was_absent) {
    absences.total_duration += elapsed_time;
    absences.confirmed_duration += elapsed_time;
  } else {
    ++absences.count;
    absences.confirmed_start_time = now_;
  }
  const auto has_answered = [&](size_t index) { return survey_.FindMemberStatus(index) != nullptr; };
  if (std::ranges::none_of(GetPeerServerIndexes(member_index), has_answered)) {
    absences.confirmed_duration = {};
    absences.confirmed_start_time = now_;
  }
}

bool ReplacementPolicy::CountsTowardLimit(const MemberHistory& history) const {
  const Absences& absences = history.absences;
  const bool has_long_absence = absences.total_duration >= timing_.replace_after / 2;
  if (!IsEnabled(SafetyRule::kUnstableMembersAreLimited))
    return has_long_absence && absences.count == 1 && absences.is_current;
  return (has_long_absence && (absences.is_current || absences.count > 1)) ||
         history.slowness.GetLagDuration() >= timing_.replace_after / 2;
}

void ReplacementPolicy::ObserveSurvey(TimePoint now) {
  const TimePoint previous_time = std::exchange(now_, now);
  size_t affected_count = 0;
  histories_.resize(survey_.GetMemberCount());
  for (size_t index = 0; index < histories_.size(); ++index) {
    MemberHistory& history = histories_[index];
    if (const MemberId id = survey_.GetMember(index).id; history.member_id != id) history = {id};
    if (!survey_.IsSetInService(index / kReplicaCount)) {
      history = {history.member_id};
      continue;
    }
    const bool is_absent = IsAbsent(survey_, index);
    ObserveAbsence(index, is_absent, now - previous_time);
    history.slowness.ObserveSurvey(survey_, index, is_absent, now, timing_);
    if (CountsTowardLimit(history)) ++affected_count;
  }
  // The limit outlasts the outage, or the last servers to return would be replaced.
  if (affected_count > std::max(kMaxAffectedCount, histories_.size() * kMaxAffectedPercent / 100))
    limit_end_time_ = now + timing_.replace_after;
}

bool ReplacementPolicy::HasStablePeers(size_t member_index) const {
  return !IsEnabled(SafetyRule::kFlappingNeedsStablePeers) ||
         std::ranges::all_of(GetPeerServerIndexes(member_index),
                             [&](size_t index) { return histories_[index].absences.count == 0; });
}

std::optional<JoinCause> ReplacementPolicy::FindDueCause(size_t member_index) const {
  const auto& [member_id, absences, slowness] = histories_[member_index];
  const Member& member = survey_.GetMember(member_index);
  if (member_id != member.id) return std::nullopt;
  if (const ServerStatus* status = survey_.FindServerStatus(member);
      absences.is_current && status != nullptr && status->is_disk_dead)
    return JoinCause::kDeadDisk;
  if (IsLimited()) return std::nullopt;
  if (absences.is_current && now_ - absences.confirmed_start_time >= timing_.replace_after)
    return JoinCause::kSilence;
  if (!ArePeersCurrent(survey_, member_index, timing_)) return std::nullopt;
  if (absences.is_current && absences.confirmed_duration >= timing_.replace_after &&
      HasStablePeers(member_index)) {
    const bool is_flapping =
        absences.count >= kMinFlappingFailureCount && IsEnabled(SafetyRule::kFlappingMemberStaysRetired);
    return is_flapping ? JoinCause::kFlapping : JoinCause::kSilence;
  }
  if (slowness.GetLagDuration() >= timing_.replace_after) return JoinCause::kLag;
  return std::nullopt;
}

std::vector<Replacement> ReplacementPolicy::ListDueReplacements() const {
  std::vector<Replacement> replacements;
  for (size_t index = 0; index < histories_.size(); ++index) {
    if (const std::optional<JoinCause> cause = FindDueCause(index)) {
      replacements.insert(cause == JoinCause::kDeadDisk ? replacements.begin() : replacements.end(),
                          {index, *cause});
    }
  }
  return replacements;
}

bool ReplacementPolicy::IsStillNeeded(const Replacement& replacement) const {
  switch (replacement.cause) {
    case JoinCause::kSilence:
    case JoinCause::kDeadDisk:
      return IsAbsent(survey_, replacement.member_index);
    case JoinCause::kFlapping:
    case JoinCause::kLag:
      return FindDueCause(replacement.member_index).has_value();
    default:
      return true;
  }
}

}  // namespace mendfs
