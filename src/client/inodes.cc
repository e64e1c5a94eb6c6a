#include "client/inodes.h"

#include "client/transaction/materialize.h"
#include "protocol/stored_acl.h"

namespace mendfs {
namespace {

tl::unexpected<Error> MakeDeletedError(FileId file_id) {
  return MakeError(ESTALE, "file {} has been deleted", file_id);
}

}  // namespace

Task<Result<SnapshotPointer>> ReadInodeSnapshot(Session& session, FileId file_id) {
  CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session, file_id));
  CO_ASSIGN_OR_RETURN(
      const SnapshotPointer snapshot,
      co_await session.reader.Read(MakeInodeKey(file_id), {.is_cacheable = true, .expects_reuse = true}));
  if (snapshot->value.FindInode() == nullptr) co_return MakeDeletedError(file_id);
  co_return snapshot;
}

Task<Result<InodePointer>> ReadInode(Session& session, FileId file_id) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadInodeSnapshot(session, file_id));
  co_return InodePointer(snapshot, snapshot->value.FindInode());
}

Task<Result<>> UpdateInode(Session& session, FileId file_id,
                           absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator, LockFence fence) {
  return UpdateInodeInMode(session, file_id, mutator, std::move(fence), UpdateMode::kCombined);
}

Task<Result<>> UpdateInodeInMode(Session& session, FileId file_id,
                                 absl::FunctionRef<Result<>(Proposal&, const Inode&)> mutator,
                                 LockFence fence, UpdateMode mode) {
  LockFence evicted;
  ContentVersion old_version;
  ContentVersion new_version;
  const auto update = [&](Proposal& proposal) -> Result<> {
    // The first write of a new file materializes it in the same accept.
    const LocalCreation* local = FindUnmaterialized(session, file_id);
    if (session.file_ids.IsReused(file_id) ||
        (local != nullptr && HoldsOtherFile(proposal.GetValue(), local->creation)))
      return MakeReusedIdError(file_id);
    if (local != nullptr && !proposal.GetValue().HasContent() && !S_ISDIR(local->creation.inode.mode) &&
        proposal.GetValue().fence < local->creation.ballot.clock) {
      proposal.Modify().content = local->creation.inode;
    }
    const Inode* inode = proposal.GetValue().FindInode();
    if (inode == nullptr) return MakeDeletedError(file_id);
    RETURN_IF_ERROR(fence.CheckKnownState());
    evicted = fence.FindEvictedGrants(*inode);
    if (!evicted.grants.empty()) return MakeError(kGrantEvicted);
    old_version = new_version = GetContentVersion(*inode);
    RETURN_IF_ERROR(mutator(proposal, *inode));
    if (const Inode* changed = proposal.GetValue().FindInode()) new_version = GetContentVersion(*changed);
    return {};
  };
  const bool was_unmaterialized = FindUnmaterialized(session, file_id) != nullptr;
  Result<> result = co_await session.proposer.Update(MakeInodeKey(file_id), update, mode);
  if (was_unmaterialized && (HasErrorCode(result, ESTALE) || HasErrorCode(result, kReusedIdCode))) {
    CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session, file_id));
    result = co_await session.proposer.Update(MakeInodeKey(file_id), update);
  }
  if (HasErrorCode(result, kGrantEvicted)) {
    evicted.MarkGrantsLost();
    co_return evicted.CheckKnownState();
  }
  if (result) MarkMaterialized(session, file_id);
  if (result && old_version != new_version && session.on_content_change)
    session.on_content_change(file_id, old_version, new_version);
  co_return result;
}

Attributes MakeAttributes(FileId file_id, const Inode& inode) {
  return {.file_id = file_id,
          .mode = inode.mode,
          .user_id = inode.user_id,
          .group_id = inode.group_id,
          .link_count = static_cast<uint32_t>(inode.CountNames()),
          .size = std::min(inode.size, kMaxFileBytes),
          .allocated_bytes = inode.GetAllocatedBytes(),
          .device = inode.device,
          .access_time = inode.access_time,
          .modification_time = inode.modification_time,
          .change_time = inode.change_time,
          .acl_hash = ComputeAclHash(inode.extended_attributes)};
}

void CopyInodeAttributes(const Inode& source, Inode& inode) {
  inode.mode = source.mode;
  inode.user_id = source.user_id;
  inode.group_id = source.group_id;
  inode.access_time = source.access_time;
  inode.modification_time = source.modification_time;
  inode.extended_attributes = source.extended_attributes;
}

Result<> CheckRegularFile(const Inode& inode) {
  if (inode.size > kMaxFileBytes) return MakeError(EIO, "the file has the invalid size {}", inode.size);
  if (S_ISREG(inode.mode)) return {};
  return MakeError(S_ISDIR(inode.mode) ? EISDIR : EINVAL, "the file is not a regular file");
}

}  // namespace mendfs
