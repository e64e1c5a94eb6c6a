#include "rpc/held_requests.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// Beyond either limit the replica lags, and heal copies what it refuses.
constexpr size_t kMaxHeldBytes = size_t{16} << 20U;
constexpr size_t kMaxRequestCount = 4096;

}  // namespace

void HeldRequests::RecordControlRequest(const OutgoingRequest& request) {
  const TrafficClass& traffic_class = request.traffic_class;
  if (traffic_class.order_key && traffic_class.stores_blobs &&
      unanswered_order_keys_.size() < kMaxRequestCount)
    unanswered_order_keys_.emplace(request.id, *traffic_class.order_key);
}

bool HeldRequests::HasRequestWithOrderKey(uint64_t order_key) const {
  return std::ranges::any_of(
      requests_, [&](const HeldRequest& held) { return held.request.traffic_class.order_key == order_key; });
}

bool HeldRequests::TryHold(const OutgoingRequest& request) {
  const size_t cost_bytes = request.traffic_class.cost_bytes;
  const std::optional<uint64_t> order_key = request.traffic_class.order_key;
  if (!order_key || held_bytes_ + cost_bytes > kMaxHeldBytes || requests_.size() >= kMaxRequestCount)
    return false;
  // A server starts the requests of a connection in order, so the reply to the latest one covers all.
  std::optional<RequestId> awaited_id;
  for (const auto& [id, unanswered_key] : unanswered_order_keys_) {
    if (unanswered_key == order_key) awaited_id = std::max(awaited_id.value_or(id), id);
  }
  if (!awaited_id) return false;
  CountBranch("bulk request waits for an accept on the control connection");
  held_bytes_ += cost_bytes;
  requests_.push_back({request, *awaited_id});
  return true;
}

std::vector<OutgoingRequest> HeldRequests::ReleaseRequests(RequestId answered_id) {
  std::vector<OutgoingRequest> released;
  if (unanswered_order_keys_.erase(answered_id) == 0) return released;
  for (HeldRequest& held : requests_) {
    if (held.awaited_id != answered_id) continue;
    held_bytes_ -= held.request.traffic_class.cost_bytes;
    released.push_back(std::move(held.request));
  }
  std::erase_if(requests_, [&](const HeldRequest& held) { return held.awaited_id == answered_id; });
  return released;
}

}  // namespace mendfs
