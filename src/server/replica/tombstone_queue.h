// The tombstones that all replicas hold, in the order in which they may be dropped. A row of
// Table::kTombstones lists those of one moment. Its key is the clock and the boot id. After these rows come
// the held ones, whose tombstones are in the missed log of a peer.
#pragma once

#include <array>
#include <vector>

#include "protocol/keys.h"
#include "server/replica/identity.h"
#include "server/storage/store.h"

namespace mendfs {

struct Tombstone {
  Key key;
  Version version;
};

enum class TombstoneListing : uint8_t {
  kFirst,       // The version is in Table::kRecords, and no row has listed it yet.
  kUnverified,  // Its drop always reads the record.
};

class TombstoneQueue {
 public:
  TombstoneQueue(Store& store, Identity& identity);

  // Excludes the held rows.
  static KeyRange GetKeyRange();
  static KeyRange GetHeldRange(size_t peer_index, Clock end_clock);
  static Clock GetClock(const Row& row) { return DecodeBigEndian(row.key); }
  static std::vector<Tombstone> DecodeRow(const Row& row);

  uint64_t GetCount() const;
  // Flush must follow these two before the caller suspends, so that both reach one disk write. See IsFlushed.
  void Add(const Key& key, const Version& version, TombstoneListing listing) {
    added_[static_cast<size_t>(listing)].push_back({key, version});
  }
  void Hold(const Key& key, const Version& version, size_t peer_index) {
    held_[peer_index].push_back({key, version});
  }
  // Checked wherever a task can only arrive after the previous one has suspended.
  bool IsFlushed() const { return added_[0].empty() && added_[1].empty(); }
  void Flush();
  // Queues the tombstones of a held row. REQUIRES: the peer holds them.
  void Release(const Row& held_row);
  // Leaves only `remaining` of the row's `previous_count` tombstones in it.
  void ShrinkRow(const Row& row, size_t previous_count, const std::vector<Tombstone>& remaining);

  // Must precede each change of a record that is a tombstone, or of its pending marks.
  void RecordOverwrite(const Key& key);
  // Must precede the drop of a tombstone that `row` lists.
  void RecordDrop(const Key& key, const Row& row);
  // True proves that the key's record is still the tombstone that `row` lists, which saves reading it.
  bool IsUnchanged(const Key& key, const Row& row) const;

 private:
  Clock TickClock();
  void InsertRow(const std::string& row_key, std::vector<Tombstone>& tombstones);

  Store& store_;
  Identity& identity_;
  std::array<std::vector<Tombstone>, 2> added_;  // By TombstoneListing.
  std::array<std::vector<Tombstone>, kReplicaCount> held_;
  std::vector<Clock> overwrite_clocks_;  // By key hash: the latest overwrite in this boot.
};

}  // namespace mendfs
