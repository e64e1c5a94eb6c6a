#include "server/storage/watermark.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "server/storage/bytes.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

// The file has two of these: the content and, from disk format 2 on, the file's identity.
template <typename T>
struct Section {
  Section() = default;
  Section(const T& value, uint64_t store_id)
      : value(value), checksum(ComputeChecksum(AsBytes(value), store_id)) {}

  T value;
  uint64_t checksum = 0;
};

// Removes a section from the start of `bytes`. Returns nothing if it is missing or damaged.
template <typename T>
std::optional<T> TakeSection(std::string_view& bytes, uint64_t store_id) {
  if (bytes.size() < sizeof(Section<T>)) return std::nullopt;
  const auto section = FromBytes<Section<T>>(bytes);
  bytes.remove_prefix(sizeof(section));
  if (section.checksum != Section(section.value, store_id).checksum) return std::nullopt;
  return section.value;
}

tl::unexpected<Error> MakeRollbackError() {
  return MakeError(ESTALE, "the store has been rolled back: its log lacks batches that were durable");
}

}  // namespace

Result<> Watermark::Create(Volume& volume, uint64_t store_id) {
  Watermark watermark(volume, store_id);
  watermark.content_.log_state = LogState::kComplete;
  return watermark.Save();
}

Result<Watermark> Watermark::Load(Volume& volume, uint64_t store_id, const StoreOptions& options) {
  Watermark watermark(volume, store_id);
  const bool was_cached = volume.IsWatermarkCached();
  const Result<IdentifiedFile> file = volume.ReadWatermark();
  if (!file && (IsDamage(file.error()) || HasDeviceError(file))) return watermark;
  RETURN_IF_ERROR(file);
  std::string_view bytes = file->bytes;
  watermark.content_ = TakeSection<Content>(bytes, store_id).value_or(Content());
  // A restore that skips unchanged files keeps the superblock.
  if (TakeSection<FileIdentity>(bytes, store_id).value_or(file->identity) != file->identity &&
      !options.adopts_copy)
    return MakeError(ESTALE, "the store is a copy: its watermark is not the original file");
  const bool accepts_rollback = options.adopts_copy || options.discards_corrupt_tail;
  if (watermark.content_.log_state == LogState::kRolledBack && !accepts_rollback) return MakeRollbackError();
  watermark.identity_ = file->identity;
  ASSIGN_OR_RETURN(const uint64_t boot_id, volume.ReadBootId());
  const LogPosition volatile_position = volume.ReadVolatileWatermark(watermark.ComputeVolatileId(boot_id));
  if (!accepts_rollback) watermark.min_last_position_ = volatile_position;
  // Without a current volatile watermark, as in a new container, only the page cache shows a disk that was
  // mounted again. The mount's id cannot, because a service manager gives each start its own mount namespace.
  const bool is_volatile_current = volatile_position > 0 && volatile_position >= watermark.GetPosition();
  // The start after a failed replay may find the page cached, and could not detect the detachment again.
  if (!is_volatile_current && !was_cached && watermark.content_.boot_id == boot_id)
    RETURN_IF_ERROR(watermark.SaveLogState(LogState::kDetached));
  return watermark;
}

Result<> Watermark::SaveLogState(LogState log_state) {
  content_.log_state = log_state;
  Result<> saved = Save();
  return HasErrorCode(saved, ENOSPC) ? Result<>() : saved;
}

// The copies of a store have different ids, and other users cannot predict them.
uint64_t Watermark::ComputeVolatileId(uint64_t boot_id) const {
  return ComputeChecksum(AsBytes(identity_), ComputeChecksum(AsBytes(boot_id), store_id_));
}

Result<> Watermark::Reopen(LogPosition last_position, bool has_torn_batch) {
  if (last_position < min_last_position_) {
    CountBranch("the volatile watermark reveals a rollback");
    RETURN_IF_ERROR(SaveLogState(LogState::kRolledBack));
    return MakeRollbackError();
  }
  ASSIGN_OR_RETURN(const uint64_t boot_id, volume_->ReadBootId());
  const bool is_boot_valid = content_.boot_id == boot_id || content_.boot_id == kAnyBootId;
  // A file system can lose its cache without a reboot. The log then shows that the watermark is stale.
  const bool matches_log =
      !has_torn_batch && (last_position == content_.position || last_position == content_.position + 1);
  const bool was_detached = WasDiskDetached();
  const bool is_log_complete = IsLogComplete() && is_boot_valid && matches_log && !was_detached;
  CountBranch(is_log_complete ? "recovery proves the log complete"
                              : "recovery cannot prove the log complete");
  content_ = {last_position, boot_id, is_log_complete ? LogState::kComplete : LogState::kIncomplete};
  if (was_detached) content_.log_state = LogState::kDetached;
  if (Result<> saved = Save(); !saved) return HasErrorCode(saved, ENOSPC) ? DeleteFile() : saved;
  if (const Result<> opened = volume_->OpenVolatileWatermark(ComputeVolatileId(boot_id)); !opened)
    spdlog::warn("a rollback of the disk may go undetected: {}", FormatError(opened.error()));
  volume_->UpdateVolatileWatermark(last_position);
  return {};
}

Result<> Watermark::Advance(LogPosition position) {
  volume_->UpdateVolatileWatermark(position);
  content_.position = position;
  return Update();
}

Result<> Watermark::DeclareLogComplete() {
  content_.log_state = LogState::kComplete;
  return Update();
}

Result<> Watermark::Finalize() {
  content_.boot_id = kAnyBootId;
  return Update();
}

Result<> Watermark::Save() {
  RETURN_IF_ERROR(volume_->OpenWatermark([this](FileIdentity identity) {
    identity_ = identity;
    std::string bytes(AsBytes(Section(content_, store_id_)));
    bytes.append(AsBytes(Section(identity, store_id_))).resize(kBlockBytes);
    return bytes;
  }));
  has_file_ = true;
  return volume_->SyncWatermark();
}

// A process that is killed during the copy leaves a wrong checksum.
Result<> Watermark::Update() {
  if (!has_file_ || volume_->UpdateWatermark(AsBytes(Section(content_, store_id_)))) return {};
  return DeleteFile();
}

// An outdated file would pass for an exact one in this boot.
Result<> Watermark::DeleteFile() {
  spdlog::warn("cannot write the watermark; the next start will be like one after a power cut");
  has_file_ = false;
  return volume_->DeleteWatermark();
}

}  // namespace mendfs
