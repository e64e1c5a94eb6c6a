// A message is: the size of its fields (4 bytes), the fields, and the payloads.
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/codec.h"
#include "protocol/messages.h"

namespace mendfs {

using RequestId = uint64_t;

// A request with this id gets no reply. A reply with this id recalls the lease on the key that follows.
inline constexpr RequestId kUnsolicitedId = 0;
inline constexpr RequestId kPingId = 1;

struct RequestEnvelope {
  RequestId id = 0;
  Request request;
};

// Followed by the request's Reply if the status is kOk.
struct ReplyHeader {
  RequestId id = 0;
  Status status = Status::kOk;
  Clock clock = 0;
  Epoch epoch = 0;
  uint8_t free_reserve_percent = 100;
  bool is_catching_up = false;  // The replica is learning records that it missed.
};

Fragments FinishMessage(Encoder& encoder);

template <typename... Parts>
Fragments EncodeMessage(const Parts&... parts) {
  Encoder encoder;
  encoder(uint32_t{0}, parts...);
  return FinishMessage(encoder);
}

Fragments EncodeRequest(RequestId id, const Request& request);
Result<RequestEnvelope> DecodeRequest(const Buffer& message);

// `message` must outlive the decoder. A message with an invalid size gives a decoder without input.
Decoder OpenMessage(const Buffer& message);

}  // namespace mendfs
