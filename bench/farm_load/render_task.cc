#include "render_task.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <boost/asio/post.hpp>
#include <deque>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>
#include <utility>

#include "frame_job.h"
#include "frame_load/frame.h"
#include "shared_tree.h"

namespace farm_load {
namespace {

using frame_load::FormatErrno;
using mendfs::bench::Clock;
using mendfs::bench::Schedule;
using mendfs::bench::Seconds;

constexpr size_t kAssetCount = 50;
constexpr size_t kListedFrameCount = 200;
constexpr size_t kInputFileSize = 4096;
constexpr size_t kRetainedFrameCount = 4;
constexpr const char* kLockedFilePath = "tools/scene.h5";
constexpr const char* kProgramPath = "tools/true";
// Between two steps a mount settles its changes, and its counters are read twice.
constexpr Seconds kStepGap(1);
constexpr Seconds kCounterMargin = kStepGap / 4;

struct RetainedFrame {
  bool IsBeingVerified() const {
    return verification.valid() && verification.wait_for(Seconds::zero()) != std::future_status::ready;
  }

  std::string path;
  std::shared_future<std::string> verification;
};

std::string MakeAssetPath(std::string_view directory, size_t index) {
  return fmt::format("tools/{}/{}.py", directory, index);
}

std::string PublishFrame(const std::string& mount_point, const std::string& path, size_t frame_size,
                         size_t write_size) {
  thread_local frame_load::Frame frame;
  frame.resize(frame_size);
  frame_load::FillFrame(frame, ComputeFrameId(path), 0);
  const std::string final_path = fmt::format("{}/{}", mount_point, path);
  const std::string temporary_path = final_path + ".tmp1";
  std::string error = frame_load::CreateFrameFile(temporary_path, frame, write_size);
  if (error.empty() && rename(temporary_path.c_str(), final_path.c_str()) != 0) return FormatErrno("rename");
  return error;
}

std::string FindContentError(const std::string& mount_point, const std::string& path, size_t frame_size) {
  return frame_load::FindFrameError(fmt::format("{}/{}", mount_point, path), frame_size,
                                    {ComputeFrameId(path), 0, 1});
}

std::string FormatErrorCode(const char* operation, const std::error_code& error) {
  errno = error.value();
  return error ? FormatErrno(operation) : "";
}

// Returns no members for another file system.
nlohmann::json ReadMountCounters(const std::string& mount_point) {
  std::string text(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(mount_point.c_str(), "system.mendfs.counters", text.data(), text.size());
  if (size < 0) return nlohmann::json::object();
  text.resize(size);
  return nlohmann::json::parse(text);
}

Counts SubtractCounters(const nlohmann::json& current, const nlohmann::json& initial, const char* field) {
  Counts counts;
  for (const auto& [operation, counters] : current.items()) {
    counts[operation] = counters.at(field).get<uint64_t>() -
                        (initial.contains(operation) ? initial.at(operation).at(field).get<uint64_t>() : 0);
  }
  return counts;
}

}  // namespace

void PrepareTree(const Options& options) {
  const std::filesystem::path root = options.mount_points.front();
  for (size_t index = 0; index < kDirectoryCount; ++index)
    create_directories(root / MakeShotPath(index, options.depth));
  for (const char* path : {"tools/user", "tools/site", "tools/lib", "shows/film/plates"})
    create_directories(root / path);
  const auto publish_input = [&](const std::string& path) {
    const std::string error = PublishFrame(root, path, kInputFileSize, kInputFileSize);
    if (!error.empty()) throw std::runtime_error(fmt::format("cannot publish {}: {}", path, error));
  };
  for (size_t index = 0; index < kAssetCount; ++index) publish_input(MakeAssetPath("lib", index));
  for (size_t index = 0; index < kListedFrameCount; ++index)
    publish_input(fmt::format("shows/film/plates/{}.exr", index));
  publish_input(kLockedFilePath);
  copy_file("/bin/true", root / kProgramPath, std::filesystem::copy_options::overwrite_existing);
}

RenderTask::RenderTask(const Options& options, size_t mount_index)
    : options_(options),
      mount_point_(options.mount_points[mount_index]),
      verifier_mount_point_(options.mount_points.rbegin()[mount_index % options.verifier_count]),
      task_index_(mount_index * options.machine_count + options.machine_index),
      task_name_(fmt::format("{:.3f}-{}-{}", options.start_unix_seconds, options.machine_index, mount_index)),
      random_generator_(ComputeFrameId(task_name_)),
      directory_distribution_(kDirectoryCount) {}

std::vector<StepResult> RenderTask::RunSteps() {
  std::vector<StepResult> results;
  TimePoint start_time = mendfs::bench::ConvertUnixSeconds(options_.start_unix_seconds);
  for (const Step& step : options_.steps) {
    std::this_thread::sleep_until(start_time - kCounterMargin);
    const nlohmann::json initial_counters = ReadMountCounters(mount_point_);
    std::this_thread::sleep_until(start_time);
    step_end_time_ = start_time + duration_cast<Clock::duration>(Seconds(step.duration_seconds));
    TaskResult task{.task_index = task_index_};
    RunStep(step, start_time, task);
    task.finish_seconds = Seconds(Clock::now() - start_time).count();
    result_.tasks.push_back(std::move(task));
    std::this_thread::sleep_for(kCounterMargin);
    const nlohmann::json counters = ReadMountCounters(mount_point_);
    result_.requests_by_operation = SubtractCounters(counters, initial_counters, "requests");
    result_.nanoseconds_by_operation = SubtractCounters(counters, initial_counters, "total_nanoseconds");
    FinishVerifications();
    results.push_back(std::exchange(result_, {}));
    start_time = step_end_time_ + duration_cast<Clock::duration>(kStepGap);
  }
  return results;
}

void RenderTask::RunStep(const Step& step, TimePoint start_time, TaskResult& task) {
  switch (step.type) {
    case StepType::kMkdir:
      StartJob(start_time);
      break;
    case StepType::kAssets:
      RecordOutcome(start_time, ReadAssets());
      break;
    case StepType::kList:
      RecordOutcome(start_time, ListFrames());
      break;
    case StepType::kCreate:
      RecordOutcome(start_time, OpenNewFile());
      break;
    case StepType::kSharedLock:
    case StepType::kExclusiveLock:
      RecordOutcome(start_time, ReadLockedFile(step.type == StepType::kSharedLock ? LOCK_SH : LOCK_EX));
      break;
    case StepType::kExecute:
      RecordOutcome(start_time, RunProgram());
      break;
    case StepType::kPublish:
    case StepType::kScatter:
      PublishFrames(step, start_time);
      break;
    case StepType::kJob:
    case StepType::kPacedJob:
      FrameJob(options_, mount_point_, result_, task, start_time).PublishFrames(step);
      break;
    case StepType::kVerifyJob:
      FrameJob(options_, mount_point_, result_, task, start_time).VerifyFrames();
      break;
    case StepType::kIdle:
      std::this_thread::sleep_until(start_time + Seconds(step.duration_seconds));
      break;
  }
}

// A later mkdir step of the run finds the directory of the first one.
void RenderTask::StartJob(TimePoint start_time) {
  const std::string directory =
      fmt::format("shows/film/seq0/job{:.3f}/light/v001", options_.start_unix_seconds);
  const std::string path = fmt::format("{}/{}", directory, MakeFrameName());
  std::error_code mkdir_error;
  std::filesystem::create_directories(fmt::format("{}/{}", mount_point_, directory), mkdir_error);
  const std::string error = mkdir_error
                                ? FormatErrorCode("mkdir", mkdir_error)
                                : PublishFrame(mount_point_, path, options_.frame_size, options_.write_size);
  if (RecordOutcome(start_time, error)) StartFrameVerification(path);
}

void RenderTask::PublishFrames(const Step& step, TimePoint start_time) {
  Schedule schedule({.rate_per_second = step.rate_per_second,
                     .duration_seconds = step.duration_seconds,
                     .phase = std::uniform_real_distribution()(random_generator_)},
                    start_time);
  size_t directory_index = directory_distribution_.DrawIndex(random_generator_);
  std::deque<RetainedFrame> frames;
  while (const std::optional<TimePoint> scheduled_time = schedule.TakeNextStart()) {
    if (step.type == StepType::kScatter)
      directory_index = (directory_index + 1 + random_generator_() % (kDirectoryCount - 1)) % kDirectoryCount;
    const std::string path =
        fmt::format("{}/{}", MakeShotPath(directory_index, options_.depth), MakeFrameName());
    std::this_thread::sleep_until(*scheduled_time);
    if (!RecordOutcome(*scheduled_time,
                       PublishFrame(mount_point_, path, options_.frame_size, options_.write_size)))
      continue;
    frames.push_back(
        {path, DrawVerification() ? StartFrameVerification(path) : std::shared_future<std::string>()});
    if (frames.size() <= kRetainedFrameCount || frames.front().IsBeingVerified()) continue;
    UnlinkFrame(frames.front().path);
    frames.pop_front();
  }
  FinishVerifications();
  for (const RetainedFrame& frame : frames) UnlinkFrame(frame.path);
  result_.unstarted = schedule.CountUnstarted();
}

std::string RenderTask::ReadAssets() {
  for (size_t index = 0; index < kAssetCount; ++index) {
    std::string error = FindAbsenceError(mount_point_, MakeAssetPath("user", index));
    if (error.empty()) error = FindAbsenceError(mount_point_, MakeAssetPath("site", index));
    if (error.empty()) error = FindContentError(mount_point_, MakeAssetPath("lib", index), kInputFileSize);
    if (!error.empty()) return error;
    ++result_.verifications;
  }
  return {};
}

std::string RenderTask::ListFrames() {
  std::multiset<std::string> names;
  std::multiset<std::string> expected_names;
  for (size_t index = 0; index < kListedFrameCount; ++index)
    expected_names.insert(fmt::format("{}.exr", index));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(mount_point_ + "/shows/film/plates", error);
       !error && entry != end(entry); entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  if (error) return FormatErrorCode("list", error);
  ++result_.verifications;
  return names == expected_names ? "" : "listing_mismatch";
}

// A later create step of the run finds the file of the first one.
std::string RenderTask::OpenNewFile() {
  const std::string path =
      fmt::format("{}/shows/film/job{:.3f}.log", mount_point_, options_.start_unix_seconds);
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE);
  if (descriptor < 0) return FormatErrno("open");
  return close(descriptor) == 0 ? "" : FormatErrno("close");
}

std::string RenderTask::ReadLockedFile(int lock_operation) {
  const int descriptor =
      open(fmt::format("{}/{}", mount_point_, kLockedFilePath).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return FormatErrno("open");
  const std::string error = flock(descriptor, lock_operation) == 0
                                ? FindContentError(mount_point_, kLockedFilePath, kInputFileSize)
                                : FormatErrno("flock");
  ++result_.verifications;
  return close(descriptor) == 0 ? error : FormatErrno("close");
}

std::string RenderTask::RunProgram() {
  std::string path = fmt::format("{}/{}", mount_point_, kProgramPath);
  const std::array<char*, 2> arguments{path.data(), nullptr};
  pid_t process_id = 0;
  errno = posix_spawn(&process_id, path.c_str(), nullptr, nullptr, arguments.data(), environ);
  if (errno != 0) return FormatErrno("execute");
  int status = 0;
  if (waitpid(process_id, &status, 0) < 0) return FormatErrno("wait");
  return status == 0 ? "" : "program_failed";
}

std::shared_future<std::string> RenderTask::StartVerification(std::function<std::string()> find_error) {
  std::packaged_task<std::string()> task(std::move(find_error));
  verifications_.emplace_back(task.get_future());
  boost::asio::post(verifier_thread_, [task = std::move(task)]() mutable { task(); });
  return verifications_.back();
}

std::shared_future<std::string> RenderTask::StartFrameVerification(const std::string& path) {
  return StartVerification(
      [this, path] { return FindContentError(verifier_mount_point_, path, options_.frame_size); });
}

void RenderTask::FinishVerifications() {
  for (const auto& verification : std::exchange(verifications_, {})) {
    ++result_.verifications;
    if (const std::string& error = verification.get(); !error.empty()) ++result_.errors["verify_" + error];
  }
}

void RenderTask::UnlinkFrame(const std::string& path) {
  if (unlink(fmt::format("{}/{}", mount_point_, path).c_str()) != 0) {
    ++result_.errors[FormatErrno("unlink")];
  } else if (DrawVerification()) {
    StartVerification([this, path] { return FindAbsenceError(verifier_mount_point_, path); });
  }
}

bool RenderTask::DrawVerification() {
  return std::bernoulli_distribution(options_.verify_fraction)(random_generator_);
}

bool RenderTask::RecordOutcome(TimePoint scheduled_time, const std::string& error) {
  if (error.empty()) {
    result_.latencies.Record(Clock::now() - scheduled_time);
    if (Clock::now() <= step_end_time_) ++result_.completed_in_time;
  } else {
    ++result_.errors[error];
  }
  return error.empty();
}

std::string RenderTask::MakeFrameName() { return fmt::format("{}.{}.exr", task_name_, ++frame_count_); }

}  // namespace farm_load
