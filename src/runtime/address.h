// The HOST:PORT notation.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace mendfs {

struct Address {
  std::string host;  // A name or a numeric address, without brackets.
  uint16_t port = 0;
};

// An IPv6 host is in brackets. Port 0 is accepted. Fails with EINVAL.
Result<Address> ParseAddress(std::string_view text);

}  // namespace mendfs
