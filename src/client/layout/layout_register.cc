#include "client/layout/layout_register.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/layout/call_members.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentAnnouncements = 128;

Result<bool> MergeLayoutValue(ClusterClient& cluster, const Value& value) {
  const auto* stored = std::get_if<EncodedLayout>(&value.content);
  if (stored == nullptr || stored->bytes == cluster.map.encoded_layout) return false;
  RETURN_IF_ERROR(DecodeLayout(stored->bytes, cluster.map));
  return cluster.MergeLayout(stored->bytes);
}

// Returns the next version of the layout of `map`, or an empty string if `change` leaves it as it is.
Result<std::string> EncodeChangedLayout(const ClusterMap& map,
                                        const std::function<Result<>(Layout&)>& change) {
  Layout layout = map.GetLayout();
  RETURN_IF_ERROR(change(layout));
  if (EncodeLayout(layout) == EncodeLayout(map.GetLayout())) return std::string();
  ++layout.version;
  std::string bytes = EncodeLayout(layout);
  RETURN_IF_ERROR(DecodeLayout(bytes, map));
  return bytes;
}

// Servers poll the register only once they have a layout, so an empty one precedes the first change.
// Otherwise nobody would notice a change whose command has ended before the announcement.
Task<Result<>> StartLayoutPolling(ClusterClient& cluster) {
  const std::string encoded_layout = EncodeLayout({.version = 1});
  if (co_await AnnounceLayout(cluster, encoded_layout) < kQuorumSize)
    co_return MakeError(EROFS, "fewer than {} servers have stored the first layout; try again", kQuorumSize);
  cluster.MergeLayout(encoded_layout);
  co_return {};
}

// The memberships that this process knows may have a newer address than the map.
std::string FindCurrentAddress(ClusterClient& cluster, size_t server_index) {
  for (const size_t set_index : cluster.map.ListRemainingSetIndexes()) {
    const ReplicaSet* set = cluster.FindSet(set_index);
    if (set == nullptr) continue;
    const auto& members = set->GetMembership().members;
    const auto* member = std::ranges::find(members, server_index, &Member::server_index);
    if (member != members.end()) return member->GetAddress(cluster.map);
  }
  return cluster.map.GetServerAddress(server_index);
}

}  // namespace

Task<Result<bool>> RefreshLayout(Session& session) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(MakeLayoutKey()));
  co_return MergeLayoutValue(session.cluster, snapshot->value);
}

Task<bool> MergeSlotMapOfSet(ReplicaSet& set) {
  ClusterClient& cluster = set.GetCluster();
  const auto replies = co_await CallMembers(set, cluster.MakeSlotMapRequest(), kQuorumSize);
  for (const std::optional<SlotMapReply>& reply : replies) {
    if (reply) cluster.MergeSlotMapReply(*reply);
  }
  co_return CountReplies(replies) >= kQuorumSize;
}

Task<> RefreshSlotMap(ClusterClient& cluster) {
  const auto ask_set = [&](size_t set_index) -> Task<> {
    co_await MergeSlotMapOfSet(cluster.GetSet(set_index));
  };
  TaskGroup calls(cluster.scheduler);
  // The replies may add sets.
  for (size_t set_index = 0; set_index < cluster.GetSetCount();) {
    for (; set_index < cluster.GetSetCount(); ++set_index) {
      if (!cluster.map.IsSetRemoved(set_index)) calls.Spawn(ask_set(set_index));
    }
    co_await calls.WaitForAll();
  }
}

Task<Result<>> ChangeLayout(Session& session, std::function<Result<>(Layout&)> change) {
  ClusterClient& cluster = session.cluster;
  CO_RETURN_IF_ERROR(co_await RefreshLayout(session));
  CO_ASSIGN_OR_RETURN(std::string encoded_layout, EncodeChangedLayout(cluster.map, change));
  if (encoded_layout.empty()) co_return {};
  if (cluster.map.layout_version == 0) CO_RETURN_IF_ERROR(co_await StartLayoutPolling(cluster));
  // After `server recover` the register may be older than the servers' copies, so the newer one is the base.
  CO_RETURN_IF_ERROR(co_await session.proposer.Update(
      MakeLayoutKey(),
      [&](Proposal& proposal) -> Result<> {
        RETURN_IF_ERROR(MergeLayoutValue(cluster, proposal.GetValue()));
        ASSIGN_OR_RETURN(encoded_layout, EncodeChangedLayout(cluster.map, change));
        if (!encoded_layout.empty()) proposal.Modify().GetOrCreate<EncodedLayout>().bytes = encoded_layout;
        return {};
      },
      UpdateMode::kAlone));
  cluster.MergeLayout(encoded_layout);
  co_await AnnounceLayout(cluster, cluster.map.encoded_layout);
  co_return {};
}

Task<bool> SendSlotMap(ClusterClient& cluster, size_t server_index, SlotMapReply map) {
  ServerConnection server(cluster, server_index, FindCurrentAddress(cluster, server_index));
  const MergeSlotMapRequest request{std::move(map)};
  co_return (co_await server.Call(request, cluster.timing.round_timeout)).has_value();
}

Task<> MergeSlotMapOfServer(ClusterClient& cluster, size_t server_index) {
  ServerConnection server(cluster, server_index, FindCurrentAddress(cluster, server_index));
  const Result<SlotMapReply> reply =
      co_await server.Call(cluster.MakeSlotMapRequest(), cluster.timing.round_timeout);
  if (reply) cluster.MergeSlotMapReply(*reply);
}

Task<size_t> AnnounceLayout(ClusterClient& cluster, std::string encoded_layout) {
  const SlotMapReply map{std::move(encoded_layout)};
  size_t stored_count = 0;
  const auto send_to_server = [&](size_t server_index) -> Task<> {
    if (co_await SendSlotMap(cluster, server_index, map)) ++stored_count;
  };
  TaskGroup calls(cluster.scheduler);
  for (size_t index = 0; index < cluster.map.GetServerCount(); ++index) {
    if (!cluster.map.IsServerRemoved(index)) calls.Spawn(send_to_server(index));
    co_await calls.WaitUntilBelow(kMaxConcurrentAnnouncements);
  }
  co_await calls.WaitForAll();
  co_return stored_count;
}

}  // namespace mendfs
