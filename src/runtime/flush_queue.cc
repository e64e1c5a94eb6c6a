#include "runtime/flush_queue.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <mutex>
#include <utility>
#include <vector>

namespace mendfs {
namespace {

// Waking the writer costs about as much as one write.
constexpr size_t kMinConcurrentFlushCount = 4;

}  // namespace

// Both threads take targets from it, so the caller never waits for the writer to be scheduled.
struct FlushQueue::SharedWrites {
  void WriteRemainingTargets() {
    for (size_t index = next_index++; index < targets.size(); index = next_index++)
      targets[index]->WriteOutput();
  }

  std::vector<std::shared_ptr<FlushTarget>> targets;
  std::atomic<size_t> next_index = 0;
  std::mutex writer_mutex;  // Held while the writer may use a target.
};

std::shared_ptr<FlushTarget> FlushQueue::BeginFirstFlush() {
  FlushTarget& target = targets_.front();
  targets_.pop_front();
  return target.BeginFlush();
}

void FlushQueue::FlushAll() {
  FinishStartedFlushes();
  while (!targets_.empty()) {
    const std::shared_ptr<FlushTarget> target = BeginFirstFlush();
    target->WriteOutput();
    target->EndFlush();
  }
}

void FlushQueue::StartFlushes() {
  FinishStartedFlushes();
  if (targets_.size() < kMinConcurrentFlushCount) {
    FlushAll();
    return;
  }
  writes_ = std::make_shared<SharedWrites>();
  while (!targets_.empty()) writes_->targets.push_back(BeginFirstFlush());
  if (!writer_) writer_ = std::make_unique<boost::asio::thread_pool>(1);
  boost::asio::post(*writer_, [writes = writes_] {
    const std::lock_guard lock(writes->writer_mutex);
    writes->WriteRemainingTargets();
  });
}

void FlushQueue::FinishStartedFlushes() {
  const std::shared_ptr<SharedWrites> writes = std::exchange(writes_, nullptr);
  if (!writes) return;
  writes->WriteRemainingTargets();
  const std::lock_guard lock(writes->writer_mutex);
  for (const std::shared_ptr<FlushTarget>& target : writes->targets) target->EndFlush();
  writes->targets.clear();  // The writer may be the last owner of `writes`, and must not destroy a target.
}

}  // namespace mendfs
