// The page leases that this replica has granted. Another client's change of a file's bytes waits until they
// end. See PageLeaseRequest.
#pragma once

#include <functional>

#include "base/expiring_map.h"
#include "protocol/messages.h"
#include "server/replica/lease_table.h"
#include "server/replica/replica.h"

namespace mendfs {

class PageLeaseTable : private LeaseTable {
 public:
  PageLeaseTable(Replica& replica, std::function<void(HolderId, const Key&)> send_recall)
      : LeaseTable(replica.scheduler, replica.timing.lease_duration, std::move(send_recall)),
        replica_(replica) {}

  using LeaseTable::handle_expiry;
  using LeaseTable::Release;
  using LeaseTable::RepeatRecalls;

  Task<PageLeaseRequest::Reply> GrantLeases(const PageLeaseRequest& request, HolderId holder);
  // REQUIRES: the rows of the key are loaded.
  bool ConflictsWithAccept(const AcceptRequest& request, const Value& value);
  // Recalls the leases that conflict with the accept, and grants none until `other_recall` has returned too.
  Task<> RecallForAccept(const AcceptRequest& request, const Value& value, Task<> other_recall);
  // Returns when no lease of the slot passes its deadline, or when its gate is no longer sealed.
  Task<> RecallLateLeases(Slot slot);
  void EvictExpired(size_t max_visit_count);

 private:
  Duration GrantWithinDeadline(const Key& key, HolderId holder);
  // REQUIRES: IsHeldBy.
  Duration ExtendForInvalidation(const Key& key, HolderId holder);
  // Returns the holder whose own change the accept is, or kNoHolder.
  HolderId FindChangingHolder(const AcceptRequest& request, const Value& value);

  Replica& replica_;
  ExpiringMap<HolderId> holders_;   // By encoded client id.
  absl::btree_set<Key> late_keys_;  // They may have a lease that LeaseDeadlines does not know.
};

}  // namespace mendfs
