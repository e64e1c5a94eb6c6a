#include "server/storage/superblock.h"

#include <spdlog/spdlog.h>

#include "server/storage/bytes.h"
#include "server/storage/damage.h"
#include "server/storage/watermark.h"

namespace mendfs {
namespace {

// Every format version starts with the magic number and the version, and ends with a checksum.
constexpr std::string_view kMagic = "mendfsSB";

struct SuperblockContent {
  uint64_t version = kDiskFormatVersion;
  Superblock superblock;
  FileIdentity identity;
};

Result<SuperblockContent> DecodeSuperblock(std::string_view bytes) {
  if (bytes.size() < kMagic.size() + 2 * sizeof(uint64_t) || !bytes.starts_with(kMagic)) {
    return MakeError(EUCLEAN, "the superblock is truncated or has a wrong magic number");
  }
  const auto checksum = FromBytes<uint64_t>(bytes.substr(bytes.size() - sizeof(uint64_t)));
  bytes.remove_suffix(sizeof(checksum));
  if (checksum != ComputeChecksum(bytes, 0)) return MakeError(EUCLEAN, "the superblock has a wrong checksum");
  bytes.remove_prefix(kMagic.size());
  if (const auto version = FromBytes<uint64_t>(bytes); version == 0 || version > kDiskFormatVersion) {
    return MakeError(ENOTSUP, "the store has disk format version {}, but this program reads versions 1 to {}",
                     version, kDiskFormatVersion);
  }
  if (bytes.size() != sizeof(SuperblockContent)) return MakeError(EUCLEAN, "the superblock has a wrong size");
  return FromBytes<SuperblockContent>(bytes);
}

// Returns `bytes` with one bit flipped if that makes the checksum match, and otherwise unchanged.
std::string CorrectFlippedBit(std::string bytes) {
  if (!HasErrorCode(DecodeSuperblock(bytes), EUCLEAN)) return bytes;
  for (char& byte : bytes) {
    for (unsigned mask = 1; mask <= UINT8_MAX; mask <<= 1U) {
      byte ^= static_cast<char>(mask);
      if (!HasErrorCode(DecodeSuperblock(bytes), EUCLEAN)) return bytes;
      byte ^= static_cast<char>(mask);
    }
  }
  return bytes;
}

std::string EncodeSuperblock(const SuperblockContent& content) {
  std::string bytes(kMagic);
  bytes.append(AsBytes(content));
  return bytes.append(AsBytes(ComputeChecksum(bytes, 0)));
}

struct StoredSuperblock {
  SuperblockContent content;
  bool is_copy = false;
  bool is_damaged = false;
};

Result<StoredSuperblock> DecodeStoredSuperblock(const IdentifiedFile& file) {
  const std::string bytes = CorrectFlippedBit(file.bytes);
  ASSIGN_OR_RETURN(const SuperblockContent content, DecodeSuperblock(bytes));
  return StoredSuperblock{content, content.identity != file.identity, bytes != file.bytes};
}

// Without the superblock's file, only the identity of the watermark shows that the directory is no copy.
bool HasOriginalWatermark(Volume& volume, const SuperblockContent& content) {
  const Result<Watermark> watermark = Watermark::Load(volume, content.superblock.store_id, {});
  return content.version > 1 && watermark && watermark->GetPosition() > 0;
}

// The backup counts only for the file whose identity it holds.
Result<StoredSuperblock> ReadSuperblockOrBackup(Volume& volume) {
  Result<StoredSuperblock> stored = volume.ReadSuperblock().and_then(DecodeStoredSuperblock);
  if (stored || (!IsDamage(stored.error()) && !HasDeviceError(stored))) return stored;
  const Result<StoredSuperblock> backup = volume.ReadSuperblockBackup().and_then(DecodeStoredSuperblock);
  if (!backup ||
      (HasErrorCode(stored, ENOENT) ? !HasOriginalWatermark(volume, backup->content) : backup->is_copy))
    return stored;
  return StoredSuperblock{.content = backup->content, .is_damaged = true};
}

// The store works without a backup, and each LoadSuperblock tries again.
void UpdateBackup(Volume& volume, std::string_view bytes) {
  const Result<IdentifiedFile> backup = volume.ReadSuperblockBackup();
  if (!backup || backup->bytes != bytes) std::ignore = volume.WriteSuperblockBackup(bytes);
}

}  // namespace

Result<Superblock> InspectSuperblock(Volume& volume) {
  ASSIGN_OR_RETURN(const StoredSuperblock stored, ReadSuperblockOrBackup(volume));
  return stored.content.superblock;
}

Result<Superblock> LoadSuperblock(Volume& volume, bool adopts_copy) {
  ASSIGN_OR_RETURN(const StoredSuperblock stored, ReadSuperblockOrBackup(volume));
  const SuperblockContent& content = stored.content;
  if (stored.is_copy && !adopts_copy)
    return MakeError(ESTALE, "the store is a copy: its superblock is not the original file");
  if (stored.is_copy) {
    RETURN_IF_ERROR(SaveSuperblock(volume, content.superblock, content.version));
  } else if (stored.is_damaged) {
    const bool is_saved = SaveSuperblock(volume, content.superblock, content.version).has_value();
    spdlog::warn("the superblock is damaged, and {} rewritten", is_saved ? "was" : "cannot be");
  } else {
    UpdateBackup(volume, EncodeSuperblock(content));
  }
  return content.superblock;
}

uint64_t ReadDiskFormatVersion(Volume& volume) {
  const Result<StoredSuperblock> stored = ReadSuperblockOrBackup(volume);
  return stored ? stored->content.version : 0;
}

Result<> SaveSuperblock(Volume& volume, const Superblock& superblock, uint64_t version) {
  std::string bytes;
  RETURN_IF_ERROR(volume.WriteSuperblock([&](FileIdentity identity) {
    bytes = EncodeSuperblock({.version = version, .superblock = superblock, .identity = identity});
    return bytes;
  }));
  UpdateBackup(volume, bytes);
  return {};
}

}  // namespace mendfs
