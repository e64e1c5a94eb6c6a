// The JSON and text forms of a benchmark result.
#include <nlohmann/json.hpp>

#include "tools/bench/publish_benchmark.h"

namespace mendfs {

using Json = nlohmann::ordered_json;

std::string FormatAsJson(const PublishBenchmarkResult& result) {
  Json timeline = Json::array();
  for (const PublishInterval& interval : result.timeline) {
    timeline.push_back({{"start_seconds", interval.start_seconds},
                        {"publish_count", interval.publish_count},
                        {"error_count", interval.error_count},
                        {"p50_ms", interval.p50_ms},
                        {"p99_ms", interval.p99_ms},
                        {"max_ms", interval.max_ms}});
    if (result.options.reports_histograms) timeline.back()["histogram"] = interval.count_by_microseconds;
  }
  const PublishBenchmarkOptions& options = result.options;
  const Json json = {{"publishes_per_second", result.publishes_per_second},
                     {"megabytes_per_second", result.megabytes_per_second},
                     {"p50_ms", result.p50_ms},
                     {"p99_ms", result.p99_ms},
                     {"max_ms", result.max_ms},
                     {"max_call_ms", result.max_call_ms},
                     {"publish_count", result.publish_count},
                     {"error_count", result.error_count},
                     {"error_counts_by_name", result.error_counts_by_name},
                     {"first_error", result.first_error},
                     {"verified_during_count", result.verified_during_count},
                     {"verified_after_count", result.verified_after_count},
                     {"verification_failure_count", result.verification_failure_count},
                     {"cpu_microseconds_per_publish", result.cpu_microseconds_per_publish},
                     {"client_count", options.client_count},
                     {"thread_count", options.thread_count},
                     {"session_count", options.session_count},
                     {"frame_bytes", options.frame_bytes},
                     {"offered_per_second", options.rate_per_second},
                     {"directory", result.directory},
                     {"start_unix_seconds", result.start_unix_seconds},
                     {"elapsed_seconds", result.elapsed_seconds},
                     {"timeline", timeline}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string FormatAsText(const PublishBenchmarkResult& result) {
  const PublishBenchmarkOptions& options = result.options;
  std::string text = fmt::format("{:>8} {:>10} {:>7} {:>9} {:>9} {:>9}\n", "start_s", "publishes", "errors",
                                 "p50_ms", "p99_ms", "max_ms");
  for (const PublishInterval& row : result.timeline) {
    text += fmt::format("{:8.2f} {:10} {:7} {:9.2f} {:9.2f} {:9.2f}\n", row.start_seconds, row.publish_count,
                        row.error_count, row.p50_ms, row.p99_ms, row.max_ms);
  }
  text += fmt::format("\n{} frames of {} bytes in {} from {} clients ({} sessions, {} threads)\n",
                      result.publish_count, options.frame_bytes, result.directory, options.client_count,
                      options.session_count, options.thread_count);
  text += fmt::format(
      "publishes_per_second {:.0f}, megabytes_per_second {:.1f}, client CPU {:.1f} us per publish\n",
      result.publishes_per_second, result.megabytes_per_second, result.cpu_microseconds_per_publish);
  text += fmt::format("p50_ms {:.2f}, p99_ms {:.2f}, max_ms {:.2f}, max_call_ms {:.2f}\n", result.p50_ms,
                      result.p99_ms, result.max_ms, result.max_call_ms);
  text += fmt::format("verified {} during the run and {} after it, {} failed\nerror_count {}\n",
                      result.verified_during_count, result.verified_after_count,
                      result.verification_failure_count, result.error_count);
  for (const auto& [name, count] : result.error_counts_by_name) text += fmt::format("  {} {}\n", name, count);
  if (!result.first_error.empty()) text += fmt::format("first error: {}\n", result.first_error);
  return text;
}

}  // namespace mendfs
