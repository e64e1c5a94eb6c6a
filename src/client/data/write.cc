// Writes and appends: one accept that carries the inode and the new bytes.
#include "client/change_times.h"
#include "client/data/compare_and_write.h"
#include "client/data/extent_edits.h"
#include "client/operations.h"
#include "client/permissions.h"
#include "client/projects/quota.h"
#include "client/projects/trash_space.h"

namespace mendfs {

Task<Result<uint64_t>> Write(Session& session, const Credentials& credentials, FileId file_id,
                             std::optional<uint64_t> offset, Buffer bytes, LockFence fence,
                             std::optional<ContentVersion> required_version) {
  return WriteConditionally(session, credentials, file_id, offset, std::move(bytes), std::move(fence),
                            {required_version});
}

Task<Result<uint64_t>> WriteConditionally(Session& session, const Credentials& credentials, FileId file_id,
                                          std::optional<uint64_t> offset, Buffer bytes, LockFence fence,
                                          WriteCondition condition) {
  MENDFS_CHECK(bytes.GetSize() <= kMaxAtomicBytes);
  uint64_t written_offset = 0;
  QuotaCharge charge;
  bool is_charged = false;
  const auto write = [&](Proposal& proposal, const Inode& current) -> Result<> {
    RETURN_IF_ERROR(CheckRegularFile(current));
    written_offset = offset.value_or(current.size);
    if (bytes.GetSize() == 0) return {};
    if (written_offset > kMaxFileBytes - bytes.GetSize()) return MakeError(EFBIG);
    if (condition.size.value_or(current.size) != current.size) return MakeError(ECANCELED);
    if (condition.version &&
        !IsUnchangedSince(current, *condition.version, {written_offset, written_offset + bytes.GetSize()}))
      return MakeError(ECANCELED);
    RETURN_IF_ERROR(CheckExtentLimit(current));
    ASSIGN_OR_RETURN(const uint32_t mode, GetModeAfterWrite(credentials, GetPermissions(current)));
    charge = MakeWriteCharge(current, {written_offset, written_offset + bytes.GetSize()});
    RETURN_IF_ERROR(proposal.RequireSpace());
    if (!is_charged) RETURN_IF_ERROR(TryChargeQuota(session, charge));
    is_charged = true;
    AddDataEdit(proposal, written_offset, bytes);
    Inode& inode = ModifyInode(proposal);
    inode.modification_time = AdvanceChangeTime(session, inode);
    inode.mode = mode;
    return {};
  };
  UploadLimiter::Permit permit(session.cluster.GetSetOfKey(MakeInodeKey(file_id)).GetUploadLimiter());
  co_await permit.Acquire(bytes.GetSize());
  Result<> result = co_await EditFile(session, file_id, write, fence, std::move(condition.reservation));
  std::optional<TimePoint> space_deadline;
  while (HasErrorCode(result, ENOSPC) &&
         co_await WaitForTrashSpace(session, charge.project_id, MakeInodeKey(file_id), space_deadline))
    result = co_await EditFile(session, file_id, write, fence);
  if (HasErrorCode(result, kNeedsQuotaCheck)) {
    CO_RETURN_IF_ERROR(co_await ChargeQuota(session, charge));
    is_charged = true;
    result = co_await EditFile(session, file_id, write, std::move(fence));
  }
  CO_RETURN_IF_ERROR(result);
  co_return written_offset;
}

}  // namespace mendfs
