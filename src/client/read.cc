// Reads: the extent map by the register rule, and the bytes from any replica that has them.
#include <algorithm>

#include "client/inodes.h"
#include "client/operations.h"
#include "client/pages.h"
#include "register/blob_fetch.h"

namespace mendfs {
namespace {

// Only a hole reads as zeros. A missing blob is an error.
Task<Result<Buffer>> ReadRange(Session& session, const Key& key, const ExtentMap& map, ByteRange range) {
  CO_ASSIGN_OR_RETURN(const Extents extents, co_await LoadExtents(session, key, map, range));
  std::vector<BlobRange> blob_ranges;
  for (const Extent& extent : extents) {
    blob_ranges.push_back({extent.blob.value_or(BlobId{}), extent.blob_offset,
                           static_cast<uint32_t>(extent.range.end - extent.range.begin)});
  }
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> blobs,
                      co_await FetchBlobs(session.cluster.GetSetOfKey(key), key, blob_ranges));
  const size_t size = range.end - range.begin;
  if (blobs.size() == 1 && blobs[0].GetSize() == size) co_return blobs[0];
  co_return Buffer::Create(size, [&](char* output) {
    char* position = output;
    for (size_t index = 0; index < extents.size(); ++index) {
      char* extent_begin = output + (extents[index].range.begin - range.begin);
      std::fill(position, extent_begin, 0);
      position = std::ranges::copy(blobs[index].GetView(), extent_begin).out;
    }
    std::fill(position, output + size, 0);
  });
}

}  // namespace

Task<Result<Buffer>> Read(Session& session, FileId file_id, uint64_t offset, uint32_t length,
                          LockFence fence) {
  MENDFS_CHECK(length <= kMaxAtomicBytes);
  const Key key = MakeInodeKey(file_id);
  Buffer bytes;
  CO_RETURN_IF_ERROR(co_await ReadContent(session, file_id, fence, [&](const Inode& inode) -> Task<Result<>> {
    if (offset >= inode.size || length == 0) co_return {};
    const ByteRange range{offset, std::min(offset + length, inode.size)};
    CO_ASSIGN_OR_RETURN(bytes, co_await ReadRange(session, key, inode.extent_map, range));
    co_return {};
  }));
  co_return bytes;
}

Task<Result<std::string>> ReadSymlink(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
  if (!S_ISLNK(inode->mode)) co_return MakeError(EINVAL, "the file is not a symbolic link");
  co_return inode->symlink_target;
}

}  // namespace mendfs
