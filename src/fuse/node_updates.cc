#include "fuse/node_updates.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "client/executables.h"
#include "client/inodes.h"
#include "client/permissions.h"
#include "fuse/mapped_writes.h"

namespace mendfs::fuse {
namespace {

bool HasPages(const NodeState& node) { return node.page_version || node.page_read_count > 0; }

Task<Result<>> UpdatePages(Adapter& adapter, NodeId node_id, ContentVersion version) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const bool is_current = node.page_version == version && !node.has_mixed_pages && node.page_read_count == 0;
  if (is_current || !HasPages(node)) co_return {};
  // A READ that ends during the invalidation sets these again.
  node.page_version.reset();
  node.has_mixed_pages = false;
  co_return co_await adapter.notifier.Send({Notification::Kind::kInvalidatePages, node_id});
}

}  // namespace

void RecordAttributes(Adapter& adapter, NodeId node_id, const Attributes& attributes) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const Permissions permissions = GetPermissions(attributes);
  if (std::exchange(node.permissions, permissions).value_or(permissions) != permissions) {
    node.permissions_current_time =
        adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
  }
  if (S_ISREG(attributes.mode)) {
    node.kernel_sizes.Include(attributes.size);
    node.latest_size = attributes.size;
    node.is_executable = IsExecutable(attributes.mode);
  } else if (S_ISDIR(attributes.mode)) {
    if (node.directory_attributes == nullptr) node.directory_attributes = std::make_unique<Attributes>();
    *node.directory_attributes = attributes;
  } else if (!S_ISLNK(attributes.mode) && node.keep_open == nullptr) {
    node.keep_open = adapter.session.KeepOpen(attributes.file_id);
  }
}

void RecordWrite(NodeState& node, uint64_t end_offset) {
  node.kernel_sizes = {std::max(node.kernel_sizes.min, end_offset),
                       std::max(node.kernel_sizes.max, end_offset)};
}

bool MayBeOutdated(const NodeState& node) {
  return node.is_updating || HasPages(node) || node.kernel_sizes.min < node.latest_size;
}

Task<Result<>> RaiseSize(Adapter& adapter, NodeId node_id, uint64_t size) {
  NodeState& node = adapter.nodes.GetState(node_id);
  ++node.pending_raise_count;
  const Result<> result = co_await adapter.notifier.Send({Notification::Kind::kRaiseSize, node_id, size});
  --node.pending_raise_count;
  RecordWrite(node, size);
  adapter.node_progress.NotifyAll();
  co_return result;
}

Task<> RecordTruncation(Adapter& adapter, NodeId node_id, uint64_t size) {
  NodeState& node = adapter.nodes.GetState(node_id);
  ++node.truncation_count;
  // A raise takes effect before it locks a page, which it may get only after the truncation.
  const TimePoint deadline =
      adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
  while (node.pending_raise_count > 0 && adapter.scheduler.GetTime() < deadline)
    co_await adapter.node_progress.Wait(deadline);
  node.kernel_sizes = {};  // The kernel applies the reply, and discards the earlier ones.
  ForgetPageBytes(node, {.begin = size});
}

Task<Result<Attributes>> UpdateNode(Adapter& adapter, NodeId node_id) {
  NodeState& node = adapter.nodes.GetState(node_id);
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  for (OutageWait outage(adapter.session.cluster.GetSetOfKey(MakeInodeKey(file_id)), adapter.node_progress);
       node.is_updating; co_await adapter.node_progress.Wait())
    CO_RETURN_IF_ERROR(outage.CheckRefusal());
  node.is_updating = true;
  // The replies that are sent during the update widen the bounds from here.
  SizeBounds sizes = std::exchange(node.kernel_sizes, {});
  const absl::Cleanup finish_update = [&] {
    node.kernel_sizes.Include(sizes.min);
    node.kernel_sizes.Include(sizes.max);
    node.is_updating = false;
    adapter.node_progress.NotifyAll();
  };
  const uint64_t truncation_count = node.truncation_count;
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(adapter.session, file_id));
  const Attributes attributes = MakeAttributes(file_id, *inode);
  // Dirty pages are written back first, while i_size still ends them where their reader saw the file end.
  CO_RETURN_IF_ERROR(co_await UpdatePages(adapter, node_id, GetContentVersion(*inode)));
  if (sizes.max > attributes.size) {
    CO_RETURN_IF_ERROR(co_await adapter.notifier.Send({.kind = Notification::Kind::kReloadAttributes,
                                                       .node_id = node_id,
                                                       .generation = GetGeneration(node_id, file_id)}));
  }
  if (node.truncation_count == truncation_count &&
      std::min(sizes.min, node.kernel_sizes.min) < attributes.size)
    CO_RETURN_IF_ERROR(co_await RaiseSize(adapter, node_id, attributes.size));
  sizes = {attributes.size, attributes.size};
  node.latest_size = attributes.size;
  co_return attributes;
}

Task<Result<Buffer>> ReadPages(Adapter& adapter, NodeId node_id, uint64_t offset, uint32_t length,
                               LockFence fence) {
  NodeState& node = adapter.nodes.GetState(node_id);
  ContentVersion version;
  ++node.page_read_count;
  const Result<Buffer> bytes = co_await Read(adapter.session, adapter.nodes.GetFileId(node_id), offset,
                                             length, std::move(fence), &version);
  --node.page_read_count;
  CO_RETURN_IF_ERROR(bytes);
  node.has_mixed_pages |= node.page_version.value_or(version) != version;
  node.page_version = version;
  // The kernel ends the file at a short read.
  if (bytes->GetSize() < length) node.kernel_sizes.Include(std::max(offset, version.size));
  RecordPageBytes(node, offset, bytes->GetView());
  co_return bytes;
}

}  // namespace mendfs::fuse
