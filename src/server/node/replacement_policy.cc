#include "server/node/replacement_policy.h"

#include <algorithm>

namespace mendfs {
namespace {

// Silence is replaced while it affects at most this many members, or this percentage if that is more.
constexpr size_t kMaxSilentCount = 3;
constexpr size_t kMaxSilentPercent = 2;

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

void ReplacementPolicy::ObserveSurvey(TimePoint now) {
  now_ = now;
  size_t silent_count = 0;
  for (size_t index = 0; index < absences_.size(); ++index) {
    std::optional<Absence>& absence = absences_[index];
    const MemberId member_id = survey_.GetMember(index).id;
    if (!IsAbsent(survey_, index)) {
      absence.reset();
      continue;
    }
    if (!absence || absence->member_id != member_id) absence = {member_id, now, now};
    const auto has_answered = [&](size_t peer_index) {
      return survey_.FindMemberStatus(peer_index) != nullptr;
    };
    if (std::ranges::none_of(GetPeerServerIndexes(index), has_answered)) absence->confirmed_start_time = now;
    if (now - absence->start_time >= replace_after_ / 2) ++silent_count;
  }
  // The limit outlasts the outage, or the last servers to return would be replaced.
  if (silent_count > std::max(kMaxSilentCount, absences_.size() * kMaxSilentPercent / 100))
    limit_end_time_ = now + replace_after_;
}

std::vector<Replacement> ReplacementPolicy::ListDueReplacements() const {
  std::vector<Replacement> replacements;
  for (size_t index = 0; index < absences_.size(); ++index) {
    const Member& member = survey_.GetMember(index);
    const std::optional<Absence>& absence = absences_[index];
    if (!absence || absence->member_id != member.id) continue;
    if (const ServerStatus* status = survey_.FindServerStatus(member);
        status != nullptr && status->is_disk_dead) {
      replacements.insert(replacements.begin(), {index, JoinCause::kDeadDisk});
    } else if (!IsLimited() && now_ - absence->confirmed_start_time >= replace_after_) {
      replacements.push_back({index, JoinCause::kSilence});
    }
  }
  return replacements;
}

}  // namespace mendfs
