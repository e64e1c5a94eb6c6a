// What a replica keeps in memory about a key.
#pragma once

#include <bitset>
#include <cstdint>
#include <string>

#include "base/scheduler.h"
#include "protocol/messages.h"
#include "protocol/value.h"
#include "server/storage/store.h"

namespace mendfs {

// What the replica needs to know about a value, without decoding it again.
struct ValueTraits {
  bool is_tombstone = true;
  bool has_content = false;
  bool has_blobs = false;
  bool is_unsettled = false;
  bool is_orphan = false;
  bool has_intent = false;
  bool has_locks = false;
  bool is_directory = false;  // The inode of a directory, or an entry that links to one.
  bool is_in_trash = false;   // An inode whose links are all in the trash.
  bool awaits_first_link = false;
  uint32_t user_id = 0;
  FileId project_id = 0;
  uint64_t file_bytes =
      0;  // What a repair may have to copy. Stored counters sum it, so its formula is fixed.
  uint64_t used_bytes = 0;  // Towards its project.
  uint64_t map_generation = 0;
  FileId intent_directory_id = 0;  // Of the intent's commit key.
  Clock entry_clock = 0;
  WallTime entry_time = 0;

  // For the traits of an entry: what it contributes to the summary of its shard.
  NameChange GetNameChange(std::string_view key) const {
    return {entry_clock, entry_time, std::string(GetName(key))};
  }
  bool IsOutgoing(const Key& key) const { return has_intent && intent_directory_id != GetFileId(key); }

  // For the traits of a guard.
  bool RefusesEntry(const Value& entry) const { return has_intent || (is_tombstone && !entry.IsTombstone()); }
};

ValueTraits GetTraits(const Value& value);

// A record in the form in which a replica stores it. Any thread can prepare one.
struct EncodedRecord {
  // `value` is the decoded value of `record`, which the simulator checks.
  EncodedRecord(const Record& record, const Value& value);

  Version version;
  ValueTraits traits;
  std::string row;
};

// By replica index.
using ReplicaMask = std::bitset<kReplicaCount>;

// The in-memory state of a recently used key. A reference to it must not be kept across a suspension.
struct KeyState {
  Version version;
  ValueTraits traits;
  ReplicaMask pending_peers;  // The peers that neither are known to hold `version` nor have it logged.
  bool is_deferred = false;   // DeferredKeys lists the key, which has no pending or unsettled row.
  bool is_archived = false;   // See RecordStore.
  bool is_mapped = true;      // False for the copy in a StateBatch.
  Ballot promise;             // No lower ballot is accepted.
  TimePoint promise_time = TimePoint::min();
  TimePoint change_time = TimePoint::min();
  LogPosition position = 0;  // At which `version` is durable.
  // Each local version from this one on was replaced by an accept that named it as its chosen predecessor.
  Version chain_start;
  std::string cached_value;  // Set if a small value was read from the store, where it may be cold.

  // Initializes the fields that follow from the stored record. Any thread may call it.
  void SetRecord(Record record);
  // This replica and a peer hold the version, or a peer has proved it chosen.
  bool IsChosen() const { return version.HasRecord() && pending_peers.count() < kReplicaCount - 1; }
};

}  // namespace mendfs
