// Gives an existing inode a new name: an intent on the inode, and then the commit on the entry.
#pragma once

#include <optional>
#include <string>

#include "client/transaction/commit.h"

namespace mendfs {

struct LinkRequest {
  FileId file_id = 0;
  Key entry_key;
  InodePointer directory;
  TimePoint read_time;  // Precedes the read of `directory`. Unused for a link in the trash.
  RenameMode mode = RenameMode::kNoReplace;
  bool is_first_link = false;  // The file is an orphan that has never had a name.
  bool is_restore = false;     // The file may have links only in the trash.
  std::string removal;         // For a link in the trash. See Link::removal.
  // If set, a file in another project than `directory` fails with EXDEV, and this gets its project.
  FileId* refused_project_id = nullptr;
};

// Adds a pending link to the inode in `proposal`, and returns it.
Link AnnounceLink(Session& session, Proposal& proposal, const LinkRequest& request);

// A link into or out of the trash fails with ESTALE if the file has no links.
// `announced_link` saves a round if the caller's latest update of the inode has announced it.
Task<Result<>> LinkFile(Session& session, const Credentials& credentials, const LinkRequest& request,
                        std::optional<Link> announced_link = {});

}  // namespace mendfs
