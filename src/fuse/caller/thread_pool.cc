#include "fuse/caller/thread_pool.h"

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

// jemalloc maps a thread's arena at its first allocation, and crashes if that fails.
void ReserveArena() { operator delete(operator new(1)); }

}  // namespace

struct ThreadPool::State {
  void RunFunctions() {
    std::unique_lock lock(mutex);
    ++started_count;
    started.notify_one();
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
  std::condition_variable started;
  std::deque<std::function<void()>> functions;
  size_t min_thread_count = 0;  // 0 once the pool has been destroyed.
  size_t thread_count = 0;
  size_t started_count = 0;
  size_t busy_count = 0;
};

ThreadPool::ThreadPool(size_t min_thread_count) : state_(std::make_shared<State>()) {
  std::unique_lock lock(state_->mutex);
  state_->min_thread_count = min_thread_count;
  for (size_t count = 0; count < min_thread_count; ++count) StartThread(/*reserves_arena=*/true);
  state_->started.wait(lock, [this] { return state_->started_count == state_->thread_count; });
}

ThreadPool::~ThreadPool() {
  const std::lock_guard lock(state_->mutex);
  state_->min_thread_count = 0;
  state_->changed.notify_all();
}

bool ThreadPool::Run(std::function<void()> function) {
  const std::lock_guard lock(state_->mutex);
  if (state_->functions.size() + state_->busy_count >= state_->thread_count)
    StartThread(/*reserves_arena=*/false);
  if (state_->thread_count == 0) return false;
  state_->functions.push_back(std::move(function));
  state_->changed.notify_one();
  return true;
}

void ThreadPool::StartThread(bool reserves_arena) {
  try {
    std::thread([state = state_, reserves_arena] {
      if (reserves_arena) ReserveArena();
      state->RunFunctions();
    }).detach();
  } catch (const std::system_error&) {
    return;
  }
  ++state_->thread_count;
}

}  // namespace mendfs::fuse
