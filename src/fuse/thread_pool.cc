#include "fuse/thread_pool.h"

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

namespace mendfs::fuse {
namespace {

constexpr std::chrono::seconds kMaxIdleTime(10);

}  // namespace

struct ThreadPool::State {
  void RunFunctions() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait_for(lock, kMaxIdleTime, [this] { return !functions.empty() || min_thread_count == 0; });
      if (functions.empty() && thread_count > min_thread_count) break;
      if (functions.empty()) continue;
      std::function<void()> function = std::move(functions.front());
      functions.pop_front();
      ++busy_count;
      lock.unlock();
      std::exchange(function, nullptr)();
      lock.lock();
      --busy_count;
    }
    --thread_count;
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::function<void()>> functions;
  size_t min_thread_count = 0;  // 0 once the pool has been destroyed.
  size_t thread_count = 0;
  size_t busy_count = 0;
};

ThreadPool::ThreadPool(size_t min_thread_count) : state_(std::make_shared<State>()) {
  const std::lock_guard lock(state_->mutex);
  state_->min_thread_count = min_thread_count;
  for (size_t count = 0; count < min_thread_count; ++count) StartThread();
}

ThreadPool::~ThreadPool() {
  const std::lock_guard lock(state_->mutex);
  state_->min_thread_count = 0;
  state_->changed.notify_all();
}

bool ThreadPool::Run(std::function<void()> function) {
  const std::lock_guard lock(state_->mutex);
  if (state_->functions.size() + state_->busy_count >= state_->thread_count) StartThread();
  if (state_->thread_count == 0) return false;
  state_->functions.push_back(std::move(function));
  state_->changed.notify_one();
  return true;
}

void ThreadPool::StartThread() {
  try {
    std::thread([state = state_] { state->RunFunctions(); }).detach();
  } catch (const std::system_error&) {
    return;
  }
  ++state_->thread_count;
}

}  // namespace mendfs::fuse
