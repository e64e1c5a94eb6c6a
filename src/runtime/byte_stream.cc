#include "runtime/byte_stream.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include <array>

namespace mendfs {
namespace {

constexpr size_t kMaxGatherCount = 256;

}  // namespace

Result<size_t> GetSentBytes(ssize_t return_value) {
  if (return_value >= 0) return return_value;
  if (errno == EAGAIN) return 0;
  return MakeError(errno, "cannot send");
}

tl::unexpected<Error> MakeEndOfStreamError() {
  return MakeError(ECONNRESET, "the peer closed the connection");
}

Result<ReadOutput> PlainStream::Read(std::span<char> output) {
  const ssize_t byte_count = recv(socket_, output.data(), output.size(), 0);
  if (byte_count > 0) return ReadOutput{size_t(byte_count), size_t(byte_count) < output.size()};
  if (byte_count == 0) return MakeEndOfStreamError();
  if (errno == EAGAIN) return ReadOutput{0, true};
  return MakeError(errno, "cannot receive");
}

Result<bool> PlainStream::Write(SendQueue& queue) {
  while (queue.GetSize() > 0) {
    std::array<iovec, kMaxGatherCount> vectors;
    msghdr header{.msg_iov = vectors.data()};
    size_t offered_bytes = 0;
    for (const Buffer& segment : queue.GetSegments()) {
      vectors[header.msg_iovlen++] = {const_cast<char*>(segment.GetView().data()), segment.GetSize()};
      offered_bytes += segment.GetSize();
      if (header.msg_iovlen == vectors.size()) break;
    }
    ASSIGN_OR_RETURN(const size_t sent_bytes, GetSentBytes(sendmsg(socket_, &header, MSG_NOSIGNAL)));
    queue.RemovePrefix(sent_bytes);
    if (sent_bytes < offered_bytes) return false;
  }
  return true;
}

}  // namespace mendfs
