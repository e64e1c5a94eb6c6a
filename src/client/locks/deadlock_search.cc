#include "client/locks/deadlock_search.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <set>
#include <vector>

#include "client/inodes.h"

namespace mendfs {
namespace {

// The interval between searches is this fraction of Timing::file_lock_timeout, or of a longer wait.
constexpr int kSearchIntervalDivisor = 10;
// The first renewal after a read may have listed its waits before that read.
constexpr uint32_t kConfirmingRenewalCount = 2;

// A holder that blocks one wait, and a wait of that holder's process.
struct WaitEdge {
  OperationId holder_id;
  uint32_t renewal_count = 0;
  OperationId wait_id;
};

struct WaitGraph {
  std::map<OperationId, std::vector<WaitEdge>> edges;  // By the id of the blocked wait.
  bool has_joined_holder = false;
};

// Returns no holder if the inode cannot be read.
Task<LockHolders> ReadHolders(Session& session, FileId file_id) {
  if (!session.cluster.GetSetOfKey(MakeInodeKey(file_id)).HasQuorum()) co_return LockHolders();
  const Result<InodePointer> inode = co_await ReadInode(session, file_id);
  co_return inode ? (*inode)->lock_holders : LockHolders();
}

Task<WaitGraph> ReadWaitGraph(Session& session, LockWait first_wait) {
  WaitGraph graph;
  std::map<FileId, LockHolders> holders_by_file;
  graph.edges.try_emplace(first_wait.id);
  for (std::vector<LockWait> pending_waits = {first_wait}; !pending_waits.empty();) {
    const LockWait wait = pending_waits.back();
    pending_waits.pop_back();
    const auto [file, is_new] = holders_by_file.try_emplace(wait.file_id);
    if (is_new) file->second = co_await ReadHolders(session, wait.file_id);
    for (const LockHolder& holder : file->second) {
      if (!FindLockConflict({holder}, {wait.id.proposer, wait.holder_id}, {.lock = wait.lock})) continue;
      graph.has_joined_holder |= holder.HasBeenJoined();
      if (holder.HasBeenJoined()) continue;
      for (const LockWait& next_wait : holder.waits) {
        graph.edges[wait.id].push_back({holder.id, holder.renewal_count, next_wait.id});
        if (graph.edges.try_emplace(next_wait.id).second) pending_waits.push_back(next_wait);
      }
    }
  }
  co_return graph;
}

// Follows only waits with lower ids, so that just one wait of a cycle fails.
bool HasCycle(const WaitGraph& graph, OperationId wait_id,
              absl::FunctionRef<bool(const WaitEdge&)> is_eligible) {
  std::set<OperationId> visited_ids;
  for (std::vector<OperationId> pending_ids = {wait_id}; !pending_ids.empty();) {
    const std::vector<WaitEdge>& edges = graph.edges.at(pending_ids.back());
    pending_ids.pop_back();
    for (const WaitEdge& edge : edges) {
      if (edge.wait_id > wait_id || !is_eligible(edge)) continue;
      if (edge.wait_id == wait_id) return true;
      if (visited_ids.insert(edge.wait_id).second) pending_ids.push_back(edge.wait_id);
    }
  }
  return false;
}

DeadlockSearch::RenewalCounts ListRenewalCounts(const WaitGraph& graph) {
  DeadlockSearch::RenewalCounts counts;
  for (const auto& [wait_id, edges] : graph.edges) {
    for (const WaitEdge& edge : edges) counts[{edge.holder_id, edge.wait_id}] = edge.renewal_count;
  }
  return counts;
}

}  // namespace

DeadlockSearch::DeadlockSearch(Session& session)
    : session_(session), start_time_(session.scheduler.GetTime()) {}

bool DeadlockSearch::TakeTurn() {
  const TimePoint now = session_.scheduler.GetTime();
  const Duration timeout = session_.cluster.timing.file_lock_timeout;
  if (now - turn_time_ < std::max(timeout, now - start_time_) / kSearchIntervalDivisor ||
      (state_ != nullptr && state_->is_running))
    return false;
  turn_time_ = now;
  return true;
}

void DeadlockSearch::Start(const LockWait& wait) {
  if (state_ == nullptr) state_ = std::make_shared<State>();
  state_->is_running = true;
  session_.background_tasks.Spawn(Search(session_, wait, state_));
}

// A listed wait may have ended, or its client may be dead, so each holder of a cycle must list it again.
Task<> DeadlockSearch::Search(Session& session, LockWait wait, std::shared_ptr<State> state) {
  const WaitGraph graph = co_await ReadWaitGraph(session, wait);
  const auto has_cycle_after = [&](uint32_t min_renewal_count) {
    return HasCycle(graph, wait.id, [&](const WaitEdge& edge) {
      const auto first = state->first_counts.find({edge.holder_id, edge.wait_id});
      return first != state->first_counts.end() && edge.renewal_count - first->second >= min_renewal_count;
    });
  };
  state->closes_cycle = has_cycle_after(kConfirmingRenewalCount);
  if (!has_cycle_after(0)) state->first_counts = ListRenewalCounts(graph);
  state->has_joined_holder = graph.has_joined_holder;
  state->is_running = false;
}

}  // namespace mendfs
