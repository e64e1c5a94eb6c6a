// Keeps a request on the bulk connection from overtaking an accept of the same key on the control connection.
// The replica would refuse the older version, and then copy its blobs from a peer. See
// journal/needless-heal.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "rpc/traffic_class.h"

namespace mendfs {

class HeldRequests {
 public:
  // `request` has been sent on the control connection.
  void RecordControlRequest(const OutgoingRequest& request);
  bool HasRequestWithOrderKey(uint64_t order_key) const;
  // Returns false if `request` may be sent on the bulk connection now.
  bool TryHold(const OutgoingRequest& request);
  // Returns the requests that have waited for the reply to `answered_id`, in their order.
  std::vector<OutgoingRequest> ReleaseRequests(RequestId answered_id);

 private:
  struct HeldRequest {
    OutgoingRequest request;
    RequestId awaited_id = 0;
  };

  absl::flat_hash_map<RequestId, uint64_t> unanswered_order_keys_;
  std::vector<HeldRequest> requests_;
  size_t held_bytes_ = 0;
};

}  // namespace mendfs
