// The writer and reader threads.
#pragma once

#include <atomic>
#include <barrier>
#include <deque>
#include <string>
#include <vector>

#include "frame.h"
#include "options.h"
#include "statistics.h"

namespace frame_load {

class LoadGenerator {
 public:
  explicit LoadGenerator(Options options);

  // Throws if a directory or a hot name cannot be created.
  void CreateNamespace() const;
  // Prints the report and exits with status 3 if a thread is still blocked after the grace period.
  void RunTimedPhase();
  void VerifyPublishedFrames();
  bool PrintReport() const { return PrintStatistics(options_, phase_, statistics_); }

 private:
  std::string GetRootPath(size_t thread_index) const;
  std::string GetDirectoryPath(size_t thread_index, uint64_t frame_id) const;
  std::string GetFinalPath(size_t thread_index, uint64_t frame_id) const;
  bool IsRunning() const;

  // Waits on `race_barrier`, if any, between close and rename. The latency excludes that wait.
  bool PublishFrame(const Frame& frame, size_t thread_index, uint64_t sequence, std::barrier<>* race_barrier,
                    Statistics& statistics) const;
  // Reads through the mount point of `thread_index`. Failure keys start with `key_prefix`.
  void VerifyFrame(const FrameIdentity& expected, size_t thread_index, const std::string& key_prefix,
                   Statistics& statistics) const;
  void RunWriter(size_t thread_index, Frame& frame);
  void RunReader(size_t thread_index);

  const Options options_;
  std::vector<Statistics> statistics_;                        // By thread: writers, then readers.
  std::vector<std::vector<FrameIdentity>> published_frames_;  // By writer.
  std::vector<double> cumulative_weights_;
  std::deque<std::barrier<>> race_barriers_;
  std::atomic<uint64_t> attempt_count_ = 0;
  TimedPhase phase_;
};

}  // namespace frame_load
