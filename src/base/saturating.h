// Unsigned arithmetic that does not wrap around.
#pragma once

#include <algorithm>
#include <cstdint>

namespace mendfs {

constexpr uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace mendfs
