#include "tools/cli/archive/extent_reader.h"

#include <unistd.h>

#include <algorithm>

#include "base/time_conversion.h"

namespace mendfs {

Result<> ExtentReader::FindNextExtent() {
  const int descriptor = source_.GetDescriptor();
  const off_t size = source_.GetStatus().st_size;
  const auto seek = [&](uint64_t offset, int whence) -> Result<uint64_t> {
    const off_t found_offset = lseek(descriptor, static_cast<off_t>(offset), whence);
    if (found_offset < 0 && errno == ENXIO) return size;
    RETURN_IF_ERROR(source_.CheckCall(found_offset));
    return std::min(found_offset, size);
  };
  ASSIGN_OR_RETURN(next_offset_, seek(next_offset_, SEEK_DATA));
  ASSIGN_OR_RETURN(extent_end_, seek(next_offset_, SEEK_HOLE));
  if (extent_end_ <= next_offset_ && !IsAtEnd()) return source_.MakeModifiedError();
  return seek(next_offset_, SEEK_SET).map([](uint64_t /*offset*/) {});
}

Result<Buffer> ExtentReader::ReadChunk() {
  if (next_offset_ == extent_end_) RETURN_IF_ERROR(FindNextExtent());
  const size_t length = std::min<uint64_t>(extent_end_ - next_offset_, kMaxAtomicBytes);
  Result<size_t> size = 0;
  Buffer chunk;
  if (length > 0)
    chunk = Buffer::Create(length, [&](char* output) { size = source_.Read({output, length}); });
  RETURN_IF_ERROR(size);
  chunk_offset_ = std::exchange(next_offset_, next_offset_ + length);

  struct stat status{};
  RETURN_IF_ERROR(source_.CheckCall(fstat(source_.GetDescriptor(), &status)));
  const auto describe_version = [](const struct stat& each) {
    return std::tuple(each.st_size, ConvertToWallTime(each.st_mtim), ConvertToWallTime(each.st_ctim));
  };
  if (*size < length || describe_version(status) != describe_version(source_.GetStatus()))
    return source_.MakeModifiedError();
  return chunk;
}

}  // namespace mendfs
