#include "server/heal/moves/blob_difference.h"

#include <algorithm>

#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

ExtentMap FlattenExtentMap(const Value& value) {
  const Inode* inode = value.FindInode();
  if (inode == nullptr) return {};
  return {.pages = inode->extent_map.pages, .edits = FlattenEdits(inode->extent_map.edits)};
}

bool AreEqualExtents(const Extent& first, const Extent& second) {
  return first.range.begin == second.range.begin && first.range.end == second.range.end &&
         first.blob == second.blob;
}

}  // namespace

BlobDifference::BlobDifference(const Value& value, const Value& base, std::set<BlobId> missing_ids,
                               PageLoader load_page, PageLoader load_base_page)
    : map_(FlattenExtentMap(value)),
      base_map_(FlattenExtentMap(base)),
      missing_ids_(std::move(missing_ids)),
      load_page_(std::move(load_page)),
      load_base_page_(std::move(load_base_page)) {}

std::vector<BlobId> BlobDifference::ListAddedPages() const {
  std::set<BlobId> carried_ids;
  for (const Page& page : base_map_.pages) {
    if (!missing_ids_.contains(page.blob.GetIdentity())) carried_ids.insert(page.blob);
  }
  std::vector<BlobId> ids;
  for (const Page& page : map_.pages) {
    if (!carried_ids.contains(page.blob)) ids.push_back(page.blob);
  }
  return ids;
}

bool BlobDifference::IsPageUnchanged(size_t page_index) const {
  if (map_.pages.empty() || base_map_.pages.empty() || !missing_ids_.empty()) return false;
  const ByteRange range = map_.GetPageRange(page_index);
  const size_t base_index = base_map_.FindPage(range.begin);
  return base_map_.pages[base_index].blob == map_.pages[page_index].blob &&
         base_map_.GetPageRange(base_index).end >= range.end &&
         std::ranges::equal(FindOverlap(map_.edits, range), FindOverlap(base_map_.edits, range),
                            AreEqualExtents);
}

Task<Extents> BlobDifference::ResolveBaseExtents(ByteRange range) {
  Extents extents;
  for (size_t index = base_map_.FindPage(range.begin);
       index < base_map_.GetPageCount() && base_map_.GetPageRange(index).begin < range.end; ++index) {
    const ByteRange page_range = base_map_.GetPageRange(index);
    const ByteRange overlap{std::max(range.begin, page_range.begin), std::min(range.end, page_range.end)};
    Extents page;
    if (!base_map_.pages.empty() && !missing_ids_.contains(base_map_.pages[index].blob.GetIdentity()))
      page = co_await load_base_page_(base_map_.pages[index].blob);
    std::ranges::copy(ResolveExtents(page, FindOverlap(base_map_.edits, overlap), overlap),
                      std::back_inserter(extents));
  }
  co_return extents;
}

// A blob keeps its offset in the file, so only the same range of the base can have carried it.
Task<std::vector<BlobId>> BlobDifference::ListAddedBlobs(size_t page_index) {
  if (IsPageUnchanged(page_index)) co_return {};
  const ByteRange range = map_.GetPageRange(page_index);
  Extents page;
  if (!map_.pages.empty()) page = co_await load_page_(map_.pages[page_index].blob);
  std::vector<BlobId> ids = ListBlobIds(ResolveExtents(page, FindOverlap(map_.edits, range), range));
  const std::vector<BlobId> base_ids = ListBlobIds(co_await ResolveBaseExtents(range));
  std::erase_if(ids, [&](const BlobId& id) {
    const auto base_id = std::ranges::lower_bound(base_ids, id);
    return base_id != base_ids.end() && base_id->IsSameBlob(id) && !missing_ids_.contains(id.GetIdentity());
  });
  co_return ids;
}

}  // namespace mendfs
