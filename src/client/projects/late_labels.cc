#include "client/projects/late_labels.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/projects/labeling.h"
#include "client/transaction/settle.h"

namespace mendfs {
namespace {

Task<Result<bool>> HaveLabelsChanged(Session& session, const LabelReads& reads) {
  if (reads.source.project_id != reads.destination.project_id) co_return true;
  for (const LabeledDirectory& directory : {reads.source, reads.destination}) {
    const Result<InodePointer> inode = co_await ReadInode(session, directory.directory_id);
    if (HasErrorCode(inode, ESTALE)) co_return true;
    CO_RETURN_IF_ERROR(inode);
    if ((*inode)->project_id != directory.project_id) co_return true;
    if (reads.source.directory_id == reads.destination.directory_id) break;
  }
  co_return false;
}

Task<> CheckLabelOfSlowCall(Session& session, Key entry_key, LabelReads reads) {
  while (true) {
    const Result<bool> have_changed = co_await HaveLabelsChanged(session, reads);
    if (have_changed == false) break;
    if (have_changed.has_value()) {
      CountBranch("slow call finds other labels");
      if (co_await SettleKey(session, entry_key)) break;
    }
    co_await session.scheduler.Sleep(session.cluster.timing.operation_timeout);
  }
  auto& checks = session.projects->label_checks;
  if (--checks[entry_key].count == 0) checks.erase(entry_key);
}

// Returns null if the file has been deleted.
Task<Result<InodePointer>> ReadInodeIfPresent(Session& session, FileId file_id, ReadOptions options) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session.reader.Read(MakeInodeKey(file_id), options));
  const Inode* inode = snapshot->value.FindInode();
  co_return inode != nullptr ? InodePointer(snapshot, inode) : nullptr;
}

// Repeats if the project of the directory has changed meanwhile, because its walk may have come first.
Task<Result<>> LabelLikeDirectory(Session& session, FileId directory_id, FileId file_id, const Inode& inode) {
  CountBranch("late name is labeled");
  for (std::optional<FileId> labeled_id;;) {
    CO_ASSIGN_OR_RETURN(const FileId project_id, co_await FindEnclosingProject(session, directory_id));
    // Another name of the file may be inside the project.
    if (project_id == labeled_id || (project_id == 0 && inode.CountNames() > 1)) co_return {};
    CO_RETURN_IF_ERROR(co_await (S_ISDIR(inode.mode) ? LabelTree(session, file_id, project_id)
                                                     : LabelFile(session, file_id, project_id)));
    labeled_id = project_id;
  }
}

// The file has got a name in `directory_id` at `change_clock`. A directory may have moved on since.
Task<Result<>> CheckLabel(Session& session, FileId directory_id, FileId file_id, Clock change_clock) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInodeIfPresent(session, file_id, {}));
  if (inode == nullptr || inode->CountNames() == 0 || IsProjectRoot(file_id, *inode)) co_return {};
  const bool is_directory = S_ISDIR(inode->mode);
  if (is_directory) directory_id = inode->parent_id;
  CO_ASSIGN_OR_RETURN(const InodePointer directory,
                      co_await ReadInodeIfPresent(session, directory_id, {.is_cacheable = true}));
  // The walk of a tree labels its top first, and may have been interrupted.
  const bool may_be_incomplete = is_directory && inode->project_clock > change_clock;
  if (directory == nullptr || (inode->project_id == directory->project_id && !may_be_incomplete))
    co_return {};
  const Result<> result = co_await LabelLikeDirectory(session, directory_id, file_id, *inode);
  co_return HasErrorCode(result, ESTALE) ? Result<>() : result;
}

// The trash and the registry that contains it do not have the labels of their directories.
bool HasLabelOfDirectory(const Key& entry_key, const Entry& entry) {
  return entry.link && entry.link->removal.empty() &&
         (GetFileId(entry_key) != kRootId || GetName(entry_key) != kRegistryName);
}

bool IsReceiptOfLink(const Entry& entry, const Receipt& receipt) {
  return entry.link && !entry.creation && receipt.id == entry.receipts.back().id;
}

}  // namespace

bool IsSlowCall(Session& session, TimePoint start_time) {
  return session.scheduler.GetTime() - start_time >= GetProjectDelay(session.cluster.timing) &&
         IsEnabled(SafetyRule::kSlowCallChecksProject);
}

void CheckLabelIfSlow(Session& session, const Key& entry_key, const LabelReads& reads) {
  // With different labels, the file may have left a tree that is being labeled.
  if (!IsSlowCall(session, reads.start_time) && reads.source.project_id == reads.destination.project_id)
    return;
  RunningLabelChecks& checks = session.projects->label_checks[entry_key];
  checks = {checks.count + 1, session.scheduler.GetTime()};
  // The task is no part of the call, whose timeouts and interrupts would apply to it.
  const TraceId trace_id = session.scheduler.GetTraceId();
  session.scheduler.SetTraceId(kNoTrace);
  session.background_tasks.Spawn(CheckLabelOfSlowCall(session, entry_key, reads));
  session.scheduler.SetTraceId(trace_id);
}

bool IsLabelCheckRunning(const Session& session, const Key& entry_key, TimePoint min_start_time) {
  const auto checks = session.projects->label_checks.find(entry_key);
  return checks != session.projects->label_checks.end() &&
         checks->second.latest_start_time >= min_start_time &&
         IsEnabled(SafetyRule::kLabelCheckPrecedesSettling);
}

Task<bool> WaitForLabelChecks(Session& session, const Key& entry_key) {
  const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.operation_timeout;
  while (IsLabelCheckRunning(session, entry_key)) {
    if (session.scheduler.GetTime() >= deadline) co_return false;
    co_await session.scheduler.Sleep(session.cluster.timing.client_settle_delay);
  }
  co_return true;
}

bool NeedsLabelCheck(const Entry& entry, const Receipt& receipt) {
  return receipt.move_sequence != 0 || IsReceiptOfLink(entry, receipt);
}

Task<Result<>> CheckLabelOfReceipt(Session& session, const Key& entry_key, const Entry& entry,
                                   const Receipt& receipt) {
  const bool is_move = receipt.move_sequence != 0;
  if (!IsEnabled(SafetyRule::kSlowCallChecksProject) || (!is_move && !HasLabelOfDirectory(entry_key, entry)))
    co_return {};
  const FileId directory_id = GetFileId(entry_key);
  const auto is_in_other_directory = [&](const Key& key) {
    return GetKind(key) == KeyKind::kEntry && GetFileId(key) != directory_id;
  };
  // A new file has had no name in another directory, so a publish outside projects needs no read of its
  // inode.
  if (receipt.renamed_file_id == 0 && std::ranges::none_of(receipt.intent_keys, is_in_other_directory)) {
    CO_ASSIGN_OR_RETURN(const InodePointer directory,
                        co_await ReadInodeIfPresent(session, directory_id, {.is_cacheable = true}));
    if (directory == nullptr || directory->project_id == 0) co_return {};
  }
  co_return co_await CheckLabel(session, directory_id,
                                is_move ? receipt.renamed_file_id : entry.link->file_id, receipt.id.clock);
}

Task<Result<>> CheckLabelOfCreation(Session& session, const Key& entry_key, const Entry& entry) {
  if (!IsEnabled(SafetyRule::kSlowCallChecksProject) || !HasLabelOfDirectory(entry_key, entry)) co_return {};
  const FileId directory_id = GetFileId(entry_key);
  CO_ASSIGN_OR_RETURN(const InodePointer directory,
                      co_await ReadInodeIfPresent(session, directory_id, {.is_cacheable = true}));
  if (directory == nullptr || directory->project_id == entry.creation->inode.project_id) co_return {};
  co_return co_await CheckLabel(session, directory_id, entry.link->file_id, entry.link->id.clock);
}

}  // namespace mendfs
