#include "server/heal/maintenance/lost_announcements.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/table_cursor.h"
#include "server/replica/deferred_keys.h"

namespace mendfs {
namespace {

// `server recover` has given up what only the lost disks held.
bool HasAcceptedLoss(const Replica& replica) {
  return replica.identity.IsSoleSurvivor() || replica.lost_keys.IsLossAccepted();
}

Task<bool> CopyPendingUnlinks(HealContext& context, ReplicaSet& set, size_t replica_index) {
  for (ListPendingUnlinksRequest request;;) {
    const Outcome<PendingUnlinks> page = co_await CallReplica(set, replica_index, request);
    if (!page) co_return false;
    for (const AnnouncedUnlink& unlink : page->unlinks) {
      if (context.replica.gates.GetState(GetSlot(unlink.inode_key)) != GateState::kMoved)
        context.replica.announced_unlinks.Add(unlink);
    }
    if (!page->next_key) co_return true;
    if (*page->next_key <= request.begin) co_return false;
    request.begin = *page->next_key;
  }
}

// Afterwards the slot map has each move that has taken a receipt from the replica.
Task<bool> CopySlotMap(ReplicaSet& set, size_t replica_index) {
  ClusterClient& cluster = set.GetCluster();
  const Outcome<SlotMapReply> reply = co_await CallReplica(set, replica_index, cluster.MakeSlotMapRequest());
  if (reply) cluster.MergeSlotMapReply(*reply);
  co_return reply && !cluster.LacksSets();
}

// One of any two replicas holds each chosen receipt, or a later value of its entry.
Task<bool> CopyFromQuorum(HealContext& context, ReplicaSet& set) {
  size_t copy_count = 0;
  for (size_t index = 0; index < kReplicaCount && copy_count < kQuorumSize; ++index) {
    if (!co_await CopyPendingUnlinks(context, set, index)) continue;
    if (co_await CopySlotMap(set, index)) ++copy_count;
  }
  co_return copy_count == kQuorumSize;
}

// Returns the first set that does not answer. A receipt can move to a set that has answered earlier, so the
// sets that have gained a slot meanwhile are asked again.
Task<std::optional<size_t>> CopyFromAllSets(HealContext& context) {
  ClusterClient& cluster = context.GetSession().cluster;
  std::vector<MoveId> move_ids(kSlotCount);
  std::set<size_t> set_indexes;
  for (bool is_first_pass = true; is_first_pass || !set_indexes.empty(); is_first_pass = false) {
    for (const size_t set_index : std::exchange(set_indexes, {})) {
      if (!co_await CopyFromQuorum(context, cluster.GetSet(set_index))) co_return set_index;
    }
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const SlotLocation location = cluster.GetSlotMap().GetLocation(slot);
      if (std::exchange(move_ids[slot], location.move_id) != location.move_id || is_first_pass)
        set_indexes.insert(location.set_index);
    }
  }
  co_return std::nullopt;
}

}  // namespace

Task<> RestoreLostAnnouncements(HealContext& context) {
  Replica& replica = context.replica;
  replica.has_verified_records = true;
  if (!replica.announced_unlinks.HasLostRows() || !IsEnabled(SafetyRule::kLostAnnouncementsAreRestored))
    co_return;
  CountBranch("lost announcements are derived from the receipts");
  for (bool is_first_attempt = true; !HasAcceptedLoss(replica); is_first_attempt = false) {
    const std::optional<size_t> silent_set_index = co_await CopyFromAllSets(context);
    if (!silent_set_index) break;
    if (is_first_attempt) {
      spdlog::warn(
          "the damaged index has lost recent unlinks; this server does not vote until two servers "
          "of set {} have reported theirs",
          *silent_set_index);
    }
    co_await context.scheduler.Sleep(replica.timing.digest_interval);
  }
  replica.announced_unlinks.MarkComplete();
}

Task<Outcome<PendingUnlinks>> ListPendingUnlinks(Replica& replica, const ListPendingUnlinksRequest& request) {
  const auto is_entry = [](const Key& key) { return GetKind(key) == KeyKind::kEntry; };
  if (!replica.has_verified_records || replica.identity.GetState() > ReplicaState::kVoting ||
      !replica.lost_keys.GetUnlistedRanges().empty() ||
      std::ranges::any_of(replica.lost_keys.List(), is_entry, &LostKey::key))
    co_return tl::unexpected(Status::kBusy);
  // A deferred key can get a row meanwhile, so those come first.
  std::vector<Key> keys;
  if (request.begin.empty()) {
    for (const Row& row : co_await replica.store.Scan(Table::kDeferredKeys, {}, SIZE_MAX))
      std::ranges::copy(DeferredKeys::DecodeBatch(row.value), std::back_inserter(keys));
  }
  const std::vector<Row> rows =
      co_await replica.store.Scan(Table::kUnsettled, {request.begin}, kMaxBatchCount);
  std::ranges::copy(GetKeys(rows), std::back_inserter(keys));
  PendingUnlinks page;
  if (rows.size() == kMaxBatchCount) page.next_key = GetSuccessorKey(rows.back().key);
  for (const Key& key : keys) {
    if (!is_entry(key)) continue;
    co_await replica.scheduler.YieldIfStepOver();
    replica.records.EvictStates(kEvictionsPerUse);
    const RowPins pins = co_await replica.records.LoadRows(key, KeyAccess::kRead);
    const Record record = replica.records.LoadRecord(key);
    if (!record.version.HasRecord()) continue;
    const auto value = DecodeTrusted<Value>(record.value);
    for (const Receipt& receipt : value.GetEntry().receipts) {
      const std::optional<Link>& link = receipt.displaced_link;
      if (link && !link->IsDirectory())
        page.unlinks.push_back({MakeInodeKey(link->file_id), link->id, key, receipt.id.clock});
    }
  }
  co_await replica.WaitUntilDurable();
  co_return page;
}

}  // namespace mendfs
