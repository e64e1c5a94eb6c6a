// The superblock: the format version, the store's constants and the identity that exposes a copy.
#pragma once

#include <cstdint>

#include "server/storage/disk.h"

namespace mendfs {

inline constexpr uint64_t kDiskFormatVersion = 3;

struct Superblock {
  uint64_t store_id = 0;  // Random. Seeds the checksums of batches.
  uint64_t segment_bytes = 0;
};

// Blocks. Fails with ENOENT if it is missing, EUCLEAN if it is corrupt, ENOTSUP if it has a later format
// version, and ESTALE if it is a copy, unless `adopts_copy`. Corrects one flipped bit, and other damage
// from the backup. Keeps an earlier format version.
Result<Superblock> LoadSuperblock(Volume& volume, bool adopts_copy);
// The same for a store that is only inspected: it accepts a copy, and does not adopt it.
Result<Superblock> InspectSuperblock(Volume& volume);
// Returns 0 if the superblock is unreadable.
uint64_t ReadDiskFormatVersion(Volume& volume);
// A log of disk format 1 has no kCheckRowCount, so its replay would not detect a lost ingestion.
inline bool MayTruncateManifest(Volume& volume) { return ReadDiskFormatVersion(volume) >= 2; }
// The releases of an earlier format than `version` then refuse the store.
Result<> SaveSuperblock(Volume& volume, const Superblock& superblock, uint64_t version = kDiskFormatVersion);

}  // namespace mendfs
