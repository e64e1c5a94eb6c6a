// A fixed number of frames for each task, with the time of every call. The options determine all names and
// contents, so a later process can verify them.
#pragma once

#include <functional>
#include <string>

#include "frame_load/frame.h"
#include "options.h"
#include "report.h"
#include "tools/workload/schedule.h"

namespace farm_load {

class FrameJob {
 public:
  using TimePoint = mendfs::bench::Clock::time_point;

  // Adds its measurements to `result` and `task`.
  FrameJob(const Options& options, const std::string& mount_point, StepResult& result, TaskResult& task,
           TimePoint start_time);

  void PublishFrames(const Step& step);
  // Reads the frames of the next task, which runs on another machine if there is one.
  void VerifyFrames();

 private:
  struct Target {
    std::string path;
    std::string temporary_path;
    frame_load::FrameIdentity identity;
  };

  Target MakeTarget(size_t task_index, size_t frame_index) const;
  bool PublishFrame(const Target& target, const frame_load::Frame& frame);
  // `call` returns false and sets errno on failure.
  bool MeasureCall(const char* name, const std::function<bool()>& call);

  const Options& options_;
  const std::string& mount_point_;
  StepResult& result_;
  TaskResult& task_;
  const TimePoint start_time_;
};

}  // namespace farm_load
