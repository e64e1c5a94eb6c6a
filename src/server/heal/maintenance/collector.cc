#include "server/heal/maintenance/collector.h"

#include <algorithm>

#include "base/codec.h"
#include "client/health/pending_repair.h"
#include "client/transaction/settle.h"
#include "server/heal/maintenance/settle_pool.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kOrphanBatchSize = 256;
// A row lists hundreds of tombstones.
constexpr size_t kTombstoneRowsPerScan = 32;
constexpr int kSweepsPerDelay = 4;

// Spreads the deletions of a sweep over time. A burst would queue ahead of the clients on all three replicas.
class DeletionPacer {
 public:
  explicit DeletionPacer(Replica& replica) : replica_(replica) {}

  // The table holds the orphans of one orphan_lifetime, so the pace follows their creation, and rises in
  // proportion to a backlog. Any quorum of replicas together keeps up with the creation.
  Task<> WaitForTurn() {
    Store& store = replica_.store;
    if (!store.GetBackgroundBudget().IsBusy() || store.GetSpaceLevel() != SpaceLevel::kAvailable) co_return;
    const uint64_t row_count = std::max(replica_.records.GetWorkTables().GetUnsettledCount(), kMinRowCount);
    const TimePoint now = replica_.scheduler.GetTime();
    next_time_ = std::max(next_time_, now - replica_.timing.hedge_delay) +
                 replica_.timing.orphan_lifetime * int64_t{kQuorumSize} / static_cast<int64_t>(row_count);
    if (next_time_ > now) co_await replica_.scheduler.SleepUntil(next_time_ + kMinSleep);
  }

 private:
  static constexpr uint64_t kMinRowCount = 1000;
  // At a high rate, the deletions of this interval share their messages and disk writes.
  static constexpr Duration kMinSleep = 2ms;

  Replica& replica_;
  TimePoint next_time_ = TimePoint::min();
};

// A client has that long to report a file that it has open.
bool IsDue(const HealContext& context, const Key& key, const UnsettledRow& row) {
  const Replica& replica = context.replica;
  if (!row.is_orphan || !replica.gates.MayDeleteOrphan(key) || context.open_files.HasLostReports())
    return false;
  TimePoint start_time = row.GetStartTime(replica.identity.GetBootId(), TimePoint::min());
  if (const StoredGate* stored = replica.gates.Find(GetSlot(key));
      stored != nullptr && IsEnabled(SafetyRule::kOrphansHaveGracePeriod))
    start_time = std::max(start_time, stored->collection_start_time);
  return context.quorum_clock.GetElapsedSince(start_time) >=
         replica.timing.orphan_lifetime + GetTurnDelay(replica, key);
}

Task<Result<>> DeleteOrPark(HealContext& context, Key key, OpenOrphans& open_orphans) {
  Replica& replica = context.replica;
  const RowPins pins = co_await replica.records.LoadRows(key, KeyAccess::kChange);
  if (!replica.records.MayBeOrphan(key)) co_return {};
  // The scanned row may be outdated, and an orphan that has changed since must not be deleted.
  const std::optional<std::string> row = replica.store.Get(Table::kUnsettled, key);
  if (!row || !IsDue(context, key, DecodeTrusted<UnsettledRow>(*row))) co_return {};
  if (context.open_files.IsOpen(GetFileId(key))) {
    open_orphans.Park(key);
    co_return {};
  }
  // This set's reports say nothing about a slot that has left it meanwhile, also if it has returned.
  const auto is_still_owner = [&, move_id = replica.gates.Get(GetSlot(key)).move_id] {
    return (context.GetCluster().GetSetIndexOfKey(key) == replica.identity.GetSetIndex() &&
            replica.gates.Get(GetSlot(key)).move_id == move_id) ||
           !IsEnabled(SafetyRule::kCollectorIgnoresRedirect) ||
           !IsEnabled(SafetyRule::kCollectorNeedsOwnedGate);
  };
  CO_ASSIGN_OR_RETURN(const Value value, Decode<Value>(replica.records.LoadRecord(key).value));
  CO_ASSIGN_OR_RETURN(const bool is_kept, co_await IsKeptForRepair(context.GetSession(), key, value));
  // The session learns of a new membership later than this replica.
  const ReplicaMetadata& metadata = replica.identity.GetMetadata();
  if (is_kept || metadata.needs_repair_mark || AwaitsRepair(metadata.membership)) co_return {};
  co_return co_await DeleteOrphan(context.GetSession(), key, value.GetLastAuthor(), is_still_owner);
}

// A client that has waited for the end of an outage still needs the history from before it.
bool IsHistoryExpired(HealContext& context, const Row& row) {
  Replica& replica = context.replica;
  if (!replica.records.IsOldEnoughToDrop(row)) return false;
  const Duration age = replica.identity.GetClock().GetAge(TombstoneQueue::GetClock(row));
  return context.quorum_clock.GetElapsedSince(context.scheduler.GetTime() - age) >=
         replica.timing.history_lifetime;
}

// Returns false once a tombstone must stay.
Task<bool> DropBatch(HealContext& context, std::vector<Row> rows) {
  Replica& replica = context.replica;
  const size_t young_count =
      std::erase_if(rows, [&](const Row& row) { return !IsHistoryExpired(context, row); });
  for (const Row& row : rows) {
    co_await context.scheduler.YieldIfStepOver();
    const RowPins pins = co_await replica.records.PinTombstoneRows(row);
    // The predecessor's record of an inherited key may be older than a tombstone.
    if (!replica.identity.AreAllVoting() || replica.lost_keys.AreInherited() ||
        context.scheduler.GetTime() < replica.drop_pause_expiry)
      co_return false;
    replica.records.DropTombstones(row);
  }
  co_return young_count == 0;
}

}  // namespace

Task<> DeleteUnusedOrphans(HealContext& context, OpenOrphans& open_orphans) {
  Replica& replica = context.replica;
  co_await open_orphans.Load();
  SettlePool pool(context);
  DeletionPacer pacer(replica);
  while (true) {
    co_await pool.WaitForNextSweep();
    co_await open_orphans.RestoreClosed();
    for (TableCursor cursor(replica.store, Table::kUnsettled, kOrphanBatchSize); !cursor.IsAtEnd();) {
      co_await context.scheduler.YieldIfStepOver();
      const std::vector<Row> rows = co_await cursor.ReadBatch();
      if (IsBehindPeer(context)) break;
      for (const Row& row : rows) {
        if (!IsDue(context, row.key, DecodeTrusted<UnsettledRow>(row.value))) continue;
        co_await pool.StartTask(row.key, DeleteOrPark(context, row.key, open_orphans));
        co_await pacer.WaitForTurn();
        co_await context.scheduler.YieldIfStepOver();
      }
    }
  }
}

Task<> DropOldTombstones(HealContext& context) {
  Replica& replica = context.replica;
  while (true) {
    co_await context.scheduler.Sleep(replica.timing.server_settle_delay / kSweepsPerDelay);
    for (TableCursor cursor(replica.store, Table::kTombstones, kTombstoneRowsPerScan,
                            TombstoneQueue::GetKeyRange());
         !cursor.IsAtEnd();) {
      if (!co_await DropBatch(context, co_await cursor.ReadBatch())) break;
    }
  }
}

}  // namespace mendfs
