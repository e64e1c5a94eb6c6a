// File ids, register keys and their placement in slots.
// A key is: slot (2 bytes), kind (1 byte), file id (8 bytes) and, for an entry, the name. Big-endian.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cluster/cluster_map.h"
#include "mendfs/types.h"
#include "protocol/version.h"

namespace mendfs {

using Key = std::string;

enum class KeyKind : uint8_t {
  kInode,
  kGuard,      // Admits the entries of one shard of a directory.
  kEntry,      // One name in a directory.
  kAllocator,  // Hands out blocks of file serial numbers.
  kMoveLock,   // Serializes moves of directories between parents.
  kSlotGate,   // Admits the requests for its slot. Each set has its own.
  kLayout,     // The added servers and sets, and the target set of each slot.
};

inline constexpr uint32_t kMaxShardCount = 128;
inline constexpr uint64_t kAllocatorCount = 256;  // One in each of the first slots.

// A file id is: serial number (47 bits), log2 of the shard count (3 bits), slot of the inode (14 bits).
inline constexpr FileId kRootId = FileId{4} << 14U;

// REQUIRES: shard_count is a power of two up to kMaxShardCount.
FileId MakeFileId(uint64_t serial_number, uint32_t shard_count, Slot slot);
uint32_t GetShardCount(FileId directory_id);
// For a new subdirectory of the root. Deeper directories inherit it. See journal/shard-count.md.
uint32_t ChooseDefaultShardCount(size_t set_count);

Key MakeInodeKey(FileId file_id);
Key MakeGuardKey(FileId directory_id, uint32_t shard_index);
std::vector<Key> MakeGuardKeys(FileId directory_id);
Key MakeEntryKey(FileId directory_id, std::string_view name);
Key MakeAllocatorKey(Slot slot);
Key MakeMoveLockKey();
Key MakeSlotGateKey(Slot slot);
Key MakeLayoutKey();
// Precedes all keys of the slot, and follows those of lower slots. REQUIRES: slot <= kSlotCount.
Key MakeSlotPrefix(uint32_t slot);

// Fails with the errno of a lookup. Accepts "." and "..", which no entry has.
Result<> CheckName(std::string_view name);
inline bool IsDotName(std::string_view name) { return name == "." || name == ".."; }

// The accessors below require IsValidKey(key).
bool IsValidKey(std::string_view key);
// The functions above make this key, from a name that an entry can have. Servers store only a tombstone under
// any other key, but a disk may hold values of earlier releases there.
bool IsCanonicalKey(std::string_view key);
Slot GetSlot(std::string_view key);
KeyKind GetKind(std::string_view key);
// The file of an inode key; the directory of a guard or entry key.
FileId GetFileId(std::string_view key);
std::string_view GetName(std::string_view entry_key);
Key GetGuardKey(std::string_view entry_key);
// The prefix of all entry keys under the guard.
Key GetEntryPrefix(std::string_view guard_key);

// The store's key for a blob: the inode key and then the encoded BlobId::GetIdentity.
std::string MakeBlobKey(std::string_view inode_key, const BlobId& blob_id);
// The two accessors require IsValidBlobKey(blob_key).
bool IsValidBlobKey(std::string_view blob_key);
Key GetInodeKeyOfBlob(std::string_view blob_key);
// The size is 0 for a growable blob.
BlobId GetBlobId(std::string_view blob_key);

// The first `size` bytes of a blob.
struct BlobPrefix {
  std::string key;
  uint32_t size = 0;

  // REQUIRES: IsValidBlobKey(key).
  BlobId GetId() const;
};

BlobPrefix MakeBlobPrefix(std::string_view inode_key, const BlobId& blob_id);
// It has 1 byte to kMaxAtomicBytes, and is the whole blob unless that is growable.
bool IsValidBlobPrefix(const BlobPrefix& prefix);

// Stable across releases and machines.
uint64_t HashBytes(std::string_view bytes);
std::string EncodeBigEndian(uint64_t number);
uint64_t DecodeBigEndian(std::string_view bytes);

// For logs and reports. Names are escaped.
std::string FormatKey(std::string_view key);

}  // namespace mendfs
