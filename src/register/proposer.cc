#include "register/proposer.h"

#include "register/quorum.h"

namespace mendfs {
namespace {

constexpr size_t kMaxKeyCount = 65536;

Result<> KeepValue(Proposal& /*proposal*/) { return {}; }

}  // namespace

Proposer::Proposer(ClusterClient& cluster, SetBinding binding)
    : write_leases(cluster), cluster_(cluster), binding_(binding), id_(cluster.scheduler.DrawRandom()) {}

ProposerKeyState& Proposer::TouchKey(const Key& key) {
  const TimePoint now = cluster_.scheduler.GetTime();
  keys_.Evict(now, GetOwnershipLifetime(), kMaxKeyCount, kEvictionsPerUse,
              [](std::string_view, const ProposerKeyState& state) { return !state.is_busy; });
  ProposerKeyState& state = keys_.Touch(key, now);
  if (state.is_busy) return state;
  state.SelectSet(GetSet(key));
  if (now >= state.ownership_expiry || now < state.contention_expiry) state.ownership.reset();
  return state;
}

bool Proposer::IsContended(const Key& key) {
  const ProposerKeyState* state = keys_.Find(key);
  return state != nullptr && cluster_.scheduler.GetTime() < state->contention_expiry;
}

void Proposer::MarkContended(const Key& key) {
  TouchKey(key).contention_expiry = cluster_.scheduler.GetTime() + cluster_.timing.GetContentionWindow();
}

void Proposer::AssumeOwnership(const Key& key, Ballot ballot, Clock horizon) {
  MENDFS_CHECK(ballot.proposer == id_);
  ProposerKeyState& state = TouchKey(key);
  if (state.is_busy || (state.ownership && state.ownership->ballot > ballot)) return;
  state.ownership =
      std::make_unique<Ownership>(ballot, Version(), Value{.fence = horizon, .horizon = horizon});
  state.ownership_expiry = cluster_.scheduler.GetTime() + GetOwnershipLifetime();
}

void Proposer::AdoptPromises(const Key& key, Ballot ballot, const ReadReplies& replies) {
  const BasePromise base = FindBase(replies);
  if (base.reply != nullptr && !base.reply->record.version.HasRecord())
    AssumeOwnership(key, ballot, base.horizon);
}

Task<Result<>> Proposer::Update(Key key, Mutator mutator, UpdateMode mode) {
  Submission submission(cluster_.scheduler, mutator, mode);
  co_return co_await Submit(key, submission);
}

Task<Result<>> Proposer::Repair(Key key, std::optional<size_t> holder_index) {
  Submission submission(cluster_.scheduler, KeepValue, UpdateMode::kAlone);
  submission.is_repair = true;
  submission.holder_index = holder_index;
  co_return co_await Submit(key, submission);
}

void Proposer::StartPrepare(const Key& key) {
  ProposerKeyState& state = TouchKey(key);
  if (state.is_busy || state.ownership || cluster_.scheduler.GetTime() < state.contention_expiry) return;
  rounds_.Spawn(RunRounds(key, state, true));
}

Task<Result<>> Proposer::Submit(const Key& key, Submission& submission) {
  ProposerKeyState& state = TouchKey(key);
  state.queue.insert(submission.mode == UpdateMode::kReserved ? state.queue.begin() : state.queue.end(),
                     submission);
  submission.trace_id = cluster_.scheduler.GetTraceId();
  // The rounds that it waits for belong to other calls.
  std::optional<TraceSpan> span;
  if (state.is_busy) span.emplace(cluster_.tracer, "queued update");
  if (!state.is_busy) rounds_.Spawn(RunRounds(key, state, false));
  // The round may serve other calls too, so each call leaves it at its own timeout.
  OutageWait outage(cluster_, key, submission.finished, binding_);
  while (submission.is_linked()) {
    co_await submission.finished.Wait();
    if (!submission.is_linked()) break;
    if (Result<> refusal = outage.CheckRefusal(); !refusal)
      co_return submission.MakeFailure(std::move(refusal.error()));
  }
  co_return std::move(submission.result);
}

Task<> Proposer::RunRounds(Key key, ProposerKeyState& state, bool prepares_first) {
  state.is_busy = true;
  if (prepares_first && cluster_.IsKeyAvailable(key, binding_))
    co_await Round(*this, cluster_, key, state).AcquireKey();
  while (!state.queue.empty()) {
    cluster_.scheduler.SetTraceId(state.queue.front().trace_id);
    co_await Round(*this, cluster_, key, state).Run();
    // Holds no reference while it waits, because the destruction ends the wait.
    if (CompletionSignal* reservation = std::exchange(state.reservation, {}).lock().get()) {
      co_await reservation->Wait(cluster_.scheduler.GetTime() +
                                 cluster_.peak_delay.ExtendTimeout(cluster_.timing.round_timeout));
    }
  }
  state.retained_lock.reset();
  state.ownership_expiry = cluster_.scheduler.GetTime() + GetOwnershipLifetime();
  state.is_busy = false;
}

}  // namespace mendfs
