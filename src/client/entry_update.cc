#include "client/entry_update.h"

#include "base/test_hooks.h"
#include "client/directory_summary.h"
#include "client/entries.h"
#include "client/materialize.h"
#include "client/settle.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Bounds the value of a hot name. An update that has helped to settle gets kMaxReceiptCount, because newer
// ones refill the list while it waits for its next turn.
constexpr size_t kInitialReceiptLimit = 64;
// An internal result of the mutator. Unlike EAGAIN, it never rests on an outdated value.
constexpr int kIsBlocked = EDEADLK;

class EntryUpdate {
 public:
  EntryUpdate(Session& session, const Key& key, EntryUpdateOptions options, EntryMutator mutator)
      : session_(session), key_(key), options_(options), mutator_(mutator) {}

  Task<Result<>> Attempt() {
    const Result<> result = co_await session_.proposer.Update(
        key_, [this](Proposal& proposal) { return Mutate(proposal); },
        std::exchange(options_.mode, UpdateMode::kCombined));
    if (result) {
      session_.local_creations.erase(created_file_id_);
      RecordEntryChange(session_, GetFileId(key_), change_time_);
    }
    if (!HasErrorCode(result, kIsBlocked)) co_return result;
    CO_RETURN_IF_ERROR(
        co_await (options_.condition == NameCondition::kAbsent ? RequireAbsence() : Unblock()));
    co_return result;
  }

 private:
  bool NeedsMaterialization(const Entry& entry) const {
    return entry.creation && entry.link && entry.link->file_id != materialized_file_id_ &&
           !IsKnownMaterialized(session_, entry.link->file_id);
  }

  Result<> Mutate(Proposal& proposal) {
    const Value& value = proposal.GetValue();
    // Sharing the accept leaves no gap in which another client could take the name.
    if (value.intent && value.intent->id == decided_id_) EraseIntent(proposal.Modify(), is_committed_);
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
    RETURN_IF_ERROR(mutator_(proposal, entry));
    change_time_ = value.GetEntry().change_time;
    return {};
  }

  // A link stands until its intent commits, so EEXIST need not wait for the decision.
  Task<Result<>> RequireAbsence() {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                        co_await FollowIntents(session_, key_, blocking_snapshot_));
    if (snapshot == nullptr || !snapshot->value.GetEntry().link) co_return co_await Unblock();
    if (options_.existing_link != nullptr) {
      CO_RETURN_IF_ERROR(co_await MaterializeEntry(session_, key_, snapshot->value.GetEntry()));
      *options_.existing_link = snapshot->value.GetEntry().link;
    }
    co_return MakeError(EEXIST);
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
      is_committed_ = receipt.has_value();
    }
    if (entry.receipts.size() < receipt_limit_) co_return {};
    receipt_limit_ = kMaxReceiptCount;
    co_return MarkNotApplied(co_await SettleReceipts(session_, key_, entry.receipts));
  }

  Session& session_;
  const Key& key_;
  EntryUpdateOptions options_;
  EntryMutator mutator_;
  SnapshotPointer blocking_snapshot_;
  FileId created_file_id_ = 0;
  FileId materialized_file_id_ = 0;
  std::optional<OperationId> decided_id_;
  bool is_committed_ = false;
  size_t receipt_limit_ = options_.uses_max_receipt_limit ? kMaxReceiptCount : kInitialReceiptLimit;
  WallTime change_time_ = 0;
};

}  // namespace

Task<Result<>> UpdateEntry(Session& session, const Key& key, EntryUpdateOptions options,
                           EntryMutator mutator) {
  EntryUpdate update(session, key, options, mutator);
  co_return co_await RetryWhile(session.cluster, kIsBlocked, [&] { return update.Attempt(); });
}

Entry& ModifyEntry(Session& session, Proposal& proposal) {
  auto& entry = proposal.Modify().GetOrCreate<Entry>();
  entry.creation.reset();
  proposal.Modify().intent.reset();
  entry.change_time = session.scheduler.GetWallTime();
  return entry;
}

}  // namespace mendfs
