// The parity sector of a log batch, which tells one zeroed sector from a torn write by restoring it.
#pragma once

#include <optional>
#include <string>

#include "server/storage/block_parity.h"
#include "server/storage/segment_reader.h"

namespace mendfs {

// Blocks. Returns the header of the batch at `offset`, also if its first sector, and no other, is damaged.
Result<std::optional<BatchHeader>> RestoreBatchHeader(SegmentReader& reader, uint64_t store_id,
                                                      uint64_t offset);

// Blocks. Returns the block to write if the batch at `offset` is intact apart from one sector of zeros, or
// one wrong sector of its header or records. Without parity, it corrects one flipped bit of the header.
Result<std::optional<RestoredBlock>> RestoreDamagedSector(SegmentReader& reader, uint64_t store_id,
                                                          uint64_t offset);

}  // namespace mendfs
