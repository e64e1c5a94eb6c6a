// Durable writes through Linux AIO, which need no thread and so save two wake-ups each.
// See journal/storage-log-io.md.
#pragma once

#include <libaio.h>

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "runtime/event_loop.h"
#include "server/disk/file.h"

namespace mendfs {

// Runs on the loop's thread. Destruction waits for the write in flight.
class AsyncWriter {
 public:
  static Result<std::unique_ptr<AsyncWriter>> Create(EventLoop& loop);

  explicit AsyncWriter(EventLoop& loop) : loop_(loop), completed_(loop) {}
  AsyncWriter(const AsyncWriter&) = delete;
  AsyncWriter& operator=(const AsyncWriter&) = delete;
  ~AsyncWriter();

  // False for a while after several slow writes. The kernel syncs on a worker that is bound to one CPU, and
  // that waits for milliseconds if the CPU is busy. A thread can move to another CPU.
  bool IsFast() const { return loop_.GetTime() >= backoff_end_; }

  // Writes with RWF_DSYNC, which has the effect of fdatasync on the range. Blocks unless `file` uses direct
  // I/O and the range is allocated. REQUIRES: no write is in flight, not even a cancelled one.
  Task<Result<>> WriteDurably(const File& file, uint64_t offset, Buffer bytes);

 private:
  void HandleCompletion();

  EventLoop& loop_;
  Duration average_duration_{};
  TimePoint backoff_end_;
  io_context_t context_ = nullptr;
  int event_descriptor_ = -1;
  std::unique_ptr<DescriptorWatch> watch_;
  Buffer bytes_;        // Of the write in flight.
  int64_t result_ = 0;  // A byte count or a negated errno value.
  Signal completed_;
};

}  // namespace mendfs
