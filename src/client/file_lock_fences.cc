// The fences of FileLocks that cover more than the locks of one caller on one file.
#include <algorithm>

#include "client/file_locks.h"

namespace mendfs {

bool FileLocks::Holder::IsFcntlHolderOf(const OwnerFilter& is_selected) const {
  return family == LockFamily::kFcntl && owner_id && !own_entry.empty() &&
         is_selected(*owner_id, own_entry.front().process_id);
}

LockFence FileLocks::MakeFileFence(FileId file_id) const {
  LockFence fence;
  for (const HolderPointer& holder : GetHolders(file_id)) {
    if (holder->state != LockGrant::State::kRequested) fence.grants.push_back(holder);
  }
  return fence;
}

LockFence FileLocks::MakeOwnerFence(FileId file_id, const OwnerFilter& is_selected) const {
  LockFence fence;
  for (const HolderPointer& holder : GetHolders(file_id)) {
    if (holder->IsFcntlHolderOf(is_selected)) fence.grants.push_back(holder);
  }
  return fence;
}

std::vector<LockGuard> FileLocks::ListGuards(FileId excluded_file_id, const OwnerFilter& is_selected) const {
  std::vector<LockGuard> guards;
  for (const auto& [file_id, holders] : holders_by_file_) {
    bool has_selected_holder = false;
    for (const HolderPointer& holder : holders) {
      if (file_id == excluded_file_id || !holder->IsFcntlHolderOf(is_selected)) continue;
      has_selected_holder = true;
      if (std::ranges::count(holder->own_entry.front().locks, LockMode::kExclusive, &RangeLock::mode) > 0)
        guards.push_back({file_id, holder});
    }
    for (const HolderPointer& holder : holders) {
      if (has_selected_holder && holder->family == LockFamily::kMapping) guards.push_back({file_id, holder});
    }
  }
  return guards;
}

}  // namespace mendfs
