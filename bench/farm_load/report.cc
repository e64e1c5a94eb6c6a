#include "report.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace mendfs::bench {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, count_by_bucket, total_count, max_nanoseconds)
}  // namespace mendfs::bench

namespace farm_load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepResult, latencies, completed_in_time, unstarted, verifications, errors,
                                   requests_by_operation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, workload, machine_count, machine_indexes, task_count, step_names,
                                   steps)

namespace {

nlohmann::json SummarizeStep(const StepResult& step) {
  const uint64_t completed_count = step.latencies.total_count;
  nlohmann::json summary = {{"completed", completed_count},
                            {"p50_ms", step.latencies.GetQuantileMilliseconds(0.5)},
                            {"p99_ms", step.latencies.GetQuantileMilliseconds(0.99)},
                            {"max_ms", step.latencies.GetQuantileMilliseconds(1)},
                            {"requests_per_completion", nullptr}};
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
    summary.erase("latencies");
    fmt::print(stderr, "{} {}\n", report.step_names.at(index), summary.dump());
  }
  fmt::print("{}\n", json.dump());
  return std::ranges::all_of(report.steps, [](const StepResult& step) { return step.errors.empty(); });
}

}  // namespace farm_load
