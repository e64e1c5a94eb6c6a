// Lets a cache outside the session, the kernel's, keep the bytes of open files while no other client can
// change them. See PageLeaseRequest and journal/page-leases.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/session.h"
#include "protocol/content_version.h"

namespace mendfs {

// The cache follows the session's own changes by itself.
class LeasedPageCache {
 public:
  virtual ~LeasedPageCache() = default;

  virtual bool IsOpen(FileId file_id) = 0;
  // The cache drops the file's pages at `deadline`, also if this process does not run then. Replaces the
  // previous deadline, or returns false.
  virtual bool SetDeadline(FileId file_id, TimePoint deadline) = 0;
  // Drops the file's pages and its deadline. The lease is extended meanwhile, so it needs a timeout, after
  // which it returns false and keeps the deadline. SetDeadline may leave an earlier deadline during the call.
  virtual Task<bool> Invalidate(FileId file_id) = 0;
  // For how long after the expiry of the leases the cache may still be dropping pages.
  virtual Duration EstimateDropDuration() = 0;
};

class PageLeases {
  struct Lease;
  using LeasePointer = std::shared_ptr<Lease>;

 public:
  // While one exists, the lease serves further reads in spite of a recall, until it expires.
  using RecallDelay = std::shared_ptr<void>;

  // Keeps the cache's own changes from starting. See ReadUnderLease.
  using Turn = std::shared_ptr<void>;

  // One attempt of ReadUnderLease.
  class Attempt {
   public:
    Attempt(PageLeases& leases, LeasePointer lease, BlobParts* known_parts, Turn& turn)
        : leases_(leases), lease_(std::move(lease)), known_parts_(known_parts), turn_(turn) {}

    // Like Read. Only the lease's first one reads the inode. A later read of the
    // inode may have to complete the change that waits for the lease.
    Task<Result<Buffer>> ReadBytes(ByteRange range, SnapshotPointer& read_snapshot) const;
    // Returns null unless the lease covers `version`, whose size the caller is about to tell the cache.
    RecallDelay TryDelayRecall(ContentVersion version) const;
    // Returns the attempt's turn once, and null afterwards.
    Turn TakeTurn() const { return std::exchange(turn_, nullptr); }
    // Runs `wait`, which may wait for an own change. A recall does not wait for the attempt meanwhile.
    Task<Result<>> WaitWithoutDelayingRecall(Task<Result<>> wait) const;

   private:
    PageLeases& leases_;
    LeasePointer lease_;
    BlobParts* known_parts_;  // What earlier attempts have fetched. Null in the first, which uses the cache.
    Turn& turn_;
  };
  using PageReader = absl::FunctionRef<Task<Result<ContentVersion>>(const Attempt&)>;
  using TurnWaiter = std::function<Task<Result<Turn>>()>;

  // Bounds the renewals, and the files whose pages must be dropped before one expiry.
  static constexpr size_t kMaxLeaseCount = 8192;

  // Beyond `max_lease_count`, the lease with the oldest read ends.
  PageLeases(Session& session, LeasedPageCache& cache, size_t max_lease_count = kMaxLeaseCount);
  PageLeases(const PageLeases&) = delete;
  PageLeases& operator=(const PageLeases&) = delete;
  ~PageLeases();

  // Repeats `read_pages` until a lease covers the version that it returns. The caller must pass those pages
  // to the cache before it suspends. Fails with EROFS without a quorum, and with EBUSY after a timeout.
  //
  // An own change waits for the leases of other clients, so no lease may wait for one. Each attempt therefore
  // runs the optional `wait_for_turn` before it joins the lease.
  Task<Result<>> ReadUnderLease(FileId file_id, PageReader read_pages, TurnWaiter wait_for_turn = nullptr);
  // Returns an inode with the file's current bytes and size, or null. Its other fields may be old.
  SnapshotPointer FindLeasedSnapshot(FileId file_id) const;
  // Follows Session::on_content_change.
  void RecordOwnChange(FileId file_id, ContentVersion old_version, ContentVersion new_version);
  // Starts to invalidate the file's pages, and then releases its lease.
  void EndLease(FileId file_id);

 private:
  // The replica has accepted no change of another client since it stored `version`, and does not until
  // `expiry`.
  struct Grant {
    TimePoint expiry = TimePoint::min();
    ContentVersion version;
  };

  struct Lease {
    // Returns until when no other client can change the bytes of `chosen_version`.
    TimePoint GetExpiry(ContentVersion chosen_version) const;

    FileId file_id = 0;
    ReplicaSet& set;  // All grants are from this one. The lease ends if its slot moves.
    Signal changed;
    std::array<Grant, kReplicaCount> grants{};
    std::bitset<kReplicaCount> release_mask;
    std::optional<ContentVersion> page_version;  // Empty while the cache has no pages.
    ContentVersion reported_version{};           // The highest in the latest replies.
    SnapshotPointer snapshot = nullptr;          // Read since the latest own change.
    uint64_t own_change_count = 0;
    size_t read_count = 0;
    TimePoint read_deadline = TimePoint::min();  // A recall waits for the running reads until then,
    TimePoint use_deadline = TimePoint::min();   // and for the threads that have waited for the pages.
    size_t delay_count = 0;                      // See RecallDelay.
    TimePoint delay_deadline = TimePoint::min();
    bool is_requesting = false;
    bool is_ending = false;
    bool is_invalidating = false;
    bool is_awaited = false;  // A change or a read waits for its end.
    bool has_started_invalidation = false;
    std::list<FileId>::iterator read_position;  // In `read_order_`, unless `is_ending`.
  };

  // Of one call of ReadUnderLease.
  struct ReadState {
    int attempt_count = 0;
    int read_count = 0;  // The attempts that have had grants.
    BlobParts known_parts;
    Turn turn;
  };

  ReplicaSet& GetSet(FileId file_id) { return session_.cluster.GetSetOfKey(MakeInodeKey(file_id)); }
  void EndLeaseIfMoved(Lease& lease);
  // The time at which the invalidation must begin, unless the lease is renewed.
  TimePoint GetEndTime(const Lease& lease, ContentVersion version) const;
  bool SetCacheDeadline(const Lease& lease, ContentVersion version);
  void MarkEnding(Lease& lease);
  // Returns false if the file's previous lease has not ended at `deadline`, or too many others have not.
  Task<bool> WaitUntilJoinable(FileId file_id, TimePoint deadline);
  // REQUIRES: WaitUntilJoinable has just returned true.
  LeasePointer JoinLease(FileId file_id);
  // Returns false if the read must be repeated.
  Task<Result<bool>> TryRead(FileId file_id, ReadState& state, PageReader read_pages);
  // REQUIRES: the leases have the same set.
  Task<> RequestGrants(std::vector<LeasePointer> leases, size_t min_grant_count);
  void AddGrant(Lease& lease, size_t replica_index, const PageLeaseGrant& reply, TimePoint start_time);
  Task<> RenewLeasesOfSet(size_t set_index);
  Task<> ExtendLease(LeasePointer lease);
  void StartInvalidation(Lease& lease);
  // Returns like LeasedPageCache::Invalidate.
  Task<bool> InvalidatePages(LeasePointer lease);
  Task<> RunLease(LeasePointer lease);
  void HandleRecall(const Key& key, size_t replica_index);

  Session& session_;
  Scheduler& scheduler_;
  const Timing& timing_;
  LeasedPageCache& cache_;
  const size_t max_lease_count_;
  std::map<FileId, LeasePointer> leases_;
  std::list<FileId> read_order_;  // The leases that are not ending, by their latest read.
  Signal lease_erased_{scheduler_};
  size_t invalidation_count_ = 0;
  std::deque<LeasePointer> queued_invalidations_;
  std::map<size_t, std::set<FileId>> file_ids_by_set_;  // A set is present while its renewal task runs.
  TaskScope tasks_;
};

}  // namespace mendfs
