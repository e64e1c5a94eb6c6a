// The values of registers. A structure with `unknown_fields` can gain a member, which needs its number in
// value_encoding.cc. The other structures never change. Modify a stored structure instead of building a new
// one from its members, which would erase the fields of a later release.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/unknown_fields.h"
#include "mendfs/types.h"
#include "protocol/extent_map.h"
#include "protocol/keys.h"
#include "protocol/lock_holders.h"
#include "protocol/slot_gate.h"
#include "protocol/version.h"

namespace mendfs {

struct ExtendedAttribute {
  std::string name;
  std::string value;
};

// What a directory's inode knows of one shard. See protocol/shard_summary.h.
struct ShardState {
  uint32_t slot = 0;
  uint32_t reserved = 0;  // The count of subdirectories before replica format 5.
  uint64_t weight = 0;    // Equals `clock`. Before replica format 5, a sum of the clocks of changes.
  Clock clock = 0;        // Of the latest change. Before replica format 5, of a later read, or 0.

  bool operator==(const ShardState&) const = default;
};

// A copy of the summaries of a directory's shards, which lags by up to Timing::summary_interval. No lease
// covers it, so that its changes recall none.
struct DirectorySummary {
  // False for a directory of an earlier release, until a client has read all of its shards.
  bool is_complete = false;
  Clock latest_clock = 0;  // Of the latest change of a name. 0 in replica formats 1 and 2.
  WallTime latest_time = 0;
  std::vector<ShardState> shards;  // Sorted by slot. May omit those that never had a name.
  // Of the latest abandoned changes that a later one may have hidden. See client/directory/late_timestamps.h.
  std::vector<Clock> late_change_clocks;
  Clock late_stamp_clock = 0;  // When a server settled the last of those.
  WallTime late_stamp_time = 0;
  UnknownFields unknown_fields;
};

// The project of the directory that has the link.
struct LinkLabel {
  OperationId link_id;
  FileId project_id = 0;
};

// Each change of the bytes appends an edit, extends the last one, removes edits or grows the file, so equal
// versions have equal bytes, and a later version is greater.
struct ContentVersion {
  uint64_t generation = 0;
  uint64_t edit_count = 0;
  uint64_t size = 0;
  uint64_t last_edit_end = 0;

  auto operator<=>(const ContentVersion&) const = default;
};

// Merges and repacks have led from `write_version` to `content_version`, which therefore have equal bytes.
struct LayoutChange {
  ContentVersion write_version;
  ContentVersion content_version;
};

// A link in the trash that keeps the file for the items that have no link of their own, up to `end_clock`.
struct TrashPin {
  OperationId link_id;
  FileId trash_directory_id = 0;
  Clock end_clock = 0;
};

struct Inode {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  WallTime access_time = 0;
  WallTime modification_time = 0;
  WallTime change_time = 0;
  // The ids of the links to this file. Without any, the file is an orphan and is deleted once unused.
  std::vector<OperationId> link_ids;
  ExtentMap extent_map;
  std::string symlink_target;
  std::vector<ExtendedAttribute> extended_attributes;
  LockHolders lock_holders;
  std::optional<LayoutChange> layout_change;  // See GetWriteVersion.

  // Directories only.
  FileId parent_id = 0;
  uint64_t move_sequence = 0;  // Of the move that set parent_id. A lower one never overwrites it.
  // The next two are the latest change of a name before an explicit modification_time.
  WallTime overridden_shard_time = 0;
  Clock overridden_change_clock = 0;

  Clock change_clock = 0;  // Of the change that set change_time. 0 for the creation.

  // Directories only.
  std::optional<DirectorySummary> summary;
  // An explicit modification_time holds while no shard has a later change than here.
  std::vector<ShardState> overridden_shards;

  // Of the names that were removed or renamed while their sets awaited `repair`, one for each set. See
  // client/health/pending_repair.h.
  std::optional<uint32_t> recovered_name_slot;
  std::vector<uint32_t> further_recovered_name_slots;

  // The root directory of the file's project, or 0. A new file inherits it from its directory.
  FileId project_id = 0;
  Clock project_clock = 0;         // Of the change that set project_id. 0 for the creation.
  std::string project_settings;    // Of a project's root: encoded ProjectSettings. See protocol/projects.h.
  bool awaits_first_link = false;  // PublishFile is writing this orphan, which counts towards its project.
  std::vector<LinkLabel> foreign_links;     // The names outside project_id, from before that project was set.
  std::vector<OperationId> trash_link_ids;  // Those of link_ids whose entries are in a trash directory.
  std::optional<TrashPin> trash_pin;        // The latest one. It counts only while trash_link_ids has it.
  uint64_t trash_seconds = 0;               // Of a trash directory: its project's latest setting but 0.
  std::string keeper_state;                 // Of the registry: an encoded KeeperState.

  UnknownFields unknown_fields;

  // The links that programs can see.
  size_t CountNames() const { return link_ids.size() - std::min(link_ids.size(), trash_link_ids.size()); }
  void EraseLinkId(OperationId link_id) {
    std::erase(link_ids, link_id);
    std::erase(trash_link_ids, link_id);
  }
  uint64_t GetAllocatedBytes() const { return extent_map.CountAllocatedBytes(size); }
};

struct Link {
  FileId file_id = 0;
  // Stays with a file's link through renames. A directory's link gets a new id at each rename.
  OperationId id;
  uint32_t type = 0;    // The S_IFMT bits of the mode.
  std::string removal;  // In a trash directory: an encoded Removal. See protocol/projects.h.
  UnknownFields unknown_fields;

  bool IsDirectory() const { return S_ISDIR(type); }
};

// A create commits on its entry alone. The entry carries the initial inode until that is materialized.
struct Creation {
  Inode inode;
  // The creator writes the new registers without a prepare, at this clock. All other ballots are above it.
  Ballot ballot;
  // The set whose epoch the ballot has, unless that is the initial set of the inode's slot.
  std::optional<uint32_t> ballot_set_index;
  UnknownFields unknown_fields;
};

// Announces a change that takes effect when, and only if, `commit_key` gets a receipt with this id.
// On an entry: the link moves away. On an inode: link `id` is added. On a guard: the directory is removed.
// On the move lock: its holder.
struct Intent {
  OperationId id;
  Key commit_key;
  // On a guard: the change can commit only while `commit_key` holds this link.
  std::optional<OperationId> required_link_id;
  FileId moved_directory_id = 0;  // On the move lock.
  UnknownFields unknown_fields;
};

// Proves that a change committed, and lists what remains to do. It is dropped when all of that is done.
struct Receipt {
  OperationId id;
  WallTime time = 0;
  std::vector<Key> intent_keys;
  std::optional<Link> displaced_link;
  FileId renamed_file_id = 0;  // If not 0, its change time follows, and its parent if move_sequence is not 0.
  uint64_t move_sequence = 0;
  FileId project_id = 0;  // If not 0, a renamed file that is not a directory joins this project.
  UnknownFields unknown_fields;
};

struct Entry {
  std::optional<Link> link;
  std::optional<Creation> creation;
  std::vector<Receipt> receipts;
  WallTime change_time = 0;
  Clock change_clock = 0;  // Of the change that set change_time. 0 in replica formats 1 and 2.
  Clock link_clock = 0;  // The change_clock that `link` came with, if it has been stamped again. Otherwise 0.
  UnknownFields unknown_fields;

  Clock GetLinkClock() const { return link_clock != 0 ? link_clock : change_clock; }
  const Receipt* FindReceipt(OperationId operation_id) const;
};

struct Guard {
  UnknownFields unknown_fields;
};

struct Counter {
  uint64_t count = 0;
  // Of the move lock: earlier holders that could not be settled. See client/transaction/move_lock.h.
  std::vector<Intent> deferred_moves;
  UnknownFields unknown_fields;
};

// The content of the layout register.
struct EncodedLayout {
  std::string bytes;
  UnknownFields unknown_fields;
};

struct Value {
  std::variant<std::monostate, Inode, Guard, Entry, Counter, SlotGate, EncodedLayout> content;
  std::optional<Intent> intent;
  // No operation with a clock at or below this one may commit on, or materialize, this register.
  Clock fence = 0;
  // The latest change of each recent proposer, oldest first. It tells a preempted proposer its outcome.
  std::vector<OperationId> authors;
  // Authors up to this clock may have been discarded.
  Clock horizon = 0;
  // The blobs that this value adds to its chosen predecessor. Every accept of the value carries them.
  std::vector<BlobId> new_blobs;
  // The latest intent that a session other than its owner has erased. It tells the owner its outcome once the
  // commit key's authors no longer do.
  std::optional<OperationId> erased_intent_id;
  bool is_erased_intent_committed = false;
  UnknownFields unknown_fields;

  const Inode* FindInode() const { return std::get_if<Inode>(&content); }
  const SlotGate* FindGate() const { return std::get_if<SlotGate>(&content); }
  bool HasContent() const { return content.index() != 0; }
  // Returns an empty entry if the value has none.
  const Entry& GetEntry() const;

  // Creates the content if it is of another type.
  template <typename Content>
  Content& GetOrCreate() {
    auto* existing = std::get_if<Content>(&content);
    return existing != nullptr ? *existing : content.emplace<Content>();
  }

  // Equivalent to no record, apart from its history.
  bool IsTombstone() const;
  bool IsOrphan() const;
  // Someone must still finish a change, or delete an orphan.
  bool IsUnsettled() const;
  OperationId GetLastAuthor() const { return authors.empty() ? OperationId() : authors.back(); }
  // Of its fence, horizon, creation and operation ids.
  Clock GetMaxClock() const;
};

// A replica's state of one register.
struct Record {
  Version version;
  std::string value;  // Encoded. Empty if there is no record.
};

// The functions of base/codec.h write a value with tags, and also read those of replica formats 1 and 2.
template <typename T>
std::string Encode(const T& value);  // NOLINT(readability-redundant-declaration)
template <>
std::string Encode(const Value& value);
template <typename T>
Result<T> Decode(std::string_view bytes);  // NOLINT(readability-redundant-declaration)
template <>
Result<Value> Decode(std::string_view bytes);

// Compares encoded values. One value has several encodings, also under one version.
bool AreEqualValues(std::string_view first, std::string_view second);
// Whether unused bytes follow the encoding, which replica formats 1 and 2 allowed.
bool HasTrailingBytes(std::string_view bytes);

// Checks the structure that the stored values of every release have. Fails with EBADMSG. See value_rules.h.
Result<Value> DecodeValue(std::string_view key, std::string_view bytes);

}  // namespace mendfs
