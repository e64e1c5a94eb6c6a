#include "simulation/redundancy_check.h"

#include <algorithm>
#include <vector>

#include "client/data/pages.h"
#include "rpc/call.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {

Task<Result<>> CheckRedundancy(Session& session, FileId file_id, bool waits_for_heal) {
  const Key key = MakeInodeKey(file_id);
  const Result<SnapshotPointer> before = co_await session.reader.Read(key);
  const Inode* inode = before ? (*before)->value.FindInode() : nullptr;
  if (inode == nullptr) co_return {};
  const Result<Extents> extents = co_await LoadExtents(session, key, inode->extent_map, {});
  if (!extents || extents->empty()) co_return {};
  const MoveId move_id = session.cluster.GetSlotMap().GetLocation(GetSlot(key)).move_id;
  if (waits_for_heal) CO_RETURN_IF_ERROR(co_await WaitForHeal(session));

  ReadBlobsRequest request{.key = key, .is_repair = true};
  for (const Page& page : inode->extent_map.pages) request.ranges.push_back({page.blob, 0, 1});
  for (const Extent& extent : *extents) request.ranges.push_back({*extent.blob, extent.blob->size - 1, 1});
  request.ranges.resize(std::min(request.ranges.size(), kMaxBatchCount));
  Call call(session.cluster.GetSetOfKey(key), request);
  const auto have_all_answered = [&] { return call.CountStatus(Status::kOk) == kReplicaCount; };
  if (!co_await call.Gather({.initial_count = kReplicaCount}, have_all_answered)) co_return {};
  const Result<SnapshotPointer> after = co_await session.reader.Read(key);
  if (session.cluster.GetSlotMap().GetLocation(GetSlot(key)).move_id != move_id) co_return {};
  if (!after || !(*after)->value.HasContent() ||
      Encode((*after)->value.FindInode()->extent_map) != Encode(inode->extent_map)) {
    co_return {};
  }
  for (size_t index = 0; index < request.ranges.size(); ++index) {
    const auto has_blob = [index](const auto& reply) { return (*reply)[index].has_value(); };
    const size_t copy_count = std::ranges::count_if(call.replies, has_blob);
    if (copy_count >= (waits_for_heal ? kReplicaCount : kQuorumSize)) continue;
    co_return MakeError(EUCLEAN, "a blob of file {:x} has {} copies{}", file_id, copy_count,
                        waits_for_heal ? " after WaitForHeal" : "");
  }
  co_return {};
}

}  // namespace mendfs
