// chmod, chown, truncate and utimens.
#include "client/operations/set_attributes.h"

#include "client/change_times.h"
#include "client/data/extent_edits.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/locks/guarded_change.h"
#include "client/operations.h"
#include "client/permissions.h"

namespace mendfs {
namespace {

// As for chown. The kernel refuses to change or remove a file with this id.
constexpr auto kUnchangedId = static_cast<uint32_t>(-1);

// chown(-1, -1) changes nothing but the set-id bits and the change time.
bool IsChown(const AttributeChanges& changes) {
  return changes.user_id || changes.group_id ||
         !(changes.mode || changes.size || changes.access_time || changes.modification_time);
}

uint32_t GetBitsClearedByChown(const Credentials& credentials, const Inode& inode,
                               const AttributeChanges& changes) {
  return IsChown(changes) && !S_ISDIR(inode.mode) ? GetPrivilegeBits(credentials, inode) : 0;
}

// The kernel leaves this check to the mount: clearing a bit is a change of the mode.
bool MayClearBits(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes) {
  if (GetBitsClearedByChown(credentials, inode, changes) == 0 || IsOwnerOrCapable(credentials, inode))
    return true;
  // An unknown caller that the kernel allows to change the ids has CAP_CHOWN, and most likely CAP_FOWNER too.
  return (changes.user_id || changes.group_id) && WasCheckedByKernel(credentials, inode) &&
         credentials.caller->ReliesOnKernelCheck();
}

// The kernel's check of a chmod, a chown or an explicit time does not depend on the mode.
bool WasOwnerCheckedByKernel(const Credentials& credentials, const Inode& inode) {
  return WasCheckedByKernel(credentials, inode) ||
         (credentials.caller != nullptr && credentials.accepts_kernel_check &&
          credentials.caller->ReliesOnOwnerCheck(GetPermissions(inode)));
}

bool SetsExplicitTime(const AttributeChanges& changes) {
  return changes.access_time.value_or(kCurrentTime) != kCurrentTime ||
         changes.modification_time.value_or(kCurrentTime) != kCurrentTime;
}

Result<> CheckOwnership(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes) {
  if (!MayClearBits(credentials, inode, changes)) return MakeError(EPERM);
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
  // Without the caller's groups, only a kernel check against the current group can decide on the bit.
  if ((changes.mode.value_or(0) & S_ISGID) != 0 && !WasOwnerCheckedByKernel(credentials, inode) &&
      !MayKeepSetgid(credentials, GetPermissions(inode)).has_value())
    return MakeError(EPERM);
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

void ApplyPermissions(const Credentials& credentials, Inode& inode, const AttributeChanges& changes) {
  const uint32_t cleared_bits = GetBitsClearedByChown(credentials, inode, changes);
  uint32_t mode =
      changes.mode ? (inode.mode & S_IFMT) | (*changes.mode & ALLPERMS) : inode.mode & ~cleared_bits;
  const uint32_t group_id = changes.group_id.value_or(inode.group_id);
  // The kernel has already removed the bit from the mode of a chmod that may not set it.
  if ((mode & S_ISGID) != 0 && (changes.mode || cleared_bits != 0) &&
      !(changes.mode && WasOwnerCheckedByKernel(credentials, inode)) &&
      MayKeepSetgid(credentials, {mode, inode.user_id, group_id}) != true)
    mode &= ~static_cast<uint32_t>(S_ISGID);
  inode.mode = mode;
  inode.user_id = changes.user_id.value_or(inode.user_id);
  inode.group_id = group_id;
}

void ApplyChanges(const Credentials& credentials, Proposal& proposal, const AttributeChanges& changes,
                  WallTime now) {
  Inode& inode = ModifyInode(proposal);
  const auto resolve_time = [now](WallTime time) { return time == kCurrentTime ? now : time; };
  if (changes.size) {
    AddHoleEdit(proposal, {.begin = *changes.size});
    inode.size = *changes.size;
    inode.modification_time = now;
    ClearPrivilegeBits(credentials, inode);
  }
  ApplyPermissions(credentials, inode, changes);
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
    if (S_ISDIR(inode.mode) && !has_read_shards &&
        (changes.modification_time || NeedsShardRead(session, file_id, inode)))
      return MakeError(kNeedsSummary);
    const bool removes_content = changes.size == 0 && inode.size > 0;
    if (!removes_content) RETURN_IF_ERROR(proposal.RequireSpace(SpaceNeed::kInPlaceChange));
    ApplyChanges(credentials, proposal, changes, AdvanceChangeTime(session, ModifyInode(proposal)));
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

Task<Result<Attributes>> TruncateToCurrentSize(Session& session, const Credentials& credentials,
                                               FileId file_id, uint64_t size, LockFence fence) {
  return UpdateAttributes(session, credentials, file_id, {.size = size}, /*is_open_for_writing=*/true,
                          std::move(fence), /*keeps_size=*/true);
}

}  // namespace mendfs
