#include "heal/range_copy.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "heal/lost_key_repair.h"
#include "protocol/scan_merge.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentReads = 128;

Task<> ScanSource(HealContext& context, CopySource source, const KeyRange& range, ScanReply& page) {
  while (true) {
    if (Outcome<ScanReply> reply = co_await CallReplica(
            *source.set, source.replica_index,
            ScanRequest{.begin = range.begin, .end = range.end, .lists_lost_keys = true})) {
      page = std::move(*reply);
      co_return;
    }
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

// A version that only one peer holds may or may not have been chosen with the lost disk. A read decides that
// between the peers, with its blobs, so a learner never installs an unchosen version.
Task<> CopyDisputedKey(HealContext& context, Key key) {
  CountBranch("learner reads a disputed key");
  while (true) {
    if (const Result<SnapshotPointer> snapshot = co_await context.GetSession().reader.Read(key)) {
      const Value& value = (*snapshot)->value;
      context.replica.records.StoreLearned(key, {(*snapshot)->version, Encode(value)}, value, {});
      if (GetKind(key) == KeyKind::kGuard)
        context.replica.records.MergeShardChanges(key, (*snapshot)->shard.recent);
      co_return;
    }
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

// One peer may have dropped a tombstone that the other still holds. No record then says as much as the
// tombstone, because it stands for any history up to the horizon.
bool IsCoveredByHorizon(const ScanRowPair& pair, Clock horizon) {
  if (pair.first != nullptr && pair.second != nullptr) return false;
  const Record& record = (pair.first != nullptr ? pair.first : pair.second)->record;
  const Result<Value> value = Decode<Value>(record.value);
  return value && value->IsTombstone() &&
         std::max(record.version.ballot.clock, value->GetMaxClock()) <= horizon;
}

using PagePair = std::array<ScanReply, 2>;

Task<> ScanSources(HealContext& context, KeyRange range, const std::vector<CopySource>& sources,
                   PagePair& pages) {
  TaskGroup scans(context.scheduler);
  for (size_t rank = 0; rank < sources.size(); ++rank) {
    scans.Spawn(ScanSource(context, sources[IsEnabled(SafetyRule::kLearnerCopiesBothPeers) ? rank : 0], range,
                           pages[rank]));
  }
  co_await scans.WaitForAll();
  if (sources.size() == 1) pages[1] = pages[0];
  context.ObservePeerClocks();
}

Task<> InstallPage(HealContext& context, const MergedScan& merged, TaskGroup& reads) {
  Replica& replica = context.replica;
  for (const ScanRowPair& pair : merged.pairs) {
    if (!context.IsInOwnSet(pair.GetKey())) continue;
    const auto [first, second] = pair;
    if (replica.lost_keys.Contains(pair.GetKey())) continue;
    if (IsCoveredByHorizon(pair, replica.identity.GetMetadata().horizon)) {
      CountBranch("learner skips a tombstone below the horizon");
    } else if (const Result<Value> value =
                   pair.IsAgreed() ? Decode<Value>(first->record.value) : MakeError(EAGAIN);
               !value) {
      co_await reads.WaitUntilBelow(kMaxConcurrentReads);
      reads.Spawn(CopyDisputedKey(context, pair.GetKey()));
    } else {
      replica.records.StoreLearned(first->key, first->record, *value, ReplicaMask().set());
      if (GetKind(first->key) == KeyKind::kGuard) {
        for (const ScanRow* row : {first, second})
          replica.records.MergeShardChanges(row->key, row->shard_changes);
      }
    }
    ++replica.counters.learned_record_count;
  }
  replica.records.EvictStates(kEvictionsPerUse * merged.pairs.size());
}

}  // namespace

// The sources scan the next page while this replica installs the current one.
Task<> CopyRecords(HealContext& context, std::vector<CopySource> sources, SlotRange slots) {
  MENDFS_CHECK(sources.size() == 1 || sources.size() == 2);
  context.replica.lost_keys.Clear();  // The copy starts at the first key again.
  const KeyRange range = slots.GetKeyRange();
  Store& store = context.replica.store;
  PagePair next_pages;
  TaskGroup scans(context.scheduler);
  TaskGroup reads(context.scheduler);
  scans.Spawn(ScanSources(context, range, sources, next_pages));
  LogPosition previous_page_position = 0;
  for (bool has_next_page = true; has_next_page;) {
    co_await scans.WaitForAll();
    const PagePair pages = std::exchange(next_pages, {});
    const MergedScan merged = MergeScans(pages[0], pages[1]);
    has_next_page = merged.next_key.has_value();
    if (merged.next_key)
      scans.Spawn(ScanSources(context, {*merged.next_key, range.end}, sources, next_pages));
    co_await context.scheduler.Yield();  // Sends the requests.
    InheritLostKeys(context.replica, pages);
    co_await InstallPage(context, merged, reads);
    co_await store.WaitUntilDurable(std::exchange(previous_page_position, store.GetPosition()));
  }
  co_await reads.WaitForAll();
}

}  // namespace mendfs
