// A seeded generator whose draws are identical on every platform.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <numeric>
#include <random>
#include <span>

#include "base/scheduler.h"

namespace mendfs {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t Draw() { return engine_(); }
  // REQUIRES: limit > 0.
  uint64_t DrawBelow(uint64_t limit) { return Draw() % limit; }
  // Both bounds are inclusive.
  uint64_t DrawBetween(uint64_t low, uint64_t high) { return low + DrawBelow(high - low + 1); }
  bool DrawChance(double probability) { return DrawFraction() < probability; }

  // Every order of magnitude in [low, high] is equally likely. REQUIRES: low > 0.
  Duration DrawDuration(Duration low, Duration high) {
    const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
    return std::chrono::duration_cast<Duration>(low * std::pow(ratio, DrawFraction()));
  }

  template <typename Range>
  const auto& DrawElement(const Range& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(DrawBelow(std::size(range))));
  }

  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return DrawElement(values);
  }

  // Returns an index with a probability proportional to its weight. REQUIRES: a weight is positive.
  size_t DrawWeightedIndex(std::span<const uint32_t> weights) {
    uint64_t remainder = DrawBelow(std::accumulate(weights.begin(), weights.end(), uint64_t{0}));
    size_t index = 0;
    while (remainder >= weights[index]) remainder -= weights[index++];
    return index;
  }

 private:
  double DrawFraction() { return static_cast<double>(Draw() >> 11U) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace mendfs
