// The lookups by which the notification process reaches a node without a file handle or a descriptor.
#include <algorithm>

#include "fuse/directory_moves.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// A later append must not raise i_size over the pages that the update has kept.
Task<Result<>> HandleReloadLookup(Request& request, fuse_ino_t node_id) {
  const NodeReference reference(request.adapter.nodes, node_id);
  CO_RETURN_IF_ERROR(co_await request.adapter.write_buffer.Flush(request.GetFileId(node_id)));
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await GetAttributes(request.session, request.GetFileId(node_id)));
  const NodeState& node = request.GetNode(node_id);
  attributes.size =
      std::min(attributes.size, node.reloaded_size ? std::max(*node.reloaded_size, node.kernel_sizes.max)
                                                   : GetKernelSizes(node).max);
  RecordAttributes(request.adapter, node_id, attributes);
  const fuse_entry_param entry = ConvertToEntry(node_id, attributes);
  if (fuse_reply_entry(request.handle, &entry) == 0) request.adapter.nodes.KeepNode(node_id);
  co_return {};
}

}  // namespace

void AddReloadHandlers(fuse_lowlevel_ops& operations) {
  static const auto kDispatchLookup = operations.lookup;
  operations.lookup = [](fuse_req_t handle, fuse_ino_t parent, const char* name) {
    Adapter& adapter = *static_cast<Adapter*>(fuse_req_userdata(handle));
    const auto node_id = std::ranges::find(adapter.reloading_node_ids, name, MakeReloadName);
    if (node_id != adapter.reloading_node_ids.end() &&
        adapter.nodes.GetState(*node_id).directory_attributes == nullptr &&
        adapter.notifier.HasThread(fuse_req_ctx(handle)->pid)) {
      DispatchRequest<HandleReloadLookup, RequestKind::kWrite>(handle, *node_id);
    } else if (const std::optional<NodeId> moving_id =
                   !adapter.directory_moves.empty() && adapter.notifier.HasThread(fuse_req_ctx(handle)->pid)
                       ? FindMovingNode(adapter, parent, name)
                       : std::nullopt) {
      DispatchRequest<HandleMoveLookup, RequestKind::kRead>(handle, parent, *moving_id, name);
    } else {
      kDispatchLookup(handle, parent, name);
    }
  };
}

}  // namespace mendfs::fuse
