#include "rpc/traffic_class.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr size_t kTypicalRowBytes = 256;
constexpr size_t kTypicalShardBytes = size_t{4} << 10U;
// Each range may be a seek, so the window must also bound the number of ranges.
constexpr size_t kSeekCostBytes = size_t{32} << 10U;
constexpr size_t kRecordBatchCostBytes = size_t{256} << 10U;

// Leases belong to the control connection, and locks and pings must not wait for a window.
TrafficClass Classify(const auto& /*request*/, size_t /*message_bytes*/) { return {}; }

TrafficClass Classify(const LockRequest& request, size_t /*message_bytes*/) {
  return {.is_long_poll = request.is_long_poll};
}

TrafficClass Classify(const ReadRequest& /*request*/, size_t /*message_bytes*/) {
  return {.measures_latency = true};
}

// A replica that gets the versions of a key out of order refuses the earlier one, and must copy its blobs.
TrafficClass Classify(const AcceptRequest& request, size_t message_bytes) {
  return {.cost_bytes = message_bytes,
          .order_key = HashBytes(request.key),
          .stores_blobs = !request.blobs.empty()};
}

TrafficClass Classify(const ReadBlobsRequest& request, size_t message_bytes) {
  const size_t byte_count = message_bytes + request.CountReplyBytes();
  // A client's small read of a fragmented file must not wait behind large ones.
  const bool counts_seeks = request.is_repair || byte_count > kMaxControlCostBytes;
  const size_t seek_bytes = counts_seeks ? request.ranges.size() * kSeekCostBytes : 0;
  return {.cost_bytes = std::max(byte_count, seek_bytes), .is_cancellable = true};
}

// Most shards of a directory are far below the row limit, and one listing should open no bulk connection.
TrafficClass Classify(const ScanRequest& request, size_t /*message_bytes*/) {
  if (request.end.empty()) return {.cost_bytes = kRecordBatchCostBytes};
  return {.cost_bytes = std::min(kTypicalRowBytes * request.row_limit, kTypicalShardBytes)};
}

TrafficClass Classify(const GetSlotMapRequest& /*request*/, size_t /*message_bytes*/) {
  return {.cost_bytes = kTypicalShardBytes};
}

// A heartbeat and the report of a few files stay on the control connection.
TrafficClass Classify(const KeepOpenRequest& /*request*/, size_t message_bytes) { return {message_bytes}; }
TrafficClass Classify(const ProbeRequest& /*request*/, size_t message_bytes) {
  return {.cost_bytes = 2 * message_bytes, .is_probe = true};
}
TrafficClass Classify(const DigestRequest& /*request*/, size_t message_bytes) {
  return {.cost_bytes = message_bytes, .holds_window = false};
}
TrafficClass Classify(const CatchUpRequest& /*request*/, size_t message_bytes) {
  return {.cost_bytes = message_bytes, .holds_window = false};
}
TrafficClass Classify(const FetchBlobsRequest& request, size_t message_bytes) {
  return {.cost_bytes = message_bytes + request.CountReplyBytes()};
}

// A BlobStream bounds its own bytes in flight.
template <typename RequestType>
  requires std::same_as<RequestType, ListBlobWindowRequest> ||
           std::same_as<RequestType, ReadBlobWindowRequest>
TrafficClass Classify(const RequestType& /*request*/, size_t /*message_bytes*/) {
  return {.cost_bytes = kRecordBatchCostBytes, .holds_window = false};
}

template <typename RequestType>
  requires std::same_as<RequestType, FetchRequest> || std::same_as<RequestType, ReadRangeRequest> ||
           std::same_as<RequestType, ListBlobsRequest> || std::same_as<RequestType, ListAuditsRequest>
TrafficClass Classify(const RequestType& /*request*/, size_t /*message_bytes*/) {
  return {.cost_bytes = kRecordBatchCostBytes};
}

}  // namespace

size_t CountBytes(std::span<const Buffer> buffers) {
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.GetSize();
  return byte_count;
}

OutgoingRequest::OutgoingRequest(RequestId id, const Request& request, const FeatureLevels& levels,
                                 RequestFlags flags)
    : id(id), message(EncodeRequest(id, request, levels, flags)) {
  const size_t message_bytes = CountBytes(message);
  traffic_class = std::visit([&](const auto& each) { return Classify(each, message_bytes); }, request);
}

}  // namespace mendfs
