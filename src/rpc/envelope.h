// A message is: a MessageHeader, the fields, a table with the checksums of each blob, and the bytes of the
// blobs. With kHeaderExtensionFlag, the fields end with a HeaderExtension and its size in 32 bits.
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/feature_levels.h"
#include "protocol/messages.h"
#include "rpc/request_flags.h"

namespace mendfs {

using RequestId = uint64_t;

// A request with this id gets no reply. A reply with this id recalls the lease on the key that follows. A
// bool follows any key but the empty one, and is true for a page lease.
inline constexpr RequestId kUnsolicitedId = 0;
inline constexpr RequestId kPingId = 1;

// In MessageHeader::field_bytes.
inline constexpr uint32_t kHeaderExtensionFlag = 1U << 31U;

struct MessageHeader {
  uint64_t checksum = 0;  // Of what follows, up to the bytes of the blobs, which the table covers.
  uint32_t field_bytes = 0;
  uint32_t table_bytes = 0;
};

// The tagged fields that any request or reply can have. They take 0 bytes if all are empty.
struct HeaderExtension {
  using IsTagged = std::true_type;
  // The FeatureLevels of the sender.
  FeatureLevel required_level = 0;
  FeatureLevel usable_level = 0;
  // In a reply: the versions of what the sender would return for a GetSlotMapRequest.
  uint64_t slot_map_version = 0;
  uint64_t layout_version = 0;
  // In a request: its RequestFlags.
  MoveId import_move_id = 0;
  bool is_replication = false;
  // With Status::kWrongSet, if the sender knows the owner of the refused slot. With Status::kBusy, only its
  // `slot` is set, whose gate has parked the request for too long.
  std::optional<SlotLocation> redirect;
  UnknownFields unknown_fields;

  static HeaderExtension Make(const FeatureLevels& levels, RequestFlags flags = {}) {
    return {.required_level = levels.required,
            .usable_level = levels.usable,
            .import_move_id = flags.import_move_id,
            .is_replication = flags.is_replication};
  }
  RequestFlags GetFlags() const { return {import_move_id, is_replication}; }
  FeatureLevels GetLevels() const { return {required_level, usable_level}; }
};

// NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
void save(Encoder& encoder, const HeaderExtension& extension);
void load(Decoder& decoder, HeaderExtension& extension);
// NOLINTEND(readability-identifier-naming)

// The fields are the id, the code of the request in request_codes.h, and the request.
struct RequestEnvelope {
  RequestId id = 0;
  Request request;
  HeaderExtension extension;
};

// Followed by the request's Reply if the status is kOk, and by a text for the user if it is kOutdatedProgram.
struct ReplyHeader {
  RequestId id = 0;
  Status status = Status::kOk;
  Clock clock = 0;
  Epoch epoch = 0;
  uint32_t history_digest = 0;  // Of the replica's membership.
  uint8_t free_reserve_percent = 100;
  uint8_t used_percent = 0;              // Of the capacity of the set. It includes the reserve.
  bool is_catching_up = false;           // The replica is learning records that it missed.
  uint32_t sync_microseconds = 0;        // SyncLatency::GetEstimate, or a longer ReadProgress::GetStall.
  uint32_t queue_microseconds = 0;       // RequestQueue::GetDelay.
  uint32_t peak_queue_microseconds = 0;  // For another server: how long the requests of clients wait.
  RecoveryCounts recovery_counts{};      // From before the replica began to handle the request.
  HeaderExtension extension;
};

Fragments FinishMessage(Encoder& encoder);

template <typename... Parts>
Fragments EncodeMessage(const Parts&... parts) {
  Encoder encoder;
  encoder(MessageHeader{}, parts...);
  return FinishMessage(encoder);
}

Fragments EncodeRequest(RequestId id, const Request& request, const FeatureLevels& levels = {},
                        RequestFlags flags = {});
// Fails with ENOSYS if this build does not know the code.
Result<RequestEnvelope> DecodeRequest(const Buffer& message);

// Verifies every checksum of `message`, which must outlive the decoder. After a mismatch the decoder has an
// input error, and the receiver must close the connection, because it cannot tell which call to fail.
Decoder OpenMessage(const Buffer& message);

}  // namespace mendfs
