#include "server/storage/log_parity.h"

namespace mendfs {
namespace {

// Twice the segments between two checkpoints.
constexpr uint64_t kCoveredSegmentCount = 16;

}  // namespace

LogParity::LogParity(Volume& volume, const Superblock& superblock)
    : volume_(&volume), superblock_(superblock) {
  for (const ParityGroup& group :
       DecodeParityGroups(volume.ReadLogParity().value_or(""), superblock.store_id))
    stored_groups_[{group.file_id, group.offset}] = group;
}

Result<std::optional<RestoredBlock>> LogParity::RestoreBlock(SegmentReader& reader, uint64_t offset) const {
  auto entry = stored_groups_.upper_bound({reader.GetNumber(), offset});
  if (entry == stored_groups_.begin()) return std::nullopt;
  --entry;
  if (entry->second.file_id != reader.GetNumber()) return std::nullopt;
  // Replay starts at the checkpoint, which can be inside a group.
  const bool is_first_group = !group_ && offset < entry->second.offset + entry->second.size;
  if (entry->second.offset != offset && !is_first_group) return std::nullopt;
  offset = entry->second.offset;
  ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadBytes(offset, entry->second.size));
  std::optional<RestoredBlock> block = entry->second.RestoreBlock(bytes);
  if (!block) return std::nullopt;
  // Release 0.2.0 overwrites a discarded batch without replacing the parity.
  const std::string_view header = bytes.substr(block->offset - offset, sizeof(BatchHeader));
  if (!block->bytes.starts_with(header) &&
      ParseBatchHeader(header, superblock_.store_id, reader.GetNumber(), block->offset))
    return std::nullopt;
  return block;
}

void LogParity::AddBatch(const ParityGroup& batch) {
  if (group_ && group_->file_id == batch.file_id && group_->offset + group_->size == batch.offset &&
      group_->size < kParityGroupBytes) {
    group_->AppendGroup(batch);
  } else {
    if (group_) ++group_index_;
    group_ = batch;
  }
  const uint64_t slot_count = kCoveredSegmentCount * (superblock_.segment_bytes / kParityGroupBytes + 1);
  const uint64_t offset = group_index_ % slot_count * kEncodedParityGroupBytes;
  std::string bytes = EncodeParityGroup(*group_, superblock_.store_id);
  if (initial_content_) {
    initial_content_->replace(offset, bytes.size(), bytes);
  } else {
    volume_->UpdateLogParity(offset, std::move(bytes));
  }
}

Result<> LogParity::ReplaceFile() {
  stored_groups_.clear();
  return volume_->ReplaceLogParity(std::exchange(initial_content_, std::nullopt).value_or(""));
}

}  // namespace mendfs
