// The paths and the content of the files that all tasks share.
#pragma once

#include <cstdint>
#include <string>

namespace farm_load {

inline constexpr size_t kDirectoryCount = 64;

std::string MakeShotPath(size_t index, size_t depth);

// The path determines the content, so any machine can verify it.
uint64_t ComputeFrameId(const std::string& path);

// Returns an empty string if `path` does not exist.
std::string FindAbsenceError(const std::string& mount_point, const std::string& path);

}  // namespace farm_load
