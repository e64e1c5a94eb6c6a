// The workload parameters. main.cc describes each one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace farm_load {

enum class StepType : uint8_t {
  kMkdir,
  kAssets,
  kList,
  kCreate,
  kSharedLock,
  kExclusiveLock,
  kExecute,
  kPublish,
  kScatter,
  kIdle
};

struct Step {
  std::string text;
  StepType type = StepType::kIdle;
  double duration_seconds = 0;
  double rate_per_second = 0;  // Of each mount.
};

struct Options {
  std::vector<std::string> mount_points;
  std::vector<Step> steps;
  double start_unix_seconds = 0;
  size_t machine_index = 0;
  size_t machine_count = 1;
  size_t verifier_count = 1;
  double verify_fraction = 1;
  size_t depth = 6;
  size_t frame_size = 4096;
  size_t write_size = size_t{64} << 10U;
};

}  // namespace farm_load
