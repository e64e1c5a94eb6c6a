#include "client/transaction/ancestors.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/inodes.h"

namespace mendfs {
namespace {

// The walk can only cycle without the move lock, and then the commit is fenced.
constexpr size_t kMaxDirectoryDepth = 65536;
// Most walks end within this many reads, and so use no hint.
constexpr size_t kShallowDepth = 32;
// The sequential reads under the move lock.
constexpr size_t kMaxLockedReadCount = 2 * kShallowDepth;
constexpr size_t kMaxConcurrentReadCount = 1024;

using ParentIds = absl::flat_hash_map<FileId, FileId>;

// Takes no lease. Leaves a failure to the sequential read, since the hint may be no ancestor.
Task<> ReadParentId(Session& session, FileId directory_id, ParentIds& parent_ids) {
  const Result<SnapshotPointer> snapshot =
      co_await session.reader.Read(MakeInodeKey(directory_id), {.is_optional = true});
  const Inode* inode = snapshot ? (*snapshot)->value.FindInode() : nullptr;
  if (inode != nullptr && !inode->link_ids.empty()) parent_ids[directory_id] = inode->parent_id;
}

Task<ParentIds> ReadParentIds(Session& session, std::vector<FileId> directory_ids) {
  CountBranch("ancestors read concurrently");
  ParentIds parent_ids;
  TaskGroup reads(session.scheduler);
  for (const FileId directory_id : directory_ids) {
    co_await reads.WaitUntilBelow(kMaxConcurrentReadCount);
    reads.Spawn(ReadParentId(session, directory_id, parent_ids));
  }
  co_await reads.WaitForAll();
  co_return parent_ids;
}

}  // namespace

Task<Result<int>> AncestorCheck::WalkToRoot(FileId moved_id, size_t max_read_count) {
  std::vector<FileId> hinted_ids = std::exchange(known_ids_, {});
  ParentIds parent_ids;
  size_t read_count = 0;
  for (FileId ancestor_id = new_parent_id_; ancestor_id != kRootId;) {
    if (ancestor_id == moved_id) co_return EINVAL;
    if (known_ids_.size() == kShallowDepth) {
      if (hinted_ids.size() <= kShallowDepth && get_hints_) hinted_ids = get_hints_();
      if (hinted_ids.size() > kMaxDirectoryDepth) co_return ELOOP;
      parent_ids = co_await ReadParentIds(session_, std::exchange(hinted_ids, {}));
    }
    if (known_ids_.size() == kMaxDirectoryDepth) co_return ELOOP;
    known_ids_.push_back(ancestor_id);
    if (const auto parent_id = parent_ids.find(ancestor_id); parent_id != parent_ids.end()) {
      ancestor_id = parent_id->second;
      continue;
    }
    if (++read_count > max_read_count) co_return MakeError(ECANCELED);
    const Result<InodePointer> ancestor = co_await ReadInode(session_, ancestor_id);
    if (HasErrorCode(ancestor, ESTALE) || (ancestor && (*ancestor)->link_ids.empty())) co_return ENOENT;
    CO_RETURN_IF_ERROR(ancestor);
    ancestor_id = (*ancestor)->parent_id;
  }
  co_return 0;
}

Task<Result<int>> AncestorCheck::CheckMove(FileId moved_id) {
  if (!IsEnabled(SafetyRule::kMoveChecksAncestors)) co_return 0;
  const Result<int> error_code = co_await WalkToRoot(moved_id, kMaxLockedReadCount);
  needs_search_ = HasErrorCode(error_code, ECANCELED);
  co_return error_code;
}

Task<Result<>> AncestorCheck::SearchAncestors() {
  needs_search_ = false;
  known_ids_.clear();
  const Result<int> error_code = co_await WalkToRoot(kRootId, kMaxDirectoryDepth);
  if (error_code == ELOOP)
    co_return MakeError(ELOOP, "directory {} has more than {} ancestors", new_parent_id_, kMaxDirectoryDepth);
  co_return error_code.map([](int) {});
}

}  // namespace mendfs
