// An overwrite that depends on the bytes that it replaces.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "client/session.h"

namespace mendfs {

// Atomically passes the bytes at `offset` to `check_bytes`, and replaces them if it succeeds. It may be
// called several times. Fails with EIO if the file ends within the range. Keeps the set-id bits.
Task<Result<>> CompareAndWrite(Session& session, FileId file_id, uint64_t offset, Buffer bytes,
                               absl::FunctionRef<Result<>(std::string_view)> check_bytes, LockFence fence);

}  // namespace mendfs
