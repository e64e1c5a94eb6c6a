#include "cluster/membership.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// Replica formats 1 and 2 counted ids up from 0.
constexpr MemberId kMinDrawnId = MemberId{1} << 31U;

constexpr Epoch kMinEpochMargin = 3000;
// An Epoch holds at least 8,000 such margins.
constexpr Epoch kMaxRandomEpochMargin = Epoch{1} << 18U;

std::string DescribeReplacement(const Member& previous, const Member& current) {
  const std::string replacement =
      fmt::format("server {} replaces server {}", current.server_index, previous.server_index);
  switch (current.cause) {
    case JoinCause::kDeadDisk:
      return replacement + ", which reported a dead disk";
    case JoinCause::kSilence:
      return replacement + ", which was silent for replace_after_seconds";
    case JoinCause::kFlapping:
      return replacement + ", whose repeated absences added up to replace_after_seconds";
    case JoinCause::kLag:
      return replacement + ", which was slow, and whose backlog grew for replace_after_seconds";
    case JoinCause::kReturn:
      return replacement + ", because it has returned with more of the set's data";
    case JoinCause::kOperator:
    case JoinCause::kMove:
      return replacement + " at the request of an operator";
    case JoinCause::kRecovery:
      return fmt::format("`server recover` has declared server {} lost", current.server_index);
    default:
      return fmt::format("server {} joins with an empty store", current.server_index);
  }
}

}  // namespace

std::string Member::GetAddress(const ClusterMap& map) const {
  return address.empty() && server_index < map.GetServerCount() ? map.GetServerAddress(server_index)
                                                                : address;
}

bool Membership::Supersedes(const Membership& other) const {
  return epoch > other.epoch &&
         (std::ranges::includes(history, other.history) || !IsEnabled(SafetyRule::kSupersedingNeedsHistory));
}

bool Membership::DivergesFrom(const Membership& other) const {
  return history != other.history && !Supersedes(other) && !other.Supersedes(*this);
}

bool Membership::HasHistoryId(HistoryId id) const { return std::ranges::binary_search(history, id); }

void Membership::AddHistoryId(HistoryId id) {
  if (!HasHistoryId(id)) history.insert(std::ranges::lower_bound(history, id), id);
}

uint32_t Membership::ComputeHistoryDigest() const {
  return std::accumulate(history.begin(), history.end(), uint32_t{0});
}

Membership Membership::MakeSuccessor() const { return {epoch + 1, members, history}; }

Membership Membership::MakeSuccessor(size_t replica_index, Member member) const {
  Membership successor = MakeSuccessor();
  successor.members[replica_index] = std::move(member);
  // A peer inherits the mark of a pending repair. See AwaitsRepair.
  if (members[replica_index].cause == JoinCause::kRecovery &&
      std::ranges::count(successor.members, JoinCause::kRecovery, &Member::cause) == 0)
    successor.members[(replica_index + 1) % kReplicaCount].cause = JoinCause::kRecovery;
  return successor;
}

Membership MakeInitialMembership(size_t set_index) {
  Membership membership;
  for (size_t index = 0; index < kReplicaCount; ++index)
    membership.members[index].server_index = static_cast<uint32_t>(set_index * kReplicaCount + index);
  return membership;
}

Membership MakeInitialMembership(const ClusterMap& map, size_t set_index) {
  Membership membership;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    membership.members[index].server_index =
        static_cast<uint32_t>(map.GetInitialServerIndex(set_index * kReplicaCount + index));
  }
  return membership;
}

MemberId DrawMemberId(Scheduler& scheduler) {
  return static_cast<MemberId>(scheduler.DrawRandom()) | kMinDrawnId;
}

HistoryId DrawHistoryId(Scheduler& scheduler) { return static_cast<HistoryId>(scheduler.DrawRandom()) | 1U; }

Epoch DrawHistoryEpoch(Scheduler& scheduler, Epoch epoch) {
  return epoch + kMinEpochMargin + static_cast<Epoch>(scheduler.DrawRandom() % kMaxRandomEpochMargin);
}

std::string DescribeChange(const Membership& previous, const Membership& current) {
  std::vector<std::string> changes;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Member& member = current.members[index];
    const bool is_move =
        member.cause == JoinCause::kMove && previous.members[index].server_index == member.server_index;
    if (previous.members[index].id != member.id && !is_move) {
      changes.push_back(DescribeReplacement(previous.members[index], member));
    } else if (!member.address.empty() && member.address != previous.members[index].address) {
      changes.push_back(
          fmt::format("an operator moves server {} to {}", member.server_index, member.address));
    }
  }
  return changes.empty() ? "the members are unchanged" : fmt::to_string(fmt::join(changes, "; "));
}

}  // namespace mendfs
