// Computes the bytes of a damaged fragment from the parity of its batch or of the log. See
// journal/destroyed-copies.md.
#pragma once

#include "server/storage/segment_reader.h"

namespace mendfs {

// Blocks, and writes nothing. The fragment's own checksums verify the result. Fails with EUCLEAN if more is
// damaged than one sector of the batch, or one block of each group that the log's block parity still covers.
Result<BlobBytes> RestoreFragment(Volume& volume, const Superblock& superblock,
                                  const StoredFragment& fragment);

// Blocks. Returns each run of adjacent chunks of the fragment whose checksums are right.
Result<std::vector<BlobBytes>> ReadIntactChunks(Volume& volume, const Superblock& superblock,
                                                const StoredFragment& fragment);

}  // namespace mendfs
