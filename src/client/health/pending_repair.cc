#include "client/health/pending_repair.h"

#include <algorithm>

namespace mendfs {

bool AwaitsRepair(const Membership& membership) {
  return std::ranges::count(membership.members, JoinCause::kRecovery, &Member::cause) > 0;
}

Membership MakeRepairedMembership(const Membership& membership) {
  Membership successor = membership.MakeSuccessor();
  for (Member& member : successor.members) {
    // The recovery may have changed the address, or replaced the cause of an earlier move.
    if (member.cause == JoinCause::kRecovery) member.cause = JoinCause::kMove;
  }
  return successor;
}

Task<Result<bool>> IsKeptForRepair(Session& session, const Key& inode_key, const Value& value) {
  const Inode* inode = value.FindInode();
  std::vector<Slot> slots = {GetSlot(inode_key)};
  if (inode != nullptr && inode->recovered_name_slot) {
    const Key key = MakeInodeKey(MakeFileId(0, 1, *inode->recovered_name_slot % kSlotCount));
    slots.push_back(GetSlot(key));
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
