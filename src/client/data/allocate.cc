// fallocate. Blobs are never written in place, so it only checks the free space, and a zeroed range is a
// hole.
#include <algorithm>

#include "base/saturating.h"
#include "client/change_times.h"
#include "client/data/extent_edits.h"
#include "client/locks/guarded_change.h"
#include "client/operations.h"
#include "client/operations/get_capacity.h"
#include "client/permissions.h"
#include "client/projects/quota.h"
#include "rpc/map_refresher.h"
#include "rpc/redirects.h"

namespace mendfs {
namespace {

// Takes as much of `range` for written as the file's data could cover, which needs no page of its map.
uint64_t CountNeededBytes(const Inode& inode, ByteRange range) {
  const uint64_t bytes_below_size = SubtractSaturating(std::min(range.end, inode.size), range.begin);
  return range.end - range.begin - std::min(bytes_below_size, inode.GetAllocatedBytes());
}

Result<> CheckRangeFits(uint64_t needed_bytes, uint64_t free_bytes) {
  if (needed_bytes <= free_bytes) return {};
  return MakeError(ENOSPC, "the range needs {} bytes, and the file's replica set has {} free", needed_bytes,
                   free_bytes);
}

}  // namespace

Task<Result<>> Allocate(Session& session, const Credentials& credentials, FileId file_id, uint64_t offset,
                        uint64_t length, AllocateOptions options, LockFence fence) {
  if (length == 0) co_return MakeError(EINVAL, "length is 0");
  if (length > kMaxFileBytes || offset > kMaxFileBytes - length) co_return MakeError(EFBIG);
  const ByteRange range{offset, offset + length};
  std::optional<SetCapacity> capacity;
  if (!options.makes_hole || !options.keeps_size) {
    // A request for the status is never redirected.
    co_await session.cluster.GetMapRefresher().FetchNow();
    CO_ASSIGN_OR_RETURN(
        capacity, co_await FollowRedirects(session.cluster, GetSlot(MakeInodeKey(file_id)), GetSetCapacity));
  }
  QuotaCharge charge;
  bool is_quota_checked = false;
  const auto allocate = [&](Proposal& proposal, const Inode& current) -> Result<> {
    RETURN_IF_ERROR(CheckLockIntent(credentials, proposal));
    RETURN_IF_ERROR(CheckRegularFile(current));
    if (capacity) {
      charge = {current.project_id, CountNeededBytes(current, range)};
      RETURN_IF_ERROR(CheckRangeFits(charge.byte_count, capacity->free_bytes));
      if (charge.project_id != 0 && charge.byte_count != 0 && !is_quota_checked)
        return MakeError(kNeedsQuotaCheck);
    }
    ASSIGN_OR_RETURN(const uint32_t mode, GetModeAfterWrite(credentials, GetPermissions(current)));
    RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    const uint64_t size = options.keeps_size ? current.size : std::max(current.size, range.end);
    if (options.makes_hole) {
      // A hole inside an extent splits it.
      if (range.end < current.size) RETURN_IF_ERROR(CheckExtentLimit(current));
      AddHoleEdit(proposal, range);
    }
    Inode& inode = ModifyInode(proposal);
    AdvanceChangeTime(session, inode);
    if (options.makes_hole || size != inode.size) inode.modification_time = inode.change_time;
    inode.size = size;
    inode.mode = mode;
    return {};
  };
  const Result<> result = co_await EditFile(session, file_id, allocate, fence);
  if (!HasErrorCode(result, kNeedsQuotaCheck)) co_return result;
  CO_RETURN_IF_ERROR(co_await CheckQuotaHasBytes(session, charge.project_id, charge.byte_count));
  is_quota_checked = true;
  co_return co_await EditFile(session, file_id, allocate, std::move(fence));
}

}  // namespace mendfs
