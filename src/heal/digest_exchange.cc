#include "heal/digest_exchange.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "heal/table_cursor.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// Small enough that a batch delays foreground requests by about a millisecond.
constexpr size_t kDigestSize = 256;
// Most disagreements are accepts in flight, or end when the other peer proves the version chosen.
constexpr int kDigestCountBeforeRepair = 3;
constexpr size_t kMaxConcurrentRepairs = 16;

}  // namespace

Task<> DigestExchange::Run(size_t peer_index) {
  const Duration interval = context_.replica.timing.digest_interval;
  while (true) {
    co_await context_.scheduler.Sleep(interval / 2 + context_.scheduler.DrawDuration(interval));
    // A key that has just changed will probably change again, and its accept may still be on its way to the
    // peer.
    if (!is_sweeping_[peer_index]) co_await Sweep(peer_index, context_.scheduler.GetTime() - interval / 2);
  }
}

Task<bool> DigestExchange::BringPeersUpToDate() {
  for (const size_t peer_index : context_.replica.identity.GetPeerIndexes()) {
    while (is_sweeping_[peer_index]) co_await sweep_finished_.Wait();
    if (!co_await Sweep(peer_index, kNoDeadline)) co_return false;
  }
  co_return true;
}

Task<bool> DigestExchange::Sweep(size_t peer_index, TimePoint change_time_limit) {
  RecordTable& records = context_.replica.records;
  is_sweeping_[peer_index] = true;
  TableCursor cursor(context_.replica.store, records.GetPendingTable(peer_index), kDigestSize);
  std::vector<Target> lagging;
  bool is_reachable = true;
  bool is_complete = true;
  while (is_reachable && !cursor.IsAtEnd()) {
    std::vector<Target> targets;
    for (Row& row : co_await cursor.ReadBatch()) {
      const KeyState& state = records.LoadState(row.key);
      if (state.change_time < change_time_limit) targets.push_back({std::move(row.key), state.version});
    }
    is_reachable = co_await SendDigest(peer_index, targets);
    records.EvictStates(2 * kDigestSize);
    std::ranges::move(targets, std::back_inserter(lagging));
    if (is_reachable && lagging.size() >= kDigestSize) {
      is_complete &= co_await RepairLaggingKeys(peer_index, std::exchange(lagging, {}));
    }
  }
  is_complete &= is_reachable && co_await RepairLaggingKeys(peer_index, std::move(lagging));
  is_sweeping_[peer_index] = false;
  sweep_finished_.NotifyAll();
  co_return is_complete;
}

Task<bool> DigestExchange::SendDigest(size_t peer_index, std::vector<Target>& targets) {
  Replica& replica = context_.replica;
  DigestRequest request;
  std::erase_if(targets, [&](const Target& target) {
    return !replica.records.LoadState(target.key).pending_peers[peer_index];
  });
  if (targets.empty()) co_return true;
  for (const Target& target : targets) {
    const KeyState& state = replica.records.LoadState(target.key);
    request.items.push_back({target.key, state.version, state.IsChosen()});
  }
  request.header = replica.identity.MakeHeader();
  co_await replica.WaitUntilDurable();
  const Outcome<DigestReply> reply =
      co_await CallReplica(context_.GetPeers(), peer_index, std::move(request));
  if (!reply || reply->versions.size() != targets.size() || !replica.identity.IsFromPeer(reply->header) ||
      !replica.identity.ObserveHeader(reply->header) || !replica.identity.IsFellowVoter(reply->header)) {
    co_return false;
  }
  std::vector<Target> lagging;
  for (size_t index = 0; index < targets.size(); ++index) {
    replica.records.ClearPendingMark(targets[index].key, reply->versions[index], peer_index);
    if (reply->versions[index] < targets[index].version) lagging.push_back(std::move(targets[index]));
  }
  if (lagging.size() < targets.size()) replica.identity.Save();
  targets = std::move(lagging);
  co_return true;
}

Task<bool> DigestExchange::RepairLaggingKeys(size_t peer_index, std::vector<Target> targets) {
  for (int digest_count = 0; digest_count < kDigestCountBeforeRepair && !targets.empty(); ++digest_count) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval / 2);
    if (!co_await SendDigest(peer_index, targets)) co_return false;
  }
  TaskGroup repairs(context_.scheduler);
  for (const Target& target : targets) {
    CountBranch("healer repairs an unchosen version");
    co_await repairs.WaitUntilBelow(kMaxConcurrentRepairs);
    repairs.Spawn(context_.GetSession().proposer.Repair(target.key));
  }
  co_await repairs.WaitUntilBelow(1);
  co_return co_await SendDigest(peer_index, targets) && targets.empty();
}

Task<Outcome<DigestReply>> DigestExchange::HandleDigest(const DigestRequest& request) {
  Replica& replica = context_.replica;
  Identity& identity = replica.identity;
  if (!identity.IsFromPeer(request.header)) co_return tl::unexpected(Status::kMalformed);
  if (!identity.ObserveHeader(request.header) || !identity.IsFellowVoter(request.header)) {
    co_return tl::unexpected(Status::kWrongEpoch);
  }
  const size_t peer_index = request.header.server_index % kReplicaCount;
  std::vector<Key> missing_keys;
  for (const DigestItem& item : request.items) {
    const bool is_learnable = item.is_chosen || !IsEnabled(SafetyRule::kLearnNeedsChosen);
    if (is_learnable && item.version > replica.records.LoadState(item.key).version)
      missing_keys.push_back(item.key);
  }
  if (!missing_keys.empty()) co_await LearnRecords(peer_index, std::move(missing_keys));
  if (!identity.IsFellowVoter(request.header)) co_return tl::unexpected(Status::kWrongEpoch);

  DigestReply reply;
  bool has_cleared_mark = false;
  for (const DigestItem& item : request.items) {
    has_cleared_mark |= replica.records.ClearPendingMark(item.key, item.version, peer_index);
    reply.versions.push_back(replica.records.LoadState(item.key).version);
  }
  if (has_cleared_mark) identity.Save();
  replica.records.EvictStates(2 * request.items.size());
  reply.header = identity.MakeHeader();
  co_await replica.WaitUntilDurable();
  co_return reply;
}

// A replica learns only from its own fetches, so it knows whether it has dropped a tombstone since the peer
// read the record. A record that arrives after such a drop could be older than that tombstone.
Task<> DigestExchange::LearnRecords(size_t peer_index, std::vector<Key> keys) {
  Replica& replica = context_.replica;
  const Epoch epoch = replica.identity.GetEpoch();
  const HealContext::Step step = context_.BeginStep();
  while (!keys.empty()) {
    const uint64_t drop_count = replica.records.GetDropCount();
    const auto fetched = co_await CallReplica(context_.GetPeers(), peer_index, FetchRequest{keys});
    if (!fetched || fetched->empty() || fetched->size() > keys.size() || replica.identity.GetEpoch() != epoch)
      co_return;
    if (replica.records.GetDropCount() != drop_count) {
      CountBranch("fetch repeated after a tombstone drop");
      continue;
    }
    context_.ObservePeerClocks();
    for (size_t index = 0; index < fetched->size(); ++index) {
      const auto& [record, is_chosen] = (*fetched)[index];
      const Result<Value> value = DecodeValue(keys[index], record.value);
      if (!value || (!is_chosen && IsEnabled(SafetyRule::kLearnNeedsChosen))) continue;
      if (replica.records.StoreLearned(keys[index], record, *value, ReplicaMask().set(peer_index))) {
        ++replica.counters.learned_record_count;
      }
    }
    replica.identity.Save();
    keys.erase(keys.begin(), keys.begin() + std::ssize(*fetched));
  }
  co_await context_.FinishStep(step);
}

Task<Outcome<FetchRequest::Reply>> DigestExchange::HandleFetch(const FetchRequest& request) {
  RecordTable& records = context_.replica.records;
  FetchRequest::Reply reply;
  size_t byte_count = 0;
  for (size_t index = 0; index < request.keys.size() && byte_count < kMaxBatchBytes / 2; ++index) {
    reply.push_back(
        {records.LoadRecord(request.keys[index]), records.LoadState(request.keys[index]).IsChosen()});
    byte_count += reply.back().record.value.size();
  }
  co_await context_.replica.WaitUntilDurable();
  co_return reply;
}

}  // namespace mendfs
