#include "client/directory/subdirectory_count.h"

#include "base/key_order.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "protocol/scan_merge.h"
#include "register/quorum_scan.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentReads = 32;

bool IsSubdirectory(const Value& value) {
  const std::optional<Link>& link = value.GetEntry().link;
  return link && link->IsDirectory();
}

bool IsSubdirectory(const ScanRow* row) {
  if (row == nullptr) return false;
  const Result<Value> value = DecodeValue(row->key, row->record.value);
  return value && IsSubdirectory(*value);
}

Task<Result<>> AddIfSubdirectory(Session& session, Key key, int64_t& count) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session.reader.Read(key, {.is_optional = true}));
  if (IsSubdirectory(snapshot->value)) ++count;
  co_return {};
}

}  // namespace

Task<Result<>> RecountIfUnknown(Session& session, const Key& guard_key, QuorumShard& shard,
                                TimePoint deadline) {
  if (shard.is_count_known) co_return {};
  const Key prefix = GetEntryPrefix(guard_key);
  int64_t count = 0;
  TaskGroup reads(session.scheduler);
  for (std::optional<Key> begin = prefix; begin;) {
    if (session.scheduler.GetTime() >= deadline) co_return MakeError(ETIMEDOUT);
    const ScanRequest request{*begin, GetPrefixEnd(prefix), kMaxBatchCount};
    CO_ASSIGN_OR_RETURN(const auto replies,
                        co_await ScanQuorum(session.cluster.GetSetOfKey(prefix), request));
    const MergedScan merged = MergeScans(replies[0], replies[1]);
    for (const ScanRowPair& pair : merged.pairs) {
      const bool is_subdirectory = IsSubdirectory(pair.first);
      if (pair.IsAgreed() || is_subdirectory == IsSubdirectory(pair.second)) {
        count += is_subdirectory ? 1 : 0;
      } else {
        co_await reads.WaitUntilBelow(kMaxConcurrentReads);
        reads.Spawn(AddIfSubdirectory(session, pair.GetKey(), count));
      }
    }
    begin = merged.next_key;
  }
  CO_RETURN_IF_ERROR(co_await reads.Join());
  CountBranch("subdirectories recounted");
  shard.summary.subdirectory_count = count;
  shard.is_count_known = true;
  co_return {};
}

}  // namespace mendfs
