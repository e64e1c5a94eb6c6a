// Conversions between WallTime and timespec.
#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>

#include "mendfs/types.h"

namespace mendfs {

inline timespec ConvertToTimespec(WallTime time) {
  const std::chrono::nanoseconds total(time);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(total);
  return {.tv_sec = seconds.count(), .tv_nsec = (total - seconds).count()};
}

// Clamps to the years 1678 to 2262.
inline WallTime ConvertToWallTime(const timespec& time) {
  constexpr int64_t kMaxSeconds = (INT64_MAX / std::nano::den) - 1;
  return (std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den) + time.tv_nsec;
}

}  // namespace mendfs
