// Non-blocking transfer of bytes on a connected socket, in plain form or through TLS.
#pragma once

#include <cstddef>
#include <span>

#include "base/result.h"
#include "runtime/framing.h"

namespace mendfs {

// Exceeds the largest TLS record.
inline constexpr size_t kMinReadBufferBytes = 17 * 1024;

struct ReadOutput {
  size_t byte_count = 0;
  // The caller should wait for the socket before it reads again.
  bool is_drained = false;
};

// Does not own the socket. One thread may read while another writes.
class ByteStream {
 public:
  virtual ~ByteStream() = default;
  // The end of the stream is the error ECONNRESET. May overwrite `output` beyond the bytes that it returns.
  // REQUIRES: unless the stream is plain, `output` has at least kMinReadBufferBytes.
  virtual Result<ReadOutput> Read(std::span<char> output) = 0;
  // Returns true if everything is sent. Otherwise the caller waits for the socket and calls again.
  virtual Result<bool> Write(SendQueue& queue) = 0;
};

class PlainStream final : public ByteStream {
 public:
  explicit PlainStream(int socket) : socket_(socket) {}

  Result<ReadOutput> Read(std::span<char> output) override;
  Result<bool> Write(SendQueue& queue) override;

 private:
  int socket_;
};

// Converts the return value of a send call, and errno, to the number of bytes sent.
Result<size_t> GetSentBytes(ssize_t return_value);
tl::unexpected<Error> MakeEndOfStreamError();

}  // namespace mendfs
