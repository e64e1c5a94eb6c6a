// The writer and reader threads.
#pragma once

#include <barrier>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "frame.h"
#include "options.h"
#include "statistics.h"
#include "tools/workload/schedule.h"
#include "tools/workload/zipf_distribution.h"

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
  struct Publish {
    const Frame& frame;
    uint64_t frame_id = 0;
    size_t thread_index = 0;
    uint64_t sequence = 0;
    std::barrier<>* race_barrier = nullptr;  // Awaited between close and rename. The latency excludes that.
    Clock::duration queue_time{};
  };

  std::string GetRootPath(size_t thread_index) const;
  std::string GetDirectoryPath(size_t thread_index, uint64_t frame_id) const;
  std::string GetFinalPath(size_t thread_index, uint64_t frame_id) const;

  bool PublishFrame(const Publish& publish, Statistics& statistics) const;
  // Reads through the mount point of `thread_index`. Failure keys start with `key_prefix`.
  void VerifyFrame(const FrameIdentity& expected, size_t thread_index, const std::string& key_prefix,
                   Statistics& statistics) const;
  void RunWriter(size_t thread_index, Frame& frame);
  void RunReader(size_t thread_index);

  const Options options_;
  std::vector<Statistics> statistics_;                        // By thread: writers, then readers.
  std::vector<std::vector<FrameIdentity>> published_frames_;  // By writer.
  mendfs::bench::ZipfDistribution directory_distribution_;
  std::deque<std::barrier<>> race_barriers_;
  std::unique_ptr<mendfs::bench::Schedule> schedule_;
  TimedPhase phase_;
};

}  // namespace frame_load
