#include "fuse/permission_reloads.h"

#include <algorithm>
#include <string>
#include <utility>

#include "client/inodes.h"
#include "client/permissions.h"
#include "fuse/directory_moves.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/reloads.h"
#include "rpc/call.h"
#include "rpc/redirects.h"

namespace mendfs::fuse {
namespace {

bool HasOtherPermissions(const NodeState& node, const Attributes& attributes) {
  return node.permissions && *node.permissions != GetPermissions(attributes);
}

// The replies that have waited are the first with the new permissions, so their delay starts afterwards.
Task<> WaitForNameExpiry(Adapter& adapter, NodeId node_id, TimePoint& covered_time) {
  PermissionReload& reload = adapter.nodes.GetPermissionReload(node_id);
  const Timing& timing = adapter.session.cluster.timing;
  while (adapter.scheduler.GetTime() < reload.name_expiry + GetTimerLag())
    co_await adapter.scheduler.Sleep(timing.hedge_delay);
  NodeState& node = adapter.nodes.GetState(node_id);
  const TimePoint current_time = adapter.scheduler.GetTime() + timing.permission_check_delay;
  if (node.owner_current_time > reload.covered_time) node.owner_current_time = current_time;
  if (std::exchange(node.permissions_current_time, current_time) == covered_time) covered_time = current_time;
  reload.name_export_time = current_time + timing.permission_check_timeout;
}

Task<> ResetAttributeTimeout(Adapter& adapter, NodeId node_id) {
  const NodeReference reference(adapter.nodes, node_id);
  PermissionReload& reload = adapter.nodes.GetPermissionReload(node_id);
  const uint64_t invalidated_count = reload.invalidated_count;
  Notification notification = MakeReloadNotification(adapter, node_id);
  Result<> result = co_await adapter.notifier.Send(notification);
  if (HasErrorCode(result, EPERM) && adapter.nodes.GetNodeIds(notification.file_id).size() == 1) {
    notification.kind = Notification::Kind::kReloadByPath;
    if (const std::optional<std::string> path = adapter.nodes.FindDirectoryPath(node_id))
      result = co_await adapter.notifier.Send(notification, *path);
  }
  if (result && reload.invalidated_count == invalidated_count) reload.invalidated_expiry = TimePoint::min();
}

}  // namespace

bool NeedsPermissionReload(const Request& request, NodeId node_id, const Attributes& attributes) {
  const NodeState& node = request.GetNode(node_id);
  return S_ISDIR(attributes.mode) &&
         (HasOtherPermissions(node, attributes) ||
          request.adapter.nodes.GetPermissionReload(node_id).covered_time < node.permissions_current_time) &&
         !request.adapter.notifier.HasThread(request.GetThreadId());
}

Task<Result<>> ReloadPermissions(Request& request, NodeId node_id, Attributes attributes) {
  Adapter& adapter = request.adapter;
  const NodeState& node = request.GetNode(node_id);
  PermissionReload& reload = adapter.nodes.GetPermissionReload(node_id);
  RecordAttributes(adapter, node_id, attributes);
  const TimePoint required_time = node.permissions_current_time;
  while (reload.is_running && reload.covered_time < required_time) co_await adapter.node_progress.Wait();
  if (reload.covered_time >= required_time) co_return {};
  TimePoint covered_time = node.permissions_current_time;
  reload.is_running = true;
  Notification notification = MakeReloadNotification(adapter, node_id);
  Result<> result = co_await adapter.notifier.Send(notification);
  if (HasErrorCode(result, EPERM)) {
    notification.kind = Notification::Kind::kReloadByPath;
    if (const std::optional<std::string> path = adapter.nodes.FindDirectoryPath(node_id))
      std::ignore = co_await ReloadByLookup(adapter, notification, *path);
    // The path may have led to another node of the directory.
    co_await WaitForNameExpiry(adapter, node_id, covered_time);
    result = {};
  }
  reload.is_running = false;
  if (result) reload.covered_time = covered_time;
  adapter.node_progress.NotifyAll();
  co_return result;
}

bool InvalidateAttributes(Adapter& adapter, NodeId node_id) {
  const NodeState& node = adapter.nodes.GetState(node_id);
  PermissionReload& reload = adapter.nodes.GetPermissionReload(node_id);
  const auto needs_reset = [&] {
    return adapter.scheduler.GetTime() - GetTimerLag() <
           std::min(reload.invalidated_expiry, reload.name_expiry);
  };
  // A needless invalidation would make the kernel discard the reply that resets the timeout.
  if (node.directory_attributes != nullptr && reload.invalidated_count == reload.timeout_count)
    return !needs_reset();
  // A negative offset skips the pages, whose locks a request may hold.
  if (fuse_lowlevel_notify_inval_inode(adapter.kernel, node_id, -1, 0) != 0) return false;
  reload.invalidated_count = reload.timeout_count;
  reload.invalidated_expiry = node.attribute_expiry;
  if (!needs_reset()) return true;
  adapter.SpawnTask(ResetAttributeTimeout(adapter, node_id));
  return false;
}

Task<Result<>> RecallCachedName(Adapter& adapter, FileId directory_id) {
  if (directory_id == kRootId) co_return {};
  Session& session = adapter.session;
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, directory_id));
  if (inode->link_ids.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const std::string name,
                      co_await FindDirectoryName(adapter, inode->parent_id, directory_id));
  const Key key = MakeEntryKey(inode->parent_id, name);
  co_return co_await FollowRedirects(session.cluster, GetSlot(key), [&](ReplicaSet& set) -> Task<Result<>> {
    Call call(set, RecallLeasesRequest{key});
    co_await call.GatherQuorum({.order = set.OrderVoters(), .initial_count = kReplicaCount});
    if (call.IsWrongSet()) co_return MakeRedirectError(set, key);
    co_return {};
  });
}

bool MayExportName(Adapter& adapter, NodeId directory_id) {
  const PermissionReload& reload = adapter.nodes.GetPermissionReload(directory_id);
  return !reload.is_running &&
         adapter.scheduler.GetTime() >= std::max(reload.name_export_time, reload.invalidated_expiry);
}

void RecordExportedName(Adapter& adapter, NodeId directory_id, Duration timeout) {
  TimePoint& expiry = adapter.nodes.GetPermissionReload(directory_id).name_expiry;
  expiry = std::max(expiry, adapter.scheduler.GetTime() +
                                adapter.session.cluster.timing.GetKernelTimeoutMargin() + timeout);
}

}  // namespace mendfs::fuse
