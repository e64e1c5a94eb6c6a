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
  watermark.content_.evidence = {LogState::kComplete};
  return watermark.Save();
}

Result<Watermark> Watermark::Load(Volume& volume, uint64_t store_id, const StoreOptions& options) {
  Watermark watermark(volume, store_id);
  watermark.is_adopted_ = options.adopts_copy;
  watermark.adopts_only_sealed_log_ = options.adopts_only_sealed_log;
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
  if (watermark.content_.evidence.state == LogState::kRolledBack && !accepts_rollback)
    return MakeRollbackError();
  watermark.identity_ = file->identity;
  ASSIGN_OR_RETURN(const uint64_t boot_id, volume.ReadBootId());
  watermark.volatile_position_ = volume.ReadVolatileWatermark(watermark.ComputeVolatileId(boot_id));
  if (!accepts_rollback) watermark.min_last_position_ = watermark.volatile_position_;
  return watermark;
}

// The copies of a store have different ids, and other users cannot predict them.
uint64_t Watermark::ComputeVolatileId(uint64_t boot_id) const {
  return ComputeChecksum(AsBytes(identity_), ComputeChecksum(AsBytes(boot_id), store_id_));
}

LogState Watermark::DecideLogState(LogPosition last_position, bool has_torn_batch, uint64_t boot_id) const {
  const LogState state = content_.evidence.state;
  const bool ends_at_shutdown =
      content_.boot_id == kAnyBootId && !has_torn_batch &&
      (last_position == content_.position || last_position == content_.position + 1);
  // The image of a running server lacks its later writes, and only a silent peer may have them.
  if (is_adopted_) {
    const bool is_proven =
        state == LogState::kComplete || state == LogState::kSealed || state == LogState::kAdopted;
    return (ends_at_shutdown && is_proven) || !adopts_only_sealed_log_ ? LogState::kAdopted
                                                                       : LogState::kDetached;
  }
  if (state == LogState::kRolledBack) return LogState::kDetached;
  // An older volatile watermark belongs to an earlier container.
  if (volatile_position_ > 0 && volatile_position_ >= content_.position &&
      last_position >= volatile_position_)
    return state;
  if (content_.boot_id == boot_id)
    return IsEnabled(SafetyRule::kCrashNeedsVolatileWatermark) ? LogState::kDetached : state;
  // Nobody would detect a second start from a shutdown without a witness, as of an offline command.
  if (ends_at_shutdown && (state != LogState::kComplete || content_.position == 0)) return state;
  return state == LogState::kDetached ? state : LogState::kIncomplete;
}

Result<> Watermark::Reopen(LogPosition last_position, bool has_torn_batch) {
  if (last_position < min_last_position_) {
    CountBranch("the volatile watermark reveals a rollback");
    content_.evidence = {LogState::kRolledBack};
    if (Result<> saved = Save(); !saved && !HasErrorCode(saved, ENOSPC)) return saved;
    return MakeRollbackError();
  }
  ASSIGN_OR_RETURN(const uint64_t boot_id, volume_->ReadBootId());
  const LogState state = DecideLogState(last_position, has_torn_batch, boot_id);
  CountBranch(state == LogState::kComplete ? "recovery proves the log complete"
                                           : "recovery cannot prove the log complete");
  content_ = {last_position, boot_id, {state, content_.evidence.witness_index}};
  Result<> saved = WriteFile();
  // This precedes the sync, during which a crash would otherwise leave no current volatile watermark.
  if (saved) {
    if (const Result<> opened = volume_->OpenVolatileWatermark(ComputeVolatileId(boot_id)); !opened)
      spdlog::warn("after a crash this server will need both peers: {}", FormatError(opened.error()));
    volume_->UpdateVolatileWatermark(last_position);
    saved = volume_->SyncWatermark();
  }
  return HasErrorCode(saved, ENOSPC) ? DeleteFile() : saved;
}

void Watermark::SetWitness(size_t replica_index) {
  if (content_.evidence.state == LogState::kComplete)
    content_.evidence = {LogState::kSealed, static_cast<uint32_t>(replica_index)};
}

Result<> Watermark::Advance(LogPosition position) {
  volume_->UpdateVolatileWatermark(position);
  content_.position = position;
  return Update();
}

Result<> Watermark::DeclareLogComplete() {
  content_.evidence = {LogState::kComplete};
  return Update();
}

Result<> Watermark::Finalize() {
  content_.boot_id = kAnyBootId;
  return Update();
}

Result<> Watermark::Save() {
  RETURN_IF_ERROR(WriteFile());
  return volume_->SyncWatermark();
}

Result<> Watermark::WriteFile() {
  RETURN_IF_ERROR(volume_->OpenWatermark([this](FileIdentity identity) {
    identity_ = identity;
    std::string bytes(AsBytes(Section(content_, store_id_)));
    bytes.append(AsBytes(Section(identity, store_id_))).resize(kBlockBytes);
    return bytes;
  }));
  has_file_ = true;
  return {};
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
