#include "tools/workload/schedule.h"

#include <algorithm>
#include <cmath>

namespace mendfs::bench {

uint64_t Schedule::GetTotalCount() const {
  if (!IsOpenLoop()) return options_.max_count;
  const double count = std::ceil(options_.duration_seconds * options_.rate_per_second - options_.phase);
  return count < options_.max_count ? static_cast<uint64_t>(std::max(count, 0.0)) : options_.max_count;
}

std::optional<Clock::time_point> Schedule::TakeNextStart() {
  const Clock::time_point now = Clock::now();
  if (now - start_time_ >= GetStartLimit()) return std::nullopt;
  const uint64_t index = taken_count_.fetch_add(1, std::memory_order_relaxed);
  if (index >= GetTotalCount()) return std::nullopt;
  if (!IsOpenLoop()) return now;
  const Seconds offset((index + options_.phase) / options_.rate_per_second);
  return start_time_ + std::chrono::duration_cast<Clock::duration>(offset);
}

uint64_t Schedule::CountUnstarted() const {
  return IsOpenLoop() ? GetTotalCount() - std::min(GetTotalCount(), taken_count_.load()) : 0;
}

bool Schedule::IsWithinDuration() const {
  return Clock::now() - start_time_ < Seconds(options_.duration_seconds) && taken_count_ < options_.max_count;
}

Clock::time_point ConvertUnixSeconds(double unix_seconds) {
  const Seconds delay = Seconds(unix_seconds) - std::chrono::system_clock::now().time_since_epoch();
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(delay);
}

}  // namespace mendfs::bench
