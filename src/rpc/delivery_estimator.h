// The recent delivery rate and latency of a bulk connection, and the window that follows from them.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/scheduler.h"

namespace mendfs {

// The window is what the connection has delivered within about `queue_delay`. It doubles with each round
// trip until a request takes that long, wherever the bottleneck is.
class DeliveryEstimator {
 public:
  explicit DeliveryEstimator(Duration queue_delay) : queue_delay_(queue_delay) {}

  void RecordDelivery(size_t cost_bytes, Duration latency, TimePoint now) {
    recent_bytes_ = GetRecentBytes(now) + static_cast<double>(cost_bytes);
    delivery_time_ = now;
    const int weight = average_cost_bytes_ == 0 ? 1 : kAveragedDeliveryCount;
    // A queue builds up faster than an average would follow.
    recent_latency_ = std::max(latency, recent_latency_ + (latency - recent_latency_) / weight);
    average_cost_bytes_ += (static_cast<double>(cost_bytes) - average_cost_bytes_) / weight;
  }

  size_t GetWindowBytes(TimePoint now) const {
    return std::clamp(static_cast<size_t>(GetRecentBytes(now)), kMinWindowBytes, kMaxWindowBytes);
  }

  // Zero before the first delivery.
  Duration EstimateLatency(size_t cost_bytes) const {
    if (average_cost_bytes_ == 0) return {};
    const double size_ratio = std::max(1.0, static_cast<double>(cost_bytes) / average_cost_bytes_);
    return std::chrono::duration_cast<Duration>(recent_latency_ * size_ratio);
  }

 private:
  static constexpr size_t kMinWindowBytes = size_t{4} << 20U;
  static constexpr size_t kMaxWindowBytes = size_t{64} << 20U;
  static constexpr int kAveragedDeliveryCount = 8;

  double GetRecentBytes(TimePoint now) const {
    if (recent_bytes_ == 0) return 0;
    return recent_bytes_ / (1 + std::chrono::duration<double>(now - delivery_time_) / queue_delay_);
  }

  Duration queue_delay_;
  double recent_bytes_ = 0;
  TimePoint delivery_time_;
  Duration recent_latency_{};
  double average_cost_bytes_ = 0;
};

}  // namespace mendfs
