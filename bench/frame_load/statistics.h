// What the threads measure, and the JSON report.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "options.h"
#include "tools/workload/latency_histogram.h"
#include "tools/workload/schedule.h"

namespace frame_load {

using mendfs::bench::Clock;

enum Step { kOpen, kWrite, kFsync, kClose, kRename, kFsyncDirectory, kStepCount };
inline constexpr std::array<const char*, kStepCount> kStepNames = {"open",  "write",  "fsync",
                                                                   "close", "rename", "fsync_directory"};
using StepDurations = std::array<double, kStepCount>;  // In milliseconds.

// Written by one thread. The mutex lets the report read it while that thread is blocked in a system call.
struct Statistics {
  // `queue_time` passed between the scheduled start and the first step.
  void RecordPublish(Clock::duration queue_time, const StepDurations& durations);
  void RecordError(const std::string& key);
  void RecordVerificationFailure(const std::string& key);
  void Merge(const Statistics& other);

  mutable std::mutex mutex;
  mendfs::bench::LatencyHistogram latencies;
  StepDurations step_totals{};
  std::map<std::string, uint64_t> error_counts;                 // By "operation:ERRNO".
  std::map<std::string, uint64_t> verification_failure_counts;  // By reason.
  Clock::time_point last_publish_time;
  std::atomic<uint64_t> raced_count = 0;
  std::atomic<uint64_t> verification_count = 0;
  std::atomic<uint64_t> stat_count = 0;
};

struct TimedPhase {
  Clock::time_point start_time;
  double elapsed_seconds = 0;
  size_t blocked_thread_count = 0;
  uint64_t unstarted_count = 0;
};

// Prints one JSON line. Returns true if no verification failed.
bool PrintStatistics(const Options& options, const TimedPhase& phase, std::span<const Statistics> threads);

}  // namespace frame_load
