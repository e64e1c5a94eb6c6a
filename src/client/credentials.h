// The identity on whose behalf an operation runs.
#pragma once

#include <cstdint>
#include <functional>

namespace mendfs {

// The default is root.
struct Credentials {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  // Optional. Called only if a permission check depends on it, and only during the operation.
  std::function<bool(uint32_t group_id)> has_supplementary_group;
};

}  // namespace mendfs
