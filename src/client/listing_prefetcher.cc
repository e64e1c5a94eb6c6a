#include "client/listing_prefetcher.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/session.h"

namespace mendfs {
namespace {

constexpr size_t kMaxListingCount = 16;
constexpr size_t kMaxEntryCount = 32768;
constexpr int kLifetimeInLeases = 10;
// A lookup follows the listing if it skips fewer names than this.
constexpr size_t kMaxSkippedCount = 16;
// The distance grows with the lookups, so a program that soon stops has taken few needless leases.
constexpr size_t kMaxDistance = 128;
constexpr size_t kMaxRunningCount = 8 * kMaxDistance;

}  // namespace

void ListingPrefetcher::EvictListings() {
  listings_.Evict(session_.scheduler.GetTime(), kLifetimeInLeases * session_.cluster.timing.lease_duration,
                  kMaxListingCount, SIZE_MAX, [](std::string_view, const Listing&) { return true; });
}

void ListingPrefetcher::RecordListing(FileId directory_id, std::span<const DirectoryEntry> entries,
                                      bool is_first_page) {
  Listing& listing = listings_.Touch(MakeInodeKey(directory_id), session_.scheduler.GetTime());
  if (is_first_page) listing = {};
  entries = entries.first(std::min(entries.size(), kMaxEntryCount - listing.entries.size()));
  listing.entries.insert(listing.entries.end(), entries.begin(), entries.end());
  EvictListings();
}

void ListingPrefetcher::RecordLookup(FileId directory_id, std::string_view name) {
  if (listings_.GetSize() == 0) return;
  EvictListings();
  const Key directory_key = MakeInodeKey(directory_id);
  Listing* listing = listings_.Find(directory_key);
  if (listing == nullptr) return;
  std::deque<DirectoryEntry>& entries = listing->entries;
  const auto candidates_end =
      entries.begin() + static_cast<ptrdiff_t>(std::min(entries.size(), kMaxSkippedCount));
  const auto match = std::ranges::find(entries.begin(), candidates_end, name, &DirectoryEntry::name);
  if (match == candidates_end) return;
  listings_.Touch(directory_key, session_.scheduler.GetTime());
  listing->prefetched_count -= std::min<size_t>(listing->prefetched_count, match + 1 - entries.begin());
  entries.erase(entries.begin(), match + 1);

  const size_t distance = std::min(4 * listing->lookup_count++, kMaxDistance);
  // Waiting until half of the distance is used up lets the requests share packets.
  if (listing->prefetched_count > distance / 2 || running_count_ >= kMaxRunningCount) return;
  for (size_t& index = listing->prefetched_count; index < std::min(distance, entries.size()); ++index) {
    CountBranch("listed name prefetched");
    prefetches_.Spawn(PrefetchKey(MakeEntryKey(directory_id, entries[index].name)));
    prefetches_.Spawn(PrefetchKey(MakeInodeKey(entries[index].file_id)));
  }
}

void ListingPrefetcher::RecordUnlink(FileId directory_id) {
  const Listing* listing = listings_.Find(MakeInodeKey(directory_id));
  if (listing == nullptr || listing->prefetched_count == 0) return;
  CountBranch("unlink of a listed name prepared");
  session_.proposer.StartPrepare(MakeEntryKey(directory_id, listing->entries.front().name));
}

Task<> ListingPrefetcher::PrefetchKey(Key key) {
  ++running_count_;
  std::ignore = co_await session_.reader.Read(key, {.is_cacheable = true, .expects_reuse = true});
  --running_count_;
}

}  // namespace mendfs
