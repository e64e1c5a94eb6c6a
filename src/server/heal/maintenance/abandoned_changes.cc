#include "server/heal/maintenance/abandoned_changes.h"

#include "base/codec.h"
#include "base/test_hooks.h"
#include "client/directory/late_timestamps.h"
#include "server/heal/maintenance/settle_pool.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;

Task<> ReloadChanges(HealContext& context, UnfinishedChanges& changes, TimePoint boot_time) {
  Replica& replica = context.replica;
  for (TableCursor cursor(replica.store, Table::kUnsettled, kBatchSize); !cursor.IsAtEnd();) {
    co_await context.scheduler.YieldIfStepOver();
    for (const Row& scanned : co_await cursor.ReadBatch()) {
      if (DecodeTrusted<UnsettledRow>(scanned.value).is_orphan) continue;
      const RowPins pins = co_await replica.store.PinRows(Table::kUnsettled, {scanned.key});
      // The row may have changed since the scan.
      const std::optional<std::string> bytes = replica.store.Get(Table::kUnsettled, scanned.key);
      if (!bytes) continue;
      const auto row = DecodeTrusted<UnsettledRow>(*bytes);
      if (!row.is_orphan) changes.Add(scanned.key, row.GetStartTime(replica.identity.GetBootId(), boot_time));
    }
  }
}

Task<Result<>> SettleChange(HealContext& context, Key key) {
  CountBranch("server settles an abandoned change");
  co_return co_await SettleAbandonedKey(context.GetSession(), std::move(key));
}

}  // namespace

Task<> SettleAbandonedChanges(HealContext& context) {
  Replica& replica = context.replica;
  UnfinishedChanges& changes = replica.records.GetWorkTables().GetUnfinishedChanges();
  const auto& start_times = changes.GetStartTimes();
  const TimePoint boot_time = context.scheduler.GetTime();
  SettlePool pool(context);
  TaskScope reload;
  while (true) {
    co_await pool.WaitForNextSweep();
    if (reload.IsEmpty() && changes.TakeReloadRequest())
      reload.Spawn(ReloadChanges(context, changes, boot_time));
    for (auto change = start_times.begin(); change != start_times.end() && !IsBehindPeer(context);) {
      const auto [key, start_time] = *change;
      if (context.scheduler.GetTime() - start_time >= GetSettleDelay(context) + GetTurnDelay(replica, key) &&
          replica.gates.IsOwned(GetSlot(key)))
        co_await pool.StartTask(key, SettleChange(context, key));
      co_await context.scheduler.YieldIfStepOver();
      change = start_times.upper_bound(key);
    }
  }
}

}  // namespace mendfs
