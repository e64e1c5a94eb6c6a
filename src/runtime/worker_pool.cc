#include "runtime/worker_pool.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "runtime/event_loop.h"

namespace mendfs {

WorkerPool::WorkerPool(EventLoop& loop, size_t thread_count)
    : loop_(loop), threads_(std::make_unique<asio::thread_pool>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

Task<> WorkerPool::Execute(std::function<void()> job) {
  const auto completed = std::make_shared<Signal>(loop_);
  asio::post(*threads_, [&loop = loop_, job = std::move(job), completed = completed]() mutable {
    job();
    loop.Post([completed = std::move(completed)] { completed->NotifyOne(); });
  });
  co_await completed->Wait();
}

}  // namespace mendfs
