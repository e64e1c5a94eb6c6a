#include "fuse/page_cache/reloads.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "client/inodes.h"
#include "client/permissions.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_hashes.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kReloadTimeout = 1s;
constexpr size_t kMaxFileLookupCount = 4;

using ReloadResults = std::vector<Result<>>;

Task<> SendReloadLookup(Adapter& adapter, Notification notification, std::string path,
                        std::shared_ptr<ReloadResults> results) {
  const NodeReference reference(adapter.nodes, notification.node_id);
  const auto position = adapter.reload_lookups.emplace(notification.node_id, path);
  results->push_back(co_await adapter.notifier.Send(notification, std::move(path)));
  adapter.reload_lookups.erase(position);
  adapter.node_progress.NotifyAll();
}

Task<> CollectReload(Adapter& adapter, Task<Result<>> reload, std::shared_ptr<ReloadResults> results) {
  results->push_back(co_await reload);
  adapter.node_progress.NotifyAll();
}

}  // namespace

Notification MakeReloadNotification(const Adapter& adapter, NodeId node_id) {
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  return {.kind = Notification::Kind::kReloadAttributes,
          .node_id = node_id,
          .generation = GetGeneration(node_id, file_id),
          .file_id = file_id,
          .root_id = adapter.nodes.GetRootId(),
          .device_number = adapter.device_number};
}

Task<Result<>> ReloadByLookup(Adapter& adapter, Notification notification, std::string path) {
  const bool is_file = notification.kind == Notification::Kind::kReloadByLookup;
  if (adapter.reload_lookups.count(notification.node_id) >= (is_file ? kMaxFileLookupCount : 1))
    co_return MakeError(EPERM);
  // The lookups of one name would wait for each other.
  if (is_file) path = fmt::format("{}-{}", MakeReloadName(notification.node_id), ++adapter.reload_name_count);
  const auto results = std::make_shared<ReloadResults>();
  adapter.SpawnTask(SendReloadLookup(adapter, notification, std::move(path), results));
  const TimePoint deadline = adapter.scheduler.GetTime() + kReloadTimeout;
  while (results->empty() && adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
  co_return results->empty() ? MakeError(EPERM) : results->front();
}

Task<Result<>> ReloadFile(Adapter& adapter, NodeId node_id, pid_t thread_id, uint64_t size, bool lowers_size,
                          PageLeases::RecallDelay recall_delay) {
  const NodeReference reference(adapter.nodes, node_id);
  NodeState& node = adapter.nodes.GetState(node_id);
  node.reloaded_size = std::max(node.reloaded_size.value_or(0), size);
  ++node.reload_count;
  node.lowering_reload_count += lowers_size ? 1 : 0;
  Notification notification = MakeReloadNotification(adapter, node_id);
  notification.size = size;
  notification.thread_ids = {thread_id, node.opener_thread_id};
  Result<> result;
  for (bool is_complete = false; !is_complete;) {
    while (!lowers_size && node.lowering_reload_count > 0) co_await adapter.node_progress.Wait();
    const uint64_t size_only_reply_count = node.size_only_reply_count;
    notification.kind = Notification::Kind::kReloadAttributes;
    result = co_await adapter.notifier.Send(notification);
    notification.kind = Notification::Kind::kReloadByLookup;
    if (HasErrorCode(result, EPERM)) result = co_await ReloadByLookup(adapter, notification);
    is_complete =
        lowers_size || HasErrorCode(result, EPERM) || node.size_only_reply_count == size_only_reply_count;
  }
  recall_delay.reset();
  if (--node.reload_count == 0) node.reloaded_size.reset();
  if (lowers_size && --node.lowering_reload_count == 0) {
    node.lowered_sizes.clear();
    node.lowering_turn.reset();
    adapter.node_progress.NotifyAll();
  }
  co_return result;
}

Task<Result<Attributes>> GetReloadedAttributes(Adapter& adapter, NodeId node_id) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  Attributes attributes;
  // A read of the inode could wait for the recall that the reload delays.
  const SnapshotPointer snapshot = adapter.page_leases.FindLeasedSnapshot(file_id);
  if (snapshot != nullptr && node.lowering_reload_count > 0) {
    attributes = MakeAttributes(file_id, *snapshot->value.FindInode());
    const Permissions permissions = node.permissions.value_or(GetPermissions(attributes));
    attributes.mode = (attributes.mode & S_IFMT) | permissions.mode;
    attributes.user_id = permissions.user_id;
    attributes.group_id = permissions.group_id;
    attributes.acl_hash = permissions.acl_hash;
    ++node.size_only_reply_count;
  } else {
    CO_ASSIGN_OR_RETURN(attributes, co_await GetAttributes(adapter.session, file_id));
  }
  // A later append must not raise i_size over the pages that have been kept.
  const uint64_t kept_size =
      node.reloaded_size ? std::max(*node.reloaded_size, std::min(node.kernel_sizes.max, node.size_limit))
                         : GetKernelSizes(node).max;
  attributes.size = std::min(attributes.size, kept_size);
  KeepPinnedSize(node, attributes);
  if (node.lowering_reload_count > 0 && std::ranges::count(node.lowered_sizes, attributes.size) == 0)
    node.lowered_sizes.push_back(attributes.size);
  co_return attributes;
}

// The thread that changes i_size then blocks on the locked page. The other one finds no change, and returns.
Task<Result<>> LowerSizeBesideRead(Request& request, NodeId node_id, uint64_t size,
                                   PageLeases::RecallDelay recall_delay) {
  constexpr size_t kThreadCount = 2;
  Adapter& adapter = request.adapter;
  NodeState& node = request.GetNode(node_id);
  ++node.truncation_count;
  node.is_lowering_size = true;
  const uint64_t old_limit = std::exchange(node.size_limit, size);
  const auto results = std::make_shared<ReloadResults>();
  for (size_t count = 0; count < kThreadCount; ++count) {
    adapter.SpawnTask(CollectReload(
        adapter,
        ReloadFile(adapter, node_id, request.GetThreadId(), size, /*lowers_size=*/true, recall_delay),
        results));
  }
  const auto has_result = [&](int code) {
    return std::ranges::any_of(
        *results, [code](const Result<>& result) { return (result ? 0 : result.error().code) == code; });
  };
  const TimePoint deadline = adapter.scheduler.GetTime() + 2 * kReloadTimeout;
  while (results->size() < kThreadCount && !has_result(0) && !has_result(EAGAIN) &&
         adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
  node.is_lowering_size = false;
  if (has_result(0)) co_return {};
  node.size_limit = std::max(node.size_limit, old_limit);
  co_return results->size() < kThreadCount || has_result(EAGAIN) ? MakeError(EAGAIN) : results->front();
}

bool IsTruncatingPageBelow(const NodeState& node, uint64_t size) {
  return std::ranges::any_of(node.lowered_sizes, [size](uint64_t lowered_size) {
    return lowered_size < size && lowered_size % GetPageBytes() != 0;
  });
}

}  // namespace mendfs::fuse
