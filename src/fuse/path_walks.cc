#include "fuse/path_walks.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "client/operations.h"

namespace mendfs::fuse {
namespace {

// Within one lease duration. That many uncached replies cost more than a read of the shards.
constexpr uint32_t kMaxUncachedWalkCount = 256;

// System calls that walk a path and return no attributes.
constexpr auto kPathCallNumbers = std::to_array<int64_t>({
#ifdef SYS_open
    SYS_open,      SYS_creat,      SYS_rename,    SYS_renameat,   SYS_unlink,   SYS_mkdir,
    SYS_rmdir,     SYS_link,       SYS_symlink,   SYS_readlink,   SYS_access,   SYS_chmod,
#endif
    SYS_openat,    SYS_openat2,    SYS_renameat2, SYS_unlinkat,   SYS_mkdirat,  SYS_linkat,
    SYS_symlinkat, SYS_readlinkat, SYS_faccessat, SYS_faccessat2, SYS_fchmodat, SYS_fchownat,
    SYS_utimensat, SYS_chdir,      SYS_execve});

Task<> ReadTimesInBackground(Session& session, FileId directory_id) {
  // After a failure, the replies stay uncached.
  std::ignore = co_await GetAttributes(session, directory_id);
}

// Lets the kernel cache the attributes of a busy directory again, without a wait for the shards.
void CountUncachedWalk(Request& request, NodeId node_id) {
  NodeState& node = request.GetNode(node_id);
  const TimePoint now = request.adapter.scheduler.GetTime();
  if (node.uncached_walk_start_time < now - request.session.cluster.timing.lease_duration) {
    node.uncached_walk_start_time = now;
    node.uncached_walk_count = 0;
  }
  if (++node.uncached_walk_count == kMaxUncachedWalkCount)
    request.adapter.SpawnTask(ReadTimesInBackground(request.session, request.GetFileId(node_id)));
}

}  // namespace

Task<bool> NeedsDirectoryTimes(Request& request, NodeId node_id) {
  const Result<SystemCall> call =
      co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId());
  if (!call || std::ranges::count(kPathCallNumbers, call->number) == 0) co_return true;
  CountUncachedWalk(request, node_id);
  co_return false;
}

}  // namespace mendfs::fuse
