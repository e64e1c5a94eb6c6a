// The commit point that rename, link, publish, unlink and rmdir share: one accept on an entry that replaces
// its link and adds a receipt.
#pragma once

#include <optional>

#include "client/projects/late_labels.h"
#include "client/transaction/entries.h"

namespace mendfs {

struct EntryChange {
  Key key;
  InodePointer directory;
  std::optional<Link> link;  // Empty to remove the name.
  RenameMode mode = RenameMode::kReplace;
  SpaceNeed space_need = SpaceNeed::kNewName;  // If `link` displaces nothing.
  bool is_directory = false;                   // What a displaced link must be.
  // Every client sees the new link count of an unlinked file when the call succeeds, which therefore needs a
  // quorum of the file's set. That always holds for a file that `link` displaces.
  bool settles_link_count = false;
  // Reported instead of committing, once it is certain that the caller's intents still stood.
  int error_code = 0;
  Receipt receipt;                        // The id, and the caller's part of the remaining work.
  std::optional<LabelReads> label_reads;  // If the file of `link` belongs to the project of `directory`.
  // Precedes the read of `directory`. Without it, the commit does not read the directories again.
  std::optional<TimePoint> read_time;
  std::function<bool()> precondition;  // Optional. See UnlinkIf.
};

// Commits the change and arranges its settling. If it certainly did not commit, withdraws the intents of the
// receipt. Fails with ECANCELED if another client fenced the id; the caller starts again with a new one.
// The caller has waited for its turn in Session::commit_order.
Task<Result<>> CommitEntry(Session& session, const Credentials& credentials, EntryChange change);

// Fails with EPERM if the sticky bit of `directory` protects the file from the caller.
Task<Result<>> CheckStickyBit(Session& session, const Credentials& credentials, const Inode& directory,
                              FileId file_id);

// Fails with kIsDisplacementRefused. See KernelCaller::AllowsDisplacement.
Result<> CheckKernelTarget(const Credentials& credentials, FileId displaced_id);

}  // namespace mendfs
