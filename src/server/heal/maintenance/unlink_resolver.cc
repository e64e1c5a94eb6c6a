#include "server/heal/maintenance/unlink_resolver.h"

#include "base/codec.h"
#include "base/test_hooks.h"
#include "client/transaction/displaced_file.h"
#include "rpc/call.h"
#include "server/heal/maintenance/settle_pool.h"

namespace mendfs {
namespace {

// A replica that lags may hold a version from before the link was added, whose authors precede its id.
Task<bool> HasChosenRemoval(Replica& replica, const AnnouncedUnlink& unlink) {
  const Key& key = unlink.inode_key;
  const RowPins pins = co_await replica.records.LoadRows(key, KeyAccess::kRead);
  if (replica.lost_keys.Contains(key) || !replica.records.LoadState(key).IsChosen()) co_return false;
  const Result<Value> value = Decode<Value>(replica.records.LoadRecord(key).value);
  co_return value && !HasLink(*value, unlink.link_id) && value->GetLastAuthor().clock > unlink.link_id.clock;
}

Task<Result<>> ResolveUnlink(HealContext& context, AnnouncedUnlink unlink) {
  CountBranch("server resolves an announced unlink");
  CO_RETURN_IF_ERROR(co_await DecideAnnouncedUnlink(context.GetSession(), unlink));
  context.replica.announced_unlinks.Erase(unlink);
  co_return {};
}

}  // namespace

Task<> ResolveAnnouncedUnlinks(HealContext& context) {
  Replica& replica = context.replica;
  const auto& items = replica.announced_unlinks.GetItems();
  SettlePool pool(context);
  while (true) {
    co_await pool.WaitForNextSweep();
    for (auto position = items.begin(); position != items.end();) {
      const auto [row_key, item] = *position;
      const Duration delay = GetSettleDelay(context) + GetTurnDelay(replica, item.unlink.inode_key);
      replica.records.EvictStates(kEvictionsPerUse);
      const Slot slot = GetSlot(item.unlink.inode_key);
      const bool is_removed = replica.gates.IsOwned(slot) && co_await HasChosenRemoval(replica, item.unlink);
      // The commit of a move follows the import of the announcements.
      if (replica.gates.CheckSlot(slot, {}) == Status::kWrongSet ||
          (is_removed && replica.gates.IsOwned(slot))) {
        replica.announced_unlinks.Erase(item.unlink);
      } else if (context.scheduler.GetTime() - item.time >= delay && replica.gates.IsOwned(slot)) {
        co_await pool.StartTask(row_key, ResolveUnlink(context, item.unlink));
      }
      co_await context.scheduler.YieldIfStepOver();
      position = items.upper_bound(row_key);
    }
  }
}

Task<bool> CopyAnnouncedUnlinks(HealContext& context, size_t peer_index) {
  if (!IsEnabled(SafetyRule::kAnnouncedUnlinksAreCopied)) co_return true;
  const TimePoint deadline = context.scheduler.GetTime() + context.replica.timing.round_timeout;
  const auto unlinks =
      co_await CallReplica(context.GetPeers(), peer_index, ListAnnouncedUnlinksRequest{}, deadline);
  if (!unlinks) co_return false;
  for (const AnnouncedUnlink& unlink : *unlinks) context.replica.announced_unlinks.Add(unlink);
  co_return true;
}

}  // namespace mendfs
