#include "client/transaction/close_directory.h"

#include <algorithm>
#include <set>

#include "base/key_order.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/health/invalid_keys.h"
#include "client/operations.h"
#include "client/transaction/settle.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRepairs = 64;

Result<> RequireGuard(Proposal& proposal) {
  return MakeResult(proposal.GetValue().HasContent() ? 0 : ECANCELED);
}

// True if the replica was closed by this intent and holds only tombstones. Collects the other keys.
bool IsClosedAndEmpty(const Key& guard_key, const ScanReply& reply, OperationId id,
                      std::set<Key>& blocking_keys) {
  const Result<Value> guard = DecodeValue(guard_key, reply.guard.value);
  bool is_empty = guard && guard->intent && guard->intent->id == id;
  for (const ScanRow& row : reply.rows) {
    const Result<Value> value = DecodeValue(row.key, row.record.value);
    if (value && value->IsTombstone()) continue;
    blocking_keys.insert(row.key);
    is_empty = false;
  }
  return is_empty;
}

// A closed replica accepts nothing, so no link or receipt can be chosen once two of them hold none.
Task<Result<>> CloseShard(Session& session, const Key& guard_key, const Intent& intent, bool has_intent,
                          std::set<Key>& blocking_keys) {
  if (!has_intent) CO_RETURN_IF_ERROR(co_await PlaceIntent(session, guard_key, intent, RequireGuard));
  const Key prefix = GetEntryPrefix(guard_key);
  for (std::optional<Key> begin = prefix; begin;) {
    Call call(session.cluster.GetSetOfKey(guard_key),
              ScanRequest{*begin, GetPrefixEnd(prefix), kMaxBatchCount, guard_key});
    std::array<bool, kReplicaCount> is_replica_empty{};
    const std::optional<Key> page_begin = std::exchange(begin, std::nullopt);
    const bool is_empty = co_await call.Gather({.initial_count = kReplicaCount}, [&] {
      size_t empty_count = 0;
      for (size_t index = 0; index < kReplicaCount; ++index) {
        if (const std::optional<ScanReply> reply = std::exchange(call.replies[index], std::nullopt)) {
          is_replica_empty[index] = IsClosedAndEmpty(guard_key, *reply, intent.id, blocking_keys);
          if (reply->next_key && (!begin || *reply->next_key < *begin)) begin = reply->next_key;
        }
        empty_count += is_replica_empty[index] && call.GetStatus(index) == Status::kOk ? 1 : 0;
      }
      return empty_count >= kQuorumSize;
    });
    if (is_empty) continue;
    if (!call.IsRedirected()) co_return MakeError(ECANCELED);
    begin = page_begin;
  }
  co_return {};
}

Task<Result<>> SettleAndRepair(Session& session, const Key& key) {
  if (!IsCanonicalKey(key)) co_return co_await RemoveInvalidKey(session, key);
  CO_RETURN_IF_ERROR(co_await SettleKey(session, key));
  co_return MarkNotApplied(co_await session.proposer.Repair(key));
}

}  // namespace

Task<Result<>> CloseDirectory(Session& session, FileId directory_id, Intent intent) {
  DirectoryCursor cursor;
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                      co_await ReadDirectory(session, directory_id, cursor));
  if (!entries.empty()) co_return MakeError(ENOTEMPTY);
  co_await session.settle_queue.Flush(directory_id);

  const std::vector<Key> guard_keys = MakeGuardKeys(directory_id);
  std::set<Key> blocking_keys;
  TaskGroup steps(session.scheduler);
  // Contenders queue on the first guard. Otherwise each would close some guards and fence the others.
  CO_RETURN_IF_ERROR(co_await PlaceIntent(session, guard_keys.front(), intent, RequireGuard));
  for (const Key& key : guard_keys)
    steps.Spawn(CloseShard(session, key, intent, key == guard_keys.front(), blocking_keys));
  const Result<> result = co_await steps.Join();
  if (result) co_return {};

  CountBranch("directory reopened");
  co_await WithdrawIntents(session, guard_keys, intent.id);
  for (const Key& key : blocking_keys) {
    co_await steps.WaitUntilBelow(kMaxConcurrentRepairs);
    steps.Spawn(SettleAndRepair(session, key));
  }
  CO_RETURN_IF_ERROR(co_await steps.Join());
  co_return result;
}

}  // namespace mendfs
