// Raw memory for the disk format: fixed-size structures, checksums and block-aligned buffers.
#pragma once

#include <sys/mman.h>

#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>

#include "base/checksum.h"
#include "server/storage/disk.h"

namespace mendfs {

template <typename T>
  requires std::has_unique_object_representations_v<T>
std::string_view AsBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Reads a T from the start of `bytes`.
template <typename T>
  requires std::has_unique_object_representations_v<T>
T FromBytes(std::string_view bytes) {
  MENDFS_CHECK(bytes.size() >= sizeof(T));
  T value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

constexpr uint64_t RoundDownToBlock(uint64_t bytes) { return bytes / kBlockBytes * kBlockBytes; }
constexpr uint64_t RoundUpToBlock(uint64_t bytes) { return RoundDownToBlock(bytes + kBlockBytes - 1); }

// A reusable allocation for segment I/O.
class AlignedBuffer {
 public:
  // Returns `size` uninitialized bytes and invalidates the previous ones. REQUIRES: whole blocks.
  std::span<char> Allocate(size_t size) {
    if (size > capacity_) {
      const size_t alignment = size >= kHugePageBytes / 4 ? kHugePageBytes : kBlockBytes;
      capacity_ = (size + alignment - 1) / alignment * alignment;
      bytes_.reset(static_cast<char*>(std::aligned_alloc(alignment, capacity_)));
      MENDFS_CHECK(bytes_);
      if (alignment == kHugePageBytes) madvise(bytes_.get(), capacity_, MADV_HUGEPAGE);
    }
    return {bytes_.get(), size};
  }
  size_t GetCapacity() const { return capacity_; }

 private:
  // Direct I/O pins and maps each page, so huge pages save CPU and disk requests. See
  // journal/large-frames.md.
  static constexpr size_t kHugePageBytes = size_t{2} << 20U;

  struct Deleter {
    void operator()(char* bytes) const { std::free(bytes); }
  };

  std::unique_ptr<char, Deleter> bytes_;
  size_t capacity_ = 0;
};

}  // namespace mendfs
