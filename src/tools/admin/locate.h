// Where a register lives, and what each of its replicas holds.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "client/session.h"

namespace mendfs {

struct ReplicaCopy {
  size_t server_index = 0;
  std::string address;
  // current (the highest version that answered), behind, absent, rebuilding, starting or unreachable.
  std::string_view state;
  std::optional<size_t> missing_blob_count;
};

struct Placement {
  size_t set_index = 0;
  Slot slot = 0;
  std::array<ReplicaCopy, kReplicaCount> copies;
  size_t checked_blob_count = 0;
  bool has_unchecked_blobs = false;
};

// Asks each replica on its own, so it needs no quorum.
Task<Placement> LocateKey(Session& session, Key key);
// Also asks for the blobs of a regular file, up to a few thousand.
Task<Placement> LocateFile(Session& session, FileId file_id);

}  // namespace mendfs
