// Speeds up programs that look up the names of a listing in its order, or sorted by name or inode number, by
// reading the next entries and inodes under leases. A lookup never uses the listing itself.
#pragma once

#include <deque>
#include <span>

#include "base/expiring_map.h"
#include "base/task.h"
#include "protocol/keys.h"
#include "register/lease_cache.h"

namespace mendfs {

class Session;

class ListingPrefetcher {
 public:
  explicit ListingPrefetcher(Session& session) : session_(session) {}

  void RecordListing(FileId directory_id, std::span<const DirectoryEntry> entries, bool is_first_page);
  void RecordLookup(FileId directory_id, std::string_view name);
  // Runs the prepare round for the next listed name, which `rm -r` removes next. Returns false if the
  // session is not following a listing of the directory.
  bool RecordUnlink(FileId directory_id);

 private:
  struct Listing {
    std::deque<DirectoryEntry> entries;  // Those after the latest lookup.
    size_t prefetched_count = 0;         // The leading entries that have been prefetched.
    size_t lookup_count = 0;
    int sort_attempt_count = 0;  // Since entries were last added.
  };

  void EvictListings();
  Task<> PrefetchLinkedKeys(Key entry_key, Key inode_key);
  Task<> PrefetchKey(Key key, SnapshotPointer* linked_inode = nullptr);

  Session& session_;
  ExpiringMap<Listing> listings_;  // By inode key.
  size_t running_count_ = 0;
  TaskScope prefetches_;
};

}  // namespace mendfs
