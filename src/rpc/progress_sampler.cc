#include "rpc/progress_sampler.h"

#include <algorithm>
#include <utility>

namespace mendfs {

std::optional<Duration> ProgressSampler::SampleProgress(const Connection& connection, Duration silence,
                                                        Duration interval) {
  if (silence < sample_silence_ + interval) return std::nullopt;
  const std::optional<ConnectionProgress> previous = std::exchange(sample_, connection.GetProgress());
  const Duration previous_silence = std::exchange(sample_silence_, silence);
  const bool has_progress =
      previous && previous->transferred_bytes < std::min(sample_->transferred_bytes, delivery_bytes_);
  if (sample_->is_established)
    delivery_bytes_ = std::min(delivery_bytes_, sample_->transferred_bytes + sample_->undelivered_bytes);
  if (!has_progress && !sample_->awaits_this_process) return std::nullopt;
  // The previous sample may be old, and the bytes may have moved right after it.
  const Duration progress_silence =
      sample_->awaits_this_process ? silence : std::min(silence, previous_silence + 2 * interval);
  return progress_silence - std::exchange(explained_silence_, progress_silence);
}

}  // namespace mendfs
