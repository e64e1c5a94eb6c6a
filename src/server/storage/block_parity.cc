#include "server/storage/block_parity.h"

#include "server/storage/bytes.h"

namespace mendfs {
namespace {

void XorBytes(std::string_view bytes, char* __restrict output) {
  for (size_t index = 0; index < bytes.size(); ++index) output[index] ^= bytes[index];
}

// Four blocks at a time load and store the parity a quarter as often.
void XorBlocks(std::string_view bytes, char* __restrict output) {
  for (; bytes.size() >= 4 * kBlockBytes; bytes.remove_prefix(4 * kBlockBytes)) {
    for (size_t index = 0; index < kBlockBytes; ++index) {
      output[index] ^= bytes[index] ^ bytes[index + kBlockBytes] ^ bytes[index + 2 * kBlockBytes] ^
                       bytes[index + 3 * kBlockBytes];
    }
  }
  for (size_t begin = 0; begin < bytes.size(); begin += kBlockBytes)
    XorBytes(bytes.substr(begin, kBlockBytes), output);
}

}  // namespace

ParityGroup ParityGroup::Compute(uint64_t file_id, uint64_t offset, std::string_view bytes) {
  ParityGroup group{.file_id = file_id, .offset = offset};
  for (size_t begin = 0; begin < bytes.size(); begin += kParityStepBytes)
    group.AppendBlocks(bytes.substr(begin, kParityStepBytes));
  return group;
}

void ParityGroup::AppendBlocks(std::string_view bytes) {
  for (uint64_t begin = 0; begin < bytes.size(); begin += kBlockBytes)
    checksum_sum += ComputeChecksum(bytes.substr(begin, kBlockBytes), offset + size + begin);
  XorBlocks(bytes, parity.data());
  size += bytes.size();
}

void ParityGroup::AppendGroup(const ParityGroup& next) {
  MENDFS_CHECK(next.file_id == file_id && next.offset == offset + size);
  size += next.size;
  checksum_sum += next.checksum_sum;
  XorBytes(AsBytes(next.parity), parity.data());
}

std::optional<RestoredBlock> ParityGroup::RestoreBlock(std::string_view bytes) const {
  if (bytes.size() != size) return std::nullopt;
  ParityGroup actual = Compute(file_id, offset, bytes);
  if (actual.parity == parity) return std::nullopt;
  XorBytes(AsBytes(parity), actual.parity.data());
  for (uint64_t begin = 0; begin < size; begin += kBlockBytes) {
    RestoredBlock block{offset + begin, std::string(bytes.substr(begin, kBlockBytes))};
    const uint64_t other_sum = actual.checksum_sum - ComputeChecksum(block.bytes, block.offset);
    XorBytes(AsBytes(actual.parity).substr(0, block.bytes.size()), block.bytes.data());
    if (other_sum + ComputeChecksum(block.bytes, block.offset) == checksum_sum) return block;
  }
  return std::nullopt;
}

std::string EncodeParityGroup(const ParityGroup& group, uint64_t seed) {
  return std::string(AsBytes(ComputeChecksum(AsBytes(group), seed))).append(AsBytes(group));
}

std::vector<ParityGroup> DecodeParityGroups(std::string_view bytes, uint64_t seed) {
  std::vector<ParityGroup> groups;
  for (; bytes.size() >= kEncodedParityGroupBytes; bytes.remove_prefix(kEncodedParityGroupBytes)) {
    const std::string_view content = bytes.substr(sizeof(uint64_t), sizeof(ParityGroup));
    if (FromBytes<uint64_t>(bytes) == ComputeChecksum(content, seed))
      groups.push_back(FromBytes<ParityGroup>(content));
  }
  return groups;
}

}  // namespace mendfs
