#include "statistics.h"

#include <algorithm>
#include <cmath>
#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>

namespace frame_load {
namespace {

double RoundToThousandths(double value) { return std::round(value * 1000) / 1000; }

}  // namespace

void Statistics::RecordPublish(Clock::duration queue_time, const StepDurations& durations) {
  const std::scoped_lock lock(mutex);
  std::ranges::transform(step_totals, durations, step_totals.begin(), std::plus());
  const std::chrono::duration<double, std::milli> step_time(std::reduce(durations.begin(), durations.end()));
  latencies.Record(queue_time + std::chrono::duration_cast<Clock::duration>(step_time));
  last_publish_time = Clock::now();
}

void Statistics::RecordError(const std::string& key) {
  const std::scoped_lock lock(mutex);
  ++error_counts[key];
}

void Statistics::RecordVerificationFailure(const std::string& key) {
  const std::scoped_lock lock(mutex);
  ++verification_failure_counts[key];
}

void Statistics::Merge(const Statistics& other) {
  const std::scoped_lock lock(other.mutex);
  last_publish_time = std::max(last_publish_time, other.last_publish_time);
  latencies.Merge(other.latencies);
  std::ranges::transform(step_totals, other.step_totals, step_totals.begin(), std::plus());
  for (const auto& [key, count] : other.error_counts) error_counts[key] += count;
  for (const auto& [key, count] : other.verification_failure_counts)
    verification_failure_counts[key] += count;
  raced_count += other.raced_count;
  verification_count += other.verification_count;
  stat_count += other.stat_count;
}

bool PrintStatistics(const Options& options, const TimedPhase& phase, std::span<const Statistics> threads) {
  Statistics total{.last_publish_time = phase.start_time};
  for (const Statistics& statistics : threads) total.Merge(statistics);
  const size_t frame_count = total.latencies.total_count;
  const double frames_per_second = frame_count / phase.elapsed_seconds;
  const std::chrono::duration<double> last_publish = total.last_publish_time - phase.start_time;
  nlohmann::ordered_json step_means;
  for (size_t step = 0; step < kStepCount; ++step) {
    step_means[kStepNames[step]] =
        RoundToThousandths(total.step_totals[step] / std::max<size_t>(frame_count, 1));
  }
  const nlohmann::ordered_json report = {
      {"frame_size", options.frame_size},
      {"threads", options.thread_count},
      {"mounts", options.mount_points.size()},
      {"seconds", RoundToThousandths(phase.elapsed_seconds)},
      {"frames", frame_count},
      {"unstarted_frames", phase.unstarted_count},
      {"raced_frames", total.raced_count.load()},
      {"frames_per_s", RoundToThousandths(frames_per_second)},
      {"mb_per_s", RoundToThousandths(frames_per_second * options.frame_size / 1e6)},
      {"p50_ms", RoundToThousandths(total.latencies.GetQuantileMilliseconds(0.5))},
      {"p99_ms", RoundToThousandths(total.latencies.GetQuantileMilliseconds(0.99))},
      {"p999_ms", RoundToThousandths(total.latencies.GetQuantileMilliseconds(0.999))},
      {"max_ms", RoundToThousandths(total.latencies.GetQuantileMilliseconds(1))},
      {"last_publish_s", RoundToThousandths(last_publish.count())},
      {"blocked_threads", phase.blocked_thread_count},
      {"mean_step_ms", step_means},
      {"errors", total.error_counts},
      {"stats", total.stat_count.load()},
      {"verifications", total.verification_count.load()},
      {"verification_failures", total.verification_failure_counts},
  };
  std::cout << report << '\n' << std::flush;
  return total.verification_failure_counts.empty();
}

}  // namespace frame_load
