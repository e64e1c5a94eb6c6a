// Tells an accident from the removals that programs and users have made on purpose. A journal or a lock file
// that returns can undo a commit, or block its program. See journal/bugs/restore-revives-removed-files.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "client/projects/trash_search.h"

namespace mendfs {

struct RemovalVerdicts {
  std::vector<bool> is_intended;  // By match.
  // By the index of a journal's match, that of its database. It may return only if that has.
  absl::flat_hash_map<size_t, size_t> database_indexes;
};

// A file at the searched path never counts as removed on purpose. `is_in_place` is false for a restore
// elsewhere.
Task<Result<RemovalVerdicts>> FindIntendedRemovals(Session& session, const TrashSearch& search,
                                                   bool is_in_place);

}  // namespace mendfs
