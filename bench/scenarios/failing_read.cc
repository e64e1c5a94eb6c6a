// An LD_PRELOAD library that makes reads fail with the errno $READ_ERROR_CODE: those that cover the offset
// $UNREADABLE_OFFSET of the file $UNREADABLE_FILE, and each pread while $FAIL_READS_WHILE_EXISTS exists.
// With $FAIL_PARTIAL_WRITES, a write of less than a block at that offset fails too, because the kernel would
// read the block. A truncation that frees the block ends the failures by unlinking $UNREADABLE_FILE.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

namespace {

const char* GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

off_t GetUnreadableOffset() { return std::strtoll(GetVariable("UNREADABLE_OFFSET"), nullptr, 10); }

bool CoversUnreadableOffset(int descriptor, size_t size, off_t offset) {
  const off_t unreadable_offset = GetUnreadableOffset();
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

extern "C" ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  constexpr size_t kBlockBytes = 4096;
  size_t size = 0;
  for (int index = 0; index < part_count; ++index) size += parts[index].iov_len;
  if (*GetVariable("FAIL_PARTIAL_WRITES") == '\0' || size >= kBlockBytes ||
      !CoversUnreadableOffset(descriptor, size, offset))
    return pwritev2(descriptor, parts, part_count, offset, 0);
  errno = EIO;
  return -1;
}

extern "C" int truncate(const char* path, off_t size) noexcept {
  std::error_code error;
  if (std::filesystem::equivalent(path, GetVariable("UNREADABLE_FILE"), error) &&
      size <= GetUnreadableOffset())
    unlink(GetVariable("UNREADABLE_FILE"));
  return static_cast<int>(syscall(SYS_truncate, path, size));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
