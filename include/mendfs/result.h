// The error type of every mendfs call.
#pragma once

#include <string>
#include <tl/expected.hpp>

namespace mendfs {

struct Error {
  // An errno value. EROFS: a replica set has no quorum and nothing was applied. EIO: the outcome is unknown.
  int code = 0;
  // The cause in technical English. Empty if `code` says everything.
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

}  // namespace mendfs
