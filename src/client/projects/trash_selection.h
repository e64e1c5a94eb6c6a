// Tells an accident from the removals that programs and users have made on purpose. A journal or a lock file
// that returns can undo a commit, or block its program. See journal/bugs/restore-revives-removed-files.md.
#pragma once

#include <vector>

#include "client/projects/trash_search.h"

namespace mendfs {

// Returns for each match whether it was removed on purpose. A file at the searched path never counts as that.
Task<Result<std::vector<bool>>> FindIntendedRemovals(Session& session, const TrashSearch& search);

}  // namespace mendfs
