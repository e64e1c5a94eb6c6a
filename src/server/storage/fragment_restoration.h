// Computes the bytes of a damaged fragment from the parity of its batch or of the log. See
// journal/destroyed-copies.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "server/storage/segment_reader.h"

namespace mendfs {

// Blocks, and writes nothing. The fragment's own checksums verify the result. Fails with EUCLEAN if more is
// damaged than one sector of the batch, or one block of each group that the log's block parity still covers.
Result<BlobBytes> RestoreFragment(Volume& volume, const Superblock& superblock,
                                  const StoredFragment& fragment);

// Returns each run of adjacent chunks of the fragment in which `read_chunk` finds no damage.
Result<std::vector<BlobBytes>> ReadIntactChunks(
    const StoredFragment& fragment, absl::FunctionRef<Result<BlobBytes>(const StoredFragment&)> read_chunk);

}  // namespace mendfs
