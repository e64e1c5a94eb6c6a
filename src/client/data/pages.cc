#include "client/data/pages.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "client/inodes.h"
#include "register/blob_fetch.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Up to about 32 KiB each.
constexpr size_t kMaxCachedPageCount = 1024;
constexpr Duration kCachedPageLifetime = 1min;
constexpr size_t kMissCountBeforeRetention = 3;

}  // namespace

// The request has no ranges.
Task<> RequestRetention(Session& session, FileId file_id) {
  const Key key = MakeInodeKey(file_id);
  Call call(session.cluster.GetSetOfKey(key), ReadBlobsRequest{key});
  std::ignore = co_await call.GatherQuorum({.initial_count = kReplicaCount});
}

Task<Result<std::vector<PagePointer>>> LoadPages(Session& session, const Key& inode_key, const ExtentMap& map,
                                                 std::span<const size_t> page_indexes) {
  if (map.pages.empty()) co_return std::vector(page_indexes.size(), std::make_shared<const Extents>());
  const TimePoint now = session.scheduler.GetTime();
  session.pages.Evict(now, kCachedPageLifetime, kMaxCachedPageCount, SIZE_MAX);
  std::vector<PagePointer> pages;
  std::vector<BlobId> missing_ids;
  for (const size_t index : page_indexes) {
    CO_RETURN_IF_ERROR(map.CheckPage(index));
    pages.push_back(session.pages.Touch(MakeBlobKey(inode_key, map.pages[index].blob), now));
    if (pages.back() == nullptr) missing_ids.push_back(map.pages[index].blob);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<BlobBytes> blobs,
                      co_await FetchWholeBlobs(session.cluster, inode_key, missing_ids));
  for (size_t index = 0; index < blobs.size(); ++index) {
    CO_ASSIGN_OR_RETURN(Extents extents, DecodePage(blobs[index].GetView()));
    const auto page = std::make_shared<const Extents>(std::move(extents));
    *std::ranges::find(pages, nullptr) = page;
    session.pages.Touch(MakeBlobKey(inode_key, missing_ids[index]), now) = page;
  }
  co_return pages;
}

Task<Result<Extents>> LoadExtents(Session& session, const Key& inode_key, const ExtentMap& map,
                                  ByteRange range) {
  if (map.pages.empty()) co_return ResolveExtents({}, map.edits, range);
  const size_t first_index = map.FindPage(range.begin);
  std::vector<size_t> page_indexes(map.FindPage(range.end - 1) - first_index + 1);
  std::iota(page_indexes.begin(), page_indexes.end(), first_index);
  CO_ASSIGN_OR_RETURN(const std::vector<PagePointer> pages,
                      co_await LoadPages(session, inode_key, map, page_indexes));
  Extents extents;
  for (const PagePointer& page : pages)
    std::ranges::copy(ResolveExtents(*page, {}, range), std::back_inserter(extents));
  co_return ResolveExtents(extents, map.edits, range);
}

Task<Result<>> ReadContent(Session& session, FileId file_id, const LockFence& fence,
                           absl::FunctionRef<Task<Result<>>(const SnapshotPointer&)> load_blobs) {
  Retry retry(session.cluster, session.cluster.timing.quorum_timeout);
  std::map<std::string, int> previous_error_codes;  // By message, and therefore by missing blob.
  while (true) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadInodeSnapshot(session, file_id));
    const Inode* inode = snapshot->value.FindInode();
    CO_RETURN_IF_ERROR(CheckRegularFile(*inode));
    // A grant may have moved to another holder since the read, so only an update can prove its eviction.
    if (!fence.FindEvictedGrants(*inode).grants.empty()) {
      const auto change_nothing = [](Proposal&, const Inode&) { return Result<>(); };
      CO_RETURN_IF_ERROR(co_await UpdateInode(session, file_id, change_nothing, fence));
    }
    CO_RETURN_IF_ERROR(fence.CheckKnownState());
    const Result<> result = co_await load_blobs(snapshot);
    if (result) co_return result;
    // A blob is also missing once a newer map has replaced it. That is another client's progress, so it does
    // not count towards the timeout. The blob is lost only if a map that was read after its ENOENT needs it.
    const auto& [code, message] = result.error();
    const auto [previous, is_new] = previous_error_codes.try_emplace(message, code);
    if (is_new && code != ETIMEDOUT) {
      if (previous_error_codes.size() >= kMissCountBeforeRetention)
        co_await RequestRetention(session, file_id);
      continue;
    }
    if (std::exchange(previous->second, code) != EAGAIN || !co_await retry.BackOff())
      co_return MakeError(EIO, "cannot read file {}: {}", file_id, message);
  }
}

}  // namespace mendfs
