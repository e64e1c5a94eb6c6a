#include "admin/repair_keys.h"

#include <map>

#include "client/invalid_keys.h"
#include "protocol/scan_merge.h"
#include "protocol/value_rules.h"
#include "register/quorum_scan.h"

namespace mendfs {
namespace {

// Invalid inodes and entries are left to the removal of their files.
bool NeedsRepair(const ScanRow* row) {
  return row != nullptr && (!IsCanonicalKey(row->key) || GetKind(row->key) == KeyKind::kAllocator) &&
         !DecodeValidValue(row->key, row->record.value);
}

// Any lower count could hand out a file id twice.
Result<> LimitBlockCount(Proposal& proposal) {
  uint64_t& count = proposal.Modify().GetOrCreate<Counter>().count;
  count = std::min(count, kMaxIdBlockCount);
  return {};
}

// The highest number of each allocator and of the move lock that a record uses.
using UsedCounts = std::map<Key, uint64_t>;

void AddUsedCounts(const ScanRow* row, UsedCounts& used_counts) {
  const Result<Value> value = row != nullptr ? DecodeValidValue(row->key, row->record.value) : Value{};
  if (!value || !value->HasContent() || std::holds_alternative<Counter>(value->content)) return;
  const auto add_count = [&](const Key& key, uint64_t count) {
    used_counts[key] = std::max(used_counts[key], count);
  };
  const auto add_file = [&](FileId file_id) {
    const IdBlock block = GetIdBlock(file_id);
    add_count(MakeAllocatorKey(block.allocator), block.number);
  };
  add_file(GetFileId(row->key));
  if (const std::optional<Link>& link = value->GetEntry().link) add_file(link->file_id);
  if (const Inode* inode = value->FindInode(); inode != nullptr && inode->move_sequence > 0)
    add_count(MakeMoveLockKey(), inode->move_sequence);
}

// A number is used only after its counter has reached it, so only a set's return to an older state explains a
// lower count.
Task<Result<>> RaiseCounter(Session& session, Key key, uint64_t used_count,
                            const TreeRepairOptions& options) {
  const auto get_count = [](const Value& value) {
    const auto* counter = std::get_if<Counter>(&value.content);
    return counter != nullptr ? counter->count : 0;
  };
  if (used_count == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  if (get_count(snapshot->value) >= used_count) co_return {};
  options.report_problem(FormatKey(key), "its count is below a number that is in use");
  if (options.is_dry_run) co_return {};
  co_return co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    if (get_count(proposal.GetValue()) < used_count)
      proposal.Modify().GetOrCreate<Counter>().count = used_count;
    return {};
  });
}

Task<Result<>> RepairKeysOfSet(Session& session, ReplicaSet& set, const TreeRepairOptions& options,
                               UsedCounts& used_counts) {
  for (std::optional<Key> begin = Key(); begin;) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await ScanQuorum(set, {.begin = *begin}));
    const MergedScan merged = MergeScans(replies[0], replies[1]);
    begin = merged.next_key;
    for (const ScanRowPair& pair : merged.pairs) {
      const Key& key = pair.GetKey();
      AddUsedCounts(pair.first != nullptr ? pair.first : pair.second, used_counts);
      if (pair.first != nullptr && pair.second != nullptr &&
          pair.first->record.version != pair.second->record.version)
        AddUsedCounts(pair.second, used_counts);
      if (!NeedsRepair(pair.first) && !NeedsRepair(pair.second)) continue;
      const bool is_canonical = IsCanonicalKey(key);
      options.report_problem(FormatKey(key),
                             is_canonical ? "its value is invalid" : "its name or its slot is invalid");
      if (options.is_dry_run) continue;
      CO_RETURN_IF_ERROR(co_await (is_canonical ? session.proposer.Update(key, LimitBlockCount)
                                                : RemoveInvalidKey(session, key)));
    }
  }
  co_return {};
}

}  // namespace

Task<Result<>> RepairKeys(Session& session, const TreeRepairOptions& options) {
  UsedCounts used_counts;
  for (size_t index = 0; index < session.cluster.GetSetCount(); ++index)
    CO_RETURN_IF_ERROR(
        co_await RepairKeysOfSet(session, session.cluster.GetSet(index), options, used_counts));
  for (const auto& [key, count] : used_counts)
    CO_RETURN_IF_ERROR(co_await RaiseCounter(session, key, count, options));
  co_return {};
}

}  // namespace mendfs
