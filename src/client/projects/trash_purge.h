// Deletes the items of the trash for good, once they have expired or their set needs the space.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "client/projects/registry.h"

namespace mendfs {

// Deletes the items that had expired at the end of `uptime`, by settings that it reads after that, and again
// after each Timing::lease_duration. Returns the uptime after which the oldest remaining item expires, at the
// earliest.
Task<Result<std::optional<Duration>>> PurgeExpiredTrash(Session& session, RegisteredProject project,
                                                        KeeperState uptime);

using BytesBySet = std::map<size_t, uint64_t>;
// Lowers the bytes that each set still needs, or fails to end the purge.
using SpaceCheck = std::function<Task<Result<>>(BytesBySet& needed_bytes_by_set)>;

struct SpacePurge {
  BytesBySet needed_bytes_by_set;  // Has no set that needs nothing.
  uint64_t purged_file_count = 0;
};

// Deletes the oldest files whose data is on the sets of `purge`, until it has freed their bytes. Each
// deletion starts within Timing::lease_duration of a call of `check_space`.
Task<Result<>> PurgeTrashForSpace(Session& session, std::span<const FileId> trash_directory_ids,
                                  SpacePurge& purge, SpaceCheck check_space);

}  // namespace mendfs
