// Keeps the stores to a page that another mount has changed since. The lease makes the kernel write the page
// back before that change, so the stores are the bytes in which it differs from its base: the page as the
// kernel read it. See journal/page-leases.md.
#pragma once

#include <string>
#include <string_view>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// Like HashPage, but keeps the bytes as a base.
PageHash RetainPage(const Adapter& adapter, std::string_view page);

struct MergedStores {
  std::string bytes;         // As long as the stored page.
  std::string written_page;  // The base of the kernel's next writeback of its copy.
  // The other mount has changed or truncated a byte that a store had changed. Its change stands.
  bool has_overwritten_store = false;
};

// Applies the stores of `page` to `stored_page`. Fails if the copy of `base` cannot be read.
Result<MergedStores> MergeStores(const PageHash& base, const UnsavedPage& page, std::string_view stored_page);
Error MakePageConflictError(uint64_t index);

}  // namespace mendfs::fuse
