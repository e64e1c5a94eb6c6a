#include "client/transaction/displaced_file.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/transaction/settle.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {

void DisplacedFile::AnnounceUnlink(const Key& commit_key, FileId file_id) {
  if (std::exchange(file_id_, file_id) == file_id) return;
  announcements_.CancelAll();
  announcement_expiry_ = TimePoint::min();
  const Key key = MakeInodeKey(file_id);
  ReplicaSet& set = session_.cluster.GetSetOfKey(key);
  if (!set.HasQuorum()) return;
  session_.reader.ReleaseLease(key);
  if (std::ranges::all_of(ReplicaOrder{0, 1, 2},
                          [&](size_t index) { return set.GetChannel(index).IsResponsive(); }))
    announcements_.Spawn(SendAnnouncement({key, commit_key, session_.proposer.GetId()}));
  session_.proposer.StartPrepare(key);
}

// Every quorum of readers then has two replicas with the announcement, so one may restart.
Task<> DisplacedFile::SendAnnouncement(AnnounceUnlinkRequest request) {
  const TimePoint start_time = session_.scheduler.GetTime();
  ReplicaSet& set = session_.cluster.GetSetOfKey(request.key);
  Call call(set, std::move(request));
  const auto is_accepted = [&] {
    return std::cmp_equal(std::ranges::count(call.replies, true), kReplicaCount);
  };
  // The rest of its lifetime is for the servers, which settle the receipt if this client dies.
  if (co_await call.Gather({.initial_count = kReplicaCount}, is_accepted))
    announcement_expiry_ = start_time + session_.cluster.timing.round_timeout;
}

Task<bool> DisplacedFile::ExposeUnlink(const Key& commit_key, const Receipt& receipt) {
  announcements_.CancelAll();
  if (!receipt.displaced_link || !IsEnabled(SafetyRule::kRenameWaitsForLinkCount)) co_return false;
  if (receipt.displaced_link->file_id == file_id_ && session_.scheduler.GetTime() < announcement_expiry_) {
    CountBranch("rename relies on an announced unlink");
    co_return false;
  }
  CountBranch("rename waits for the unlink of the replaced file");
  co_return co_await RemoveReachableLink(session_, commit_key, receipt);
}

Task<Result<InodePointer>> ReadInodeAfterUnlinks(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadInodeSnapshot(session, file_id));
  if (snapshot->unlink_commit_keys.empty() || snapshot->value.IsOrphan() ||
      !IsEnabled(SafetyRule::kReaderFollowsAnnouncedUnlink))
    co_return InodePointer(snapshot, snapshot->value.FindInode());
  CountBranch("reader follows an announced unlink");
  for (const Key& commit_key : snapshot->unlink_commit_keys) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer entry, co_await session.reader.Read(commit_key));
    for (const Receipt& receipt : entry->value.GetEntry().receipts) {
      if (receipt.displaced_link && receipt.displaced_link->file_id == file_id)
        CO_RETURN_IF_ERROR(MarkNotApplied(co_await RemoveLink(session, commit_key, receipt)));
    }
  }
  // Also without a receipt, which may have been settled and dropped since the first read.
  co_return co_await ReadInode(session, file_id);
}

}  // namespace mendfs
