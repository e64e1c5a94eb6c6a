// stat and access.
#include "client/operations/get_attributes.h"

#include "base/test_hooks.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "client/permissions.h"
#include "client/transaction/displaced_file.h"

namespace mendfs {

Task<Result<Attributes>> GetAttributes(Session& session, FileId file_id) {
  FileId parent_id = 0;
  co_return co_await GetAttributesAndParent(session, file_id, parent_id);
}

Task<Result<Attributes>> GetAttributesAndParent(Session& session, FileId file_id, FileId& parent_id,
                                                std::function<Task<bool>()> needs_times) {
  const bool has_queued_changes = session.settle_queue.Affects(file_id);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadSnapshotAfterUnlinks(session, file_id));
  InodePointer inode(snapshot, snapshot->value.FindInode());
  if (has_queued_changes && !S_ISDIR(inode->mode)) {
    co_await session.settle_queue.Flush(file_id);
    CO_ASSIGN_OR_RETURN(inode, co_await ReadInode(session, file_id));
  }
  parent_id = inode->parent_id;
  Attributes attributes = MakeAttributes(file_id, *inode);
  if (S_ISDIR(inode->mode)) {
    if (NeedsShardRead(session, file_id, *inode)) co_await CompleteSummary(session, file_id);
    if (std::vector<Key> guard_keys = ListUnpublishedShards(session, file_id, *snapshot);
        !guard_keys.empty() && (!needs_times || co_await needs_times())) {
      CountBranch("stat reads unpublished shards");
      co_await ReadAvailableShards(session, file_id, std::move(guard_keys));
    }
    ApplyDirectorySummary(session, *inode, attributes);
  }
  co_return attributes;
}

Task<Result<Attributes>> CheckAccess(Session& session, const Credentials& credentials, FileId file_id,
                                     int access_mask) {
  CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session, file_id));
  CO_RETURN_IF_ERROR(CheckPermission(credentials, *inode, access_mask));
  co_return MakeAttributes(file_id, *inode);
}

}  // namespace mendfs
