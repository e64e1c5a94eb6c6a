// Lets a cache outside the session, the kernel's, keep entries and attributes within the session's leases.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "client/operations.h"

namespace mendfs {

class LeaseExport {
 public:
  struct CacheableAttributes {
    Attributes attributes;
    Duration timeout;
  };

  // `invalidate_attributes` takes effect before it returns, or returns false if the cache does not know the
  // file yet. Entries are never invalidated, because the kernel needs a lock for that which the changing call
  // may hold. A recall waits until they have timed out.
  LeaseExport(Session& session, std::function<bool(FileId)> invalidate_attributes);
  LeaseExport(const LeaseExport&) = delete;
  LeaseExport& operator=(const LeaseExport&) = delete;
  ~LeaseExport();

  // Counts a lookup that found a directory. Returns for how long its result may be cached from now on. That
  // is zero unless the name is looked up often, so that the removal of an ordinary directory is not delayed.
  Duration ExportDirectoryEntry(const Location& location, FileId directory_id);
  // Returns the current attributes if the session holds them under a lease.
  std::optional<CacheableAttributes> ExportAttributes(FileId file_id);

 private:
  struct KeyState {
    FileId directory_id = 0;  // That the counted lookups found.
    int lookup_count = 0;
    TimePoint lookup_time;
    std::optional<std::array<uint32_t, 3>> permissions;  // Mode, user and group of the latest answer.
    TimePoint hold_time = TimePoint::min();              // The lease must not be released before this time.
  };

  KeyState& TouchKey(const Key& key);
  // Returns the timeout. Renews a lease that is about to end, so that a busy path never waits for a renewal.
  Duration HoldLease(const Key& key, const Snapshot& snapshot);
  Task<> RenewLease(Key key);
  TimePoint HandleRecall(const Key& key);

  Session& session_;
  std::function<bool(FileId)> invalidate_attributes_;
  Duration max_timeout_;
  // The kernel starts a timeout when the calling thread runs again, which must be within this time.
  Duration margin_;
  ExpiringMap<KeyState> keys_;
  absl::flat_hash_set<Key> renewing_keys_;
  TaskScope renewals_;
};

}  // namespace mendfs
