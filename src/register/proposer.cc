#include "register/proposer.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxKeyCount = 65536;
constexpr size_t kMaxAuthorCount = 128;
constexpr size_t kMaxCombinedCount = 32;
// Above this size, batching saves little beside the cost of the bytes.
constexpr size_t kMaxDeferredBlobBytes = size_t{64} << 10U;
constexpr int kFirstBusyDelayFactor = 4;  // Of the hedge delay.

Result<> KeepValue(Proposal& /*proposal*/) { return {}; }

struct Base {
  const ReadReply* reply = nullptr;
  bool is_chosen = false;
  Clock horizon = 0;
};

// Returns the highest version among the promises, if they form a quorum.
Base FindBase(const ReadReplies& replies) {
  Base base;
  size_t promise_count = 0;
  for (const auto& reply : replies) {
    if (!reply || !reply->is_promised) continue;
    ++promise_count;
    base.horizon = std::max(base.horizon, reply->horizon);
    if (base.reply != nullptr && reply->record.version == base.reply->record.version) {
      base.is_chosen = true;
    } else if (base.reply == nullptr || (reply->record.version > base.reply->record.version &&
                                         IsEnabled(SafetyRule::kContinueFromHigherVersion))) {
      base.reply = &*reply;
      base.is_chosen = reply->is_chosen;
    }
  }
  return promise_count >= kQuorumSize ? base : Base{};
}

// A directory is removed only when the chosen values of its entries are tombstones. Anything else is
// therefore one change on top of such a value, which was never chosen and now never can be.
void RevertUnchosenChange(Value& value) {
  CountBranch("unchosen entry of a removed directory reverted");
  value.content = {};
  value.intent.reset();
  if (!value.authors.empty()) value.authors.pop_back();
}

// A blob that was overwritten within its own accept may have been freed, and no descendant can need it.
void EraseOverwrittenBlobs(Value& value) {
  const Inode* inode = value.FindInode();
  if (inode == nullptr) return;
  const Extents extents = ResolveExtents({}, inode->extent_map.edits, {});
  std::erase_if(value.new_blobs, [&](const BlobId& id) {
    return std::ranges::count(inode->extent_map.pages, id, &Page::blob) == 0 &&
           std::ranges::none_of(extents, [&](const Extent& extent) { return extent.blob == id; });
  });
}

// After a refusal, a new ballot is faster than a last replica that waits for a lease to expire.
Task<bool> GatherVotes(Call<AcceptRequest>& call, GatherPlan plan, ClusterClient& cluster) {
  const TimePoint start_time = cluster.scheduler.GetTime();
  TimePoint deadline = kNoDeadline;
  co_await call.Gather(plan, [&] {
    const size_t vote_count = call.CountStatus(Status::kOk);
    if (vote_count >= kQuorumSize) return true;
    if (vote_count + call.CountStatus(Status::kPreempted) < kQuorumSize) return false;
    const TimePoint now = cluster.scheduler.GetTime();
    deadline = std::min(deadline, now + 2 * (now - start_time) + cluster.timing.hedge_delay);
    return now >= deadline;
  });
  co_return call.CountStatus(Status::kOk) >= kQuorumSize;
}

// Sends the same accept again while a quorum fails only for busy replicas. A new round would add a rewrite of
// the blobs to their load.
Task<bool> GatherAcceptances(Call<AcceptRequest>& call, GatherPlan plan, ClusterClient& cluster) {
  for (Duration delay = kFirstBusyDelayFactor * cluster.timing.hedge_delay;
       !co_await GatherVotes(call, plan, cluster); delay *= 2) {
    if (call.CountStatus(Status::kOk) + call.CountStatus(Status::kBusy) < kQuorumSize ||
        delay > cluster.timing.round_timeout) {
      co_return false;
    }
    co_await cluster.scheduler.Sleep(delay / 2 + cluster.scheduler.DrawDuration(delay / 2));
    CountBranch("accept sent again to busy replicas");
    call.ResetBusyReplicas();
  }
  co_return true;
}

}  // namespace

Proposer::Proposer(ClusterClient& cluster) : cluster_(cluster), id_(cluster.scheduler.DrawRandom()) {}

Proposer::KeyState& Proposer::TouchKey(const Key& key) {
  const TimePoint now = cluster_.scheduler.GetTime();
  keys_.Evict(now, cluster_.timing.ownership_lifetime, kMaxKeyCount, kEvictionsPerUse,
              [](std::string_view, const KeyState& state) { return !state.is_busy; });
  KeyState& state = keys_.Touch(key, now);
  if (!state.is_busy && (now >= state.ownership_expiry || now < state.contention_expiry))
    state.ownership.reset();
  return state;
}

void Proposer::MarkContended(KeyState& state) const {
  state.contention_expiry = cluster_.scheduler.GetTime() + 2 * cluster_.timing.lock_duration;
}

bool Proposer::IsContended(const Key& key) {
  const KeyState* state = keys_.Find(key);
  return state != nullptr && cluster_.scheduler.GetTime() < state->contention_expiry;
}

void Proposer::AssumeOwnership(const Key& key, Ballot ballot, Clock horizon) {
  KeyState& state = TouchKey(key);
  if (state.is_busy || (state.ownership && state.ownership->ballot > ballot)) return;
  state.ownership =
      std::make_unique<Ownership>(ballot, Version(), Value{.fence = horizon, .horizon = horizon});
  state.ownership_expiry = cluster_.scheduler.GetTime() + cluster_.timing.ownership_lifetime;
}

void Proposer::AdoptPromises(const Key& key, Ballot ballot, const ReadReplies& replies) {
  const Base base = FindBase(replies);
  if (base.reply != nullptr && !base.reply->record.version.HasRecord())
    AssumeOwnership(key, ballot, base.horizon);
}

Task<Result<>> Proposer::Update(Key key, Mutator mutator, UpdateMode mode) {
  Submission submission(cluster_.scheduler, mutator, mode);
  co_return co_await Submit(key, submission);
}

Task<Result<>> Proposer::Repair(Key key) {
  Submission submission(cluster_.scheduler, KeepValue, UpdateMode::kAlone);
  submission.is_repair = true;
  co_return co_await Submit(key, submission);
}

void Proposer::StartPrepare(const Key& key) {
  KeyState& state = TouchKey(key);
  if (state.is_busy || state.ownership || cluster_.scheduler.GetTime() < state.contention_expiry) return;
  rounds_.Spawn(RunRounds(key, state, true));
}

Task<Result<>> Proposer::Submit(const Key& key, Submission& submission) {
  KeyState& state = TouchKey(key);
  state.queue.push_back(submission);
  if (!state.is_busy) rounds_.Spawn(RunRounds(key, state, false));
  if (submission.is_linked()) co_await submission.finished.Wait();
  co_return std::move(submission.result);
}

Task<> Proposer::RunRounds(Key key, KeyState& state, bool prepares_first) {
  state.is_busy = true;
  ReplicaSet& set = cluster_.GetSetOfKey(key);
  if (prepares_first && set.HasQuorum()) {
    Round round{key, state, set};
    co_await AcquireKey(round);
  }
  while (!state.queue.empty()) {
    Round round{key, state, set};
    const Result<> result = co_await RunRound(round);
    if (!result) state.ownership.reset();
    UnlockKey(round);
    // Without a quorum the queued submissions would each wait for the same timeout in turn.
    if (HasErrorCode(result, EROFS)) round.submissions.splice(round.submissions.end(), state.queue);
    round.submissions.clear_and_dispose([&](Submission* submission) {
      if (!result) submission->result = result;
      submission->finished.NotifyAll();
    });
  }
  state.ownership_expiry = cluster_.scheduler.GetTime() + cluster_.timing.ownership_lifetime;
  state.is_busy = false;
}

Task<Result<>> Proposer::RunRound(Round& round) {
  Retry retry(cluster_);
  Result<bool> is_finished = co_await RunAttempt(round);
  while (is_finished && !*is_finished) {
    if (!co_await retry.BackOff()) {
      is_finished = MakeError(EROFS, "no two replicas accepted {} within the timeout", FormatKey(round.key));
      break;
    }
    is_finished = co_await RunAttempt(round);
  }
  if (is_finished) co_return {};
  if (!round.attempt) co_return tl::unexpected(std::move(is_finished.error()));
  CountBranch("outcome unknown");
  co_return MakeError(EIO, "the outcome of the change is unknown: {}", is_finished.error().message);
}

Task<Result<bool>> Proposer::RunAttempt(Round& round) {
  CO_RETURN_IF_ERROR(co_await round.set.WaitForQuorum());
  if (std::exchange(round.is_guard_closed, false)) {
    UnlockKey(round);
    CO_ASSIGN_OR_RETURN(round.is_directory_removed, co_await resolve_guard(GetGuardKey(round.key)));
  }
  const bool is_contended = round.lock || cluster_.scheduler.GetTime() < round.state.contention_expiry;
  if (!round.state.ownership && is_contended && !(round.lock && round.lock->IsHeld()))
    co_await LockKey(round);
  if (!round.attempt) TakeSubmissions(round);
  const bool is_confirmed =
      !round.state.ownership || (!round.submissions.empty() && round.submissions.front().is_repair);
  if (is_confirmed) co_await AcquireKey(round);
  std::unique_ptr<Ownership> ownership = std::move(round.state.ownership);
  if (!ownership) co_return false;
  if (round.attempt && IsEnabled(SafetyRule::kRetryChecksAuthors)) {
    // A version at or above the attempt is chosen now, so its authors decide the attempt for good.
    const Value& value = ownership->value;
    const OperationId author = round.attempt->second;
    const auto own_change = std::ranges::find(value.authors, id_, &OperationId::proposer);
    if (own_change == value.authors.end() && author.clock <= value.horizon) {
      co_return MakeError(EIO, "the history of {} has been discarded", FormatKey(round.key));
    }
    if (own_change != value.authors.end() && *own_change == author) {
      CountBranch("preempted change was applied");
      co_return true;
    }
  }
  round.attempt.reset();
  co_return co_await ProposeChange(round, std::move(ownership), is_confirmed);
}

void Proposer::TakeSubmissions(Round& round) {
  IntrusiveList<Submission>& queue = round.state.queue;
  for (size_t count = round.submissions.size(); count < kMaxCombinedCount && !queue.empty(); ++count) {
    if (count > 0 &&
        (round.submissions.front().mode == UpdateMode::kAlone || queue.front().mode == UpdateMode::kAlone))
      break;
    round.submissions.splice(round.submissions.end(), queue, queue.begin());
  }
}

Task<> Proposer::LockKey(Round& round) {
  round.lock = std::make_unique<FifoLock>(cluster_, LockRequest{round.key, kRoundLockScope});
  const LockReply reply = co_await round.lock->Acquire();
  round.has_waited = reply.has_waited;
  if (round.has_waited) MarkContended(round.state);
  // Only a prepare decides an earlier attempt, or finds the unchosen entries of a removed directory.
  if (reply.transfer && !round.attempt && !round.is_directory_removed) AdoptTransfer(round, *reply.transfer);
}

void Proposer::AdoptTransfer(Round& round, const BallotTransfer& transfer) {
  Result<Value> value = DecodeValue(round.key, transfer.record.value);
  if (!value) return;
  // A prepare would have raised this client's clock above those of the earlier changes.
  const Clock clock = std::max(transfer.ballot.clock, value->GetMaxClock());
  if (clock > kMaxClock) return;
  CountBranch("ballot transferred");
  cluster_.clock.Observe(clock);
  round.state.ownership =
      std::make_unique<Ownership>(transfer.ballot, transfer.record.version, std::move(*value));
}

void Proposer::UnlockKey(Round& round) const {
  const std::unique_ptr<FifoLock> lock = std::move(round.lock);
  if (!lock) return;
  if (round.has_waited) MarkContended(round.state);
  const std::unique_ptr<Ownership> ownership = std::move(round.state.ownership);
  if (!ownership || !ownership->version.HasRecord() || round.has_lost_replica) return;
  BallotTransfer transfer{ownership->ballot, {ownership->version, Encode(ownership->value)}};
  if (transfer.record.value.size() <= kMaxTransferBytes) lock->Release(std::move(transfer));
}

Task<> Proposer::AcquireKey(Round& round) {
  round.state.ownership.reset();
  const Ballot ballot = MakeBallot(round.key);
  round.has_lost_replica = false;
  // Without the lock, a refusal ends the prepare, which leaves the holder of the lock a quorum.
  const bool yields_to_lock = !round.lock;
  Call call(round.set, ReadRequest{.key = round.key, .ballot = ballot, .yields_to_lock = yields_to_lock});
  // The third promise may save a rewrite, but a wait for a slow disk would cost more.
  const TimePoint deadline = round.needs_all_promises
                                 ? kNoDeadline
                                 : cluster_.scheduler.GetTime() + cluster_.timing.lock_duration / 4;
  GatherPlan plan{.order = round.set.OrderVoters()};
  // Every client in the queue would otherwise wait for a frozen replica in its turn.
  if (round.lock) plan.hedge_delay = cluster_.timing.vote_hedge_delay;
  co_await call.Gather(plan, [&] {
    const Base base = FindBase(call.replies);
    return base.is_chosen || (base.reply != nullptr && cluster_.scheduler.GetTime() >= deadline) ||
           (yields_to_lock && call.CountStatus(Status::kPreempted) > 0);
  });
  if (call.CountStatus(Status::kPreempted) > 0) MarkContended(round.state);
  const bool is_repair = !round.submissions.empty() && round.submissions.front().is_repair;
  if (!HasErrorCode(co_await AdoptBase(round, ballot, call.replies, is_repair), ENOENT)) co_return;
  // The highest version is on one replica, which has lost its blobs. The other two still form a quorum.
  CountBranch("unchosen value without blobs superseded");
  round.needs_all_promises = true;
  const ReadReply* const highest = FindBase(call.replies).reply;
  for (std::optional<ReadReply>& reply : call.replies) {
    if (reply && &*reply == highest) reply.reset();
  }
  std::ignore = co_await AdoptBase(round, ballot, call.replies, true);
}

Task<Result<>> Proposer::AdoptBase(Round& round, Ballot ballot, const ReadReplies& promises,
                                   bool must_rewrite) {
  const Base base = FindBase(promises);
  if (base.reply == nullptr) co_return {};
  auto ownership = std::make_unique<Ownership>(ballot, base.reply->record.version);
  CO_ASSIGN_OR_RETURN(ownership->value, DecodeReplyValue(round.key, *base.reply, base.horizon));
  const bool must_revert = round.is_directory_removed && !ownership->value.IsTombstone();
  if (must_revert) RevertUnchosenChange(ownership->value);
  const bool must_supersede_attempt = round.attempt && round.attempt->first > ownership->version;
  if (!base.is_chosen || must_revert || must_supersede_attempt || must_rewrite) {
    // The blobs of a chosen value are on two disks already.
    if (base.is_chosen || !IsEnabled(SafetyRule::kRepairCarriesBlobs)) ownership->value.new_blobs.clear();
    co_return co_await RewriteValue(round, std::move(ownership));
  }
  round.state.ownership = std::move(ownership);
  co_return {};
}

Task<Result<>> Proposer::RewriteValue(Round& round, std::unique_ptr<Ownership> ownership) {
  CountBranch("value rewritten");
  AcceptRequest request{.key = round.key, .frees_blobs = true};
  EraseOverwrittenBlobs(ownership->value);
  if (!ownership->value.new_blobs.empty()) {
    CountBranch("rewrite carries blobs");
    CO_ASSIGN_OR_RETURN(request.blobs,
                        co_await FetchWholeBlobs(round.set, round.key, ownership->value.new_blobs));
  }
  ownership->version = ownership->GetNextVersion();
  request.record = {ownership->version, Encode(ownership->value)};
  if (co_await SendAccept(round, std::move(request)) == AcceptResult::kChosen) {
    round.state.ownership = std::move(ownership);
  }
  co_return {};
}

Task<bool> Proposer::ProposeChange(Round& round, std::unique_ptr<Ownership> ownership, bool is_confirmed) {
  const Version version = ownership->GetNextVersion();
  Proposal proposal(ownership->value, ownership->version, version,
                    {round.is_directory_removed, round.refused_space_need});
  auto submission = round.submissions.begin();
  for (; submission != round.submissions.end() && proposal.blob_bytes_ < kMaxBatchBytes / 2; ++submission) {
    submission->result = submission->mutator(proposal);
  }
  round.state.queue.splice(round.state.queue.begin(), round.submissions, submission, round.submissions.end());
  if (!proposal.is_modified_) {
    // A result that changes nothing is a read. A value from an earlier round may be outdated.
    const auto will_retry = [](const Submission& each) { return HasErrorCode(each.result, EAGAIN); };
    if (is_confirmed) round.state.ownership = std::move(ownership);
    co_return is_confirmed || std::ranges::all_of(round.submissions, will_retry);
  }
  const OperationId author = MakeOperationId();
  AddAuthor(ownership->value, author);
  const AcceptResult result = co_await SendAccept(round, {.key = round.key,
                                                          .record = {version, Encode(ownership->value)},
                                                          .predecessor = ownership->version,
                                                          .blobs = std::move(proposal.blobs_),
                                                          .frees_blobs = proposal.frees_blobs_,
                                                          .space_need = proposal.space_need_});
  if (result == AcceptResult::kUnknown) round.attempt = {version, author};
  if (result != AcceptResult::kChosen) co_return false;
  ownership->version = version;
  round.state.ownership = std::move(ownership);
  co_return true;
}

Task<Proposer::AcceptResult> Proposer::SendAccept(Round& round, AcceptRequest request) {
  const bool is_small = std::ranges::all_of(
      request.blobs, [](const Buffer& blob) { return blob.GetSize() <= kMaxDeferredBlobBytes; });
  const GatherPlan plan{.order = round.set.OrderVoters(),
                        .initial_count = is_small && request.predecessor ? kQuorumSize : kReplicaCount,
                        .hedge_delay = cluster_.timing.vote_hedge_delay};
  if (prepare_accept) prepare_accept(round.key);
  const SpaceNeed space_need = request.space_need;
  Call call(round.set, std::move(request));
  if (co_await GatherAcceptances(call, plan, cluster_)) {
    call.SendLaterToRemainingReplicas();
    round.has_lost_replica = call.CountStatus(Status::kPreempted) > 0;
    co_return AcceptResult::kChosen;
  }
  const size_t preempted_count = call.CountStatus(Status::kPreempted);
  const size_t guard_count = call.CountStatus(Status::kGuardClosed);
  const size_t full_count = call.CountStatus(Status::kNoSpace);
  if (preempted_count > 0) MarkContended(round.state);
  round.is_guard_closed = guard_count > 0;
  if (full_count > 0 && preempted_count + guard_count + call.CountStatus(Status::kWrongEpoch) == 0)
    round.refused_space_need = space_need;
  const size_t refusal_count = preempted_count + guard_count + full_count;
  co_return refusal_count == kReplicaCount ? AcceptResult::kRefused : AcceptResult::kUnknown;
}

void Proposer::AddAuthor(Value& value, OperationId author) const {
  std::erase_if(value.authors, [this](OperationId other) { return other.proposer == id_; });
  const auto lifetime = static_cast<Clock>(cluster_.timing.history_lifetime.count());
  while (!value.authors.empty() &&
         (value.authors.size() >= kMaxAuthorCount || value.authors.front().clock + lifetime < author.clock)) {
    value.horizon = std::max(value.horizon, value.authors.front().clock);
    value.authors.erase(value.authors.begin());
  }
  value.authors.push_back(author);
}

}  // namespace mendfs
