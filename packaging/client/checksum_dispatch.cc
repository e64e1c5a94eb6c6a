// Debian's static xxHash lacks the selection of vector instructions at run time. The results are equal.
#include <xxhash.h>

extern "C" XXH64_hash_t XXH3_64bits_withSeed_dispatch(const void* bytes, size_t size, XXH64_hash_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
