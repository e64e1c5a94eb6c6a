#include "fuse/reply_threads.h"

#include <string_view>

namespace mendfs::fuse {
namespace {

// A smaller reply costs the loop less than the two wake-ups. See journal/cached-reads.md.
constexpr size_t kMinThreadReplyBytes = size_t{256} << 10U;
constexpr size_t kMaxReplyThreadCount = 4;

}  // namespace

ReplyThreads::~ReplyThreads() { const std::lock_guard lock(post_mutex_); }

Task<> ReplyThreads::SendReply(fuse_req_t handle, Buffer bytes) {
  const std::string_view view = bytes.GetView();
  Signal sent(loop_);
  const auto send = [this, handle, view, &sent] {
    fuse_reply_buf(handle, view.data(), view.size());
    const std::lock_guard lock(post_mutex_);
    loop_.Post([&sent] { sent.NotifyAll(); });
  };
  if (view.size() < kMinThreadReplyBytes || running_count_ == kMaxReplyThreadCount || !threads_.Run(send)) {
    fuse_reply_buf(handle, view.data(), view.size());
    co_return;
  }
  ++running_count_;
  co_await sent.Wait();
  --running_count_;
}

}  // namespace mendfs::fuse
