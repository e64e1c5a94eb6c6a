// What the mount knows of one page of a file that may have a writable mapping.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "fuse/page_cache/page_copies.h"
#include "mendfs/types.h"
#include "protocol/value.h"

namespace mendfs::fuse {

// Of the first `length` stored bytes of a page.
struct PageHash {
  uint64_t value = 0;
  size_t length = 0;
  // The hashed bytes. Null for zeros, and in a result of HashPage, which is only for comparisons.
  std::shared_ptr<const PageCopies::Copy> copy;

  bool operator==(const PageHash& other) const { return value == other.value && length == other.length; }
};

// A page that the kernel may have.
struct CachedPage {
  PageHash hash;             // What the servers have, unless another mount has changed it.
  uint64_t read_number = 0;  // WriterState::read_count when the kernel read it.
};

// A page whose writeback the kernel may regard as complete, and which the servers may lack.
struct UnsavedPage {
  Buffer bytes;
  std::vector<ByteRange> missed_ranges;    // See WriterState.
  std::vector<PageHash> attempted_hashes;  // Of the attempts whose outcome is unknown.
  std::shared_ptr<void> token;             // A copy of Adapter::unsaved_page_token.
};

}  // namespace mendfs::fuse
