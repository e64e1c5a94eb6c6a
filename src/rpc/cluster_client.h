// The connections of one process to the replica sets of a cluster.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/network.h"
#include "base/scheduler.h"
#include "cluster/cluster_map.h"
#include "cluster/logical_clock.h"
#include "cluster/timing.h"
#include "rpc/call_tracer.h"
#include "rpc/corruption_log.h"
#include "rpc/path_delay.h"
#include "rpc/peak_delay.h"
#include "rpc/replica_set.h"

namespace mendfs {

class ClusterClient {
 public:
  ClusterClient(Scheduler& scheduler, Network& network, ClusterMap map, Timing timing)
      : scheduler(scheduler),
        network(network),
        map(std::move(map)),
        timing(timing),
        clock(scheduler),
        sets_(this->map.set_addresses.size()) {}

  size_t GetSetCount() const { return sets_.size(); }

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

  Fragments EncodeRequest(RequestId id, const Request& request) const {
    return mendfs::EncodeRequest(id, request, network.feature_levels.Get());
  }

  ReplicaSet& GetSetOfSlot(Slot slot) { return GetSet(map.GetSetIndex(slot)); }
  ReplicaSet& GetSetOfKey(std::string_view key) { return GetSetOfSlot(GetSlot(key)); }

  Scheduler& scheduler;
  Network& network;
  const ClusterMap map;
  const Timing timing;
  LogicalClock clock;
  // The highest stamp behind the directory times that this client has returned. Reads of names carry it.
  Clock shown_stamp_clock = 0;
  PeakDelay peak_delay{scheduler, timing};  // Of the requests to any set.
  PathDelay path_delay{scheduler, timing};
  HistorySwitch history_switch = HistorySwitch::kBeforeFirstVote;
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
  std::vector<std::unique_ptr<ReplicaSet>> sets_;
  TimePoint next_verification_time_ = TimePoint::min();
};

}  // namespace mendfs
