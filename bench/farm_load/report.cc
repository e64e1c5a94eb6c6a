#include "report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace mendfs::bench {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, count_by_bucket, total_count, max_nanoseconds)
}  // namespace mendfs::bench

namespace farm_load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskResult, task_index, finish_seconds, max_call_seconds,
                                   first_frame_seconds_by_call, total_seconds_by_call)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepResult, latencies, completed_in_time, unstarted, verifications, errors,
                                   requests_by_operation, nanoseconds_by_operation, latencies_by_call,
                                   latencies_by_second, tasks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, workload, machine_count, machine_indexes, task_count, step_names,
                                   steps)

namespace {

nlohmann::json SummarizeLatencies(const mendfs::bench::LatencyHistogram& latencies) {
  return {{"completed", latencies.total_count},
          {"p50_ms", latencies.GetQuantileMilliseconds(0.5)},
          {"p99_ms", latencies.GetQuantileMilliseconds(0.99)},
          {"max_ms", latencies.GetQuantileMilliseconds(1)}};
}

// Returns when 50%, 90% and all of the tasks had finished each phase.
nlohmann::json SummarizePhases(const std::vector<TaskResult>& tasks) {
  std::map<std::string, std::vector<double>> seconds_by_phase;
  for (const TaskResult& task : tasks) {
    seconds_by_phase["step"].push_back(task.finish_seconds);
    for (const auto& [call, seconds] : task.first_frame_seconds_by_call)
      seconds_by_phase["first_" + (call == "raced_rename" ? "rename" : call)].push_back(seconds);
  }
  nlohmann::json summary;
  for (auto& [phase, seconds] : seconds_by_phase) {
    std::ranges::sort(seconds);
    for (const size_t percent : {50, 90, 100})
      summary[phase].push_back(std::round(1000 * seconds[(seconds.size() * percent - 1) / 100]) / 1000);
  }
  return summary;
}

nlohmann::json SummarizeStep(const StepResult& step) {
  const uint64_t completed_count = step.latencies.total_count;
  nlohmann::json summary = SummarizeLatencies(step.latencies);
  summary["finish_seconds"] = SummarizePhases(step.tasks);
  for (const auto& [call, latencies] : step.latencies_by_call)
    summary["calls"][call] = SummarizeLatencies(latencies);
  for (const auto& [second, latencies] : step.latencies_by_second)
    summary["seconds"][std::to_string(second)] = SummarizeLatencies(latencies);
  summary["requests_per_completion"] = nullptr;
  double request_count = 0;
  for (const auto& [operation, count] : step.requests_by_operation) request_count += count;
  if (completed_count > 0 && !step.requests_by_operation.empty())
    summary["requests_per_completion"] = request_count / completed_count;
  return summary;
}

}  // namespace

void StepResult::Merge(const StepResult& other) {
  latencies.Merge(other.latencies);
  completed_in_time += other.completed_in_time;
  unstarted += other.unstarted;
  verifications += other.verifications;
  for (const auto& [reason, count] : other.errors) errors[reason] += count;
  for (const auto& [operation, count] : other.requests_by_operation)
    requests_by_operation[operation] += count;
  for (const auto& [operation, count] : other.nanoseconds_by_operation)
    nanoseconds_by_operation[operation] += count;
  for (const auto& [call, histogram] : other.latencies_by_call) latencies_by_call[call].Merge(histogram);
  for (const auto& [second, histogram] : other.latencies_by_second)
    latencies_by_second[second].Merge(histogram);
  tasks.insert(tasks.end(), other.tasks.begin(), other.tasks.end());
}

void Report::Merge(const Report& other) {
  if (other.workload != workload || other.step_names != step_names || other.steps.size() != steps.size()) {
    throw std::runtime_error(
        fmt::format("the reports differ in their steps, or in '{}' and '{}'", workload, other.workload));
  }
  for (const size_t index : other.machine_indexes) {
    if (std::ranges::count(machine_indexes, index) > 0)
      throw std::runtime_error(fmt::format("two reports have --index {}", index));
    machine_indexes.push_back(index);
  }
  task_count += other.task_count;
  for (size_t index = 0; index < steps.size(); ++index) steps[index].Merge(other.steps[index]);
}

Report ReadReport(const std::string& path) {
  const auto json = nlohmann::json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) throw std::runtime_error(fmt::format("{} holds no JSON object", path));
  return json.get<Report>();
}

bool PrintReport(const Report& report) {
  nlohmann::json json = report;
  for (size_t index = 0; index < report.steps.size(); ++index) {
    nlohmann::json& step = json["steps"][index];
    step.update(SummarizeStep(report.steps[index]));
    nlohmann::json summary = step;
    for (const char* name : {"latencies", "latencies_by_call", "latencies_by_second", "seconds", "tasks"})
      summary.erase(name);
    fmt::print(stderr, "{} {}\n", report.step_names.at(index), summary.dump());
  }
  fmt::print("{}\n", json.dump());
  return std::ranges::all_of(report.steps, [](const StepResult& step) { return step.errors.empty(); });
}

}  // namespace farm_load
