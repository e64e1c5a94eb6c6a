#include "client/transaction/displaced_file.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/transaction/settle.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

Task<Result<>> RemoveDisplacedLinks(Session& session, FileId file_id, const Key& commit_key,
                                    const std::vector<Receipt>& receipts) {
  for (const Receipt& receipt : receipts) {
    if (receipt.displaced_link && receipt.displaced_link->file_id == file_id)
      CO_RETURN_IF_ERROR(MarkNotApplied(co_await RemoveLink(session, commit_key, receipt)));
  }
  co_return {};
}

// The result lacks a link that has been announced and has not committed.
Task<Result<SnapshotPointer>> ReadCommittedLinks(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(SnapshotPointer snapshot, co_await ReadInodeSnapshot(session, file_id));
  if (!HasPendingName(snapshot->value) || !IsEnabled(SafetyRule::kReaderFollowsPendingLink))
    co_return snapshot;
  CountBranch("reader met a pending link");
  const Intent intent = snapshot->value.intent.value_or(Intent());
  CO_ASSIGN_OR_RETURN(const SnapshotPointer commit, co_await session.reader.Read(intent.commit_key));
  if (commit->value.GetEntry().FindReceipt(intent.id) != nullptr) co_return snapshot;
  // The receipt is missing before the commit, and again after the intent is settled. A newer intent has begun
  // during this call, so the call may precede its commit.
  CO_ASSIGN_OR_RETURN(snapshot, co_await ReadInodeSnapshot(session, file_id));
  if (!HasPendingName(snapshot->value)) co_return snapshot;
  const auto committed = std::make_shared<Snapshot>(*snapshot);
  committed->value.GetOrCreate<Inode>().EraseLinkId(snapshot->value.intent.value_or(Intent()).id);
  committed->lease_expiry = TimePoint::min();
  co_return committed;
}

}  // namespace

void DisplacedFile::AnnounceUnlink(const Key& commit_key, OperationId commit_id, const Link& link) {
  if (file_id_ == link.file_id && link_id_ == link.id) return;
  file_id_ = link.file_id;
  link_id_ = link.id;
  announcements_.CancelAll();
  is_announced_ = false;
  const Key key = MakeInodeKey(file_id_);
  ReplicaSet& set = session_.cluster.GetSetOfKey(key);
  if (!set.HasQuorum()) return;
  session_.reader.ReleaseLease(key);
  session_.reader.ReleaseWriteLease(key);
  // The prepare goes first, because its reply would otherwise wait for the announcement's disk write.
  session_.proposer.StartPrepare(key);
  if (std::ranges::all_of(ReplicaOrder{0, 1, 2},
                          [&](size_t index) { return set.GetChannel(index).IsResponsive(); })) {
    announcements_.Spawn(
        SendAnnouncement({{key, link.id, commit_key, commit_id.clock}, session_.proposer.GetId()}));
  }
}

// All three replicas are asked, because the faster two usually answer before the commit has ended.
Task<> DisplacedFile::SendAnnouncement(AnnounceUnlinkRequest request) {
  // A replica that loses its copy takes that of a peer, or reads the receipts, one lease after its restart.
  deadline_ = session_.scheduler.GetTime() + SubtractLeaseMargin(session_.cluster.timing.lease_duration);
  ReplicaSet& set = session_.cluster.GetSetOfKey(request.unlink.inode_key);
  Call call(set, std::move(request));
  const auto has_quorum = [&](bool reply) {
    return std::cmp_greater_equal(std::ranges::count(call.replies, reply), kQuorumSize);
  };
  co_await call.Gather({.initial_count = kReplicaCount},
                       [&] { return has_quorum(true) || has_quorum(false); });
  is_announced_ = has_quorum(true) && session_.scheduler.GetTime() < deadline_;
  announcement_finished_.NotifyAll();
}

Task<Result<>> DisplacedFile::ExposeUnlink(const Key& commit_key, Receipt& receipt) {
  if (!receipt.displaced_link || !IsEnabled(SafetyRule::kRenameWaitsForLinkCount)) co_return {};
  const Link link = *receipt.displaced_link;
  // The announcement and the commit each take one disk write, so they end at about the same time.
  if (!announcements_.IsEmpty()) {
    co_await announcement_finished_.Wait(session_.scheduler.GetTime() +
                                         session_.cluster.timing.vote_hedge_delay);
  }
  announcements_.CancelAll();
  const bool is_timely =
      session_.scheduler.GetTime() < deadline_ || !IsEnabled(SafetyRule::kAnnouncementCoversOneLease);
  if (is_announced_ && is_timely && link.file_id == file_id_ && link.id == link_id_) {
    CountBranch("rename relies on an announced unlink");
    co_return {};
  }
  CountBranch("change waits for the unlink of the displaced file");
  if (const Result<> removal = co_await RemoveLink(session_, commit_key, receipt); !removal) {
    co_return MakeError(EIO, "{} has changed, and the link count of its former file {} may not have: {}",
                        FormatKey(commit_key), link.file_id, removal.error().message);
  }
  receipt.displaced_link.reset();
  co_return {};
}

void PrepareDisplacement(Session& session, FileId file_id) {
  session.reader.ReleaseWriteLease(MakeInodeKey(file_id));
  session.background_tasks.Spawn(session.open_files.ConfirmClose(file_id));
}

Task<Result<InodePointer>> ReadInodeAfterUnlinks(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadSnapshotAfterUnlinks(session, file_id));
  co_return InodePointer(snapshot, snapshot->value.FindInode());
}

bool HasPendingName(const Value& inode_value) {
  return inode_value.intent && HasLink(inode_value, inode_value.intent->id) &&
         std::ranges::count(inode_value.FindInode()->trash_link_ids, inode_value.intent->id) == 0;
}

Task<Result<SnapshotPointer>> ReadSnapshotAfterUnlinks(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadCommittedLinks(session, file_id));
  if (snapshot->unlink_commit_keys.empty() || (snapshot->value.IsOrphan() && !snapshot->value.intent) ||
      !IsEnabled(SafetyRule::kReaderFollowsAnnouncedUnlink))
    co_return snapshot;
  CountBranch("reader follows an announced unlink");
  for (const Key& commit_key : snapshot->unlink_commit_keys) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer entry, co_await session.reader.Read(commit_key));
    CO_RETURN_IF_ERROR(
        co_await RemoveDisplacedLinks(session, file_id, commit_key, entry->value.GetEntry().receipts));
  }
  // Also without a receipt, which may have been settled and dropped since the first read.
  co_return co_await ReadCommittedLinks(session, file_id);
}

bool HasLink(const Value& inode_value, OperationId link_id) {
  const Inode* inode = inode_value.FindInode();
  return inode != nullptr && std::ranges::count(inode->link_ids, link_id) > 0;
}

Task<Result<>> DecideAnnouncedUnlink(Session& session, const AnnouncedUnlink& unlink) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer inode, co_await session.reader.Read(unlink.inode_key));
  if (!HasLink(inode->value, unlink.link_id)) co_return {};
  std::vector<Receipt> receipts;
  const auto raise_fence = [&](Proposal& proposal) -> Result<> {
    receipts = proposal.GetValue().GetEntry().receipts;
    if (IsEnabled(SafetyRule::kAnnouncedUnlinkEndsWithFence))
      proposal.Modify().fence = std::max(proposal.GetValue().fence, unlink.commit_clock);
    return {};
  };
  session.cluster.clock.Observe(unlink.commit_clock);
  CO_RETURN_IF_ERROR(co_await session.proposer.Update(unlink.commit_key, raise_fence));
  co_return co_await RemoveDisplacedLinks(session, GetFileId(unlink.inode_key), unlink.commit_key, receipts);
}

}  // namespace mendfs
