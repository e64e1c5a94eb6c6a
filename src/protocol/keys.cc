#include "protocol/keys.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/codec.h"

namespace mendfs {
namespace {

constexpr unsigned kSlotBits = 14;
constexpr unsigned kShardBits = 3;
constexpr size_t kMaxDefaultShardCount = 64;
constexpr size_t kKindOffset = 2;
constexpr size_t kFileIdOffset = 3;
constexpr size_t kFixedBytes = 11;
static_assert(kSlotCount == 1U << kSlotBits);

Key MakeKey(uint64_t slot, KeyKind kind, FileId file_id) {
  slot %= kSlotCount;
  Key key{static_cast<char>(slot >> 8U), static_cast<char>(slot), static_cast<char>(kind)};
  return key += EncodeBigEndian(file_id);
}

Key ReplaceKind(std::string_view key, KeyKind kind) { return MakeKey(GetSlot(key), kind, GetFileId(key)); }

}  // namespace

FileId MakeFileId(uint64_t serial_number, uint32_t shard_count, Slot slot) {
  const auto shard_exponent = static_cast<uint64_t>(std::countr_zero(shard_count));
  return (serial_number << kShardBits | shard_exponent) << kSlotBits | slot;
}

uint32_t GetShardCount(FileId directory_id) { return 1U << (directory_id >> kSlotBits) % (1U << kShardBits); }

uint32_t ChooseDefaultShardCount(size_t set_count) {
  // With a set count that is no power of two, fewer shards would load the sets unevenly.
  const size_t min_count = std::has_single_bit(set_count) ? 1 : 16;
  return static_cast<uint32_t>(
      std::clamp<size_t>(std::bit_floor(set_count), min_count, kMaxDefaultShardCount));
}

Key MakeInodeKey(FileId file_id) { return MakeKey(file_id, KeyKind::kInode, file_id); }

Key MakeGuardKey(FileId directory_id, uint32_t shard_index) {
  return MakeKey(HashBytes(EncodeBigEndian(directory_id)) + shard_index, KeyKind::kGuard, directory_id);
}

std::vector<Key> MakeGuardKeys(FileId directory_id) {
  std::vector<Key> keys(GetShardCount(directory_id));
  for (uint32_t index = 0; index < keys.size(); ++index) keys[index] = MakeGuardKey(directory_id, index);
  return keys;
}

Key MakeEntryKey(FileId directory_id, std::string_view name) {
  Key key = GetEntryPrefix(MakeGuardKey(directory_id, HashBytes(name) % GetShardCount(directory_id)));
  key += name;
  return key;
}

Key MakeAllocatorKey(Slot slot) { return MakeKey(slot, KeyKind::kAllocator, 0); }

Key MakeMoveLockKey() { return MakeKey(0, KeyKind::kMoveLock, 0); }

Key MakeSlotGateKey(Slot slot) { return MakeKey(slot, KeyKind::kSlotGate, 0); }

Key MakeLayoutKey() { return MakeKey(0, KeyKind::kLayout, 0); }

Key MakeSlotPrefix(uint32_t slot) { return {static_cast<char>(slot >> 8U), static_cast<char>(slot)}; }

Result<> CheckName(std::string_view name) {
  if (name.empty()) return MakeError(ENOENT, "the name is empty");
  if (name.size() > kMaxNameBytes) {
    return MakeError(ENAMETOOLONG, "the name has {} bytes, and the limit is {}", name.size(), kMaxNameBytes);
  }
  if (name.find('/') != std::string_view::npos || name.find('\0') != std::string_view::npos) {
    return MakeError(EINVAL, "the name {:?} contains a slash or a null byte", name);
  }
  return {};
}

bool IsValidKey(std::string_view key) {
  if (key.size() < kFixedBytes || GetSlot(key) >= kSlotCount || GetKind(key) > KeyKind::kLayout) return false;
  const size_t name_size = key.size() - kFixedBytes;
  return GetKind(key) == KeyKind::kEntry ? name_size >= 1 && name_size <= kMaxNameBytes : name_size == 0;
}

bool IsCanonicalKey(std::string_view key) {
  const FileId file_id = GetFileId(key);
  const auto get_shard_index = [&] {
    return (GetSlot(key) - HashBytes(key.substr(kFileIdOffset, sizeof(FileId)))) % kSlotCount;
  };
  switch (GetKind(key)) {
    case KeyKind::kInode:
      return GetSlot(key) == file_id % kSlotCount;
    case KeyKind::kGuard:
      return get_shard_index() < GetShardCount(file_id);
    case KeyKind::kEntry:
      return CheckName(GetName(key)) && !IsDotName(GetName(key)) &&
             get_shard_index() == HashBytes(GetName(key)) % GetShardCount(file_id);
    case KeyKind::kAllocator:
      return file_id == 0 && GetSlot(key) < kAllocatorCount;
    case KeyKind::kSlotGate:
      return file_id == 0;
    case KeyKind::kLayout:
      return key == MakeLayoutKey();
    case KeyKind::kMoveLock:
      break;
  }
  return key == MakeMoveLockKey();
}

Slot GetSlot(std::string_view key) {
  return boost::endian::load_big_u16(reinterpret_cast<const unsigned char*>(key.data()));
}

KeyKind GetKind(std::string_view key) { return static_cast<KeyKind>(key[kKindOffset]); }

FileId GetFileId(std::string_view key) { return DecodeBigEndian(key.substr(kFileIdOffset)); }

std::string_view GetName(std::string_view entry_key) { return entry_key.substr(kFixedBytes); }

Key GetGuardKey(std::string_view entry_key) { return ReplaceKind(entry_key, KeyKind::kGuard); }

Key GetEntryPrefix(std::string_view guard_key) { return ReplaceKind(guard_key, KeyKind::kEntry); }

std::string MakeBlobKey(std::string_view inode_key, const BlobId& blob_id) {
  return Encode(blob_id.GetIdentity()).insert(0, inode_key);
}

bool IsValidBlobKey(std::string_view blob_key) {
  return IsValidKey(blob_key.substr(0, kFixedBytes)) && Decode<BlobId>(blob_key.substr(kFixedBytes));
}

Key GetInodeKeyOfBlob(std::string_view blob_key) { return Key(blob_key.substr(0, kFixedBytes)); }

BlobId GetBlobId(std::string_view blob_key) { return DecodeTrusted<BlobId>(blob_key.substr(kFixedBytes)); }

BlobId BlobPrefix::GetId() const {
  BlobId id = GetBlobId(key);
  id.size = size;
  return id;
}

BlobPrefix MakeBlobPrefix(std::string_view inode_key, const BlobId& blob_id) {
  return {MakeBlobKey(inode_key, blob_id), blob_id.size};
}

bool IsValidBlobPrefix(const BlobPrefix& prefix) {
  return IsValidBlobKey(prefix.key) && prefix.size >= 1 && prefix.size <= kMaxAtomicBytes &&
         prefix.GetId().GetIdentity() == GetBlobId(prefix.key);
}

uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string EncodeBigEndian(uint64_t number) {
  std::string bytes(sizeof(number), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), number);
  return bytes;
}

uint64_t DecodeBigEndian(std::string_view bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

std::string FormatKey(std::string_view key) {
  switch (GetKind(key)) {
    case KeyKind::kInode:
      return fmt::format("inode {}", GetFileId(key));
    case KeyKind::kGuard:
      return fmt::format("guard of directory {} in slot {}", GetFileId(key), GetSlot(key));
    case KeyKind::kEntry:
      return fmt::format("entry {:?} of directory {}", GetName(key), GetFileId(key));
    case KeyKind::kAllocator:
      return fmt::format("allocator {}", GetSlot(key));
    case KeyKind::kSlotGate:
      return fmt::format("gate of slot {}", GetSlot(key));
    case KeyKind::kLayout:
      return "layout";
    case KeyKind::kMoveLock:
      break;
  }
  return "move lock";
}

}  // namespace mendfs
