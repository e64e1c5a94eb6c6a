// The results of the steps, as JSON that several machines can merge.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tools/workload/latency_histogram.h"

namespace farm_load {

using Counts = std::map<std::string, uint64_t>;

// Times count from the start of the step.
struct TaskResult {
  size_t task_index = 0;  // Modulo the number of machines, it is the index of the machine.
  double finish_seconds = 0;
  double max_call_seconds = 0;
  std::map<std::string, double>
      first_frame_seconds_by_call;  // When the last such call of that frame returned.
  std::map<std::string, double> total_seconds_by_call;
};

struct StepResult {
  void Merge(const StepResult& other);

  mendfs::bench::LatencyHistogram latencies;  // Of the operations that succeeded.
  uint64_t completed_in_time = 0;  // Within the seconds of the step. Under overload it gives the rate.
  uint64_t unstarted = 0;
  uint64_t verifications = 0;
  Counts errors;                    // Failed calls and wrong answers, by reason.
  Counts requests_by_operation;     // Empty if the mounts have no counters.
  Counts nanoseconds_by_operation;  // Inside the mounts.
  // Only a job fills these two.
  std::map<std::string, mendfs::bench::LatencyHistogram> latencies_by_call;
  std::map<int, mendfs::bench::LatencyHistogram> latencies_by_second;
  std::vector<TaskResult> tasks;
};

struct Report {
  // Throws unless `other` is from other machines of the same run.
  void Merge(const Report& other);

  std::string workload;  // The parameters on which all machines must agree.
  size_t machine_count = 0;
  std::vector<size_t> machine_indexes;
  size_t task_count = 0;
  std::vector<std::string> step_names;
  std::vector<StepResult> steps;
};

// Throws if the file holds no report.
Report ReadReport(const std::string& path);

// Prints one JSON line, and a summary on stderr. Returns true if no step had an error.
bool PrintReport(const Report& report);

}  // namespace farm_load
