#include "server/replica/page_lease_table.h"

#include "base/codec.h"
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
    const Slot slot = GetSlot(key);
    if (!replica_.gates.IsOwned(slot)) continue;
    grant.version = GetContentVersion(LoadLeasedInode(replica_, key));
    grant.was_held = IsHeldBy(key, holder);
    LeaseDeadlines& deadlines = replica_.lease_deadlines;
    grant.nanoseconds =
        Grant(key, holder, deadlines.LimitDuration(slot, replica_.timing.lease_duration)).count();
    deadlines.RecordLease(slot, Duration(grant.nanoseconds));
  }
  co_return reply;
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
