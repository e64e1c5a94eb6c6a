// The connections of one process to the replica sets of a cluster, and the routing of keys to them.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/network.h"
#include "base/scheduler.h"
#include "cluster/cluster_map.h"
#include "cluster/logical_clock.h"
#include "cluster/slot_map.h"
#include "cluster/timing.h"
#include "rpc/call_tracer.h"
#include "rpc/corruption_log.h"
#include "rpc/path_delay.h"
#include "rpc/peak_delay.h"
#include "rpc/replica_set.h"

namespace mendfs {

class MapRefresher;

class ClusterClient {
 public:
  ClusterClient(Scheduler& scheduler, Network& network, ClusterMap map, Timing timing);
  ~ClusterClient();

  // Includes the removed sets. It may grow during any suspension.
  size_t GetSetCount() const { return sets_.size(); }

  // The reference stays valid, but the set may lose any slot during any suspension.
  ReplicaSet& GetSet(size_t set_index) {
    if (sets_[set_index] == nullptr) sets_[set_index] = std::make_unique<ReplicaSet>(*this, set_index);
    return *sets_[set_index];
  }

  // Returns null unless the set has been used.
  ReplicaSet* FindSet(size_t set_index) {
    return set_index < sets_.size() ? sets_[set_index].get() : nullptr;
  }

  // What has silenced one connection, such as a firewall that lost its state, may have silenced all. A call
  // that spans several sets then does not have to detect that on each in turn.
  void VerifyConnections() {
    if (scheduler.GetTime() < next_verification_time_) return;
    next_verification_time_ = scheduler.GetTime() + timing.connection_timeout;
    for (const std::unique_ptr<ReplicaSet>& set : sets_) {
      for (size_t index = 0; set != nullptr && index < kReplicaCount; ++index)
        set->GetChannel(index).VerifyConnections();
    }
  }

  // If true, every program that can still use the cluster supports the formats of `level`.
  bool IsFeatureLevelUsable(FeatureLevel level) const { return network.feature_levels.IsUsable(level); }

  RequestFlags ChooseFlags(RequestFlags flags) const { return flags.IsEmpty() ? default_flags : flags; }
  Fragments EncodeRequest(RequestId id, const Request& request, RequestFlags flags = {}) const {
    return mendfs::EncodeRequest(id, request, network.feature_levels.Get(), ChooseFlags(flags));
  }

  size_t GetSetIndexOfSlot(Slot slot) const { return slot_map_.GetSetIndex(slot); }
  size_t GetSetIndexOfKey(std::string_view key) const { return GetSetIndexOfSlot(GetSlot(key)); }
  ReplicaSet& GetSetOfSlot(Slot slot) { return GetSet(GetSetIndexOfSlot(slot)); }
  ReplicaSet& GetSetOfKey(std::string_view key) { return GetSetOfSlot(GetSlot(key)); }
  ReplicaSet& GetSetOfKey(std::string_view key, const SetBinding& binding) {
    return binding.set_index ? GetSet(*binding.set_index) : GetSetOfKey(key);
  }
  // The set of `key` has a quorum, and is not known to keep its slot closed.
  bool IsKeyAvailable(std::string_view key, const SetBinding& binding = {});
  // Like ReplicaSet::WaitForQuorum, until IsKeyAvailable. Continues at the next set if the slot moves.
  Task<Result<>> WaitForQuorum(std::string_view key, const SetBinding& binding = {});

  // False for a set without slots that is joining, draining or removed. It may be down, and no call needs it.
  bool IsSetInUse(size_t set_index) const;
  // Returns null unless the set is in use, and this process has used it.
  ReplicaSet* FindSetInUse(size_t set_index) { return IsSetInUse(set_index) ? FindSet(set_index) : nullptr; }

  const SlotMap& GetSlotMap() const { return slot_map_; }
  // These three notify `map_changed` and return true if they change the layout or the slot map. A location
  // takes effect once the layout has its set.
  bool MergeSlotLocation(const SlotLocation& location);
  bool MergeLayout(std::string_view encoded_layout);
  bool MergeSlotMapReply(const SlotMapReply& reply);
  // A location waits for a layout that has its set.
  bool LacksSets() const { return !pending_locations_.empty(); }
  GetSlotMapRequest MakeSlotMapRequest() const { return {map.layout_version, slot_map_.GetDigests()}; }
  SlotMapReply MakeSlotMapReply(const GetSlotMapRequest& request = {}) const;
  MapRefresher& GetMapRefresher() { return *map_refresher_; }

  Scheduler& scheduler;
  Network& network;
  ClusterMap map;  // Only MergeLayout changes it.
  const Timing timing;
  LogicalClock clock;
  // The highest stamp behind the directory times that this client has returned. Reads of names carry it.
  Clock shown_stamp_clock = 0;
  PeakDelay peak_delay{scheduler, timing};  // Of the requests to any set.
  PathDelay path_delay{scheduler, timing};
  HistorySwitch history_switch = HistorySwitch::kBeforeFirstVote;
  RequestFlags default_flags;  // For the requests that have no flags of their own.
  Signal map_changed{scheduler};
  CorruptionLog corruptions;
  CallTracer tracer{scheduler, timing};
  // Invalidates whatever is cached under the key's lease. If some of it stays in use, returns until when, and
  // is called again then.
  std::function<TimePoint(const Key& key)> handle_recall;
  // See PageLeaseRequest.
  std::function<void(const Key& key, size_t replica_index)> handle_page_recall;
  // A server of the set asks for a new ReachabilityReport.
  std::function<void(size_t set_index)> handle_survey;

 private:
  SlotMap slot_map_;
  std::map<Slot, SlotLocation> pending_locations_;
  std::vector<std::unique_ptr<ReplicaSet>> sets_;
  std::unique_ptr<MapRefresher> map_refresher_;
  TimePoint next_verification_time_ = TimePoint::min();
};

}  // namespace mendfs
