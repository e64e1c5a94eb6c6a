#include "tools/admin/remove_set.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/layout/call_members.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/set_changes.h"

namespace mendfs {
namespace {

Result<> CheckSetIsEmpty(const RebalanceStatus& status, size_t set_index, bool is_forced) {
  const SetProgress& set = *std::ranges::find(status.sets, set_index, &SetProgress::set_index);
  if (set.state != SetState::kDraining) {
    return MakeError(EBUSY,
                     "set {0} is not empty; run `mendfs set drain {0}` and `mendfs rebalance wait` first",
                     set_index);
  }
  if (set.is_settled) return {};
  if (set.moves) {
    return MakeError(
        EBUSY,
        "set {} is not confirmed empty: it has {} slots, {} to release and {} being imported, and "
        "needs two voting servers; run `mendfs rebalance wait` first",
        set_index, set.moves->owned_slot_count, set.moves->slots_to_release, set.moves->importing_count);
  }
  if (!is_forced) {
    return MakeError(EBUSY, "no server of set {} votes; start them, or use --force if they never will",
                     set_index);
  }
  // The targets of the other sets add up to all slots.
  const auto other = std::ranges::find_if(status.sets, [&](const SetProgress& each) {
    return each.set_index != set_index && !each.is_settled && each.target_slot_count > 0;
  });
  if (other == status.sets.end()) return {};
  return MakeError(EBUSY, "set {} may still have slots, because set {} has not confirmed all of its own",
                   set_index, other->set_index);
}

// A client that knows only the removed set as the owner of a slot asks any other server.
Task<Result<>> StoreSlotMapInSet(ClusterClient& cluster, size_t set_index) {
  const MergeSlotMapRequest request{cluster.MakeSlotMapReply()};
  if (CountReplies(co_await CallMembers(cluster.GetSet(set_index), request, kQuorumSize)) >= kQuorumSize)
    co_return {};
  co_return MakeError(EBUSY, "set {} has not stored the slot map; try again once it has a quorum", set_index);
}

Task<Result<>> SpreadSlotMap(ClusterClient& cluster, size_t empty_set_index) {
  co_await RefreshSlotMap(cluster);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (cluster.GetSetIndexOfSlot(slot) == empty_set_index)
      co_return MakeError(EBUSY, "no server has reported the new set of slot {} yet; try again", slot);
  }
  TaskGroup calls(cluster.scheduler);
  for (const size_t index : cluster.map.ListRemainingSetIndexes()) {
    if (cluster.map.GetLayout().GetSetState(index) == SetState::kActive)
      calls.Spawn(StoreSlotMapInSet(cluster, index));
  }
  co_return co_await calls.Join();
}

}  // namespace

Task<Result<>> RemoveSet(Session& session, size_t set_index, bool is_forced) {
  ClusterClient& cluster = session.cluster;
  CO_RETURN_IF_ERROR(co_await RefreshLayout(session));
  CO_ASSIGN_OR_RETURN(const RebalanceStatus status, co_await FetchRebalanceStatus(session));
  CO_RETURN_IF_ERROR(CheckSetIndex(cluster.map, set_index));
  CO_RETURN_IF_ERROR(CheckSetIsEmpty(status, set_index, is_forced));
  CO_RETURN_IF_ERROR(co_await SpreadSlotMap(cluster, set_index));
  // The initial membership is only assumed for a set that does not answer, so another set may name its
  // servers.
  const std::vector<ServerReport> members = co_await GetServerStatuses(session);
  co_return co_await ChangeLayout(session, [&](Layout& layout) -> Result<> {
    if (layout.version != status.layout_version)
      return MakeError(EAGAIN, "the layout has changed during the check of set {}; try again", set_index);
    layout.SetSetState(set_index, SetState::kRemoved);
    for (const ServerReport& member : std::span(members).subspan(set_index * kReplicaCount, kReplicaCount)) {
      if (std::ranges::count_if(members, [&](const ServerReport& other) {
            return other.server_index == member.server_index;
          }) == 1)
        layout.removed_server_indexes.push_back(static_cast<uint32_t>(member.server_index));
    }
    // The map may have spares that only the configuration file lists.
    std::erase_if(layout.removed_server_indexes, [&](size_t index) {
      return index >= cluster.map.GetInitialMemberCount() + layout.added_servers.size();
    });
    return {};
  });
}

}  // namespace mendfs
