#include "heal/lock_evictor.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"
#include "heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;
constexpr size_t kMaxConcurrentEvictions = 256;
// Time is counted in sweeps, so that a pause of this server is not charged to the holders.
constexpr size_t kSweepsPerTimeout = 20;

// A holder's id and renewal count.
using Renewal = std::pair<OperationId, uint32_t>;
// For how many consecutive sweeps each renewal has been the latest of its holder.
using RenewalAges = std::map<Renewal, size_t>;

Renewal GetRenewal(const LockHolder& holder) { return {holder.id, holder.renewal_count}; }

// The local record may be outdated, so only the chosen value decides whether a holder has renewed.
Task<Result<>> EvictHolders(Session& session, Key key, std::vector<Renewal> expired_renewals) {
  const auto is_expired = [&](const LockHolder& holder) {
    return std::ranges::count(expired_renewals, GetRenewal(holder)) > 0;
  };
  size_t evicted_count = 0;
  CO_RETURN_IF_ERROR(co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    const Inode* inode = proposal.GetValue().FindInode();
    evicted_count = inode != nullptr ? std::ranges::count_if(inode->lock_holders, is_expired) : 0;
    if (evicted_count > 0) std::erase_if(ModifyInode(proposal).lock_holders, is_expired);
    return {};
  }));
  if (evicted_count == 0) co_return {};
  CountBranch("lock holder evicted");
  spdlog::info("evicted {} expired lock holders from {}", evicted_count, FormatKey(key));
  co_return {};
}

// Returns the new ages, or none if an eviction has failed: then the holders could not renew either.
Task<RenewalAges> SweepLockedFiles(HealContext& context, RenewalAges previous_ages) {
  Replica& replica = context.replica;
  // The replicas take turns, so that a holder is normally evicted by one of them.
  const size_t max_age = kSweepsPerTimeout + replica.identity.GetReplicaIndex();
  RenewalAges ages;
  TaskGroup evictions(context.scheduler);
  for (TableCursor cursor(replica.store, Table::kLockedFiles, kBatchSize); !cursor.IsAtEnd();) {
    for (Row& row : co_await cursor.ReadBatch()) {
      const Result<Value> value = Decode<Value>(replica.records.LoadRecord(row.key).value);
      if (!value || value->FindInode() == nullptr) continue;
      std::vector<Renewal> expired_renewals;
      for (const LockHolder& holder : value->FindInode()->lock_holders) {
        const Renewal renewal = GetRenewal(holder);
        ages[renewal] = previous_ages[renewal] + 1;
        if (ages[renewal] > max_age) expired_renewals.push_back(renewal);
      }
      if (expired_renewals.empty()) continue;
      co_await evictions.WaitUntilBelow(kMaxConcurrentEvictions);
      evictions.Spawn(EvictHolders(context.GetSession(), std::move(row.key), std::move(expired_renewals)));
    }
    co_await context.scheduler.Yield();
  }
  if (!co_await evictions.Join()) ages.clear();
  co_return ages;
}

}  // namespace

Task<> EvictExpiredLockHolders(HealContext& context) {
  RenewalAges ages;
  while (true) {
    co_await context.scheduler.Sleep(context.replica.timing.file_lock_timeout / kSweepsPerTimeout);
    // No holder can renew without a quorum, so the timeout restarts when the quorum returns.
    if (!context.GetPeers().HasQuorum()) ages.clear();
    ages = co_await SweepLockedFiles(context, std::move(ages));
  }
}

}  // namespace mendfs
