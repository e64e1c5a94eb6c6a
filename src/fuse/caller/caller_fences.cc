#include "fuse/caller/caller_fences.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <iterator>
#include <utility>

#include "client/locks/guarded_change.h"
#include "fuse/caller/thread_credentials.h"

namespace mendfs::fuse {
namespace {

constexpr size_t kMaxRunningCheckCount = 16;

bool SelectAnyOwner(uint64_t /*owner_id*/, uint32_t /*process_id*/) { return true; }

FileLocks::OwnerFilter MakeThreadFilter(pid_t thread_id) {
  // A caller in another PID namespace may be any of the holders there.
  if (thread_id == LeaseExport::kUnknownThreadId)
    return [](uint64_t /*owner_id*/, uint32_t process_id) { return process_id == 0; };
  return [thread_id, matches = absl::flat_hash_map<uint32_t, bool>()](uint64_t /*owner_id*/,
                                                                      uint32_t process_id) mutable {
    const auto [match, is_new] = matches.try_emplace(process_id);
    if (is_new) match->second = IsThreadOfProcess(thread_id, static_cast<pid_t>(process_id));
    return match->second;
  };
}

// Only READ, WRITE and the requests for locks name a lock owner. The others name only a thread.
FileLocks::OwnerFilter MakeOwnerFilter(const Request& request, const FileInfo& info) {
  if (info && info->lock_owner != 0)
    return [owner_id = info->lock_owner](uint64_t id, uint32_t /*process_id*/) { return id == owner_id; };
  return MakeThreadFilter(request.GetThreadId());
}

Task<Result<>> ConfirmLockGuard(Session& session, LockGuard guard) {
  const Result<Buffer> result = co_await Read(session, guard.file_id, 0, 0, LockFence{{guard.grant}});
  if (HasErrorCode(result, ESTALE))
    co_return MakeError(EIO, "the caller's locked file {} has been deleted", guard.file_id);
  co_return result.map([](const Buffer&) {});
}

// Like a lease, this relies on the clock: a holder is evicted only a whole timeout after its renewal.
bool IsRecentlyRenewed(const Adapter& adapter, const LockGuard& guard) {
  return guard.grant->state == LockGrant::State::kHeld &&
         guard.grant->renewal_time >
             adapter.scheduler.GetTime() - adapter.session.cluster.timing.file_lock_timeout / 2;
}

bool NeedsConfirmation(const Adapter& adapter, const LockGuard& guard) {
  return !adapter.session.reader.UsesLeases() || !IsRecentlyRenewed(adapter, guard);
}

// The processes that have opened the node at another version than `excluded_version`.
absl::flat_hash_set<pid_t> ListOpeners(const Adapter& adapter, NodeId node_id,
                                       std::optional<ContentVersion> excluded_version = {}) {
  absl::flat_hash_set<pid_t> process_ids;
  for (const auto& [handle, file] : adapter.open_files.GetStates()) {
    if (file.node_id == node_id && file.opened_version != excluded_version)
      process_ids.insert(file.opener_process_id);
  }
  return process_ids;
}

// Selects the owners that may use a handle of one of the processes. That of an exited process may be
// anywhere.
FileLocks::OwnerFilter MakeOpenerFilter(const absl::flat_hash_set<pid_t>& process_ids) {
  std::vector<FileLocks::OwnerFilter> filters;
  for (const pid_t opener_id : process_ids) {
    if (opener_id != LeaseExport::kUnknownThreadId && kill(opener_id, 0) != 0 && errno == ESRCH)
      return SelectAnyOwner;
    filters.push_back(MakeThreadFilter(opener_id));
  }
  return [filters = std::move(filters)](uint64_t owner_id, uint32_t process_id) {
    return std::ranges::any_of(filters, [&](const auto& filter) { return filter(owner_id, process_id); });
  };
}

bool IsLost(const LockGuard& guard) { return guard.grant->state == LockGrant::State::kLost; }

}  // namespace

LockFence MakeReadFence(const Request& request, NodeId node_id, const fuse_file_info& info) {
  return request.session.file_locks.MakeFence(
      {.file_id = request.GetFileId(node_id), .description_id = info.fh, .owner_id = info.lock_owner});
}

LockFence MakeLockFence(const Request& request, NodeId node_id, const FileInfo& info) {
  LockFence fence = info ? MakeReadFence(request, node_id, *info) : LockFence();
  if (info && info->lock_owner != 0) return fence;
  LockFence process_fence =
      request.session.file_locks.MakeOwnerFence(request.GetFileId(node_id), MakeOwnerFilter(request, {}));
  std::ranges::move(process_fence.grants, std::back_inserter(fence.grants));
  return fence;
}

std::vector<LockGuard> ListLockGuards(const Request& request, FileId file_id, const FileInfo& info) {
  return request.session.file_locks.ListGuards(file_id, MakeOwnerFilter(request, info));
}

Task<Result<>> CheckLockGuards(Adapter& adapter, std::vector<LockGuard> guards) {
  TaskGroup checks(adapter.scheduler);
  for (const LockGuard& guard : guards) {
    if (!NeedsConfirmation(adapter, guard)) continue;
    checks.Spawn(ConfirmLockGuard(adapter.session, guard));
    co_await checks.WaitUntilBelow(kMaxRunningCheckCount);
    if (checks.HasFailed()) break;
  }
  co_return co_await checks.Join();
}

Task<Result<>> CheckGuardsOfRead(const Request& request, const FileInfo& info, ContentVersion version) {
  const OpenFile& file = request.adapter.open_files.Get(info->fh);
  if (file.opened_version == version) co_return {};
  co_return co_await CheckLockGuards(
      request.adapter, request.session.file_locks.ListGuards(file.file_id, MakeOwnerFilter(request, info),
                                                             /*includes_shared=*/true));
}

Task<Result<>> CheckGuardsOfPages(const Request& request, NodeId node_id, ContentVersion version) {
  Adapter& adapter = request.adapter;
  if (request.GetNode(node_id).checked_page_version == version) co_return {};
  const FileId file_id = request.GetFileId(node_id);
  const FileLocks& locks = request.session.file_locks;
  const std::vector<LockGuard> all_guards =
      locks.ListGuards(file_id, SelectAnyOwner, /*includes_shared=*/true);
  if (std::ranges::any_of(all_guards, std::bind_front(NeedsConfirmation, std::cref(adapter)))) {
    const absl::flat_hash_set<pid_t> process_ids = ListOpeners(adapter, node_id, version);
    std::vector<LockGuard> guards =
        locks.ListGuards(file_id, MakeOpenerFilter(process_ids), /*includes_shared=*/true);
    // A child that has inherited the descriptors of both files uses the shared memory with locks of its own.
    absl::flat_hash_set<FileId> opened_file_ids;
    for (const auto& [handle, file] : adapter.open_files.GetStates()) {
      if (process_ids.contains(file.opener_process_id)) opened_file_ids.insert(file.file_id);
    }
    std::ranges::copy_if(all_guards, std::back_inserter(guards), [&](const LockGuard& guard) {
      return guard.is_mapping && opened_file_ids.contains(guard.file_id);
    });
    CO_RETURN_IF_ERROR(co_await CheckLockGuards(adapter, std::move(guards)));
  }
  request.GetNode(node_id).checked_page_version = version;
  co_return {};
}

Result<> CheckNoLocalSuccessor(Adapter& adapter, NodeId node_id) {
  const auto writers = adapter.nodes.GetState(node_id).writers.lock();
  if (writers == nullptr || !writers->may_be_mapped) return {};
  const FileLocks& locks = adapter.session.file_locks;
  const auto has_successor = [&](const LockGuard& guard) {
    return IsLost(guard) && std::ranges::count(locks.MakeFileFence(guard.file_id).grants,
                                               LockGrant::State::kHeld, &LockGrant::state) > 0;
  };
  if (std::ranges::none_of(locks.ListGuards(0, SelectAnyOwner, /*includes_shared=*/true), has_successor))
    return {};
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  for (const LockGuard& guard :
       locks.ListGuards(0, MakeOpenerFilter(ListOpeners(adapter, node_id)), /*includes_shared=*/true)) {
    if (!has_successor(guard)) continue;
    return MakeError(EIO,
                     "a process that has file {} open has lost its lock on file {}, and would see the mapped "
                     "stores of the new holder; end that process",
                     file_id, guard.file_id);
  }
  return {};
}

Task<Result<bool>> DetectLostLocks(Adapter& adapter, FileId file_id) {
  const LockFence fence = adapter.session.file_locks.MakeFileFence(file_id);
  bool has_lost_lock = false;
  for (const std::shared_ptr<LockGrant>& grant : fence.grants) {
    const LockGuard guard{file_id, grant};
    if (grant->state == LockGrant::State::kHeld && !IsRecentlyRenewed(adapter, guard)) {
      const Result<> result = co_await ConfirmLockGuard(adapter.session, guard);
      if (grant->state == LockGrant::State::kHeld) CO_RETURN_IF_ERROR(result);
    }
    has_lost_lock |= IsLost(guard);
  }
  co_return has_lost_lock;
}

Task<Result<>> CheckGuardsOfNewLock(const Request& request, FileId file_id, const FileInfo& info) {
  std::vector<LockGuard> guards = request.session.file_locks.ListGuards(
      file_id, MakeOwnerFilter(request, info), /*includes_shared=*/true);
  // A lock changes no byte, so it needs no read of each locked file.
  std::erase_if(guards, [&](const LockGuard& guard) { return IsRecentlyRenewed(request.adapter, guard); });
  return CheckLockGuards(request.adapter, std::move(guards));
}

Task<Result<>> ChangeUnderLocks(Request& request, Key key, absl::FunctionRef<Task<Result<>>()> change) {
  std::vector<LockGuard> guards =
      ListLockGuards(request, GetKind(key) == KeyKind::kInode ? GetFileId(key) : 0);
  // An inode has one intent, so the changes of all its readers would take turns.
  const auto shared = std::ranges::partition(guards, std::logical_not(), &LockGuard::is_shared);
  std::vector<LockGuard> shared_guards(shared.begin(), shared.end());
  guards.erase(shared.begin(), shared.end());
  CO_RETURN_IF_ERROR(co_await CheckLockGuards(request.adapter, std::move(shared_guards)));
  co_return co_await ApplyGuardedChange(request.session, request.credentials, std::move(guards),
                                        std::move(key), change);
}

}  // namespace mendfs::fuse
