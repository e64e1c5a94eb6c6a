#include "fuse/page_cache/page_merges.h"

#include <algorithm>

#include "fuse/page_cache/page_hashes.h"

namespace mendfs::fuse {

PageHash RetainPage(const Adapter& adapter, std::string_view page) {
  PageHash hash = HashPage(page);
  if (page.find_last_not_of('\0') != std::string_view::npos) hash.copy = adapter.page_copies.AddCopy(page);
  return hash;
}

Result<MergedStores> MergeStores(const PageHash& base, const UnsavedPage& page,
                                 std::string_view stored_page) {
  ASSIGN_OR_RETURN(std::string base_page, base.copy != nullptr ? base.copy->ReadBytes() : std::string());
  if (HashPage(base_page).value != base.value) return MakeError(EIO, "the copy of a mapped page is damaged");
  base_page.resize(std::max(base.length, page.bytes.GetSize()));
  const std::string written_page = MergePage(base_page, page);
  MergedStores merged{std::string(stored_page), written_page};
  for (size_t offset = 0; offset < written_page.size(); ++offset) {
    if (written_page[offset] == base_page[offset]) continue;
    const bool is_stored = offset < stored_page.size();
    if (is_stored && stored_page[offset] == base_page[offset]) {
      merged.bytes[offset] = written_page[offset];
    } else if (!is_stored || stored_page[offset] != written_page[offset] || page.attempted_hashes.empty()) {
      // An equal byte counts too: two mounts may have incremented it.
      merged.has_overwritten_store = true;
    }
  }
  return merged;
}

Error MakePageConflictError(uint64_t index) {
  return MakeError(EIO, "another mount has changed stored bytes of the mapped page at offset {}",
                   index * GetPageBytes())
      .value();
}

}  // namespace mendfs::fuse
