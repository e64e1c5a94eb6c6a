#include "server/disk/write_behind_file.h"

#include <chrono>

namespace mendfs {
namespace {

// The writes to one offset within this time cost one system call.
constexpr std::chrono::milliseconds kWriteInterval(10);

}  // namespace

WriteBehindFile::~WriteBehindFile() {
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
}

void WriteBehindFile::QueueWrite(uint64_t offset, std::string bytes) {
  const std::lock_guard lock(mutex_);
  queued_writes_[offset] = std::move(bytes);
  state_changed_.notify_one();
}

void WriteBehindFile::WriteUntilClosed() {
  while (true) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_closed_ || !queued_writes_.empty(); });
    const std::map<uint64_t, std::string> writes = std::exchange(queued_writes_, {});
    const bool is_last = is_closed_;
    lock.unlock();
    for (const auto& [offset, bytes] : writes) std::ignore = file_.Write(offset, bytes);
    if (is_last) return;
    std::this_thread::sleep_for(kWriteInterval);
  }
}

}  // namespace mendfs
