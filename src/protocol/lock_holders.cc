#include "protocol/lock_holders.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

std::vector<RangeLock> ReplaceRange(const std::vector<RangeLock>& locks, RangeLock replacement) {
  std::vector<RangeLock> output;
  const auto append = [&output](LockMode mode, ByteRange range) {
    if (mode == LockMode::kUnlocked || range.begin >= range.end) return;
    if (!output.empty() && output.back().mode == mode && output.back().range.end == range.begin) {
      output.back().range.end = range.end;
    } else {
      output.push_back({mode, range});
    }
  };
  const auto [begin, end] = replacement.range;
  for (const auto& [mode, range] : locks) append(mode, {range.begin, std::min(range.end, begin)});
  append(replacement.mode, replacement.range);
  for (const auto& [mode, range] : locks) append(mode, {std::max(range.begin, end), range.end});
  return output;
}

bool AreConflicting(const RangeLock& held, const RangeLock& requested) {
  return requested.mode != LockMode::kUnlocked && held.range.Overlaps(requested.range) &&
         (held.mode == LockMode::kExclusive || requested.mode == LockMode::kExclusive);
}

void AddMember(LockHolder& holder, ProposerId client_id) {
  ++holder.joined_count;
  if (holder.id.proposer != client_id) ++holder.foreign_count;
}

}  // namespace

bool HasLockHolder(const LockHolders& holders, OperationId holder_id) {
  return std::ranges::find(holders, holder_id, &LockHolder::id) != holders.end();
}

std::optional<LockConflict> FindLockConflict(const LockHolders& holders, const LockRequester& requester,
                                             const FileLockRequest& request) {
  std::optional<LockConflict> conflict;
  for (const LockHolder& holder : holders) {
    const bool has_mapping = holder.family == LockFamily::kMapping || request.family == LockFamily::kMapping;
    const bool has_other_client = holder.id.proposer != requester.client_id || holder.foreign_count > 0;
    const bool has_other_owner = holder.id != requester.holder_id || holder.joined_count > 0;
    const bool can_conflict =
        has_mapping ? has_other_client : has_other_owner && holder.family == request.family;
    if (!can_conflict) continue;
    const auto lock = std::ranges::find_if(
        holder.locks, [&](const RangeLock& held) { return AreConflicting(held, request.lock); });
    if (lock == holder.locks.end()) continue;
    if (holder.family == LockFamily::kMapping)
      return LockConflict{*lock, holder.id, holder.process_id, holder.close_state, /*is_mapping=*/true};
    if (conflict && conflict->close_state <= holder.close_state) continue;
    conflict = {*lock, holder.id, holder.process_id, holder.close_state};
  }
  return conflict;
}

Result<LockHolders> ApplyLockRequest(LockHolders holders, OperationId holder_id,
                                     const FileLockRequest& request) {
  auto holder = std::ranges::find(holders, holder_id, &LockHolder::id);
  if (holder == holders.end()) {
    holder =
        holders.insert(holder, {.id = holder_id, .family = request.family, .process_id = request.process_id});
  }
  holder->locks = ReplaceRange(holder->locks, request.lock);
  if (holder->locks.empty()) holders.erase(holder);
  size_t range_count = 0;
  for (const LockHolder& each : holders) range_count += each.locks.size();
  if (holders.size() <= kMaxLockHolderCount && range_count <= kMaxLockedRangeCount) return holders;
  return MakeError(ENOLCK,
                   "the file would have {} lock holders and {} locked ranges; the limits are {} and {}",
                   holders.size(), range_count, kMaxLockHolderCount, kMaxLockedRangeCount);
}

const LockHolder* JoinHolder(LockHolders& holders, ProposerId client_id, const FileLockRequest& request) {
  if (request.lock.mode != LockMode::kShared) return nullptr;
  const ByteRange range = request.lock.range;
  LockHolder* latest = nullptr;
  size_t equal_count = 0;
  for (LockHolder& holder : holders) {
    if (holder.family != request.family || holder.locks.size() != 1) continue;
    const RangeLock& lock = holder.locks.front();
    if (lock.mode != LockMode::kShared || lock.range.begin != range.begin || lock.range.end != range.end)
      continue;
    latest = &holder;
    ++equal_count;
  }
  if (equal_count < LimitSeparateHolderCount(kMaxSeparateHolderCount)) return nullptr;
  CountBranch("lock holder joined");
  AddMember(*latest, client_id);
  ++latest->renewal_count;
  latest->close_state = CloseState::kUnknown;
  return latest;
}

const LockHolder* AddMembers(LockHolders& holders, OperationId holder_id,
                             std::span<const ProposerId> client_ids) {
  const auto holder = std::ranges::find(holders, holder_id, &LockHolder::id);
  if (holder == holders.end() || holder->locks.size() != 1 || holder->locks.front().mode != LockMode::kShared)
    return nullptr;
  if (!holder->HasBeenJoined() && client_ids.size() < LimitSeparateHolderCount(kMaxSeparateHolderCount))
    return nullptr;
  for (const ProposerId client_id : client_ids) AddMember(*holder, client_id);
  holder->close_state = CloseState::kUnknown;
  return &*holder;
}

void RemoveMember(LockHolders& holders, const LockRequester& requester) {
  const auto holder = std::ranges::find(holders, requester.holder_id, &LockHolder::id);
  if (holder == holders.end() || !holder->HasBeenJoined()) return;
  if (holder->joined_count == 0) {
    holders.erase(holder);
    return;
  }
  --holder->joined_count;
  if (holder->id.proposer != requester.client_id) --holder->foreign_count;
}

bool LeaveHolder(LockHolders& holders, const LockRequester& requester, OperationId new_id,
                 uint32_t process_id) {
  const auto holder = std::ranges::find(holders, requester.holder_id, &LockHolder::id);
  if (holder == holders.end() || !holder->HasBeenJoined()) return false;
  LockHolder separate{
      .id = new_id, .family = holder->family, .process_id = process_id, .locks = holder->locks};
  RemoveMember(holders, requester);
  holders.push_back(std::move(separate));
  return true;
}

LockHolder* RecoverHolder(LockHolders& holders, const LockRequester& requester, OperationId new_id) {
  auto holder = std::ranges::find(holders, new_id, &LockHolder::id);
  if (holder != holders.end()) return &*holder;
  holder = std::ranges::find(holders, requester.holder_id, &LockHolder::id);
  if (holder == holders.end()) return nullptr;
  if (holder->HasBeenJoined()) AddMember(*holder, requester.client_id);
  return &*holder;
}

}  // namespace mendfs
