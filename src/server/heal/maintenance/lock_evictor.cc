#include "server/heal/maintenance/lock_evictor.h"

#include "base/codec.h"
#include "base/task_group.h"
#include "client/locks/lock_eviction.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kLockedFileBatchSize = 256;
constexpr size_t kMaxConcurrentEvictions = 256;
constexpr int kSweepsPerTimeout = 20;

}  // namespace

Task<> LockEvictor::Run() {
  while (true) {
    co_await context_.scheduler.Sleep(context_.replica.timing.file_lock_timeout / kSweepsPerTimeout);
    co_await SweepLockedFiles();
  }
}

LockHolders LockEvictor::LoadHolders(const Key& inode_key) const {
  const Result<Value> value = Decode<Value>(context_.replica.records.LoadRecord(inode_key).value);
  return value && value->FindInode() != nullptr ? value->FindInode()->lock_holders : LockHolders();
}

Task<> LockEvictor::SweepLockedFiles() {
  const Replica& replica = context_.replica;
  // The replicas take turns, so that a holder is normally evicted by one of them.
  const Duration max_silence =
      replica.timing.silent_client_lifetime +
      replica.timing.GetHeartbeatInterval() / kReplicaCount * (1 + replica.identity.GetReplicaIndex());
  std::map<LockRenewal, TimePoint> times;
  TaskGroup evictions(context_.scheduler);
  for (TableCursor cursor(replica.store, Table::kLockedFiles, kLockedFileBatchSize); !cursor.IsAtEnd();) {
    for (Row& row : co_await cursor.ReadBatch()) {
      // The silence of a holder starts again when its slot arrives.
      if (replica.gates.IsForeign(GetSlot(row.key))) continue;
      const RowPins pins = co_await context_.replica.records.LoadRows(row.key, KeyAccess::kRead);
      LockHolders expired_holders;
      for (LockHolder& holder : LoadHolders(row.key)) {
        const auto known = first_sweep_times_.find(holder.GetRenewal());
        const TimePoint time =
            known != first_sweep_times_.end() ? known->second : context_.scheduler.GetTime();
        times.emplace(holder.GetRenewal(), time);
        if (context_.quorum_clock.GetElapsedSince(time) >= max_silence)
          expired_holders.push_back(std::move(holder));
      }
      if (expired_holders.empty()) continue;
      co_await evictions.WaitUntilBelow(kMaxConcurrentEvictions);
      evictions.Spawn(EvictHolders(context_.GetSession(), std::move(row.key), std::move(expired_holders)));
    }
    co_await context_.scheduler.Yield();
  }
  first_sweep_times_ = std::move(times);
  co_await evictions.WaitForAll();
}

SilentHolders LockEvictor::FindSilentHolders(const Key& inode_key) const {
  const Duration timeout = context_.replica.timing.file_lock_timeout;
  const TimePoint now = context_.scheduler.GetTime();
  SilentHolders silent;
  for (LockHolder& holder : LoadHolders(inode_key)) {
    const auto known = first_sweep_times_.find(holder.GetRenewal());
    if (known == first_sweep_times_.end()) continue;
    if (context_.quorum_clock.GetElapsedSince(known->second) >= timeout) {
      silent.expired.push_back(std::move(holder));
    } else if (now - known->second >= timeout && !context_.quorum_clock.IsRunning(now)) {
      silent.suspected.push_back(std::move(holder));
    }
  }
  return silent;
}

}  // namespace mendfs
