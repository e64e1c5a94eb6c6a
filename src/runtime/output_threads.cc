#include "runtime/output_threads.h"

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

namespace mendfs {
namespace {

// Waking a thread costs the loop as much as the system call that it hands over, so a thread polls for this
// long.
constexpr auto kPollDuration = std::chrono::microseconds(100);

}  // namespace

class OutputThreads::Worker {
 public:
  void Submit(absl::AnyInvocable<void()> function) {
    {
      const std::scoped_lock lock(mutex_);
      functions_.push_back(std::move(function));
      ++unfinished_count_;
    }
    submitted_.notify_one();
  }

  int GetUnfinishedCount() const { return unfinished_count_; }

 private:
  void Run(const std::stop_token& stop_token) {
    std::vector<absl::AnyInvocable<void()>> batch;
    while (true) {
      const auto poll_end = std::chrono::steady_clock::now() + kPollDuration;
      while (unfinished_count_ == 0 && std::chrono::steady_clock::now() < poll_end) std::this_thread::yield();
      {
        std::unique_lock lock(mutex_);
        if (!submitted_.wait(lock, stop_token, [this] { return !functions_.empty(); })) return;
        batch.swap(functions_);
      }
      for (auto& function : batch) {
        function();
        --unfinished_count_;
      }
      batch.clear();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::vector<absl::AnyInvocable<void()>> functions_;
  std::atomic<int> unfinished_count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

OutputThreads::OutputThreads() = default;

OutputThreads::~OutputThreads() = default;

void OutputThreads::Submit(absl::AnyInvocable<void()> function) {
  // The first idle thread takes it, so that no more threads poll than the load needs.
  size_t index = 0;
  while (index < kThreadCount && workers_[index] != nullptr && workers_[index]->GetUnfinishedCount() > 0) ++index;
  if (index == kThreadCount) index = next_index_++ % kThreadCount;
  if (workers_[index] == nullptr) workers_[index] = std::make_unique<Worker>();
  workers_[index]->Submit(std::move(function));
}

void OutputThreads::Join() { workers_ = {}; }

}  // namespace mendfs
