#include "fuse/caller/request_caller.h"

#include <algorithm>

namespace mendfs::fuse {

RequestCaller::RequestCaller(Adapter& adapter, fuse_req_t handle, NodeId node_id)
    : adapter_(adapter),
      handle_(handle),
      arrival_time_(adapter.scheduler.GetTime()),
      is_squashed_(adapter.squashes_root && fuse_req_ctx(handle)->uid == 0 &&
                   !adapter.notifier.HasThread(fuse_req_ctx(handle)->pid)),
      node_ids_{node_id} {}

const std::optional<ThreadCredentials>& RequestCaller::GetThread() {
  const fuse_ctx& context = *fuse_req_ctx(handle_);
  if (!std::exchange(has_read_thread_, true)) {
    thread_ =
        is_squashed_ ? ThreadCredentials() : ThreadCredentials::Read(context.pid, context.uid, context.gid);
  }
  return thread_;
}

std::optional<bool> RequestCaller::HasSupplementaryGroup(uint32_t group_id) {
  const std::optional<ThreadCredentials>& thread = GetThread();
  return thread ? std::optional(thread->HasSupplementaryGroup(group_id)) : std::nullopt;
}

std::optional<bool> RequestCaller::HasCapability(Capability capability, std::optional<Permissions> file) {
  if (is_squashed_) return false;
  const std::optional<ThreadCredentials>& thread = GetThread();
  if (capability == Capability::kFsetid && keeps_setid_bits_ && (!file || !thread)) return keeps_setid_bits_;
  return thread ? std::optional(thread->HasCapability(capability, file)) : std::nullopt;
}

TimePoint RequestCaller::GetNodesCurrentTime() const {
  TimePoint time = TimePoint::min();
  for (const NodeId node_id : node_ids_)
    time = std::max(time, adapter_.nodes.GetState(node_id).permissions_current_time);
  return time;
}

TimePoint RequestCaller::GetEntriesCurrentTime() {
  TimePoint time = GetNodesCurrentTime();
  for (const NodeLocation& location : locations_) {
    NodeState& parent = adapter_.nodes.GetState(location.parent_id);
    if (std::exchange(parent.has_replaced_entry, false)) {
      parent.entries_current_time =
          adapter_.scheduler.GetTime() + adapter_.session.cluster.timing.permission_check_delay;
    }
    time = std::max(time, parent.entries_current_time);
    if (const std::optional<NodeId> node_id = adapter_.nodes.FindNode(location))
      time = std::max(time, adapter_.nodes.GetState(*node_id).permissions_current_time);
  }
  return time;
}

bool RequestCaller::WasCheckedAgainst(const Permissions& permissions) {
  const auto has_permissions = [&](NodeId node_id) {
    return adapter_.nodes.GetState(node_id).permissions == permissions;
  };
  // Once another client has changed them, /proc is exact and the delay is only an assumption.
  return !is_squashed_ && std::ranges::any_of(node_ids_, has_permissions) &&
         (GetNodesCurrentTime() == TimePoint::min() || ReliesOnKernelCheck());
}

bool RequestCaller::ReliesOnOwnerCheck(const Permissions& permissions) {
  const NodeState& node = adapter_.nodes.GetState(node_ids_.front());
  return node.permissions && node.permissions->HasSameOwner(permissions) &&
         node.owner_current_time <= arrival_time_ && !GetThread();
}

bool RequestCaller::ReliesOnKernelCheck() { return !GetThread() && GetNodesCurrentTime() <= arrival_time_; }

bool RequestCaller::ReliesOnEntryCheck(FileId file_id) {
  const auto has_file = [&](const NodeLocation& location) {
    const std::optional<NodeId> node_id = adapter_.nodes.FindNode(location);
    return node_id && adapter_.nodes.GetFileId(*node_id) == file_id;
  };
  return !GetThread() && std::ranges::any_of(locations_, has_file) &&
         GetEntriesCurrentTime() <= arrival_time_;
}

bool RequestCaller::AllowsDisplacement(FileId displaced_id) {
  displaced_id_ = displaced_id;
  return std::ranges::all_of(target_directory_ids_, [&](FileId file_id) { return file_id == displaced_id; });
}

Task<bool> RequestCaller::WaitForNewCheck() {
  if (!IsUnknown() || GetEntriesCurrentTime() <= arrival_time_) co_return false;
  Scheduler& scheduler = adapter_.scheduler;
  const TimePoint deadline = scheduler.GetTime() + adapter_.session.cluster.timing.permission_check_timeout;
  for (TimePoint time; (time = GetEntriesCurrentTime()) <= deadline;) {
    if (time <= scheduler.GetTime()) co_return true;
    co_await scheduler.Sleep(time - scheduler.GetTime());
  }
  co_return false;
}

}  // namespace mendfs::fuse
