// Gives an existing inode a new name: an intent on the inode, and then the commit on the entry.
#pragma once

#include <optional>

#include "client/transaction/commit.h"

namespace mendfs {

struct LinkRequest {
  FileId file_id = 0;
  Key entry_key;
  InodePointer directory;
  RenameMode mode = RenameMode::kNoReplace;
  bool is_first_link = false;  // The file is an orphan that has never had a name.
};

// Adds a pending link to the inode in `proposal`, and returns it.
Link AnnounceLink(Session& session, Proposal& proposal, const LinkRequest& request);

// `announced_link` saves a round if the caller's latest update of the inode has announced it.
Task<Result<>> LinkFile(Session& session, const Credentials& credentials, const LinkRequest& request,
                        std::optional<Link> announced_link = {});

}  // namespace mendfs
