#include "client/directory/late_timestamps.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/change_times.h"
#include "client/directory/read_shards.h"
#include "client/transaction/settle.h"
#include "protocol/assigned_numbers.h"

namespace mendfs {
namespace {

constexpr FeatureLevel kLateChangeLevel = kNextFeatureLevel;  // See DirectorySummary::late_change_clocks.
constexpr size_t kMaxLateChangeCount = 16;

Result<> MarkCommitted(const Key& entry_key, const Result<>& result) {
  if (result) return {};
  return MakeError(EIO, "{} has changed, and the times of the directory may not have: {}",
                   FormatKey(entry_key), result.error().message);
}

// The new clock is above those of all changes that were chosen before, so whatever overtakes it is later too.
Task<Result<>> Restamp(Session& session, const Key& entry_key) {
  CountBranch("overtaken change restamped");
  co_return co_await session.proposer.Update(entry_key, [&](Proposal& proposal) -> Result<> {
    if (!proposal.IsDirectoryRemoved() && IsEnabled(SafetyRule::kOvertakenChangeIsRestamped))
      RestampEntry(session, proposal.Modify().GetOrCreate<Entry>());
    return {};
  });
}

// Whether the change of another name may have a stamp above `clock`. Readers see that of a rename's source
// before the shard lists it. `own_outgoing_count` is 1 if the entry is such a source itself.
Task<Result<bool>> MayBeOvertaken(Session& session, const Key& entry_key, Clock clock,
                                  int64_t own_outgoing_count = 0) {
  CountBranch("shard read for a late stamp");
  CO_ASSIGN_OR_RETURN(const ShardReplies replies, co_await ReadShard(session, GetGuardKey(entry_key)));
  const auto overtakes = [&](const NameChange& change) {
    return change.clock > clock && change.name != GetName(entry_key);
  };
  co_return std::ranges::any_of(replies, [&](const ShardSummary& reply) {
    return reply.outgoing_count > own_outgoing_count || std::ranges::any_of(reply.recent.changes, overtakes);
  });
}

Task<Result<>> RestampIfOvertaken(Session& session, const Key& entry_key, Clock clock) {
  CO_ASSIGN_OR_RETURN(const bool is_overtaken, co_await MayBeOvertaken(session, entry_key, clock));
  if (!is_overtaken) co_return {};
  co_return co_await Restamp(session, entry_key);
}

// Changes the times that the directory's names give it, and not whether a set time holds. A new stamp of the
// entry would override a time that is being set concurrently. A repetition changes nothing.
Task<Result<>> RecordLateChange(Session& session, FileId directory_id, Clock clock) {
  co_return co_await session.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
    const Inode* inode = proposal.GetValue().FindInode();
    if (inode == nullptr || !IsEnabled(SafetyRule::kOvertakenChangeIsRestamped)) return {};
    DirectorySummary summary = inode->summary.value_or(DirectorySummary{});
    std::vector<Clock>& clocks = summary.late_change_clocks;
    if (std::ranges::count(clocks, clock) > 0) return {};
    if (clocks.size() >= kMaxLateChangeCount) clocks.erase(clocks.begin());
    clocks.push_back(clock);
    summary.late_stamp_clock = session.cluster.clock.Tick();
    summary.late_stamp_time = session.scheduler.GetWallTime();
    proposal.Modify().GetOrCreate<Inode>().summary = std::move(summary);
    return {};
  });
}

// Only the client knew whether a program has missed the change.
Task<Result<>> RestampAbandonedChange(Session& session, const Key& entry_key, const Value& value,
                                      Clock clock) {
  CO_ASSIGN_OR_RETURN(const bool is_overtaken, co_await MayBeOvertaken(session, entry_key, clock,
                                                                       IsOutgoing(entry_key, value) ? 1 : 0));
  if (!is_overtaken) co_return {};
  const Result<SnapshotPointer> directory =
      co_await session.reader.Read(MakeInodeKey(GetFileId(entry_key)), {.is_optional = true});
  const Inode* inode = directory ? (*directory)->value.FindInode() : nullptr;
  // A modification time that was set after the change must hold.
  if (inode != nullptr && inode->overridden_change_clock >= clock) co_return {};
  CountBranch(kAbandonedStampBranch);
  if (session.cluster.IsFeatureLevelUsable(kLateChangeLevel))
    co_return co_await RecordLateChange(session, GetFileId(entry_key), clock);
  co_return co_await Restamp(session, entry_key);
}

Task<Result<>> RestampAbandonedSource(Session& session, const Key& source_key, const Receipt& receipt) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer source, co_await session.reader.Read(source_key));
  if (source->value.GetEntry().change_clock > receipt.id.clock) co_return {};
  co_return co_await RestampAbandonedChange(session, source_key, source->value, receipt.id.clock);
}

}  // namespace

Task<Result<>> RestampIfHidden(Session& session, const Key& entry_key, Clock clock) {
  if (!session.shard_cache.MayBeObserved(entry_key, clock)) co_return {};
  co_return MarkCommitted(entry_key, co_await RestampIfOvertaken(session, entry_key, clock));
}

// A reader that finds the intent on the source reads the commit key.
Task<Result<>> RecordSourceRemoval(Session& session, const Key& source_key, const Key& commit_key,
                                   const Receipt& receipt) {
  ShardCache& cache = session.shard_cache;
  const Clock clock = receipt.id.clock;
  cache.RecordStamp(GetFileId(source_key), MakeSourceStamp(source_key, 0, receipt));
  if (!cache.MayBeObserved(source_key, clock) && !cache.MayBeObserved(commit_key, clock)) co_return {};
  CountBranch("source of a rename settled for its times");
  CO_RETURN_IF_ERROR(MarkCommitted(source_key, co_await ApplyReceipts(session, commit_key, {&receipt, 1})));
  co_return MarkCommitted(source_key, co_await RestampIfOvertaken(session, source_key, clock));
}

// No change gets more than one further stamp, however often its settlement fails.
Task<Result<>> SettleAbandonedKey(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  const Entry& entry = snapshot->value.GetEntry();
  if (entry.change_clock != 0 && entry.link_clock == 0 && (entry.creation || !entry.receipts.empty()))
    CO_RETURN_IF_ERROR(co_await RestampAbandonedChange(session, key, snapshot->value, entry.change_clock));
  for (const Receipt& receipt : entry.receipts) {
    for (const Key& source_key : receipt.intent_keys) {
      if (GetKind(source_key) == KeyKind::kEntry && StampsSource(source_key, key))
        CO_RETURN_IF_ERROR(co_await RestampAbandonedSource(session, source_key, receipt));
    }
  }
  co_return co_await SettleValue(session, key, snapshot->value);
}

}  // namespace mendfs
