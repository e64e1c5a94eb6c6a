// A file whose writes are queued for a thread.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "server/disk/file.h"

namespace mendfs {

// Never syncs, and ignores errors. Destruction completes the queued writes.
class WriteBehindFile {
 public:
  explicit WriteBehindFile(File file) : file_(std::move(file)), thread_([this] { WriteUntilClosed(); }) {}
  ~WriteBehindFile();

  // Never blocks. Replaces a queued write with the same offset. REQUIRES: no other overlap.
  void QueueWrite(uint64_t offset, std::string bytes);

 private:
  void WriteUntilClosed();

  File file_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::map<uint64_t, std::string> queued_writes_;
  bool is_closed_ = false;
  std::thread thread_;
};

}  // namespace mendfs
