#include "runtime/framing.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/checksum.h"
#include "base/network.h"

namespace mendfs {
namespace {

// Below this size, a copy is cheaper than an element of a gather write or a TLS record.
constexpr size_t kMaxCoalescedFragmentBytes = 2048;
constexpr size_t kMaxTailBytes = 32 * 1024;

using FrameHeader = std::array<unsigned char, kFrameHeaderBytes>;

FrameHeader MakeFrameHeader(uint32_t message_bytes) {
  FrameHeader header{};
  boost::endian::store_little_u32(header.data(), message_bytes);
  const uint64_t checksum =
      ComputeChecksum({reinterpret_cast<const char*>(header.data()), sizeof(message_bytes)}, 0);
  boost::endian::store_little_u32(&header[sizeof(message_bytes)], static_cast<uint32_t>(checksum));
  return header;
}

size_t MovePrefix(std::string_view& input, void* output, size_t limit) {
  const size_t byte_count = input.copy(static_cast<char*>(output), limit);
  input.remove_prefix(byte_count);
  return byte_count;
}

}  // namespace

void SendQueue::AppendMessage(std::span<const Buffer> fragments) {
  size_t message_bytes = 0;
  for (const Buffer& fragment : fragments) message_bytes += fragment.GetSize();
  MENDFS_CHECK(message_bytes <= kMaxMessageBytes);
  AppendHeader(message_bytes);
  size_ += message_bytes;
  for (const Buffer& fragment : fragments) {
    if (fragment.GetSize() <= kMaxCoalescedFragmentBytes) {
      tail_.append(fragment.GetView());
    } else {
      SealTail();
      segments_.push_back(fragment);
    }
  }
}

void SendQueue::AppendWaitNotice() { AppendHeader(kWaitNoticeLength); }

void SendQueue::AppendHeader(uint32_t length) {
  if (tail_.size() >= kMaxTailBytes) SealTail();
  const FrameHeader header = MakeFrameHeader(length);
  tail_.append(reinterpret_cast<const char*>(header.data()), header.size());
  size_ += header.size();
}

void SendQueue::AppendSegment(Buffer bytes) {
  MENDFS_CHECK(bytes.GetSize() > 0);
  SealTail();
  size_ += bytes.GetSize();
  segments_.push_back(std::move(bytes));
}

const std::deque<Buffer>& SendQueue::GetSegments() {
  SealTail();
  return segments_;
}

void SendQueue::RemovePrefix(size_t byte_count) {
  size_ -= byte_count;
  while (byte_count > 0 && byte_count >= segments_.front().GetSize()) {
    byte_count -= segments_.front().GetSize();
    segments_.pop_front();
  }
  if (byte_count > 0) segments_.front() = segments_.front().Slice(byte_count);
}

void SendQueue::SealTail() {
  if (!tail_.empty()) segments_.push_back(Buffer::Adopt(std::exchange(tail_, {})));
}

Result<> FrameParser::Parse(std::string_view& input, size_t max_allocation_bytes) {
  if (header_size_ < kFrameHeaderBytes) {
    header_size_ += MovePrefix(input, &header_[header_size_], kFrameHeaderBytes - header_size_);
    if (header_size_ < kFrameHeaderBytes) return {};
    const size_t message_bytes = boost::endian::load_little_u32(header_.data());
    if (header_ != MakeFrameHeader(message_bytes))
      return MakeError(kCorruptionCode, "a frame header has a wrong checksum");
    if (message_bytes == kWaitNoticeLength) {
      header_size_ = 0;
      return {};
    }
    if (message_bytes > kMaxMessageBytes) {
      return MakeError(EMSGSIZE, "message of {} bytes exceeds the limit of {}", message_bytes,
                       kMaxMessageBytes);
    }
    unallocated_bytes_ = message_bytes;
    if (message_bytes > max_allocation_bytes) return {};
    AllocateBody();
  }
  CommitBody(MovePrefix(input, missing_body_.data(), missing_body_.size()));
  return {};
}

void FrameParser::AllocateBody() {
  const size_t message_bytes = std::exchange(unallocated_bytes_, 0);
  message_ = Buffer::Create(message_bytes, [&](char* body) { missing_body_ = {body, message_bytes}; });
}

std::optional<Buffer> FrameParser::TakeMessage() {
  if (header_size_ < kFrameHeaderBytes || unallocated_bytes_ > 0 || !missing_body_.empty())
    return std::nullopt;
  header_size_ = 0;
  return std::exchange(message_, {});
}

}  // namespace mendfs
