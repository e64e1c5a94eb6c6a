// The parity of consecutive blocks of a file, which restores any one of them. See
// journal/bugs/damaged-block-stops-set.md.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/disk.h"

namespace mendfs {

// A group ends once it covers this many bytes.
inline constexpr uint64_t kParityGroupBytes = uint64_t{1} << 20U;

// The passes over this many bytes find them in the processor's first cache.
inline constexpr size_t kParityStepBytes = 4 * kBlockBytes;

struct RestoredBlock {
  uint64_t offset = 0;  // In the file.
  std::string bytes;
};

struct ParityGroup {
  uint64_t file_id = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum_sum = 0;  // Of the blocks, each seeded with its offset.
  std::array<char, kBlockBytes> parity{};

  // Only the last block of a file may be short.
  static ParityGroup Compute(uint64_t file_id, uint64_t offset, std::string_view bytes);
  // Extends the group by the bytes that follow it.
  void AppendBlocks(std::string_view bytes);
  // REQUIRES: `next` starts at the end of this group.
  void AppendGroup(const ParityGroup& next);
  // Returns nothing unless `bytes` differs from the original content of the group in exactly one block.
  std::optional<RestoredBlock> RestoreBlock(std::string_view bytes) const;
};

inline constexpr size_t kEncodedParityGroupBytes = sizeof(ParityGroup) + sizeof(uint64_t);

std::string EncodeParityGroup(const ParityGroup& group, uint64_t seed);
// Skips the groups that are damaged or have another seed.
std::vector<ParityGroup> DecodeParityGroups(std::string_view bytes, uint64_t seed);

}  // namespace mendfs
