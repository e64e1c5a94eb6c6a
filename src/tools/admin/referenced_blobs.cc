#include "tools/admin/referenced_blobs.h"

#include "client/data/pages.h"

namespace mendfs {

Task<Result<>> CollectReferencedBlobs(Session& session, const Key& inode_key, const ExtentMap& map,
                                      std::set<BlobId>& blob_ids, size_t max_count) {
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    if (!map.pages.empty()) blob_ids.insert(map.pages[index].blob);
    CO_ASSIGN_OR_RETURN(const Extents extents,
                        co_await LoadExtents(session, inode_key, map, map.GetPageRange(index)));
    for (const Extent& extent : extents) {
      if (blob_ids.size() >= max_count) co_return MakeError(E2BIG);
      if (extent.blob) blob_ids.insert(*extent.blob);
    }
  }
  co_return {};
}

}  // namespace mendfs
