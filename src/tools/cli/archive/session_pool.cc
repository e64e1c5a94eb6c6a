#include "tools/cli/archive/session_pool.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <latch>
#include <thread>

#include "runtime/tls_handshake.h"
#include "tools/cli/command_client.h"

namespace mendfs {

class SessionPool::Thread {
 public:
  Thread(const Config& config, NetworkOptions options, const Credentials& credentials) {
    std::promise<void> started;
    std::future<void> start = started.get_future();
    thread_ = std::jthread([&, started = std::move(started)]() mutable {
      try {
        RunLoop(config, std::move(options), credentials, started);
      } catch (const std::exception&) {
        if (client_ != nullptr) throw;
        started.set_exception(std::current_exception());
      }
      ReleaseTlsThreadState();
    });
    start.get();
  }

  void Stop() {
    client_->connection.loop.Stop();
    stop_returned_.count_down();
  }

  // Posts `handle_completion` to `caller_loop` after the job.
  void StartJob(const Job& job, EventLoop& caller_loop, absl::AnyInvocable<void()> handle_completion) {
    client_->connection.loop.Post([&, handle_completion = std::move(handle_completion)]() mutable {
      jobs_->Spawn(RunAndPost(job, caller_loop, std::move(handle_completion)));
    });
  }

  size_t job_count = 0;  // Only the pool's thread uses it.
  std::atomic<bool> drains = true;

 private:
  void RunLoop(const Config& config, NetworkOptions options, const Credentials& credentials,
               std::promise<void>& started) {
    CommandClient connection(config, std::move(options));
    connection.session.read_cache.limits.capacity_bytes = uint64_t{32} << 20U;  // Only for readahead.
    WorkerPool workers(connection.loop, kFileWorkerCount);
    FileClient client{connection, connection.session, workers, credentials};
    TaskScope jobs;
    client_ = &client;
    jobs_ = &jobs;
    started.set_value();
    connection.loop.Run();
    stop_returned_.wait();  // The call of Stop uses the loop.
    if (drains) connection.loop.RunUntilComplete(connection.session.Drain());
  }

  Task<> RunAndPost(const Job& job, EventLoop& caller_loop,
                    absl::AnyInvocable<void()> handle_completion) const {
    co_await job(*client_);
    caller_loop.Post(std::move(handle_completion));
  }

  FileClient* client_ = nullptr;
  TaskScope* jobs_ = nullptr;
  std::latch stop_returned_{1};
  std::jthread thread_;
};

SessionPool::SessionPool(EventLoop& loop) : loop_(loop) {}

Result<std::unique_ptr<SessionPool>> SessionPool::Start(FileClient& client) {
  constexpr unsigned kMaxThreadCount = 8;
  const Config& config = client.connection.config;
  ASSIGN_OR_RETURN(const NetworkOptions options, config.MakeNetworkOptions(Role::kClient));
  std::unique_ptr<SessionPool> pool(new SessionPool(client.connection.loop));
  while (pool->threads_.size() < std::clamp(std::thread::hardware_concurrency() / 2, 2U, kMaxThreadCount))
    pool->threads_.push_back(std::make_unique<Thread>(config, options, client.credentials));
  return pool;
}

SessionPool::~SessionPool() {
  for (const std::unique_ptr<Thread>& thread : threads_) thread->Stop();
}

Task<> SessionPool::RunJob(Job job) {
  Thread& thread = **std::ranges::min_element(threads_, {}, [](const auto& each) { return each->job_count; });
  Signal completed(loop_);
  ++thread.job_count;
  thread.StartJob(job, loop_, [&completed] { completed.NotifyOne(); });
  co_await completed.Wait();
  --thread.job_count;
}

void SessionPool::SkipDrain() {
  for (const std::unique_ptr<Thread>& thread : threads_) thread->drains = false;
}

}  // namespace mendfs
