#include "fuse/permission_reloads.h"

#include "client/permissions.h"
#include "fuse/node_updates.h"

namespace mendfs::fuse {
namespace {

bool HasOtherPermissions(const NodeState& node, const Attributes& attributes) {
  return node.permissions && *node.permissions != GetPermissions(attributes);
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
  const TimePoint covered_time = node.permissions_current_time;
  reload.is_running = true;
  Result<> result = co_await adapter.notifier.Send({.kind = Notification::Kind::kReloadAttributes,
                                                    .node_id = node_id,
                                                    .generation = GetGeneration(node_id, attributes.file_id),
                                                    .file_id = attributes.file_id,
                                                    .device_number = adapter.device_number});
  reload.is_running = false;
  if (HasErrorCode(result, EPERM)) result = {};
  if (result) reload.covered_time = covered_time;
  adapter.node_progress.NotifyAll();
  co_return result;
}

}  // namespace mendfs::fuse
