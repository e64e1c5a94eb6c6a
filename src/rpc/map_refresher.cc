#include "rpc/map_refresher.h"

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/cluster_client.h"
#include "rpc/server_connection.h"

namespace mendfs {

MapRefresher::MapRefresher(ClusterClient& cluster)
    : cluster_(cluster), fetch_expedited_(cluster.scheduler), fetch_finished_(cluster.scheduler) {}

void MapRefresher::CompareVersions(const HeaderExtension& extension, const ReplySource& source) {
  has_seen_changes_ |= extension.layout_version > 0 || extension.slot_map_version > 0;
  if (extension.redirect) cluster_.MergeSlotLocation(*extension.redirect);
  const bool has_newer_layout = extension.layout_version > cluster_.map.layout_version;
  if (cluster_.LacksSets() && extension.redirect && !has_newer_layout && layout_search_.IsEmpty())
    layout_search_.Spawn(SearchLayout());
  if (!has_newer_layout && extension.slot_map_version <= cluster_.GetSlotMap().GetVersion()) return;
  if (has_newer_layout && (!layout_offer_ || extension.layout_version >= layout_offer_->layout_version))
    layout_offer_ = {extension.layout_version, 0, source.server_index, std::string(source.address)};
  // A search for the members of a silent set has found this server, and calls wait for its map.
  if (has_newer_layout || !source.member_index) ExpediteFetch();
  // Of equal offers the latest is kept, because its sender is the most likely to answer.
  if (offer_ && std::tie(extension.layout_version, extension.slot_map_version) <
                    std::tie(offer_->layout_version, offer_->slot_map_version))
    return;
  offer_ = {extension.layout_version, extension.slot_map_version, source.server_index,
            std::string(source.address), source.member_index};
  if (fetches_.IsEmpty()) fetches_.Spawn(FetchOffers());
}

void MapRefresher::ExpediteFetch() {
  next_fetch_time_ = TimePoint::min();
  fetch_expedited_.NotifyAll();
}

Task<> MapRefresher::FetchOffers() {
  Scheduler& scheduler = cluster_.scheduler;
  // The caller is in the middle of a reply.
  co_await scheduler.Yield();
  scheduler.SetTraceId(kNoTrace);
  while (offer_) {
    while (scheduler.GetTime() < next_fetch_time_) co_await fetch_expedited_.Wait(next_fetch_time_);
    Offer offer = *std::exchange(offer_, std::nullopt);
    if (offer.layout_version > cluster_.map.layout_version ||
        offer.slot_map_version > cluster_.GetSlotMap().GetVersion())
      co_await FetchOffer(std::move(offer));
    fetch_finished_.NotifyAll();
  }
}

Task<> MapRefresher::FetchOffer(Offer offer) {
  CountBranch("slot map fetched");
  const Timing& timing = cluster_.timing;
  std::optional<SlotMapReply> reply;
  if (const std::optional<size_t> index = offer.member_index) {
    Outcome<SlotMapReply> outcome = co_await CallReplica(
        cluster_.GetSet(*index / kReplicaCount), *index % kReplicaCount, cluster_.MakeSlotMapRequest(),
        cluster_.scheduler.GetTime() + timing.round_timeout, /*needs_responsive=*/true);
    if (outcome) reply = std::move(*outcome);
  } else {
    ServerConnection server(cluster_, offer.server_index, offer.address);
    Result<SlotMapReply> result = co_await server.Call(cluster_.MakeSlotMapRequest(), timing.round_timeout);
    if (result) reply = std::move(*result);
  }
  if (reply) cluster_.MergeSlotMapReply(*reply);
  // A refusal, or a reply with an unusable layout, has made the same offer again.
  if (!reply || offer.layout_version > cluster_.map.layout_version) {
    co_await cluster_.scheduler.Sleep(timing.hedge_delay);
  } else if (!offer_ || offer_->layout_version <= cluster_.map.layout_version) {
    next_fetch_time_ = cluster_.scheduler.GetTime() + timing.reachability_interval;
  }
}

Task<> MapRefresher::SearchLayout() {
  co_await cluster_.scheduler.Yield();
  // The mover, which knows the set, is a member of the set that has redirected.
  for (size_t index = 0; index < cluster_.GetSetCount() && cluster_.LacksSets(); ++index) {
    if (ReplicaSet* set = cluster_.FindSetInUse(index)) {
      CountBranch("layout searched");
      for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index)
        set->GetChannel(replica_index).Probe(/*pings_healthy_replica=*/true);
    }
  }
  co_await cluster_.scheduler.Sleep(cluster_.timing.hedge_delay);
}

Task<> MapRefresher::FetchLayout() {
  const TimePoint deadline = cluster_.scheduler.GetTime() + cluster_.timing.quorum_timeout;
  co_await FetchNow();
  while (layout_offer_ && layout_offer_->layout_version > cluster_.map.layout_version &&
         cluster_.scheduler.GetTime() < deadline)
    co_await FetchOffer(*layout_offer_);
}

Task<> MapRefresher::FetchNow() {
  if (fetches_.IsEmpty()) co_return;
  ExpediteFetch();
  co_await fetch_finished_.Wait(cluster_.scheduler.GetTime() + cluster_.timing.round_timeout);
}

}  // namespace mendfs
