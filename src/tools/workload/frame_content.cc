#include "tools/workload/frame_content.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

namespace mendfs::bench {
namespace {

constexpr size_t kBlockWords = 512;
using Block = std::array<uint64_t, kBlockWords>;

const Block& GetRandomBlock() {
  static const Block kRandomBlock = [] {
    Block block{};
    std::ranges::generate(block, std::mt19937_64());
    return block;
  }();
  return kRandomBlock;
}

// Calls `visit(offset, bytes)` for consecutive blocks of the content, until it returns false.
// A few vector instructions per word keep the generator far faster than the system under test.
template <typename Visitor>
void GenerateBlocks(uint64_t frame_id, std::string_view path, size_t size, Visitor visit) {
  const uint64_t frame_seed = XXH3_64bits_withSeed(path.data(), path.size(), frame_id);
  const Block& random_block = GetRandomBlock();
  for (uint64_t offset = 0; offset < size; offset += sizeof(Block)) {
    const XXH128_hash_t key = XXH3_128bits_withSeed(&offset, sizeof(offset), frame_seed);
    Block block;
    for (size_t index = 0; index < kBlockWords; ++index) {
      block[index] = (random_block[index] + key.low64) ^ (key.high64 * (index + 1));
    }
    if (offset == 0) block[0] = frame_id;
    const std::string_view bytes(reinterpret_cast<const char*>(block.data()), sizeof(block));
    if (!visit(offset, bytes.substr(0, size - offset))) return;
  }
}

}  // namespace

std::string MakeFrameContent(uint64_t frame_id, std::string_view path, size_t size, std::string buffer) {
  buffer.clear();
  buffer.reserve(size);
  GenerateBlocks(frame_id, path, size, [&](size_t /*offset*/, std::string_view bytes) {
    buffer.append(bytes);
    return true;
  });
  return buffer;
}

uint64_t GetStoredFrameId(std::string_view content) {
  uint64_t frame_id = 0;
  content.copy(reinterpret_cast<char*>(&frame_id), sizeof(frame_id));
  return frame_id;
}

std::optional<size_t> FindFrameMismatch(std::string_view content, uint64_t frame_id, std::string_view path) {
  std::optional<size_t> mismatch;
  GenerateBlocks(frame_id, path, content.size(), [&](size_t offset, std::string_view expected) {
    const std::string_view actual = content.substr(offset, expected.size());
    if (actual != expected) mismatch = std::ranges::mismatch(actual, expected).in1 - content.begin();
    return !mismatch;
  });
  return mismatch;
}

Result<> VerifyFrameContent(std::string_view content, std::optional<uint64_t> expected_frame_id,
                            std::string_view path, size_t expected_size) {
  if (content.size() != expected_size) {
    return MakeError(EBADMSG, "size is {}; expected {}", content.size(), expected_size);
  }
  const std::optional<size_t> offset =
      FindFrameMismatch(content, expected_frame_id.value_or(GetStoredFrameId(content)), path);
  if (offset) return MakeError(EBADMSG, "content differs at offset {}", *offset);
  return {};
}

}  // namespace mendfs::bench
