#include "server/disk/file_allocation.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "server/disk/file.h"
#include "server/storage/bytes.h"

namespace mendfs {
namespace {

constexpr uint64_t kZeroWriteBytes = uint64_t{1} << 20U;

}  // namespace

Result<uint64_t> AllocateFile(const std::filesystem::path& path, uint64_t size, bool may_create) {
  const Result<File> file = File::Open(path, O_WRONLY | (may_create ? O_CREAT : 0));
  if (HasErrorCode(file, may_create ? ENOSPC : ENOENT)) return 0;
  if (!file) return tl::unexpected(file.error());
  if (size > 0) {
    const Result<> result = file->Allocate(0, size);
    if (!HasErrorCode(result, ENOSPC)) RETURN_IF_ERROR(result);
  }
  struct stat status{};
  if (fstat(file->GetDescriptor(), &status) < 0) return MakeFileError("stat", path, errno);
  // The count includes the few blocks of the extent tree.
  return std::min<uint64_t>(status.st_blocks * S_BLKSIZE, status.st_size);
}

Result<> TruncateFile(const std::filesystem::path& path, uint64_t size) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY));
  if (ftruncate(file.GetDescriptor(), size) < 0) return MakeFileError("truncate", path, errno);
  // ext4 reuses the blocks only after the commit of its journal.
  return file.Sync();
}

// FALLOC_FL_ZERO_RANGE would be faster, but XFS frees the blocks and allocates others.
Result<> RecycleFile(const std::filesystem::path& path, uint64_t size,
                     const std::filesystem::path& new_path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_DIRECT));
  if (ftruncate(file.GetDescriptor(), size) < 0) return MakeFileError("truncate", path, errno);
  AlignedBuffer buffer;
  const std::span<char> zeros = buffer.Allocate(kZeroWriteBytes);
  std::ranges::fill(zeros, '\0');
  for (uint64_t offset = 0; offset < size; offset += kZeroWriteBytes)
    RETURN_IF_ERROR(file.Write(offset, {zeros.data(), std::min(kZeroWriteBytes, size - offset)}));
  RETURN_IF_ERROR(file.Sync());
  // The log may have created the file meanwhile, and may be writing it.
  if (renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) < 0)
    return MakeFileError("rename", path, errno);
  return SyncDirectory(new_path.parent_path());
}

}  // namespace mendfs
