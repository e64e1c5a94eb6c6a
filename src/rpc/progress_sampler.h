// Tells a connection that is slow from one that is dead, while no message arrives on it. See
// journal/bugs/slow-transfers-look-like-an-outage.md.
#pragma once

#include <optional>

#include "base/network.h"
#include "base/scheduler.h"

namespace mendfs {

// Covers one silence of a connection. All times are measured from the start of that silence.
class ProgressSampler {
 public:
  // Takes at most one sample in each `interval`. After progress, returns the time since the previous one.
  std::optional<Duration> SampleProgress(const Connection& connection, Duration silence, Duration interval);
  // The part of the silence that ended with the latest progress.
  Duration GetExplainedSilence() const { return explained_silence_; }
  // Requests were still under way at the latest sample.
  bool IsUploading() const { return sample_ && sample_->is_established && sample_->undelivered_bytes > 0; }

 private:
  std::optional<ConnectionProgress> sample_;
  Duration sample_silence_{};
  Duration explained_silence_{};
  // The ConnectionProgress::transferred_bytes at which the server has the requests that were under way at
  // first. Later ones do not count, because the host of a frozen server acknowledges them too.
  uint64_t delivery_bytes_ = UINT64_MAX;
};

}  // namespace mendfs
