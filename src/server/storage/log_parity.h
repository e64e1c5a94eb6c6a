// The block parity of the log that replay needs, in a ring buffer outside the segments.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "server/storage/block_parity.h"
#include "server/storage/segment_reader.h"

namespace mendfs {

// Covers only durable batches, so a restored block is never part of a torn write.
class LogParity {
 public:
  LogParity() = default;
  // Blocks. Loads the stored groups that are intact.
  LogParity(Volume& volume, const Superblock& superblock);

  // Blocks. Returns the block to write if a stored group starts at `offset` and has one damaged block.
  // Before the first AddBatch, the group need only contain `offset`.
  Result<std::optional<RestoredBlock>> RestoreBlock(SegmentReader& reader, uint64_t offset) const;
  // Never blocks. REQUIRES: the batches come in log order, with their segment number as the file id.
  void AddBatch(const ParityGroup& batch);
  // Blocks. Replaces the stored groups with those of the added batches; AddBatch then updates the file.
  // Recovery must call it before it overwrites discarded batches, which an old group could restore.
  Result<> ReplaceFile();

 private:
  Volume* volume_ = nullptr;
  Superblock superblock_;
  std::map<std::pair<SegmentNumber, uint64_t>, ParityGroup> stored_groups_;  // By their start.
  std::optional<ParityGroup> group_;
  uint64_t group_index_ = 0;
  std::optional<std::string> initial_content_{std::in_place};  // Absent after ReplaceFile.
};

}  // namespace mendfs
