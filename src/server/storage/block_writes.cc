#include "server/storage/block_writes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "server/storage/bytes.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

Result<std::string> ReadSegmentBytes(Volume& volume, SegmentNumber number, uint64_t offset, uint64_t size) {
  AlignedBuffer buffer;
  const std::span<char> bytes = buffer.Allocate(size);
  ASSIGN_OR_RETURN(const size_t read_size, ReadSegmentAroundDamage(volume, number, offset, bytes));
  return std::string(bytes.data(), read_size);
}

// The last batch may extend beyond the nominal size of its segment.
Result<std::string> ReadWholeSegment(Volume& volume, SegmentNumber number) {
  constexpr uint64_t kStepBytes = uint64_t{4} << 20U;
  std::string bytes;
  for (uint64_t offset = 0; bytes.size() == offset; offset += kStepBytes) {
    ASSIGN_OR_RETURN(const std::string part, ReadSegmentBytes(volume, number, offset, kStepBytes));
    bytes += part;
  }
  return bytes;
}

}  // namespace

Result<> WriteBlock(SegmentFile& file, uint64_t offset, std::string_view bytes) {
  AlignedBuffer buffer;
  const std::span<char> block = buffer.Allocate(kBlockBytes);
  std::fill(std::ranges::copy(bytes, block.begin()).out, block.end(), '\0');
  return file.Overwrite(offset, {block.data(), block.size()});
}

Result<> WriteRestoredBlockDurably(Volume& volume, const Superblock& superblock, SegmentNumber number,
                                   const RestoredBlock& block) {
  RETURN_IF_ERROR(volume.OpenSegment(number, superblock.segment_bytes).and_then([&](const auto& file) {
    return WriteBlock(*file, block.offset, block.bytes).and_then([&] { return file->Sync(); });
  }));
  ASSIGN_OR_RETURN(const std::string stored, ReadSegmentBytes(volume, number, block.offset, kBlockBytes));
  if (stored == block.bytes) return {};
  CountBranch("recovery copies a segment with a sector that stays unreadable");
  spdlog::warn("copying log segment {} to a new file, because its block at offset {} stays unreadable",
               number, block.offset);
  ASSIGN_OR_RETURN(std::string bytes, ReadWholeSegment(volume, number));
  bytes.resize(std::max(bytes.size(), block.offset + block.bytes.size()));
  bytes.replace(block.offset, block.bytes.size(), block.bytes);
  Result<> replaced = volume.ReplaceSegment(number, bytes);
  return HasErrorCode(replaced, ENOSPC) ? Result<>() : replaced;
}

}  // namespace mendfs
