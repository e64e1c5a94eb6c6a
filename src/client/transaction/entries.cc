#include "client/transaction/entries.h"

#include "base/test_hooks.h"
#include "client/permissions.h"
#include "client/projects/project_cache.h"
#include "client/transaction/intent_decision.h"
#include "client/transaction/materialize.h"
#include "rpc/retry.h"

namespace mendfs {

Task<Result<SnapshotPointer>> FollowIntents(Session& session, const Key& key, SnapshotPointer snapshot) {
  Retry retry(session.cluster);
  while (const std::optional<Intent> intent = snapshot->value.intent) {
    if (session.recent_names.IsPrediction(key, *intent)) break;
    CountBranch("reader met an intent");
    // A program that finds its source after EIO may write to it again, so the rename must not commit later.
    if (session.recent_names.undecided_intent_ids.contains(intent->id) &&
        IsEnabled(SafetyRule::kReaderDecidesOwnRename)) {
      CountBranch("reader decides an own rename");
      CO_RETURN_IF_ERROR(MarkNotApplied(co_await FenceIntent(session, *intent)));
      session.recent_names.undecided_intent_ids.erase(intent->id);
    }
    CO_ASSIGN_OR_RETURN(const SnapshotPointer commit, co_await session.reader.Read(intent->commit_key));
    if (commit->value.GetEntry().FindReceipt(intent->id) != nullptr) co_return nullptr;
    if (!IsEnabled(SafetyRule::kReaderRereadsSource)) break;
    // The receipt is missing before the commit, and again after the intent is settled.
    CO_ASSIGN_OR_RETURN(snapshot, co_await session.reader.Read(key));
    if (snapshot->value.intent && snapshot->value.intent->id == intent->id) break;
    if (!co_await retry.BackOff())
      co_return MakeError(EBUSY, "{} changed faster than it could be read", FormatKey(key));
  }
  co_return snapshot;
}

Task<Result<InodePointer>> OpenParent(Session& session, const Credentials& credentials,
                                      const Location& location) {
  const TimePoint read_time = session.scheduler.GetTime();
  Result<InodePointer> directory = co_await ReadInode(session, location.directory_id);
  if (HasErrorCode(directory, ESTALE)) co_return MakeError(ENOENT, "the directory has been removed");
  if (!directory) co_return directory;
  if (!S_ISDIR((*directory)->mode)) co_return MakeError(ENOTDIR);
  CO_RETURN_IF_ERROR(CheckPermission(credentials, **directory, X_OK));
  CO_RETURN_IF_ERROR(CheckName(location.name));
  if (location.directory_id == kRootId && location.name == kRegistryName && !credentials.may_use_registry)
    co_return MakeError(EPERM, "the name {:?} in the root is reserved for projects", kRegistryName);
  if (IsProjectRoot(location.directory_id, **directory))
    RecordProjectRoot(session, location.directory_id, directory->get(), read_time);
  co_return directory;
}

Task<Result<std::optional<Link>>> ResolveEntry(Session& session, const Key& key, ReadOptions options,
                                               SnapshotPointer snapshot, bool needs_inode) {
  if (snapshot == nullptr) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await session.reader.Read(key, options));
  }
  if (snapshot->value.intent && IsEnabled(SafetyRule::kReaderFollowsIntent)) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await FollowIntents(session, key, snapshot));
    if (snapshot == nullptr) co_return std::nullopt;
  }
  const Entry& entry = snapshot->value.GetEntry();
  if (entry.creation && needs_inode) CO_RETURN_IF_ERROR(co_await MaterializeEntry(session, key, entry));
  co_return entry.link;
}

}  // namespace mendfs
