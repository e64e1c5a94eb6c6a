// The checksum of stored and transmitted bytes.
#pragma once

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects XXH3 to the widest vector instructions. The results are equal.
#endif

#include <cstdint>
#include <string_view>

namespace mendfs {

inline uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace mendfs
