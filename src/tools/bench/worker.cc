#include "tools/bench/worker.h"

#include <cstring>
#include <deque>

#include "tools/bench/client_tasks.h"
#include "tools/workload/frame_content.h"

namespace mendfs::bench {
namespace {

constexpr uint64_t kRacedNamesPerDirectory = 4;
// With --unlink, each publisher keeps this many of its latest frames.
constexpr size_t kRetainedFrameCount = 8;
// The sample for the final verification, over all workers.
constexpr uint64_t kMaxSampleFrames = 2000;
constexpr uint64_t kMaxSampleBytes = 512U << 20U;
constexpr Duration kDelayAfterError = 10ms;
// Random lookups then reach 98% of the servers.
constexpr size_t kWarmUpLookupsPerSet = 6;

}  // namespace

Worker::Worker(Workload& workload, const Client& verifier)
    : workload_(workload),
      options_(workload.options),
      verifier_(verifier),
      directory_distribution_(options_.directory_count) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_generator_.seed(seed);
}

Task<> Worker::WarmUp(const Client& client) {
  co_await client.Stat(workload_.names.GetRootPath());
  for (size_t index = 0; index < kWarmUpLookupsPerSet * workload_.names.GetSetCount(); ++index) {
    if (std::chrono::system_clock::now().time_since_epoch() + 1s > Seconds(options_.start_unix_seconds))
      break;
    const size_t directory_index = random_generator_() % options_.directory_count;
    co_await client.Stat(workload_.names.MakePath(directory_index, std::to_string(random_generator_())));
  }
}

template <typename T>
Task<Result<T>> Worker::MeasureCall(std::string_view call_name, const std::string& path,
                                    Operation<T> operation) {
  const Clock::time_point start_time = Clock::now();
  Result<T> result = co_await std::move(operation);
  statistics_.max_call_latency = std::max(statistics_.max_call_latency, Clock::now() - start_time);
  if (!result) RecordError(call_name, path, result.error());
  co_return result;
}

Task<> Worker::RunPublisher(const Client& client) {
  std::deque<Frame> retained_frames;
  while (const std::optional<Clock::time_point> start_time = ScheduleNextPublish()) {
    if (const Duration delay = *start_time - Clock::now(); delay > 0ns) co_await client.Sleep(delay);
    Frame frame = ChooseFrame();
    const Result<> result = co_await PublishFrame(client, frame);
    IntervalStatistics& interval = GetCurrentInterval();
    interval.latencies.Record(Clock::now() - *start_time);
    if (!result) {
      co_await client.Sleep(kDelayAfterError);
      continue;
    }
    ++interval.publish_count;
    if (std::bernoulli_distribution(options_.verified_share)(random_generator_)) {
      co_await VerifyFrame(verifier_, frame, statistics_.verified_during_count);
    }
    if (!options_.unlinks_frames || frame.is_raced) {
      OfferToSample(std::move(frame));
      continue;
    }
    retained_frames.push_back(std::move(frame));
    if (retained_frames.size() <= kRetainedFrameCount) continue;
    const std::string& oldest_path = retained_frames.front().path;
    co_await MeasureCall("unlink", oldest_path, client.Unlink(oldest_path));
    retained_frames.pop_front();
  }
  for (Frame& frame : retained_frames) OfferToSample(std::move(frame));
}

std::optional<Clock::time_point> Worker::ScheduleNextPublish() {
  if (options_.should_stop && options_.should_stop()) return std::nullopt;
  return workload_.schedule->TakeNextStart();
}

Worker::Frame Worker::ChooseFrame() {
  Frame frame{.id = random_generator_(),
              .directory_index = directory_distribution_.DrawIndex(random_generator_),
              .is_raced = std::bernoulli_distribution(options_.raced_share)(random_generator_)};
  const std::string stem = frame.is_raced ? fmt::format("raced.{}.exr", frame.id % kRacedNamesPerDirectory)
                                          : fmt::format("frame.{:016x}.exr", frame.id);
  frame.path = workload_.names.MakePath(frame.directory_index, stem);
  return frame;
}

Task<Result<>> Worker::PublishFrame(const Client& client, const Frame& frame) {
  std::string content = MakeFrameContent(frame.id, frame.path, options_.frame_bytes);
  if (options_.uses_publish_file) {
    CO_RETURN_IF_ERROR(
        co_await MeasureCall("publish", frame.path, client.PublishFile(frame.path, std::move(content))));
    co_return {};
  }
  const std::string_view final_name = std::string_view(frame.path).substr(frame.path.rfind('/') + 1);
  const std::string path = workload_.names.MakePath(
      frame.directory_index, options_.uses_random_names
                                 ? fmt::format("tmp{:016x}", random_generator_())
                                 : fmt::format("{}.tmp{:016x}", final_name, random_generator_()));
  CO_ASSIGN_OR_RETURN(const FileHandle file, co_await MeasureCall("create", path, client.Create(path)));
  CO_RETURN_IF_ERROR(co_await MeasureCall("write", path, client.Write(file, 0, std::move(content))));
  CO_RETURN_IF_ERROR(co_await MeasureCall("close", path, client.Close(file)));
  co_return co_await MeasureCall("rename", frame.path, client.Rename(path, frame.path));
}

Task<> Worker::VerifyFrame(const Client& client, const Frame& frame, uint64_t& verified_count) {
  const Result<std::string> content = co_await client.ReadFile(frame.path);
  const Result<> result = content.and_then([&](const std::string& bytes) {
    return VerifyFrameContent(bytes, frame.is_raced ? std::nullopt : std::optional(frame.id), frame.path,
                              options_.frame_bytes);
  });
  if (result) {
    ++verified_count;
  } else {
    ++statistics_.verification_failure_count;
    RecordError("verify", frame.path, result.error());
  }
}

Task<> Worker::VerifySample(const Client& client) {
  // One failure is enough: with no quorum, each further frame would take a whole timeout.
  const uint64_t initial_failure_count = statistics_.verification_failure_count;
  while (!sample_.empty() && statistics_.verification_failure_count == initial_failure_count) {
    const Frame frame = std::move(sample_.back());
    sample_.pop_back();
    co_await VerifyFrame(client, frame, statistics_.verified_after_count);
  }
}

// Reservoir sampling.
void Worker::OfferToSample(Frame frame) {
  const uint64_t total_capacity = std::min(kMaxSampleFrames, kMaxSampleBytes / (options_.frame_bytes + 1));
  ++offered_count_;
  if (sample_.size() <= total_capacity / options_.thread_count) {
    sample_.push_back(std::move(frame));
  } else if (const uint64_t index = random_generator_() % offered_count_; index < sample_.size()) {
    sample_[index] = std::move(frame);
  }
}

void Worker::RecordError(std::string_view call_name, const std::string& path, const Error& error) {
  const char* error_name = strerrorname_np(error.code);
  ++GetCurrentInterval().error_count;
  ++statistics_.error_counts_by_name[error_name == nullptr ? std::to_string(error.code) : error_name];
  if (statistics_.first_error.empty()) {
    statistics_.first_error = fmt::format("{} {}: {}", call_name, path, FormatError(error));
  }
}

IntervalStatistics& Worker::GetCurrentInterval() {
  return statistics_
      .intervals[Seconds(Clock::now() - workload_.start_time).count() / options_.interval_seconds];
}

}  // namespace mendfs::bench
