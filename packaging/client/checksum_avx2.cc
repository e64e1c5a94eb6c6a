// xxHash, compiled with -mavx2.
#define XXH_INLINE_ALL
#include <xxhash.h>

XXH64_hash_t ComputeChecksumWithAvx2(const void* bytes, size_t size, XXH64_hash_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
