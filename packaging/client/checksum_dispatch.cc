// Debian's static xxHash lacks the selection of vector instructions at run time. The results are equal.
#include <xxhash.h>

XXH64_hash_t ComputeChecksumWithAvx2(const void* bytes, size_t size, XXH64_hash_t seed);

extern "C" XXH64_hash_t XXH3_64bits_withSeed_dispatch(const void* bytes, size_t size, XXH64_hash_t seed) {
  return __builtin_cpu_supports("avx2") ? ComputeChecksumWithAvx2(bytes, size, seed)
                                        : XXH3_64bits_withSeed(bytes, size, seed);
}
