// Incompressible frame content that identifies its frame and its final path.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace mendfs::bench {

// The first 8 bytes are `frame_id`. Each later byte depends on `frame_id`, `path` and its offset.
// Reuses the memory of `buffer`.
std::string MakeFrameContent(uint64_t frame_id, std::string_view path, size_t size, std::string buffer = {});

uint64_t GetStoredFrameId(std::string_view content);

// Returns the offset of the first byte that differs from MakeFrameContent, if any.
std::optional<size_t> FindFrameMismatch(std::string_view content, uint64_t frame_id, std::string_view path);

// Compares every byte, and fails with EBADMSG. Without `expected_frame_id`, as for a raced name, any one
// frame that was made for `path` is accepted.
Result<> VerifyFrameContent(std::string_view content, std::optional<uint64_t> expected_frame_id,
                            std::string_view path, size_t expected_size);

}  // namespace mendfs::bench
