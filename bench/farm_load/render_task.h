// What one task of a render job does on its mount.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <future>
#include <random>
#include <string>
#include <vector>

#include "options.h"
#include "report.h"
#include "tools/workload/schedule.h"
#include "tools/workload/zipf_distribution.h"

namespace farm_load {

// Creates the shared directories and files through the first mount point. Throws on failure.
void PrepareTree(const Options& options);

class RenderTask {
 public:
  RenderTask(const Options& options, size_t mount_index);

  // Blocks until the last step has ended. Returns one result for each step.
  std::vector<StepResult> RunSteps();

 private:
  using TimePoint = mendfs::bench::Clock::time_point;

  void RunStep(const Step& step, TimePoint start_time, TaskResult& task);
  void StartJob(TimePoint start_time);
  void PublishFrames(const Step& step, TimePoint start_time);
  // These return the reason of a failure, or an empty string.
  std::string ReadAssets();
  std::string ListFrames();
  std::string OpenNewFile();
  std::string ReadLockedFile(int lock_operation);
  std::string RunProgram();

  // Runs `find_error` on another thread, so that a slow verifier delays no publish.
  std::shared_future<std::string> StartVerification(std::function<std::string()> find_error);
  std::shared_future<std::string> StartFrameVerification(const std::string& path);
  void FinishVerifications();
  void UnlinkFrame(const std::string& path);
  bool DrawVerification();
  // Returns true if `error` is empty.
  bool RecordOutcome(TimePoint scheduled_time, const std::string& error);
  std::string MakeFrameName();

  const Options& options_;
  const std::string& mount_point_;
  const std::string& verifier_mount_point_;
  const size_t task_index_;
  const std::string task_name_;
  std::mt19937_64 random_generator_;
  mendfs::bench::ZipfDistribution directory_distribution_;
  uint64_t frame_count_ = 0;
  StepResult result_;  // Of the running step.
  TimePoint step_end_time_;
  std::vector<std::shared_future<std::string>> verifications_;
  boost::asio::thread_pool verifier_thread_{1};
};

}  // namespace farm_load
