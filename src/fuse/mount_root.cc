#include "fuse/mount_root.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "fuse/counters.h"
#include "fuse/mount.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kResolutionLogInterval = 10s;

Task<Result<FileId>> FindDirectoryId(Session& session, std::string path) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(session, {}, path, /*follows_last=*/true));
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, co_await LookUpEntry(session, {}, location));
  if (!S_ISDIR(entry.type)) co_return MakeError(ENOTDIR);
  co_return entry.file_id;
}

// Whether the names by which the kernel has reached the directory still lead to it.
Task<bool> HasPathFromMountRoot(const Request& request, NodeId node_id) {
  const NodeTable& nodes = request.adapter.nodes;
  std::vector<std::pair<Location, FileId>> components;
  for (absl::flat_hash_set<NodeId> visited_ids; node_id != kRootNodeId;) {
    const std::optional<NodeLocation> location = nodes.FindDirectoryLocation(node_id);
    if (!location || !visited_ids.insert(node_id).second) co_return false;
    components.push_back(
        {{nodes.GetFileId(location->parent_id), nodes.GetDirectoryName(node_id)}, nodes.GetFileId(node_id)});
    node_id = location->parent_id;
  }
  for (const auto& [location, directory_id] : components) {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(request.session, {}, location);
    if (!entry || entry->file_id != directory_id) co_return false;
  }
  co_return true;
}

}  // namespace

Task<Result<>> ResolveMountRoot(Adapter& adapter) {
  const Result<FileId> directory_id = co_await FindDirectoryId(adapter.session, adapter.subdirectory);
  if (!directory_id) {
    const Error& error = directory_id.error();
    co_return MakeError(error.code, "cannot use subdirectory={:?}{}{}", adapter.subdirectory,
                        error.message.empty() ? "" : ": ", error.message);
  }
  if (!adapter.nodes.HasRoot()) adapter.nodes.SetRootId(*directory_id);
  co_return {};
}

Task<Result<>> ResolveRootForRequest(Adapter& adapter, std::string operation, std::string name) {
  if (operation == "getxattr" && (name == kOptionsAttributeName || name == kCountersAttributeName))
    co_return {};
  const Result<> result = co_await ResolveMountRoot(adapter);
  if (!result && adapter.scheduler.GetTime() >= adapter.next_error_log_time) {
    adapter.next_error_log_time = adapter.scheduler.GetTime() + kResolutionLogInterval;
    spdlog::warn("{}", FormatError(result.error()));
  }
  co_return result;
}

bool MayLeaveMountRoot(const Request& request, NodeId node_id, std::string_view operation) {
  constexpr std::array<std::string_view, 5> kOperations{"opendir", "readdir", "setattr", "setxattr",
                                                        "removexattr"};
  return request.adapter.nodes.GetRootId() != kRootId && std::ranges::count(kOperations, operation) > 0 &&
         request.GetNode(node_id).directory_attributes != nullptr;
}

Task<bool> HasLeftMountRoot(const Request& request, NodeId directory_node_id) {
  const FileId root_id = request.adapter.nodes.GetRootId();
  if (root_id == kRootId || request.adapter.notifier.HasThread(request.GetThreadId())) co_return false;
  FileId directory_id = request.GetFileId(directory_node_id);
  for (absl::flat_hash_set<FileId> visited_ids;
       directory_id != root_id && directory_id != kRootId && visited_ids.insert(directory_id).second;) {
    const Result<SnapshotPointer> snapshot = co_await request.session.reader.Read(
        MakeInodeKey(directory_id), {.is_cacheable = true, .expects_reuse = true, .is_optional = true});
    const Inode* inode = snapshot ? (*snapshot)->value.FindInode() : nullptr;
    if (inode == nullptr) co_return false;
    directory_id = inode->parent_id;
  }
  // A parent id follows only after the commit of a move.
  co_return directory_id == kRootId && !co_await HasPathFromMountRoot(request, directory_node_id);
}

}  // namespace mendfs::fuse
