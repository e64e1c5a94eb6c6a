#include "heal/collector.h"

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/settle.h"
#include "heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;
constexpr size_t kMaxConcurrentSettles = 256;
constexpr int kSweepsPerDelay = 4;

// The replicas take turns, so that a key is normally settled by one of them.
bool IsDue(Replica& replica, const Key& key, const UnsettledRow& row, TimePoint boot_time) {
  const TimePoint start_time =
      row.boot_id == replica.identity.GetBootId() ? TimePoint(Duration(row.start_nanoseconds)) : boot_time;
  const auto turn =
      static_cast<int>((HashBytes(key) % kReplicaCount + replica.identity.GetReplicaIndex()) % kReplicaCount);
  const Duration delay = row.is_orphan ? replica.timing.orphan_lifetime : replica.timing.server_settle_delay;
  return replica.scheduler.GetTime() - start_time >= delay + turn * replica.timing.server_settle_delay;
}

Task<Result<>> SettleIfDue(HealContext& context, Key key, TimePoint boot_time) {
  Replica& replica = context.replica;
  // The scanned row may be outdated, and an orphan that has changed since must not be deleted.
  const std::optional<std::string> row = replica.store.Get(Table::kUnsettled, key);
  if (!row || !IsDue(replica, key, DecodeTrusted<UnsettledRow>(*row), boot_time)) co_return {};
  const Result<Value> value = Decode<Value>(replica.records.LoadRecord(key).value);
  if (value && value->IsOrphan() && !value->authors.empty()) {
    co_return co_await DeleteOrphan(context.GetSession(), key, value->authors.back());
  }
  CountBranch("server settles an abandoned change");
  co_return co_await SettleKey(context.GetSession(), key);
}

// Returns false once a tombstone must stay.
Task<bool> DropBatch(HealContext& context, std::vector<Row> rows) {
  Replica& replica = context.replica;
  const size_t young_count =
      std::erase_if(rows, [&](const Row& row) { return !replica.records.IsOldEnoughToDrop(row); });
  const PrefetchHandle prefetched = co_await replica.records.PrefetchTombstones(rows);
  for (const Row& row : rows) {
    co_await context.pacer.WaitForStep();
    if (!replica.identity.AreAllVoting()) co_return false;
    replica.records.DropTombstones(row);
  }
  co_return young_count == 0;
}

}  // namespace

Task<> SettleAbandonedChanges(HealContext& context) {
  Replica& replica = context.replica;
  const TimePoint boot_time = context.scheduler.GetTime();
  // No client can renew an orphan while the set has no quorum, so the lifetime restarts after an outage.
  TimePoint outage_time = boot_time;
  TaskGroup settles(context.scheduler);
  while (true) {
    const TimePoint sleep_time = context.scheduler.GetTime();
    co_await context.scheduler.Sleep(replica.timing.server_settle_delay / kSweepsPerDelay);
    const TimePoint now = context.scheduler.GetTime();
    const bool was_frozen = now - sleep_time > replica.timing.server_settle_delay;
    if (was_frozen || !context.GetPeers().HasQuorum()) outage_time = now;
    const bool keeps_orphans = now - outage_time < replica.timing.orphan_lifetime;
    for (TableCursor cursor(replica.store, Table::kUnsettled, kBatchSize); !cursor.IsAtEnd();) {
      for (Row& row : co_await cursor.ReadBatch()) {
        const auto unsettled = DecodeTrusted<UnsettledRow>(row.value);
        if ((unsettled.is_orphan && keeps_orphans) || !IsDue(replica, row.key, unsettled, boot_time))
          continue;
        co_await settles.WaitUntilBelow(kMaxConcurrentSettles);
        settles.Spawn(SettleIfDue(context, std::move(row.key), boot_time));
      }
      co_await context.pacer.WaitForStep();
    }
    co_await settles.WaitForAll();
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
