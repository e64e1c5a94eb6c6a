// Reads: the extent map by the register rule, and the bytes from any replica that has them.
#include "client/data/pages.h"
#include "client/inodes.h"
#include "client/operations.h"

namespace mendfs {

Task<Result<Buffer>> Read(Session& session, FileId file_id, uint64_t offset, uint32_t length, LockFence fence,
                          ContentVersion* read_version) {
  MENDFS_CHECK(length <= kMaxAtomicBytes);
  Buffer bytes;
  CO_RETURN_IF_ERROR(
      co_await ReadContent(session, file_id, fence, [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
        if (read_version != nullptr) *read_version = GetWriteVersion(*snapshot->value.FindInode());
        CO_ASSIGN_OR_RETURN(bytes,
                            co_await session.read_cache.Read(file_id, snapshot, {offset, offset + length}));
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
