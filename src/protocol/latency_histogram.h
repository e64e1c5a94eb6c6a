// A histogram of durations whose buckets double, so that recording costs one bit scan and two additions.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/scheduler.h"

namespace mendfs {

struct LatencyHistogram {
  static constexpr size_t kBucketCount = 20;
  static constexpr Duration kFirstBound = 16us;

  // The durations of a bucket are below its bound. The last bucket also holds all longer ones.
  static Duration GetBound(size_t bucket_index) { return kFirstBound * (int64_t{1} << bucket_index); }

  void Record(Duration latency) {
    ++counts[std::min<size_t>(std::bit_width(static_cast<uint64_t>(latency / kFirstBound)),
                              kBucketCount - 1)];
    total_nanoseconds += latency.count();
  }

  std::array<uint64_t, kBucketCount> counts{};
  uint64_t total_nanoseconds = 0;
};

}  // namespace mendfs
