// Message framing on a byte stream: a 32-bit little-endian length, its checksum, and that many bytes.
// A header with the length kWaitNoticeLength has no bytes, and is no message.
// A wrong length would make the receiver wait for bytes that never come. rpc/envelope protects the content.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"

namespace mendfs {

inline constexpr size_t kFrameHeaderBytes = 8;
// Tells the peer that its message waits in a ReceiveBudget.
inline constexpr uint32_t kWaitNoticeLength = uint32_t{1} << 31U;

// Framed bytes that await sending. Small fragments are coalesced; large ones are never copied.
class SendQueue {
 public:
  void AppendMessage(std::span<const Buffer> fragments);
  void AppendWaitNotice();
  // Appends `bytes` without a frame header, as a segment of their own. REQUIRES: not empty.
  void AppendSegment(Buffer bytes);
  size_t GetSize() const { return size_; }
  // Unlike std::swap, it allocates nothing.
  void Swap(SendQueue& other) {
    segments_.swap(other.segments_);
    tail_.swap(other.tail_);
    std::swap(size_, other.size_);
  }

  // Returns the queued bytes in order. No element is empty.
  const std::deque<Buffer>& GetSegments();
  // REQUIRES: the bytes were returned by GetSegments.
  void RemovePrefix(size_t byte_count);

 private:
  void AppendHeader(uint32_t length);
  void SealTail();

  std::deque<Buffer> segments_;
  std::string tail_;
  size_t size_ = 0;
};

// Reassembles messages, each in an allocation of its exact size. Holds no memory between messages.
class FrameParser {
 public:
  // Consumes `input` up to the end of the next message. Fails with kCorruptionCode, and with
  // EMSGSIZE above kMaxMessageBytes. Stops after the header of a message above `max_allocation_bytes`.
  // REQUIRES: GetUnallocatedBytes() == 0.
  Result<> Parse(std::string_view& input, size_t max_allocation_bytes = SIZE_MAX);
  // The size of the message at which Parse has stopped, until AllocateBody. Otherwise zero.
  size_t GetUnallocatedBytes() const { return unallocated_bytes_; }
  void AllocateBody();

  // The bytes that the current message lacks. A caller may fill a prefix and report it with CommitBody.
  std::span<char> GetMissingBody() { return missing_body_; }
  void CommitBody(size_t byte_count) { missing_body_ = missing_body_.subspan(byte_count); }

  // Returns the current message if it is complete.
  std::optional<Buffer> TakeMessage();

 private:
  std::array<unsigned char, kFrameHeaderBytes> header_{};
  size_t header_size_ = 0;
  size_t unallocated_bytes_ = 0;
  Buffer message_;
  std::span<char> missing_body_;
};

}  // namespace mendfs
