// Reads: the extent map by the register rule, and the bytes from any replica that has them.
#include <algorithm>

#include "client/inodes.h"
#include "client/operations.h"
#include "client/pages.h"
#include "register/blob_fetch.h"
#include "rpc/retry.h"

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

Task<Result<Buffer>> Read(Session& session, FileId file_id, uint64_t offset, uint32_t length) {
  MENDFS_CHECK(length <= kMaxAtomicBytes);
  const Key key = MakeInodeKey(file_id);
  Retry retry(session.cluster, session.cluster.timing.quorum_timeout);
  std::string failed_map;
  while (true) {
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
    CO_RETURN_IF_ERROR(CheckRegularFile(*inode));
    if (offset >= inode->size || length == 0) co_return Buffer();
    Result<Buffer> bytes =
        co_await ReadRange(session, key, inode->extent_map, {offset, std::min(offset + length, inode->size)});
    if (bytes) co_return bytes;
    // A blob is also missing once a newer map has replaced it, so it is lost only if the map stays the same.
    const std::string map = Encode(inode->extent_map);
    const bool is_same_map = std::exchange(failed_map, map) == map;
    if ((is_same_map && bytes.error().code != EAGAIN) || !co_await retry.BackOff()) {
      co_return MakeError(EIO, "cannot read offset {}: {}", offset, bytes.error().message);
    }
  }
}

Task<Result<std::string>> ReadSymlink(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
  if (!S_ISLNK(inode->mode)) co_return MakeError(EINVAL, "the file is not a symbolic link");
  co_return inode->symlink_target;
}

}  // namespace mendfs
