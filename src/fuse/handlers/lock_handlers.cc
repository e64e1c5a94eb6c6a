#include "fuse/handlers/lock_handlers.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <fstream>
#include <functional>

#include "client/inodes.h"
#include "fuse/caller/caller_fences.h"
#include "fuse/conversions.h"
#include "fuse/page_cache/lmdb_locks.h"
#include "fuse/page_cache/mapped_writes.h"
#include "fuse/page_cache/node_updates.h"
#include "fuse/page_cache/page_reads.h"
#include "fuse/page_cache/writeback.h"

namespace mendfs::fuse {
namespace {

LockCaller MakeCaller(const Request& request, fuse_ino_t node_id, const fuse_file_info& info) {
  return {.file_id = request.GetFileId(node_id), .description_id = info.fh, .owner_id = info.lock_owner};
}

LockMode SelectMode(bool is_shared, bool is_exclusive) {
  if (is_exclusive) return LockMode::kExclusive;
  return is_shared ? LockMode::kShared : LockMode::kUnlocked;
}

// The kernel has validated the range and made it absolute. A length of 0 covers all later offsets.
FileLockRequest ConvertToRequest(const struct flock& lock) {
  const auto begin = static_cast<uint64_t>(lock.l_start);
  return {.family = LockFamily::kFcntl,
          .lock = {SelectMode(lock.l_type == F_RDLCK, lock.l_type == F_WRLCK),
                   {begin, lock.l_len == 0 ? kWholeLockRange.end : begin + lock.l_len}},
          .process_id = static_cast<uint32_t>(lock.l_pid)};
}

// The kernel has converted a range that is relative to SEEK_END with its cached size.
Task<Result<FileLockRequest>> ResolveLockRequest(Request& request, NodeId node_id, struct flock lock) {
  CO_ASSIGN_OR_RETURN(const std::optional<int64_t> start_from_end,
                      co_await request.adapter.call_inspector.ReadLockStartFromEnd(request.GetThreadId()));
  if (!start_from_end) co_return ConvertToRequest(lock);
  CO_RETURN_IF_ERROR(co_await request.FlushBufferedWrites(node_id, "lock"));
  CO_ASSIGN_OR_RETURN(const InodePointer inode,
                      co_await ReadInode(request.session, request.GetFileId(node_id)));
  if (__builtin_add_overflow(inode->size, *start_from_end, &lock.l_start) ||
      (lock.l_start > 0 && lock.l_len - 1 > INT64_MAX - lock.l_start))
    co_return MakeError(EOVERFLOW);
  if (lock.l_start < 0) co_return MakeError(EINVAL);
  co_return ConvertToRequest(lock);
}

// A program that has locked a file relies on the kernel's size, for example for the offset after an append.
Task<Result<>> UpdateLockedNode(Request& request, NodeId node_id) {
  CO_RETURN_IF_ERROR(co_await UpdateNode(request, node_id, ReplyUse::kCachedSize));
  co_return {};
}

struct flock ConvertToFlock(const std::optional<LockConflict>& conflict) {
  if (!conflict) return {.l_type = F_UNLCK};
  const auto [begin, end] = conflict->lock.range;
  return {.l_type = static_cast<int16_t>(conflict->lock.mode == LockMode::kShared ? F_RDLCK : F_WRLCK),
          .l_start = static_cast<off_t>(begin),
          .l_len = static_cast<off_t>(end == kWholeLockRange.end ? 0 : end - begin),
          .l_pid = static_cast<pid_t>(conflict->process_id)};
}

// F_SETLKW and F_OFD_SETLKW send the same request, so only the blocked thread's system call tells them apart.
// Returns false if the thread is not asleep yet, or if the mount may not inspect it.
bool IsBlockedInPosixLock(pid_t thread_id) {
  int64_t call_number = 0;
  uint64_t descriptor = 0;
  uint64_t command = 0;
  std::ifstream(fmt::format("/proc/{}/syscall", thread_id)) >> call_number >> std::hex >> descriptor >>
      command;
  return call_number == SYS_fcntl && static_cast<int>(command) == F_SETLKW;
}

Task<> ReleaseOwner(FileLocks& locks, LockCaller caller, FileLockRequest lock) {
  std::ignore = co_await locks.SetLock(caller, lock, [] { return Result<>(); });
}

Task<Result<>> SetLockAndReply(Request& request, NodeId node_id, FileInfo info, FileLockRequest lock,
                               bool is_blocking) {
  const LockCaller caller = MakeCaller(request, node_id, *info);
  const auto check_may_wait = [&]() -> Result<> {
    if (!is_blocking) return MakeError(EAGAIN);
    if (request.adapter.is_stopping) return MakeError(ENOTCONN);
    return MakeResult(fuse_req_interrupted(request.handle) != 0 ? EINTR : 0);
  };
  std::function<bool()> is_owned_by_process;
  if (is_blocking && lock.family == LockFamily::kFcntl)
    is_owned_by_process = std::bind_front(IsBlockedInPosixLock, request.GetThreadId());
  const LockMode mode = lock.lock.mode;
  FileLocks& locks = request.session.file_locks;
  Result<> saved;
  if (request.adapter.write_buffer.HasWrites(caller.file_id))
    saved = co_await request.FlushBufferedWrites(node_id, IsCompleteUnlock(lock.lock) ? "flush" : "lock");
  if (saved && mode != LockMode::kExclusive)
    saved = ConvertSaveResult(co_await PrepareUnlock(request.adapter, node_id, lock.lock.range));
  if (!saved && IsCompleteUnlock(lock.lock))
    co_await ReleaseLocks(request.adapter, node_id, ReleaseOwner(locks, caller, lock));
  CO_RETURN_IF_ERROR(saved);
  // After a failed writeback the mapping differs from the file, so no lock may suggest that it is shared.
  const Result<> writeback_result = GetWritebackResult(request.GetNode(node_id));
  if (mode != LockMode::kUnlocked) {
    CO_RETURN_IF_ERROR(writeback_result);
    CO_RETURN_IF_ERROR(co_await WaitForDeferredReleases(request.adapter, node_id));
    CO_RETURN_IF_ERROR(co_await CheckGuardsOfNewLock(request, caller.file_id, info));
  }
  std::vector<RangeLock> previous_ranges = locks.ListRanges(caller, lock.family);
  CO_RETURN_IF_ERROR(co_await PrepareLmdbLock(request.adapter, node_id, lock, previous_ranges));
  Result<> result = co_await locks.SetLock(caller, lock, check_may_wait, is_owned_by_process);
  // A request that has evicted a mapping lock fails once, and LMDB would then not initialize its table.
  if (HasErrorCode(result, EAGAIN) && MayLockLmdbTable(request.GetNode(node_id), lock) &&
      !HasMappingLock(request.adapter, node_id))
    result = co_await locks.SetLock(caller, lock, check_may_wait, is_owned_by_process);
  CO_RETURN_IF_ERROR(result);
  if (mode == LockMode::kUnlocked) {
    co_await FinishUnlock(request.adapter, node_id);
  } else {
    // SQLite never waits for that lock, and a blocking request must not fail with EAGAIN.
    Result<> updated;
    if (!is_blocking) updated = co_await LockWalIndex(request.adapter, node_id, lock);
    if (updated) updated = co_await JoinLmdbTable(request.adapter, node_id, lock, previous_ranges);
    if (updated) updated = co_await UpdateLockedNode(request, node_id);
    if (updated) updated = co_await DropPagesOfEvictedHolders(request.adapter, caller.file_id);
    if (!updated) co_await locks.RevertLock(caller, lock, std::move(previous_ranges));
    // EINTR would promise that nothing has changed, but a downgrade is not reverted.
    if (HasErrorCode(updated, EROFS)) updated.error().code = EIO;
    CO_RETURN_IF_ERROR(updated);
  }
  co_return request.ReplyEmpty(writeback_result);
}

Task<Result<>> HandleGetlk(Request& request, fuse_ino_t node_id, FileInfo info, struct flock lock) {
  CO_ASSIGN_OR_RETURN(const FileLockRequest lock_request,
                      co_await ResolveLockRequest(request, node_id, lock));
  CO_ASSIGN_OR_RETURN(
      const std::optional<LockConflict> conflict,
      co_await request.session.file_locks.FindConflict(MakeCaller(request, node_id, *info), lock_request));
  const struct flock reply = ConvertToFlock(conflict);
  fuse_reply_lock(request.handle, &reply);
  co_return {};
}

Task<Result<>> HandleSetlk(Request& request, fuse_ino_t node_id, FileInfo info, struct flock lock,
                           int is_blocking) {
  CO_ASSIGN_OR_RETURN(const FileLockRequest lock_request,
                      co_await ResolveLockRequest(request, node_id, lock));
  co_return co_await SetLockAndReply(request, node_id, info, lock_request, is_blocking != 0);
}

Task<Result<>> HandleFlock(Request& request, fuse_ino_t node_id, FileInfo info, int operation) {
  const auto has_flag = [operation](unsigned flag) { return (static_cast<unsigned>(operation) & flag) != 0; };
  const FileLockRequest lock{.family = LockFamily::kFlock,
                             .lock = {SelectMode(has_flag(LOCK_SH), has_flag(LOCK_EX))}};
  return SetLockAndReply(request, node_id, info, lock, !has_flag(LOCK_NB));
}

Task<Result<>> HandleFlush(Request& request, fuse_ino_t node_id, FileInfo info) {
  const LockCaller caller = MakeCaller(request, node_id, *info);
  const OpenFile& file = request.adapter.open_files.Get(info->fh);
  // The kernel does not repeat this request, so no error may skip the release.
  Result<> saved = co_await request.FlushBufferedWrites(caller.file_id, "flush");
  if (saved && file.writers != nullptr) saved = co_await WaitForSavedPages(request.adapter, node_id);
  co_await ReleaseLocks(request.adapter, node_id, request.session.file_locks.CloseDescriptor(caller));
  co_await FinishUnlock(request.adapter, node_id);
  CO_RETURN_IF_ERROR(ConvertSaveResult(saved));
  co_return request.ReplyEmpty(ConvertSaveResult(file.GetWriteResult()));
}

}  // namespace

void AddLockHandlers(fuse_lowlevel_ops& operations) {
  // kRead reports a missing quorum as EIO. EROFS is not an error of fcntl or flock.
  operations.getlk = DispatchRequest<HandleGetlk, RequestKind::kRead>;
  operations.setlk = DispatchRequest<HandleSetlk, RequestKind::kRead>;
  operations.flock = DispatchRequest<HandleFlock, RequestKind::kRead>;
  operations.flush = DispatchRequest<HandleFlush, RequestKind::kWrite>;
}

}  // namespace mendfs::fuse
