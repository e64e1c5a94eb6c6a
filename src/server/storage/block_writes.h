// The overwrites of single blocks of the log during recovery. Both functions block.
#pragma once

#include "server/storage/block_parity.h"
#include "server/storage/superblock.h"

namespace mendfs {

// Pads `bytes` with zeros.
Result<> WriteBlock(SegmentFile& file, uint64_t offset, std::string_view bytes);

// Copies the segment to a new file if the disk does not keep the block. Without space for that, the block
// stays damaged.
Result<> WriteRestoredBlockDurably(Volume& volume, const Superblock& superblock, SegmentNumber number,
                                   const RestoredBlock& block);

}  // namespace mendfs
