#include "storage/superblock.h"

#include "storage/bytes.h"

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
  if (const auto version = FromBytes<uint64_t>(bytes); version != kDiskFormatVersion) {
    return MakeError(ENOTSUP, "the store has disk format version {}, but this program supports version {}",
                     version, kDiskFormatVersion);
  }
  if (bytes.size() != sizeof(SuperblockContent)) return MakeError(EUCLEAN, "the superblock has a wrong size");
  return FromBytes<SuperblockContent>(bytes);
}

}  // namespace

Result<Superblock> InspectSuperblock(Volume& volume) {
  ASSIGN_OR_RETURN(const SuperblockFile file, volume.ReadSuperblock());
  return DecodeSuperblock(file.bytes).map([](const SuperblockContent& content) {
    return content.superblock;
  });
}

Result<Superblock> LoadSuperblock(Volume& volume, bool adopts_copy) {
  ASSIGN_OR_RETURN(const SuperblockFile file, volume.ReadSuperblock());
  ASSIGN_OR_RETURN(const SuperblockContent content, DecodeSuperblock(file.bytes));
  if (content.identity != file.identity) {
    if (!adopts_copy)
      return MakeError(ESTALE, "the store is a copy: its superblock is not the original file");
    RETURN_IF_ERROR(SaveSuperblock(volume, content.superblock));
  }
  return content.superblock;
}

Result<> SaveSuperblock(Volume& volume, const Superblock& superblock) {
  return volume.WriteSuperblock([&superblock](FileIdentity identity) {
    std::string bytes(kMagic);
    bytes.append(AsBytes(SuperblockContent{.superblock = superblock, .identity = identity}));
    return bytes.append(AsBytes(ComputeChecksum(bytes, 0)));
  });
}

}  // namespace mendfs
