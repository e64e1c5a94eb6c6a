#include "base/result.h"

#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace mendfs {

std::string FormatError(const Error& error) {
  const std::string description = std::generic_category().message(ToErrno(error.code));
  return error.message.empty() ? description : fmt::format("{} ({})", error.message, description);
}

void AbortOnInvariant(const char* condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace mendfs
