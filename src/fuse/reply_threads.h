// Sends large replies from other threads, so that the event loop receives the next bytes meanwhile. The
// kernel pins and copies the pages of a reply in the thread that sends it.
#pragma once

#include <fuse_lowlevel.h>

#include <mutex>

#include "base/buffer.h"
#include "base/task.h"
#include "fuse/caller/thread_pool.h"
#include "runtime/event_loop.h"

namespace mendfs::fuse {

// Replies in the calling thread.
void ReplyBuffer(fuse_req_t handle, const Buffer& bytes);

class ReplyThreads {
 public:
  explicit ReplyThreads(EventLoop& loop) : loop_(loop) {}
  ReplyThreads(const ReplyThreads&) = delete;
  ReplyThreads& operator=(const ReplyThreads&) = delete;
  ~ReplyThreads();

  // Returns after the reply. The task must not be cancelled.
  Task<> SendReply(fuse_req_t handle, Buffer bytes);

 private:
  EventLoop& loop_;
  std::mutex post_mutex_;  // Held while a thread uses the loop.
  size_t running_count_ = 0;
  ThreadPool threads_{1};
};

}  // namespace mendfs::fuse
