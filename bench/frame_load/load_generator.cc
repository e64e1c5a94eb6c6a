#include "load_generator.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <random>
#include <system_error>
#include <thread>

namespace frame_load {
namespace {

using mendfs::bench::Schedule;
using mendfs::bench::Seconds;

double GetElapsedMs(Clock::time_point start_time) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
}

bool SyncDirectory(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY);
  if (descriptor < 0) return false;
  const bool succeeded = fsync(descriptor) == 0;
  const int saved_errno = errno;
  close(descriptor);
  errno = saved_errno;
  return succeeded;
}

void CreateDirectory(const std::string& path) {
  if (mkdir(path.c_str(), 0755) != 0)
    throw std::system_error(errno, std::generic_category(), "mkdir " + path);
}

std::string MakeTemporaryName(const std::string& style, uint64_t frame_id, size_t thread_index,
                              uint64_t sequence) {
  if (style == "random") {
    const auto token = static_cast<uint32_t>(HashToUnitInterval(sequence ^ (thread_index << 40U)) * 0x1p32);
    return fmt::format("tmp{:08x}_{}_{}", token, thread_index, sequence);
  }
  return fmt::format("{}frame{}.exr.tmp{}_{}", style == "rsync" ? "." : "", frame_id, thread_index, sequence);
}

bool CanStat(const std::string& path) {
  struct stat attributes{};
  return stat(path.c_str(), &attributes) == 0;
}

}  // namespace

LoadGenerator::LoadGenerator(Options options)
    : options_(std::move(options)),
      statistics_(options_.thread_count + options_.reader_count),
      published_frames_(options_.thread_count),
      directory_distribution_(options_.directory_count, options_.zipf_exponent) {
  if (options_.race_fraction <= 0) return;
  for (size_t index = 0; index < options_.thread_count; index += options_.race_thread_count) {
    race_barriers_.emplace_back(options_.race_thread_count);
  }
}

void LoadGenerator::CreateNamespace() const {
  CreateDirectory(GetRootPath(0));
  for (size_t index = 0; index < options_.directory_count; ++index) {
    CreateDirectory(fmt::format("{}/d{}", GetRootPath(0), index));
  }
  // Hot names exist before the timed phase, so any later ENOENT is a file system error.
  Frame frame(options_.frame_size, '\0');
  for (uint64_t frame_id = 0; frame_id < options_.hot_name_count; ++frame_id) {
    Statistics statistics;
    FillFrame(frame, frame_id, 0);
    if (!PublishFrame({frame, frame_id}, statistics)) {
      throw std::runtime_error("cannot create a hot name: " + statistics.error_counts.begin()->first);
    }
  }
}

void LoadGenerator::RunTimedPhase() {
  std::mutex mutex;
  std::condition_variable thread_finished;
  size_t running_count = statistics_.size();
  // Not timed: a virtual machine may take seconds to fault in a gigabyte. See journal/large-frames.md.
  std::vector<Frame> frames(options_.thread_count, Frame(options_.frame_size, '\0'));
  std::vector<std::jthread> threads(statistics_.size());
  phase_.start_time = Clock::now();
  schedule_ = std::make_unique<Schedule>(
      Schedule::Options{options_.rate_per_second, options_.duration_seconds, options_.max_frame_count},
      phase_.start_time);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      index < options_.thread_count ? RunWriter(index, frames[index]) : RunReader(index);
      const std::scoped_lock lock(mutex);
      --running_count;
      thread_finished.notify_one();
    });
  }
  std::unique_lock lock(mutex);
  const Seconds timeout = schedule_->GetStartLimit() + Seconds(options_.grace_seconds);
  const bool has_finished = thread_finished.wait_for(lock, timeout, [&] { return running_count == 0; });
  phase_.unstarted_count = schedule_->CountUnstarted();
  if (!has_finished) {
    phase_.elapsed_seconds = options_.duration_seconds;
    phase_.blocked_thread_count = running_count;
    PrintReport();
    std::_Exit(3);
  }
  phase_.elapsed_seconds = GetElapsedMs(phase_.start_time) / 1000;
}

void LoadGenerator::VerifyPublishedFrames() {
  const size_t sample_limit =
      (options_.verify_after_count + options_.thread_count - 1) / options_.thread_count;
  std::vector<std::jthread> threads(options_.thread_count);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, index, sample_limit] {
      const std::vector<FrameIdentity>& frames = published_frames_[index];
      const size_t sample_count = std::min(sample_limit, frames.size());
      for (size_t sample = 0; sample < sample_count; ++sample) {
        VerifyFrame(frames[sample * frames.size() / sample_count], index + 1, "after_", statistics_[index]);
      }
    });
  }
}

std::string LoadGenerator::GetRootPath(size_t thread_index) const {
  return options_.mount_points[thread_index % options_.mount_points.size()] + "/" + options_.run_name;
}

std::string LoadGenerator::GetDirectoryPath(size_t thread_index, uint64_t frame_id) const {
  return fmt::format("{}/d{}", GetRootPath(thread_index),
                     directory_distribution_.GetIndex(HashToUnitInterval(frame_id)));
}

std::string LoadGenerator::GetFinalPath(size_t thread_index, uint64_t frame_id) const {
  return fmt::format("{}/frame{}.exr", GetDirectoryPath(thread_index, frame_id), frame_id);
}

bool LoadGenerator::PublishFrame(const Publish& publish, Statistics& statistics) const {
  const auto& [frame, frame_id, thread_index, sequence, race_barrier, queue_time] = publish;
  const std::string directory = GetDirectoryPath(thread_index, frame_id);
  const std::string final_path = GetFinalPath(thread_index, frame_id);
  const std::string temporary_path =
      directory + "/" + MakeTemporaryName(options_.temporary_style, frame_id, thread_index, sequence);
  StepDurations durations{};
  const auto run_step = [&](Step step, const auto& operation) {
    const Clock::time_point start_time = Clock::now();
    const bool succeeded = operation();
    if (!succeeded) statistics.RecordError(FormatErrno(kStepNames[step]));
    durations[step] = GetElapsedMs(start_time);
    return succeeded;
  };

  int descriptor = -1;
  bool succeeded = run_step(kOpen, [&] {
    descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
    return descriptor >= 0;
  });
  if (succeeded)
    succeeded = run_step(kWrite, [&] { return WriteFrame(descriptor, frame, options_.write_size); });
  if (succeeded && options_.fsync_file) succeeded = run_step(kFsync, [&] { return fsync(descriptor) == 0; });
  if (descriptor >= 0) succeeded = run_step(kClose, [&] { return close(descriptor) == 0; }) && succeeded;
  if (race_barrier) race_barrier->arrive_and_wait();
  if (!succeeded) return false;
  if (!run_step(kRename, [&] { return rename(temporary_path.c_str(), final_path.c_str()) == 0; }))
    return false;
  if (options_.fsync_directory && !run_step(kFsyncDirectory, [&] { return SyncDirectory(directory); })) {
    return false;
  }
  if (race_barrier && CanStat(temporary_path)) statistics.RecordVerificationFailure("source_exists");
  statistics.RecordPublish(queue_time, durations);
  return true;
}

void LoadGenerator::VerifyFrame(const FrameIdentity& expected, size_t thread_index,
                                const std::string& key_prefix, Statistics& statistics) const {
  ++statistics.verification_count;
  const std::string error =
      FindFrameError(GetFinalPath(thread_index, expected.frame_id), options_.frame_size, expected);
  if (!error.empty()) statistics.RecordVerificationFailure(key_prefix + error);
}

void LoadGenerator::RunWriter(size_t thread_index, Frame& frame) {
  Statistics& statistics = statistics_[thread_index];
  std::mt19937_64 random(thread_index);
  const size_t group_size = race_barriers_.empty() ? 1 : options_.race_thread_count;
  const size_t group_index = thread_index / group_size;
  std::barrier<>* group_barrier = race_barriers_.empty() ? nullptr : &race_barriers_[group_index];
  for (uint64_t sequence = 1; const auto start_time = schedule_->TakeNextStart(); ++sequence) {
    // Every member of a race group derives the same decision from (group_index, sequence).
    const bool is_raced = HashToUnitInterval(~((group_index << 40U) | sequence)) < options_.race_fraction;
    const size_t first_writer = is_raced ? group_index * group_size : thread_index;
    FrameIdentity identity{sequence * options_.thread_count + first_writer, first_writer,
                           is_raced ? group_size : 1};
    if (options_.hot_name_count > 0)
      identity = {sequence % options_.hot_name_count, 0, options_.thread_count};
    FillFrame(frame, identity.frame_id, thread_index);
    Publish publish{frame, identity.frame_id, thread_index, sequence, is_raced ? group_barrier : nullptr};
    if (schedule_->IsOpenLoop()) {
      std::this_thread::sleep_until(*start_time);
      publish.queue_time = Clock::now() - *start_time;
    }
    if (!PublishFrame(publish, statistics)) continue;
    if (is_raced) ++statistics.raced_count;
    if (options_.verify_after_count > 0) published_frames_[thread_index].push_back(identity);
    if (HashToUnitInterval(random()) < options_.verify_fraction) {
      VerifyFrame(identity, thread_index + 1, "", statistics);
    }
  }
  if (group_barrier) group_barrier->arrive_and_drop();
}

void LoadGenerator::RunReader(size_t thread_index) {
  Statistics& statistics = statistics_[thread_index];
  for (uint64_t sequence = 0; schedule_->IsWithinDuration(); ++sequence) {
    const FrameIdentity identity{sequence % options_.hot_name_count, 0, options_.thread_count};
    ++statistics.stat_count;
    if (!CanStat(GetFinalPath(thread_index, identity.frame_id))) {
      statistics.RecordVerificationFailure(FormatErrno("stat"));
    }
    VerifyFrame(identity, thread_index, "", statistics);
  }
}

}  // namespace frame_load
