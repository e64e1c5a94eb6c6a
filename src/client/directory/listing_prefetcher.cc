#include "client/directory/listing_prefetcher.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "client/session.h"

namespace mendfs {
namespace {

constexpr size_t kMaxListingCount = 16;
// Above the 100,000 entries that `rm -r`, `du` and `find` read and sort at a time.
constexpr size_t kMaxEntryCount = 131072;
constexpr int kLifetimeInLeases = 10;
// A lookup follows the listing if it skips fewer names than this.
constexpr size_t kMaxSkippedCount = 16;
// Each attempt scans the listing. The first lookups may fit both orders.
constexpr int kMaxSortAttemptCount = 4;
// The distance grows with the lookups, so a program that soon stops has taken few needless leases.
constexpr size_t kMaxDistance = 128;
constexpr size_t kMaxRunningCount = 8 * kMaxDistance;

using Entries = std::deque<DirectoryEntry>;

// Returns the count of entries up to and including `name`, or 0 if it is not among the leading ones.
size_t CountEntriesThrough(const Entries& entries, std::string_view name) {
  for (size_t index = 0; index < std::min(entries.size(), kMaxSkippedCount); ++index) {
    if (entries[index].name == name) return index + 1;
  }
  return 0;
}

// Sorts the entries by name or by file id, if `name` is among the leading ones in that order.
bool SortToLeadWith(Entries& entries, std::string_view name) {
  const auto entry = std::ranges::find(entries, name, &DirectoryEntry::name);
  const auto try_sort = [&](auto field) {
    const auto is_earlier = [&](const DirectoryEntry& other) { return other.*field < (*entry).*field; };
    if (std::cmp_greater_equal(std::ranges::count_if(entries, is_earlier), kMaxSkippedCount)) return false;
    std::ranges::sort(entries, {}, field);
    return true;
  };
  return entry != entries.end() && (try_sort(&DirectoryEntry::name) || try_sort(&DirectoryEntry::file_id));
}

}  // namespace

void ListingPrefetcher::EvictListings() {
  listings_.Evict(session_.scheduler.GetTime(), kLifetimeInLeases * session_.cluster.timing.lease_duration,
                  kMaxListingCount, SIZE_MAX);
}

void ListingPrefetcher::RecordListing(FileId directory_id, std::span<const DirectoryEntry> entries,
                                      bool is_first_page) {
  if (!session_.reader.UsesLeases()) return;
  Listing& listing = listings_.Touch(MakeInodeKey(directory_id), session_.scheduler.GetTime());
  if (is_first_page) listing = {};
  entries = entries.first(std::min(entries.size(), kMaxEntryCount - listing.entries.size()));
  listing.entries.insert(listing.entries.end(), entries.begin(), entries.end());
  listing.sort_attempt_count = 0;
  EvictListings();
}

void ListingPrefetcher::RecordLookup(FileId directory_id, std::string_view name) {
  if (listings_.GetSize() == 0) return;
  EvictListings();
  const Key directory_key = MakeInodeKey(directory_id);
  Listing* listing = listings_.Find(directory_key);
  if (listing == nullptr) return;
  Entries& entries = listing->entries;
  size_t passed_count = CountEntriesThrough(entries, name);
  if (passed_count == 0 && listing->sort_attempt_count < kMaxSortAttemptCount) {
    ++listing->sort_attempt_count;
    if (SortToLeadWith(entries, name)) listing->prefetched_count = 0;
    passed_count = CountEntriesThrough(entries, name);
  }
  if (passed_count == 0) return;
  listings_.Touch(directory_key, session_.scheduler.GetTime());
  listing->prefetched_count -= std::min(listing->prefetched_count, passed_count);
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(passed_count));

  const size_t distance = std::min(4 * listing->lookup_count++, kMaxDistance);
  // Waiting until half of the distance is used up lets the requests share packets.
  if (listing->prefetched_count > distance / 2 || running_count_ >= kMaxRunningCount) return;
  for (size_t& index = listing->prefetched_count; index < std::min(distance, entries.size()); ++index) {
    CountBranch("listed name prefetched");
    Key entry_key = MakeEntryKey(directory_id, entries[index].name);
    Key inode_key = MakeInodeKey(entries[index].file_id);
    if (!S_ISDIR(entries[index].type) &&
        &session_.cluster.GetSetOfKey(entry_key) == &session_.cluster.GetSetOfKey(inode_key)) {
      prefetches_.Spawn(PrefetchLinkedKeys(std::move(entry_key), std::move(inode_key)));
    } else {
      prefetches_.Spawn(PrefetchKey(std::move(entry_key)));
      prefetches_.Spawn(PrefetchKey(std::move(inode_key)));
    }
  }
}

bool ListingPrefetcher::RecordUnlink(FileId directory_id) {
  const Listing* listing = listings_.Find(MakeInodeKey(directory_id));
  if (listing == nullptr || listing->prefetched_count == 0) return false;
  CountBranch("unlink of a listed name prepared");
  session_.proposer.StartPrepare(MakeEntryKey(directory_id, listing->entries.front().name));
  return true;
}

Task<> ListingPrefetcher::PrefetchLinkedKeys(Key entry_key, Key inode_key) {
  SnapshotPointer inode;
  co_await PrefetchKey(std::move(entry_key), &inode);
  if (inode == nullptr) co_await PrefetchKey(std::move(inode_key));
}

Task<> ListingPrefetcher::PrefetchKey(Key key, SnapshotPointer* linked_inode) {
  ++running_count_;
  std::ignore = co_await session_.reader.Read(
      key, {.is_cacheable = true, .expects_reuse = true, .linked_inode = linked_inode});
  --running_count_;
}

}  // namespace mendfs
