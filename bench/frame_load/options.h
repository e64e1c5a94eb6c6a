// The workload parameters. main.cc describes each one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "frame.h"

namespace frame_load {

struct Options {
  std::vector<std::string> mount_points;
  std::string run_name;
  size_t frame_size = size_t{64} << 10U;
  size_t write_size = kDefaultCallBytes;
  double rate_per_second = 0;
  size_t thread_count = 1;
  double duration_seconds = 10;
  double grace_seconds = 30;
  uint64_t max_frame_count = UINT64_MAX;
  size_t directory_count = 64;
  double zipf_exponent = 0;
  double race_fraction = 0;
  size_t race_thread_count = 2;
  double verify_fraction = 0;
  size_t verify_after_count = 0;
  size_t hot_name_count = 0;
  size_t reader_count = 0;
  bool fsync_file = true;
  bool fsync_directory = false;
  std::string temporary_style = "suffix";
};

}  // namespace frame_load
