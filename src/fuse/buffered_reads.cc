#include "fuse/buffered_reads.h"

#include <algorithm>
#include <string>

#include "client/inodes.h"
#include "client/transaction/displaced_file.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/resizes.h"

namespace mendfs::fuse {
namespace {

// A write in flight may already have been stored and overwritten by another mount, so it must end first.
Task<Result<std::optional<UnsentWrite>>> WaitForUnsentWrite(Request& request, NodeId node_id) {
  WriteBuffer& buffer = request.adapter.write_buffer;
  const FileId file_id = request.GetFileId(node_id);
  if (!buffer.HasWrites(file_id) || !IsBufferingThread(request, node_id)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(co_await buffer.FlushSealedWrites(file_id));
  co_return buffer.FindUnsentWrite(file_id);
}

bool IsStillUnsent(const Request& request, NodeId node_id, const UnsentWrite& write) {
  const auto current = request.adapter.write_buffer.FindUnsentWrite(request.GetFileId(node_id));
  return current && current->revision == write.revision;
}

}  // namespace

bool IsBufferingThread(const Request& request, NodeId node_id) {
  const NodeState& node = request.GetNode(node_id);
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  return writers != nullptr && node.handle_count > 0 &&
         request.GetThreadId() != LeaseExport::kUnknownThreadId &&
         writers->buffering_thread_id == request.GetThreadId();
}

Task<Result<std::optional<Attributes>>> TryGetBufferedAttributes(Request& request, NodeId node_id) {
  CO_ASSIGN_OR_RETURN(const std::optional<UnsentWrite> write, co_await WaitForUnsentWrite(request, node_id));
  if (!write) co_return std::nullopt;
  const FileId file_id = request.GetFileId(node_id);
  co_await request.session.settle_queue.Flush(file_id);
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInodeAfterUnlinks(request.session, file_id));
  Attributes attributes = MakeAttributes(file_id, *inode);
  const uint64_t size = std::max(attributes.size, write->offset + write->bytes.size());
  const NodeState& node = request.GetNode(node_id);
  const SizeBounds kernel_sizes = GetKernelSizes(node);
  // Any other size needs an update of the node.
  if (!IsStillUnsent(request, node_id, *write) || MayBeOutdated(node) ||
      MayBeResizing(request.adapter, node) || kernel_sizes.min != size || kernel_sizes.max != size)
    co_return std::nullopt;
  attributes.size = size;
  // Programs take a file with fewer blocks than bytes for a sparse one.
  attributes.allocated_bytes =
      std::min(attributes.allocated_bytes + write->bytes.size(), std::max(attributes.allocated_bytes, size));
  attributes.modification_time = attributes.change_time = std::max(attributes.change_time + 1, write->time);
  co_return attributes;
}

Task<Result<std::optional<Buffer>>> TryReadBufferedFile(Request& request, NodeId node_id, ByteRange range,
                                                        LockFence fence, ContentVersion& version) {
  CO_ASSIGN_OR_RETURN(const std::optional<UnsentWrite> write, co_await WaitForUnsentWrite(request, node_id));
  if (!write || !request.GetNode(node_id).writers.lock()->cached_pages.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const Buffer stored,
                      co_await Read(request.session, request.GetFileId(node_id), range.begin,
                                    range.end - range.begin, fence, &version));
  if (!IsStillUnsent(request, node_id, *write)) co_return std::nullopt;
  const uint64_t begin = std::clamp(write->offset, range.begin, range.end);
  const uint64_t end = std::clamp(write->offset + write->bytes.size(), range.begin, range.end);
  std::string bytes(stored.GetView());
  bytes.resize(std::max(bytes.size(), end - range.begin));  // A gap before the write is a hole.
  if (begin < end)
    bytes.replace(begin - range.begin, end - begin, write->bytes.substr(begin - write->offset, end - begin));
  co_return Buffer::Adopt(std::move(bytes));
}

}  // namespace mendfs::fuse
