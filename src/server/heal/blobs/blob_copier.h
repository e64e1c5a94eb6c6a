// Copies missing blobs from the peers by key, and holds the locks of the heal domain. Only healers use that
// domain, and they only try its locks: a second healer skips a locked range, and no foreground request ever
// looks at it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

class BlobCopier;

// Locks missing blobs in the heal domain until it is destroyed.
class HealLock {
 public:
  explicit HealLock(BlobCopier& copier) : copier_(copier) {}
  HealLock(HealLock&& other) noexcept
      : copier_(other.copier_), blob_keys_(std::exchange(other.blob_keys_, {})) {}
  ~HealLock();

  // Returns false if the prefix is present or another healer has locked its blob.
  bool TryAdd(const BlobPrefix& prefix);

 private:
  BlobCopier& copier_;
  std::vector<std::string> blob_keys_;
};

std::vector<std::string> MakeBlobKeys(const Key& key, std::span<const BlobId> blob_ids);
// Returns the stored size if the rest of `prefix` can be appended there, and otherwise 0.
uint32_t GetCopyOffset(Store& store, const BlobPrefix& prefix);

class BlobCopier {
 public:
  explicit BlobCopier(HealContext& context) : context_(context) {}

  // Fails with ENOENT if both peers lack one of the missing blobs. It may also skip some without an error.
  // `referrer` is a local version that references them. REQUIRES: the caller has pinned the rows of the
  // blobs, and those for a change of `key`.
  Task<Result<>> CopyMissingBlobs(const Key& key, Version referrer, std::span<const BlobId> blob_ids);
  // On-access heal: a client has asked for the blob. It goes ahead of the background work.
  Task<> CopyRequestedBlob(Key key, BlobId blob_id);

  // Must precede the storing of copied blobs, without a suspension. Returns false if the file is deleted.
  // Unless its version is still `referrer`, a later audit frees those that it does not reference.
  bool AdmitBlobs(const Key& key, Version referrer);

  bool IsLocked(const std::string& blob_key) const { return locked_blob_keys_.contains(blob_key); }

  // Runs `copy`, while the callers of WaitForPriorityCopies wait.
  Task<> RunWithPriority(Task<> copy);
  Task<> WaitForPriorityCopies();

 private:
  friend class HealLock;

  Task<Result<>> CopyInBackground(const Key& key, Version referrer, std::vector<BlobId> blob_ids,
                                  HealLock lock);
  Task<Result<>> CopyRange(const Key& key, Version referrer, std::span<const BlobId> blob_ids);
  // Copies whatever parts of the growable blobs the peers have, for blobs that none of them has whole.
  Task<> CopyAvailableRanges(const Key& key, Version referrer, std::vector<BlobId> blob_ids);

  HealContext& context_;
  absl::flat_hash_set<std::string> locked_blob_keys_;
  size_t background_bytes_ = 0;
  size_t requested_count_ = 0;
  size_t priority_count_ = 0;
  Signal copy_finished_{context_.scheduler};
  Signal priority_ended_{context_.scheduler};
};

}  // namespace mendfs
