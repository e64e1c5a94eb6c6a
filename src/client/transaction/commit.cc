#include "client/transaction/commit.h"

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/late_timestamps.h"
#include "client/locks/guarded_change.h"
#include "client/permissions.h"
#include "client/projects/trash.h"
#include "client/transaction/close_directory.h"
#include "client/transaction/directory_snapshot.h"
#include "client/transaction/displaced_file.h"
#include "client/transaction/entry_update.h"
#include "client/transaction/settle.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

class Commit {
 public:
  Commit(Session& session, const Credentials& credentials, EntryChange change)
      : session_(session), credentials_(credentials), change_(std::move(change)) {}

  Task<Result<>> Run() {
    Receipt& receipt = change_.receipt;
    Result<> result =
        co_await RetryWhile(session_.cluster, kNeedsDisplacementCheck, [this] { return Attempt(); });
    reservation_.reset();
    if (HasErrorCode(result, EIO) && !receipt.intent_keys.empty()) {
      if (const Result<bool> is_committed = co_await FindOutcome()) {
        CountBranch("outcome of a commit found on its intent key");
        session_.shard_cache.AssumeObserved(change_.key);
        result = *is_committed ? co_await RestampIfHidden(session_, change_.key, receipt.id.clock)
                               : MakeError(ECANCELED);
      }
    }
    if (!result) {
      if (result.error().code == EIO) {
        if (change_.link && !receipt.intent_keys.empty() &&
            GetKind(receipt.intent_keys.front()) == KeyKind::kEntry)
          session_.recent_names.undecided_intent_ids.insert(receipt.id);
        co_return result;
      }
      closed_guard_keys_.insert(closed_guard_keys_.end(), receipt.intent_keys.begin(),
                                receipt.intent_keys.end());
      co_await WithdrawIntents(session_, closed_guard_keys_, receipt.id);
      co_return result.error().code == kIsSameFile ? Result<>() : result;
    }
    if (change_.label_reads) CheckLabelIfSlow(session_, change_.key, *change_.label_reads);
    for (const Key& key : receipt.intent_keys) {
      if (GetKind(key) == KeyKind::kEntry && StampsSource(key, change_.key))
        CO_RETURN_IF_ERROR(co_await RecordSourceRemoval(session_, key, change_.key, receipt));
    }
    if (change_.is_directory) {
      // The parent id of a directory follows before the call returns. Servers cover a failure.
      Result<> settled = co_await ApplyReceipts(session_, change_.key, {&receipt, 1});
      if (settled && !IsLabelCheckRunning(session_, change_.key))
        settled = co_await DropReceipts(session_, change_.key, {&receipt, 1});
      if (!settled && receipt.move_sequence != 0) {
        co_return MakeError(EIO, "the directory has moved, and its '..' may not have: {}",
                            settled.error().message);
      }
      co_return {};
    }
    session_.file_locks.RecordRemovedLink(receipt);
    const std::optional<Link> displaced = receipt.displaced_link;
    if (displaced && !change_.link) co_await session_.open_files.ConfirmReportIfOpen(displaced->file_id);
    if (displaced && ExposesUnlink(*displaced))
      result = co_await displaced_file_.ExposeUnlink(change_.key, receipt);
    session_.settle_queue.AddReceipt(change_.key, std::move(receipt));
    co_return result;
  }

 private:
  // Whether every client must see the link count without `displaced` when the call returns. The next holder
  // of a lock on the file may check it.
  bool ExposesUnlink(const Link& displaced) const {
    return !displaced.IsDirectory() && (change_.link || change_.settles_link_count ||
                                        session_.file_locks.WasSeenLocked(displaced.file_id));
  }

  // For an unlink, an announcement saves two rounds and adds three requests. That suits a series of removals
  // in one directory, unless the servers are short of capacity. See journal/small-files.md.
  bool GainsFromAnnouncement(const Link& displaced) const {
    const SettleQueue& queue = session_.settle_queue;
    const auto is_catching_up = [&](size_t index) {
      return GetSetOfFile(displaced).GetChannel(index).IsCatchingUp();
    };
    return queue.Affects(GetFileId(change_.key)) && !queue.Affects(displaced.file_id) &&
           session_.cluster.peak_delay.Get() == Duration() &&
           std::ranges::none_of(ReplicaOrder{0, 1, 2}, is_catching_up);
  }

  ReplicaSet& GetSetOfFile(const Link& link) const {
    return session_.cluster.GetSetOfKey(MakeInodeKey(link.file_id));
  }

  // Returns whether the change has committed, if the commit key has discarded its author.
  Task<Result<bool>> FindOutcome() {
    const Key& key = change_.receipt.intent_keys.front();
    const Intent intent{change_.receipt.id, change_.key};
    CO_ASSIGN_OR_RETURN(const SnapshotPointer commit,
                        co_await session_.reader.Read(change_.key, {.is_optional = true}));
    if (commit->value.horizon < intent.id.clock) co_return MakeError(EIO);
    CO_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt, co_await FenceIntent(session_, intent));
    if (receipt) co_return true;
    // A receipt stays until its intents are erased.
    CO_ASSIGN_OR_RETURN(const SnapshotPointer source, co_await session_.reader.Read(key));
    if (source->value.intent && source->value.intent->id == intent.id) co_return false;
    if (source->value.erased_intent_id != intent.id) co_return MakeError(EIO);
    co_return source->value.is_erased_intent_committed;
  }

  Task<Result<>> Attempt() {
    EntryUpdateOptions options{.uses_max_receipt_limit = checked_link_id_.has_value()};
    if (std::exchange(reservation_, nullptr)) options.mode = UpdateMode::kReserved;
    if (!change_.receipt.intent_keys.empty() || !closed_guard_keys_.empty())
      options.own_id = change_.receipt.id;
    if (!change_.link) options.condition = NameCondition::kPresent;
    const Result<> result = co_await UpdateEntry(
        session_, change_.key, options,
        [this](Proposal& proposal, const Entry& entry) { return Mutate(proposal, entry); });
    if (std::exchange(needs_directories_, false) && HasErrorCode(result, kNeedsDisplacementCheck)) {
      CO_RETURN_IF_ERROR(co_await ReadDirectoriesAgain());
      co_return result;
    }
    const std::optional<Link>& displaced = change_.receipt.displaced_link;
    if (!HasErrorCode(result, kNeedsDisplacementCheck) || !displaced) co_return result;
    if (!closed_guard_keys_.empty()) co_return MakeError(ECANCELED);
    checked_link_id_ = displaced->id;
    check_result_ = co_await CheckDisplacement(*displaced);
    // These two describe the displaced file, so they count only if the entry still links to it.
    const bool needs_entry =
        check_result_ || HasErrorCode(check_result_, EPERM) || HasErrorCode(check_result_, ENOTEMPTY);
    co_return needs_entry ? result : check_result_;
  }

  // The mutator checks the permissions of the destination.
  Task<Result<>> ReadDirectoriesAgain() {
    CountBranch("commit reads its directories again");
    ++reread_count_;
    change_.read_time = session_.scheduler.GetTime();
    const FileId directory_id = GetFileId(change_.key);
    const Result<InodePointer> directory = MarkNotApplied(co_await ReadInode(session_, directory_id));
    if (HasErrorCode(directory, ESTALE)) co_return MakeError(ENOENT, "the directory has been removed");
    CO_RETURN_IF_ERROR(directory);
    const Inode& previous = *change_.directory;
    if (closed_guard_keys_.empty() && ((*directory)->project_id != previous.project_id ||
                                       GetPermissions(**directory) != GetPermissions(previous)))
      checked_link_id_.reset();
    change_.directory = *directory;
    if (!change_.label_reads || change_.label_reads->source.directory_id == directory_id) co_return {};
    const Result<InodePointer> source =
        MarkNotApplied(co_await ReadInode(session_, change_.label_reads->source.directory_id));
    if (HasErrorCode(source, ESTALE)) co_return MakeError(ECANCELED);
    CO_RETURN_IF_ERROR(source);
    co_return CheckPermission(credentials_, **source, kDirectoryChangeMask);
  }

  Task<Result<>> CheckDisplacement(Link link) {
    // Other clients may still reach that set, and would see the old link count.
    if (ExposesUnlink(link))
      CO_RETURN_IF_ERROR(co_await session_.cluster.WaitForQuorum(MakeInodeKey(link.file_id)));
    CO_RETURN_IF_ERROR(co_await CheckStickyBit(session_, credentials_, *change_.directory, link.file_id));
    if (link.IsDirectory()) CO_RETURN_IF_ERROR(co_await CloseDisplacedDirectory(link));
    const PendingRemoval removal{change_.key, change_.directory, link, change_.link.has_value()};
    co_return co_await AddToTrash(session_, credentials_, removal);
  }

  Task<Result<>> CloseDisplacedDirectory(Link link) {
    const Intent intent{change_.receipt.id, change_.key, link.id};
    // The caller is responsible for intents of its own.
    if (change_.receipt.intent_keys.empty() && !protection_) protection_ = ProtectIntent(session_, intent);
    CO_RETURN_IF_ERROR(co_await CloseDirectory(session_, link.file_id, intent));
    closed_guard_keys_ = MakeGuardKeys(link.file_id);
    co_return {};
  }

  Result<> CheckDisplacedLink(const Link& link) const {
    if (change_.link && change_.link->file_id == link.file_id) return MakeError(kIsSameFile);
    RETURN_IF_ERROR(CheckPermission(credentials_, *change_.directory, kDirectoryChangeMask));
    if (link.IsDirectory() != change_.is_directory) return MakeError(link.IsDirectory() ? EISDIR : ENOTDIR);
    if (checked_link_id_ == link.id) return check_result_;
    const bool needs_check = link.IsDirectory() || IsRemovalRestricted(credentials_, *change_.directory) ||
                             (!GetSetOfFile(link).HasQuorum() && ExposesUnlink(link)) ||
                             (MayNeedTrash(session_, *change_.directory, change_.link.has_value()) &&
                              (!checked_link_id_ || IsEnabled(SafetyRule::kTrashChecksLink)));
    return MakeResult(needs_check ? kNeedsDisplacementCheck : 0);
  }

  // In a race, another operation would replace the file while this one reads its owner.
  void ReserveKey(Proposal& proposal, const Link& displaced) {
    // Closing a directory takes many rounds, and a read without a quorum takes until its timeout.
    if (displaced.IsDirectory() || !GetSetOfFile(displaced).HasQuorum()) return;
    // The trash may have to fence the intent of a file lock, on this key.
    if (credentials_.lock_intent_clock && change_.directory->project_id != 0) return;
    reservation_ = std::make_shared<CompletionSignal>(session_.scheduler);
    proposal.ReserveKey(reservation_);
  }

  Result<> Mutate(Proposal& proposal, const Entry& entry) {
    Receipt& receipt = change_.receipt;
    if (proposal.IsDirectoryRemoved()) return MakeError(ENOENT, "the directory has been removed");
    if (proposal.GetValue().fence >= receipt.id.clock && IsEnabled(SafetyRule::kCommitChecksFence)) {
      CountBranch("commit was fenced");
      return MakeError(ECANCELED);
    }
    RETURN_IF_ERROR(CheckLockIntent(credentials_, proposal));
    if (entry.link && change_.mode == RenameMode::kNoReplace) return MakeError(EEXIST);
    RETURN_IF_ERROR(MakeResult(change_.error_code));
    if (change_.precondition && !change_.precondition()) return MakeError(EAGAIN);
    needs_directories_ = change_.read_time && reread_count_ < kMaxDirectoryRereadCount &&
                         IsDirectoryReadOutdated(session_, *change_.read_time);
    if (needs_directories_) {
      // In a race, the operation keeps its turn.
      if (session_.cluster.GetSetOfKey(MakeInodeKey(GetFileId(change_.key))).HasQuorum()) {
        reservation_ = std::make_shared<CompletionSignal>(session_.scheduler);
        proposal.ReserveKey(reservation_);
      }
      return MakeError(kNeedsDisplacementCheck);
    }
    receipt.displaced_link = entry.link;
    if (entry.link) {
      receipt.displaced_link->removal.clear();
      const Result<> result = CheckDisplacedLink(*entry.link);
      if (HasErrorCode(result, kNeedsDisplacementCheck)) ReserveKey(proposal, *entry.link);
      if (result || HasErrorCode(result, kIsSameFile))
        RETURN_IF_ERROR(CheckKernelTarget(credentials_, entry.link->file_id));
      RETURN_IF_ERROR(result);
      if (ExposesUnlink(*entry.link) && (change_.link || GainsFromAnnouncement(*entry.link)))
        displaced_file_.AnnounceUnlink(change_.key, receipt.id, *entry.link);
    } else if (!change_.link) {
      return MakeError(ENOENT);
    } else if (!closed_guard_keys_.empty()) {
      return MakeError(ECANCELED);
    } else {
      RETURN_IF_ERROR(CheckPermission(credentials_, *change_.directory, kDirectoryChangeMask));
      RETURN_IF_ERROR(CheckKernelTarget(credentials_, 0));
      RETURN_IF_ERROR(proposal.RequireSpace(change_.space_need));
    }
    if (change_.link && !change_.is_directory && session_.proposer.IsContended(change_.key))
      PrepareDisplacement(session_, change_.link->file_id);
    Entry& changed = ChangeName(session_, proposal);
    receipt.time = changed.change_time;
    changed.link = change_.link;
    changed.receipts.push_back(receipt);
    return {};
  }

  Session& session_;
  const Credentials& credentials_;
  EntryChange change_;
  bool needs_directories_ = false;
  int reread_count_ = 0;
  std::optional<OperationId> checked_link_id_;
  Result<> check_result_;
  std::shared_ptr<CompletionSignal> reservation_;
  std::vector<Key> closed_guard_keys_;
  std::unique_ptr<FifoLock> protection_;
  DisplacedFile displaced_file_{session_};
};

}  // namespace

Task<Result<>> CommitEntry(Session& session, const Credentials& credentials, EntryChange change) {
  co_return co_await Commit(session, credentials, std::move(change)).Run();
}

Result<> CheckKernelTarget(const Credentials& credentials, FileId displaced_id) {
  const bool is_allowed =
      credentials.caller == nullptr || credentials.caller->AllowsDisplacement(displaced_id);
  return MakeResult(is_allowed ? 0 : kIsDisplacementRefused);
}

Task<Result<>> CheckStickyBit(Session& session, const Credentials& credentials, const Inode& directory,
                              FileId file_id) {
  if (!IsRemovalRestricted(credentials, directory)) co_return {};
  const Result<InodePointer> file = co_await ReadInode(session, file_id);
  if (!file) co_return file.error().code == ESTALE ? MakeError(ECANCELED) : tl::unexpected(file.error());
  const bool is_allowed = credentials.user_id == (*file)->user_id ||
                          HasCapability(credentials, Capability::kFowner, GetPermissions(**file)) ||
                          (credentials.caller != nullptr && credentials.caller->ReliesOnEntryCheck(file_id));
  co_return MakeResult(is_allowed ? 0 : EPERM);
}

}  // namespace mendfs
