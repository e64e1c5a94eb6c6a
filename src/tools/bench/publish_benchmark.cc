#include "tools/bench/publish_benchmark.h"

#include <algorithm>
#include <ctime>
#include <deque>
#include <limits>
#include <thread>

#include "tools/bench/client_tasks.h"
#include "tools/bench/worker.h"

namespace mendfs {
namespace {

using bench::ClientTask;
using bench::Seconds;
using bench::Worker;

constexpr double kMaxBytesInFlight = 32.0 * (1U << 30U);
constexpr size_t kVerifiersPerThread = 16;
// Above this size, copying dominates the client's CPU time.
constexpr uint64_t kLargeFrameBytes = 128 * 1024;

Result<> CheckRange(std::string_view option, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(EINVAL, "{} is {}; expected {} to {}", option, value, minimum, maximum);
}

Result<> CheckOptions(const PublishBenchmarkOptions& options) {
  RETURN_IF_ERROR(CheckRange("--clients", options.client_count, 1, 1'000'000));
  RETURN_IF_ERROR(CheckRange("--size", options.frame_bytes, 0, 1U << 30U));
  RETURN_IF_ERROR(
      CheckRange("--clients times --size", options.client_count * options.frame_bytes, 0, kMaxBytesInFlight));
  if (options.frame_count == 0)
    RETURN_IF_ERROR(CheckRange("--duration", options.duration_seconds, 0.001, 1'000'000));
  RETURN_IF_ERROR(CheckRange("--sessions", options.session_count, 0, options.client_count));
  const size_t max_threads = options.session_count > 0 ? options.session_count : options.client_count;
  RETURN_IF_ERROR(CheckRange("--threads", options.thread_count, 0, std::min<size_t>(max_threads, 256)));
  if (options.rate_per_second != 0)
    RETURN_IF_ERROR(CheckRange("--rate", options.rate_per_second, 0.001, 1e9));
  RETURN_IF_ERROR(CheckRange("--directories", options.directory_count, 1, 1'000'000));
  RETURN_IF_ERROR(CheckRange("--raced-share", options.raced_share, 0, 1));
  RETURN_IF_ERROR(CheckRange("--verified-share", options.verified_share, 0, 1));
  RETURN_IF_ERROR(CheckRange("--start-at", options.start_unix_seconds, 0, std::time(nullptr) + 3600));
  return CheckRange("--interval", options.interval_seconds, 0.01, 1'000'000);
}

// Fewer threads make larger batches. A local cluster needs half of the cores for its servers.
PublishBenchmarkOptions DeriveDefaults(PublishBenchmarkOptions options) {
  if (options.thread_count == 0) {
    const size_t clients_per_thread = options.frame_bytes >= kLargeFrameBytes ? 2 : 16;
    const size_t thread_limit = std::max(1U, std::thread::hardware_concurrency() / 2);
    options.thread_count = std::clamp<size_t>(options.client_count / clients_per_thread, 1, thread_limit);
    if (options.session_count > 0)
      options.thread_count = std::min(options.thread_count, options.session_count);
  }
  if (options.session_count == 0) options.session_count = options.thread_count;
  return options;
}

bench::Schedule::Options MakeScheduleOptions(const PublishBenchmarkOptions& options) {
  if (options.frame_count == 0) return {options.rate_per_second, options.duration_seconds};
  return {options.rate_per_second, std::numeric_limits<double>::infinity(), options.frame_count};
}

// Session i and worker i run on thread i % thread_count.
Result<std::deque<Client>> ConnectSessions(const PublishBenchmarkOptions& options) {
  const ClientOptions client_options{
      .slow_call_threshold = std::chrono::milliseconds(options.slow_call_milliseconds),
      .is_never_paused = options.is_never_paused};
  std::deque<Client> sessions;
  while (sessions.size() < options.thread_count) {
    ASSIGN_OR_RETURN(Client client, Client::Connect(options.config_path, client_options));
    sessions.push_back(std::move(client));
  }
  while (sessions.size() < options.session_count) {
    sessions.push_back(sessions[sessions.size() % options.thread_count].CreateSession(client_options));
  }
  return sessions;
}

// Runs `task_count` calls of a Worker member, spread over `sessions`.
void RunWorkers(std::deque<Worker>& workers, const std::deque<Client>& sessions, size_t task_count,
                const std::function<Task<>(Worker&, const Client&)>& member) {
  std::vector<ClientTask> tasks;
  tasks.reserve(task_count);
  for (size_t index = 0; index < task_count; ++index) {
    const size_t session_index = index % sessions.size();
    const Client& client = sessions[session_index];
    tasks.push_back({client, member(workers[session_index % workers.size()], client)});
  }
  bench::RunClientTasks(std::move(tasks));
}

}  // namespace

Result<PublishBenchmarkResult> RunPublishBenchmark(const PublishBenchmarkOptions& options) {
  RETURN_IF_ERROR(CheckOptions(options));
  PublishBenchmarkResult result{.options = DeriveDefaults(options)};
  ASSIGN_OR_RETURN(const std::deque<Client> sessions, ConnectSessions(result.options));
  ASSIGN_OR_RETURN(const auto names, bench::FrameNamespace::Create(sessions.front(), options));
  bench::Workload workload{.options = result.options, .names = names};
  std::deque<Client> verifiers;
  std::deque<Worker> workers;
  for (size_t index = 0; index < result.options.thread_count; ++index) {
    workers.emplace_back(workload, verifiers.emplace_back(sessions[index].CreateSession()));
  }
  RunWorkers(workers, sessions, sessions.size(), &Worker::WarmUp);

  std::this_thread::sleep_until(bench::ConvertUnixSeconds(options.start_unix_seconds));
  if (options.handle_start) options.handle_start();
  result.directory = names.GetRootPath();
  result.start_unix_seconds = Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
  workload.start_time = bench::Clock::now();
  workload.schedule = std::make_unique<bench::Schedule>(MakeScheduleOptions(options), workload.start_time);
  const std::clock_t start_cpu_time = std::clock();
  RunWorkers(workers, sessions, options.client_count, &Worker::RunPublisher);
  const double cpu_microseconds = 1e6 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  result.elapsed_seconds = Seconds(bench::Clock::now() - workload.start_time).count();

  RunWorkers(workers, verifiers, verifiers.size() * kVerifiersPerThread, &Worker::VerifySample);
  bench::Statistics statistics;
  for (const Worker& worker : workers) statistics.Merge(worker.GetStatistics());
  bench::SummarizeStatistics(statistics, result);
  result.cpu_microseconds_per_publish = cpu_microseconds / std::max<uint64_t>(result.publish_count, 1);
  return result;
}

}  // namespace mendfs
