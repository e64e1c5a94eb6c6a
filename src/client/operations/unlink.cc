// Removes the name of a file or of an empty directory.
#include "client/operations/unlink.h"

#include "client/transaction/commit.h"
#include "client/transaction/intent_decision.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

Task<Result<>> RemoveName(Session& session, const Credentials& credentials, const Location& location,
                          bool is_directory, bool settles_link_count, std::function<bool()> precondition) {
  const TimePoint read_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await OpenParent(session, credentials, location));
  if (IsDotName(location.name)) {
    if (!is_directory) co_return MakeError(EISDIR);
    co_return MakeError(location.name == "." ? EINVAL : ENOTEMPTY);
  }
  const Key key = MakeEntryKey(location.directory_id, location.name);
  const auto turn = co_await session.commit_order.WaitForTurn(credentials, *directory, key);
  std::unique_ptr<FifoLock> queue_lock;
  co_return co_await RetryWhile(session.cluster, ECANCELED, [&]() -> Task<Result<>> {
    if (queue_lock && !queue_lock->IsHeld()) co_await queue_lock->Acquire();
    if (is_directory && !queue_lock) queue_lock = co_await WaitInOperationQueue(session, key);
    co_return co_await CommitEntry(session, credentials,
                                   {.key = key,
                                    .directory = directory,
                                    .is_directory = is_directory,
                                    .settles_link_count = settles_link_count,
                                    .receipt = {.id = session.proposer.MakeOperationId()},
                                    .read_time = read_time,
                                    .precondition = precondition});
  });
}

}  // namespace

Task<Result<>> Unlink(Session& session, const Credentials& credentials, const Location& location) {
  return UnlinkIf(session, credentials, location, {});
}

Task<Result<>> UnlinkIf(Session& session, const Credentials& credentials, const Location& location,
                        std::function<bool()> precondition) {
  const bool follows_listing = session.listing_prefetcher.RecordUnlink(location.directory_id);
  // In a mount, the listing may be that of another program.
  return RemoveName(session, credentials, location, false, !follows_listing || credentials.caller != nullptr,
                    std::move(precondition));
}

Task<Result<>> RemoveDirectory(Session& session, const Credentials& credentials, const Location& location) {
  return RemoveDirectoryIf(session, credentials, location, {});
}

Task<Result<>> RemoveDirectoryIf(Session& session, const Credentials& credentials, const Location& location,
                                 std::function<bool()> precondition) {
  return RemoveName(session, credentials, location, true, true, std::move(precondition));
}

}  // namespace mendfs
