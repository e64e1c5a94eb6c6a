#include "server/heal/maintenance/usage_counter.h"

#include <algorithm>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "protocol/usage.h"

namespace mendfs {
namespace {

constexpr size_t kUsageScanRowCount = 512;
constexpr size_t kUsageScanBytes = size_t{1} << 20U;

void AddOwnerCounts(auto& counts_by_owner, std::pair<FileId, uint32_t> owner, const UsageCounts& counts,
                    int sign) {
  UsageCounts& sum = counts_by_owner[owner];
  sum.Add(counts, sign);
  if (sum == UsageCounts{}) counts_by_owner.erase(owner);
}

uint32_t ConvertLagToMilliseconds(std::optional<Duration> lag) {
  return lag ? static_cast<uint32_t>(std::min<int64_t>(*lag / 1ms, UINT32_MAX)) : UINT32_MAX;
}

}  // namespace

Task<Outcome<UsageReply>> UsageCounter::ReadUsage(ReadUsageRequest request) {
  Replica& replica = context_.replica;
  if (!std::exchange(is_started_, true)) {
    replica.records.handle_project_inode = std::bind_front(&UsageCounter::RecordChange, this);
    replica.gates.AddListener(std::bind_front(&UsageCounter::UpdateOwnership, this));
    for (uint32_t slot = 0; slot < kSlotCount; ++slot) UpdateOwnership(slot);
    scans_.Spawn(ScanInodes());
  }
  if (cursor_) co_await scan_finished_.Wait(context_.scheduler.GetTime() + replica.timing.hedge_delay);
  UsageReply reply{.is_counted = !cursor_ && replica.lost_keys.IsEmpty() && !replica.gates.AreUnverified()};
  for (const size_t peer_index : replica.identity.GetPeerIndexes())
    reply.peer_lag_milliseconds[peer_index] = ConvertLagToMilliseconds(digests_.GetBacklogAge(peer_index));
  if (!reply.is_counted) co_return reply;
  reply.slot_checksum = slot_checksum_;
  for (auto row = totals_.lower_bound({request.project_id, 0}); row != totals_.end(); ++row) {
    const auto [project_id, user_id] = row->first;
    if (request.project_id != 0 && project_id != request.project_id) break;
    if (request.lists_users || reply.rows.empty() || reply.rows.back().project_id != project_id)
      reply.rows.push_back({project_id, request.lists_users ? user_id : 0});
    reply.rows.back().counts.Add(row->second);
  }
  co_await replica.WaitUntilDurable();
  co_return reply;
}

Task<> UsageCounter::ScanInodes() {
  co_await context_.scheduler.SwitchPriority(TaskPriority::kRepair);
  while (cursor_) co_await ScanPage();
  changed_inodes_.clear();
  scan_finished_.NotifyAll();
}

Task<> UsageCounter::ScanPage() {
  co_await context_.scheduler.YieldIfStepOver();
  changed_inodes_.clear();
  const std::vector<Row> rows = co_await context_.replica.store.ScanBytes(
      Table::kRecords, {cursor_.value_or(Key())}, LimitScanRowCount(kUsageScanRowCount), kUsageScanBytes);
  std::optional<Key> end;
  if (!rows.empty()) {
    // The inodes of a slot precede its other keys.
    const Key& last_key = rows.back().key;
    end = GetKind(last_key) == KeyKind::kInode ? GetSuccessorKey(last_key)
                                               : GetPrefixEnd(MakeSlotPrefix(GetSlot(last_key)));
  }
  for (const Row& row : rows) {
    if (GetKind(row.key) == KeyKind::kInode && !changed_inodes_.contains(row.key))
      CountInode(row.key, GetTraits(DecodeTrusted<Value>(DecodeTrusted<Record>(row.value).value)), 1);
  }
  for (const auto& [key, traits] : changed_inodes_) {
    if (end && key >= *end) break;
    CountBranch("inode changed during the scan of usage");
    CountInode(key, traits, 1);
  }
  cursor_ = std::move(end);
}

void UsageCounter::RecordChange(const Key& key, const ValueTraits& previous, const ValueTraits& current) {
  if (!cursor_ || key < *cursor_) {
    CountInode(key, previous, -1);
    CountInode(key, current, 1);
  } else if (IsEnabled(SafetyRule::kUsageScanSeesChanges)) {
    changed_inodes_[key] = current;
  }
}

void UsageCounter::CountInode(std::string_view key, const ValueTraits& traits, int sign) {
  if (traits.project_id == 0 || (traits.is_orphan && !traits.awaits_first_link)) return;
  const CountedInode inode{traits.project_id == GetFileId(key), traits.is_directory, traits.is_in_trash,
                           traits.used_bytes};
  const std::pair owner(traits.project_id, traits.user_id);
  AddOwnerCounts(counts_by_slot_[GetSlot(key)], owner, inode.GetCounts(), sign);
  if (owned_slots_[GetSlot(key)]) AddOwnerCounts(totals_, owner, inode.GetCounts(), sign);
}

void UsageCounter::UpdateOwnership(Slot slot) {
  const bool is_owned = !context_.replica.gates.IsForeign(slot);
  if (is_owned == owned_slots_[slot]) return;
  owned_slots_[slot] = is_owned;
  slot_checksum_ += is_owned ? ComputeSlotChecksum(slot) : -ComputeSlotChecksum(slot);
  const auto slot_counts = counts_by_slot_.find(slot);
  if (slot_counts == counts_by_slot_.end()) return;
  for (const auto& [owner, counts] : slot_counts->second)
    AddOwnerCounts(totals_, owner, counts, is_owned ? 1 : -1);
}

}  // namespace mendfs
