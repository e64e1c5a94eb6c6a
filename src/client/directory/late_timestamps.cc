#include "client/directory/late_timestamps.h"

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/read_shards.h"
#include "client/transaction/settle.h"

namespace mendfs {
namespace {

Result<> MarkCommitted(const Key& entry_key, const Result<>& result) {
  if (result) return {};
  return MakeError(EIO, "{} has changed, and the times of the directory may not have: {}",
                   FormatKey(entry_key), result.error().message);
}

// The new clock is above those of all changes that were chosen before, so whatever overtakes it is later too.
Task<Result<>> Restamp(Session& session, const Key& entry_key, StampedChange* change = nullptr) {
  CountBranch("overtaken change restamped");
  co_return co_await session.proposer.Update(entry_key, [&](Proposal& proposal) -> Result<> {
    if (!proposal.IsDirectoryRemoved() && IsEnabled(SafetyRule::kOvertakenChangeIsRestamped))
      RestampEntry(session, proposal.Modify().GetOrCreate<Entry>());
    if (change != nullptr) change->RecordStamp();
    return {};
  });
}

Task<Result<bool>> IsOvertaken(Session& session, const Key& entry_key, Clock clock) {
  CO_ASSIGN_OR_RETURN(const QuorumShard shard, co_await ReadShard(session, GetGuardKey(entry_key)));
  co_return shard.summary.recent.Overtakes(clock);
}

Task<Result<>> RestampAbandonedChange(Session& session, const Key& entry_key, Clock clock) {
  CO_ASSIGN_OR_RETURN(const bool is_overtaken, co_await IsOvertaken(session, entry_key, clock));
  if (!is_overtaken) co_return {};
  const Result<SnapshotPointer> directory =
      co_await session.reader.Read(MakeInodeKey(GetFileId(entry_key)), {.is_optional = true});
  const Inode* inode = directory ? (*directory)->value.FindInode() : nullptr;
  // A modification time that was set after the change must hold.
  if (inode != nullptr && inode->overridden_change_clock > clock) co_return {};
  co_return co_await Restamp(session, entry_key);
}

}  // namespace

Task<Result<>> RestampIfOvertaken(Session& session, const Key& entry_key, Clock clock) {
  const Result<bool> is_overtaken = co_await IsOvertaken(session, entry_key, clock);
  if (!is_overtaken) co_return MarkCommitted(entry_key, tl::unexpected(is_overtaken.error()));
  if (!*is_overtaken) co_return {};
  co_return MarkCommitted(entry_key, co_await Restamp(session, entry_key));
}

Task<Result<>> CoverOvertakenChange(Session& session, const Key& entry_key, Clock clock,
                                    StampedChange& change) {
  if (co_await change.WaitForLaterStamp()) co_return {};
  // A read of the shard would only confirm the first, and would be of no use to the waiters.
  if (!session.shard_cache.IsOvertaken(entry_key, clock) && !change.HasWaiters())
    co_return co_await RestampIfOvertaken(session, entry_key, clock);
  CO_RETURN_IF_ERROR(MarkCommitted(entry_key, co_await Restamp(session, entry_key, &change)));
  change.RecordChosen();
  co_return {};
}

Task<Result<>> RecordSourceRemoval(Session& session, const Key& source_key, const Key& commit_key,
                                   const Receipt& receipt) {
  if (session.shard_cache.RecordSourceChange(source_key, MakeSourceChange(source_key, 0, receipt)))
    co_return {};
  CountBranch("source of a rename settled for its times");
  CO_RETURN_IF_ERROR(MarkCommitted(source_key, co_await ApplyReceipts(session, commit_key, {&receipt, 1})));
  co_return co_await RestampIfOvertaken(session, source_key, receipt.id.clock);
}

Task<Result<>> SettleAbandonedKey(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  const Entry& entry = snapshot->value.GetEntry();
  if (entry.change_clock != 0 && (entry.creation || !entry.receipts.empty()))
    CO_RETURN_IF_ERROR(co_await RestampAbandonedChange(session, key, entry.change_clock));
  for (const Receipt& receipt : entry.receipts) {
    for (const Key& source_key : receipt.intent_keys) {
      if (GetKind(source_key) == KeyKind::kEntry && GetFileId(source_key) != GetFileId(key))
        CO_RETURN_IF_ERROR(co_await RestampAbandonedChange(session, source_key, receipt.id.clock));
    }
  }
  co_return co_await SettleValue(session, key, snapshot->value);
}

}  // namespace mendfs
