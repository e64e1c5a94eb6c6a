// The tombstones that all replicas hold, in the order in which they may be dropped. A row of
// Table::kTombstones lists those of one moment. Its key is the clock and the boot id.
#pragma once

#include <vector>

#include "protocol/keys.h"
#include "replica/identity.h"
#include "storage/store.h"

namespace mendfs {

struct Tombstone {
  Key key;
  Version version;
};

class TombstoneQueue {
 public:
  TombstoneQueue(Store& store, Identity& identity);

  static Clock GetClock(const Row& row) { return DecodeBigEndian(row.key); }
  static std::vector<Tombstone> DecodeRow(const Row& row);

  uint64_t GetCount() const;
  // Flush must follow before the caller suspends, so that both reach one disk write. See IsFlushed.
  void Add(const Key& key, const Version& version) { added_.push_back({key, version}); }
  // Checked wherever a task can only arrive after the previous one has suspended.
  bool IsFlushed() const { return added_.empty(); }
  void Flush();
  // Leaves only `remaining` of the row's `previous_count` tombstones in it.
  void ShrinkRow(const Row& row, size_t previous_count, const std::vector<Tombstone>& remaining);

  // Must precede each change of a record that is a tombstone.
  void RecordOverwrite(const Key& key);
  // True proves that the key's record is still the tombstone that `row` lists, which saves reading it.
  bool IsUnchanged(const Key& key, const Row& row) const;

 private:
  Store& store_;
  Identity& identity_;
  std::vector<Tombstone> added_;
  std::vector<Clock> overwrite_clocks_;  // By key hash: the latest overwrite in this boot.
};

}  // namespace mendfs
