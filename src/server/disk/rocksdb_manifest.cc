#include "server/disk/rocksdb_manifest.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <boost/crc.hpp>
#include <span>

#include "server/storage/log_format.h"

namespace mendfs {
namespace {

// A record is a checksum (4), a length (2), a type (1) and the payload, and lies within one block.
constexpr size_t kRecordHeaderBytes = 7;
constexpr size_t kLengthOffset = 4;
constexpr size_t kManifestBlockBytes = size_t{32} << 10U;
constexpr size_t kTypeOffset = 6;
constexpr uint32_t kCrcPolynomial = 0x1edc6f41;
constexpr uint32_t kReflectedCrcPolynomial = 0x82f63b78;
// RocksDB stores a CRC rotated to the right, plus a constant.
constexpr int kCrcMaskRotation = 15;
constexpr uint32_t kCrcMaskDelta = 0xa282ead8;

size_t GetRecordSize(std::string_view bytes) {
  return kRecordHeaderBytes + FromBytes<uint16_t>(bytes.substr(kLengthOffset));
}

size_t GetNextRecordOffset(std::string_view manifest, size_t offset) {
  offset += GetRecordSize(manifest.substr(offset));
  const size_t padding_bytes = kManifestBlockBytes - offset % kManifestBlockBytes;
  return padding_bytes < kRecordHeaderBytes ? offset + padding_bytes : offset;
}

// Returns the size of `manifest` if no sector is unwritten.
size_t FindUnwrittenBytes(std::string_view manifest) {
  const auto is_unwritten = [&](size_t offset) {
    return IsAllZeros(manifest.substr(offset, kSectorBytes - offset % kSectorBytes));
  };
  size_t end = 0;
  while (end < manifest.size() && !is_unwritten(end)) end += kSectorBytes;
  end = std::min(end, manifest.size());
  // The first sector of an append keeps the records before it.
  for (size_t offset = 0; offset + kRecordHeaderBytes <= end;) {
    if (is_unwritten(offset)) return offset;
    offset = GetNextRecordOffset(manifest, offset);
  }
  return end;
}

// The XOR of the stored and the computed CRC-32C of the first record. Returns nothing if it exceeds `bytes`.
std::optional<uint32_t> ComputeSyndrome(std::string_view bytes) {
  const size_t size = GetRecordSize(bytes);
  if (size > bytes.size()) return std::nullopt;
  boost::crc_optimal<32, kCrcPolynomial, UINT32_MAX, UINT32_MAX, true, true> crc;
  crc.process_bytes(&bytes[kTypeOffset], size - kTypeOffset);
  return crc.checksum() ^ std::rotl(FromBytes<uint32_t>(bytes) - kCrcMaskDelta, kCrcMaskRotation);
}

// Returns whether the first record of `bytes` is valid after the change of at most one bit.
bool CorrectRecord(std::span<char> bytes) {
  const std::string_view view(bytes.data(), bytes.size());
  const auto flip_bit = [&](size_t index) { bytes[index / 8] ^= static_cast<char>(1U << (index % 8)); };
  const auto try_bit = [&](size_t index) {
    flip_bit(index);
    if (ComputeSyndrome(view) == 0U) {
      spdlog::warn("a record of the MANIFEST has a flipped bit, which its checksum corrects");
      return true;
    }
    flip_bit(index);
    return false;
  };
  const std::optional<uint32_t> syndrome = ComputeSyndrome(view);
  if (syndrome == 0U) return true;
  for (size_t index = 0; index < 8 * kTypeOffset; ++index) {
    if (try_bit(index)) return true;
  }
  // A CRC is linear, so the syndrome of a bit depends only on its distance from the end of the record.
  uint32_t bit_syndrome = 1;
  for (size_t end = 8 * GetRecordSize(view); end > 8 * kTypeOffset; --end) {
    bit_syndrome = (bit_syndrome >> 1U) ^ ((bit_syndrome & 1U) * kReflectedCrcPolynomial);
    if (bit_syndrome == syndrome) return try_bit(end - 1);
  }
  return false;
}

// Returns false unless `copy` has a valid record at `offset`.
bool RestoreRecord(std::string& manifest, std::string_view copy, size_t offset) {
  if (offset + kRecordHeaderBytes > copy.size() || ComputeSyndrome(copy.substr(offset)) != 0U) return false;
  spdlog::warn("the record at offset {} of the MANIFEST is damaged, and is taken from its copy", offset);
  const size_t size = GetRecordSize(copy.substr(offset));
  manifest.resize(std::max(manifest.size(), offset + size));
  copy.copy(&manifest[offset], size, offset);
  return true;
}

}  // namespace

bool RepairManifest(std::string& manifest, std::string_view copy, bool may_truncate) {
  for (size_t offset = 0;; offset = GetNextRecordOffset(manifest, offset)) {
    const bool has_header = offset + kRecordHeaderBytes <= manifest.size();
    if (has_header && CorrectRecord(std::span(manifest).subspan(offset))) continue;
    if (RestoreRecord(manifest, copy, offset)) continue;
    if (has_header && may_truncate) manifest.resize(std::max(offset, FindUnwrittenBytes(manifest)));
    return !has_header;
  }
}

}  // namespace mendfs
