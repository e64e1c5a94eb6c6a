#include "client/transaction/settle.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/health/pending_repair.h"
#include "client/projects/late_labels.h"
#include "client/projects/membership.h"
#include "client/transaction/materialize.h"
#include "client/transaction/move_lock.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// The result of a task that may outlive its waiter.
struct Completion {
  explicit Completion(Scheduler& scheduler) : finished(scheduler) {}

  static std::shared_ptr<Completion> Start(Session& session, Task<Result<>> task) {
    const auto run = [](Task<Result<>> task, std::shared_ptr<Completion> completion) -> Task<> {
      completion->result = co_await task;
      completion->finished.NotifyAll();
    };
    auto completion = std::make_shared<Completion>(session.scheduler);
    session.background_tasks.Spawn(run(std::move(task), completion));
    return completion;
  }

  Signal finished;
  std::optional<Result<>> result;
};

Task<Result<>> ClearIntent(Session& session, Key key, OperationId id, const Receipt* receipt) {
  co_return co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    const std::optional<Intent>& intent = proposal.GetValue().intent;
    if (intent && intent->id == id) EraseIntent(session, key, proposal.Modify(), receipt);
    // Without a receipt, a deferred move may still be undecided.
    if (receipt != nullptr) EraseDeferredMove(proposal, id);
    return {};
  });
}

Task<Result<>> DeleteGuard(Session& session, Key key) {
  co_return co_await session.proposer.Update(std::move(key), [&](Proposal& proposal) -> Result<> {
    if (proposal.GetValue().HasContent()) DeleteContent(session, proposal);
    return {};
  });
}

Task<Result<>> ApplyReceipt(Session& session, const Key& commit_key, const Receipt& receipt,
                            bool* has_other_label = nullptr) {
  // The new parent must be in place before the move lock, one of the intent keys, is released.
  if (receipt.renamed_file_id != 0)
    CO_RETURN_IF_ERROR(co_await UpdateRenamedFile(session, receipt, GetFileId(commit_key), has_other_label));
  TaskGroup steps(session.scheduler);
  for (const Key& key : receipt.intent_keys) steps.Spawn(ClearIntent(session, key, receipt.id, &receipt));
  if (const std::optional<Link>& link = receipt.displaced_link) {
    steps.Spawn(RemoveLink(session, commit_key, receipt));
    if (link->IsDirectory()) {
      for (const Key& key : MakeGuardKeys(link->file_id)) steps.Spawn(DeleteGuard(session, key));
    }
  }
  co_return co_await steps.Join();
}

// False if ApplyReceipt needs a set that has no quorum, as far as the session knows.
bool CanApplyReceipt(Session& session, const Receipt& receipt) {
  const auto has_quorum = [&](const Key& key) { return session.cluster.GetSetOfKey(key).HasQuorum(); };
  const std::optional<Link>& link = receipt.displaced_link;
  return (receipt.renamed_file_id == 0 || has_quorum(MakeInodeKey(receipt.renamed_file_id))) &&
         std::ranges::all_of(receipt.intent_keys, has_quorum) &&
         (!link || has_quorum(MakeInodeKey(link->file_id))) &&
         (!link || !link->IsDirectory() || std::ranges::all_of(MakeGuardKeys(link->file_id), has_quorum));
}

bool CanCheckLabel(Session& session, const Key& entry_key, const Entry& entry) {
  const auto has_quorum = [&](FileId file_id) {
    return session.cluster.GetSetOfKey(MakeInodeKey(file_id)).HasQuorum();
  };
  return has_quorum(GetFileId(entry_key)) && (!entry.link || has_quorum(entry.link->file_id));
}

// Runs `task` in the background, and waits for it while `is_reachable` holds. Returns true if it has
// succeeded.
Task<bool> WaitWhileReachable(Session& session, Task<Result<>> task, std::function<bool()> is_reachable) {
  const auto completion = Completion::Start(session, std::move(task));
  while (!completion->result && is_reachable())
    co_await completion->finished.Wait(session.scheduler.GetTime() + session.cluster.timing.lock_duration);
  co_return completion->result && *completion->result;
}

// The caller's round waits for a round on the commit key, which may wait for another guard in turn.
// Directories that contain each other close that chain into a cycle, which only the timeout ends.
Task<Result<>> ResolveGuardIntent(Session& session, const Key& guard_key, const Intent& intent) {
  const auto resolve = [](Session& session, Key key, Intent intent) -> Task<Result<>> {
    co_return co_await ResolveIntent(session, key, intent, FencePolicy::kIgnoreOwner);
  };
  const auto resolution = Completion::Start(session, resolve(session, guard_key, intent));
  // In steps, so that neither a pause of this process nor an outage ends the wait.
  for (Retry retry(session.cluster); !resolution->result;) {
    co_await resolution->finished.Wait(session.scheduler.GetTime() + session.cluster.timing.round_timeout);
    if (!resolution->result && !co_await retry.BackOff(Duration::zero())) break;
  }
  co_return resolution->result.value_or(
      MakeError(EROFS, "the intent on the {} was not decided within the timeout", FormatKey(guard_key)));
}

// A file with several names may have the label of another one.
bool HasOtherLabel(const Inode& inode, const Receipt& receipt) {
  return !HasNameInProject(inode, receipt.project_id) && !S_ISDIR(inode.mode) &&
         (receipt.project_id != 0 || inode.CountNames() == 1) &&
         std::ranges::any_of(receipt.intent_keys,
                             [](const Key& key) { return GetKind(key) == KeyKind::kEntry; }) &&
         IsEnabled(SafetyRule::kRenameLabelsFile);
}

Task<Result<>> SettleCreation(Session& session, const Key& entry_key, const Entry& entry) {
  const FileId file_id = entry.link->file_id;
  CO_RETURN_IF_ERROR(co_await Materialize(session, entry_key, file_id, *entry.creation));
  if (!IsEnabled(SafetyRule::kLabelCheckPrecedesSettling))
    CO_RETURN_IF_ERROR(co_await DropCreation(session, entry_key, file_id));
  CO_RETURN_IF_ERROR(co_await CheckLabelOfCreation(session, entry_key, entry));
  co_return co_await DropCreation(session, entry_key, file_id);
}

}  // namespace

void EraseLink(Session& session, Proposal& proposal, const Link& link, const Receipt& receipt) {
  const auto is_removed = [&](OperationId link_id) { return link.IsDirectory() || link_id == link.id; };
  const Inode* current = proposal.GetValue().FindInode();
  if (current == nullptr || std::ranges::none_of(current->link_ids, is_removed)) return;
  auto& inode = proposal.Modify().GetOrCreate<Inode>();
  std::erase_if(inode.link_ids, is_removed);
  // Programs do not see a link in the trash.
  if (std::erase_if(inode.trash_link_ids, is_removed) == 0) AdvanceChangeTime(session, inode, receipt);
  FollowRemainingLinks(session, inode);
}

Task<Result<>> RemoveLink(Session& session, Key commit_key, Receipt receipt) {
  if (!receipt.displaced_link) co_return {};
  const Link& link = *receipt.displaced_link;
  session.open_files.ReportIfOpen(link.file_id);
  co_return co_await session.proposer.Update(MakeInodeKey(link.file_id), [&](Proposal& proposal) -> Result<> {
    EraseLink(session, proposal, link, receipt);
    RecordRevivedName(session, proposal, commit_key);
    return {};
  });
}

Task<Result<>> UpdateRenamedFile(Session& session, const Receipt& receipt, FileId parent_id,
                                 bool* has_other_label) {
  co_return co_await session.proposer.Update(
      MakeInodeKey(receipt.renamed_file_id), [&](Proposal& proposal) -> Result<> {
        const Inode* inode = proposal.GetValue().FindInode();
        if (inode == nullptr) return {};
        if (has_other_label != nullptr) *has_other_label |= HasOtherLabel(*inode, receipt);
        if (receipt.id.clock > inode->change_clock || receipt.time > inode->change_time)
          AdvanceChangeTime(session, proposal.Modify().GetOrCreate<Inode>(), receipt);
        if (receipt.project_id != 0 && !HasNameInProject(*inode, receipt.project_id) &&
            receipt.id.clock > inode->project_clock && IsEnabled(SafetyRule::kRenameLabelsFile)) {
          auto& labeled = proposal.Modify().GetOrCreate<Inode>();
          labeled.project_id = receipt.project_id;
          labeled.project_clock = receipt.id.clock;
          labeled.foreign_links.clear();
        }
        if (receipt.move_sequence > inode->move_sequence) {
          auto& moved = proposal.Modify().GetOrCreate<Inode>();
          moved.move_sequence = receipt.move_sequence;
          moved.parent_id = parent_id;
        }
        return {};
      });
}

void EraseIntent(const Session& session, const Key& key, Value& value, const Receipt* receipt) {
  const bool is_committed = receipt != nullptr;
  if (value.intent && value.intent->id.proposer != session.proposer.GetId()) {
    value.erased_intent_id = value.intent->id;
    value.is_erased_intent_committed = is_committed;
  }
  if (auto* entry = std::get_if<Entry>(&value.content); entry != nullptr && is_committed) {
    if (value.intent && entry->link && StampsSource(key, value.intent->commit_key)) {
      entry->change_clock = MakeSourceStamp(key, entry->change_clock, *receipt).clock;
      entry->change_time = receipt->time;
    }
    entry->link.reset();
    entry->creation.reset();
  }
  if (auto* inode = std::get_if<Inode>(&value.content); inode != nullptr && value.intent && !is_committed)
    inode->EraseLinkId(value.intent->id);
  value.intent.reset();
}

Task<Result<>> ResolveIntent(Session& session, const Key& key, const Intent& intent, FencePolicy policy) {
  CO_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt,
                      co_await DecideIntent(session, key, intent, policy));
  if (!receipt) co_return MarkNotApplied(co_await ClearIntent(session, key, intent.id, nullptr));
  co_return MarkNotApplied(co_await ApplyReceipt(session, intent.commit_key, *receipt));
}

Task<Result<>> PlaceIntent(Session& session, const Key& key, const Intent& intent, Mutator mutator) {
  co_return co_await RetryWhile(session.cluster, EAGAIN, [&]() -> Task<Result<>> {
    std::optional<Intent> holder;
    const Result<> result = co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      holder = FindBlockingIntent(proposal.GetValue());
      if (holder) return MakeError(EAGAIN);
      RETURN_IF_ERROR(mutator(proposal));
      proposal.Modify().intent = intent;
      return {};
    });
    if (HasErrorCode(result, EAGAIN) && holder && !co_await TryDeferMove(session, *holder))
      CO_RETURN_IF_ERROR(
          co_await ResolveIntent(session, key, *holder, ChooseFencePolicy(*holder, intent.id)));
    co_return MarkNotApplied(result);
  });
}

Task<> WithdrawIntents(Session& session, std::span<const Key> keys, OperationId id) {
  TaskGroup steps(session.scheduler);
  for (const Key& key : keys) steps.Spawn(ClearIntent(session, key, id, nullptr));
  co_await steps.WaitForAll();
}

Task<Result<>> SettleReceipts(Session& session, const Key& commit_key, const Entry& entry,
                              std::span<const Receipt> receipts) {
  CO_RETURN_IF_ERROR(co_await ApplyReceipts(session, commit_key, receipts));
  if (!IsEnabled(SafetyRule::kLabelCheckPrecedesSettling))
    CO_RETURN_IF_ERROR(co_await DropReceipts(session, commit_key, receipts));
  for (const Receipt& receipt : receipts) {
    if (NeedsLabelCheck(entry, receipt))
      CO_RETURN_IF_ERROR(co_await CheckLabelOfReceipt(session, commit_key, entry, receipt));
  }
  co_return co_await DropReceipts(session, commit_key, receipts);
}

Task<> SettleReachableReceipts(Session& session, Key commit_key, const Entry& entry) {
  const auto settle = [](Session& session, Key key, std::vector<Receipt> settled) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await ApplyReceipts(session, key, settled));
    co_return co_await DropReceipts(session, key, settled);
  };
  const auto is_blocked = [&](const Receipt& receipt) { return !CanApplyReceipt(session, receipt); };
  std::vector<Receipt> receipts = entry.receipts;
  std::erase_if(receipts, [&](const Receipt& receipt) {
    return is_blocked(receipt) || NeedsLabelCheck(entry, receipt);
  });
  if (receipts.empty()) co_return;
  co_await WaitWhileReachable(session, settle(session, std::move(commit_key), receipts),
                              [&] { return std::ranges::none_of(receipts, is_blocked); });
}

Task<Result<>> ApplyReceipts(Session& session, const Key& commit_key, std::span<const Receipt> receipts,
                             bool* has_other_label) {
  TaskGroup steps(session.scheduler);
  for (const Receipt& receipt : receipts) {
    co_await steps.WaitUntilBelow(kMaxReceiptCount);
    if (steps.HasFailed()) break;
    steps.Spawn(ApplyReceipt(session, commit_key, receipt, has_other_label));
  }
  co_return co_await steps.Join();
}

Task<Result<>> DropReceipts(Session& session, const Key& commit_key, std::span<const Receipt> receipts) {
  absl::InlinedVector<OperationId, 4> ids;
  for (const Receipt& receipt : receipts) ids.push_back(receipt.id);
  std::ranges::sort(ids);
  const auto is_settled = [&](const Receipt& receipt) { return std::ranges::binary_search(ids, receipt.id); };
  co_return co_await session.proposer.Update(commit_key, [&](Proposal& proposal) -> Result<> {
    if (std::ranges::any_of(proposal.GetValue().GetEntry().receipts, is_settled)) {
      std::erase_if(proposal.Modify().GetOrCreate<Entry>().receipts, is_settled);
    }
    return {};
  });
}

Task<Result<>> DropCreation(Session& session, const Key& entry_key, FileId file_id) {
  co_return co_await session.proposer.Update(entry_key, [&](Proposal& proposal) -> Result<> {
    const Entry& entry = proposal.GetValue().GetEntry();
    if (!entry.creation || !entry.link || entry.link->file_id != file_id) return {};
    Value& value = proposal.Modify();
    value.GetOrCreate<Entry>().creation.reset();
    if (value.intent && session.recent_names.WithdrawPrediction(entry_key, *value.intent))
      value.intent.reset();
    return {};
  });
}

Task<Result<>> SettleValue(Session& session, const Key& key, const Value& value) {
  const Entry& entry = value.GetEntry();
  // A receipt that needs a set without a quorum must not keep the others on the entry.
  std::array<std::vector<Receipt>, 2> receipt_groups;
  for (const Receipt& receipt : entry.receipts) {
    const bool is_reachable = CanApplyReceipt(session, receipt) &&
                              (!NeedsLabelCheck(entry, receipt) || CanCheckLabel(session, key, entry));
    receipt_groups[is_reachable ? 0 : 1].push_back(receipt);
  }
  TaskGroup steps(session.scheduler);
  if (entry.creation && entry.link) steps.Spawn(SettleCreation(session, key, entry));
  for (const std::vector<Receipt>& receipts : receipt_groups) {
    if (!receipts.empty()) steps.Spawn(SettleReceipts(session, key, entry, receipts));
  }
  if (value.intent) steps.Spawn(ResolveIntent(session, key, *value.intent, FencePolicy::kIgnoreOwner));
  co_return MarkNotApplied(co_await steps.Join());
}

Task<Result<>> SettleKey(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  co_return co_await SettleValue(session, key, snapshot->value);
}

Task<Result<>> DeleteOrphan(Session& session, Key inode_key, OperationId last_author,
                            absl::FunctionRef<bool()> may_delete) {
  co_return co_await session.proposer.Update(
      std::move(inode_key),
      [&](Proposal& proposal) -> Result<> {
        const Value& value = proposal.GetValue();
        if (value.IsOrphan() && value.GetLastAuthor() == last_author && may_delete())
          DeleteContent(session, proposal);
        return {};
      },
      UpdateMode::kAlone);
}

Task<Result<bool>> ResolveGuard(Session& session, Key guard_key) {
  CountBranch("guard refused an accept");
  CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session.reader.Read(guard_key));
  if (const std::optional<Intent>& intent = guard->value.intent) {
    CO_RETURN_IF_ERROR(co_await ResolveGuardIntent(session, guard_key, *intent));
    co_return false;
  }
  // The refusing replica may have missed the guard's latest change.
  CO_RETURN_IF_ERROR(MarkNotApplied(co_await session.proposer.Repair(guard_key)));
  co_return !guard->value.HasContent();
}

}  // namespace mendfs
