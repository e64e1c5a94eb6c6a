// fallocate. Blobs are never written in place, so there is no space to reserve and a zeroed range is a hole.
#include <algorithm>

#include "client/extent_edits.h"
#include "client/operations.h"
#include "client/permissions.h"

namespace mendfs {

Task<Result<>> Allocate(Session& session, const Credentials& credentials, FileId file_id, uint64_t offset,
                        uint64_t length, AllocateOptions options, LockFence fence) {
  if (length == 0) co_return MakeError(EINVAL, "length is 0");
  if (length > kMaxFileBytes || offset > kMaxFileBytes - length) co_return MakeError(EFBIG);
  const ByteRange range{offset, offset + length};
  const auto allocate = [&](Proposal& proposal, const Inode& current) -> Result<> {
    RETURN_IF_ERROR(CheckRegularFile(current));
    const uint64_t size = options.keeps_size ? current.size : std::max(current.size, range.end);
    if (options.makes_hole) {
      // A hole inside an extent splits it.
      if (range.end < current.size) RETURN_IF_ERROR(CheckExtentLimit(current));
      AddHoleEdit(proposal, range);
    }
    Inode& inode = ModifyInode(proposal);
    inode.change_time = session.scheduler.GetWallTime();
    if (options.makes_hole || size != inode.size) inode.modification_time = inode.change_time;
    inode.size = size;
    if (!IsRoot(credentials)) ClearPrivilegeBits(inode);
    return {};
  };
  co_return co_await EditFile(session, file_id, allocate, std::move(fence));
}

}  // namespace mendfs
