// What the transport needs to know about a request to choose its connection. See journal/flow-control.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "rpc/envelope.h"

namespace mendfs {

// A request or reply of up to this size fits in one packet on any path.
inline constexpr size_t kMaxSinglePacketBytes = 1024;
// A request with a higher cost never uses the control connection.
inline constexpr size_t kMaxControlCostBytes = size_t{48} << 10U;

size_t CountBytes(std::span<const Buffer> buffers);

struct TrafficClass {
  // The bytes of the request and of its expected reply. Zero if it must use the control connection.
  size_t cost_bytes = 0;
  // Requests with equal keys reach a server in the order in which they were sent.
  std::optional<uint64_t> order_key;
  bool stores_blobs = false;    // Otherwise a request on the bulk connection may overtake this one.
  bool is_cancellable = false;  // The server can save work if the caller abandons the request.
  // False if the server may first need a reply from the caller. Two full windows would wait for each other.
  bool holds_window = true;
  bool is_probe = false;  // It tests the packet size of the bulk connection.
  // The reply waits for other clients, so its absence is no silence of the server.
  bool is_long_poll = false;
  bool measures_latency = false;  // The server answers it without waiting for another client.
};

struct OutgoingRequest {
  OutgoingRequest(RequestId id, const Request& request, const FeatureLevels& levels = {},
                  RequestFlags flags = {});

  RequestId id;
  Fragments message;
  TrafficClass traffic_class;
};

}  // namespace mendfs
