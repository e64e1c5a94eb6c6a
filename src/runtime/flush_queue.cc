#include "runtime/flush_queue.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <mutex>
#include <vector>

namespace mendfs {
namespace {

// Waking the writer costs about as much as one write.
constexpr size_t kMinConcurrentFlushCount = 4;

// Both threads take targets from it, so the caller never waits for the writer to be scheduled.
struct SharedWrites {
  void WriteRemainingTargets() {
    for (size_t index = next_index++; index < targets.size(); index = next_index++)
      targets[index]->WriteOutput();
  }

  std::vector<FlushTarget*> targets;
  std::atomic<size_t> next_index = 0;
  std::mutex writer_mutex;  // Held while the writer may use a target.
};

}  // namespace

std::shared_ptr<FlushTarget> FlushQueue::BeginFirstFlush() {
  FlushTarget& target = targets_.front();
  targets_.pop_front();
  return target.BeginFlush();
}

void FlushQueue::FlushAll() {
  while (!targets_.empty()) {
    const std::shared_ptr<FlushTarget> target = BeginFirstFlush();
    target->WriteOutput();
    target->EndFlush();
  }
}

void FlushQueue::FlushDuring(absl::FunctionRef<void()> work) {
  if (targets_.size() < kMinConcurrentFlushCount) {
    FlushAll();
    work();
    return;
  }
  const auto writes = std::make_shared<SharedWrites>();
  std::vector<std::shared_ptr<FlushTarget>> owners;
  while (!targets_.empty()) writes->targets.push_back(owners.emplace_back(BeginFirstFlush()).get());
  if (!writer_) writer_.emplace(1);
  boost::asio::post(*writer_, [writes] {
    const std::lock_guard lock(writes->writer_mutex);
    writes->WriteRemainingTargets();
  });
  work();
  writes->WriteRemainingTargets();
  const std::lock_guard lock(writes->writer_mutex);
  for (const std::shared_ptr<FlushTarget>& target : owners) target->EndFlush();
}

}  // namespace mendfs
