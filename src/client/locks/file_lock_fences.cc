// The fences of FileLocks that cover more than the locks of one caller on one file.
#include <algorithm>

#include "client/locks/file_locks.h"

namespace mendfs {

bool FileLocks::Holder::IsFcntlHolderOf(const OwnerFilter& is_selected) const {
  return family == LockFamily::kFcntl && owner_id && !own_entry.empty() &&
         is_selected(*owner_id, own_entry.front().process_id);
}

std::vector<LockedDescription> FileLocks::ListLostDescriptions() const {
  std::vector<LockedDescription> descriptions;
  for (const auto& [file_id, holders] : holders_by_file_) {
    for (const HolderPointer& holder : holders) {
      if (holder->state != LockGrant::State::kLost) continue;
      for (const uint64_t id : holder->description_ids) descriptions.push_back({file_id, holder->family, id});
    }
  }
  return descriptions;
}

LockFence FileLocks::MakeFileFence(FileId file_id) const {
  return MakeFileFence(file_id, [](uint64_t /*description_id*/) { return false; });
}

LockFence FileLocks::MakeFileFence(FileId file_id, absl::FunctionRef<bool(uint64_t)> is_exempt) const {
  LockFence fence;
  for (const HolderPointer& holder : GetHolders(file_id)) {
    const std::set<uint64_t>& ids = holder->description_ids;
    if (holder->state != LockGrant::State::kRequested &&
        (ids.empty() || !std::ranges::all_of(ids, is_exempt)))
      fence.grants.push_back(holder);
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

std::vector<LockGuard> FileLocks::ListGuards(FileId excluded_file_id, const OwnerFilter& is_selected,
                                             bool includes_shared) const {
  std::vector<LockGuard> guards;
  for (const auto& [file_id, holders] : holders_by_file_) {
    bool has_selected_holder = false;
    for (const HolderPointer& holder : holders) {
      if (!holder->IsFcntlHolderOf(is_selected)) continue;
      has_selected_holder = true;
      const bool is_shared =
          std::ranges::count(holder->own_entry.front().locks, LockMode::kExclusive, &RangeLock::mode) == 0;
      guards.push_back({file_id, holder, is_shared});
    }
    for (const HolderPointer& holder : holders) {
      if (has_selected_holder && holder->family == LockFamily::kMapping)
        guards.push_back({.file_id = file_id, .grant = holder, .is_mapping = true});
    }
  }
  if (!includes_shared && std::ranges::all_of(guards, &LockGuard::is_shared)) return {};
  std::erase_if(guards, [&](const LockGuard& guard) { return guard.file_id == excluded_file_id; });
  return guards;
}

}  // namespace mendfs
