// Requests about holes and free space.
#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <unistd.h>

#include "client/operations.h"
#include "client/projects/quota.h"
#include "fuse/caller/cached_sizes.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/conversions.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/local_writes.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/resizes.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Task<Result<>> HandleFallocate(Request& request, fuse_ino_t node_id, unsigned mode, off_t offset,
                               off_t length, FileInfo info) {
  const ResizeRequest resize(request, node_id);
  constexpr unsigned kHoleModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kHoleModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return MakeError(EOPNOTSUPP);
  const AllocateOptions options{.keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
                                .makes_hole = (mode & kHoleModes) != 0};
  const FileId file_id = request.GetFileId(node_id);
  const ByteRange range{static_cast<uint64_t>(offset), static_cast<uint64_t>(offset + length)};
  const auto change = [&] {
    return Allocate(request.session, request.credentials, file_id, offset, length, options,
                    MakeLockFence(request, node_id, info));
  };
  const auto allocate = [&]() -> Task<Result<uint64_t>> {
    CO_RETURN_IF_ERROR(co_await ChangeUnderLocks(request, MakeInodeKey(file_id), change));
    co_return range.begin;
  };
  CO_RETURN_IF_ERROR(co_await (
      options.makes_hole ? ApplyOwnChange(request.adapter, node_id, {range}, allocate) : allocate()));
  if (!options.keeps_size) RecordLockedWrite(request, node_id, range.end);
  co_return request.ReplyEmpty({});
}

// The kernel handles every other `whence` itself. A negative offset converts to one past the end.
Task<Result<>> HandleLseek(Request& request, fuse_ino_t node_id, off_t offset, int whence,
                           FileInfo /*info*/) {
  for (const NodeId alias_id : request.adapter.nodes.GetNodeIds(request.GetFileId(node_id))) {
    // The kernel may forget another node of the file during a flush.
    if (absl::c_linear_search(request.adapter.nodes.GetNodeIds(request.GetFileId(node_id)), alias_id))
      CO_RETURN_IF_ERROR(co_await FlushPages(request.adapter, alias_id));
  }
  const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await Seek(request.session, request.GetFileId(node_id), offset, target));
  fuse_reply_lseek(request.handle, static_cast<off_t>(found_offset));
  co_return {};
}

Task<Result<>> HandleStatfs(Request& request, fuse_ino_t node_id) {
  constexpr uint64_t kBlockBytes = 4096;
  CO_ASSIGN_OR_RETURN(const Capacity capacity,
                      co_await GetCapacityAt(request.session, request.GetFileId(node_id)));
  const struct statvfs status = {.f_bsize = kBlockBytes,
                                 .f_frsize = kBlockBytes,
                                 .f_blocks = capacity.total_bytes / kBlockBytes,
                                 .f_bfree = capacity.free_bytes / kBlockBytes,
                                 .f_bavail = capacity.free_bytes / kBlockBytes,
                                 .f_files = capacity.total_file_count,
                                 .f_ffree = capacity.free_file_count,
                                 .f_favail = capacity.free_file_count,
                                 .f_namemax = kMaxNameBytes};
  fuse_reply_statfs(request.handle, &status);
  co_return {};
}

}  // namespace

void AddSpaceHandlers(fuse_lowlevel_ops& operations) {
  operations.fallocate = DispatchRequest<HandleFallocate, RequestKind::kChange>;
  operations.lseek = DispatchRequest<HandleLseek, RequestKind::kRead>;
  operations.statfs = DispatchRequest<HandleStatfs, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
