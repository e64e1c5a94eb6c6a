#include "register/round.h"

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "protocol/value_rules.h"
#include "register/authors.h"
#include "register/blob_fetch.h"
#include "register/proposer.h"
#include "register/quorum.h"
#include "register/space_refusal.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxCombinedCount = 32;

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
  std::set<std::optional<BlobId>> referenced_ids;
  for (const Extent& extent : extents) referenced_ids.insert(extent.blob);
  for (const Page& page : inode->extent_map.pages) referenced_ids.insert(page.blob);
  std::erase_if(value.new_blobs, [&](const BlobId& id) { return !referenced_ids.contains(id); });
}

auto MakeFullLogsError() { return MakeError(ENOSPC, "the logs of the replica set are full"); }

// The value may now be chosen with one copy of its blobs, so its author must not report success. It finds its
// history discarded instead.
void DiscardLastAuthor(Value& value) {
  if (value.authors.empty()) return;
  value.horizon = std::max(value.horizon, value.authors.back().clock);
  value.authors.pop_back();
}

// A kernel may cache such an entry, and its leases then outlast a recall. See client/lease_export.
bool IsExportable(const Value& value) {
  const std::optional<Link>& link = value.GetEntry().link;
  return link && link->IsDirectory() && !value.IsUnsettled();
}

}  // namespace

Result<> Submission::MakeFailure(Error cause) const {
  if (!is_in_flight) return tl::unexpected(std::move(cause));
  CountBranch("outcome unknown");
  return MakeError(EIO, "the outcome of the change is unknown: {}", cause.message);
}

bool ProposerKeyState::SelectSet(ReplicaSet& new_set) {
  if (std::exchange(set, &new_set) == &new_set) return false;
  ownership.reset();
  retained_lock.reset();
  return true;
}

Round::Round(Proposer& proposer, ClusterClient& cluster, const Key& key, ProposerKeyState& state)
    : proposer_(proposer),
      cluster_(cluster),
      key_(key),
      state_(state),
      set_(&proposer.GetSet(key)),
      flags_(proposer.GetBinding().flags) {
  state_.SelectSet(*set_);
}

// The move has copied the authors of the value, which still decide `attempt_`.
bool Round::FollowSlotMap() {
  set_ = &proposer_.GetSet(key_);
  if (!state_.SelectSet(*set_)) return false;
  CountBranch(attempt_ ? "accept with an unknown outcome redirected" : "round redirected");
  if (!IsEnabled(SafetyRule::kRedirectKeepsAttempt)) attempt_.reset();
  lock_.reset();
  attempt_base_.reset();
  refused_space_need_.reset();
  is_prepare_refused_ = is_rewrite_refused_ = needs_all_promises_ = has_stalled_ = false;
  return true;
}

Task<> Round::Run() {
  lock_ = std::move(state_.retained_lock);
  is_lock_inherited_ = lock_ != nullptr;
  Retry retry(cluster_);
  Retry stall_retry(cluster_, cluster_.timing.quorum_timeout);
  Result<bool> is_finished = co_await RunAttempt();
  while (is_finished && !*is_finished) {
    if (std::exchange(is_wrong_set_, false) && proposer_.GetBinding().set_index) {
      is_finished = MakeRedirectError(*set_, key_);
      break;
    }
    if (FollowSlotMap()) {
      is_finished = co_await RunAttempt();
      continue;
    }
    if (std::exchange(has_stalled_, false) && !co_await stall_retry.BackOff()) {
      is_finished =
          MakeError(EROFS, "transfers of {} stall, although small requests are answered", FormatKey(key_));
      break;
    }
    if (!co_await retry.BackOff()) {
      is_finished = MakeError(EROFS, "no two replicas accepted {} within the timeout", FormatKey(key_));
      break;
    }
    is_finished = co_await RunAttempt();
  }
  if (is_finished) {
    if (lock_ && !state_.reservation.expired()) RetainLock();
    FinishSubmissions({});
  } else if (!attempt_) {
    FinishSubmissions(tl::unexpected(std::move(is_finished.error())));
  } else {
    CountBranch("outcome unknown");
    FinishSubmissions(
        MakeError(EIO, "the outcome of the change is unknown: {}", is_finished.error().message));
  }
}

void Round::RetainLock() {
  CountBranch("lock retained for the next round");
  // Another client has changed the key during the reservation, so the replica has let the lock expire.
  if (is_lock_inherited_) {
    lock_->Release();
    state_.ownership.reset();
  }
  state_.retained_lock = std::move(lock_);
}

void Round::FinishSubmissions(const Result<>& result) {
  if (!result) state_.ownership.reset();
  UnlockKey();
  // Without a quorum the queued submissions would each wait for the same timeout in turn.
  if (HasErrorCode(result, EROFS)) submissions_.splice(submissions_.end(), state_.queue);
  submissions_.clear_and_dispose([&](Submission* submission) {
    if (!result) submission->result = result;
    submission->finished.NotifyAll();
  });
}

void Round::MarkContended() {
  state_.contention_expiry = cluster_.scheduler.GetTime() + cluster_.timing.GetContentionWindow();
}

Task<Result<bool>> Round::RunAttempt() {
  CO_RETURN_IF_ERROR(value_check_);
  // The results of the earlier mutators are discarded, so their caller will not use its reservation.
  if (!attempt_) state_.reservation.reset();
  FollowSlotMap();
  if (!cluster_.IsKeyAvailable(key_, proposer_.GetBinding())) {
    CO_RETURN_IF_ERROR(co_await WaitForQuorum());
    FollowSlotMap();
  }
  if (std::exchange(is_guard_closed_, false)) {
    CO_ASSIGN_OR_RETURN(const bool is_resolved, co_await ResolveGuard());
    if (!is_resolved) co_return false;
  }
  // The requests of a lock carry no flags. Only a kMoved gate refuses them, and the round then goes on
  // without.
  const bool is_contended =
      flags_.import_move_id == 0 && (lock_ || cluster_.scheduler.GetTime() < state_.contention_expiry);
  if (!state_.ownership && is_contended && !(lock_ && lock_->IsHeld())) {
    if (!lock_ && !attempt_ && RefuseContendedSubmissions()) co_return true;
    co_await LockKey();
    if (set_ != &proposer_.GetSet(key_)) co_return false;
  }
  if (!attempt_) TakeSubmissions();
  const bool is_confirmed = !state_.ownership || IsRepair();
  if (is_confirmed) co_await AcquireKey();
  std::unique_ptr<Ownership> ownership = std::move(state_.ownership);
  if (is_prepare_refused_) co_return MakeFullLogsError();
  if (!ownership) co_return false;
  if (attempt_ && IsEnabled(SafetyRule::kRetryChecksAuthors)) {
    // A version at or above the attempt is chosen now, so its authors decide the attempt for good.
    const Value& value = ownership->value;
    const OperationId author = attempt_->second;
    const auto own_change = std::ranges::find(value.authors, proposer_.GetId(), &OperationId::proposer);
    if (own_change == value.authors.end() && author.clock <= value.horizon) {
      co_return MakeError(EIO, "the history of {} has been discarded", FormatKey(key_));
    }
    if (own_change != value.authors.end() && *own_change == author) {
      CountBranch("preempted change was applied");
      proposer_.ReportAccept(key_, value, {});
      co_return true;
    }
  }
  attempt_.reset();
  attempt_base_.reset();
  SetInFlight(false);
  if (ownership->value.authors.size() >= kMaxAuthorCount &&
      co_await YieldToInterruptedAuthors(ownership->value))
    co_return false;
  co_return co_await ProposeChange(std::move(ownership), is_confirmed);
}

// Lasts while any submission waits. See Proposer::Submit.
Task<Result<>> Round::WaitForQuorum() {
  if (!cluster_.timing.WaitsForOutages())
    co_return co_await cluster_.WaitForQuorum(key_, proposer_.GetBinding());
  Signal probed(cluster_.scheduler);
  for (OutageWait outage(cluster_, key_, probed, proposer_.GetBinding()); outage.IsInOutage();
       co_await probed.Wait()) {
    if (submissions_.empty() && state_.queue.empty()) co_return set_->MakeNoQuorumError();
  }
  co_return {};
}

Task<Result<bool>> Round::ResolveGuard() {
  UnlockKey();
  if (!proposer_.resolve_guard) co_return MakeError(EAGAIN, "the guard of {} is closed", FormatKey(key_));
  if (!submissions_.empty()) cluster_.scheduler.SetTraceId(submissions_.front().trace_id);
  const Result<bool> is_removed = co_await proposer_.resolve_guard(GetGuardKey(key_));
  is_directory_removed_ = is_removed.value_or(is_directory_removed_);
  if (is_removed) co_return true;
  if (!cluster_.timing.WaitsForOutages()) co_return is_removed;
  // The timeout or the interrupt was that of one call.
  submissions_.remove_and_dispose_if(
      [&](const Submission& each) { return each.trace_id == cluster_.scheduler.GetTraceId(); },
      [&](Submission* each) {
        each->result = each->MakeFailure(is_removed.error());
        each->finished.NotifyAll();
      });
  is_guard_closed_ = !submissions_.empty();
  co_return false;
}

// Clients notice the end of an outage at different times, and the first ones could fill the list meanwhile.
Task<bool> Round::YieldToInterruptedAuthors(const Value& value) {
  const TimePoint recovery_time = set_->GetProber().GetRecoveryTime();
  const TimePoint end_time = recovery_time + cluster_.timing.round_timeout;
  const TimePoint now = cluster_.scheduler.GetTime();
  if (now >= end_time) co_return false;
  if (!WouldDisplaceAuthor(value, proposer_.GetId(), cluster_.clock.Tick() - (now - recovery_time).count()))
    co_return false;
  CountBranch("change waits for the authors from before an outage");
  UnlockKey();
  co_await cluster_.scheduler.SleepUntil(end_time);
  co_return true;
}

void Round::SetInFlight(bool is_in_flight) {
  for (Submission& each : submissions_) each.is_in_flight = is_in_flight;
}

void Round::TakeSubmissions() {
  IntrusiveList<Submission>& queue = state_.queue;
  for (size_t count = submissions_.size(); count < kMaxCombinedCount && !queue.empty(); ++count) {
    if (count > 0 &&
        (submissions_.front().mode == UpdateMode::kAlone || queue.front().mode == UpdateMode::kAlone))
      break;
    submissions_.splice(submissions_.end(), queue, queue.begin());
  }
}

bool Round::RefuseContendedSubmissions() {
  const auto is_refused = [](const Submission& each) { return each.mode == UpdateMode::kUnlessContended; };
  const auto refuse = [](Submission* submission) {
    submission->result = MakeError(kIsContended);
    submission->finished.NotifyAll();
  };
  submissions_.remove_and_dispose_if(is_refused, refuse);
  state_.queue.remove_and_dispose_if(is_refused, refuse);
  return submissions_.empty() && state_.queue.empty();
}

Task<> Round::LockKey() {
  // Clients would otherwise wait for the lock behind a server's whole background queue.
  if (cluster_.scheduler.GetPriority() != TaskPriority::kForeground)
    co_await cluster_.scheduler.SwitchPriority(TaskPriority::kForeground);
  // An interrupted turn resumes at the front of the queue. Each turn ahead of it adds an author, and after
  // kMaxAuthorCount of them an attempt can no longer be decided.
  const bool is_interrupted = lock_ || attempt_;
  const TimePoint now = cluster_.scheduler.GetTime();
  if (is_interrupted) priority_deadline_ = std::min(priority_deadline_, now + cluster_.timing.round_timeout);
  lock_ = std::make_unique<FifoLock>(cluster_, LockRequest{key_, kRoundLockScope}, set_);
  is_lock_inherited_ = false;
  if (is_interrupted && now < priority_deadline_) lock_->AddWaitCredit(cluster_.timing.history_lifetime);
  const LockReply reply = co_await lock_->Acquire();
  has_waited_ = reply.has_waited;
  if (has_waited_) MarkContended();
  // Only a prepare decides an earlier attempt, or finds the unchosen entries of a removed directory.
  if (reply.transfer && !attempt_ && !is_directory_removed_) AdoptTransfer(*reply.transfer);
}

void Round::AdoptTransfer(const BallotTransfer& transfer) {
  Result<Value> value = DecodeValue(key_, transfer.record.value);
  if (!value) return;
  // This client's clock must be above those of the earlier changes. Only servers raise it, because a client
  // whose clock is too high would be refused everywhere.
  if (std::max(transfer.ballot.clock, value->GetMaxClock()) >= cluster_.clock.Tick()) return;
  CountBranch("ballot transferred");
  state_.ownership = std::make_unique<Ownership>(transfer.ballot, transfer.record.version, std::move(*value));
}

void Round::UnlockKey() {
  if (std::exchange(has_waited_, false)) MarkContended();
  const std::unique_ptr<FifoLock> lock = std::move(lock_);
  if (!lock) return;
  const std::unique_ptr<Ownership> ownership = std::move(state_.ownership);
  if (!ownership || !ownership->version.HasRecord() || has_lost_replica_) return;
  BallotTransfer transfer{ownership->ballot, {ownership->version, Encode(ownership->value)}};
  if (transfer.record.value.size() <= kMaxTransferBytes) lock->Release(std::move(transfer));
}

Task<> Round::AcquireKey() {
  state_.ownership.reset();
  const Ballot ballot{set_->GetEpoch(), cluster_.clock.Tick(), proposer_.GetId()};
  has_lost_replica_ = false;
  // Without the lock, a refusal ends the prepare, which leaves the holder of the lock a quorum.
  const bool yields_to_lock = !lock_;
  // In a herd, each preempted accept would need a turn to learn its outcome.
  const bool yields_to_promise = yields_to_lock && !attempt_ && !submissions_.empty() &&
                                 submissions_.front().mode == UpdateMode::kUnlessContended;
  Call call(*set_,
            ReadRequest{.key = key_,
                        .ballot = ballot,
                        .yields_to_lock = yields_to_lock,
                        .yields_to_promise = yields_to_promise},
            flags_);
  // The third promise may save a rewrite, but a wait for a slow disk would cost more.
  const TimePoint deadline =
      needs_all_promises_ ? kNoDeadline : cluster_.scheduler.GetTime() + cluster_.timing.lock_duration / 4;
  GatherPlan plan{.order = set_->OrderVoters()};
  // Every client in the queue would otherwise wait for a frozen replica in its turn.
  if (lock_) plan.hedge_delay = cluster_.timing.vote_hedge_delay;
  const std::optional<size_t> holder_index = IsRepair() ? submissions_.front().holder_index : std::nullopt;
  if (holder_index && plan.order.back() == holder_index) std::swap(plan.order[1], plan.order[2]);
  co_await call.Gather(plan, [&] {
    if (holder_index && call.GetStatus(*holder_index) == Status::kPending) return false;
    const BasePromise base = FindBase(call.replies);
    return base.is_chosen || (base.reply != nullptr && cluster_.scheduler.GetTime() >= deadline) ||
           (yields_to_lock && call.CountStatus(Status::kPreempted) > 0);
  });
  is_wrong_set_ = call.IsWrongSet();
  if (is_wrong_set_) co_return;
  if (call.CountStatus(Status::kPreempted) > 0) MarkContended();
  is_prepare_refused_ = call.CountStatus(Status::kOk) < kQuorumSize && IsRefusalLasting(*set_, call);
  if (holder_index && call.GetStatus(*holder_index) == Status::kPreempted) co_return;
  if (is_rewrite_refused_ && call.CountStatus(Status::kOk) == kReplicaCount &&
      !FindBase(call.replies).is_chosen) {
    CountBranch("unchosen value without space superseded");
    co_await AdoptLowerBase(ballot, call.replies);
  } else if (HasErrorCode(co_await AdoptBase(ballot, call.replies, IsRepair()), ENOENT)) {
    CountBranch("unchosen value without blobs superseded");
    needs_all_promises_ = true;
    co_await AdoptLowerBase(ballot, call.replies);
  }
}

// The highest version is on one replica, and the other two still form a quorum.
Task<> Round::AdoptLowerBase(Ballot ballot, ReadReplies& promises) {
  const ReadReply* const highest = FindBase(promises).reply;
  for (std::optional<ReadReply>& reply : promises) {
    if (reply && &*reply == highest) reply.reset();
  }
  std::ignore = co_await AdoptBase(ballot, promises, true);
}

Task<Result<>> Round::AdoptBase(Ballot ballot, const ReadReplies& promises, bool must_rewrite) {
  const BasePromise base = FindBase(promises);
  if (base.reply == nullptr) co_return {};
  auto ownership = std::make_unique<Ownership>(ballot, base.reply->record.version);
  CO_ASSIGN_OR_RETURN(ownership->value, DecodeReplyValue(key_, *base.reply, base.horizon));
  if (attempt_base_ && attempt_->first == ownership->version) {
    // No version above the base is chosen: the quorum would show it, and the attempt cannot be.
    CountBranch("change without space reverted");
    ownership->value = *attempt_base_;
    ownership->value.new_blobs.clear();
  }
  const bool must_revert = is_directory_removed_ && !ownership->value.IsTombstone();
  if (must_revert) RevertUnchosenChange(ownership->value);
  const bool must_supersede_attempt = attempt_ && attempt_->first > ownership->version;
  if (!base.is_chosen || must_revert || must_supersede_attempt || must_rewrite) {
    // The blobs of a chosen value are on two disks already.
    if (base.is_chosen || !IsEnabled(SafetyRule::kRepairCarriesBlobs)) ownership->value.new_blobs.clear();
    co_return co_await RewriteValue(std::move(ownership));
  }
  state_.ownership = std::move(ownership);
  co_return {};
}

Task<Result<>> Round::RewriteValue(std::unique_ptr<Ownership> ownership) {
  CountBranch("value rewritten");
  AcceptRequest request{.key = key_, .frees_blobs = true};
  EraseOverwrittenBlobs(ownership->value);
  if (!ownership->value.new_blobs.empty()) {
    CountBranch("rewrite carries blobs");
    CO_ASSIGN_OR_RETURN(request.blobs,
                        co_await FetchWholeBlobs(*set_, key_, ownership->value.new_blobs, {.flags = flags_}));
    // The loss of the one disk with the blobs would then be the second loss of the set.
    request.may_omit_blobs = is_rewrite_refused_ && co_await IsThirdReplicaRebuilding(*set_);
    if (request.may_omit_blobs) DiscardLastAuthor(ownership->value);
  }
  ownership->version = ownership->GetNextVersion();
  request.record = {ownership->version, Encode(ownership->value)};
  const AcceptOutcome outcome = co_await SendAccept(std::move(request), ownership->value);
  if (outcome.result == AcceptResult::kChosen) state_.ownership = std::move(ownership);
  co_return {};
}

Task<bool> Round::ProposeChange(std::unique_ptr<Ownership> ownership, bool is_confirmed) {
  const Version version = ownership->GetNextVersion();
  const bool is_exportable = IsExportable(ownership->value);
  // Elsewhere a refusal for lack of space leaves a quorum, and the copy would only cost time.
  std::optional<Value> base;
  if (FindFailingReplica(*set_)) base = ownership->value;
  Proposal proposal(key_, ownership->value, ownership->version, version,
                    {is_directory_removed_, refused_space_need_}, proposer_.GetOpenBlobs());
  auto submission = submissions_.begin();
  for (; submission != submissions_.end() && proposal.blob_bytes_ < kMaxBatchBytes / 2; ++submission) {
    if (!proposal.reservation_.expired()) break;
    submission->result = submission->mutator(proposal);
  }
  state_.queue.splice(state_.queue.begin(), submissions_, submission, submissions_.end());
  state_.reservation = proposal.reservation_;
  if (!proposal.is_modified_) {
    // A result that changes nothing is a read. A value from an earlier round may be outdated.
    const auto will_retry = [](const Submission& each) { return HasErrorCode(each.result, EAGAIN); };
    if (is_confirmed) state_.ownership = std::move(ownership);
    co_return is_confirmed || std::ranges::all_of(submissions_, will_retry);
  }
  if (LacksSpace(*set_, proposal.space_need_)) {
    const size_t submission_count = submissions_.size();
    if (co_await ConfirmLackOfSpace(*set_, proposal.space_need_)) {
      refused_space_need_ = proposal.space_need_;
      co_return false;
    }
    // A call that has left during the wait was told that its change is not applied, and the proposal has it.
    if (submissions_.size() != submission_count || !set_->HasQuorum()) co_return false;
  }
  if (refused_space_need_ == SpaceNeed::kNone) {
    for (Submission& each : submissions_) each.result = MakeFullLogsError();
    co_return true;
  }
  SetInFlight(true);
  if (is_exportable) co_await RecallLeases();
  const OperationId author = proposer_.MakeOperationId();
  AddAuthor(ownership->value, author, cluster_.timing.history_lifetime);
  const AcceptOutcome outcome = co_await SendAccept({.key = key_,
                                                     .record = {version, Encode(ownership->value)},
                                                     .predecessor = ownership->version,
                                                     .blobs = proposal.TakeBlobs(),
                                                     .frees_blobs = proposal.frees_blobs_,
                                                     .space_need = proposal.space_need_},
                                                    ownership->value);
  const AcceptResult result = outcome.result;
  if (result == AcceptResult::kRefused) SetInFlight(false);
  if (result >= AcceptResult::kUnknown) attempt_ = {version, author};
  if (result == AcceptResult::kUnchosen) attempt_base_ = std::move(base);
  if (result != AcceptResult::kChosen) co_return false;
  // A replica that lacks the prefix would refuse the rest of the blob, but takes a new one.
  if (proposal.open_blob_ && !outcome.lacks_prefix)
    proposer_.GetOpenBlobs().Insert(key_, *proposal.open_blob_);
  ownership->version = version;
  state_.ownership = std::move(ownership);
  co_return true;
}

// If one replica stored the accept while another withheld it and the third were down, no reader could tell
// whether it is chosen. After this step the replicas store it together, and until then they agree.
Task<> Round::RecallLeases() {
  CountBranch("leases recalled before an accept");
  if (proposer_.prepare_accept) proposer_.prepare_accept(key_);
  Call call(*set_, RecallLeasesRequest{key_}, flags_);
  co_await call.GatherQuorum({.order = set_->OrderVoters(), .initial_count = kReplicaCount});
}

Task<AcceptOutcome> Round::SendAccept(AcceptRequest request, const Value& value) {
  const bool is_rewrite = !request.predecessor;
  request.holds_lock = lock_ != nullptr;
  const SpaceNeed space_need = request.space_need;
  if (proposer_.prepare_accept) proposer_.prepare_accept(key_);
  request.requests_lease = proposer_.write_leases.StartAccept(request, value);
  const AcceptOutcome outcome = co_await RunAcceptPhase(*set_, key_, std::move(request), flags_);
  if (outcome.result == AcceptResult::kChosen) {
    proposer_.ReportAccept(key_, value, outcome.replies);
    has_lost_replica_ = outcome.is_preempted;
    co_return outcome;
  }
  // The servers complete a refused rewrite by themselves.
  if (!is_rewrite && outcome.is_malformed) {
    if (const Result<Value> valid = DecodeValidValue(key_, Encode(value)); !valid)
      value_check_ = MakeError(EIO, "the replicas refused {}: {}", FormatKey(key_), valid.error().message);
  }
  if (outcome.is_preempted) MarkContended();
  has_stalled_ = outcome.has_stalled;
  is_wrong_set_ = outcome.is_wrong_set;
  is_guard_closed_ = outcome.is_guard_closed;
  if (outcome.lacks_space) {
    if (!is_rewrite) refused_space_need_ = space_need;
    if (is_rewrite) is_rewrite_refused_ = needs_all_promises_ = true;
  }
  co_return outcome;
}

}  // namespace mendfs
