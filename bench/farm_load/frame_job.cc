#include "frame_job.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "shared_tree.h"
#include "tools/workload/zipf_distribution.h"

namespace farm_load {
namespace {

using mendfs::bench::Clock;
using mendfs::bench::Seconds;

double HashToFraction(const std::string& text) {
  return frame_load::HashToUnitInterval(ComputeFrameId(text));
}

}  // namespace

FrameJob::FrameJob(const Options& options, const std::string& mount_point, StepResult& result,
                   TaskResult& task, TimePoint start_time)
    : options_(options), mount_point_(mount_point), result_(result), task_(task), start_time_(start_time) {}

void FrameJob::PublishFrames(const Step& step) {
  const Seconds interval(step.duration_seconds / options_.frame_count);
  // The tasks of a group have the same phase, so that their renames coincide.
  const double phase = frame_load::HashToUnitInterval(task_.task_index / options_.racer_count);
  frame_load::Frame frame(options_.frame_size, '\0');
  for (size_t frame_index = 0; frame_index < options_.frame_count; ++frame_index) {
    const Target target = MakeTarget(task_.task_index, frame_index);
    frame_load::FillFrame(frame, target.identity.frame_id, task_.task_index);
    const TimePoint scheduled_time =
        step.type == StepType::kPacedJob
            ? start_time_ + duration_cast<Clock::duration>(interval * (frame_index + phase))
            : Clock::now();
    std::this_thread::sleep_until(scheduled_time);
    if (!PublishFrame(target, frame)) continue;
    const TimePoint end_time = Clock::now();
    const double end_seconds = Seconds(end_time - start_time_).count();
    result_.latencies.Record(end_time - scheduled_time);
    result_.latencies_by_second[static_cast<int>(end_seconds)].Record(end_time - scheduled_time);
    if (end_seconds <= step.duration_seconds) ++result_.completed_in_time;
  }
}

void FrameJob::VerifyFrames() {
  const size_t writer_index = (task_.task_index + 1) % (options_.machine_count * options_.GetTaskCount());
  for (size_t frame_index = 0; frame_index < options_.frame_count; ++frame_index) {
    const Target target = MakeTarget(writer_index, frame_index);
    const bool is_raced = target.identity.writer_count > 1;
    if (!is_raced && HashToFraction(target.temporary_path) >= options_.verify_fraction) continue;
    const TimePoint read_time = Clock::now();
    std::string error = frame_load::FindFrameError(fmt::format("{}/{}", mount_point_, target.path),
                                                   options_.frame_size, target.identity);
    if (error.empty()) error = FindAbsenceError(mount_point_, target.temporary_path);
    ++result_.verifications;
    if (error.empty()) {
      result_.latencies.Record(Clock::now() - read_time);
    } else {
      ++result_.errors["verify_" + error];
    }
  }
}

// A group of `racer_count` consecutive tasks shares a directory, and the names of its raced frames.
FrameJob::Target FrameJob::MakeTarget(size_t task_index, size_t frame_index) const {
  const size_t group_index = task_index / options_.racer_count;
  const std::string group_name = fmt::format("{}.group{}", options_.job_name, group_index);
  const size_t directory_index =
      mendfs::bench::ZipfDistribution(options_.directory_count).GetIndex(HashToFraction(group_name));
  const bool is_raced =
      HashToFraction(fmt::format("{}.{}", group_name, frame_index)) < options_.raced_fraction;
  const std::string path = fmt::format(
      "{}/{}.{}.exr", MakeShotPath(directory_index, options_.depth),
      is_raced ? group_name : fmt::format("{}.task{}", options_.job_name, task_index), frame_index);
  return {.path = path,
          .temporary_path = fmt::format("{}.tmp{}", path, task_index),
          .identity = {.frame_id = ComputeFrameId(path),
                       .first_writer = is_raced ? group_index * options_.racer_count : task_index,
                       .writer_count = is_raced ? options_.racer_count : 1}};
}

bool FrameJob::PublishFrame(const Target& target, const frame_load::Frame& frame) {
  const std::string path = fmt::format("{}/{}", mount_point_, target.path);
  const std::string temporary_path = fmt::format("{}/{}", mount_point_, target.temporary_path);
  int descriptor = -1;
  const auto create_file = [&] {
    descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE);
    return descriptor >= 0;
  };
  if (!MeasureCall("create", create_file)) return false;
  bool is_written = true;
  for (size_t offset = 0; is_written && offset < frame.size();) {
    is_written = MeasureCall("write", [&] {
      const ssize_t size =
          write(descriptor, &frame[offset], std::min(options_.write_size, frame.size() - offset));
      offset += std::max<ssize_t>(size, 0);
      return size > 0;
    });
  }
  return MeasureCall("close", [&] { return close(descriptor) == 0; }) && is_written &&
         MeasureCall(target.identity.writer_count > 1 ? "raced_rename" : "rename",
                     [&] { return rename(temporary_path.c_str(), path.c_str()) == 0; });
}

bool FrameJob::MeasureCall(const char* name, const std::function<bool()>& call) {
  const TimePoint call_time = Clock::now();
  const bool has_succeeded = call();
  if (!has_succeeded) ++result_.errors[frame_load::FormatErrno(name)];
  const TimePoint end_time = Clock::now();
  result_.latencies_by_call[name].Record(end_time - call_time);
  const double seconds = Seconds(end_time - call_time).count();
  task_.total_seconds_by_call[name] += seconds;
  task_.max_call_seconds = std::max(task_.max_call_seconds, seconds);
  if (result_.latencies.total_count == 0)
    task_.first_frame_seconds_by_call[name] = Seconds(end_time - start_time_).count();
  return has_succeeded;
}

}  // namespace farm_load
