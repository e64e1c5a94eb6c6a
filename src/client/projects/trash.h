// Keeps what a removal takes away. Before the removal commits, the file gets a further link, in its project's
// trash directory. A directory gets a record there instead. See journal/projects-trash.md.
#pragma once

#include "client/inodes.h"

namespace mendfs {

// A name that is about to lose `link`.
struct PendingRemoval {
  Key entry_key;
  InodePointer directory;
  Link link;
  bool is_replacement = false;
};

// False only if the removal of a file from `directory` certainly keeps nothing.
bool MayNeedTrash(Session& session, const Inode& directory, bool is_replacement);

// True if only the trash keeps the file from having been deleted, unless a client has it open.
bool IsKeptOnlyByTrash(Session& session, const Inode& inode);

// Does nothing where the trash is off, or a set is too full for it. A failure means that the removal must not
// commit. REQUIRES: a directory is closed.
Task<Result<>> AddToTrash(Session& session, const Credentials& credentials, PendingRemoval pending);

}  // namespace mendfs
