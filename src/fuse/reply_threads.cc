#include "fuse/reply_threads.h"

#include <string_view>

namespace mendfs::fuse {
namespace {

// A smaller reply costs the loop less than the two wake-ups. See journal/cached-reads.md.
constexpr size_t kMinThreadReplyBytes = size_t{256} << 10U;
constexpr size_t kMaxReplyThreadCount = 4;

}  // namespace

void ReplyBuffer(fuse_req_t handle, const Buffer& bytes) {
  const std::string_view view = bytes.GetView();
  fuse_reply_buf(handle, view.data(), view.size());
}

ReplyThreads::~ReplyThreads() { const std::lock_guard lock(post_mutex_); }

Task<> ReplyThreads::SendReply(fuse_req_t handle, Buffer bytes) {
  Signal sent(loop_);
  const auto send = [this, handle, &bytes, &sent] {
    ReplyBuffer(handle, bytes);
    const std::lock_guard lock(post_mutex_);
    loop_.Post([&sent] { sent.NotifyAll(); });
  };
  if (bytes.GetSize() < kMinThreadReplyBytes || running_count_ == kMaxReplyThreadCount ||
      !threads_.Run(send)) {
    ReplyBuffer(handle, bytes);
    co_return;
  }
  ++running_count_;
  co_await sent.Wait();
  --running_count_;
}

}  // namespace mendfs::fuse
