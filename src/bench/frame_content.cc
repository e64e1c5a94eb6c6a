#include "bench/frame_content.h"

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

}  // namespace

// A few vector instructions per word keep the generator far faster than the system under test.
std::string MakeFrameContent(uint64_t frame_id, std::string_view path, size_t size) {
  const uint64_t frame_seed = XXH3_64bits_withSeed(path.data(), path.size(), frame_id);
  const Block& random_block = GetRandomBlock();
  std::string content;
  content.reserve(size);
  while (content.size() < size) {
    const uint64_t offset = content.size();
    const XXH128_hash_t key = XXH3_128bits_withSeed(&offset, sizeof(offset), frame_seed);
    Block block;
    for (size_t index = 0; index < kBlockWords; ++index) {
      block[index] = (random_block[index] + key.low64) ^ (key.high64 * (index + 1));
    }
    if (offset == 0) block[0] = frame_id;
    content.append(reinterpret_cast<const char*>(block.data()), std::min(sizeof(block), size - offset));
  }
  return content;
}

Result<> VerifyFrameContent(std::string_view content, std::optional<uint64_t> expected_frame_id,
                            std::string_view path, size_t expected_size) {
  if (content.size() != expected_size) {
    return MakeError(EBADMSG, "size is {}; expected {}", content.size(), expected_size);
  }
  uint64_t stored_frame_id = 0;
  content.copy(reinterpret_cast<char*>(&stored_frame_id), sizeof(stored_frame_id));
  const std::string expected =
      MakeFrameContent(expected_frame_id.value_or(stored_frame_id), path, expected_size);
  if (content == expected) return {};
  return MakeError(EBADMSG, "content differs at offset {}",
                   std::ranges::mismatch(content, expected).in1 - content.begin());
}

}  // namespace mendfs::bench
