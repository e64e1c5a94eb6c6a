#include "latency/measured_load.h"

#include <spdlog/spdlog.h>

namespace mendfs {
namespace {

constexpr size_t kClientHostCount = 4;
constexpr int kTasksPerPublisher = 4;
constexpr Duration kMaxRacerPause = 200ms;
constexpr size_t kProbeCallsPerListing = 8;
constexpr size_t kLargeWriteBytes = size_t{1} << 20U;
constexpr Duration kLargeWriteInterval = 50ms;
constexpr std::string_view kRacedName = "raced";

}  // namespace

SimulatedClient& MeasuredLoad::AddClient(SimulatedHost& host) {
  SimulatedClient& client = cluster_.AddClient(host);
  client.GetSession().cluster.tracer.SetSlowCallThreshold(latency_limit_);
  return client;
}

void MeasuredLoad::RecordLatency(CallStatistics& statistics, Duration start_time) const {
  const Duration latency = GetTime() - start_time;
  ++statistics.call_count;
  statistics.slow_count += latency > latency_limit_ ? 1 : 0;
  statistics.max_latency = std::max(statistics.max_latency, latency);
}

CallStatistics MeasuredLoad::GetStatistics() const {
  CallStatistics statistics = statistics_;
  for (const Duration start_time : running_start_times_) RecordLatency(statistics, start_time);
  return statistics;
}

template <typename T>
Task<Result<T>> MeasuredLoad::MeasureCall(Session& session, std::string_view operation,
                                          Task<Result<T>> call) {
  const auto start_time = running_start_times_.insert(GetTime());
  const CallTrace trace(session.cluster.tracer, operation, 0,
                        fmt::format("{} at {} ms", phase_, *start_time / 1ms));
  Result<T> result = co_await call;
  RecordLatency(statistics_, *start_time);
  running_start_times_.erase(start_time);
  if (!result) {
    ++statistics_.error_count;
    spdlog::error("{} failed in phase {}: {}", operation, phase_, FormatError(result.error()));
  }
  co_return result;
}

Task<Result<>> MeasuredLoad::PublishFrame(Session& session, bool is_raced) {
  const std::string number = std::to_string(++frame_count_);
  const Location location =
      is_raced ? Location{raced_directory_id_, std::string(kRacedName)} : Location{kRootId, number};
  const Location temporary{location.directory_id, location.name + ".tmp" + number};
  CO_ASSIGN_OR_RETURN(
      const Attributes file,
      co_await MeasureCall(session, "create", Create(session, {}, temporary, {S_IFREG | 0644})));
  std::shared_ptr<void> handle = session.KeepOpen(file.file_id, ReportMode::kDeferred);
  CO_RETURN_IF_ERROR(
      co_await MeasureCall(session, "write", Write(session, {}, file.file_id, 0, frame_content_)));
  handle.reset();
  CO_RETURN_IF_ERROR(co_await MeasureCall(session, is_raced ? "raced rename" : "rename",
                                          Rename(session, {}, temporary, location, RenameMode::kReplace)));
  if (is_raced) co_return {};
  co_return co_await MeasureCall(session, "unlink", Unlink(session, {}, location));
}

Task<> MeasuredLoad::RunPublisher(SimulatedClient& client, Duration start_time, Duration interval) {
  for (;; start_time += interval) {
    co_await client.host.Sleep(start_time - GetTime());
    std::ignore = co_await PublishFrame(client.GetSession(), /*is_raced=*/false);
  }
}

Task<> MeasuredLoad::RunRacer(SimulatedClient& client) {
  while (true) {
    co_await client.host.Sleep(client.host.DrawDuration(kMaxRacerPause));
    std::ignore = co_await PublishFrame(client.GetSession(), /*is_raced=*/true);
  }
}

Task<> MeasuredLoad::RunProbe(SimulatedClient& client) {
  Session& session = client.GetSession();
  const Location raced{raced_directory_id_, std::string(kRacedName)};
  for (size_t index = 0;; ++index) {
    co_await client.host.Sleep(shape_.probe_interval);
    const Location location{kRootId, fmt::format("observed{}", index)};
    std::ignore = co_await MeasureCall(session, "create", Create(session, {}, location, {S_IFREG | 0644}));
    if (shape_.racer_count == 0) continue;
    std::ignore = co_await MeasureCall(session, "lookup", LookUp(session, {}, raced));
    if (index % kProbeCallsPerListing != 0) continue;
    DirectoryCursor cursor;
    std::ignore =
        co_await MeasureCall(session, "readdir", ReadDirectory(session, raced_directory_id_, cursor));
  }
}

Task<Result<>> MeasuredLoad::CreateLargeFile(Session& session) {
  const Location location{kRootId, "large"};
  CO_ASSIGN_OR_RETURN(const Attributes file, co_await Create(session, {}, location, {S_IFREG | 0644}));
  large_file_id_ = file.file_id;
  const Buffer content = Buffer::Adopt(std::string(kLargeWriteBytes, 'x'));
  for (uint64_t offset = 0; offset < shape_.large_file_bytes; offset += kLargeWriteBytes)
    CO_RETURN_IF_ERROR(co_await Write(session, {}, large_file_id_, offset, content));
  co_return {};
}

Task<> MeasuredLoad::RunLargeFileWriter(SimulatedClient& client) {
  Session& session = client.GetSession();
  const Buffer content = Buffer::Adopt(std::string(kLargeWriteBytes, 'y'));
  const auto draw_offset = [&] { return client.host.DrawRandom() % shape_.large_file_bytes; };
  for (uint64_t size = shape_.large_file_bytes + kLargeWriteBytes;; size += kLargeWriteBytes) {
    co_await client.host.Sleep(kLargeWriteInterval);
    std::ignore = co_await MeasureCall(session, "overwrite",
                                       Write(session, {}, large_file_id_, draw_offset(), content));
    std::ignore =
        co_await MeasureCall(session, "read", Read(session, large_file_id_, draw_offset(), kLargeWriteBytes));
    std::ignore =
        co_await MeasureCall(session, "truncate", SetAttributes(session, {}, large_file_id_, {.size = size}));
  }
}

Task<Result<>> MeasuredLoad::Prepare() {
  std::vector<SimulatedHost*> hosts;
  hosts.reserve(kClientHostCount);
  for (size_t index = 0; index < kClientHostCount; ++index)
    hosts.push_back(&simulation_.AddHost(fmt::format("farm{}", index)));
  for (size_t index = 0; index < shape_.client_count + shape_.racer_count; ++index) {
    clients_.push_back(&AddClient(*hosts[index % kClientHostCount]));
    CO_RETURN_IF_ERROR(co_await PublishFrame(clients_.back()->GetSession(), /*is_raced=*/false));
  }
  Session& session = clients_.front()->GetSession();
  const Location location{kRootId, "shot"};
  CO_ASSIGN_OR_RETURN(const Attributes directory, co_await Create(session, {}, location, {S_IFDIR | 0777}));
  raced_directory_id_ = directory.file_id;
  if (shape_.large_file_bytes > 0) CO_RETURN_IF_ERROR(co_await CreateLargeFile(session));
  co_return co_await PublishFrame(session, /*is_raced=*/true);
}

void MeasuredLoad::Start() {
  const Duration interval = Duration(1s) / shape_.publish_rate;
  const int task_count = kTasksPerPublisher * static_cast<int>(shape_.client_count);
  for (int index = 0; index < task_count; ++index) {
    tasks_.Spawn(RunPublisher(*clients_[index % shape_.client_count], GetTime() + index * interval,
                              task_count * interval));
  }
  for (size_t index = shape_.client_count; index < clients_.size(); ++index)
    tasks_.Spawn(RunRacer(*clients_[index]));
  tasks_.Spawn(RunProbe(AddClient(simulation_.AddHost("probe"))));
  if (shape_.large_file_bytes > 0) tasks_.Spawn(RunLargeFileWriter(AddClient(simulation_.AddHost("writer"))));
}

}  // namespace mendfs
