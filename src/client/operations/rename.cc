// Rename, within and across sets: an intent on the source, and then the commit on the destination.
#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "client/operations.h"
#include "client/permissions.h"
#include "client/projects/late_labels.h"
#include "client/transaction/ancestors.h"
#include "client/transaction/commit.h"
#include "client/transaction/directory_snapshot.h"
#include "client/transaction/entries.h"
#include "client/transaction/entry_update.h"
#include "client/transaction/materialize.h"
#include "client/transaction/move_lock.h"
#include "client/transaction/settle.h"
#include "register/space_refusal.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// A directory keeps its link and parent until its removal is settled, so only its guard shows that it exists.
Task<Result<int>> ConfirmCycle(Session& session, const Key& destination_key, OperationId own_id) {
  const Key guard_key = GetGuardKey(destination_key);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session.reader.Read(guard_key));
  if (!guard->value.intent) co_return guard->value.HasContent() ? EINVAL : ENOENT;
  const Intent& intent = *guard->value.intent;
  CO_RETURN_IF_ERROR(co_await ResolveIntent(session, guard_key, intent, ChooseFencePolicy(intent, own_id)));
  co_return ECANCELED;
}

struct RenameRequest {
  Session& session;
  const Credentials& credentials;
  const Location& source;
  const Location& destination;
  Key source_key;
  InodePointer source_directory;
  Key destination_key;
  InodePointer destination_directory;
  RenameMode mode;
  AncestorCheck ancestors;
  TimePoint start_time;  // Of the latest read of the directories.
  bool is_retry = false;
  bool has_settled_creation = false;
  std::unique_ptr<FifoLock> queue_lock;

  LabeledDirectory GetSource() const { return {GetFileId(source_key), source_directory->project_id}; }
  LabeledDirectory GetDestination() const {
    return {GetFileId(destination_key), destination_directory->project_id};
  }

  bool IsMove(const Link& link) const {
    return link.IsDirectory() && GetFileId(source_key) != GetFileId(destination_key);
  }

  bool IsWithinSet() const {
    return &session.cluster.GetSetOfKey(source_key) == &session.cluster.GetSetOfKey(destination_key);
  }

  // Of the commit, if it displaces nothing.
  SpaceNeed GetSpaceNeed() const {
    return IsWithinSet() ? SpaceNeed::kRenameWithinSet : SpaceNeed::kRenameFromOtherSet;
  }

  // A refused commit would cost the source's log an intent and its withdrawal.
  bool CouldWasteScarceLog() const {
    return LacksSpace(session.cluster.GetSetOfKey(source_key), SpaceNeed::kInPlaceChange) &&
           LacksSpace(session.cluster.GetSetOfKey(destination_key), GetSpaceNeed());
  }
};

// A move changes the directory's "..".
Task<Result<>> CheckMovedDirectory(Session& session, const Credentials& credentials, FileId moved_id) {
  if (credentials.user_id == 0 && HasCapability(credentials, Capability::kDacOverride)) co_return {};
  if (credentials.caller != nullptr && credentials.caller->ReliesOnEntryCheck(moved_id)) co_return {};
  const Result<Attributes> moved =
      co_await CheckAccess(session, credentials.IgnoreKernelCheck(), moved_id, W_OK);
  if (HasErrorCode(moved, ESTALE)) co_return MakeError(ECANCELED);
  co_return moved.map([](const Attributes&) {});
}

// A revived name shares its link with the file's current name. On a set that awaits no repair, its removal
// would let the servers delete the file.
Task<Result<>> RecordRevivedSource(RenameRequest& request, const Link& link) {
  const auto record_source = [&](Proposal& proposal) -> Result<> {
    RecordRevivedName(request.session, proposal, request.source_key);
    return {};
  };
  co_return MarkNotApplied(
      co_await request.session.proposer.Update(MakeInodeKey(link.file_id), record_source));
}

// The checks and the lock that depend on the renamed file, which the intent now holds in place.
Task<Result<>> PrepareCommit(RenameRequest& request, const Intent& intent, const Link& link,
                             EntryChange& change) {
  Session& session = request.session;
  CO_RETURN_IF_ERROR(
      co_await CheckStickyBit(session, request.credentials, *request.source_directory, link.file_id));
  const bool is_new_file = change.receipt.renamed_file_id == 0;
  if (request.GetSource().project_id != 0 || request.GetDestination().project_id != 0) {
    CO_ASSIGN_OR_RETURN(
        const FileId project_id,
        co_await CheckRenameWithinProject(session, request.GetSource(), request.GetDestination(), link));
    // The walk of a new project may miss a file that is being renamed, but begins after that of a new file.
    const bool is_inherited =
        is_new_file && request.GetSource().project_id == project_id &&
        session.cluster.clock.GetAge(link.id.clock) < GetProjectDelay(session.cluster.timing);
    if (!link.IsDirectory() && !is_inherited) {
      change.receipt.renamed_file_id = link.file_id;
      change.receipt.project_id = project_id;
    }
  }
  if (!is_new_file && !request.IsWithinSet() && MayBeRevivedName(session, request.source_key) &&
      IsEnabled(SafetyRule::kRenameRecordsRecoveredSource))
    CO_RETURN_IF_ERROR(co_await RecordRevivedSource(request, link));
  if (!request.IsMove(link)) co_return {};
  CO_RETURN_IF_ERROR(co_await CheckMovedDirectory(session, request.credentials, link.file_id));
  CO_ASSIGN_OR_RETURN(const MoveTurn turn, co_await TakeMoveLock(session, intent, link.file_id));
  change.receipt.move_sequence = turn.sequence;
  change.receipt.intent_keys.push_back(MakeMoveLockKey());
  CO_ASSIGN_OR_RETURN(change.error_code, co_await request.ancestors.CheckMove(link.file_id));
  for (const Intent& move : turn.deferred_moves) {
    if (!request.ancestors.HasPassed(move.moved_directory_id)) continue;
    CO_RETURN_IF_ERROR(co_await SettleDeferredMove(session, move));
    co_return MakeError(ECANCELED);
  }
  if (change.error_code == 0) co_return {};
  // A deferred move is not fenced, so later moves may have changed the ancestors during its check.
  CO_ASSIGN_OR_RETURN(const SnapshotPointer lock, co_await session.reader.Read(MakeMoveLockKey()));
  if (!lock->value.intent || lock->value.intent->id != intent.id) co_return MakeError(ECANCELED);
  if (change.error_code != EINVAL) co_return {};
  CO_ASSIGN_OR_RETURN(change.error_code, co_await ConfirmCycle(session, request.destination_key, intent.id));
  co_return {};
}

// The intent of a rename drops the creation, which must stay until the label of its file has been checked.
bool MayHaveLateLabel(const RenameRequest& request, FileId file_id, const Creation& creation) {
  if (request.has_settled_creation || !IsEnabled(SafetyRule::kLabelCheckPrecedesSettling)) return false;
  Session& session = request.session;
  const bool has_other_label = creation.inode.project_id != request.GetSource().project_id;
  // An equal label proves nothing if this call has read it long before the creation committed.
  if (!session.local_creations.contains(file_id))
    return has_other_label || IsSlowCall(session, request.start_time);
  return IsLabelCheckRunning(session, request.source_key,
                             has_other_label ? TimePoint::min() : request.start_time);
}

bool UsesPrediction(const RenameRequest& request) {
  Session& session = request.session;
  if (!session.recent_names.PredictsRename(request.source_key, request.destination_key)) return false;
  const auto local =
      session.local_creations.find(session.recent_names.Find(request.source_key)->link.file_id);
  return local == session.local_creations.end() ||
         !MayHaveLateLabel(request, local->first, local->second.creation);
}

// The source's link, held in place by a chosen intent.
struct HeldLink {
  Link link;
  Intent intent;
  bool is_new_file = false;
};

Task<Result<HeldLink>> HoldSourceLink(RenameRequest& request) {
  Session& session = request.session;
  if (UsesPrediction(request)) {
    const FileId file_id = session.recent_names.Find(request.source_key)->link.file_id;
    CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session, file_id));
    const auto prediction = session.recent_names.TakePrediction(request.source_key, request.destination_key);
    if (prediction && prediction->first.file_id == file_id) {
      CountBranch("predicted rename");
      co_return HeldLink{prediction->first, prediction->second, session.local_creations.erase(file_id) > 0};
    }
  }
  SpaceNeed intent_need = SpaceNeed::kNone;
  if (request.CouldWasteScarceLog()) {
    CO_ASSIGN_OR_RETURN(const std::optional<Link> displaced,
                        co_await ResolveEntry(session, request.destination_key, {}));
    if (!displaced) intent_need = SpaceNeed::kInPlaceChange;
  }
  HeldLink held{.intent = {.commit_key = request.destination_key}};
  bool has_late_label = false;
  const auto add_intent = [&](Proposal& proposal, const Entry& entry) -> Result<> {
    if (!entry.link) return MakeError(ENOENT);
    // An rmdir of the directory could not fence an intent whose commit key is inside it.
    if (entry.link->file_id == GetFileId(request.destination_key)) return MakeError(EINVAL);
    RETURN_IF_ERROR(CheckPermission(request.credentials, *request.source_directory, kDirectoryChangeMask));
    has_late_label = entry.creation && MayHaveLateLabel(request, entry.link->file_id, *entry.creation);
    if (has_late_label) return MakeError(ECANCELED);
    if (request.IsMove(*entry.link) && !request.queue_lock) return MakeError(kNeedsQueueLock);
    if (intent_need != SpaceNeed::kNone) RETURN_IF_ERROR(proposal.RequireSpace(intent_need));
    held.link = *entry.link;
    held.is_new_file = entry.creation && session.local_creations.contains(held.link.file_id);
    held.intent.id = session.proposer.MakeOperationId();
    ModifyEntry(proposal);
    proposal.Modify().intent = held.intent;
    return {};
  };
  const EntryUpdateOptions options{.condition = NameCondition::kPresent};
  Result<> result = co_await UpdateEntry(session, request.source_key, options, add_intent);
  if (HasErrorCode(result, kNeedsQueueLock)) {
    request.queue_lock = co_await WaitInOperationQueue(session, MakeMoveLockKey());
    result = co_await UpdateEntry(session, request.source_key, options, add_intent);
  }
  if (has_late_label && HasErrorCode(result, ECANCELED)) {
    request.has_settled_creation = true;
    CO_RETURN_IF_ERROR(MarkNotApplied(co_await SettleKey(session, request.source_key)));
  }
  CO_RETURN_IF_ERROR(MarkNotApplied(result));
  co_return held;
}

Task<Result<>> ReadDirectories(RenameRequest& request) {
  request.start_time = request.session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(request.source_directory,
                      co_await OpenParent(request.session, request.credentials, request.source));
  CO_ASSIGN_OR_RETURN(request.destination_directory,
                      co_await OpenParent(request.session, request.credentials, request.destination));
  co_return {};
}

Task<Result<>> AttemptRename(RenameRequest& request) {
  Session& session = request.session;
  if (request.is_retry && IsDirectoryReadOutdated(session, request.start_time))
    CO_RETURN_IF_ERROR(co_await ReadDirectories(request));
  if (request.ancestors.NeedsSearch()) {
    request.queue_lock.reset();
    CO_RETURN_IF_ERROR(co_await request.ancestors.SearchAncestors());
  }
  if (request.queue_lock && !request.queue_lock->IsHeld()) co_await request.queue_lock->Acquire();
  // An intent whose commit key is unreachable would make the source unreadable too.
  CO_RETURN_IF_ERROR(co_await session.cluster.WaitForQuorum(request.destination_key));
  session.proposer.StartPrepare(request.destination_key);
  CO_ASSIGN_OR_RETURN(HeldLink held, co_await HoldSourceLink(request));
  auto& [link, intent, is_new_file] = held;
  const bool is_retry = std::exchange(request.is_retry, true);
  const bool needs_protection = is_retry || link.IsDirectory();
  const auto protection = needs_protection ? ProtectIntent(session, intent) : nullptr;
  if (link.IsDirectory()) link.id = intent.id;
  // The change time of a file that was created a moment ago is current enough to save an update of its inode.
  const FileId renamed_file_id = is_new_file && !link.IsDirectory() ? 0 : link.file_id;
  EntryChange change{
      .key = request.destination_key,
      .directory = request.destination_directory,
      .link = link,
      .mode = request.mode,
      .space_need = request.GetSpaceNeed(),
      .is_directory = link.IsDirectory(),
      .receipt = {.id = intent.id, .intent_keys = {request.source_key}, .renamed_file_id = renamed_file_id},
      .label_reads = LabelReads{request.start_time, request.GetSource(), request.GetDestination()}};
  // A further read would make the servers fence every attempt of a slow client. They do fence a paused one.
  if (!is_retry) change.read_time = request.start_time;
  if (const Result<> result = co_await PrepareCommit(request, intent, link, change); !result) {
    co_await WithdrawIntents(session, change.receipt.intent_keys, intent.id);
    co_return result;
  }
  co_return co_await CommitEntry(session, request.credentials, std::move(change));
}

}  // namespace

Task<Result<>> Rename(Session& session, const Credentials& credentials, const Location& source,
                      const Location& destination, RenameMode mode, AncestorHints get_hints) {
  RenameRequest request{.session = session,
                        .credentials = credentials,
                        .source = source,
                        .destination = destination,
                        .mode = mode,
                        .ancestors = {session, destination.directory_id, std::move(get_hints)}};
  CO_RETURN_IF_ERROR(co_await ReadDirectories(request));
  if (IsDotName(source.name) || IsDotName(destination.name))
    co_return MakeError(EINVAL, "'.' and '..' cannot be renamed");
  request.source_key = MakeEntryKey(source.directory_id, source.name);
  request.destination_key = MakeEntryKey(destination.directory_id, destination.name);
  if (request.source_key == request.destination_key) {
    CO_RETURN_IF_ERROR(co_await LookUpEntry(session, credentials, source));
    if (mode == RenameMode::kNoReplace) co_return MakeError(EEXIST);
    // A kernel sends this rename if its two lookups have returned different nodes.
    co_return CheckKernelTarget(credentials, 0);
  }
  UpdateLimiter::Permit permit(session.update_limiter, request.destination_key);
  CO_RETURN_IF_ERROR(co_await permit.Acquire(kMaxConcurrentLinks));
  const auto turn = co_await session.commit_order.WaitForTurn(credentials, *request.destination_directory,
                                                              request.destination_key);
  co_return co_await RetryWhile(session.cluster, ECANCELED, [&] { return AttemptRename(request); });
}

}  // namespace mendfs
