// Requests that write regular files.
#include <fcntl.h>
#include <linux/fuse.h>

#include <algorithm>
#include <cstdlib>
#include <utility>
#include <vector>

#include "client/data/compare_and_write.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "fuse/caller/cached_sizes.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/caller/split_calls.h"
#include "fuse/conversions.h"
#include "fuse/handlers/handlers.h"
#include "fuse/page_cache/isolated_nodes.h"
#include "fuse/page_cache/local_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/resizes.h"
#include "fuse/page_cache/writeback.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// The kernel splits a call with one buffer into larger parts.
constexpr size_t kMinSplitAppendBytes = kMaxAtomicBytes / 2;

struct WriteTarget {
  uint64_t offset = 0;  // For an append, only the size that the kernel saw last.
  bool is_append = false;
  bool must_be_end = false;          // The write fails with ECANCELED unless the file ends at `offset`.
  size_t request_length = SIZE_MAX;  // Less than the written length for the first part of a split call.
};

void ReplyWrite(const Request& request, NodeId node_id, WriteTarget target, size_t length) {
  length = std::min(length, target.request_length);
  const uint64_t end_offset = target.offset + length;
  if (length > 0) RecordLockedWrite(request, node_id, end_offset);
  // The next part of a long append starts there, whatever i_size has become.
  if (target.must_be_end) request.GetNode(node_id).writers.lock()->size_history.AddReply(end_offset);
  fuse_reply_write(request.handle, length);
}

Task<Result<WriteMode>> ReadWriteMode(const Request& request, NodeId node_id, WriteTarget target) {
  return request.adapter.call_inspector.ReadWriteMode(request.GetThreadId(), request.GetFileId(node_id),
                                                      target.offset, target.is_append);
}

// For a write that may be an append, and does not start at the end of the file.
Task<Result<bool>> CheckAppending(Request& request, NodeId node_id, uint64_t handle, WriteTarget target) {
  const FileId file_id = request.GetFileId(node_id);
  CO_ASSIGN_OR_RETURN(const WriteMode mode, co_await ReadWriteMode(request, node_id, target));
  if (mode == WriteMode::kMixed) {
    co_return MakeError(EIO, "one io_submit has an append and a write at the cached size {} of file {}",
                        target.offset, file_id);
  }
  if (mode != WriteMode::kUnknown) co_return mode == WriteMode::kAppend;
  if (!target.is_append) {
    CO_RETURN_IF_ERROR(co_await UpdateNode(request, node_id));
    co_return tl::unexpected(RefuseOutdatedSize(request, node_id, handle, target.offset,
                                                "a write at that offset may have the flag RWF_APPEND"));
  }
  if (request.GetNode(node_id).writers.lock()->size_history.Contains(target.offset, handle)) co_return true;
  const Error error{EOPNOTSUPP,
                    fmt::format("a write to file {} seems to have the flag RWF_NOAPPEND", file_id)};
  request.LogAmbiguity(error);
  co_return tl::unexpected(error);
}

// A write that is delayed past the loss of its owner's locks on other files replaces no later bytes.
Task<Result<uint64_t>> WriteUnderLocks(Request& request, NodeId node_id, FileInfo info, WriteTarget target,
                                       Buffer bytes) {
  const FileId file_id = request.GetFileId(node_id);
  const std::vector<LockGuard> guards = ListLockGuards(request, file_id, info);
  const auto required_size = target.must_be_end ? std::optional(target.offset) : std::nullopt;
  for (int attempt_count = 1;; ++attempt_count) {
    std::optional<ContentVersion> version;
    std::shared_ptr<CompletionSignal> reservation;
    if (attempt_count > kMaxUnreservedAttemptCount) {
      reservation = std::make_shared<CompletionSignal>(request.session.scheduler);
      CO_ASSIGN_OR_RETURN(const Snapshot snapshot,
                          co_await ReserveInode(request.session, file_id, {}, reservation));
      version = GetContentVersion(*snapshot.value.FindInode());
    } else if (!guards.empty()) {
      CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(request.session, file_id));
      version = GetContentVersion(*inode);
    }
    if (version) {
      if (required_size.value_or(version->size) != version->size) co_return MakeError(ECANCELED);
      CO_RETURN_IF_ERROR(co_await CheckLockGuards(request.adapter, guards));
    }
    const Result<uint64_t> result = co_await WriteConditionally(
        request.session, request.credentials, file_id,
        target.is_append ? std::nullopt : std::optional(target.offset), bytes,
        MakeLockFence(request, node_id, info), {version, required_size, std::move(reservation)});
    if (version && HasErrorCode(result, ECANCELED)) continue;
    if (result && version && !co_await CheckLockGuards(request.adapter, guards)) {
      co_return MakeError(EIO, "a lock of the writer of file {} may have been lost during the write",
                          file_id);
    }
    co_return result;
  }
}

// The request omits RWF_APPEND and RWF_NOAPPEND. They matter only if the file does not end at its offset.
Task<Result<>> ApplyWrite(Request& request, NodeId node_id, FileInfo info, WriteTarget target, Buffer bytes) {
  Adapter& adapter = request.adapter;
  WriterState& writers = *adapter.open_files.Get(info->fh).writers;
  const OwnChange change{{target.offset, target.offset + bytes.GetSize()}, bytes};
  const auto write = [&] { return WriteUnderLocks(request, node_id, info, target, bytes); };
  CO_RETURN_IF_ERROR(co_await adapter.write_buffer.Flush(request.GetFileId(node_id)));
  if (const auto& writer = adapter.open_files.Get(info->fh).writer) CO_RETURN_IF_ERROR(writer->result);
  if (!target.is_append || !writers.has_misplaced_append) {
    const Result<uint64_t> result = co_await ApplyOwnChange(adapter, node_id, change, write);
    if (!HasErrorCode(result, ECANCELED)) co_return result.map([](uint64_t) {});
  }
  CO_ASSIGN_OR_RETURN(target.is_append, co_await CheckAppending(request, node_id, info->fh, target));
  target.must_be_end = false;
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await ApplyOwnChange(adapter, node_id, change, write));
  writers.has_misplaced_append = offset != target.offset;
  co_return {};
}

Task<Result<>> WriteAndReply(Request& request, NodeId node_id, FileInfo info, WriteTarget target,
                             Buffer bytes) {
  if (std::exchange(request.adapter.open_files.Get(info->fh).has_hidden_append_error, false)) {
    co_return MakeError(EIO, "the previous append to file {} may have stored more than it returned",
                        request.GetFileId(node_id));
  }
  const Result<> result = co_await ApplyWrite(request, node_id, info, target, bytes);
  // The kernel drops the error of a later part of a call, and the program would append that part again.
  OpenFile& file = request.adapter.open_files.Get(info->fh);
  file.has_hidden_append_error = file.may_continue_append && HasErrorCode(result, EIO);
  file.may_continue_append = result && target.is_append && bytes.GetSize() >= kMinSplitAppendBytes;
  request.adapter.open_files.Get(info->fh).writers->expects_rollback = !result && HasFlag(*info, O_DIRECT);
  CO_RETURN_IF_ERROR(result);
  ReplyWrite(request, node_id, target, bytes.GetSize());
  co_return {};
}

Task<Result<>> WritePagesAndReply(Request& request, NodeId node_id, uint64_t offset, Buffer bytes) {
  const size_t length = bytes.GetSize();
  const uint64_t hash = HashBytes(bytes.GetView());
  co_await WritePages(request.adapter, node_id, offset, std::move(bytes));
  co_await request.adapter.pinned_pages.SaveReadBytes(request, node_id, {offset, offset + length}, hash);
  fuse_reply_write(request.handle, length);
  co_return {};
}

// A large write keeps the memory of its request, and libfuse allocates anew for the next one.
Buffer TakeRequestBytes(Adapter& adapter, std::string_view bytes) {
  if (bytes.size() < kMaxAtomicBytes / 2) return Buffer::Copy(bytes);
  return {std::shared_ptr<void>(std::exchange(adapter.request_buffer->mem, nullptr), std::free), bytes};
}

// libfuse does not pass on this flag of the WRITE request that is being dispatched.
bool KeepsSetidBits(const Adapter& adapter) {
  const auto* header = static_cast<const fuse_in_header*>(adapter.request_buffer->mem);
  return (reinterpret_cast<const fuse_write_in*>(header + 1)->write_flags & FUSE_WRITE_KILL_SUIDGID) == 0;
}

bool MayBufferWrite(const Request& request, NodeId node_id, const FileInfo& info) {
  if (!request.adapter.buffers_writes || HasFlag(*info, O_APPEND | O_DIRECT | O_DSYNC)) return false;
  const NodeState& node = request.GetNode(node_id);
  // Whether set-id bits stay depends on the caller, which a buffered write outlives.
  if ((node.permissions.value_or(Permissions()).mode & (S_ISUID | S_ISGID)) != 0) return false;
  // A buffered write neither updates the hashes of pages, nor checks the locks of other files.
  return node.page_read_count == 0 && node.writers.lock()->cached_pages.empty() &&
         !HasIsolatedNode(request.adapter, request.GetFileId(node_id)) &&
         ListLockGuards(request, request.GetFileId(node_id), info).empty();
}

Task<Result<>> BufferAndReply(Request& request, NodeId node_id, FileInfo info, WriteTarget target,
                              Buffer bytes) {
  WriterState& writers = *request.adapter.open_files.Get(info->fh).writers;
  // The size of the file is known only when the write is applied, and its caller has then returned.
  WriteMode mode = WriteMode::kAtOffset;
  if (target.must_be_end &&
      !(writers.size_history.IsAtMost(target.offset) && IsInWriteWithoutFlags(request.GetThreadId())))
    mode = (co_await ReadWriteMode(request, node_id, target)).value_or(WriteMode::kUnknown);
  WriteBuffer& buffer = request.adapter.write_buffer;
  const std::shared_ptr<BufferedWriter> writer = request.adapter.open_files.Get(info->fh).writer;
  // A write of an unknown mode is refused if another mount has changed the size, so its caller must wait.
  if (mode != WriteMode::kAtOffset || !MayBufferWrite(request, node_id, info) ||
      !buffer.HasSpaceFor(*writer, bytes.GetSize()))
    co_return co_await WriteAndReply(request, node_id, info, target, std::move(bytes));
  CO_RETURN_IF_ERROR(buffer.AddWrite(writer, request.credentials, target.offset, bytes.GetView(),
                                     MakeLockFence(request, node_id, info)));
  writers.buffering_thread_id = request.GetThreadId();
  co_await buffer.WaitForSpace(request.GetFileId(node_id));
  ReplyWrite(request, node_id, target, bytes.GetSize());
  co_return {};
}

// For the first write of a descriptor to a file that has lost a buffered write.
Task<Result<>> RewriteAndReply(Request& request, NodeId node_id, FileInfo info, WriteTarget target,
                               Buffer bytes) {
  const std::shared_ptr<BufferedWriter> writer = request.adapter.open_files.Get(info->fh).writer;
  CO_RETURN_IF_ERROR(co_await WriteAndReply(request, node_id, info, target, std::move(bytes)));
  writer->follows_failure = false;
  request.adapter.write_buffer.ForgetFailure(writer->file_id);
  co_return {};
}

Task<Result<>> StartWrite(Request& request, NodeId node_id, FileInfo info, WriteTarget target, Buffer bytes) {
  const auto write = MayBufferWrite(request, node_id, info) ? BufferAndReply : WriteAndReply;
  const std::shared_ptr<BufferedWriter>& writer = request.adapter.open_files.Get(info->fh).writer;
  // An append leaves the lost bytes out.
  if (writer != nullptr && writer->follows_failure && !target.is_append)
    return RewriteAndReply(request, node_id, info, target, std::move(bytes));
  return write(request, node_id, info, target, std::move(bytes));
}

Task<Result<>> WriteCallPart(Request& request, NodeId node_id, FileInfo info, WriteTarget target,
                             Buffer part) {
  target.request_length = part.GetSize();
  CO_ASSIGN_OR_RETURN(Buffer bytes, co_await GetBytesToWrite(request, node_id, info->fh, target.offset,
                                                             std::move(part), target.is_append));
  if (bytes.GetSize() == 0) {
    ReplyWrite(request, node_id, target, target.request_length);
    co_return {};
  }
  const Result<> result = co_await StartWrite(request, node_id, info, target, std::move(bytes));
  if (!result) ForgetCallParts(request, info->fh);
  co_return result;
}

Task<Result<>> HandleWrite(Request& request, fuse_ino_t node_id, const char* bytes, size_t length,
                           off_t offset, FileInfo info) {
  Adapter& adapter = request.adapter;
  if (info->writepage != 0) {
    adapter.pinned_pages.RecordWriteback(request, node_id, offset, {bytes, length});
    return WritePagesAndReply(request, node_id, offset, TakeRequestBytes(adapter, {bytes, length}));
  }
  request.caller.SetKeepsSetidBits(KeepsSetidBits(adapter));
  const bool is_append = HasFlag(*info, O_APPEND);
  const WriteTarget target{
      static_cast<uint64_t>(offset), is_append,
      is_append || adapter.open_files.Get(info->fh).writers->size_history.Contains(offset, info->fh)};
  const auto write = MayBeCallPart(request, info->fh, length) ? WriteCallPart : StartWrite;
  return write(request, node_id, info, target, TakeRequestBytes(adapter, {bytes, length}));
}

// Covers the writes of all the node's open handles.
Task<Result<>> HandleFsync(Request& request, fuse_ino_t node_id, int /*is_data_only*/, FileInfo /*info*/) {
  CO_RETURN_IF_ERROR(ConvertSaveResult(co_await WaitForSavedPages(request.adapter, node_id)));
  if (const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock()) {
    for (const std::weak_ptr<BufferedWriter>& writer : writers->buffered_writers) {
      if (!writer.expired()) CO_RETURN_IF_ERROR(writer.lock()->result);
    }
  }
  co_return request.ReplyEmpty(GetWritebackResult(request.GetNode(node_id)));
}

// Without this handler the kernel would copy from its page cache, which may be out of date.
Task<Result<>> HandleCopyFileRange(Request& request, fuse_ino_t source_node_id, off_t source_offset,
                                   FileInfo source_info, fuse_ino_t node_id, off_t offset, FileInfo info,
                                   size_t length, int /*flags*/) {
  // After the reply the kernel discards the whole pages of the range, also dirty ones. Its fallback writes.
  if (request.adapter.open_files.Get(info->fh).writers->may_be_mapped) {
    CO_RETURN_IF_ERROR(co_await UpdateNode(request, source_node_id));
    co_return MakeError(EOPNOTSUPP);
  }
  const ResizeRequest resize(request, node_id);
  const auto begin = static_cast<uint64_t>(source_offset);
  length = std::min<size_t>(length, kMaxAtomicBytes);
  CO_RETURN_IF_ERROR(co_await WaitForSavedPages(request.adapter, source_node_id, {begin, begin + length}));
  ContentVersion version;
  CO_ASSIGN_OR_RETURN(Buffer bytes,
                      co_await Read(request.session, request.GetFileId(source_node_id), begin, length,
                                    MakeLockFence(request, source_node_id, source_info), &version));
  CO_RETURN_IF_ERROR(co_await CheckGuardsOfRead(request, source_info, version));
  if (bytes.GetSize() > 0) {
    co_return co_await WriteAndReply(request, node_id, info, {static_cast<uint64_t>(offset)},
                                     std::move(bytes));
  }
  fuse_reply_write(request.handle, 0);
  co_return {};
}

}  // namespace

void AddWriteHandlers(fuse_lowlevel_ops& operations) {
  operations.write = DispatchRequest<HandleWrite, RequestKind::kWrite>;
  operations.fsync = DispatchRequest<HandleFsync, RequestKind::kChange>;
  operations.copy_file_range = DispatchRequest<HandleCopyFileRange, RequestKind::kChange>;
}

}  // namespace mendfs::fuse
