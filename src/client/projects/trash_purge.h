// Deletes the items of the trash for good, once they have expired or their set needs the space.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "client/projects/registry.h"

namespace mendfs {

// Deletes the items that are older than `trash_seconds`, or without it than the setting at their removal.
// Returns the time after which the oldest remaining one expires, at the earliest.
Task<Result<std::optional<Duration>>> PurgeExpiredTrash(Session& session, FileId trash_directory_id,
                                                        std::optional<uint64_t> trash_seconds);

// Deletes the oldest files whose data is on the given sets, until it has freed their bytes. Returns their
// number.
Task<Result<uint64_t>> PurgeTrashForSpace(Session& session, std::span<const FileId> trash_directory_ids,
                                          std::map<size_t, uint64_t> needed_bytes_by_set);

}  // namespace mendfs
