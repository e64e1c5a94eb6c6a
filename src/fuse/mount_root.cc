#include "fuse/mount_root.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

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
  co_return directory_id == kRootId;
}

}  // namespace mendfs::fuse
