#include "server/storage/block_parity.h"

#include "server/storage/bytes.h"

namespace mendfs {
namespace {

void XorBytes(std::string_view bytes, char* output) {
  for (size_t index = 0; index < bytes.size(); ++index) output[index] ^= bytes[index];
}

}  // namespace

ParityGroup ParityGroup::Compute(uint64_t file_id, uint64_t offset, std::string_view bytes) {
  ParityGroup group{.file_id = file_id, .offset = offset, .size = bytes.size()};
  for (uint64_t begin = 0; begin < bytes.size(); begin += kBlockBytes) {
    const std::string_view block = bytes.substr(begin, kBlockBytes);
    group.checksum_sum += ComputeChecksum(block, offset + begin);
    XorBytes(block, group.parity.data());
  }
  return group;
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
