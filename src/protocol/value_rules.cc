#include "protocol/value_rules.h"

#include <algorithm>
#include <ranges>

#include "protocol/limits.h"
#include "protocol/shard_summary.h"
#include "protocol/stored_acl.h"

namespace mendfs {
namespace {

Result<> Require(bool condition, std::string_view violation) {
  return condition ? Result<>() : MakeError(EBADMSG, "{}", violation);
}

Result<> CheckLimit(uint64_t amount, uint64_t limit, std::string_view unit) {
  if (amount <= limit) return {};
  return MakeError(EBADMSG, "it has {} {}, and the limit is {}", amount, unit, limit);
}

template <typename T>
Result<> CheckUnknownFields(const T& structure, size_t limit = kMaxUnknownFieldBytes) {
  return CheckLimit(structure.unknown_fields.GetBytes().size(), limit, "bytes of unknown fields");
}

Result<> CheckExtentMap(const ExtentMap& map) {
  RETURN_IF_ERROR(CheckUnknownFields(map));
  RETURN_IF_ERROR(CheckLimit(map.edits.size(), kMaxEditCount, "unmerged edits"));
  RETURN_IF_ERROR(CheckLimit(map.pages.size(), kMaxPageCount, "pages"));
  for (size_t index = 0; index < map.pages.size(); ++index) RETURN_IF_ERROR(map.CheckPage(index));
  return {};
}

Result<> CheckLockHolders(const LockHolders& holders) {
  RETURN_IF_ERROR(CheckLimit(holders.size(), kMaxLockHolderCount, "lock holders"));
  size_t range_count = 0;
  for (const LockHolder& holder : holders) {
    RETURN_IF_ERROR(
        Require(holder.family <= LockFamily::kMapping && holder.close_state <= CloseState::kClosing,
                "a lock holder has an unknown family or close state"));
    RETURN_IF_ERROR(CheckUnknownFields(holder, kMaxUnknownElementFieldBytes));
    RETURN_IF_ERROR(CheckLimit(holder.waits.size(), kMaxLockWaitCount, "waits of a lock holder"));
    range_count += holder.locks.size();
    uint64_t previous_end = 0;
    for (const auto& [mode, range] : holder.locks) {
      RETURN_IF_ERROR(Require(mode == LockMode::kShared || mode == LockMode::kExclusive,
                              "a lock is neither shared nor exclusive"));
      RETURN_IF_ERROR(Require(std::exchange(previous_end, range.end) <= range.begin &&
                                  range.begin < range.end && range.end <= kWholeLockRange.end,
                              "the ranges of a lock holder are empty, unsorted or too large"));
    }
  }
  return CheckLimit(range_count, kMaxLockedRangeCount, "locked ranges");
}

bool HasBlobs(const ExtentMap& map) { return !map.pages.empty() || !map.edits.empty(); }

Result<> CheckStoredAcl(const Inode& inode, const ExtendedAttribute& attribute) {
  const std::optional<AclType> type = FindAclType(attribute.name);
  if (!type) return {};
  ASSIGN_OR_RETURN(const Acl acl, DecodeAcl(attribute.value));
  RETURN_IF_ERROR(
      Require(!acl.empty() && !S_ISLNK(inode.mode), "it has an empty ACL, or is a symbolic link with one"));
  if (type == AclType::kDefault)
    return Require(S_ISDIR(inode.mode), "it has a default ACL and is not a directory");
  return Require(ApplyAclToMode(acl, inode.mode) == inode.mode, "its mode differs from its access ACL");
}

Result<> CheckInode(const Inode& inode) {
  RETURN_IF_ERROR(CheckFileMode(inode.mode));
  RETURN_IF_ERROR(CheckUnknownFields(inode));
  const uint64_t max_size = S_ISREG(inode.mode) ? kMaxFileBytes : inode.symlink_target.size();
  RETURN_IF_ERROR(CheckLimit(inode.size, max_size, "bytes as its size"));
  RETURN_IF_ERROR(CheckLimit(inode.CountNames(), kMaxLinkCount, "links"));
  RETURN_IF_ERROR(CheckLimit(std::max(inode.link_ids.size(), inode.trash_link_ids.size()), kMaxLinkIdCount,
                             "links with those in the trash"));
  RETURN_IF_ERROR(CheckLimit(inode.keeper_state.size(), kMaxKeeperStateBytes, "bytes of keeper state"));
  RETURN_IF_ERROR(CheckLimit(inode.foreign_links.size(), kMaxLinkCount, "links in other projects"));
  RETURN_IF_ERROR(
      CheckLimit(inode.project_settings.size(), kMaxProjectSettingsBytes, "bytes of project settings"));
  RETURN_IF_ERROR(Require(S_ISREG(inode.mode) || !HasBlobs(inode.extent_map),
                          "it has extents and is not a regular file"));
  RETURN_IF_ERROR(CheckExtentMap(inode.extent_map));
  RETURN_IF_ERROR(S_ISLNK(inode.mode)
                      ? CheckSymlinkTarget(inode.symlink_target)
                      : Require(inode.symlink_target.empty(), "it has a target and is not a symbolic link"));
  RETURN_IF_ERROR(CheckAttributeBytes(inode.extended_attributes));
  for (const ExtendedAttribute& attribute : inode.extended_attributes) {
    RETURN_IF_ERROR(Require(CheckAttributeName(attribute.name).has_value(), "an attribute name is invalid"));
    RETURN_IF_ERROR(CheckStoredAcl(inode, attribute));
  }
  if (inode.summary) RETURN_IF_ERROR(CheckUnknownFields(*inode.summary));
  RETURN_IF_ERROR(Require(AreValidShardStates(inode.overridden_shards) &&
                              (!inode.summary || AreValidShardStates(inode.summary->shards)),
                          "its shard states are unsorted or too many"));
  return CheckLockHolders(inode.lock_holders);
}

Result<> CheckLink(const std::optional<Link>& link, size_t max_removal_bytes) {
  if (!link) return {};
  RETURN_IF_ERROR(CheckLimit(link->removal.size(), max_removal_bytes, "bytes in the removal of a link"));
  RETURN_IF_ERROR(CheckUnknownFields(*link, kMaxUnknownElementFieldBytes));
  RETURN_IF_ERROR(Require((link->type & ALLPERMS) == 0, "the type of a link has permission bits"));
  return CheckFileMode(link->type);
}

Result<> CheckEntry(const Entry& entry) {
  RETURN_IF_ERROR(CheckUnknownFields(entry));
  RETURN_IF_ERROR(CheckLink(entry.link, kMaxRemovalBytes));
  if (entry.creation && entry.link) {
    RETURN_IF_ERROR(CheckUnknownFields(*entry.creation));
    RETURN_IF_ERROR(CheckInitialInode(entry.creation->inode));
    RETURN_IF_ERROR(Require((entry.creation->inode.mode & S_IFMT) == entry.link->type,
                            "its link and its initial inode differ in type"));
  }
  RETURN_IF_ERROR(CheckLimit(entry.receipts.size(), kMaxReceiptCount, "receipts"));
  for (const Receipt& receipt : entry.receipts) {
    RETURN_IF_ERROR(CheckLimit(receipt.intent_keys.size(), kMaxIntentKeyCount, "intent keys in a receipt"));
    RETURN_IF_ERROR(Require(std::ranges::all_of(receipt.intent_keys, IsCanonicalKey),
                            "a receipt has an invalid intent key"));
    RETURN_IF_ERROR(CheckLink(receipt.displaced_link, /*max_removal_bytes=*/0));
    RETURN_IF_ERROR(CheckUnknownFields(receipt, kMaxUnknownElementFieldBytes));
  }
  return {};
}

Result<> CheckNewBlobs(const std::vector<BlobId>& blob_ids) {
  RETURN_IF_ERROR(CheckLimit(blob_ids.size(), kMaxNewBlobCount, "new blobs"));
  uint64_t byte_count = 0;
  for (const BlobId& id : blob_ids) byte_count += id.size;
  return CheckLimit(byte_count, kMaxNewBlobBytes, "bytes of new blobs");
}

Result<> CheckGate(const Value& value) {
  const SlotGate* gate = value.FindGate();
  RETURN_IF_ERROR(Require(gate != nullptr && !value.intent, "a gate has no state, or has an intent"));
  RETURN_IF_ERROR(Require(gate->state <= GateState::kImporting, "a gate has an unknown state"));
  return CheckUnknownFields(*gate);
}

Result<> CheckValue(std::string_view key, const Value& value) {
  // Only a tombstone can remove an invalid key.
  RETURN_IF_ERROR(Require(value.IsTombstone() || IsCanonicalKey(key), "its name or its slot is invalid"));
  RETURN_IF_ERROR(Require(!value.intent || IsValidIntent(key, *value.intent), "its intent cannot commit"));
  RETURN_IF_ERROR(CheckLimit(value.authors.size(), kMaxAuthorCount, "authors"));
  RETURN_IF_ERROR(CheckNewBlobs(value.new_blobs));
  RETURN_IF_ERROR(CheckUnknownFields(value));
  if (value.intent) RETURN_IF_ERROR(CheckUnknownFields(*value.intent));
  if (GetKind(key) == KeyKind::kSlotGate) return CheckGate(value);
  if (const auto* layout = std::get_if<EncodedLayout>(&value.content)) return CheckUnknownFields(*layout);
  if (const Inode* inode = value.FindInode()) return CheckInode(*inode);
  if (const auto* guard = std::get_if<Guard>(&value.content)) return CheckUnknownFields(*guard);
  if (const auto* counter = std::get_if<Counter>(&value.content)) {
    if (GetKind(key) == KeyKind::kAllocator)
      RETURN_IF_ERROR(CheckLimit(counter->count, kMaxIdBlockCount, "blocks of file ids"));
    RETURN_IF_ERROR(CheckLimit(counter->deferred_moves.size(), kMaxDeferredMoveCount, "deferred moves"));
    for (const Intent& move : counter->deferred_moves) {
      RETURN_IF_ERROR(Require(IsValidIntent(key, move), "a deferred move cannot commit"));
      RETURN_IF_ERROR(CheckUnknownFields(move, kMaxUnknownElementFieldBytes));
    }
    return CheckUnknownFields(*counter);
  }
  return CheckEntry(value.GetEntry());
}

}  // namespace

Result<> CheckFileMode(uint32_t mode) {
  const bool has_type = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ||
                        S_ISCHR(mode) || S_ISBLK(mode);
  if (has_type && mode <= (S_IFMT | ALLPERMS)) return {};
  return MakeError(EINVAL, "mode {:#o} has no valid file type", mode);
}

Result<> CheckSymlinkTarget(std::string_view target) {
  if (target.empty()) return MakeError(ENOENT, "the symbolic link target is empty");
  if (target.size() > kMaxPathBytes) {
    return MakeError(ENAMETOOLONG, "the symbolic link target has {} bytes, and the limit is {}",
                     target.size(), kMaxPathBytes);
  }
  if (target.find('\0') == std::string_view::npos) return {};
  return MakeError(EINVAL, "the symbolic link target contains a null byte");
}

Result<> CheckAttributeName(std::string_view name) {
  if (FindAclType(name)) return {};
  if (!name.starts_with("user.") && !IsTrustedAttributeName(name)) return MakeError(EOPNOTSUPP);
  if (name.size() > kMaxNameBytes) return MakeError(ERANGE);
  const bool has_suffix = name.find('.') + 1 < name.size();
  return MakeResult(has_suffix && name.find('\0') == std::string_view::npos ? 0 : EINVAL);
}

Result<> CheckAttributeBytes(std::span<const ExtendedAttribute> attributes) {
  size_t total_bytes = 0;
  for (const auto& [name, value] : attributes) total_bytes += name.size() + value.size();
  if (total_bytes <= kMaxExtendedAttributeBytes) return {};
  return MakeError(ENOSPC, "the extended attributes take {} bytes, and the limit is {}", total_bytes,
                   kMaxExtendedAttributeBytes);
}

bool IsValidIntent(std::string_view key, const Intent& intent) {
  const Key& commit_key = intent.commit_key;
  const bool has_valid_kind = GetKind(commit_key) == KeyKind::kEntry ||
                              (GetKind(commit_key) == KeyKind::kInode && GetKind(key) == KeyKind::kInode);
  if (GetKind(key) == KeyKind::kAllocator || !has_valid_kind || commit_key == key ||
      !IsCanonicalKey(commit_key))
    return false;
  if (GetKind(key) != KeyKind::kGuard) return !intent.required_link_id;
  // A closed guard refuses the accepts that would decide an intent within its own directory.
  return intent.required_link_id && GetFileId(commit_key) != GetFileId(key);
}

Result<> CheckInitialInode(const Inode& inode) {
  RETURN_IF_ERROR(Require(!HasBlobs(inode.extent_map), "its initial inode has extents"));
  const Result<> result = CheckInode(inode);
  return result ? result : MakeError(EBADMSG, "{}", result.error().message);
}

Result<Value> DecodeValidValue(std::string_view key, std::string_view bytes) {
  Result<Value> value = DecodeValue(key, bytes);
  if (!value) return value;
  const Result<> result =
      HasTrailingBytes(bytes) ? MakeError(EBADMSG, "bytes follow its encoding") : CheckValue(key, *value);
  if (!result) value = MakeError(EBADMSG, "the value is invalid: {}", result.error().message);
  return value;
}

}  // namespace mendfs
