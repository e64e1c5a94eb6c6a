#include "server/heal/membership/range_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/membership/range_plan.h"
#include "server/heal/records/lost_key_repair.h"
#include "server/heal/records/unreadable_versions.h"
#include "server/heal/repair_job.h"

namespace mendfs {
namespace {

// The sources take turns to send a stripe, and the other one sends its checksums.
constexpr uint32_t kStripeCount = 32;
constexpr size_t kMaxConcurrentStripes = 8;
// Of one stripe. The reads of all stripes reach a peer together, and it parses them ahead of its clients.
constexpr size_t kMaxConcurrentReads = 8;
constexpr size_t kMaxConcurrentRewrites = 2;
// Of one ingestion. Another one is collected meanwhile.
constexpr size_t kMaxIngestedRowCount = 524'288;
constexpr size_t kMaxIngestedBytes = size_t{64} << 20U;

constexpr size_t kCopyClockCounter = 20;
// Of a row of Table::kMetadata.
constexpr std::string_view kProgressKey = "copy progress";

// A copy resumes only with equal parameters.
struct CopyParameters {
  Epoch epoch = 0;
  uint32_t source_count = 0;
  SlotRange slots;

  bool operator==(const CopyParameters&) const = default;
};

struct CopyProgress {
  CopyParameters parameters;
  Clock start_clock = 0;
  std::vector<KeyRange> stripes;  // What remains of each.
};

CopyProgress LoadOrStartProgress(Replica& replica, const CopyParameters& parameters) {
  if (const std::optional<std::string> row = replica.store.Get(Table::kMetadata, kProgressKey)) {
    if (auto progress = DecodeTrusted<CopyProgress>(*row); progress.parameters == parameters) {
      CountBranch("learner resumes its copy");
      spdlog::info("resuming the copy of the records, of which this server has {}",
                   CountRecords(replica.store));
      return progress;
    }
  }
  ForgetCopyProgress(replica.store);
  replica.lost_keys.Clear();
  CopyProgress progress{parameters, replica.identity.GetClock().Tick()};
  const auto [begin, end] = parameters.slots;
  const uint32_t slot_count = (end - begin + kStripeCount - 1) / kStripeCount;
  for (uint32_t slot = begin; slot < end; slot += slot_count)
    progress.stripes.push_back(SlotRange{slot, std::min(slot + slot_count, end)}.GetKeyRange());
  return progress;
}

class RangeCopy {
 public:
  RangeCopy(HealContext& context, std::vector<CopySource> sources, SlotRange slots)
      : context_(context),
        sources_(std::move(sources)),
        progress_(LoadOrStartProgress(
            replica_, {replica_.identity.GetEpoch(), static_cast<uint32_t>(sources_.size()), slots})) {}

  // Returns the clock at the start of the copy.
  Task<Clock> Run() {
    TaskGroup stripes(context_.scheduler);
    for (size_t index = 0; index < progress_.stripes.size(); ++index) {
      co_await stripes.WaitUntilBelow(kMaxConcurrentStripes);
      stripes.Spawn(CopyStripe(index));
    }
    co_await stripes.WaitForAll();
    co_await ingestions_.WaitForAll();
    co_await IngestRuns();
    co_return progress_.start_clock;
  }

 private:
  Task<> CopyStripe(size_t stripe_index) {
    for (KeyRange& range = progress_.stripes[stripe_index]; range.begin < range.end;) {
      const std::shared_ptr<RangePage> page = co_await ReadPage(range, stripe_index % sources_.size());
      Result<RangePlan> plan = MakeError(EAGAIN);
      if (page) {
        plan = co_await ComputeOnRepairThread(replica_.store,
                                              [begin = range.begin, page] { return PlanRange(begin, page); });
      }
      if (!plan) {
        co_await context_.scheduler.Sleep(replica_.timing.digest_interval);
        continue;
      }
      co_await StoreDerivedRows(*plan);
      while (IsBatchFull()) {
        co_await ingestions_.WaitForAll();
        if (IsBatchFull()) ingestions_.Spawn(IngestRuns());
      }
      // The progress and the runs that it covers change together.
      range.begin = page->GetEnd();
      run_bytes_ += page->first.packed_records.size();
      row_count_ += plan->key_count;
      std::ranges::move(plan->runs, std::back_inserter(runs_));
    }
  }

  bool IsBatchFull() const {
    return run_bytes_ >= kMaxIngestedBytes || row_count_ >= LimitScanRowCount(kMaxIngestedRowCount);
  }

  Task<> IngestRuns() {
    const std::string progress_row = Encode(progress_);
    run_bytes_ = row_count_ = 0;
    if (!IsEnabled(SafetyRule::kProgressFollowsIngestion)) SaveProgress(progress_row);
    co_await replica_.records.IngestRecords(std::exchange(runs_, {}));
    SaveProgress(progress_row);
  }

  void SaveProgress(std::string_view row) {
    Store& store = replica_.store;
    store.InsertOrReplace(Table::kMetadata, kProgressKey, row,
                          store.Get(Table::kMetadata, kProgressKey).has_value());
  }

  Task<std::optional<ReadRangeReply>> ReadSource(size_t rank, KeyRange range,
                                                 std::vector<RangeChunk> known_chunks) {
    const CopySource& source = sources_[IsEnabled(SafetyRule::kLearnerCopiesBothPeers) ? rank : 0];
    Outcome<ReadRangeReply> reply = co_await CallReplica(
        *source.set, source.replica_index,
        ReadRangeRequest{range.begin, range.end, progress_.start_clock, std::move(known_chunks)});
    if (!reply || reply->end <= range.begin || reply->end > range.end) co_return std::nullopt;
    context_.ObservePeerClocks();
    for (const Key& key : reply->unpublished_guard_keys) {
      if (IsValidKey(key) && GetKind(key) == KeyKind::kGuard) replica_.records.GetChangedShards().Mark(key);
    }
    if (sources_.size() > 1 && !reply->has_missed_log[sources_[1 - rank].replica_index])
      had_empty_log_.set(rank);
    InheritLostKeys(replica_, source.replica_index, reply->lost_keys,
                    /*is_sole_source=*/sources_.size() == 1);
    co_return std::move(*reply);
  }

  // Returns null if a source does not answer.
  Task<std::shared_ptr<RangePage>> ReadPage(KeyRange range, size_t first_rank) {
    // A lone tombstone may otherwise hide an older record that the other source has yet to get from a missed
    // log. This must be known before either source scans the range.
    const bool may_skip_tombstones = had_empty_log_.all();
    std::optional<ReadRangeReply> first = co_await ReadSource(first_rank, range, {});
    if (!first || first->chunks.empty() || first->chunks.back().end != first->end) co_return nullptr;
    auto page = std::make_shared<RangePage>(RangePage{.first = std::move(*first)});
    if (sources_.size() > 1) {
      page->second = co_await ReadSource(1 - first_rank, {range.begin, page->first.end}, page->first.chunks);
      if (!page->second) co_return nullptr;
    }
    range.end = page->GetEnd();
    if (has_earlier_records_)
      page->local_rows = co_await replica_.records.GetRecordStore().Scan(range, SIZE_MAX, SIZE_MAX);
    page->lost_keys = replica_.lost_keys.List(range);
    page->copies_gates = IsEnabled(SafetyRule::kLearnerCopiesGate);
    if (may_skip_tombstones) page->horizon = replica_.identity.GetMetadata().horizon;
    co_return page;
  }

  // A rewrite carries blobs, and the holder of the version makes one too. Concurrent rewrites of a key
  // preempt each other, so most keys wait until the holder has finished.
  Task<Result<SnapshotPointer>> ReadDisputedKey(const Key& key) {
    Reader& reader = context_.GetOwnRegisters().GetReader();
    Result<SnapshotPointer> snapshot = co_await reader.Read(key, {.only_polls = true});
    if (!HasErrorCode(snapshot, EAGAIN)) co_return snapshot;
    while (rewrite_count_ >= kMaxConcurrentRewrites) co_await rewrite_finished_.Wait();
    ++rewrite_count_;
    snapshot = co_await reader.Read(key);
    --rewrite_count_;
    rewrite_finished_.NotifyAll();
    co_return snapshot;
  }

  // A read decides between the peers, with the blobs, so a learner never installs an unchosen version.
  Task<> CopyDisputedKey(Key key) {
    CountBranch("learner reads a disputed key");
    while (true) {
      if (const Result<SnapshotPointer> snapshot = co_await ReadDisputedKey(key)) {
        const Value& value = (*snapshot)->value;
        replica_.records.StoreLearned(key, {(*snapshot)->version, Encode(value)}, value, {});
        if (GetKind(key) == KeyKind::kGuard)
          replica_.records.MergeShardChanges(key, (*snapshot)->shard.recent);
        co_return;
      }
      if (co_await MarkLostIfUnreadable(context_, key)) co_return;
      co_await context_.scheduler.Sleep(replica_.timing.digest_interval);
    }
  }

  Task<> StoreDerivedRows(RangePlan& plan) {
    RecordTable& records = replica_.records;
    if (plan.skipped_tombstone_count > 0) CountBranch("learner skips a tombstone below the horizon");
    for (const auto& [key, record, value] : plan.records)
      records.StoreLearned(key, record, value, ReplicaMask().set());
    TaskGroup reads(context_.scheduler);
    for (Key& key : plan.disputed_keys) {
      co_await reads.WaitUntilBelow(kMaxConcurrentReads);
      reads.Spawn(CopyDisputedKey(std::move(key)));
    }
    co_await reads.WaitForAll();
    // After the guards, because a shard without one keeps no changes.
    for (const auto& [guard_key, changes] : plan.shard_changes) records.MergeShardChanges(guard_key, changes);
    replica_.identity.CoverClock(plan.max_clock);
    records.GetAudits().AddUnqueuedFiles(plan.files.file_count, plan.files.file_bytes);
    TombstoneQueue& tombstones = records.GetWorkTables().GetTombstones();
    for (size_t index = 0; index < plan.tombstones.size(); ++index) {
      tombstones.Add(plan.tombstones[index].key, plan.tombstones[index].version,
                     TombstoneListing::kUnverified);
      if ((index + 1) % kTombstonesPerRow == 0) tombstones.Flush();
    }
    tombstones.Flush();
    replica_.counters.learned_record_count += plan.key_count;
    records.EvictStates(kEvictionsPerUse *
                        (plan.records.size() + plan.disputed_keys.size() + plan.shard_changes.size()));
    co_await replica_.WaitUntilDurable();
  }

  // A row is dropped in one step.
  static constexpr size_t kTombstonesPerRow = 256;

  HealContext& context_;
  Replica& replica_ = context_.replica;
  std::vector<CopySource> sources_;
  CopyProgress progress_;         // Includes `runs_`.
  std::bitset<2> had_empty_log_;  // By rank: the source's missed log for the other source has been empty.
  bool has_earlier_records_ = CountRecords(replica_.store) > 0;
  std::vector<RowRun> runs_;
  size_t run_bytes_ = 0;
  size_t row_count_ = 0;
  size_t rewrite_count_ = 0;
  Signal rewrite_finished_{context_.scheduler};
  TaskGroup ingestions_{context_.scheduler};
};

}  // namespace

Clock GetCopyClock(const Store& store) { return store.GetCounter(kCopyClockCounter); }

void ForgetCopyProgress(Store& store) {
  if (store.Get(Table::kMetadata, kProgressKey)) store.Erase(Table::kMetadata, kProgressKey);
}

Task<> CopyRecords(HealContext& context, std::vector<CopySource> sources, SlotRange slots) {
  MENDFS_CHECK(sources.size() == 1 || sources.size() == 2);
  Replica& replica = context.replica;
  co_await replica.records.IngestRecords({});  // Waits for the records of a cancelled copy.
  const bool copies_peers =
      slots == SlotRange{} && std::ranges::all_of(sources, [&](const CopySource& source) {
        return source.set == &context.GetPeers();
      });
  const Clock start_clock = co_await RangeCopy(context, std::move(sources), slots).Run();
  if (copies_peers) replica.store.SetCounter(kCopyClockCounter, start_clock);
  ForgetCopyProgress(replica.store);
}

}  // namespace mendfs
