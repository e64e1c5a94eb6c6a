#include "fuse/page_cache/isolated_nodes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace mendfs::fuse {
namespace {

// The processes that have lost a POSIX lock on any file, or any lock on `file_id`.
absl::flat_hash_set<pid_t> ListEvictedProcesses(Adapter& adapter, FileId file_id) {
  const FileLocks& locks = adapter.session.file_locks;
  const auto& files = adapter.open_files.GetStates();
  absl::flat_hash_set<pid_t> process_ids;
  for (const auto& [locked_file_id, family, handle] : locks.ListLostDescriptions()) {
    const auto file = files.find(handle);
    if (file != files.end() && (family == LockFamily::kFcntl || locked_file_id == file_id))
      process_ids.insert(file->second.opener_process_id);
  }
  process_ids.erase(LeaseExport::kUnknownThreadId);
  return process_ids;
}

}  // namespace

bool TryIsolateNode(const Request& request, NodeId node_id) {
  Adapter& adapter = request.adapter;
  NodeState& node = request.GetNode(node_id);
  if (node.handle_count == 0 || node.is_isolated || node.pin != nullptr || !node.writers.expired())
    return false;
  const absl::flat_hash_set<pid_t> evicted_ids = ListEvictedProcesses(adapter, request.GetFileId(node_id));
  if (evicted_ids.empty() || evicted_ids.contains(request.GetProcessId())) return false;
  node.is_isolated = std::ranges::all_of(adapter.open_files.GetStates(), [&](const auto& entry) {
    return entry.second.node_id != node_id || evicted_ids.contains(entry.second.opener_process_id);
  });
  return node.is_isolated;
}

bool HasIsolatedNode(Adapter& adapter, FileId file_id) {
  return std::ranges::any_of(adapter.nodes.GetNodeIds(file_id),
                             [&](NodeId node_id) { return adapter.nodes.GetState(node_id).is_isolated; });
}

Task<> DropPagesOfIsolatedNodes(Adapter& adapter, FileId file_id) {
  for (const NodeId node_id : adapter.nodes.GetNodeIds(file_id)) {
    // It fails only if the mount is stopping.
    if (adapter.nodes.GetChangeCount(node_id) && adapter.nodes.GetState(node_id).is_isolated)
      std::ignore = co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, node_id});
  }
}

bool IsIsolatedFrom(Adapter& adapter, uint64_t handle, NodeId node_id) {
  const OpenFile& file = adapter.open_files.Get(handle);
  return adapter.nodes.GetState(file.node_id).IsDetached() &&
         std::ranges::none_of(adapter.open_files.GetStates(), [&](const auto& entry) {
           return entry.second.node_id == node_id && entry.second.opener_process_id == file.opener_process_id;
         });
}

}  // namespace mendfs::fuse
