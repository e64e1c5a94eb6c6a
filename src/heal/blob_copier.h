// Copies missing blobs from the peers, in ranges that it locks in the heal domain. Only healers use that
// domain, and they only try its locks: a second healer skips a locked range, and no foreground request ever
// looks at it.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "heal/heal_context.h"

namespace mendfs {

class BlobCopier {
 public:
  explicit BlobCopier(HealContext& context) : context_(context), copy_finished_(context.scheduler) {}

  // Succeeds if the replica then has all the blobs, and fails with ENOENT if both peers lack one of the
  // missing ones. `referrer` is a local version that references them.
  Task<Result<>> CopyMissingBlobs(const Key& key, Version referrer, std::span<const BlobId> blob_ids);
  // On-access heal: a client has asked for the blob. It goes ahead of the background work.
  Task<> CopyRequestedBlob(Key key, BlobId blob_id);
  // The peer's side of a copy.
  Task<ReadBlobsRequest::Reply> HandleRepairRead(const ReadBlobsRequest& request);

 private:
  // Returns false if the blob is present or another healer has locked it.
  bool TryLock(const Key& key, const BlobId& blob_id);
  size_t GetBackgroundByteLimit();
  // Sets `has_lost_blob` if both peers lack one of the blobs.
  Task<> CopyInBackground(const Key& key, Version referrer, std::vector<BlobId> blob_ids,
                          bool& has_lost_blob);
  Task<Result<>> CopyRange(const Key& key, Version referrer, std::span<const BlobId> blob_ids);

  HealContext& context_;
  std::set<std::string> locked_blob_keys_;
  size_t background_bytes_ = 0;
  size_t requested_count_ = 0;
  uint64_t client_request_count_ = 0;
  TimePoint client_request_time_ = TimePoint::min();
  Signal copy_finished_;
};

}  // namespace mendfs
