#include "fuse/background_updates.h"

#include <absl/algorithm/container.h>

#include "fuse/node_updates.h"
#include "fuse/resizes.h"

namespace mendfs::fuse {
namespace {

Task<Result<bool>> HasLostLock(Session& session, FileId file_id) {
  const LockFence fence = session.file_locks.MakeFileFence(file_id);
  if (fence.grants.empty()) co_return false;
  // A read marks the evicted grants of its fence.
  const Result<Buffer> result = co_await Read(session, file_id, 0, 0, fence);
  if (!fence.CheckKnownState()) co_return true;
  CO_RETURN_IF_ERROR(result);
  co_return false;
}

}  // namespace

Task<Result<>> UpdateNodesOfFile(Adapter& adapter, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const bool has_lost_lock, co_await HasLostLock(adapter.session, file_id));
  for (const NodeId node_id : adapter.nodes.GetNodeIds(file_id)) {
    CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(file_id));
    if (!absl::c_linear_search(adapter.nodes.GetNodeIds(file_id), node_id)) continue;
    const NodeReference reference(adapter.nodes, node_id);
    NodeState& node = adapter.nodes.GetState(node_id);
    node.has_skipped_update = has_lost_lock;
    if (has_lost_lock) continue;
    const bool awaits_create_reply = adapter.scheduler.GetTime() < node.create_applied_time;
    const auto update_node = [&] { return UpdateNode(adapter, node_id); };
    CO_RETURN_IF_ERROR(co_await GetAttributesDuringResize(adapter, node_id, update_node));
    if (awaits_create_reply) node.kernel_sizes.Include(node.created_size);
  }
  co_return {};
}

void ScheduleUpdateAfterCreate(Adapter& adapter, NodeId node_id, uint64_t size) {
  const Timing& timing = adapter.session.cluster.timing;
  NodeState& node = adapter.nodes.GetState(node_id);
  node.created_size = size;
  node.create_applied_time = adapter.scheduler.GetTime() + timing.permission_check_delay;
  adapter.page_leases.ScheduleUpdate(adapter.nodes.GetFileId(node_id), timing.GetCreationSettleDelay());
}

}  // namespace mendfs::fuse
