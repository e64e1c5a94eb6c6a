#include "server/node/layout_gossip.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/layout/call_members.h"
#include "client/layout/rebalance_plan.h"

namespace mendfs {

LayoutGossip::LayoutGossip(HealContext& context)
    : context_(context), recorder_(context.replica.store, cluster_) {}

Task<> LayoutGossip::Run() {
  ClusterClient& peers = context_.GetPeers().GetCluster();
  tasks_.Spawn(ForwardChanges(cluster_, peers));
  tasks_.Spawn(ForwardChanges(peers, cluster_));
  tasks_.Spawn(SaveChanges());
  // The configuration of an added server names its set.
  while (cluster_.map.layout_version == 0 && cluster_.map.added_set_servers.empty())
    co_await cluster_.map_changed.Wait();
  tasks_.Spawn(PollRegister());
  tasks_.Spawn(VisitServers());
  tasks_.Spawn(ActivateOwnSet());
  tasks_.Spawn(LeaveRemovedSet());
}

Task<> LayoutGossip::ForwardChanges(ClusterClient& source, ClusterClient& destination) {
  while (true) {
    destination.MergeSlotMapReply(source.MakeSlotMapReply(destination.MakeSlotMapRequest()));
    co_await source.map_changed.Wait();
  }
}

// The slot map is a hint that changes with each move, so it is written at most once in an interval.
Task<> LayoutGossip::SaveChanges() {
  Scheduler& scheduler = context_.scheduler;
  while (true) {
    while (recorder_.IsSaved()) co_await cluster_.map_changed.Wait();
    const bool is_saved = co_await recorder_.Save();
    const TimePoint next_time = scheduler.GetTime() + cluster_.timing.reachability_interval;
    while (scheduler.GetTime() < next_time && (!is_saved || recorder_.IsLayoutSaved()))
      co_await cluster_.map_changed.Wait(next_time);
  }
}

// Finds a change whose command has ended before the announcement. The members of the register's set do it.
Task<> LayoutGossip::PollRegister() {
  const Identity& identity = context_.replica.identity;
  const Duration interval = cluster_.timing.reachability_interval;
  while (true) {
    const bool is_owner = cluster_.GetSetIndexOfKey(MakeLayoutKey()) == identity.GetSetIndex();
    if (cluster_.map.layout_version == 0 || (is_owner && identity.IsVoting())) {
      const Result<bool> has_changed = co_await RefreshLayout(context_.GetSession());
      if (is_owner && has_changed.value_or(false))
        co_await AnnounceLayout(cluster_, cluster_.map.encoded_layout);
    }
    co_await context_.scheduler.Sleep(interval + context_.scheduler.DrawDuration(interval));
  }
}

// Sends the layout to each server in turn, because a restored one has lost what it has confirmed. The header
// of the reply starts a fetch if that server has a newer layout or slot map.
Task<> LayoutGossip::VisitServers() {
  Scheduler& scheduler = context_.scheduler;
  const ClusterMap& map = cluster_.map;
  const size_t own_index = context_.replica.identity.GetMetadata().server_index;
  for (size_t index = scheduler.DrawRandom() % map.GetServerCount();;
       index = (index + 1) % map.GetServerCount()) {
    if (index == own_index || map.IsServerRemoved(index)) continue;
    // Two slot maps can differ although their versions are equal.
    if (co_await SendSlotMap(cluster_, index, {map.encoded_layout}) && cluster_.GetSlotMap().GetVersion() > 0)
      co_await MergeSlotMapOfServer(cluster_, index);
    co_await scheduler.Sleep(cluster_.timing.reachability_interval);
  }
}

// A server that was replaced while it was cut off is not removed with its set, and no peer is left to tell it
// so.
Task<> LayoutGossip::LeaveRemovedSet() {
  Identity& identity = context_.replica.identity;
  const ClusterMap& map = cluster_.map;
  while (map.GetLayout().GetSetState(identity.GetSetIndex()) != SetState::kRemoved)
    co_await cluster_.map_changed.Wait();
  if (MayHoldRestoredSlots(context_.replica.store, identity.GetMetadata())) {
    spdlog::error(
        "the layout has removed set {}, but this store has been adopted and still holds slots, so it is "
        "kept; "
        "if the other sets have returned to backups too, see docs/disaster-recovery.md",
        identity.GetSetIndex());
    co_return;
  }
  if (map.IsServerRemoved(identity.GetMetadata().server_index)) {
    spdlog::info("set {} has been removed, so this server may be stopped and erased", identity.GetSetIndex());
    co_return;
  }
  spdlog::info("set {} has been removed without this server, which erases its store and becomes a spare",
               identity.GetSetIndex());
  identity.Stop({kReleaseCode});
}

// `set add` precedes the start of the servers, so only they can tell when their capacity is known.
Task<> LayoutGossip::ActivateOwnSet() {
  const Identity& identity = context_.replica.identity;
  const auto is_joining = [&] {
    return cluster_.map.GetLayout().GetSetState(identity.GetSetIndex()) == SetState::kJoining;
  };
  // Only a plan that includes the set is stored, and only one. Otherwise slots would move twice.
  const auto activate_set = [&](Layout& layout) -> Result<> {
    if (!is_joining()) return MakeError(EALREADY);
    layout.SetSetState(identity.GetSetIndex(), SetState::kActive);
    return {};
  };
  std::string logged_cause;
  while (true) {
    while (!is_joining()) co_await cluster_.map_changed.Wait();
    // One plan activates all sets that run, so the first member of the first joining set usually makes it
    // alone.
    const std::vector<SetState>& states = cluster_.map.GetLayout().set_states;
    const int64_t position =
        std::ranges::count(std::span(states).first(identity.GetSetIndex()), SetState::kJoining) +
        static_cast<int64_t>(identity.GetReplicaIndex());
    co_await context_.scheduler.Sleep(cluster_.timing.survey_interval * (1 + 4 * position) / 4);
    if (!is_joining() || !identity.IsVoting()) continue;
    // Only voters answer a ping. A plan may list the blobs of every set, so it does not serve as the check.
    if (CountReplies(co_await CallMembers(context_.GetPeers(), PingRequest{})) < kReplicaCount) continue;
    const Result<> result = co_await ChangeLayoutAndPlan(context_.GetSession(), activate_set);
    if (result || !is_joining() || HasErrorCode(result, EAGAIN)) continue;
    if (const std::string cause = FormatError(result.error()); std::exchange(logged_cause, cause) != cause)
      spdlog::warn("set {} gets no slots yet: {}", identity.GetSetIndex(), cause);
    co_await context_.scheduler.Sleep(cluster_.timing.reachability_interval);
  }
}

}  // namespace mendfs
