// An LD_PRELOAD library that makes reads fail with the errno $READ_ERROR_CODE: those that cover the offset
// $UNREADABLE_OFFSET of the file $UNREADABLE_FILE, and each pread while $FAIL_READS_WHILE_EXISTS exists.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

const char* GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

bool CoversUnreadableOffset(int descriptor, size_t size, off_t offset) {
  const off_t unreadable_offset = std::strtoll(GetVariable("UNREADABLE_OFFSET"), nullptr, 10);
  struct stat file{};
  struct stat unreadable_file{};
  return offset <= unreadable_offset && unreadable_offset < offset + static_cast<off_t>(size) &&
         fstat(descriptor, &file) == 0 && stat(GetVariable("UNREADABLE_FILE"), &unreadable_file) == 0 &&
         file.st_dev == unreadable_file.st_dev && file.st_ino == unreadable_file.st_ino;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (access(GetVariable("FAIL_READS_WHILE_EXISTS"), F_OK) != 0 &&
      !CoversUnreadableOffset(descriptor, size, offset))
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
  errno = static_cast<int>(std::strtol(GetVariable("READ_ERROR_CODE"), nullptr, 10));
  return -1;
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread(descriptor, buffer, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
