#include "rpc/cluster_client.h"

#include "cluster/layout.h"
#include "rpc/map_refresher.h"

namespace mendfs {

ClusterClient::ClusterClient(Scheduler& scheduler, Network& network, ClusterMap map, Timing timing)
    : scheduler(scheduler),
      network(network),
      map(std::move(map)),
      timing(timing),
      clock(scheduler),
      slot_map_(this->map.GetInitialSetCount()),
      sets_(this->map.GetSetCount()),
      map_refresher_(std::make_unique<MapRefresher>(*this)) {}

ClusterClient::~ClusterClient() = default;

bool ClusterClient::IsKeyAvailable(std::string_view key, const SetBinding& binding) {
  return GetSetOfKey(key, binding).GetProber().IsAvailable(binding.GetRoutedSlot(GetSlot(key)));
}

Task<Result<>> ClusterClient::WaitForQuorum(std::string_view key, const SetBinding& binding) {
  while (!IsKeyAvailable(key, binding)) {
    CO_RETURN_IF_ERROR(
        co_await GetSetOfKey(key, binding).GetProber().WaitForQuorum(binding.GetRoutedSlot(GetSlot(key))));
  }
  co_return {};
}

bool ClusterClient::IsSetInUse(size_t set_index) const {
  return slot_map_.GetSlotCount(set_index) > 0 ||
         (set_index < GetSetCount() && map.layout_version > 0 &&
          map.GetLayout().GetSetState(set_index) == SetState::kActive);
}

bool ClusterClient::MergeSlotLocation(const SlotLocation& location) {
  if (location.slot >= kSlotCount || location.move_id <= slot_map_.GetLocation(location.slot).move_id)
    return false;
  if (location.set_index >= GetSetCount()) {
    SlotLocation& pending = pending_locations_[location.slot];
    if (pending.move_id < location.move_id) pending = location;
    return false;
  }
  slot_map_.Merge(location);
  map_changed.NotifyAll();
  return true;
}

bool ClusterClient::MergeLayout(std::string_view encoded_layout) {
  if (encoded_layout.empty() || !ApplyLayout(map, encoded_layout).value_or(false)) return false;
  sets_.resize(map.GetSetCount());
  for (const auto& [slot, location] : std::exchange(pending_locations_, {})) MergeSlotLocation(location);
  map_changed.NotifyAll();
  return true;
}

bool ClusterClient::MergeSlotMapReply(const SlotMapReply& reply) {
  bool has_changed = MergeLayout(reply.encoded_layout);
  for (const SlotLocation& location : reply.locations) has_changed |= MergeSlotLocation(location);
  return has_changed;
}

SlotMapReply ClusterClient::MakeSlotMapReply(const GetSlotMapRequest& request) const {
  return {map.layout_version > request.layout_version ? map.encoded_layout : std::string(),
          slot_map_.ListLocations(request.digests)};
}

}  // namespace mendfs
