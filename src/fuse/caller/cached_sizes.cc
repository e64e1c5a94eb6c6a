#include "fuse/caller/cached_sizes.h"

#include "fuse/page_cache/node_updates.h"

namespace mendfs::fuse {
namespace {

void RestrictToCurrentSizes(const NodeState& node, uint64_t first_handle = 0) {
  const SizeBounds sizes = GetKernelSizes(node);
  // The bounds lack the size to which an update is raising i_size.
  node.writers.lock()->size_history.Restrict(sizes.min, node.is_updating ? UINT64_MAX : sizes.max,
                                             first_handle);
}

}  // namespace

void StartSizeHistory(NodeState& node, uint64_t handle) {
  WriterState& writers = *node.writers.lock();
  if (!writers.handles.empty()) {
    RestrictToCurrentSizes(node, handle);
    return;
  }
  const SizeBounds sizes = GetKernelSizes(node);
  writers.size_history = {};
  writers.size_history.AddRange(sizes.min, sizes.max);
  if (node.is_updating) writers.size_history.AddReply(node.latest_size);
}

void RecordLockedWrite(const Request& request, NodeId node_id, uint64_t end_offset) {
  NodeState& node = request.GetNode(node_id);
  RecordWrite(node, end_offset);
  node.writers.lock()->size_history.RecordWrite(end_offset, request.adapter.scheduler.GetTime());
  RestrictToCurrentSizes(node);
}

Error RefuseOutdatedSize(const Request& request, NodeId node_id, uint64_t handle, uint64_t size,
                         std::string_view question) {
  const NodeState& node = request.GetNode(node_id);
  RestrictToCurrentSizes(node);
  const bool was_not_lowered = !node.is_updating && size > node.latest_size &&
                               node.writers.lock()->size_history.Contains(size, handle);
  const Error error{was_not_lowered ? EIO : EINTR,
                    fmt::format("another mount has changed the size of file {} from {}, and {}",
                                request.GetFileId(node_id), size, question)};
  request.LogAmbiguity(error);
  return error;
}

}  // namespace mendfs::fuse
