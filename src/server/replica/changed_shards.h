// The shards whose summary has changed on this replica, and that it must still publish.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "protocol/keys.h"
#include "server/storage/store.h"

namespace mendfs {

// The rows of Table::kChangedShards are the durable list.
class ChangedShards {
 public:
  explicit ChangedShards(Store& store) : store_(store) {}

  // Shares the disk write of the change.
  void Mark(const Key& guard_key) {
    if (unread_keys_.insert(guard_key).second && !store_.Get(Table::kChangedShards, guard_key))
      store_.Insert(Table::kChangedShards, guard_key, {});
  }
  // Is called when the summary is read for publication.
  void StartPublication(const Key& guard_key) { unread_keys_.erase(guard_key); }
  // Removes the mark, unless the shard has changed since StartPublication.
  void FinishPublication(const Key& guard_key) {
    if (!unread_keys_.contains(guard_key) && store_.Get(Table::kChangedShards, guard_key))
      store_.Erase(Table::kChangedShards, guard_key);
  }

 private:
  Store& store_;
  absl::flat_hash_set<Key> unread_keys_;  // Each has a row.
};

}  // namespace mendfs
