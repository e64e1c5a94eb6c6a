// An LD_PRELOAD library: fsync and fdatasync fail with EIO while the file $FAIL_SYNCS_WHILE_EXISTS exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

int SyncOrFail(int system_call, int descriptor) {
  const char* trigger_path = std::getenv("FAIL_SYNCS_WHILE_EXISTS");  // NOLINT(concurrency-mt-unsafe)
  if (trigger_path == nullptr || access(trigger_path, F_OK) != 0)
    return static_cast<int>(syscall(system_call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" int fsync(int descriptor) { return SyncOrFail(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return SyncOrFail(SYS_fdatasync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
