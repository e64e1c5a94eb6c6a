// The receiver's side of one window of a BlobStream: it selects the listed blobs that the replica needs,
// stores them, and ends the audits of the files that they complete.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "server/heal/blobs/blob_copier.h"
#include "server/heal/blobs/copied_page_cache.h"

namespace mendfs {

// Takes an inode key.
using InodeFilter = std::function<bool(const Key& key)>;

class WindowInstaller {
 public:
  WindowInstaller(Replica& replica, BlobCopier& copier, CopiedPageCache& pages)
      : replica_(replica), copier_(copier), pages_(pages) {}

  // Returns the indexes of the blobs that extend what the replica has, and that a file in the audit table may
  // reference. Is called once, first. `blobs` must be valid, and outlive the installer.
  Task<std::vector<uint32_t>> SelectBlobs(std::span<const ListedBlob> blobs, const InodeFilter& filter);
  // The bytes that it has left out only because the replica lacks earlier bytes of their blobs.
  uint64_t GetDetachedBytes() const { return detached_bytes_; }
  // Returns the stored bytes. REQUIRES: the blobs were selected, and the caller has locked them.
  Task<uint64_t> StoreBlobs(std::span<const uint32_t> indexes, std::vector<BlobBytes> blobs);
  // Returns the files that are probably complete now, but need an audit to confirm it or to free garbage.
  Task<std::vector<Key>> FinishFiles();

 private:
  struct File {
    Key key;
    Version version;  // Has no record if the file needs no blob.
    bool has_pages = false;
    std::vector<BlobId> sorted_ids;  // The pages, or without any, all referenced blobs.
    BlobId newest_id;                // It usually arrives last.
    size_t completed_count = 0;
    bool has_stored_newest = false;
  };

  void LoadFile(File& file);
  // Returns how many bytes of the blob the file may reference.
  static uint32_t GetReferencedSize(const File& file, const BlobId& id);

  Replica& replica_;
  BlobCopier& copier_;
  CopiedPageCache& pages_;
  std::span<const ListedBlob> blobs_;
  uint64_t detached_bytes_ = 0;
  std::vector<File> files_;
  std::vector<uint32_t> file_indexes_;  // By blob index.
  RowPins pins_;
};

}  // namespace mendfs
