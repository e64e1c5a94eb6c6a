// The publishers and the verification that run on one client thread.
#pragma once

#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/task.h"
#include "mendfs/client.h"
#include "tools/bench/frame_namespace.h"
#include "tools/bench/statistics.h"
#include "tools/workload/schedule.h"
#include "tools/workload/zipf_distribution.h"

namespace mendfs::bench {

// What all workers share.
struct Workload {
  const PublishBenchmarkOptions& options;
  const FrameNamespace& names;
  Clock::time_point start_time;
  std::unique_ptr<Schedule> schedule;
};

// Its tasks, and the clients that they are given, must all use one thread.
class Worker {
 public:
  // `verifier` must be a session that does not publish.
  Worker(Workload& workload, const Client& verifier);

  // Opens connections of `client`: to the root's set, and to the others while --start-at leaves time.
  Task<> WarmUp(const Client& client);
  // Publishes one frame after another until the run ends.
  Task<> RunPublisher(const Client& client);
  // Verifies frames of the sample until none is left.
  Task<> VerifySample(const Client& client);

  const Statistics& GetStatistics() const { return statistics_; }

 private:
  struct Frame {
    uint64_t id = 0;
    size_t directory_index = 0;
    bool is_raced = false;
    std::string path;
  };

  // Returns the start time of the next publish, or nothing at the end of the run.
  std::optional<Clock::time_point> ScheduleNextPublish();
  Frame ChooseFrame();
  Task<Result<>> PublishFrame(const Client& client, const Frame& frame);
  Task<> VerifyFrame(const Client& client, const Frame& frame, uint64_t& verified_count);
  void OfferToSample(Frame frame);

  // Records the latency of the call and its error, if any.
  template <typename T>
  Task<Result<T>> MeasureCall(std::string_view call_name, const std::string& path, Operation<T> operation);
  void RecordError(std::string_view call_name, const std::string& path, const Error& error);
  IntervalStatistics& GetCurrentInterval();

  Workload& workload_;
  const PublishBenchmarkOptions& options_;
  const Client& verifier_;
  std::mt19937_64 random_generator_;
  ZipfDistribution directory_distribution_;
  Statistics statistics_;
  std::vector<Frame> sample_;
  uint64_t offered_count_ = 0;
};

}  // namespace mendfs::bench
