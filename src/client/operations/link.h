// Gives an existing inode a new name: an intent on the inode, and then the commit on the entry.
#pragma once

#include <optional>
#include <string>

#include "client/transaction/commit.h"
#include "protocol/projects.h"

namespace mendfs {

struct LinkRequest {
  FileId file_id = 0;
  Key entry_key;
  InodePointer directory;
  TimePoint read_time;  // Precedes the read of `directory`. Unused for a link in the trash.
  RenameMode mode = RenameMode::kNoReplace;
  bool is_first_link = false;        // The file is an orphan that has never had a name.
  bool is_restore = false;           // The file may have links only in the trash.
  const Removal* removal = nullptr;  // For a link in the trash.
  Clock pinned_clock = 0;  // With Removal::is_pin: fails with EALREADY if a TrashPin covers this clock.
  // If set, a file in another project than `directory` fails with EXDEV, and this gets its project.
  FileId* refused_project_id = nullptr;
};

// Adds a pending link to the inode in `proposal`, and returns it.
Link AnnounceLink(Session& session, Proposal& proposal, const LinkRequest& request);

// A link into or out of the trash fails with ESTALE if the file has no links. One into the trash fails with
// EMLINK if the file has so many there that further items should share a TrashPin.
// `announced_link` saves a round if the caller's latest update of the inode has announced it.
Task<Result<>> LinkFile(Session& session, const Credentials& credentials, const LinkRequest& request,
                        std::optional<Link> announced_link = {});

// LinkFile, but fails with EXDEV if the file has a name in another project than the directory.
Task<Result<>> LinkWithinProject(Session& session, const Credentials& credentials, LinkRequest request);

}  // namespace mendfs
