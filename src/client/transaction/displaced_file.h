// Makes the link count of a file that a rename replaces, or an unlink removes, current for all clients
// before the call returns. Beside the commit, the call announces the unlink to the inode's replicas. If two
// store that, it returns without waiting, and a reader of the link count finishes the unlink instead. See
// journal/bugs/link-count-lags-behind-rename.md.
#pragma once

#include "client/inodes.h"

namespace mendfs {

class DisplacedFile {
 public:
  explicit DisplacedFile(Session& session) : session_(session), announcement_finished_(session.scheduler) {}

  // Precedes each accept on `commit_key` with which the operation `commit_id` would displace `link`.
  void AnnounceUnlink(const Key& commit_key, OperationId commit_id, const Link& link);
  // Waits for the removal of receipt.displaced_link unless it is announced, and then takes the link out of
  // `receipt`. Fails with EIO. REQUIRES: the receipt has committed.
  Task<Result<>> ExposeUnlink(const Key& commit_key, Receipt& receipt);

 private:
  Task<> SendAnnouncement(AnnounceUnlinkRequest request);

  Session& session_;
  FileId file_id_ = 0;
  OperationId link_id_;
  bool is_announced_ = false;
  TimePoint deadline_;  // A later commit must not rely on the announcement.
  Signal announcement_finished_;
  TaskScope announcements_;
};

// Another client is about to replace the file. Ends this client's write lease and its report of a closed
// file, either of which would make the replicas refuse the announcement.
void PrepareDisplacement(Session& session, FileId file_id);

// Like ReadInode, but the links and the change time include every rename over the file that has returned.
Task<Result<InodePointer>> ReadInodeAfterUnlinks(Session& session, FileId file_id);
Task<Result<SnapshotPointer>> ReadSnapshotAfterUnlinks(Session& session, FileId file_id);
// Whether the inode counts a name that may not have committed. The two functions above omit it unless it has.
bool HasPendingName(const Value& inode_value);

bool HasLink(const Value& inode_value, OperationId link_id);
// Fences the renames that have announced `unlink`, and removes the link if one of them has committed.
Task<Result<>> DecideAnnouncedUnlink(Session& session, const AnnouncedUnlink& unlink);

}  // namespace mendfs
