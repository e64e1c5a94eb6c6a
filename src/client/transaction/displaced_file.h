// Makes the link count of a file that a rename replaces current for all clients before the rename returns.
// Beside the commit, the rename announces the unlink to the inode's replicas. If all three accept that, it
// returns without waiting, and a reader of the link count finishes the unlink instead. See
// journal/bug-link-count-lags-behind-rename.md.
#pragma once

#include "client/inodes.h"

namespace mendfs {

class DisplacedFile {
 public:
  explicit DisplacedFile(Session& session) : session_(session) {}

  // Precedes each accept on `commit_key` that would displace the file.
  void AnnounceUnlink(const Key& commit_key, FileId file_id);
  // Waits for the removal of receipt.displaced_link unless it is announced, or its set has no quorum. Returns
  // true if that has removed the link. REQUIRES: the receipt has committed.
  Task<bool> ExposeUnlink(const Key& commit_key, const Receipt& receipt);

 private:
  Task<> SendAnnouncement(AnnounceUnlinkRequest request);

  Session& session_;
  FileId file_id_ = 0;
  TimePoint announcement_expiry_ = TimePoint::min();
  TaskScope announcements_;
};

// Like ReadInode, but the links and the change time include every rename over the file that has returned.
Task<Result<InodePointer>> ReadInodeAfterUnlinks(Session& session, FileId file_id);

}  // namespace mendfs
