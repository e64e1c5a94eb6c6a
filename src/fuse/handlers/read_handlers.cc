// Requests that read regular files.
#include <algorithm>
#include <utility>
#include <vector>

#include "client/operations.h"
#include "fuse/buffered_reads.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/caller/split_calls.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/local_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_reads.h"
#include "fuse/page_cache/writeback.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

Task<Result<>> WriteMappedSegment(Adapter& adapter, MappedSegment segment, Buffer bytes) {
  for (const NodeId node_id : adapter.nodes.GetNodeIds(segment.file_id)) {
    const NodeState& node = adapter.nodes.GetState(node_id);
    // A store beyond the end of the file does not extend it.
    const uint64_t size = GetKernelSizes(node).max;
    if (node.writers.expired() || segment.file_offset >= size) continue;
    const NodeReference reference(adapter.nodes, node_id);
    const Buffer part =
        bytes.Slice(segment.buffer_offset, std::min(segment.length, size - segment.file_offset));
    const Credentials root;
    const auto write = [&] {
      return Write(adapter.session, root, segment.file_id, segment.file_offset, part,
                   adapter.session.file_locks.MakeFileFence(segment.file_id));
    };
    CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(segment.file_id));
    const OwnChange change{{segment.file_offset, segment.file_offset + part.GetSize()}, part};
    CO_RETURN_IF_ERROR(co_await ApplyOwnChange(adapter, node_id, change, write));
    break;
  }
  co_return {};
}

// The kernel has pinned the caller's buffer. If that is a shared mapping, an invalidation may have detached
// its pages from the file, so the mount writes the bytes to that file itself.
Task<Result<>> WriteMappedBuffer(Request& request, FileId file_id, uint64_t offset, Buffer bytes) {
  Adapter& adapter = request.adapter;
  CO_ASSIGN_OR_RETURN(
      const std::vector<MappedSegment> segments,
      co_await adapter.call_inspector.FindMappedSegments(request.GetThreadId(), adapter.device_number,
                                                         file_id, {offset, offset + bytes.GetSize()}));
  for (const MappedSegment& segment : segments)
    CO_RETURN_IF_ERROR(co_await WriteMappedSegment(adapter, segment, bytes));
  co_return {};
}

Task<Result<Buffer>> ReadDirectly(Request& request, NodeId node_id, FileInfo info, uint64_t offset,
                                  uint32_t length, LockFence fence) {
  const FileId file_id = request.GetFileId(node_id);
  const auto read = [&](ByteRange range) -> Task<Result<Buffer>> {
    ContentVersion version;
    if (request.adapter.write_buffer.HasWrites(file_id)) {
      CO_ASSIGN_OR_RETURN(const std::optional<Buffer> bytes,
                          co_await TryReadBufferedFile(request, node_id, range, fence, version));
      if (bytes) co_return (co_await CheckGuardsOfRead(request, info, version)).map([&] { return *bytes; });
      CO_RETURN_IF_ERROR(co_await request.adapter.write_buffer.Flush(file_id));
    }
    CO_RETURN_IF_ERROR(co_await WaitForSavedPages(request.adapter, node_id, range));
    CO_ASSIGN_OR_RETURN(Buffer bytes, co_await Read(request.session, file_id, range.begin,
                                                    range.end - range.begin, fence, &version));
    CO_RETURN_IF_ERROR(co_await CheckGuardsOfRead(request, info, version));
    co_return bytes;
  };
  const ByteRange range{offset, offset + length};
  Task<Result<Buffer>> task = MayBeCallPart(request, info->fh, length)
                                  ? ReadCallPart(request, node_id, info->fh, range, read)
                                  : read(range);
  co_return co_await task;
}

Task<Result<>> HandleRead(Request& request, fuse_ino_t node_id, size_t length, off_t offset, FileInfo info) {
  // Only a direct read has a lock owner.
  if (info->lock_owner == 0) {
    CO_RETURN_IF_ERROR(co_await request.adapter.write_buffer.Flush(request.GetFileId(node_id)));
    co_return co_await ServePageRead(request, node_id, info,
                                     {static_cast<uint64_t>(offset), offset + length});
  }
  const LockFence fence = MakeReadFence(request, node_id, *info);
  PinnedPages::PendingRead pending_read(request);
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await ReadDirectly(request, node_id, info, offset, length, fence));
  if (!fence.grants.empty() || request.GetNode(node_id).is_wal) {
    // The locks on SQLite's WAL index keep the locked database and its log from changing.
    std::vector<LockGuard> guards = ListLockGuards(request, request.GetFileId(node_id), info);
    std::erase_if(guards, [](const LockGuard& guard) { return !guard.is_mapping; });
    CO_RETURN_IF_ERROR(co_await CheckLockGuards(request.adapter, std::move(guards)));
  }
  if (bytes.GetSize() > 0) {
    if (pending_read.MayMeetWriteback())
      CO_RETURN_IF_ERROR(co_await WriteMappedBuffer(request, request.GetFileId(node_id), offset, bytes));
    CO_RETURN_IF_ERROR(
        co_await pending_read.CheckBuffer(request.GetFileId(node_id), offset, info->lock_owner));
  }
  ReplyBuffer(request.handle, bytes);
  co_return {};
}

}  // namespace

void AddReadHandlers(fuse_lowlevel_ops& operations) {
  operations.read = DispatchRequest<HandleRead, RequestKind::kRead>;
}

}  // namespace mendfs::fuse
