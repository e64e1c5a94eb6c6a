#include "fuse/page_cache/lmdb_locks.h"

#include <string_view>

#include "client/operations.h"
#include "fuse/page_cache/mapped_writes.h"

namespace mendfs::fuse {
namespace {

constexpr ByteRange kTableUseRange{0, 1};
// The first bytes of the table, in the host's byte order.
constexpr uint32_t kTableMagic = 0xBEEFC0DE;

Task<Result<bool>> IsSharedTableLock(Adapter& adapter, NodeId node_id, FileLockRequest lock) {
  if (lock.lock.mode != LockMode::kShared || !MayLockLmdbTable(adapter.nodes.GetState(node_id), lock))
    co_return false;
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(adapter.session, adapter.nodes.GetFileId(node_id), 0,
                                                        sizeof(kTableMagic)));
  co_return bytes.GetView() ==
      std::string_view(reinterpret_cast<const char*>(&kTableMagic), sizeof(kTableMagic));
}

// A stopping mount cannot save the table, so the lock must outlast HasRecentMappingLock on other mounts.
Task<Result<>> LockTable(Adapter& adapter, NodeId node_id) {
  CO_RETURN_IF_ERROR(co_await LockSharedMemory(adapter, node_id, kTableUseRange));
  adapter.session.file_locks.KeepMappingLockAtExit(MakeMappingCaller(adapter, node_id));
  co_return {};
}

}  // namespace

bool MayLockLmdbTable(const NodeState& node, const FileLockRequest& lock) {
  return node.has_lmdb_table_name && !node.writers.expired() && lock.family == LockFamily::kFcntl &&
         lock.lock.range.begin == kTableUseRange.begin && lock.lock.range.end == kTableUseRange.end;
}

Task<Result<>> PrepareLmdbDowngrade(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                                    const std::vector<RangeLock>& previous_ranges) {
  if (previous_ranges.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_table_lock, co_await IsSharedTableLock(adapter, node_id, lock));
  if (!is_table_lock) co_return {};
  co_return co_await LockTable(adapter, node_id);
}

Task<Result<>> JoinLmdbTable(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                             const std::vector<RangeLock>& previous_ranges) {
  if (!previous_ranges.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_table_lock, co_await IsSharedTableLock(adapter, node_id, lock));
  if (!is_table_lock) co_return {};
  if (!HasRecentMappingLock(adapter, node_id))
    co_return MakeError(EAGAIN, "the lock table of LMDB was initialized through another mount or name");
  co_return co_await LockTable(adapter, node_id);
}

}  // namespace mendfs::fuse
