#include "fuse/caller/caller_locks.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>

#include "fuse/caller/caller_transfers.h"

namespace mendfs::fuse {

std::optional<int64_t> FindLockStartFromEnd(pid_t thread_id) {
  constexpr std::array kLockCommands{F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW};
  const SystemCall call = WaitForSystemCall(thread_id);
  if (call.number != SYS_fcntl || std::ranges::count(kLockCommands, static_cast<int>(call.arguments[1])) == 0)
    return std::nullopt;
  struct flock lock = {};
  const iovec local{&lock, sizeof(lock)};
  const iovec remote{std::bit_cast<void*>(call.arguments[2]), sizeof(lock)};
  int64_t start = 0;
  // A negative length extends the range backwards.
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != sizeof(lock) || lock.l_whence != SEEK_END ||
      __builtin_add_overflow(lock.l_start, std::min<int64_t>(lock.l_len, 0), &start))
    return std::nullopt;
  return start;
}

}  // namespace mendfs::fuse
