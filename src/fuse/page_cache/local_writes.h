// Keeps a node's pages and their hashes right across a write, hole or truncation by this mount.
#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/adapter.h"

namespace mendfs::fuse {

struct OwnChange {
  ByteRange range;
  Buffer bytes;  // Empty for zeros.
  bool is_truncation = false;
};

// Runs `apply_change`, so that a later writeback neither undoes `change` nor takes it for another mount's.
// Both return the offset at which the change starts, which only for an append can differ from that of
// `range`.
Task<Result<uint64_t>> ApplyOwnChange(Adapter& adapter, NodeId node_id, OwnChange change,
                                      absl::FunctionRef<Task<Result<uint64_t>>()> apply_change);

}  // namespace mendfs::fuse
