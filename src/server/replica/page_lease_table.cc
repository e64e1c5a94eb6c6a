#include "server/replica/page_lease_table.h"

#include <algorithm>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "protocol/limits.h"

namespace mendfs {
namespace {

// Returns an empty inode unless the replica has one.
Inode LoadLeasedInode(Replica& replica, const Key& key) {
  if (!replica.records.LoadState(key).version.HasRecord()) return {};
  Result<Value> value = DecodeValue(key, replica.records.LoadRecord(key).value);
  return value && value->FindInode() != nullptr ? std::get<Inode>(std::move(value->content)) : Inode();
}

}  // namespace

Task<PageLeaseRequest::Reply> PageLeaseTable::GrantLeases(const PageLeaseRequest& request, HolderId holder) {
  const TimePoint now = replica_.scheduler.GetTime();
  holders_.Evict(now, replica_.timing.lease_duration, kMaxLeasedKeyCount, kEvictionsPerUse);
  holders_.Touch(Encode(request.client_id), now) = holder;
  PageLeaseRequest::Reply reply;
  for (const Key& key : request.keys) {
    PageLeaseGrant& grant = reply.emplace_back();
    if (replica_.lost_keys.Contains(key)) continue;
    const RowPins pins = co_await replica_.records.LoadRows(key, KeyAccess::kRead);
    const bool is_extension = request.extension.is_invalidating && IsHeldBy(key, holder);
    // A seal waits for an extended lease.
    const bool is_sealed = replica_.gates.GetState(GetSlot(key)) == GateState::kSealed;
    if (!replica_.gates.IsOwned(GetSlot(key)) && !(is_extension && is_sealed)) continue;
    grant.version = GetContentVersion(LoadLeasedInode(replica_, key));
    grant.was_held = IsHeldBy(key, holder);
    const Duration duration = grant.was_held && is_extension ? ExtendForInvalidation(key, holder)
                                                             : GrantWithinDeadline(key, holder);
    grant.nanoseconds = duration.count();
    // A shorter lease ends at the deadline of a move.
    if (duration == replica_.timing.lease_duration && request.extension.drop_nanoseconds > 0 &&
        IsEnabled(SafetyRule::kChangeWaitsForPageDrop))
      Prolong(key, holder, duration + Duration(request.extension.drop_nanoseconds));
  }
  co_return reply;
}

// A page fault waits for a lease, and cannot use one that is about to end. So only renewals end by the
// deadline, and the few holders that are reading pages at the seal get a recall.
Duration PageLeaseTable::GrantWithinDeadline(const Key& key, HolderId holder) {
  const Duration full_duration = replica_.timing.lease_duration;
  const Duration min_duration = full_duration * 3 / 10;
  const Duration max_duration = replica_.lease_deadlines.LimitDuration(GetSlot(key), full_duration);
  if (max_duration < min_duration && !IsHeldBy(key, holder)) {
    late_keys_.insert(key);
    return Grant(key, holder, min_duration);
  }
  const Duration duration = Grant(key, holder, max_duration);
  replica_.lease_deadlines.RecordLease(GetSlot(key), duration);
  return duration;
}

Duration PageLeaseTable::ExtendForInvalidation(const Key& key, HolderId holder) {
  CountBranch("page lease extended for an invalidation");
  const Duration duration = replica_.timing.lease_duration;
  if (replica_.lease_deadlines.LimitDuration(GetSlot(key), duration) < duration) {
    late_keys_.insert(key);
  } else {
    replica_.lease_deadlines.RecordLease(GetSlot(key), duration);
  }
  Prolong(key, holder, duration);
  return duration;
}

Task<> PageLeaseTable::RecallLateLeases(Slot slot) {
  while (replica_.gates.GetState(slot) == GateState::kSealed) {
    const std::vector<Key> keys(late_keys_.lower_bound(MakeSlotPrefix(slot)),
                                late_keys_.lower_bound(MakeSlotPrefix(slot + 1U)));
    if (std::ranges::none_of(keys, [this](const Key& key) { return HasUnexpiredLeases(key); })) co_return;
    CountBranch("seal recalls a page lease");
    TaskGroup recalls(replica_.scheduler);
    for (const Key& key : keys) {
      if (HasUnexpiredLeases(key)) recalls.Spawn(Recall(key));
    }
    co_await recalls.WaitForAll();
  }
}

void PageLeaseTable::EvictExpired(size_t max_visit_count) {
  LeaseTable::EvictExpired(max_visit_count);
  absl::erase_if(late_keys_, [this](const Key& key) { return !HasUnexpiredLeases(key); });
}

// A rewrite completes the change of any client.
LeaseTable::HolderId PageLeaseTable::FindChangingHolder(const AcceptRequest& request, const Value& value) {
  if (!request.predecessor && IsEnabled(SafetyRule::kRewriteRecallsOwnPages)) return kNoHolder;
  // A contender can inherit the ballot of another one.
  const ProposerId sender_id = request.predecessor && !value.authors.empty()
                                   ? value.authors.back().proposer
                                   : request.record.version.ballot.proposer;
  const HolderId* holder = holders_.Find(Encode(sender_id));
  return holder != nullptr ? *holder : kNoHolder;
}

// Two values that compete for one version can have equal content versions, so this compares the maps.
bool PageLeaseTable::ConflictsWithAccept(const AcceptRequest& request, const Value& value) {
  if (!HasLeases(request.key) || !IsEnabled(SafetyRule::kAcceptWaitsForPageLeases)) return false;
  const Inode* inode = value.FindInode();
  if (inode == nullptr || !FindOtherExpiry(request.key, FindChangingHolder(request, value))) return false;
  const Inode stored = LoadLeasedInode(replica_, request.key);
  return stored.size != inode->size || Encode(stored.extent_map) != Encode(inode->extent_map);
}

Task<> PageLeaseTable::RecallForAccept(const AcceptRequest& request, const Value& value,
                                       Task<> other_recall) {
  if (!ConflictsWithAccept(request, value)) return other_recall;
  return Recall(request.key, FindChangingHolder(request, value), std::move(other_recall));
}

}  // namespace mendfs
