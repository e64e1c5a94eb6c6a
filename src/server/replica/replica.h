// The state of one open replica, which the request handlers and the healers share.
#pragma once

#include "base/test_hooks.h"
#include "cluster/timing.h"
#include "protocol/messages.h"
#include "rpc/peak_delay.h"
#include "server/replica/announced_unlinks.h"
#include "server/replica/identity.h"
#include "server/replica/lease_deadlines.h"
#include "server/replica/lost_keys.h"
#include "server/replica/record_table.h"
#include "server/replica/set_space.h"
#include "server/storage/store.h"

namespace mendfs {

struct Replica {
  Scheduler& scheduler;
  Store& store;
  const Timing timing;
  Identity identity;
  PeakDelay queue_delay{scheduler, timing};  // Of the requests of clients.
  LostKeys lost_keys{store};
  SlotGates gates{scheduler, store, identity, lost_keys};
  SlotTrackers trackers{scheduler};
  LeaseDeadlines lease_deadlines{scheduler};
  RecordTable records{scheduler, store, identity, timing, gates, trackers};
  AnnouncedUnlinks announced_unlinks{scheduler, store};
  bool has_verified_records = false;  // It votes, or only awaits other servers.
  SetSpace space{store};
  ReplicaCounters counters;
  Clock min_ballot_clock = 0;  // See ListUndecidedKeysRequest::fence_clock.
  // Until this time clients prefer the peers, because this replica is being repaired.
  TimePoint catch_up_expiry = TimePoint::min();
  // Until this time no tombstone is dropped, because a higher horizon would refuse the old records that
  // arrive.
  TimePoint drop_pause_expiry = TimePoint::min();
  // The replica may hold files that were deleted during its absence, until a sweep of the audits that begins
  // after this time has ended.
  std::optional<TimePoint> garbage_sweep_time;

  // Copies leave the last free space to clients while such files may take the rest.
  bool HasSpaceForCopies() const {
    if (store.GetSpaceLevel() == SpaceLevel::kExhausted) return false;
    if (!garbage_sweep_time) return true;
    const StoreSpace store_space = store.GetSpace();
    return store_space.available_bytes > store_space.reserve_bytes;
  }

  void MarkCatchingUp() { catch_up_expiry = scheduler.GetTime() + 2 * timing.digest_interval; }
  bool IsCatchingUp() const { return scheduler.GetTime() < catch_up_expiry; }

  bool HasBlob(const BlobPrefix& prefix) const {
    return store.GetBlobSize(prefix.key) >= (IsEnabled(SafetyRule::kAuditComparesSizes) ? prefix.size : 1);
  }

  // REQUIRES: Store::CanAppendBlob.
  void StoreHealedBlob(std::string_view blob_key, BlobBytes bytes) {
    ++counters.healed_blob_count;
    counters.healed_bytes += bytes.GetSize();
    space.CountHealedBytes(bytes.GetSize());
    MarkCatchingUp();
    store.AppendBlob(blob_key, std::move(bytes));
  }

  // Whatever was read from the store may leave the process after this.
  Task<> WaitUntilDurable() { return store.WaitUntilDurable(store.GetPosition()); }
};

}  // namespace mendfs
