// Options whose value is a time.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "mendfs/types.h"

namespace mendfs {

// `text` is a local time or an age.
Result<std::optional<WallTime>> ParseRemovalTime(const std::optional<std::string>& text,
                                                 std::string_view option_name);

}  // namespace mendfs
