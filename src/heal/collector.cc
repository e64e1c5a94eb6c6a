#include "heal/collector.h"

#include <algorithm>

#include "base/codec.h"
#include "client/settle.h"
#include "heal/settle_pool.h"
#include "heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;
constexpr int kSweepsPerDelay = 4;

// No client can renew an orphan while the set has no quorum, so the lifetime restarts after an outage. The
// monitor runs apart from the sweep, which may be suspended anywhere during an outage or a freeze.
class OutageMonitor {
 public:
  explicit OutageMonitor(HealContext& context) : context_(context) { poller_.Spawn(PollPeriodically()); }

  TimePoint GetBootTime() const { return boot_time_; }
  bool MustKeepOrphans() {
    Poll();
    return poll_time_ - outage_time_ < context_.replica.timing.orphan_lifetime;
  }

 private:
  void Poll() {
    const TimePoint now = context_.scheduler.GetTime();
    const bool was_frozen = now - poll_time_ > context_.replica.timing.server_settle_delay;
    if (was_frozen || !context_.GetPeers().HasQuorum()) outage_time_ = now;
    poll_time_ = now;
  }

  Task<> PollPeriodically() {
    while (true) {
      co_await context_.scheduler.Sleep(context_.replica.timing.server_settle_delay / kSweepsPerDelay);
      Poll();
    }
  }

  HealContext& context_;
  const TimePoint boot_time_ = context_.scheduler.GetTime();
  TimePoint poll_time_ = boot_time_;
  TimePoint outage_time_ = boot_time_;
  TaskScope poller_;
};

bool IsDue(HealContext& context, const Key& key, const UnsettledRow& row, OutageMonitor& monitor) {
  Replica& replica = context.replica;
  if (!row.is_orphan || monitor.MustKeepOrphans()) return false;
  const TimePoint start_time = row.GetStartTime(replica.identity.GetBootId(), monitor.GetBootTime());
  return replica.scheduler.GetTime() - start_time >=
         replica.timing.orphan_lifetime + GetTurnDelay(replica, key);
}

Task<Result<>> DeleteIfDue(HealContext& context, Key key, OutageMonitor& monitor) {
  Replica& replica = context.replica;
  // The scanned row may be outdated, and an orphan that has changed since must not be deleted.
  const std::optional<std::string> row = replica.store.Get(Table::kUnsettled, key);
  if (!row || !IsDue(context, key, DecodeTrusted<UnsettledRow>(*row), monitor)) co_return {};
  CO_ASSIGN_OR_RETURN(const Value value, Decode<Value>(replica.records.LoadRecord(key).value));
  co_return co_await DeleteOrphan(context.GetSession(), key, value.GetLastAuthor());
}

// Returns false once a tombstone must stay.
Task<bool> DropBatch(HealContext& context, std::vector<Row> rows) {
  Replica& replica = context.replica;
  const size_t young_count =
      std::erase_if(rows, [&](const Row& row) { return !replica.records.IsOldEnoughToDrop(row); });
  const PrefetchHandle prefetched = co_await replica.records.PrefetchTombstones(rows);
  for (const Row& row : rows) {
    co_await context.scheduler.YieldIfStepOver();
    if (!replica.identity.AreAllVoting()) co_return false;
    replica.records.DropTombstones(row);
  }
  co_return young_count == 0;
}

}  // namespace

Task<> DeleteUnusedOrphans(HealContext& context) {
  Replica& replica = context.replica;
  OutageMonitor monitor(context);
  SettlePool pool(context);
  while (true) {
    co_await pool.WaitForNextSweep();
    for (TableCursor cursor(replica.store, Table::kUnsettled, kBatchSize); !cursor.IsAtEnd();) {
      co_await context.scheduler.YieldIfStepOver();
      const std::vector<Row> rows = co_await cursor.ReadBatch();
      if (IsBehindPeer(context)) break;
      for (const Row& row : rows) {
        if (!IsDue(context, row.key, DecodeTrusted<UnsettledRow>(row.value), monitor)) continue;
        co_await pool.StartTask(row.key, DeleteIfDue(context, row.key, monitor));
      }
    }
  }
}

Task<> DropOldTombstones(HealContext& context) {
  Replica& replica = context.replica;
  while (true) {
    co_await context.scheduler.Sleep(replica.timing.server_settle_delay / kSweepsPerDelay);
    for (TableCursor cursor(replica.store, Table::kTombstones, kBatchSize); !cursor.IsAtEnd();) {
      if (!co_await DropBatch(context, co_await cursor.ReadBatch())) break;
    }
  }
}

}  // namespace mendfs
