#include "protocol/positional_value.h"

namespace mendfs {
namespace {

// These structures are the stored bytes, and never change. Neither do the types without `unknown_fields` that
// they share with Value. A later field of Value keeps its initializer.

struct PositionalExtentMap {
  std::vector<Page> pages;
  std::vector<Extent> edits;
  uint64_t generation = 0;
};

struct PositionalLockHolder {
  OperationId id;
  uint8_t family = 0;
  uint32_t process_id = 0;
  uint32_t renewal_count = 0;
  uint8_t close_state = 0;
  std::vector<RangeLock> locks;
};

struct PositionalInode {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  int64_t access_time = 0;
  int64_t modification_time = 0;
  int64_t change_time = 0;
  std::vector<OperationId> link_ids;
  PositionalExtentMap extent_map;
  std::string symlink_target;
  std::vector<ExtendedAttribute> extended_attributes;
  std::vector<PositionalLockHolder> lock_holders;
  uint64_t parent_id = 0;
  uint64_t move_sequence = 0;
  int64_t overridden_shard_time = 0;
};

struct PositionalLink {
  uint64_t file_id = 0;
  OperationId id;
  uint32_t type = 0;
};

struct PositionalCreation {
  PositionalInode inode;
  Ballot ballot;
};

struct PositionalIntent {
  OperationId id;
  std::string commit_key;
  std::optional<OperationId> required_link_id;
};

struct PositionalReceipt {
  OperationId id;
  int64_t time = 0;
  std::vector<std::string> intent_keys;
  std::optional<PositionalLink> displaced_link;
  uint64_t renamed_file_id = 0;
  uint64_t move_sequence = 0;
};

struct PositionalEntry {
  std::optional<PositionalLink> link;
  std::optional<PositionalCreation> creation;
  std::vector<PositionalReceipt> receipts;
  int64_t change_time = 0;
};

struct PositionalGuard {};

struct PositionalCounter {
  uint64_t count = 0;
};

struct PositionalValue {
  std::variant<std::monostate, PositionalInode, PositionalGuard, PositionalEntry, PositionalCounter> content;
  std::optional<PositionalIntent> intent;
  uint64_t fence = 0;
  std::vector<OperationId> authors;
  uint64_t horizon = 0;
  std::vector<BlobId> new_blobs;
};

std::monostate ConvertContent(std::monostate none) { return none; }
Guard ConvertContent(PositionalGuard /*guard*/) { return {}; }
Counter ConvertContent(PositionalCounter counter) { return {.count = counter.count}; }

Inode ConvertContent(PositionalInode stored) {
  Inode inode{.mode = stored.mode,
              .user_id = stored.user_id,
              .group_id = stored.group_id,
              .size = stored.size,
              .device = stored.device,
              .access_time = stored.access_time,
              .modification_time = stored.modification_time,
              .change_time = stored.change_time,
              .link_ids = std::move(stored.link_ids),
              .extent_map = {.pages = std::move(stored.extent_map.pages),
                             .edits = std::move(stored.extent_map.edits),
                             .generation = stored.extent_map.generation},
              .symlink_target = std::move(stored.symlink_target),
              .extended_attributes = std::move(stored.extended_attributes),
              .parent_id = stored.parent_id,
              .move_sequence = stored.move_sequence,
              .overridden_shard_time = stored.overridden_shard_time};
  for (PositionalLockHolder& holder : stored.lock_holders) {
    inode.lock_holders.push_back({.id = holder.id,
                                  .family = LockFamily{holder.family},
                                  .process_id = holder.process_id,
                                  .renewal_count = holder.renewal_count,
                                  .close_state = CloseState{holder.close_state},
                                  .locks = std::move(holder.locks)});
  }
  return inode;
}

std::optional<Link> ConvertLink(const std::optional<PositionalLink>& link) {
  if (!link) return std::nullopt;
  return Link{.file_id = link->file_id, .id = link->id, .type = link->type};
}

Entry ConvertContent(PositionalEntry stored) {
  Entry entry{.link = ConvertLink(stored.link), .change_time = stored.change_time};
  if (std::optional<PositionalCreation>& creation = stored.creation)
    entry.creation = {.inode = ConvertContent(std::move(creation->inode)), .ballot = creation->ballot};
  for (PositionalReceipt& receipt : stored.receipts) {
    entry.receipts.push_back({.id = receipt.id,
                              .time = receipt.time,
                              .intent_keys = std::move(receipt.intent_keys),
                              .displaced_link = ConvertLink(receipt.displaced_link),
                              .renamed_file_id = receipt.renamed_file_id,
                              .move_sequence = receipt.move_sequence});
  }
  return entry;
}

}  // namespace

Result<Value> DecodePositionalValue(Decoder& decoder) {
  ASSIGN_OR_RETURN(PositionalValue stored, decoder.DecodeNext<PositionalValue>());
  Value value{.fence = stored.fence,
              .authors = std::move(stored.authors),
              .horizon = stored.horizon,
              .new_blobs = std::move(stored.new_blobs)};
  std::visit([&value](auto& content) { value.content = ConvertContent(std::move(content)); }, stored.content);
  if (std::optional<PositionalIntent>& intent = stored.intent) {
    value.intent = {.id = intent->id,
                    .commit_key = std::move(intent->commit_key),
                    .required_link_id = intent->required_link_id};
  }
  return value;
}

}  // namespace mendfs
