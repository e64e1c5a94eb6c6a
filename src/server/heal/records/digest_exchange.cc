#include "server/heal/records/digest_exchange.h"

#include <algorithm>
#include <span>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/peer_header_check.h"
#include "server/heal/records/catch_up_sender.h"
#include "server/heal/records/record_transfer.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kDigestSize = 256;
// Covers the index lookups, blob reads and syncs that a digest waits for.
constexpr size_t kMaxConcurrentDigests = 16;
// Most disagreements are accepts in flight, or end when the other peer proves the version chosen.
constexpr int kDigestCountBeforeRepair = 3;
constexpr size_t kMaxConcurrentRepairs = 16;
constexpr size_t kMaxRetiredLaggingCount = 8;
constexpr size_t kMaxSkippedCount = 32'768;
// Skipped keys cost a digest once the backlog's age exceeds this fraction of Timing::max_backlog_age.
constexpr int kConfirmationDivisor = 5;

}  // namespace

Task<> DigestExchange::Run(size_t peer_index) {
  const Duration interval = context_.replica.timing.digest_interval;
  const Duration confirmation_age = context_.replica.timing.max_backlog_age / kConfirmationDivisor;
  for (Confirmation awaited;;) {
    co_await context_.scheduler.Sleep(interval / 2 + context_.scheduler.DrawDuration(interval));
    if (!monitor_.IsVoting(peer_index)) behind_times_[peer_index] = context_.scheduler.GetTime();
    // Reading the pending table sorts its new rows, which is wasted on a peer that cannot answer.
    if (is_sweeping_[peer_index] || !monitor_.IsVoting(peer_index)) continue;
    if (!awaited.skipped.empty()) {
      co_await RemoveReachedKeys(peer_index, awaited.skipped);
      if (awaited.skipped.empty()) RecordConfirmation(peer_index, awaited.time);
      if (is_sweeping_[peer_index]) continue;
    }
    // A key that has just changed will probably change again, and its accept may still be in flight.
    Sweep sweep{peer_index, context_.scheduler.GetTime() - interval / 2};
    // A replica that refuses or misses the accepts of a busy key would lack it as long as it stays busy.
    if (!awaited.skipped.empty() && awaited.time < context_.scheduler.GetTime() - confirmation_age) {
      CountBranch("busy key is repaired");
      sweep.lagging = awaited.skipped;
    }
    const TimePoint covered_time = GetOldestDeferralTime();
    if (!co_await RunSweep(sweep) || sweep.skipped.size() >= kMaxSkippedCount) continue;
    if (sweep.skipped.empty()) {
      RecordConfirmation(peer_index, covered_time);
      awaited = {};
    } else if (awaited.skipped.empty() &&
               GetBacklogAge(peer_index).value_or(Duration::max()) > confirmation_age) {
      awaited = {covered_time, std::move(sweep.skipped)};
    }
  }
}

TimePoint DigestExchange::GetOldestDeferralTime() const {
  TimePoint time = seal_time_;
  for (const auto& [batch_index, batch_time] : reported_batches_) time = std::min(time, batch_time);
  return time;
}

Task<> DigestExchange::RemoveReachedKeys(size_t peer_index, std::vector<LaggingKey>& keys) {
  while (!keys.empty()) {
    const std::span<const LaggingKey> last_keys = std::span(keys).last(std::min(kDigestSize, keys.size()));
    StateBatch batch(context_.replica.records, GetKeys(last_keys));
    std::vector<BatchItem> targets = batch.ListItems();
    for (BatchItem& target : targets) target.version = last_keys[target.index].version;
    if (!co_await SendDigest(peer_index, batch, targets, /*is_repair=*/false) || !targets.empty()) co_return;
    keys.resize(keys.size() - last_keys.size());
  }
}

void DigestExchange::RecordConfirmation(size_t peer_index, TimePoint time) {
  const TimePoint now = context_.scheduler.GetTime();
  if (confirmation_times_[peer_index] < now - context_.replica.timing.max_backlog_age)
    behind_times_[peer_index] = now;
  if (time > confirmation_times_[peer_index].value_or(TimePoint::min()))
    confirmation_times_[peer_index] = time;
}

bool DigestExchange::WasRecentlyBehind(size_t peer_index) const {
  const TimePoint limit = context_.scheduler.GetTime() - context_.replica.timing.max_backlog_age;
  return confirmation_times_[peer_index] < limit || behind_times_[peer_index] >= limit;
}

std::optional<Duration> DigestExchange::GetBacklogAge(size_t peer_index) const {
  if (context_.replica.records.GetWorkTables().GetBacklog(peer_index).key_count == 0) return Duration::zero();
  const std::optional<TimePoint>& time = confirmation_times_[peer_index];
  return time ? std::optional(context_.scheduler.GetTime() - *time) : std::nullopt;
}

// Any limit on the batches in flight would fall behind the accepts once turns are long.
Task<> DigestExchange::ReportDeferredKeys() {
  TaskScope reports;
  while (true) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval);
    for (const DeferredKeys::BatchIndex index :
         context_.replica.records.GetWorkTables().GetDeferredKeys().SealBatches()) {
      if (reported_batches_.emplace(index, seal_time_).second) reports.Spawn(ReportDeferredBatch(index));
    }
    seal_time_ = context_.scheduler.GetTime();
  }
}

Task<> DigestExchange::ReportDeferredBatch(DeferredKeys::BatchIndex batch_index) {
  const Duration interval = context_.replica.timing.digest_interval;
  // The random delay spreads the work, and usually lets one peer's digest clear the marks of both.
  co_await context_.scheduler.Sleep(interval / 4 + context_.scheduler.DrawDuration(interval));
  if (co_await SendDeferredDigests(batch_index) > kMaxRetiredLaggingCount) {
    // The accepts are probably still in the queue of a busy peer, and rows would add to everyone's load.
    CountBranch("deferred batch reported again");
    co_await context_.scheduler.Sleep(interval);
    co_await SendDeferredDigests(batch_index);
  }
  // The digests to a frozen peer all fail at once, and their batches must not end in one turn.
  while (context_.scheduler.GetTime() < next_retirement_time_)
    co_await context_.scheduler.SleepUntil(next_retirement_time_);
  const TimePoint start_time = context_.scheduler.GetTime();
  RecordTable& records = context_.replica.records;
  std::vector<RowKey> rows;
  for (const Key& key : records.GetWorkTables().GetDeferredKeys().LoadBatch(batch_index)) {
    if (records.LoadState(key).pending_peers.none() || records.GetRecordStore().TryLoadRow(key)) continue;
    for (const Table table : kRecordTables) rows.push_back({table, key});
  }
  const RowPins pins = co_await context_.replica.store.PinRows(std::move(rows));
  records.RetireDeferredBatch(batch_index, /*logs_missed_records=*/true);
  reported_batches_.erase(batch_index);
  const TimePoint now = context_.scheduler.GetTime();
  next_retirement_time_ = now + std::min(now - start_time, context_.replica.timing.repair_step);
}

Task<size_t> DigestExchange::SendDeferredDigests(DeferredKeys::BatchIndex batch_index) {
  const std::vector<Key> keys =
      context_.replica.records.GetWorkTables().GetDeferredKeys().LoadBatch(batch_index);
  size_t lagging_count = 0;
  const auto send_digest = [&](size_t peer_index) -> Task<> {
    StateBatch batch(context_.replica.records, keys);
    std::vector<BatchItem> targets = batch.ListItems();
    if (co_await SendDigest(peer_index, batch, targets, /*is_repair=*/false)) lagging_count += targets.size();
  };
  TaskGroup digests(context_.scheduler);
  for (const size_t peer_index : context_.replica.identity.GetPeerIndexes())
    digests.Spawn(send_digest(peer_index));
  co_await digests.WaitForAll();
  co_return lagging_count;
}

Task<bool> DigestExchange::BringPeersUpToDate(std::optional<size_t> excluded_replica) {
  RecordTable& records = context_.replica.records;
  const TimePoint start_time = context_.scheduler.GetTime();
  for (const DeferredKeys::BatchIndex batch_index : records.GetWorkTables().GetDeferredKeys().SealBatches()) {
    records.RetireDeferredBatch(batch_index);
    co_await context_.scheduler.Yield();
  }
  for (const size_t peer_index : context_.replica.identity.GetPeerIndexes()) {
    if (peer_index == excluded_replica) continue;
    while (is_sweeping_[peer_index]) co_await sweep_finished_.Wait();
    Sweep sweep{peer_index, kNoDeadline};
    if (!co_await RunSweep(sweep)) co_return false;
    RecordConfirmation(peer_index, start_time);
  }
  co_return true;
}

Task<bool> DigestExchange::RunSweep(Sweep& sweep) {
  const size_t peer_index = sweep.peer_index;
  Replica& replica = context_.replica;
  is_sweeping_[peer_index] = true;
  TaskGroup digests(context_.scheduler);
  TaskGroup repairs(context_.scheduler);
  const auto start_repairs = [&](size_t min_key_count) -> Task<> {
    while (sweep.lagging.size() >= min_key_count && !sweep.has_failed) {
      repairs.Spawn(RepairLaggingKeys(sweep));
      co_await repairs.WaitUntilBelow(kMaxConcurrentDigests);
    }
  };
  // The log comes first, because the records that the peer refuses get pending marks.
  const Clock start_clock = replica.identity.GetClock().Tick();
  sweep.has_failed = !co_await SendMissedLog(context_, peer_index);
  TableCursor cursor(replica.store, replica.records.GetWorkTables().GetPendingTable(peer_index), kDigestSize);
  while (!sweep.has_failed && !cursor.IsAtEnd()) {
    digests.Spawn(ReportBatch(sweep, GetKeys(co_await cursor.ReadBatch())));
    co_await digests.WaitUntilBelow(sweep.has_answered ? kMaxConcurrentDigests : 1);
    co_await start_repairs(kDigestSize);
  }
  co_await digests.WaitForAll();
  co_await start_repairs(1);
  co_await repairs.WaitForAll();
  const bool is_complete = !sweep.has_failed && !sweep.has_unrepaired_key;
  if (is_complete) co_await ReleaseHeldTombstones(replica, peer_index, start_clock);
  is_sweeping_[peer_index] = false;
  sweep_finished_.NotifyAll();
  co_return is_complete;
}

Task<> DigestExchange::ReportBatch(Sweep& sweep, std::vector<Key> keys) {
  StateBatch batch(context_.replica.records, std::move(keys));
  std::vector<BatchItem> targets = batch.ListItems();
  const bool has_answered = co_await SendDigest(sweep.peer_index, batch, targets, /*is_repair=*/true, &sweep);
  (has_answered ? sweep.has_answered : sweep.has_failed) = true;
  for (const BatchItem& target : targets)
    sweep.lagging.push_back({batch.GetKey(target.index), target.version});
}

Task<bool> DigestExchange::SendDigest(size_t peer_index, StateBatch& batch, std::vector<BatchItem>& targets,
                                      bool is_repair, Sweep* sweep) {
  Replica& replica = context_.replica;
  // Each digest stores a log position.
  if (replica.store.GetLogSpace() == LogSpace::kExhausted) co_return false;
  DigestRequest request{.is_repair = is_repair};
  request.items.reserve(targets.size());
  std::vector<BatchItem> reported;
  const auto add_item = [&](const BatchItem& target) {
    const KeyState& state = batch.GetState(target.index);
    if (!state.pending_peers[peer_index]) return;
    // A complete sweep releases the held tombstones, so it skips none.
    if (sweep != nullptr && state.change_time >= sweep->change_time_limit && !state.traits.is_tombstone) {
      if (sweep->skipped.size() < kMaxSkippedCount)
        sweep->skipped.push_back({batch.GetKey(target.index), state.version});
      return;
    }
    request.items.push_back({batch.GetKey(target.index), state.version, state.IsChosen()});
    reported.push_back({target.index, target.version.HasRecord() ? target.version : state.version});
  };
  if (!co_await context_.VisitStates(batch, targets, add_item)) co_return false;
  targets = std::move(reported);
  if (targets.empty()) co_return true;
  request.header = replica.identity.AnnouncePosition();
  co_await replica.WaitUntilDurable();
  // Deferred keys must not accumulate while a peer is frozen.
  const TimePoint deadline =
      is_repair ? kNoDeadline : context_.scheduler.GetTime() + replica.timing.round_timeout / 2;
  const Outcome<DigestReply> reply =
      co_await CallReplica(context_.GetPeers(), peer_index, std::move(request), deadline);
  if (!reply || reply->versions.size() != targets.size() ||
      CheckPeerHeader(replica, reply->header) != Status::kOk)
    co_return false;
  std::vector<BatchItem> lagging;
  auto peer_version = reply->versions.begin();
  const auto clear_mark = [&](const BatchItem& target) {
    if (*peer_version < target.version) lagging.push_back(target);
    batch.ClearPendingMark(target.index, *peer_version++, peer_index);
  };
  if (!co_await context_.VisitStates(batch, targets, clear_mark)) co_return false;
  if (is_repair) batch.ForgetStates();
  targets = std::move(lagging);
  co_return true;
}

Task<> DigestExchange::RepairLaggingKeys(Sweep& sweep) {
  const auto first_key = sweep.lagging.end() - std::min<ptrdiff_t>(kDigestSize, std::ssize(sweep.lagging));
  std::vector<LaggingKey> keys(std::make_move_iterator(first_key),
                               std::make_move_iterator(sweep.lagging.end()));
  sweep.lagging.erase(first_key, sweep.lagging.end());
  // A key that an earlier sweep skipped may be listed twice. The visit of one item would outdate the loaded
  // state of the other.
  std::ranges::sort(keys, std::greater(),
                    [](const LaggingKey& each) { return std::tie(each.key, each.version); });
  keys.erase(std::ranges::unique(keys, {}, &LaggingKey::key).begin(), keys.end());
  StateBatch batch(context_.replica.records, GetKeys(keys));
  std::vector<BatchItem> targets = batch.ListItems();
  for (BatchItem& target : targets) target.version = keys[target.index].version;
  const auto repeat_digest = [&]() -> Task<bool> {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval / 2);
    const bool has_answered = co_await SendDigest(sweep.peer_index, batch, targets);
    sweep.has_failed |= !has_answered;
    co_return has_answered;
  };
  for (int digest_count = 0; digest_count < kDigestCountBeforeRepair && !targets.empty(); ++digest_count) {
    if (!co_await repeat_digest()) co_return;
  }
  TaskGroup repairs(context_.scheduler);
  Duration min_age = ExtendTimeout({}, context_.GetClientDelay(), context_.replica.timing);
  // A barrier skips no key, and a contended one never reaches that age. Its reported version does.
  if (sweep.change_time_limit == kNoDeadline) {
    const TimePoint end_time = context_.scheduler.GetTime() + std::exchange(min_age, {});
    while (!targets.empty() && context_.scheduler.GetTime() < end_time) {
      CountBranch("barrier waits for queued accepts");
      if (!co_await repeat_digest()) co_return;
    }
  }
  for (const BatchItem& target : targets) {
    const RowPins pins =
        co_await context_.replica.records.LoadRows(batch.GetKey(target.index), KeyAccess::kState);
    // The accept may still wait in the queue of the peer, and a repair would preempt its client.
    if (min_age > Duration() && context_.replica.records.LoadState(batch.GetKey(target.index)).change_time >
                                    context_.scheduler.GetTime() - min_age)
      continue;
    CountBranch("healer repairs an unchosen version");
    co_await repairs.WaitUntilBelow(kMaxConcurrentRepairs);
    repairs.Spawn(context_.GetOwnRegisters().GetProposer().Repair(
        batch.GetKey(target.index), context_.replica.identity.GetReplicaIndex()));
  }
  co_await repairs.WaitForAll();
  if (!co_await SendDigest(sweep.peer_index, batch, targets)) sweep.has_failed = true;
  sweep.has_unrepaired_key |= !targets.empty();
}

Task<Outcome<DigestReply>> DigestExchange::HandleDigest(const DigestRequest& request) {
  Replica& replica = context_.replica;
  Identity& identity = replica.identity;
  if (request.is_repair) co_await context_.scheduler.SwitchPriority(TaskPriority::kRepair);
  if (const Status status = CheckPeerHeader(replica, request.header); status != Status::kOk)
    co_return tl::unexpected(status);
  const size_t peer_index = request.header.member_index % kReplicaCount;
  StateBatch batch(replica.records, GetKeys(request.items));
  std::vector<BatchItem> items = batch.ListItems();
  std::vector<BatchItem> missing;
  DigestReply reply{.versions = std::vector<Version>(items.size())};
  const auto compare_version = [&](const BatchItem& item) {
    const DigestItem& held = request.items[item.index];
    const Version version = batch.ClearPendingMark(item.index, held.version, peer_index);
    reply.versions[item.index] = version;
    const bool is_learnable = held.is_chosen || !IsEnabled(SafetyRule::kLearnNeedsChosen);
    if (request.is_repair && held.version > version && is_learnable) missing.push_back({item.index, version});
  };
  if (!co_await context_.VisitStates(batch, items, compare_version))
    co_return tl::unexpected(Status::kWrongEpoch);
  co_await FetchRecords(context_, peer_index, batch, missing);
  if (!identity.IsVoterInSameEpoch(request.header)) co_return tl::unexpected(Status::kWrongEpoch);
  for (const BatchItem& item : missing) reply.versions[item.index] = item.version;
  reply.header = identity.AnnouncePosition();
  co_await replica.WaitUntilDurable();
  if (request.is_repair) batch.ForgetStates();
  co_return reply;
}

}  // namespace mendfs
