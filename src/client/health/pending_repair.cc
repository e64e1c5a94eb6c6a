#include "client/health/pending_repair.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "register/membership_proposer.h"

namespace mendfs {
namespace {

std::vector<Slot> ListRecoveredNameSlots(const Inode& inode) {
  std::vector<Slot> slots;
  if (inode.recovered_name_slot) slots.push_back(*inode.recovered_name_slot % kSlotCount);
  for (const uint32_t slot : inode.further_recovered_name_slots) slots.push_back(slot % kSlotCount);
  return slots;
}

}  // namespace

bool AwaitsRepair(const Membership& membership) {
  return std::ranges::count(membership.members, JoinCause::kRecovery, &Member::cause) > 0;
}

Task<Result<>> MarkAwaitingRepair(ReplicaSet& set) {
  if (const Membership current = set.GetMembership(); !AwaitsRepair(current)) {
    Membership successor = current.MakeSuccessor();
    successor.members.front().cause = JoinCause::kRecovery;
    if (const Result<Membership> chosen = co_await ProposeMembership(set, current, successor))
      set.MergeMembership(*chosen);
  }
  if (AwaitsRepair(set.GetMembership()) && set.GetEpoch() <= set.GetMembership().epoch) co_return {};
  co_return MakeError(EAGAIN, "the members of set {} are changing", set.GetIndex());
}

Membership MakeRepairedMembership(const Membership& membership) {
  Membership successor = membership.MakeSuccessor();
  for (Member& member : successor.members) {
    // The recovery may have changed the address, or replaced the cause of an earlier move.
    if (member.cause == JoinCause::kRecovery) member.cause = JoinCause::kMove;
  }
  return successor;
}

bool MayBeRevivedName(Session& session, const Key& entry_key) {
  const ReplicaSet& set = session.cluster.GetSetOfKey(entry_key);
  // A reply reveals the epoch of a recovery one round trip before its membership is known.
  return AwaitsRepair(set.GetMembership()) || set.GetEpoch() > set.GetMembership().epoch;
}

void RecordRevivedName(Session& session, Proposal& proposal, const Key& entry_key) {
  const Inode* current = proposal.GetValue().FindInode();
  if (current == nullptr || !MayBeRevivedName(session, entry_key)) return;
  const Slot slot = GetSlot(entry_key);
  const auto is_in_same_set = [&](Slot recorded_slot) {
    return session.cluster.GetSetIndexOfSlot(recorded_slot) == session.cluster.GetSetIndexOfSlot(slot);
  };
  if (std::ranges::any_of(ListRecoveredNameSlots(*current), is_in_same_set)) return;
  auto& inode = proposal.Modify().GetOrCreate<Inode>();
  if (inode.recovered_name_slot) {
    inode.further_recovered_name_slots.push_back(slot);
  } else {
    inode.recovered_name_slot = slot;
  }
}

Task<> ExceedLostEpoch(ReplicaSet& set, Epoch epoch) {
  // Any client can store a creation, and must not use up the epochs.
  constexpr Epoch kMaxLostEpoch = Epoch{3} << 30U;
  const Membership current = set.GetMembership();
  if (!AwaitsRepair(current) || epoch <= current.epoch || epoch > kMaxLostEpoch) co_return;
  Membership successor = current;
  successor.epoch = DrawHistoryEpoch(set.GetCluster().scheduler, epoch);
  std::ignore = co_await ProposeMembership(set, current, successor);
}

Task<Result<bool>> IsKeptForRepair(Session& session, const Key& inode_key, const Value& value) {
  const Inode* inode = value.FindInode();
  std::vector<Slot> slots = {GetSlot(inode_key)};
  for (const Slot slot : inode != nullptr ? ListRecoveredNameSlots(*inode) : std::vector<Slot>()) {
    const Key key = MakeInodeKey(MakeFileId(0, 1, slot));
    slots.push_back(slot);
    CountBranch("collector asks the set of a revived name");
    // The known membership may be from before the recovery.
    if (!AwaitsRepair(session.cluster.GetSetOfKey(key).GetMembership()))
      CO_RETURN_IF_ERROR(co_await session.reader.Read(key));
  }
  for (const Slot slot : slots) {
    ReplicaSet& set = session.cluster.GetSetOfSlot(slot);
    if (!AwaitsRepair(set.GetMembership())) continue;
    // A reply reveals the next epoch.
    set.GetChannel(session.scheduler.DrawRandom() % kReplicaCount).SendPing();
    co_return true;
  }
  co_return false;
}

}  // namespace mendfs
