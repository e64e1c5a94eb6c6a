// An operator's replacements of a member: by a new machine, or by a spare.
#pragma once

#include <optional>
#include <string>

#include "tools/admin/heal_summary.h"

namespace mendfs {

// Lets the peers that wait for the member's silent server vote without it, and returns once they do. A write
// that only this server shares with a disk that has lost it is then missing. Returns false if no peer waits.
Task<Result<bool>> EndWaitForServer(Session& session, const HealSummary& summary, size_t member_index);

// Fails with EBUSY, and names the cause, if a peer of the member does not vote or its old machine still does,
// and with EINVAL if a peer is in `failure_domain`, which must be normalized.
Result<> CheckMove(const HealSummary& summary, size_t member_index, const std::string& address,
                   const std::string& failure_domain = {});

// Tells all members to refuse the server at `old_address`, whatever its role. Fails with EAGAIN unless two
// members of one set confirm that. REQUIRES: `session` has observed the clocks of the servers.
Task<Result<>> RecordMove(Session& session, size_t server_index, std::string old_address,
                          std::string address);

// Gives the member's server `address`. The new machine then joins with an empty disk, or continues with the
// member's. Idempotent. REQUIRES: CheckMove has just passed.
Task<Result<>> MoveMember(Session& session, size_t member_index, std::string address);

// Replaces a server, which may vote, by `spare_index` or else by the first spare that fits. Returns that
// spare once it is a member. It then still has to copy the data, which the replaced server keeps meanwhile.
Task<Result<size_t>> ReplaceBySpare(Session& session, size_t server_index, std::optional<size_t> spare_index);

}  // namespace mendfs
