#include "admin/repair_keys.h"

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

Task<Result<>> RepairKeysOfSet(Session& session, ReplicaSet& set, const TreeRepairOptions& options) {
  for (std::optional<Key> begin = Key(); begin;) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await ScanQuorum(set, {.begin = *begin}));
    const MergedScan merged = MergeScans(replies[0], replies[1]);
    begin = merged.next_key;
    for (const ScanRowPair& pair : merged.pairs) {
      const Key& key = pair.GetKey();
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
  for (size_t index = 0; index < session.cluster.GetSetCount(); ++index)
    CO_RETURN_IF_ERROR(co_await RepairKeysOfSet(session, session.cluster.GetSet(index), options));
  co_return {};
}

}  // namespace mendfs
