#include "tools/admin/repair_keys.h"

#include <map>

#include "client/health/invalid_keys.h"
#include "protocol/value_rules.h"
#include "register/quorum_scan.h"
#include "tools/admin/slot_coverage.h"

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

void AddUsedCounts(const Key& row_key, const Value& value, UsedCounts& used_counts) {
  if (!value.HasContent() || GetKind(row_key) > KeyKind::kEntry) return;
  const auto add_count = [&](const Key& key, uint64_t count) {
    used_counts[key] = std::max(used_counts[key], count);
  };
  const auto add_file = [&](FileId file_id) {
    const IdBlock block = GetIdBlock(file_id);
    add_count(MakeAllocatorKey(block.allocator), block.number);
  };
  add_file(GetFileId(row_key));
  if (const std::optional<Link>& link = value.GetEntry().link) add_file(link->file_id);
  if (const Inode* inode = value.FindInode(); inode != nullptr && inode->move_sequence > 0)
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
  if (!co_await ReportProblem(options, FormatKey(key), "its count is below a number that is in use"))
    co_return {};
  co_return co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    if (get_count(proposal.GetValue()) < used_count)
      proposal.Modify().GetOrCreate<Counter>().count = used_count;
    return {};
  });
}

Task<Result<>> RepairInvalidKey(Session& session, Key key, const TreeRepairOptions& options) {
  const bool is_canonical = IsCanonicalKey(key);
  if (!co_await ReportProblem(options, FormatKey(key),
                              is_canonical ? "its value is invalid" : "its name or its slot is invalid"))
    co_return {};
  co_return co_await (is_canonical ? session.proposer.Update(key, LimitBlockCount)
                                   : RemoveInvalidKey(session, key));
}

Task<Result<>> ScanOwnedSlots(ReplicaSet& set, SlotCoverage& coverage,
                              const std::function<Task<Result<>>(const ScanRowPair&)>& visit) {
  for (std::optional<Key> begin = coverage.Advance(set.GetIndex(), Key()); begin;) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await ScanQuorum(set, {.begin = *begin}));
    CO_RETURN_IF_ERROR(co_await coverage.VerifyPage(set.GetIndex()));
    const MergedScan merged = MergeScans(replies[0], replies[1]);
    for (const ScanRowPair& pair : merged.pairs) {
      // No client reads a record on another set than its key's.
      if (IsCanonicalKey(pair.GetKey()) ? coverage.ClaimKey(set.GetIndex(), pair.GetKey())
                                        : coverage.IsFirstRound())
        CO_RETURN_IF_ERROR(co_await visit(pair));
    }
    begin = coverage.Advance(set.GetIndex(), merged.next_key);
  }
  co_return {};
}

}  // namespace

Task<Result<>> ScanAllSets(Session& session, std::function<Task<Result<>>(const ScanRowPair&)> visit) {
  SlotCoverage coverage(session.cluster);
  while (true) {
    const std::vector<size_t> set_indexes = co_await coverage.StartRound();
    if (set_indexes.empty()) co_return {};
    for (const size_t index : set_indexes)
      CO_RETURN_IF_ERROR(co_await ScanOwnedSlots(session.cluster.GetSet(index), coverage, visit));
  }
}

void VisitValues(const ScanRowPair& pair,
                 absl::FunctionRef<void(const ScanRow&, const Value&, bool is_newest)> visit) {
  if (!IsCanonicalKey(pair.GetKey())) return;
  const auto get_version = [](const ScanRow* row) {
    return row != nullptr ? row->record.version : Version();
  };
  const ScanRow* newest = std::ranges::max(pair.first, pair.second, {}, get_version);
  const ScanRow* other = newest == pair.first ? pair.second : pair.first;
  for (const ScanRow* row : {newest, get_version(other) != get_version(newest) ? other : nullptr}) {
    if (row == nullptr) continue;
    if (const Result<Value> value = DecodeValue(row->key, row->record.value))
      visit(*row, *value, row == newest);
  }
}

Task<Result<>> RepairKeys(Session& session, const TreeRepairOptions& options) {
  UsedCounts used_counts;
  CO_RETURN_IF_ERROR(co_await ScanAllSets(session, [&](const ScanRowPair& pair) -> Task<Result<>> {
    VisitValues(pair, [&](const ScanRow& row, const Value& value, bool) {
      AddUsedCounts(row.key, value, used_counts);
    });
    if (!NeedsRepair(pair.first) && !NeedsRepair(pair.second)) co_return {};
    co_return co_await RepairInvalidKey(session, pair.GetKey(), options);
  }));
  for (const auto& [key, count] : used_counts)
    CO_RETURN_IF_ERROR(co_await RaiseCounter(session, key, count, options));
  co_return {};
}

}  // namespace mendfs
