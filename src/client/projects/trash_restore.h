// Returns the items of the trash to their paths. It never replaces a name, and a further run finishes one
// that was interrupted.
#pragma once

#include <functional>

#include "client/projects/trash_search.h"

namespace mendfs {

struct RestoreOptions {
  // Restores the searched path under this name instead, and creates every directory below it.
  std::optional<Location> destination;
  bool restores_all = false;  // Also what FindIntendedRemovals finds.
  // All are optional.
  std::function<void(const std::string& path)> report_omission;
  std::function<void()> count_file;
  std::function<void(const std::string& path, const Error& error)> report_failure;
};

struct RestoreCounts {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t superseded_count = 0;  // Files that stay in the trash, because another file has their name.
  uint64_t failure_count = 0;     // Items that stay there for any other reason.
  uint64_t omitted_count = 0;     // Paths whose items stay there, because they were removed on purpose.
};

// Of several items with one path, the newest is restored. The caller needs the permissions to remove the item
// from its former directory, and to create it in the new one. An outage ends the call with its error.
Task<Result<RestoreCounts>> RestoreTrash(Session& session, const Credentials& credentials,
                                         const TrashSearch& search, RestoreOptions options);

}  // namespace mendfs
