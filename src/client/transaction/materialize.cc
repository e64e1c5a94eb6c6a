#include "client/transaction/materialize.h"

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/health/pending_repair.h"
#include "client/transaction/entries.h"
#include "protocol/value_rules.h"
#include "register/fifo_lock.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// No replica accepts an invalid inode, which an earlier release may have stored in a creation. It has no
// data, so an empty file takes its place, which can be removed.
Inode GetInitialInode(const Creation& creation) {
  const Inode& inode = creation.inode;
  if (CheckInitialInode(inode)) return inode;
  Inode empty{.mode = static_cast<uint32_t>(S_ISDIR(inode.mode) ? S_IFDIR : S_IFREG),
              .parent_id = inode.parent_id};
  if (!inode.link_ids.empty()) empty.link_ids = {inode.link_ids.front()};
  return empty;
}

// The name of a file whose id was in use leads to no data of its own.
Task<Result<>> DiscardCreation(Session& session, const Key& entry_key, FileId file_id) {
  const auto remove_name = [&](Proposal& proposal) -> Result<> {
    const Entry& entry = proposal.GetValue().GetEntry();
    if (!entry.creation || !entry.link || entry.link->file_id != file_id) return {};
    auto& changed = proposal.Modify().GetOrCreate<Entry>();
    changed.link.reset();
    changed.creation.reset();
    StampEntry(session, changed);
    return {};
  };
  if (session.local_creations.contains(file_id)) session.file_ids.MarkReused(file_id);
  CO_RETURN_IF_ERROR(MarkNotApplied(co_await session.proposer.Update(entry_key, remove_name)));
  co_return MakeReusedIdError(file_id);
}

// An empty register is either new or deleted. Deletion raises the fence above the creation's clock, and so
// does any later tombstone drop on the set. The entry then tells: no file is deleted while its creation's
// link stands.
Task<Result<>> MaterializeKey(Session& session, Key key, const Key& entry_key, FileId file_id,
                              const Creation& creation) {
  Clock fence_limit = creation.ballot.clock;
  co_return co_await RetryWhile(session.cluster, ESTALE, [&]() -> Task<Result<>> {
    Clock fence = 0;
    const Result<> result = co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      if (HoldsOtherFile(proposal.GetValue(), creation)) return MakeReusedIdError(file_id);
      if (proposal.GetValue().HasContent()) return {};
      fence = proposal.GetValue().fence;
      if (fence >= fence_limit) return MakeError(ESTALE);
      if (GetKind(key) == KeyKind::kGuard) {
        proposal.Modify().content = Guard{};
      } else {
        proposal.Modify().content = GetInitialInode(creation);
      }
      return {};
    });
    if (HasErrorCode(result, kReusedIdCode)) co_return co_await DiscardCreation(session, entry_key, file_id);
    if (!HasErrorCode(result, ESTALE)) co_return MarkNotApplied(result);
    CountBranch("late materialization checks the entry");
    CO_ASSIGN_OR_RETURN(SnapshotPointer snapshot, co_await session.reader.Read(entry_key));
    CO_ASSIGN_OR_RETURN(snapshot, co_await FollowIntents(session, entry_key, snapshot));
    if (snapshot == nullptr) co_return {};
    const Entry& entry = snapshot->value.GetEntry();
    if (!entry.creation || !entry.link || entry.link->file_id != file_id) co_return {};
    fence_limit = fence + 1;
    co_return result;
  });
}

// The epochs of different sets are unrelated. The creator uses its ballot only at the set whose epoch it has.
Epoch GetRequiredEpoch(Session& session, const Key& key, const Creation& creation) {
  const size_t set_index =
      creation.ballot_set_index.value_or(session.cluster.map.GetInitialSetIndex(GetSlot(key)));
  return set_index == session.cluster.GetSetIndexOfKey(key) ? creation.ballot.epoch : 0;
}

// Later ballots must be above the creation's. Only replies raise a set's epoch, so that a value with an epoch
// that no replica has makes one name unusable, and not the whole set.
Task<Result<SnapshotPointer>> ReadInEpoch(Session& session, const Key& key, const Creation& creation) {
  Retry retry(session.cluster);
  do {
    Result<SnapshotPointer> snapshot = co_await session.reader.Read(key);
    const Epoch epoch = GetRequiredEpoch(session, key, creation);
    if (!snapshot || session.cluster.GetSetOfKey(key).GetEpoch() >= epoch) co_return snapshot;
    CountBranch("materialization waits for an epoch");
    co_await ExceedLostEpoch(session.cluster.GetSetOfKey(key), epoch);
  } while (co_await retry.BackOff());
  co_return MakeError(EROFS, "no replica of {} has reached epoch {} of its creation", FormatKey(key),
                      creation.ballot.epoch);
}

// Waits in `lock` while other clients materialize the inode. Returns false if the caller has to do so.
Task<Result<bool>> WaitForMaterialization(Session& session, const Key& inode_key, const Creation& creation,
                                          FifoLock& lock) {
  bool is_leader = false;
  for (int count = 1;; ++count) {
    // A read does not preempt the creator.
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadInEpoch(session, inode_key, creation));
    if (HoldsOtherFile(snapshot->value, creation)) co_return false;
    if (snapshot->value.HasContent() || is_leader) co_return snapshot->value.HasContent();
    const LockReply reply = co_await lock.Acquire();
    if (reply.batch && reply.batch->result) co_return true;
    if (!reply.has_waited) co_return false;
    is_leader = !reply.batch || count == kMaxFollowedBatchCount;
  }
}

Task<Result<>> WriteRegisters(Session& session, const Key& entry_key, FileId file_id,
                              const Creation& creation) {
  if (S_ISDIR(creation.inode.mode)) {
    TaskGroup guards(session.scheduler);
    for (const Key& key : MakeGuardKeys(file_id))
      guards.Spawn(MaterializeKey(session, key, entry_key, file_id, creation));
    CO_RETURN_IF_ERROR(co_await guards.Join());
  }
  co_return co_await MaterializeKey(session, MakeInodeKey(file_id), entry_key, file_id, creation);
}

}  // namespace

Task<Result<>> Materialize(Session& session, const Key& entry_key, FileId file_id, const Creation& creation) {
  if (IsKnownMaterialized(session, file_id)) co_return {};
  const Key inode_key = MakeInodeKey(file_id);
  session.cluster.clock.Observe(creation.ballot.clock);
  // Each walk through a new directory comes here until its entry is settled.
  const SnapshotPointer leased = session.reader.FindLeasedValue(inode_key);
  if (leased && leased->value.HasContent() && !HoldsOtherFile(leased->value, creation) &&
      leased->version.ballot.epoch >= creation.ballot.epoch) {
    MarkMaterialized(session, file_id);
    co_return {};
  }
  FifoLock lock(session.cluster, MakeBatchRequest(inode_key, kCreationLockScope, session.proposer.GetId()));
  bool is_materialized = false;
  if (creation.ballot.proposer != session.proposer.GetId()) {
    CO_ASSIGN_OR_RETURN(is_materialized, co_await WaitForMaterialization(session, inode_key, creation, lock));
    if (!is_materialized) CountBranch("materialization by another client");
  } else if (S_ISDIR(creation.inode.mode)) {
    // Keeps other clients from competing for the guards.
    lock.StartAcquire();
  }
  if (!is_materialized) CO_RETURN_IF_ERROR(co_await WriteRegisters(session, entry_key, file_id, creation));
  lock.FinishBatch();
  MarkMaterialized(session, file_id);
  co_return {};
}

Task<Result<>> MaterializeEntry(Session& session, const Key& entry_key, const Entry& entry) {
  if (!entry.creation || !entry.link) co_return {};
  co_return co_await Materialize(session, entry_key, entry.link->file_id, *entry.creation);
}

Task<Result<>> MaterializeLocalCreation(Session& session, FileId file_id) {
  const LocalCreation* unmaterialized = FindUnmaterialized(session, file_id);
  if (unmaterialized == nullptr) co_return {};
  const LocalCreation local = *unmaterialized;
  co_return co_await Materialize(session, local.entry_key, file_id, local.creation);
}

// The links of a file are not older than its creation.
bool HoldsOtherFile(const Value& value, const Creation& creation) {
  const Inode* inode = value.FindInode();
  if (inode == nullptr || inode->link_ids.empty() || creation.inode.link_ids.empty()) return false;
  const OperationId first_id = creation.inode.link_ids.front();
  return std::ranges::count(inode->link_ids, first_id) == 0 && inode->link_ids.front().clock < first_id.clock;
}

const LocalCreation* FindUnmaterialized(const Session& session, FileId file_id) {
  const auto local = session.local_creations.find(file_id);
  return local != session.local_creations.end() && !local->second.is_materialized ? &local->second : nullptr;
}

bool IsKnownMaterialized(const Session& session, FileId file_id) {
  const auto local = session.local_creations.find(file_id);
  return local != session.local_creations.end() && local->second.is_materialized;
}

void MarkMaterialized(Session& session, FileId file_id) {
  const auto local = session.local_creations.find(file_id);
  if (local == session.local_creations.end() || std::exchange(local->second.is_materialized, true)) return;
  // The directory is in use, and its entry gets no lease before it is settled.
  if (S_ISDIR(local->second.creation.inode.mode)) session.settle_queue.ExpediteCreation(file_id);
}

void DeleteContent(Session& session, Proposal& proposal) {
  Value& value = proposal.Modify();
  value.content = {};
  value.intent.reset();
  value.fence = session.cluster.clock.Tick();
  proposal.MarkFreesBlobs();
}

}  // namespace mendfs
