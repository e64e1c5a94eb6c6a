// The workload parameters. main.cc describes each one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "shared_tree.h"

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
  kJob,
  kPacedJob,
  kVerifyJob,
  kIdle
};

struct Step {
  std::string text;
  StepType type = StepType::kIdle;
  double duration_seconds = 0;
  double rate_per_second = 0;  // Of each mount.
};

struct Options {
  size_t GetTaskCount() const { return mount_points.size() - verifier_count; }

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
  std::string job_name;
  size_t frame_count = 100;
  size_t directory_count = kDirectoryCount;
  size_t racer_count = 4;
  double raced_fraction = 0.05;
};

}  // namespace farm_load
