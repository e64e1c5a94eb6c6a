// Lists the blobs that a file references and that its previous import has not carried. It works page by page,
// so its memory does not depend on the size of the file.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/task.h"
#include "protocol/value.h"

namespace mendfs {

class BlobDifference {
 public:
  // Returns no extents if the page cannot be read.
  using PageLoader = std::function<Task<Extents>(BlobId page_id)>;

  // The import of `base` has carried all of its blobs except `missing_ids`, which are identities, and except
  // those under a missing page.
  BlobDifference(const Value& value, const Value& base, std::set<BlobId> missing_ids, PageLoader load_page,
                 PageLoader load_base_page);

  size_t GetPageCount() const { return map_.GetPageCount(); }
  std::vector<BlobId> ListAddedPages() const;
  // Returns the longest referenced prefix of each blob with file bytes in the range of that page.
  Task<std::vector<BlobId>> ListAddedBlobs(size_t page_index);

 private:
  bool IsPageUnchanged(size_t page_index) const;
  Task<Extents> ResolveBaseExtents(ByteRange range);

  ExtentMap map_;  // The edits of both maps are flattened.
  ExtentMap base_map_;
  std::set<BlobId> missing_ids_;
  PageLoader load_page_;
  PageLoader load_base_page_;
};

}  // namespace mendfs
