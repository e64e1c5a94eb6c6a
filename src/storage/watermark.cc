#include "storage/watermark.h"

#include "base/test_hooks.h"
#include "storage/bytes.h"

namespace mendfs {

Result<> Watermark::Create(Volume& volume, uint64_t store_id) {
  Watermark watermark;
  watermark.store_id_ = store_id;
  watermark.content_.is_log_complete = 1;
  return watermark.Save(volume);
}

Watermark Watermark::Load(Volume& volume, uint64_t store_id) {
  Watermark watermark;
  watermark.store_id_ = store_id;
  const std::string file = volume.ReadWatermark().value_or("");
  const std::string_view bytes = file;
  if (bytes.size() >= sizeof(Content) + sizeof(uint64_t) &&
      FromBytes<uint64_t>(bytes.substr(sizeof(Content))) ==
          ComputeChecksum(bytes.substr(0, sizeof(Content)), store_id)) {
    watermark.content_ = FromBytes<Content>(bytes);
  }
  return watermark;
}

Result<> Watermark::Reopen(Volume& volume, LogPosition last_position, bool has_torn_batch) {
  ASSIGN_OR_RETURN(const uint64_t boot_id, volume.ReadBootId());
  const bool is_boot_valid = content_.boot_id == boot_id || content_.boot_id == kAnyBootId;
  // A file system can lose its cache without a reboot. The log then shows that the watermark is stale.
  const bool matches_log =
      !has_torn_batch && (last_position == content_.position || last_position == content_.position + 1);
  const bool is_log_complete = IsLogComplete() && is_boot_valid && matches_log;
  CountBranch(is_log_complete ? "recovery proves the log complete"
                              : "recovery cannot prove the log complete");
  content_ = {last_position, boot_id, is_log_complete ? 1U : 0U};
  return Save(volume);
}

void Watermark::Advance(LogPosition position) {
  content_.position = position;
  Encode(mapping_);
}

void Watermark::DeclareLogComplete() {
  content_.is_log_complete = 1;
  Encode(mapping_);
}

void Watermark::Finalize() {
  content_.boot_id = kAnyBootId;
  Encode(mapping_);
}

Result<> Watermark::Save(Volume& volume) {
  std::string bytes(kBlockBytes, '\0');
  Encode(bytes);
  ASSIGN_OR_RETURN(mapping_, volume.OpenWatermark(bytes));
  return volume.SyncWatermark();
}

// A process that is killed between the two copies leaves a wrong checksum.
void Watermark::Encode(std::span<char> output) const {
  const uint64_t checksum = ComputeChecksum(AsBytes(content_), store_id_);
  AsBytes(content_).copy(output.data(), sizeof(content_));
  AsBytes(checksum).copy(output.data() + sizeof(content_), sizeof(checksum));
}

}  // namespace mendfs
