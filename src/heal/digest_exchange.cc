#include "heal/digest_exchange.h"

#include <algorithm>
#include <ranges>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "heal/record_transfer.h"
#include "heal/table_cursor.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kDigestSize = 256;
// Covers the index lookups, blob reads and syncs that a digest waits for.
constexpr size_t kMaxConcurrentDigests = 8;
constexpr uint64_t kRowsPerRange = 16 * kDigestSize;
constexpr uint64_t kMaxRangeCount = 256;
// Most disagreements are accepts in flight, or end when the other peer proves the version chosen.
constexpr int kDigestCountBeforeRepair = 3;
constexpr size_t kMaxConcurrentRepairs = 16;
constexpr size_t kMaxRetiredLaggingCount = 8;

}  // namespace

Task<> DigestExchange::Run(size_t peer_index) {
  const Duration interval = context_.replica.timing.digest_interval;
  while (true) {
    co_await context_.scheduler.Sleep(interval / 2 + context_.scheduler.DrawDuration(interval));
    // Reading the pending table sorts its new rows, which is wasted on a peer that cannot answer.
    if (is_sweeping_[peer_index] || !monitor_.IsVoting(peer_index)) continue;
    // A key that has just changed will probably change again, and its accept may still be in flight.
    co_await RunSweep(peer_index, context_.scheduler.GetTime() - interval / 2);
  }
}

// Any limit on the batches in flight would fall behind the accepts once turns are long.
Task<> DigestExchange::ReportDeferredKeys() {
  TaskScope reports;
  while (true) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval);
    for (const DeferredKeys::BatchIndex index :
         context_.replica.records.GetWorkTables().GetDeferredKeys().SealBatches()) {
      if (reported_batches_.insert(index).second) reports.Spawn(ReportDeferredBatch(index));
    }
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
  context_.replica.records.RetireDeferredBatch(batch_index);
  reported_batches_.erase(batch_index);
}

Task<size_t> DigestExchange::SendDeferredDigests(DeferredKeys::BatchIndex batch_index) {
  RecordTable& records = context_.replica.records;
  std::array<std::vector<Target>, kReplicaCount> targets;
  const std::vector<Key> keys = records.GetWorkTables().GetDeferredKeys().LoadBatch(batch_index);
  records.WarmStates(keys);
  for (const Key& key : keys) {
    const KeyState& state = records.LoadState(key);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (state.pending_peers[index]) targets[index].push_back({key, state.version});
    }
  }
  size_t lagging_count = 0;
  const auto send_digest = [&](size_t peer_index) -> Task<> {
    if (co_await SendDigest(peer_index, targets[peer_index], /*is_repair=*/false))
      lagging_count += targets[peer_index].size();
  };
  TaskGroup digests(context_.scheduler);
  for (const size_t peer_index : context_.replica.identity.GetPeerIndexes())
    digests.Spawn(send_digest(peer_index));
  co_await digests.WaitForAll();
  co_return lagging_count;
}

Task<bool> DigestExchange::BringPeersUpToDate(std::optional<size_t> excluded_replica) {
  RecordTable& records = context_.replica.records;
  for (const DeferredKeys::BatchIndex batch_index : records.GetWorkTables().GetDeferredKeys().SealBatches()) {
    records.RetireDeferredBatch(batch_index);
    co_await context_.scheduler.Yield();
  }
  for (const size_t peer_index : context_.replica.identity.GetPeerIndexes()) {
    if (peer_index == excluded_replica) continue;
    while (is_sweeping_[peer_index]) co_await sweep_finished_.Wait();
    if (!co_await RunSweep(peer_index, kNoDeadline)) co_return false;
  }
  co_return true;
}

// Both peers of a replica that was away have the same marks. They start at opposite ends of the key space, so
// that each one sends half of the records and only confirms the other half.
std::vector<KeyRange> DigestExchange::PlanSweep(size_t peer_index) const {
  const Table table = context_.replica.records.GetWorkTables().GetPendingTable(peer_index);
  const uint64_t row_count = context_.replica.store.GetRowCount(table);
  std::vector<KeyRange> ranges(std::clamp<uint64_t>(row_count / kRowsPerRange, 1, kMaxRangeCount));
  for (size_t index = 1; index < ranges.size(); ++index) {
    const std::string slot = EncodeBigEndian(index * kSlotCount / ranges.size());
    ranges[index - 1].end = ranges[index].begin = slot.substr(slot.size() - sizeof(Slot));
  }
  if (table == Table::kPendingPrevious) std::ranges::reverse(ranges);
  return ranges;
}

Task<bool> DigestExchange::RunSweep(size_t peer_index, TimePoint change_time_limit) {
  Replica& replica = context_.replica;
  is_sweeping_[peer_index] = true;
  Sweep sweep{peer_index, change_time_limit};
  TaskGroup digests(context_.scheduler);
  TaskGroup repairs(context_.scheduler);
  const auto start_repairs = [&](size_t min_key_count) -> Task<> {
    while (sweep.lagging.size() >= min_key_count && !sweep.has_failed) {
      repairs.Spawn(RepairLaggingKeys(sweep));
      co_await repairs.WaitUntilBelow(kMaxConcurrentDigests);
    }
  };
  for (const KeyRange& range : PlanSweep(peer_index)) {
    TableCursor cursor(replica.store, replica.records.GetWorkTables().GetPendingTable(peer_index),
                       kDigestSize, range);
    while (!sweep.has_failed && !cursor.IsAtEnd()) {
      digests.Spawn(ReportBatch(sweep, GetKeys(co_await cursor.ReadBatch())));
      co_await digests.WaitUntilBelow(sweep.has_answered ? kMaxConcurrentDigests : 1);
      co_await start_repairs(kDigestSize);
    }
  }
  co_await digests.WaitForAll();
  co_await start_repairs(1);
  co_await repairs.WaitForAll();
  is_sweeping_[peer_index] = false;
  sweep_finished_.NotifyAll();
  co_return !sweep.has_failed && !sweep.has_unrepaired_key;
}

Task<> DigestExchange::ReportBatch(Sweep& sweep, std::vector<Key> keys) {
  RecordTable& records = context_.replica.records;
  // Also serves the fetch with which the peer reacts to the digest.
  const PrefetchHandle prefetched = co_await records.Prefetch(keys);
  std::vector<Target> targets;
  const bool is_same_epoch = co_await context_.VisitInSteps(keys, [&](Key& key) {
    const KeyState& state = records.LoadState(key);
    if (state.change_time < sweep.change_time_limit) targets.push_back({std::move(key), state.version});
  });
  if (is_same_epoch && targets.empty()) co_return;
  const bool has_answered = is_same_epoch && co_await SendDigest(sweep.peer_index, targets);
  (has_answered ? sweep.has_answered : sweep.has_failed) = true;
  std::ranges::move(targets, std::back_inserter(sweep.lagging));
}

Task<bool> DigestExchange::SendDigest(size_t peer_index, std::vector<Target>& targets, bool is_repair) {
  Replica& replica = context_.replica;
  DigestRequest request{.is_repair = is_repair};
  std::erase_if(targets, [&](const Target& target) {
    const KeyState& state = replica.records.LoadState(target.key);
    if (state.pending_peers[peer_index])
      request.items.push_back({target.key, state.version, state.IsChosen()});
    return !state.pending_peers[peer_index];
  });
  if (targets.empty()) co_return true;
  request.header = replica.identity.MakeHeader();
  co_await replica.WaitUntilDurable();
  // Deferred keys must not accumulate while a peer is frozen.
  const TimePoint deadline =
      is_repair ? kNoDeadline : context_.scheduler.GetTime() + replica.timing.round_timeout / 2;
  const Outcome<DigestReply> reply =
      co_await CallReplica(context_.GetPeers(), peer_index, std::move(request), deadline);
  if (!reply || reply->versions.size() != targets.size() || !replica.identity.IsFromPeer(reply->header) ||
      !replica.identity.ObserveHeader(reply->header) || !replica.identity.IsVoterInSameEpoch(reply->header)) {
    co_return false;
  }
  replica.identity.Save();
  std::vector<DigestItem> held_items;
  held_items.reserve(targets.size());
  std::vector<Target> lagging;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (reply->versions[index] < targets[index].version) lagging.push_back(targets[index]);
    held_items.push_back({std::move(targets[index].key), reply->versions[index]});
  }
  replica.records.WarmStates(std::views::transform(held_items, &DigestItem::key));
  replica.records.ClearPendingMarks(held_items, peer_index);
  if (is_repair) replica.records.ForgetStates(held_items);
  targets = std::move(lagging);
  co_return true;
}

Task<> DigestExchange::RepairLaggingKeys(Sweep& sweep) {
  const auto first = sweep.lagging.end() - std::min<ptrdiff_t>(kDigestSize, std::ssize(sweep.lagging));
  std::vector<Target> targets(first, sweep.lagging.end());
  sweep.lagging.erase(first, sweep.lagging.end());
  for (int digest_count = 0; digest_count < kDigestCountBeforeRepair && !targets.empty(); ++digest_count) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval / 2);
    if (!co_await SendDigest(sweep.peer_index, targets)) {
      sweep.has_failed = true;
      co_return;
    }
  }
  TaskGroup repairs(context_.scheduler);
  for (const Target& target : targets) {
    CountBranch("healer repairs an unchosen version");
    co_await repairs.WaitUntilBelow(kMaxConcurrentRepairs);
    repairs.Spawn(context_.GetSession().proposer.Repair(target.key));
  }
  co_await repairs.WaitForAll();
  if (!co_await SendDigest(sweep.peer_index, targets)) sweep.has_failed = true;
  sweep.has_unrepaired_key |= !targets.empty();
}

Task<Outcome<DigestReply>> DigestExchange::HandleDigest(const DigestRequest& request) {
  Identity& identity = context_.replica.identity;
  if (!identity.IsFromPeer(request.header)) co_return tl::unexpected(Status::kMalformed);
  if (!identity.ObserveHeader(request.header) || !identity.IsVoterInSameEpoch(request.header))
    co_return tl::unexpected(Status::kWrongEpoch);
  if (request.is_repair) co_return co_await HandleRepairDigest(request);
  const PrefetchHandle prefetched = co_await context_.replica.records.Prefetch(GetKeys(request.items));
  co_return co_await AnswerDigest(request);
}

Task<Outcome<DigestReply>> DigestExchange::HandleRepairDigest(const DigestRequest& request) {
  RecordTable& records = context_.replica.records;
  co_await context_.scheduler.SwitchPriority(TaskPriority::kRepair);
  const PrefetchHandle prefetched = co_await records.Prefetch(GetKeys(request.items));
  std::vector<Key> missing_keys;
  co_await context_.VisitInSteps(request.items, [&](const DigestItem& item) {
    const bool is_learnable = item.is_chosen || !IsEnabled(SafetyRule::kLearnNeedsChosen);
    if (item.version > records.LoadState(item.key).version && is_learnable) missing_keys.push_back(item.key);
  });
  co_await FetchRecords(context_, request.header.server_index % kReplicaCount, std::move(missing_keys));
  Outcome<DigestReply> reply = co_await AnswerDigest(request);
  if (reply) records.ForgetStates(request.items);
  co_return reply;
}

Task<Outcome<DigestReply>> DigestExchange::AnswerDigest(const DigestRequest& request) {
  Replica& replica = context_.replica;
  if (!replica.identity.IsVoterInSameEpoch(request.header)) co_return tl::unexpected(Status::kWrongEpoch);
  replica.identity.Save();
  const size_t peer_index = request.header.server_index % kReplicaCount;
  DigestReply reply{.versions = replica.records.ClearPendingMarks(request.items, peer_index)};
  reply.header = replica.identity.MakeHeader();
  co_await replica.WaitUntilDurable();
  co_return reply;
}

}  // namespace mendfs
