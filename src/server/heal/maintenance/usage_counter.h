// Counts the bytes and files of each project and user in the inodes that this replica stores. The counts are
// in memory only: the first request starts a scan, and each stored inode updates them from then on. See
// journal/projects-usage.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>
#include <utility>

#include "server/heal/heal_context.h"
#include "server/heal/records/digest_exchange.h"

namespace mendfs {

class UsageCounter {
 public:
  UsageCounter(HealContext& context, const DigestExchange& digests) : context_(context), digests_(digests) {}

  Task<Outcome<UsageReply>> ReadUsage(ReadUsageRequest request);

 private:
  // By project and user.
  using CountsByOwner = absl::btree_map<std::pair<FileId, uint32_t>, UsageCounts>;

  Task<> ScanInodes();
  Task<> ScanPage();
  void RecordChange(const Key& key, const ValueTraits& previous, const ValueTraits& current);
  // `sign` is 1 or -1.
  void CountInode(std::string_view key, const ValueTraits& traits, int sign);
  // Makes `totals_` cover the slot if the set owns it now.
  void UpdateOwnership(Slot slot);

  HealContext& context_;
  const DigestExchange& digests_;
  bool is_started_ = false;
  // The inodes below this key are counted. Empty once all are.
  std::optional<Key> cursor_ = Key();
  // The inodes from the cursor on that have changed since the scan of the current page began.
  absl::btree_map<Key, ValueTraits> changed_inodes_;
  absl::flat_hash_map<Slot, CountsByOwner> counts_by_slot_;
  std::bitset<kSlotCount> owned_slots_;
  uint64_t slot_checksum_ = 0;  // Of `owned_slots_`.
  CountsByOwner totals_;        // The same.
  Signal scan_finished_{context_.scheduler};
  TaskScope scans_;
};

}  // namespace mendfs
