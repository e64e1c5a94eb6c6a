#include "heal/collector.h"

#include <algorithm>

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

// A current peer has settled most of what a replica that is catching up still lists.
bool IsBehindPeer(HealContext& context) {
  const auto is_current = [&](size_t peer_index) {
    const Channel& channel = context.GetPeers().GetChannel(peer_index);
    return !channel.GetFailureTime() && !channel.HasReportedCatchingUp();
  };
  return context.replica.IsCatchingUp() &&
         std::ranges::any_of(context.replica.identity.GetPeerIndexes(), is_current);
}

// The replicas take turns, so that a key is normally settled by one of them.
bool IsDue(HealContext& context, const Key& key, const UnsettledRow& row, OutageMonitor& monitor) {
  Replica& replica = context.replica;
  if (row.is_orphan && monitor.MustKeepOrphans()) return false;
  const TimePoint start_time = row.boot_id == replica.identity.GetBootId()
                                   ? TimePoint(Duration(row.start_nanoseconds))
                                   : monitor.GetBootTime();
  const auto turn =
      static_cast<int>((HashBytes(key) % kReplicaCount + replica.identity.GetReplicaIndex()) % kReplicaCount);
  const Duration delay = row.is_orphan ? replica.timing.orphan_lifetime : replica.timing.server_settle_delay;
  return replica.scheduler.GetTime() - start_time >= delay + turn * replica.timing.server_settle_delay;
}

Task<Result<>> SettleIfDue(HealContext& context, Key key, OutageMonitor& monitor) {
  Replica& replica = context.replica;
  // The scanned row may be outdated, and an orphan that has changed since must not be deleted.
  const std::optional<std::string> row = replica.store.Get(Table::kUnsettled, key);
  if (!row || !IsDue(context, key, DecodeTrusted<UnsettledRow>(*row), monitor)) co_return {};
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
    co_await context.scheduler.YieldIfStepOver();
    if (!replica.identity.AreAllVoting()) co_return false;
    replica.records.DropTombstones(row);
  }
  co_return young_count == 0;
}

}  // namespace

Task<> SettleAbandonedChanges(HealContext& context) {
  Replica& replica = context.replica;
  OutageMonitor monitor(context);
  TaskGroup settles(context.scheduler);
  while (true) {
    co_await context.scheduler.Sleep(replica.timing.server_settle_delay / kSweepsPerDelay);
    for (TableCursor cursor(replica.store, Table::kUnsettled, kBatchSize); !cursor.IsAtEnd();) {
      co_await context.scheduler.YieldIfStepOver();
      std::vector<Row> rows = co_await cursor.ReadBatch();
      if (IsBehindPeer(context)) break;
      for (Row& row : rows) {
        if (!IsDue(context, row.key, DecodeTrusted<UnsettledRow>(row.value), monitor)) continue;
        co_await settles.WaitUntilBelow(kMaxConcurrentSettles);
        settles.Spawn(SettleIfDue(context, std::move(row.key), monitor));
      }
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
