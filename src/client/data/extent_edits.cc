#include "client/data/extent_edits.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "base/test_hooks.h"
#include "client/data/pages.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// A merge starts in the background at the first count, and writers wait for it at the second. A writer that
// has waited once gets kMaxEditCount, because newer writers add edits while it waits for its next turn.
constexpr size_t kMergeEditCount = 24;
constexpr size_t kInitialEditLimit = 96;
constexpr size_t kMaxConcurrentEdits = 128;
// Of the unedited pages that one merge loads in order to join them. Later merges join the rest.
constexpr size_t kMaxJoinLoadCount = 32;
constexpr Duration kHoleMergeDelay = 100ms;

struct MergedPage {
  Page page;
  Extents extents;  // Empty if the page is unchanged.

  size_t CountExtents() const { return extents.empty() ? page.CountExtents() : extents.size(); }
};

// Splits the extents of one page range evenly into as few pages as hold them.
void AppendPages(std::vector<MergedPage>& pages, uint64_t begin, std::span<const Extent> extents) {
  for (size_t count = (extents.size() + kMaxPageExtentCount - 1) / kMaxPageExtentCount; count > 0; --count) {
    const std::span<const Extent> part = extents.first(extents.size() / count);
    Page page{.begin = begin};
    for (const Extent& extent : part) page.data_bytes += extent.range.end - extent.range.begin;
    pages.push_back({page, Extents(part.begin(), part.end())});
    begin = part.back().range.end;
    extents = extents.subspan(part.size());
  }
}

// Returns the leading edits that one accept can merge. Only the pages at the ends of an edit keep extents.
std::span<const Extent> SelectEdits(const ExtentMap& map) {
  absl::flat_hash_set<size_t> page_indexes;
  uint64_t page_bytes = 0;
  // The last edit may grow during the merge.
  const std::optional<BlobId>& last_blob = map.edits.back().blob;
  const bool keeps_last_edit =
      last_blob && last_blob->IsGrowable() && IsEnabled(SafetyRule::kMergeKeepsGrowingEdit);
  size_t count = 0;
  for (; count < std::min(map.edits.size() - (keeps_last_edit ? 1 : 0), kMaxEditCount); ++count) {
    const ByteRange range = map.edits[count].range;
    for (const size_t index : {map.FindPage(range.begin), map.FindPage(range.end - 1)}) {
      if (!map.pages.empty() && page_indexes.insert(index).second) page_bytes += map.pages[index].blob.size;
    }
    if (page_bytes > kMaxMergedPageBytes && count > 0) break;
  }
  return std::span(map.edits).first(count);
}

// Joins neighbours that do not fill a page together, so the average page is at least half full. The halves of
// a split page are never joined. A page that cannot be loaded stays as it is.
Task<std::vector<MergedPage>> JoinPages(Session& session, const Key& key, const ExtentMap& map,
                                        std::vector<MergedPage> pages) {
  size_t load_count = 0;
  const auto load_extents = [&](MergedPage& merged) -> Task<bool> {
    if (!merged.extents.empty()) co_return true;
    if (++load_count > kMaxJoinLoadCount) co_return false;
    const std::array indexes{map.FindPage(merged.page.begin)};
    const Result<std::vector<PagePointer>> loaded = co_await LoadPages(session, key, map, indexes);
    if (loaded) merged.extents = *loaded->front();
    if (!loaded) load_count = kMaxJoinLoadCount;
    co_return loaded.has_value();
  };
  std::vector<MergedPage> joined;
  for (MergedPage& next : pages) {
    bool joins = !joined.empty() && joined.back().CountExtents() + next.CountExtents() < kMaxPageExtentCount;
    if (joins) joins = co_await load_extents(joined.back());
    if (joins) joins = co_await load_extents(next);
    if (joins) {
      std::ranges::copy(next.extents, std::back_inserter(joined.back().extents));
      joined.back().page.data_bytes += next.page.data_bytes;
    } else {
      joined.push_back(std::move(next));
    }
  }
  co_return joined;
}

// REQUIRES: `edits` are flattened.
Task<Result<std::vector<MergedPage>>> MergePages(Session& session, const Key& key, const ExtentMap& map,
                                                 std::vector<Extent> edits) {
  const auto is_edited = [&](size_t index) { return !FindOverlap(edits, map.GetPageRange(index)).empty(); };
  const auto is_replaced = [&](size_t index) {
    const ByteRange range = map.GetPageRange(index);
    uint64_t covered_end = range.begin;
    for (const Extent& edit : FindOverlap(edits, range)) {
      if (edit.range.begin <= covered_end) covered_end = edit.range.end;
    }
    return covered_end >= range.end;
  };
  std::vector<size_t> needed_indexes;
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    if (is_edited(index) && !is_replaced(index)) needed_indexes.push_back(index);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<PagePointer> loaded,
                      co_await LoadPages(session, key, map, needed_indexes));
  auto next_loaded = loaded.begin();
  std::vector<MergedPage> pages;
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    const ByteRange range = map.GetPageRange(index);
    if (is_edited(index)) {
      const auto old_extents = is_replaced(index) ? std::span<const Extent>() : **next_loaded++;
      AppendPages(pages, range.begin, ResolveExtents(old_extents, FindOverlap(edits, range), range));
    } else {
      pages.push_back({map.pages[index]});
    }
  }
  co_return co_await JoinPages(session, key, map, std::move(pages));
}

// A project's usage is exact only once the holes in pages are merged.
bool NeedsMerge(const Inode& inode) {
  return inode.extent_map.edits.size() >= kMergeEditCount ||
         (inode.project_id != 0 && HasUnmergedHoles(inode.extent_map));
}

// Writers only append edits or extend the last one, so they do not conflict with a merge of the earlier ones.
Task<Result<>> MergeEdits(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const InodePointer base, co_await ReadInode(session, file_id));
  const ExtentMap& base_map = base->extent_map;
  if (!NeedsMerge(*base)) co_return {};
  const std::span<const Extent> edits = SelectEdits(base_map);
  const Result<std::vector<MergedPage>> pages =
      co_await MergePages(session, MakeInodeKey(file_id), base_map, FlattenEdits(edits));
  if (HasErrorCode(pages, EBADMSG)) co_return MakeError(EIO, "{}", pages.error().message);
  if (!pages) co_return MakeError(EAGAIN, "{}", pages.error().message);
  CountBranch("edits merged");
  co_return MarkNotApplied(
      co_await UpdateInode(session, file_id, [&](Proposal& proposal, const Inode& inode) -> Result<> {
        // A first run may see the value that this session owned earlier, which can be older than the base.
        if (inode.extent_map.generation != base_map.generation ||
            inode.extent_map.edits.size() < base_map.edits.size()) {
          return {};
        }
        RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kPages));
        ChangeLayout(ModifyInode(proposal), [&](ExtentMap& map) {
          map.pages.clear();
          for (const auto& [page, extents] : *pages) {
            map.pages.push_back(page);
            if (!extents.empty()) map.pages.back().blob = proposal.AddBlob(Buffer::Adopt(Encode(extents)));
          }
          map.edits.erase(map.edits.begin(), map.edits.begin() + std::ssize(edits));
          ++map.generation;
        });
        return {};
      }));
}

// A merge that is running omits a new hole. The delay lets a series of holes share a merge.
Task<> MergeHoles(Session& session, FileId file_id) {
  if (!session.files_with_new_holes.insert(file_id).second) co_return;
  do {
    co_await session.scheduler.Sleep(kHoleMergeDelay);
  } while (session.merging_files.contains(file_id));
  session.files_with_new_holes.erase(file_id);
  std::ignore = co_await MergeEditsOnce(session, file_id);
}

// Returns the range of the one edit or extension since `version`, unless it lies beyond the previous end.
std::optional<ByteRange> FindOverwrittenRange(const Inode& inode, ContentVersion version) {
  const std::vector<Extent>& edits = inode.extent_map.edits;
  if (edits.empty()) return std::nullopt;
  ByteRange range = edits.back().range;
  if (edits.size() == version.edit_count) range.begin = version.last_edit_end;
  return range.begin < std::min(range.end, version.size) ? std::optional(range) : std::nullopt;
}

bool TryExtendEdit(Proposal& proposal, Extent& edit, uint64_t offset, const Buffer& bytes) {
  if (!edit.blob || edit.range.end != offset) return false;
  const std::optional<BlobId> extended_id = proposal.TryExtendBlob(*edit.blob, bytes);
  if (!extended_id) return false;
  edit.blob = extended_id;
  edit.range.end += bytes.GetSize();
  return true;
}

}  // namespace

// Does nothing if this session is merging the file already.
Task<Result<>> MergeEditsOnce(Session& session, FileId file_id) {
  if (!session.merging_files.insert(file_id).second) co_return {};
  Result<> result = co_await MergeEdits(session, file_id);
  session.merging_files.erase(file_id);
  co_return result;
}

bool HasUnmergedHoles(const ExtentMap& map) {
  return !map.pages.empty() && std::ranges::any_of(map.edits, [](const Extent& edit) { return !edit.blob; });
}

Task<Result<>> EditFile(Session& session, FileId file_id,
                        absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator, LockFence fence,
                        std::shared_ptr<CompletionSignal> reservation) {
  UpdateLimiter::Permit permit(session.update_limiter, MakeInodeKey(file_id));
  CO_RETURN_IF_ERROR(co_await permit.Acquire(kMaxConcurrentEdits));
  size_t edit_limit = kInitialEditLimit;
  co_return co_await RetryWhile(session.cluster, EAGAIN, [&]() -> Task<Result<>> {
    size_t edit_count = 0;
    bool has_new_hole = false;
    std::optional<ByteRange> overwritten_range;
    const auto edit = [&](Proposal& proposal, const Inode& inode) -> Result<> {
      const ExtentMap& map = inode.extent_map;
      if (map.edits.size() >= edit_limit) return MakeError(EAGAIN);
      const ContentVersion version = GetContentVersion(inode);
      RETURN_IF_ERROR(mutator(proposal, inode));
      edit_count = map.edits.size();
      has_new_hole = inode.project_id != 0 && !map.pages.empty() && edit_count > 0 && !map.edits.back().blob;
      overwritten_range = FindOverwrittenRange(inode, version);
      if (overwritten_range && !BlobRepacker::MayHaveSparseBlob(inode)) overwritten_range.reset();
      return {};
    };
    const UpdateMode mode = reservation ? UpdateMode::kReserved : UpdateMode::kCombined;
    reservation.reset();
    const Result<> result = co_await UpdateInodeInMode(session, file_id, edit, fence, mode);
    if (HasErrorCode(result, EAGAIN)) {
      if (session.proposer.IsContended(MakeInodeKey(file_id))) edit_limit = kMaxEditCount;
      CO_RETURN_IF_ERROR(co_await MergeEditsOnce(session, file_id));
    }
    if (result && overwritten_range) session.blob_repacker.RecordOverwrite(file_id, *overwritten_range);
    if (result && has_new_hole) session.background_tasks.Spawn(MergeHoles(session, file_id));
    if (result && edit_count >= kMergeEditCount)
      session.background_tasks.Spawn(MergeEditsOnce(session, file_id));
    co_return result;
  });
}

Result<> CheckExtentLimit(const Inode& inode) {
  if (inode.extent_map.pages.size() < kFullPageCount) return {};
  return MakeError(EFBIG, "the file has reached the limit of {} pages of extents", kFullPageCount);
}

void AddDataEdit(Proposal& proposal, uint64_t offset, Buffer bytes) {
  Inode& inode = ModifyInode(proposal);
  const ByteRange range{offset, offset + bytes.GetSize()};
  if (offset < inode.size) proposal.MarkFreesBlobs();
  std::vector<Extent>& edits = inode.extent_map.edits;
  if (edits.empty() || !TryExtendEdit(proposal, edits.back(), offset, bytes))
    edits.push_back({range, proposal.AddGrowableBlob(std::move(bytes))});
  inode.size = std::max(inode.size, range.end);
}

void AddHoleEdit(Proposal& proposal, ByteRange range) {
  Inode& inode = ModifyInode(proposal);
  if (range.begin >= std::min(range.end, inode.size)) return;
  proposal.MarkFreesBlobs();
  if (range.begin == 0 && range.end >= inode.size) {
    inode.extent_map.pages.clear();
    inode.extent_map.edits.clear();
    ++inode.extent_map.generation;
  } else {
    inode.extent_map.edits.push_back({range});
  }
}

}  // namespace mendfs
