// Finds the blobs in a segment of a store whose superblock and index may be unusable.
#pragma once

#include <string_view>
#include <vector>

#include "server/storage/segment_reader.h"

namespace mendfs {

// Lists the blobs of the batch at `offset`, and advances that to the next batch. Without the store id it
// cannot verify the batch, so any entry may be wrong.
std::vector<StoredFragment> ListUnverifiedFragments(std::string_view segment, uint64_t& offset);
// Returns the ranges of the fragment for which the checksums prove that `segment` holds the bytes of this key
// at this location.
std::vector<BlobBytes> ExtractIntactRanges(std::string_view segment, const StoredFragment& fragment);

}  // namespace mendfs
