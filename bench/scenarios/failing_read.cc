// An LD_PRELOAD library that makes reads fail with the errno $READ_ERROR_CODE: those that cover the offset
// $UNREADABLE_OFFSET of the file $UNREADABLE_FILE, and each pread while $FAIL_READS_WHILE_EXISTS exists.
// With $FAIL_PARTIAL_WRITES, a write of less than a block at that offset fails too, because the kernel would
// read the block. A truncation that frees the block ends the failures by unlinking $UNREADABLE_FILE.
// With $CACHED_FOLIO_BYTES, reads fail in that aligned range around the offset until POSIX_FADV_DONTNEED.
// With $CACHE_WRITES, they succeed after a write at the offset until POSIX_FADV_DONTNEED.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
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

std::atomic<bool> is_folio_dropped = false;
std::atomic<bool> is_write_cached = false;

bool OverlapsUnreadableFolio(int descriptor, size_t size, off_t offset) {
  const off_t folio_bytes = std::strtoll(GetVariable("CACHED_FOLIO_BYTES"), nullptr, 10);
  if (folio_bytes == 0 || is_folio_dropped || (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0) return false;
  const off_t begin = offset / folio_bytes * folio_bytes;
  const off_t end = (offset + static_cast<off_t>(size) + folio_bytes - 1) / folio_bytes * folio_bytes;
  return CoversUnreadableOffset(descriptor, end - begin, begin);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (access(GetVariable("FAIL_READS_WHILE_EXISTS"), F_OK) != 0 &&
      (is_write_cached || !CoversUnreadableOffset(descriptor, size, offset)) &&
      !OverlapsUnreadableFolio(descriptor, size, offset))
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
  if (*GetVariable("CACHE_WRITES") != '\0' && CoversUnreadableOffset(descriptor, size, offset))
    is_write_cached = true;
  if (*GetVariable("FAIL_PARTIAL_WRITES") == '\0' || size >= kBlockBytes ||
      !CoversUnreadableOffset(descriptor, size, offset))
    return pwritev2(descriptor, parts, part_count, offset, 0);
  errno = EIO;
  return -1;
}

extern "C" int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) noexcept {
  if (advice == POSIX_FADV_DONTNEED && CoversUnreadableOffset(descriptor, 1, GetUnreadableOffset())) {
    is_folio_dropped = true;
    is_write_cached = false;
  }
  return syscall(SYS_fadvise64, descriptor, offset, size, advice) == 0 ? 0 : errno;
}

extern "C" int truncate(const char* path, off_t size) noexcept {
  std::error_code error;
  if (std::filesystem::equivalent(path, GetVariable("UNREADABLE_FILE"), error) &&
      size <= GetUnreadableOffset())
    unlink(GetVariable("UNREADABLE_FILE"));
  return static_cast<int>(syscall(SYS_truncate, path, size));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
