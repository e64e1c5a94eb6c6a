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

}  // namespace

bool MayLockLmdbTable(const NodeState& node, const FileLockRequest& lock) {
  return node.has_lmdb_table_name && !node.writers.expired() && lock.family == LockFamily::kFcntl &&
         lock.lock.range.begin == kTableUseRange.begin && lock.lock.range.end == kTableUseRange.end;
}

Task<Result<>> PrepareLmdbLock(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                               const std::vector<RangeLock>& previous_ranges) {
  if (previous_ranges.empty()) {
    const NodeState& node = adapter.nodes.GetState(node_id);
    if (lock.lock.mode == LockMode::kExclusive && MayLockLmdbTable(node, lock))
      ++node.writers.lock()->table_joiner_count;
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool is_table_lock, co_await IsSharedTableLock(adapter, node_id, lock));
  if (!is_table_lock) co_return {};
  co_return co_await LockSharedMemory(adapter, node_id, kTableUseRange);
}

Task<Result<>> JoinLmdbTable(Adapter& adapter, NodeId node_id, FileLockRequest lock,
                             const std::vector<RangeLock>& previous_ranges) {
  const NodeState& node = adapter.nodes.GetState(node_id);
  if (!previous_ranges.empty() || !MayLockLmdbTable(node, lock)) co_return {};
  // The granted lock now keeps the mapping lock.
  if (size_t& count = node.writers.lock()->table_joiner_count; count > 0) --count;
  CO_ASSIGN_OR_RETURN(const bool is_table_lock, co_await IsSharedTableLock(adapter, node_id, lock));
  if (!is_table_lock) co_return {};
  if (!HasMappingLock(adapter, node_id))
    co_return MakeError(EAGAIN, "the lock table of LMDB was initialized through another mount or name");
  co_return co_await LockSharedMemory(adapter, node_id, kTableUseRange);
}

}  // namespace mendfs::fuse
