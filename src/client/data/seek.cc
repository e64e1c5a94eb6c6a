// SEEK_DATA and SEEK_HOLE, from the extent map alone.
#include <algorithm>

#include "client/data/pages.h"
#include "client/operations.h"

namespace mendfs {
namespace {

// A block is a hole only if it has no data. Programs rely on aligned regions: GNU tar otherwise writes a
// malformed archive.
constexpr uint64_t kBlockBytes = 4096;

uint64_t RoundDownToBlock(uint64_t offset) { return offset / kBlockBytes * kBlockBytes; }

// Returns the start of the first such block from `block_offset` on, or at least the size of the file if there
// is none. Loads one page at a time.
Task<Result<uint64_t>> FindBlock(Session& session, Key key, const Inode& inode, uint64_t block_offset,
                                 SeekTarget target) {
  const ExtentMap& map = inode.extent_map;
  for (uint64_t offset = block_offset; offset < inode.size;) {
    const ByteRange range{offset, std::min(map.GetPageRange(map.FindPage(offset)).end, inode.size)};
    CO_ASSIGN_OR_RETURN(const Extents extents, co_await LoadExtents(session, key, map, range));
    for (const Extent& extent : extents) {
      if (target == SeekTarget::kData) co_return RoundDownToBlock(extent.range.begin);
      if (extent.range.begin >= block_offset + kBlockBytes) co_return block_offset;
      block_offset = RoundDownToBlock(extent.range.end + kBlockBytes - 1);
    }
    if (target == SeekTarget::kHole && range.end >= block_offset + kBlockBytes) break;
    offset = range.end;
  }
  co_return target == SeekTarget::kHole ? block_offset : inode.size;
}

}  // namespace

Task<Result<uint64_t>> Seek(Session& session, FileId file_id, uint64_t offset, SeekTarget target) {
  uint64_t size = 0;
  uint64_t found_offset = 0;
  CO_RETURN_IF_ERROR(
      co_await ReadContent(session, file_id, {}, [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
        const Inode& inode = *snapshot->value.FindInode();
        size = inode.size;
        CO_ASSIGN_OR_RETURN(found_offset, co_await FindBlock(session, MakeInodeKey(file_id), inode,
                                                             RoundDownToBlock(offset), target));
        co_return {};
      }));
  if (offset >= size || (target == SeekTarget::kData && found_offset == size)) co_return MakeError(ENXIO);
  co_return std::clamp(found_offset, offset, size);
}

}  // namespace mendfs
