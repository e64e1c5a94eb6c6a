#include "library/file_operations.h"

#include <algorithm>
#include <array>
#include <limits>
#include <new>

#include "base/task_group.h"
#include "client/operations.h"
#include "client/operations/set_attributes.h"

namespace mendfs::library {
namespace {

constexpr size_t kMaxConcurrentReads = 8;
constexpr uint64_t kMaxOffset = std::numeric_limits<int64_t>::max();

bool IsReadable(const FileHandle& file) { return (file.state->flags & O_ACCMODE) != O_WRONLY; }
bool IsWritable(const FileHandle& file) { return (file.state->flags & O_ACCMODE) != O_RDONLY; }

LockCaller MakeLockCaller(const FileHandle& file) {
  return {.file_id = file.state->file_id,
          .description_id = file.state->handle_id,
          .owner_id = file.state->handle_id};
}

LockFence MakeLockFence(Session& session, const FileHandle& file) {
  return session.file_locks.MakeFence(MakeLockCaller(file));
}

Task<Result<>> ReadPiece(Session& session, const FileHandle& file, uint64_t offset, uint32_t length,
                         Buffer& piece) {
  CO_ASSIGN_OR_RETURN(
      piece, co_await Read(session, file.state->file_id, offset, length, MakeLockFence(session, file)));
  co_return {};
}

Result<> AppendPiece(std::string_view piece, std::string& output) {
  try {
    output.append(piece);
  } catch (const std::bad_alloc&) {
    return MakeError(ENOMEM, "no memory for more than {} bytes of the file", output.size());
  }
  return {};
}

// The pieces are written one after another: if a later one overtook, readers would see a hole.
Task<Result<uint64_t>> WritePieces(const ClientCall& call, const FileHandle& file,
                                   std::optional<uint64_t> offset, Buffer bytes) {
  CO_ASSIGN_OR_RETURN(const auto pin, call.client.PinFile(file));
  if (!IsWritable(file)) co_return MakeError(EBADF, "the file is not open for writing");
  if ((file.state->flags & O_APPEND) != 0) offset.reset();
  if (offset > kMaxOffset - bytes.GetSize()) co_return MakeError(EFBIG, "offset {} is too large", *offset);
  std::optional<uint64_t> first_offset;
  size_t written_bytes = 0;
  do {
    const Buffer piece = bytes.Slice(written_bytes, kMaxAtomicBytes);
    const Result<uint64_t> result = co_await Write(call.GetSession(), call.credentials, file.state->file_id,
                                                   offset, piece, MakeLockFence(call.GetSession(), file));
    if (!result && written_bytes == 0) co_return result;
    if (!result) {
      // EROFS would promise that nothing was applied.
      co_return MakeError(result.error().code == EROFS ? EIO : result.error().code,
                          "failed after {} of {} bytes: {}", written_bytes, bytes.GetSize(),
                          FormatError(result.error()));
    }
    if (!first_offset) first_offset = *result;
    if (offset) *offset += piece.GetSize();
    written_bytes += piece.GetSize();
  } while (written_bytes < bytes.GetSize());
  co_return *first_offset;
}

}  // namespace

Task<Result<>> CloseFile(const ClientCall& call, FileHandle file) {
  CO_RETURN_IF_ERROR(call.client.PinFile(file));
  co_await call.client.CloseFile(file.state->file_id, file.state->handle_id);
  co_return {};
}

Task<Result<std::string>> ReadRange(const ClientCall& call, FileHandle file, uint64_t offset, size_t length) {
  CO_ASSIGN_OR_RETURN(const auto pin, call.client.PinFile(file));
  if (!IsReadable(file)) co_return MakeError(EBADF, "the file is not open for reading");
  if (offset > kMaxOffset) co_return MakeError(EINVAL, "offset {} is too large", offset);
  const uint64_t end = offset + std::min(length, kMaxOffset - offset);
  std::string output;
  // The window starts at one piece, because `length` may be far beyond the end of a small file.
  for (size_t window = 1; offset < end; window = std::min(2 * window, kMaxConcurrentReads)) {
    std::array<Buffer, kMaxConcurrentReads> pieces;
    TaskGroup reads(call.client.GetScheduler());
    for (size_t index = 0; index < window && offset < end; ++index) {
      const uint32_t piece_length = std::min<uint64_t>(end - offset, kMaxAtomicBytes);
      reads.Spawn(ReadPiece(call.GetSession(), file, offset, piece_length, pieces[index]));
      offset += piece_length;
    }
    CO_RETURN_IF_ERROR(co_await reads.Join());
    for (size_t index = 0; index < window; ++index) {
      CO_RETURN_IF_ERROR(AppendPiece(pieces[index].GetView(), output));
      if (pieces[index].GetSize() < kMaxAtomicBytes) co_return output;
    }
  }
  co_return output;
}

Task<Result<>> WriteRange(const ClientCall& call, FileHandle file, uint64_t offset, std::string bytes) {
  CO_RETURN_IF_ERROR(co_await WritePieces(call, file, offset, Buffer::Adopt(std::move(bytes))));
  co_return {};
}

Task<Result<uint64_t>> AppendBytes(const ClientCall& call, FileHandle file, std::string bytes) {
  co_return co_await WritePieces(call, file, std::nullopt, Buffer::Adopt(std::move(bytes)));
}

Task<Result<>> SetFileLock(const ClientCall& call, FileHandle file, LockMode mode, LockOptions options) {
  CO_RETURN_IF_ERROR(call.client.PinFile(file));
  if ((mode == LockMode::kExclusive && !IsWritable(file)) ||
      (mode == LockMode::kShared && !IsReadable(file))) {
    co_return MakeError(EBADF, "the access mode of the file does not permit this lock");
  }
  if (options.offset > kMaxOffset || options.length > kWholeLockRange.end - options.offset) {
    co_return MakeError(EOVERFLOW, "offset {} and length {} exceed the largest offset", options.offset,
                        options.length);
  }
  const ByteRange range{options.offset,
                        options.length == 0 ? kWholeLockRange.end : options.offset + options.length};
  const auto check_is_open = [&] { return call.client.PinFile(file).map([](const auto& /*pin*/) {}); };
  const auto check_may_wait = [&] { return options.is_blocking ? check_is_open() : MakeResult(EAGAIN); };
  file.state->may_exclude_others = true;
  FileLocks& locks = call.GetSession().file_locks;
  CO_RETURN_IF_ERROR(co_await locks.SetLock(MakeLockCaller(file), {.lock = {mode, range}}, check_may_wait));
  // A Close during the wait has not seen this lock.
  if (!check_is_open()) co_await locks.CloseDescription(file.state->file_id, file.state->handle_id);
  co_return check_is_open();
}

Task<Result<Attributes>> StatFile(const ClientCall& call, FileHandle file) {
  CO_ASSIGN_OR_RETURN(const auto pin, call.client.PinFile(file));
  co_return co_await GetAttributes(call.GetSession(), file.state->file_id);
}

Task<Result<Attributes>> SetFileAttributes(const ClientCall& call, FileHandle file,
                                           AttributeChanges changes) {
  CO_ASSIGN_OR_RETURN(const auto pin, call.client.PinFile(file));
  if (changes.size && !IsWritable(file)) co_return MakeError(EBADF, "the file is not open for writing");
  Session& session = call.GetSession();
  if (!IsWritable(file)) {
    co_return co_await SetAttributesAndGetTimes(session, call.credentials, file.state->file_id, changes,
                                                MakeLockFence(session, file));
  }
  co_return co_await SetAttributes(session, call.credentials, file.state->file_id, changes,
                                   /*is_open_for_writing=*/true, MakeLockFence(session, file));
}

}  // namespace mendfs::library
