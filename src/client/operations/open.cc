#include "client/operations/open.h"

#include "base/task_group.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// The read that needs the bytes reports an error.
Task<> PrefetchContent(Session& session, FileId file_id, SnapshotPointer snapshot) {
  const Inode& inode = *snapshot->value.FindInode();
  if (!S_ISREG(inode.mode) || inode.size == 0 || inode.size > session.read_cache.limits.min_readahead_bytes)
    co_return;
  CountBranch("small file loaded beside its report");
  std::ignore = co_await session.read_cache.Read(file_id, snapshot, {0, inode.size});
}

}  // namespace

Task<Result<SnapshotPointer>> ConfirmOpen(Session& session, FileId file_id, bool expects_read) {
  const TimePoint start_time = session.scheduler.GetTime();
  SnapshotPointer snapshot;
  const auto read_inode = [&]() -> Task<> {
    snapshot = (co_await ReadInodeSnapshot(session, file_id)).value_or(nullptr);
    if (snapshot != nullptr && expects_read)
      session.background_tasks.Spawn(PrefetchContent(session, file_id, snapshot));
  };
  TaskGroup reads(session.scheduler);
  // A client without leases cannot measure the time that the report takes.
  if (session.reader.UsesLeases() && !session.open_files.IsReported(file_id)) reads.Spawn(read_inode());
  CO_RETURN_IF_ERROR(co_await session.open_files.RequireReport(file_id));
  // A file that had a link after start_time is kept for Timing::orphan_lifetime.
  const bool is_timely = session.scheduler.GetTime() <= start_time + session.cluster.timing.round_timeout ||
                         !IsEnabled(SafetyRule::kLateReportRereadsInode);
  if (is_timely) co_await reads.WaitForAll();
  if (is_timely && snapshot != nullptr && !snapshot->value.IsOrphan()) co_return snapshot;
  CO_ASSIGN_OR_RETURN(SnapshotPointer current, co_await ReadInodeSnapshot(session, file_id));
  if (current->value.IsOrphan()) CO_RETURN_IF_ERROR(co_await RenewOrphan(session, file_id));
  co_return current;
}

Task<Result<>> RenewOrphan(Session& session, FileId file_id) {
  if (!IsEnabled(SafetyRule::kOpenRenewsOrphan)) co_return {};
  CountBranch("orphan renewed by an open");
  co_return co_await UpdateInode(session, file_id, [](Proposal& proposal, const Inode&) -> Result<> {
    if (proposal.GetValue().IsOrphan()) proposal.Modify();
    return {};
  });
}

}  // namespace mendfs
