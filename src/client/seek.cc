// SEEK_DATA and SEEK_HOLE, from the extent map alone.
#include <algorithm>

#include "client/operations.h"
#include "client/pages.h"

namespace mendfs {
namespace {

// Returns the size of the file if there is no such offset. Loads one page at a time.
Task<Result<uint64_t>> FindOffset(Session& session, Key key, const Inode& inode, uint64_t offset,
                                  SeekTarget target) {
  const ExtentMap& map = inode.extent_map;
  while (offset < inode.size) {
    const ByteRange range{offset, std::min(map.GetPageRange(map.FindPage(offset)).end, inode.size)};
    CO_ASSIGN_OR_RETURN(const Extents extents, co_await LoadExtents(session, key, map, range));
    if (target == SeekTarget::kData) {
      if (!extents.empty()) co_return extents.front().range.begin;
    } else {
      for (const Extent& extent : extents) {
        if (extent.range.begin == offset) offset = extent.range.end;
      }
      if (offset < range.end) co_return offset;
    }
    offset = range.end;
  }
  co_return inode.size;
}

}  // namespace

Task<Result<uint64_t>> Seek(Session& session, FileId file_id, uint64_t offset, SeekTarget target) {
  uint64_t size = 0;
  uint64_t found_offset = 0;
  CO_RETURN_IF_ERROR(
      co_await ReadContent(session, file_id, {}, [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
        const Inode& inode = *snapshot->value.FindInode();
        size = inode.size;
        CO_ASSIGN_OR_RETURN(found_offset,
                            co_await FindOffset(session, MakeInodeKey(file_id), inode, offset, target));
        co_return {};
      }));
  if (offset >= size || (target == SeekTarget::kData && found_offset == size)) co_return MakeError(ENXIO);
  co_return found_offset;
}

}  // namespace mendfs
