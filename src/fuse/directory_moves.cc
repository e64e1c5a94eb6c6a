#include "fuse/directory_moves.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <climits>
#include <iterator>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/inodes.h"
#include "fuse/name_races.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/reloads.h"
#include "fuse/permission_reloads.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kMoveTimeout = 1s;
constexpr Duration kLockedMoveTimeout = 50ms;
constexpr Duration kLockPollInterval = 100ms;
constexpr Duration kMoveRetryDelay = 1ms;

// Relative to the mount point, with a trailing slash unless it is empty. Fails with EXDEV outside the mounted
// subdirectory.
Task<Result<std::string>> FindCurrentPath(Adapter& adapter, FileId directory_id) {
  std::string path;
  while (directory_id != adapter.nodes.GetRootId()) {
    if (directory_id == kRootId) co_return MakeError(EXDEV);
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(adapter.session, directory_id));
    CO_ASSIGN_OR_RETURN(const std::string name,
                        co_await FindDirectoryName(adapter, inode->parent_id, directory_id));
    path.insert(0, name + "/");
    if (path.size() >= PATH_MAX - NAME_MAX) co_return MakeError(ENAMETOOLONG);
    directory_id = inode->parent_id;
  }
  co_return path;
}

bool IsUnderParent(const NodeTable& nodes, NodeId node_id, FileId parent_id) {
  const std::optional<NodeLocation> location = nodes.FindDirectoryLocation(node_id);
  return !location || nodes.GetFileId(location->parent_id) == parent_id;
}

bool IsMoveNeeded(const Adapter& adapter, NodeId node_id, FileId parent_id) {
  const auto move = adapter.directory_moves.find(node_id);
  return !IsUnderParent(adapter.nodes, node_id, parent_id) ||
         (move != adapter.directory_moves.end() && !move->second.is_cancelled);
}

// The lookup of a move can wait for the lock of a directory that is no longer the parent.
void CancelObsoleteMove(Adapter& adapter, NodeId node_id, FileId parent_id) {
  const auto move = adapter.directory_moves.find(node_id);
  if (move != adapter.directory_moves.end() && move->second.parent_id != parent_id &&
      !move->second.new_location)
    move->second.is_cancelled = true;
}

struct MoveTarget {
  FileId parent_id = 0;
  std::string parent_path;
  std::string name;
};

// Empty if the dentry needs no move. Fails with ENOENT or ESTALE beside a further move.
Task<Result<std::optional<MoveTarget>>> FindMoveTarget(Adapter& adapter, NodeId node_id) {
  const NodeTable& nodes = adapter.nodes;
  const FileId file_id = nodes.GetFileId(node_id);
  const Result<InodePointer> inode = co_await ReadInode(adapter.session, file_id);
  if (HasErrorCode(inode, ESTALE)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(inode);
  MoveTarget target{.parent_id = (*inode)->parent_id};
  CancelObsoleteMove(adapter, node_id, target.parent_id);
  if ((*inode)->link_ids.empty() || !IsMoveNeeded(adapter, node_id, target.parent_id)) co_return std::nullopt;
  // The inode follows a move after its commit, so a lookup can be more recent.
  const Location old_location{nodes.GetFileId(nodes.FindDirectoryLocation(node_id)->parent_id),
                              nodes.GetDirectoryName(node_id)};
  if (!adapter.directory_moves.contains(node_id) && !old_location.name.empty()) {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(adapter.session, {}, old_location);
    if (entry && entry->file_id == file_id) co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(target.name, co_await FindDirectoryName(adapter, target.parent_id, file_id));
  CO_ASSIGN_OR_RETURN(target.parent_path, co_await FindCurrentPath(adapter, target.parent_id));
  co_return target;
}

// `name` is the one for which the lookups return the node.
Task<Result<>> LookUpPath(Adapter& adapter, NodeId node_id, std::string path, std::string name) {
  DirectoryMove& move = adapter.directory_moves.at(node_id);
  move.name = std::move(name);
  Notification notification = MakeReloadNotification(adapter, node_id);
  notification.kind = Notification::Kind::kLookUpPath;
  const Result<> result = co_await adapter.notifier.Send(notification, std::move(path));
  const std::optional<NodeLocation> location = std::exchange(move.new_location, std::nullopt);
  if (result && location) adapter.nodes.SetDirectoryLocation(node_id, *location);
  adapter.node_progress.NotifyAll();
  co_return result;
}

// Outlives its request, whose caller may hold a lock that the lookups need.
Task<> MoveDentry(Adapter& adapter, NodeId node_id, MoveTarget target, std::shared_ptr<Result<>> output) {
  const NodeReference reference(adapter.nodes, node_id);
  Result<> result = co_await LookUpPath(adapter, node_id, target.parent_path + target.name, target.name);
  if (adapter.directory_moves.at(node_id).is_cancelled) result = MakeError(EAGAIN);
  if (result && !IsUnderParent(adapter.nodes, node_id, target.parent_id)) {
    // An alias has the name, and would lose its mounts and working directories. The node gets a temporary
    // name, which a second lookup removes, so that getcwd fails instead of showing it.
    const std::string name = MakeReloadName(node_id);
    result = co_await LookUpPath(adapter, node_id, target.parent_path + name, name);
    std::ignore = co_await LookUpPath(adapter, node_id, target.parent_path + name, {});
  }
  if (adapter.directory_moves.at(node_id).is_cancelled) result = MakeError(EAGAIN);
  if (result) adapter.nodes.SetDirectoryName(node_id, target.name);
  *output = result;
  adapter.directory_moves.erase(node_id);
  adapter.node_progress.NotifyAll();
}

// Fails with EAGAIN if the kernel's locks or further moves have prevented the move until `deadline`.
Task<Result<>> TryMoveDentry(Adapter& adapter, NodeId node_id, MoveTarget target, TimePoint deadline) {
  const auto result = std::make_shared<Result<>>(MakeError(EAGAIN));
  if (adapter.directory_moves.try_emplace(node_id, DirectoryMove{.parent_id = target.parent_id}).second)
    adapter.SpawnTask(MoveDentry(adapter, node_id, std::move(target), result));
  while (adapter.directory_moves.contains(node_id) && adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
  co_return *result;
}

// The directories from `node_id` up to the child of `ancestor_id`, as the kernel has them. Empty if there is
// no such path.
std::vector<NodeId> ListPathBelow(const NodeTable& nodes, NodeId ancestor_id, NodeId node_id) {
  std::vector<NodeId> node_ids;
  // A reply that the kernel has rejected can leave a cycle.
  while (node_id != ancestor_id) {
    const std::optional<NodeLocation> location = nodes.FindDirectoryLocation(node_id);
    if (!location || node_ids.size() == PATH_MAX) return {};
    node_ids.push_back(std::exchange(node_id, location->parent_id));
  }
  return node_ids;
}

// True if a lease shows, without a request, that the directory is still under the node's parent.
bool HasLeasedParent(Adapter& adapter, NodeId node_id) {
  const NodeTable& nodes = adapter.nodes;
  const FileId file_id = nodes.GetFileId(node_id);
  const FileId parent_id = nodes.GetFileId(nodes.FindDirectoryLocation(node_id)->parent_id);
  Reader& reader = adapter.session.reader;
  if (const auto entry = reader.FindLeasedValue(MakeEntryKey(parent_id, nodes.GetDirectoryName(node_id)))) {
    const std::optional<Link>& link = entry->value.GetEntry().link;
    return link && link->file_id == file_id;
  }
  const SnapshotPointer snapshot = reader.FindLeasedValue(MakeInodeKey(file_id));
  const Inode* inode = snapshot != nullptr ? snapshot->value.FindInode() : nullptr;
  return inode != nullptr && inode->parent_id == parent_id;
}

// The directories that may have left a cycle between `target` and a source whose name the kernel has cached.
std::vector<NodeId> ListCyclesOfCachedSources(Adapter& adapter, NodeLocation target) {
  const NodeTable& nodes = adapter.nodes;
  const auto is_cached = [&, time = adapter.scheduler.GetTime()](NodeId node_id) {
    const auto expiry = adapter.cached_name_expiries.find(node_id);
    return expiry != adapter.cached_name_expiries.end() && time < expiry->second;
  };
  std::vector<NodeId> node_ids = ListPathBelow(nodes, kRootNodeId, target.parent_id);
  const auto highest_source = std::ranges::find_if(node_ids.rbegin(), node_ids.rend(), is_cached);
  node_ids.resize(highest_source == node_ids.rend() ? 0 : node_ids.rend() - highest_source - 1);
  if (const std::optional<NodeId> target_id = nodes.FindNode(target);
      target_id && nodes.HasDirectoryAt(target)) {
    for (const auto& [source_id, expiry] : adapter.cached_name_expiries) {
      if (const auto source = nodes.FindDirectoryLocation(source_id); source && is_cached(source_id))
        std::ranges::copy(ListPathBelow(nodes, *target_id, source->parent_id), std::back_inserter(node_ids));
    }
  }
  std::erase_if(node_ids, [&](NodeId node_id) { return HasLeasedParent(adapter, node_id); });
  return node_ids;
}

// The directories of a cycle between `target` and the result of `source_lookup`.
std::vector<NodeId> ListCycleOfLookups(const NodeTable& nodes, const LookupRecord& source_lookup,
                                       NodeLocation target) {
  const NodeId source_id = source_lookup.link.node_id;
  if (source_id == 0 || source_id == target.parent_id) return {};
  std::vector<NodeId> node_ids = ListPathBelow(nodes, source_id, target.parent_id);
  if (const std::optional<NodeId> target_id = nodes.FindNode(target); target_id && node_ids.empty())
    node_ids = ListPathBelow(nodes, *target_id, source_lookup.location.parent_id);
  return node_ids;
}

}  // namespace

Task<Result<std::string>> FindDirectoryName(Adapter& adapter, FileId parent_id, FileId directory_id) {
  // Most moves keep the name, which saves the listing.
  std::vector<Location> locations;
  for (const NodeId node_id : adapter.nodes.GetNodeIds(directory_id))
    locations.push_back({parent_id, adapter.nodes.GetDirectoryName(node_id)});
  for (const Location& location : locations) {
    if (location.name.empty()) continue;
    const Result<DirectoryEntry> entry = co_await LookUpEntry(adapter.session, {}, location);
    if (entry && entry->file_id == directory_id) co_return location.name;
  }
  for (DirectoryCursor cursor;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                        co_await ReadDirectory(adapter.session, parent_id, cursor));
    if (entries.empty())
      co_return MakeError(ENOENT, "directory {} has no name in {}", directory_id, parent_id);
    const auto entry = std::ranges::find(entries, directory_id, &DirectoryEntry::file_id);
    if (entry != entries.end()) co_return entry->name;
  }
}

void RecordCachedName(Adapter& adapter, NodeId node_id, Duration timeout) {
  const TimePoint now = adapter.scheduler.GetTime();
  const Duration margin = adapter.session.cluster.timing.GetKernelTimeoutMargin();
  std::erase_if(adapter.cached_name_expiries, [now](const auto& entry) { return entry.second <= now; });
  // The second margin is for the thread that has used the name, until its next request.
  TimePoint& expiry = adapter.cached_name_expiries[node_id];
  expiry = std::max(expiry, now + timeout + 2 * margin);
}

bool MayHaveOtherParent(const Request& request, NodeId node_id, FileId parent_id) {
  return parent_id != 0 && IsMoveNeeded(request.adapter, node_id, parent_id) &&
         !request.adapter.notifier.HasThread(request.GetThreadId());
}

Task<Result<bool>> FollowMove(Request& request, NodeId node_id) {
  Adapter& adapter = request.adapter;
  // A rename checks its directories again under the locks that a move needs. ESTALE makes it release them.
  const bool may_hold_locks =
      request.GetThreadHistory().HasLookupAt(node_id) && co_await IsChangingName(request) == true;
  const Timing& timing = request.session.cluster.timing;
  std::optional<TimePoint> deadline;
  bool is_waiting_for_locks = false;
  Result<> result;
  do {
    Result<std::optional<MoveTarget>> target = co_await FindMoveTarget(adapter, node_id);
    if (target && !*target) co_return true;
    if (HasErrorCode(target, ENOENT) || HasErrorCode(target, ESTALE)) target.error().code = EAGAIN;
    if (!HasErrorCode(target, EAGAIN) && !HasErrorCode(target, ENAMETOOLONG) && !HasErrorCode(target, EXDEV))
      CO_RETURN_IF_ERROR(target);
    const TimePoint now = adapter.scheduler.GetTime();
    if (!deadline) deadline = now + (may_hold_locks ? kLockedMoveTimeout : kMoveTimeout);
    result = target.map([](const auto&) {});
    if (target) {
      result = co_await TryMoveDentry(adapter, node_id, std::move(**target),
                                      is_waiting_for_locks ? now + kLockPollInterval : *deadline);
    }
    if (result) co_return true;
    co_await adapter.scheduler.Sleep(kMoveRetryDelay);
    // The holder of a lock may wait for an outage. Any other call holds no lock that the move needs.
    if (!is_waiting_for_locks && !may_hold_locks && adapter.scheduler.GetTime() >= *deadline &&
        co_await IsChangingName(request) == false) {
      is_waiting_for_locks = true;
      *deadline += timing.outage_timeout + timing.operation_timeout;
    }
    if (is_waiting_for_locks && (adapter.is_stopping || request.call.PollInterrupt()))
      co_return MakeError(EINTR);
  } while (HasErrorCode(result, EAGAIN) && adapter.scheduler.GetTime() < *deadline);
  if (is_waiting_for_locks && HasErrorCode(result, EAGAIN)) {
    co_return MakeError(EIO, "another client has moved directory {}, and the kernel's locks have stayed busy",
                        request.GetFileId(node_id));
  }
  if (adapter.scheduler.GetTime() >= adapter.next_error_log_time) {
    adapter.next_error_log_time = adapter.scheduler.GetTime() + kMoveTimeout;
    spdlog::warn("a call gets ESTALE, because another client has moved directory {} and {}; use its new path",
                 request.GetFileId(node_id),
                 HasErrorCode(result, EAGAIN) ? "the kernel's locks have stayed busy"
                                              : "the mount point does not lead there");
  }
  fuse_reply_err(request.handle, ESTALE);
  co_return false;
}

Task<bool> CheckRenameCycle(Request& request, const LookupRecord& previous_lookup, NodeLocation location) {
  Adapter& adapter = request.adapter;
  std::vector<NodeId> node_ids = ListCycleOfLookups(adapter.nodes, previous_lookup, location);
  if (!adapter.cached_name_expiries.empty())
    std::ranges::copy(ListCyclesOfCachedSources(adapter, location), std::back_inserter(node_ids));
  if (node_ids.empty() || adapter.notifier.HasThread(request.GetThreadId()) ||
      co_await IsChangingName(request) == false)
    co_return true;
  for (const NodeId node_id : node_ids) {
    if (!adapter.nodes.FindDirectoryLocation(node_id)) continue;
    const NodeReference reference(adapter.nodes, node_id);
    const auto target = co_await FindMoveTarget(adapter, node_id);
    if (!target || !*target) continue;
    // The lookups may belong to path walks, which hold no lock that the move needs.
    if (co_await TryMoveDentry(adapter, node_id, **target, adapter.scheduler.GetTime() + kLockedMoveTimeout))
      continue;
    request.GetThreadHistory().moved_ancestor_id = node_id;
    InvalidateAttributes(adapter, location.parent_id);
    fuse_reply_err(request.handle, ESTALE);
    co_return false;
  }
  co_return true;
}

Task<Result<bool>> FollowAncestorMove(Request& request) {
  const NodeId node_id = std::exchange(request.GetThreadHistory().moved_ancestor_id, 0);
  if (!request.adapter.nodes.FindDirectoryLocation(node_id)) co_return true;
  const NodeReference reference(request.adapter.nodes, node_id);
  co_return co_await FollowMove(request, node_id);
}

Task<> WaitForDentryMoves(Adapter& adapter, FileId file_id) {
  const auto is_undecided = [&](const auto& entry) {
    return entry.second.new_location && adapter.nodes.GetFileId(entry.first) == file_id;
  };
  // After a rejection, the next lookup of the notification process can wait for this one.
  const TimePoint deadline = adapter.scheduler.GetTime() + kLockedMoveTimeout;
  while (std::ranges::any_of(adapter.directory_moves, is_undecided) && adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
}

std::optional<NodeId> FindMovingNode(Adapter& adapter, NodeId parent_id, std::string_view name) {
  const NodeTable& nodes = adapter.nodes;
  for (auto& [node_id, move] : adapter.directory_moves) {
    if (move.is_cancelled || move.name != name || move.parent_id != nodes.GetFileId(parent_id)) continue;
    move.new_location.reset();  // A further lookup shows that the kernel has rejected the reply.
    const NodeId other_id = nodes.FindNode({parent_id, name}).value_or(node_id);
    if (other_id == node_id || nodes.GetFileId(other_id) != nodes.GetFileId(node_id)) return node_id;
  }
  return std::nullopt;
}

Task<Result<>> HandleMoveLookup(Request& request, fuse_ino_t parent_id, NodeId node_id, std::string name) {
  Adapter& adapter = request.adapter;
  const NodeReference reference(adapter.nodes, node_id);
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await GetAttributes(request.session, request.GetFileId(node_id)));
  const auto move = adapter.directory_moves.find(node_id);
  if (move == adapter.directory_moves.end() || move->second.is_cancelled) co_return MakeError(ENOENT);
  move->second.new_location = NodeLocation(parent_id, name);
  RecordAttributes(adapter, node_id, attributes);
  const fuse_entry_param entry = ConvertToEntry(node_id, attributes);
  if (fuse_reply_entry(request.handle, &entry) == 0) adapter.nodes.KeepNode(node_id);
  co_return {};
}

}  // namespace mendfs::fuse
