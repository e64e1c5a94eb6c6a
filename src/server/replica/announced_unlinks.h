// The inodes whose last link a rename is about to remove. See AnnounceUnlinkRequest. An announcement is
// durable and has no timeout: server/heal/maintenance/unlink_resolver erases it once its rename is decided.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "protocol/messages.h"
#include "server/storage/store.h"

namespace mendfs {

// Also for the store of a retired member.
Task<std::vector<AnnouncedUnlink>> ReadAnnouncedUnlinks(Store& store);

class AnnouncedUnlinks {
 public:
  struct Item {
    AnnouncedUnlink unlink;  // With the highest commit_clock of all renames that have announced it.
    TimePoint time;          // Of the latest announcement, or of the start of the replica.
  };

  AnnouncedUnlinks(Scheduler& scheduler, Store& store) : scheduler_(scheduler), store_(store) {}

  // Must finish before any other call.
  Task<> Load();
  // A salvage of the index has dropped rows. This holds, also across restarts, until MarkComplete.
  bool HasLostRows() const;
  void MarkComplete();
  // False if the inode has an announcement of another link or name, or if the table or the log is full.
  bool CanAdd(const AnnouncedUnlink& unlink) const;
  void Add(const AnnouncedUnlink& unlink);
  // Has several elements only if the replica has copied another announcement of the inode from a peer.
  std::vector<Key> ListCommitKeys(const Key& inode_key) const;
  std::vector<AnnouncedUnlink> ListUnlinks(Slot slot) const;
  // By the keys of their rows.
  const absl::btree_map<std::string, Item>& GetItems() const { return items_; }
  // Does nothing if a later announcement has raised the commit clock.
  void Erase(const AnnouncedUnlink& unlink);

 private:
  Scheduler& scheduler_;
  Store& store_;
  absl::btree_map<std::string, Item> items_;
};

}  // namespace mendfs
