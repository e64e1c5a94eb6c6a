// chmod, chown, truncate and utimens.
#include "client/directory_summary.h"
#include "client/extent_edits.h"
#include "client/operations.h"
#include "client/permissions.h"

namespace mendfs {
namespace {

// An internal result of the mutator: the file is a directory, whose shard summary must be loaded first.
constexpr int kNeedsSummary = EINPROGRESS;

Result<> CheckOwnership(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes) {
  if (IsRoot(credentials)) return {};
  const auto is_explicit = [](std::optional<WallTime> time) { return time && *time != kCurrentTime; };
  const bool needs_owner = changes.mode || changes.user_id || changes.group_id ||
                           is_explicit(changes.access_time) || is_explicit(changes.modification_time);
  const bool changes_user = changes.user_id && *changes.user_id != inode.user_id;
  const bool joins_other_group = changes.group_id && *changes.group_id != inode.group_id &&
                                 !IsGroupMember(credentials, *changes.group_id);
  return MakeResult(
      (needs_owner && credentials.user_id != inode.user_id) || changes_user || joins_other_group ? EPERM : 0);
}

Result<> CheckChanges(const Credentials& credentials, const Inode& inode, const AttributeChanges& changes,
                      bool is_open_for_writing) {
  RETURN_IF_ERROR(CheckOwnership(credentials, inode, changes));
  if (changes.size) {
    RETURN_IF_ERROR(CheckRegularFile(inode));
    if (*changes.size > kMaxFileBytes) return MakeError(EFBIG);
  }
  const bool sets_times = changes.access_time || changes.modification_time;
  const bool needs_write_permission =
      changes.size ? !is_open_for_writing : sets_times && !IsOwnerOrRoot(credentials, inode);
  return needs_write_permission ? CheckPermission(credentials, inode, W_OK) : Result<>();
}

void ApplyChanges(const Credentials& credentials, Proposal& proposal, const AttributeChanges& changes,
                  WallTime now) {
  Inode& inode = ModifyInode(proposal);
  const auto resolve_time = [now](WallTime time) { return time == kCurrentTime ? now : time; };
  if (changes.size) {
    AddHoleEdit(proposal, {.begin = *changes.size});
    inode.size = *changes.size;
    inode.modification_time = now;
    if (!IsRoot(credentials)) ClearPrivilegeBits(inode);
  }
  if ((changes.user_id || changes.group_id) && !S_ISDIR(inode.mode)) ClearPrivilegeBits(inode);
  inode.user_id = changes.user_id.value_or(inode.user_id);
  inode.group_id = changes.group_id.value_or(inode.group_id);
  if (changes.mode) {
    inode.mode = (inode.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    ClearSetgidUnlessMember(credentials, inode);
  }
  if (changes.access_time) inode.access_time = resolve_time(*changes.access_time);
  if (changes.modification_time) inode.modification_time = resolve_time(*changes.modification_time);
  inode.change_time = now;
}

}  // namespace

Task<Result<Attributes>> SetAttributes(Session& session, const Credentials& credentials, FileId file_id,
                                       AttributeChanges changes, bool is_open_for_writing, LockFence fence) {
  std::optional<ShardTotals> summary;
  Attributes attributes;
  const auto update = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    RETURN_IF_ERROR(CheckChanges(credentials, inode, changes, is_open_for_writing));
    if (S_ISDIR(inode.mode) && !summary) return MakeError(kNeedsSummary);
    ApplyChanges(credentials, proposal, changes, session.scheduler.GetWallTime());
    attributes = MakeAttributes(file_id, inode);
    if (summary && changes.modification_time)
      ModifyInode(proposal).overridden_shard_time = summary->change_time;
    if (summary) ApplyDirectorySummary(*summary, inode, attributes);
    return {};
  };
  Result<> result = co_await (changes.size ? EditFile : UpdateInode)(session, file_id, update, fence);
  if (HasErrorCode(result, kNeedsSummary)) {
    InvalidateDirectorySummary(session, file_id);
    if (changes.modification_time) {
      // The time of a skipped shard would later replace the new one.
      CO_ASSIGN_OR_RETURN(summary, co_await LoadCompleteSummary(session, file_id));
    } else {
      summary = co_await LoadDirectorySummary(session, file_id);
    }
    result = co_await UpdateInode(session, file_id, update, fence);
  }
  CO_RETURN_IF_ERROR(result);
  co_return attributes;
}

}  // namespace mendfs
