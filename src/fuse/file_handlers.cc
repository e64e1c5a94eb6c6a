// Requests that open, read and write regular files.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <utility>

#include "client/operations.h"
#include "fuse/conversions.h"
#include "fuse/handlers.h"
#include "fuse/lock_handlers.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// The kernel's __FMODE_EXEC: the open flag of execve.
constexpr unsigned kExecuteFlag = 0x20;

bool HasFlag(const fuse_file_info& info, unsigned flag) {
  return (static_cast<unsigned>(info.flags) & flag) != 0;
}

int GetAccessMask(const fuse_file_info& info) {
  if (HasFlag(info, kExecuteFlag)) return X_OK;
  if (HasFlag(info, O_RDWR)) return R_OK | W_OK;
  if (HasFlag(info, O_WRONLY)) return W_OK;
  return R_OK;
}

bool IsReadOnlyOpen(const fuse_file_info& info) { return !HasFlag(info, O_ACCMODE | O_TRUNC); }

// Checks the permissions and applies O_TRUNC.
Task<Result<Attributes>> OpenExistingFile(Request& request, FileId file_id, fuse_file_info info) {
  auto attributes = co_await CheckAccess(request.session, request.credentials, file_id, GetAccessMask(info));
  if (!attributes || !HasFlag(info, O_TRUNC)) co_return attributes;
  co_return co_await SetAttributes(request.session, request.credentials, file_id, {.size = 0});
}

Task<Result<Attributes>> CreateOrOpenFile(Request& request, const Location& location, mode_t mode,
                                          fuse_file_info info) {
  std::optional<Link> existing_link;
  auto created = co_await Create(request.session, request.credentials, location, {.mode = mode},
                                 HasFlag(info, O_EXCL) ? nullptr : &existing_link);
  if (!existing_link) co_return created;
  if (existing_link->IsDirectory()) co_return MakeError(EISDIR);
  // Only the kernel can follow a symbolic link or open a special file. It retries the path after ESTALE.
  if (!S_ISREG(existing_link->type)) co_return MakeError(ESTALE);
  co_return co_await OpenExistingFile(request, existing_link->file_id, info);
}

// send_reply(const fuse_file_info*) returns the status of the reply. No release follows a failed one.
template <typename SendReply>
void ReplyOpenFile(const Request& request, FileId file_id, bool needs_flush, const SendReply& send_reply) {
  fuse_file_info info = {};
  auto writer = request.adapter.buffers_writes ? std::make_shared<BufferedWriter>(file_id) : nullptr;
  needs_flush |= writer != nullptr;
  info.fh =
      request.adapter.open_files.Add({request.session.KeepOpen(file_id), needs_flush, std::move(writer)});
  info.direct_io = 1;
  info.noflush = needs_flush ? 0 : 1;
  if (send_reply(&info) != 0) request.adapter.open_files.Remove(info.fh);
}

Task<Result<>> HandleOpen(Request& request, fuse_ino_t node_id, FileInfo info) {
  const FileId file_id = request.GetFileId(node_id);
  // The kernel has checked the permissions too, but against the previous mode if its answer raced with
  // another.
  if (request.credentials.user_id != 0 || HasFlag(*info, O_TRUNC))
    CO_RETURN_IF_ERROR(co_await OpenExistingFile(request, file_id, *info));
  ReplyOpenFile(request, file_id, /*needs_flush=*/true,
                [&](const auto* reply) { return fuse_reply_open(request.handle, reply); });
  co_return {};
}

void DispatchOpen(fuse_req_t handle, fuse_ino_t node_id, fuse_file_info* info) {
  if (IsReadOnlyOpen(*info)) {
    DispatchRequest<HandleOpen, RequestKind::kRead>(handle, node_id, info);
  } else {
    DispatchRequest<HandleOpen, RequestKind::kChange>(handle, node_id, info);
  }
}

Task<Result<>> HandleCreate(Request& request, fuse_ino_t parent, std::string name, mode_t mode,
                            FileInfo info) {
  const Location location{request.GetFileId(parent), std::move(name)};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await CreateOrOpenFile(request, location, mode, *info));
  const fuse_entry_param entry = ConvertToEntry(attributes);
  // A thread of another PID namespace has no id.
  if (const pid_t thread_id = fuse_req_ctx(request.handle)->pid)
    request.adapter.created_files[thread_id] = attributes;
  ReplyOpenFile(request, attributes.file_id, NeedsFlush(info->flags), [&](const auto* reply) {
    const int status = fuse_reply_create(request.handle, &entry, reply);
    if (status == 0) request.adapter.nodes.AddFileReference(entry.ino);
    return status;
  });
  co_return {};
}

Task<Result<>> HandleRelease(Request& request, fuse_ino_t node_id, FileInfo info) {
  co_await request.session.file_locks.CloseDescription(request.GetFileId(node_id), info->fh);
  request.adapter.open_files.Remove(info->fh);
  co_return request.ReplyEmpty({});
}

Task<Result<>> HandleRead(Request& request, fuse_ino_t node_id, size_t length, off_t offset, FileInfo info) {
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(request.session, request.GetFileId(node_id), offset,
                                                        length, MakeLockFence(request, node_id, info)));
  const std::string_view view = bytes.GetView();
  fuse_reply_buf(request.handle, view.data(), view.size());
  co_return {};
}

Task<Result<>> WriteAndReply(Request& request, fuse_ino_t node_id, FileInfo info,
                             std::optional<uint64_t> offset, Buffer bytes) {
  const size_t length = bytes.GetSize();
  co_await request.adapter.write_buffer.Flush(request.GetFileId(node_id));
  CO_RETURN_IF_ERROR(co_await Write(request.session, request.credentials, request.GetFileId(node_id), offset,
                                    std::move(bytes), MakeLockFence(request, node_id, info)));
  fuse_reply_write(request.handle, length);
  co_return {};
}

// A large write keeps the memory of its request, and libfuse allocates anew for the next one.
Buffer TakeRequestBytes(Adapter& adapter, std::string_view bytes) {
  if (bytes.size() < kMaxAtomicBytes / 2) return Buffer::Copy(bytes);
  return {std::shared_ptr<void>(std::exchange(adapter.request_buffer->mem, nullptr), std::free), bytes};
}

Task<Result<>> ReplyBufferedWrite(Request& request, Result<> result, size_t length) {
  CO_RETURN_IF_ERROR(result);
  co_await request.adapter.write_buffer.WaitForSpace();
  fuse_reply_write(request.handle, length);
  co_return {};
}

Task<Result<>> HandleWrite(Request& request, fuse_ino_t node_id, const char* bytes, size_t length,
                           off_t offset, FileInfo info) {
  const std::shared_ptr<BufferedWriter>& writer = request.adapter.open_files.Get(info->fh).writer;
  if (writer != nullptr && info->writepage == 0 && !HasFlag(*info, O_APPEND | O_DIRECT | O_DSYNC)) {
    return ReplyBufferedWrite(
        request,
        request.adapter.write_buffer.AddWrite(writer, request.credentials, offset, {bytes, length},
                                              MakeLockFence(request, node_id, info)),
        length);
  }
  // For an append, `offset` is the size that the kernel saw last. A mapped page is written where it belongs.
  const bool is_append = HasFlag(*info, O_APPEND) && info->writepage == 0;
  return WriteAndReply(request, node_id, info, is_append ? std::nullopt : std::optional<uint64_t>(offset),
                       TakeRequestBytes(request.adapter, {bytes, length}));
}

Task<Result<>> HandleFsync(Request& request, fuse_ino_t /*node_id*/, int /*is_data_only*/, FileInfo info) {
  co_return request.ReplyEmpty(request.adapter.open_files.Get(info->fh).GetWriteResult());
}

// Without this handler the kernel would copy from its page cache, which may be out of date.
Task<Result<>> HandleCopyFileRange(Request& request, fuse_ino_t source_node_id, off_t source_offset,
                                   FileInfo source_info, fuse_ino_t node_id, off_t offset, FileInfo info,
                                   size_t length, int /*flags*/) {
  CO_ASSIGN_OR_RETURN(Buffer bytes, co_await Read(request.session, request.GetFileId(source_node_id),
                                                  source_offset, std::min<size_t>(length, kMaxAtomicBytes),
                                                  MakeLockFence(request, source_node_id, source_info)));
  if (bytes.GetSize() > 0) co_return co_await WriteAndReply(request, node_id, info, offset, std::move(bytes));
  fuse_reply_write(request.handle, 0);
  co_return {};
}

}  // namespace

void AddFileHandlers(fuse_lowlevel_ops& operations, bool buffers_writes) {
  if (buffers_writes) operations.fsync = DispatchRequest<HandleFsync, RequestKind::kChange>;
  operations.open = DispatchOpen;
  operations.create = DispatchRequest<HandleCreate, RequestKind::kChange>;
  operations.release = DispatchRequest<HandleRelease, RequestKind::kRead>;
  operations.read = DispatchRequest<HandleRead, RequestKind::kRead>;
  operations.write = DispatchRequest<HandleWrite, RequestKind::kWrite>;
  operations.copy_file_range = DispatchRequest<HandleCopyFileRange, RequestKind::kChange>;
}

}  // namespace mendfs::fuse
