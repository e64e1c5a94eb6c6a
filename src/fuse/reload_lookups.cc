// The lookups by which the notification process reaches a node without a file handle or a descriptor.
#include <algorithm>

#include "fuse/directory_moves.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/reloads.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Task<Result<>> HandleReloadLookup(Request& request, fuse_ino_t node_id) {
  const NodeReference reference(request.adapter.nodes, node_id);
  CO_RETURN_IF_ERROR(co_await request.adapter.write_buffer.Flush(request.GetFileId(node_id)));
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetReloadedAttributes(request.adapter, node_id));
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
    const auto lookup = std::ranges::find_if(adapter.reload_lookups,
                                             [name](const auto& entry) { return entry.second == name; });
    if (lookup != adapter.reload_lookups.end() &&
        adapter.nodes.GetState(lookup->first).directory_attributes == nullptr &&
        adapter.notifier.HasThread(fuse_req_ctx(handle)->pid)) {
      DispatchRequest<HandleReloadLookup, RequestKind::kWrite>(handle, lookup->first);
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
