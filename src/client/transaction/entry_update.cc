#include "client/transaction/entry_update.h"

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/late_timestamps.h"
#include "client/transaction/entries.h"
#include "client/transaction/materialize.h"
#include "client/transaction/settle.h"
#include "register/fifo_lock.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Bounds the value of a hot name. An update that has helped to settle gets kMaxReceiptCount, because newer
// ones refill the list while it waits for its next turn.
constexpr size_t kInitialReceiptLimit = 64;

class EntryUpdate {
 public:
  EntryUpdate(Session& session, const Key& key, EntryUpdateOptions options, EntryMutator mutator)
      : session_(session), key_(key), options_(options), mutator_(mutator) {}

  Task<Result<>> Run() {
    return RetryWhile(session_.cluster, kIsBlocked, [this] { return Attempt(); });
  }

  // One of the clients that race to add or remove a name takes a turn on the key, and the others only read.
  Task<Result<>> RunInBatch() {
    const OperationId scope =
        options_.condition == NameCondition::kAbsent ? kCreationLockScope : kRemovalLockScope;
    FifoLock lock(session_.cluster, MakeBatchRequest(key_, scope, session_.proposer.GetId()));
    CO_RETURN_IF_ERROR(co_await ReadAndCheckCondition());
    for (int count = 0; count < kMaxFollowedBatchCount; ++count) {
      const LockReply reply = co_await lock.Acquire();
      if (reply.has_waited) CO_RETURN_IF_ERROR(co_await ReadAndCheckCondition());
      if (!reply.batch) break;
    }
    co_return co_await Run();
  }

 private:
  Task<Result<>> Attempt() {
    const Result<> result = co_await session_.proposer.Update(
        key_, [&](Proposal& proposal) { return Mutate(proposal); },
        std::exchange(options_.mode, UpdateMode::kCombined));
    if (result) {
      session_.local_creations.erase(created_file_id_);
      if (HasClockJumped()) session_.shard_cache.AssumeObserved(key_);
      if (change_clock_ != 0) CO_RETURN_IF_ERROR(co_await RestampIfHidden(session_, key_, change_clock_));
    }
    if (!HasErrorCode(result, kIsBlocked)) co_return result;
    if (options_.condition == NameCondition::kAbsent)
      CO_RETURN_IF_ERROR(co_await RequireAbsence(blocking_snapshot_));
    CO_RETURN_IF_ERROR(co_await Unblock());
    co_return result;
  }

  // The stamp may then be below that of a change that had returned before this one began.
  bool HasClockJumped() {
    const Duration elapsed = session_.scheduler.GetTime() - mutation_time_;
    return session_.cluster.clock.GetAge(mutation_clock_) > 2 * elapsed &&
           IsEnabled(SafetyRule::kClockJumpChecksStamp);
  }

  bool NeedsMaterialization(const Entry& entry) const {
    return entry.creation && entry.link && entry.link->file_id != materialized_file_id_ &&
           !IsKnownMaterialized(session_, entry.link->file_id);
  }

  Result<> Mutate(Proposal& proposal) {
    const Value& value = proposal.GetValue();
    // Sharing the accept leaves no gap in which another client could take the name.
    if (value.intent && value.intent->id == decided_id_)
      EraseIntent(session_, key_, proposal.Modify(), receipt_ ? &*receipt_ : nullptr);
    const Entry& entry = value.GetEntry();
    created_file_id_ = entry.creation && entry.link ? entry.link->file_id : 0;
    const bool is_blocked =
        (options_.condition == NameCondition::kAbsent && entry.link) ||
        (value.intent && !session_.recent_names.WithdrawPrediction(key_, *value.intent)) ||
        NeedsMaterialization(entry) || entry.receipts.size() >= receipt_limit_;
    if (is_blocked) {
      blocking_snapshot_ = std::make_shared<Snapshot>(proposal.GetBaseVersion(), value);
      return MakeError(kIsBlocked);
    }
    const Clock previous_clock = entry.change_clock;
    RETURN_IF_ERROR(mutator_(proposal, entry));
    change_clock_ = value.GetEntry().change_clock != previous_clock ? value.GetEntry().change_clock : 0;
    mutation_time_ = session_.scheduler.GetTime();
    mutation_clock_ = session_.cluster.clock.Tick();
    return {};
  }

  // A link stands until its intent commits, so EEXIST need not wait for the decision.
  Task<Result<>> RequireAbsence(SnapshotPointer snapshot) {
    CO_ASSIGN_OR_RETURN(snapshot, co_await FollowIntents(session_, key_, snapshot));
    if (snapshot == nullptr || !snapshot->value.GetEntry().link) co_return {};
    if (options_.existing_link != nullptr) {
      CO_RETURN_IF_ERROR(co_await MaterializeEntry(session_, key_, snapshot->value.GetEntry()));
      *options_.existing_link = snapshot->value.GetEntry().link;
    }
    co_return MakeError(EEXIST);
  }

  // Replicas that disagree prove nothing, because a repair by every loser would be a turn for each.
  Task<Result<>> ReadAndCheckCondition() {
    const Result<SnapshotPointer> snapshot = co_await session_.reader.Read(key_, {.only_polls = true});
    if (HasErrorCode(snapshot, EAGAIN)) co_return {};
    CO_RETURN_IF_ERROR(snapshot);
    if (options_.condition == NameCondition::kAbsent) co_return co_await RequireAbsence(*snapshot);
    CO_ASSIGN_OR_RETURN(const SnapshotPointer current, co_await FollowIntents(session_, key_, *snapshot));
    co_return MakeResult(current != nullptr && current->value.GetEntry().link ? 0 : ENOENT);
  }

  Task<Result<>> Unblock() {
    const Value& value = blocking_snapshot_->value;
    const Entry& entry = value.GetEntry();
    if (NeedsMaterialization(entry)) {
      // This is the second new file during the call, and a create needs an absent name.
      if (options_.condition == NameCondition::kPresent && materialized_file_id_ != 0)
        co_return MakeError(ENOENT);
      CO_RETURN_IF_ERROR(co_await MaterializeEntry(session_, key_, entry));
      materialized_file_id_ = created_file_id_;
    }
    if (value.intent && !session_.recent_names.IsPrediction(key_, *value.intent)) {
      // An intent beside a creation is a prediction, whose rename may never come.
      const FencePolicy policy =
          entry.creation ? FencePolicy::kFenceAtOnce : ChooseFencePolicy(*value.intent, options_.own_id);
      CO_ASSIGN_OR_RETURN(const auto receipt, co_await DecideIntent(session_, key_, *value.intent, policy));
      if (receipt && options_.condition == NameCondition::kPresent) {
        CountBranch("lost the race for a name");
        co_return MakeError(ENOENT);
      }
      decided_id_ = value.intent->id;
      receipt_ = receipt;
    }
    if (entry.receipts.size() < receipt_limit_) co_return {};
    receipt_limit_ = kMaxReceiptCount;
    if (entry.receipts.size() >= kMaxReceiptCount)
      co_return MarkNotApplied(co_await SettleReceipts(session_, key_, entry, entry.receipts));
    co_await SettleReachableReceipts(session_, key_, entry);
    co_return {};
  }

  Session& session_;
  const Key& key_;
  EntryUpdateOptions options_;
  EntryMutator mutator_;
  SnapshotPointer blocking_snapshot_;
  FileId created_file_id_ = 0;
  FileId materialized_file_id_ = 0;
  std::optional<OperationId> decided_id_;
  std::optional<Receipt> receipt_;  // Of decided_id_, if that has committed.
  size_t receipt_limit_ = options_.uses_max_receipt_limit ? kMaxReceiptCount : kInitialReceiptLimit;
  Clock change_clock_ = 0;  // Of the stamp that the mutator has made, or 0.
  TimePoint mutation_time_;
  Clock mutation_clock_ = 0;
};

}  // namespace

Task<Result<>> UpdateEntry(Session& session, const Key& key, EntryUpdateOptions options,
                           EntryMutator mutator) {
  // An update that has intents on other keys must not wait for a leader, which may be waiting for them.
  if (options.condition != NameCondition::kNone && !options.own_id && options.mode == UpdateMode::kCombined)
    options.mode = UpdateMode::kUnlessContended;
  session.recent_names.RecordNameChange();
  EntryUpdate update(session, key, options, mutator);
  Result<> result = co_await update.Run();
  if (HasErrorCode(result, kIsContended)) result = co_await update.RunInBatch();
  co_return result;
}

Entry& ModifyEntry(Proposal& proposal) {
  auto& entry = proposal.Modify().GetOrCreate<Entry>();
  entry.creation.reset();
  proposal.Modify().intent.reset();
  return entry;
}

Entry& ChangeName(Session& session, Proposal& proposal) {
  Entry& entry = ModifyEntry(proposal);
  StampEntry(session, entry);
  return entry;
}

}  // namespace mendfs
