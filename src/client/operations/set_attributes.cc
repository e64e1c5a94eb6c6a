// chmod, chown, truncate and utimens.
#include "client/operations/set_attributes.h"

#include "client/change_times.h"
#include "client/data/extent_edits.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/locks/guarded_change.h"
#include "client/operations.h"
#include "client/permissions.h"
#include "protocol/stored_acl.h"

namespace mendfs {
namespace {

// As for chown. The kernel refuses to change or remove a file with this id.
constexpr auto kUnchangedId = static_cast<uint32_t>(-1);

// chown(-1, -1) changes nothing but the set-id bits and the change time.
bool IsChown(const AttributeChanges& changes) {
  return changes.user_id || changes.group_id ||
         !(changes.mode || changes.size || changes.access_time || changes.modification_time);
}

Result<uint32_t> GetBitsClearedByChown(const Credentials& credentials, const Permissions& file,
                                       const AttributeChanges& changes) {
  return IsChown(changes) && !S_ISDIR(file.mode) ? GetPrivilegeBits(credentials, file) : 0U;
}

// The kernel leaves this check to the mount: clearing a bit is a change of the mode.
Result<> CheckClearedBits(const Credentials& credentials, const Inode& inode,
                          const AttributeChanges& changes) {
  ASSIGN_OR_RETURN(const uint32_t bits, GetBitsClearedByChown(credentials, GetPermissions(inode), changes));
  if (bits == 0 || credentials.user_id == inode.user_id) return {};
  const std::optional<bool> is_capable =
      FindCapability(credentials, Capability::kFowner, Permissions{inode.mode, inode.user_id, kAnyGroupId});
  if (is_capable) return MakeResult(*is_capable ? 0 : EPERM);
  // For an unknown caller, the right to change the ids suffices, as in POSIX.
  if (changes.user_id || changes.group_id) return {};
  return RefuseUnknownCaller(GetPermissions(inode));
}

bool SetsExplicitTime(const AttributeChanges& changes) {
  return changes.access_time.value_or(kCurrentTime) != kCurrentTime ||
         changes.modification_time.value_or(kCurrentTime) != kCurrentTime;
}

Result<> CheckOwnership(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes) {
  RETURN_IF_ERROR(CheckClearedBits(credentials, inode, changes));
  if (WasOwnerCheckedByKernel(credentials, inode)) return {};
  if ((changes.mode || SetsExplicitTime(changes)) && !IsOwnerOrCapable(credentials, inode))
    return MakeError(EPERM);
  const uint32_t group_id = changes.group_id.value_or(inode.group_id);
  const bool needs_capability =
      (changes.user_id || changes.group_id) &&
      (credentials.user_id != inode.user_id || changes.user_id.value_or(inode.user_id) != inode.user_id ||
       (group_id != inode.group_id && !IsGroupMember(credentials, group_id)));
  return MakeResult(
      needs_capability && !HasCapability(credentials, Capability::kChown, GetPermissions(inode)) ? EPERM : 0);
}

Result<> CheckChanges(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes,
                      bool is_open_for_writing) {
  RETURN_IF_ERROR(CheckOwnership(credentials, inode, changes));
  if (changes.mode && S_ISLNK(inode.mode)) return MakeError(EOPNOTSUPP, "a symbolic link has no mode to set");
  if (changes.size) {
    RETURN_IF_ERROR(CheckRegularFile(inode));
    if (*changes.size > kMaxFileBytes) return MakeError(EFBIG);
  }
  // The kernel does not refresh the owner for its check, so that stands only if nothing has changed.
  if (WasCheckedByKernel(credentials, inode)) return {};
  if (changes.size) return is_open_for_writing ? Result<>() : CheckPermission(credentials, inode, W_OK);
  const bool sets_times = changes.access_time || changes.modification_time;
  if (!sets_times || SetsExplicitTime(changes) || IsOwnerOrCapable(credentials, inode)) return {};
  return CheckPermission(credentials.IgnoreKernelCheck(), inode, W_OK);
}

Result<uint32_t> GetNewMode(const Credentials& credentials, const Inode& inode,
                            const AttributeChanges& changes) {
  Permissions file = GetPermissions(inode);
  if (changes.size) {
    ASSIGN_OR_RETURN(file.mode, GetModeAfterWrite(credentials, file));
  }
  ASSIGN_OR_RETURN(const uint32_t cleared_bits, GetBitsClearedByChown(credentials, file, changes));
  const uint32_t mode =
      changes.mode ? (file.mode & S_IFMT) | (*changes.mode & ALLPERMS) : file.mode & ~cleared_bits;
  // The kernel has already removed the bit from the mode of a chmod that may not set it.
  if ((mode & S_ISGID) == 0 ||
      (changes.mode ? WasOwnerCheckedByKernel(credentials, inode) : cleared_bits == 0))
    return mode;
  const std::optional<bool> keeps_setgid =
      MayKeepSetgid(credentials, {mode, file.user_id, changes.group_id.value_or(file.group_id)});
  if (!keeps_setgid) return RefuseUnknownCaller(file);
  return *keeps_setgid ? mode : mode & ~static_cast<uint32_t>(S_ISGID);
}

void ApplyChanges(Proposal& proposal, const AttributeChanges& changes, uint32_t mode, WallTime now) {
  Inode& inode = ModifyInode(proposal);
  const auto resolve_time = [now](WallTime time) { return time == kCurrentTime ? now : time; };
  if (changes.size) {
    AddHoleEdit(proposal, {.begin = *changes.size});
    inode.size = *changes.size;
    inode.modification_time = now;
  }
  inode.mode = mode;
  if (changes.mode) ApplyModeToAcl(mode, inode.extended_attributes);
  inode.user_id = changes.user_id.value_or(inode.user_id);
  inode.group_id = changes.group_id.value_or(inode.group_id);
  if (changes.access_time) inode.access_time = resolve_time(*changes.access_time);
  if (changes.modification_time) inode.modification_time = resolve_time(*changes.modification_time);
}

// With `keeps_size`, fails with ERANGE unless the file has `changes.size`.
Task<Result<Attributes>> UpdateAttributes(Session& session, const Credentials& credentials, FileId file_id,
                                          AttributeChanges changes, bool is_open_for_writing, LockFence fence,
                                          bool keeps_size) {
  if (changes.user_id == kUnchangedId) changes.user_id.reset();
  if (changes.group_id == kUnchangedId) changes.group_id.reset();
  bool has_read_shards = false;
  Attributes attributes;
  const auto update = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    if (keeps_size && changes.size != inode.size) return MakeError(ERANGE);
    RETURN_IF_ERROR(CheckLockIntent(credentials, proposal));
    RETURN_IF_ERROR(CheckChanges(credentials, inode, changes, is_open_for_writing));
    ASSIGN_OR_RETURN(const uint32_t mode, GetNewMode(credentials, inode, changes));
    if (S_ISDIR(inode.mode) && !has_read_shards &&
        (changes.modification_time || NeedsShardRead(session, file_id, inode)))
      return MakeError(kNeedsSummary);
    const bool removes_content = changes.size == 0 && inode.size > 0;
    if (!removes_content) RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    ApplyChanges(proposal, changes, mode, AdvanceChangeTime(session, ModifyInode(proposal)));
    attributes = MakeAttributes(file_id, inode);
    if (!S_ISDIR(inode.mode)) return {};
    if (changes.modification_time) OverrideModificationTime(session, file_id, ModifyInode(proposal));
    ApplyDirectorySummary(session, inode, attributes);
    return {};
  };
  Result<> result = co_await (changes.size ? EditFile(session, file_id, update, fence)
                                           : UpdateInode(session, file_id, update, fence));
  if (HasErrorCode(result, kNeedsSummary)) {
    if (changes.modification_time) {
      // The time of a skipped shard would later replace the new one.
      CO_RETURN_IF_ERROR(co_await ReadAllShards(session, file_id));
    } else {
      co_await ReadAvailableShards(session, file_id);
    }
    has_read_shards = true;
    result = co_await UpdateInode(session, file_id, update, fence);
  }
  CO_RETURN_IF_ERROR(result);
  co_return attributes;
}

}  // namespace

Task<Result<Attributes>> SetAttributes(Session& session, const Credentials& credentials, FileId file_id,
                                       AttributeChanges changes, bool is_open_for_writing, LockFence fence) {
  return UpdateAttributes(session, credentials, file_id, changes, is_open_for_writing, std::move(fence),
                          /*keeps_size=*/false);
}

Task<Result<Attributes>> SetAttributesAndGetTimes(Session& session, const Credentials& credentials,
                                                  FileId file_id, AttributeChanges changes, LockFence fence) {
  // A change of the modification time reads all shards.
  if (!changes.modification_time) {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadInodeSnapshot(session, file_id));
    if (std::vector<Key> guard_keys = ListUnpublishedShards(session, file_id, *snapshot); !guard_keys.empty())
      co_await ReadAvailableShards(session, file_id, std::move(guard_keys));
  }
  co_return co_await SetAttributes(session, credentials, file_id, changes, /*is_open_for_writing=*/false,
                                   std::move(fence));
}

Task<Result<Attributes>> TruncateToCurrentSize(Session& session, const Credentials& credentials,
                                               FileId file_id, uint64_t size, LockFence fence) {
  return UpdateAttributes(session, credentials, file_id, {.size = size}, /*is_open_for_writing=*/true,
                          std::move(fence), /*keeps_size=*/true);
}

}  // namespace mendfs
