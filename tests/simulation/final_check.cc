#include "simulation/final_check.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <vector>

#include "client/directory/read_shards.h"
#include "simulation/slot_moves.h"
#include "tools/admin/fsck.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/remove_set.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

using enum OperationType;

// One cleanup can start another, as when a repair writes a tombstone again.
constexpr int kMaxCleanupCount = 6;

// Reads every name and every byte into the history.
class TreeReader {
 public:
  TreeReader(Session& session, Recorder& recorder) : session_(session), recorder_(recorder) {}

  Task<Result<>> ReadTree() {
    link_counts_[kRootId] = 1;
    while (!unread_directories_.empty()) {
      const FileId directory_id = unread_directories_.back();
      unread_directories_.pop_back();
      CO_ASSIGN_OR_RETURN(const RecordedOperation* listing,
                          co_await Execute({.type = kList, .location = {directory_id}}));
      for (const DirectoryEntry& entry : listing->entries) {
        CO_RETURN_IF_ERROR(co_await ReadEntry({directory_id, entry.name}));
      }
    }
    for (const auto& [file_id, link_count] : link_counts_) {
      CO_ASSIGN_OR_RETURN(const RecordedOperation* status,
                          co_await Execute({.type = kGetAttributes, .file_id = file_id}));
      const Attributes& attributes = *status->attributes;
      if (attributes.link_count != link_count) {
        co_return MakeViolation(
            EUCLEAN, fmt::format("link_count is {} instead of {}", attributes.link_count, link_count),
            *status);
      }
      if (S_ISDIR(attributes.mode)) CO_RETURN_IF_ERROR(co_await CheckTimesAreCurrent(*status));
    }
    co_return {};
  }

 private:
  Task<Result<const RecordedOperation*>> Execute(RecordedOperation request) {
    const RecordedOperation* operation = co_await recorder_.Execute(session_, std::move(request));
    if (operation->error_code == 0) co_return operation;
    co_return MakeViolation(EAGAIN, "an operation failed after the heal", *operation);
  }

  // The inode has every change by now, so that reading the shards adds none.
  Task<Result<>> CheckTimesAreCurrent(const RecordedOperation& status) {
    co_await ReadAvailableShards(session_, status.file_id);
    CO_ASSIGN_OR_RETURN(const RecordedOperation* current,
                        co_await Execute({.type = kGetAttributes, .file_id = status.file_id}));
    const auto get_state = [](const Attributes& attributes) {
      return std::tuple(attributes.modification_time, attributes.change_time);
    };
    if (get_state(*current->attributes) == get_state(*status.attributes)) co_return {};
    co_return MakeViolation(EUCLEAN, "the directory's inode lacks a change of its shards", status);
  }

  Task<Result<>> ReadEntry(Location location) {
    CO_ASSIGN_OR_RETURN(const RecordedOperation* lookup,
                        co_await Execute({.type = kLookUp, .location = location}));
    const FileId file_id = lookup->attributes->file_id;
    if (++link_counts_[file_id] > 1) co_return {};
    if (S_ISDIR(lookup->attributes->mode)) {
      unread_directories_.push_back(file_id);
      co_return {};
    }
    const OperationType type = S_ISLNK(lookup->attributes->mode) ? kReadSymlink : kRead;
    CO_RETURN_IF_ERROR(co_await Execute({.type = type, .file_id = file_id, .length = kMaxAtomicBytes}));
    co_return {};
  }

  Session& session_;
  Recorder& recorder_;
  std::vector<FileId> unread_directories_ = {kRootId};
  std::map<FileId, uint32_t> link_counts_;
};

Task<Result<>> CheckWorkTablesAreEmpty(Session& session) {
  for (const auto& [address, status, server_index, set_state] : co_await GetServerStatuses(session)) {
    if (set_state == SetState::kRemoved) continue;
    if (!status) co_return MakeError(EAGAIN, "{} is unreachable: {}", address, FormatError(status.error()));
    uint64_t pending_count = 0;
    uint64_t byte_count = status->audit_bytes;
    for (const PeerBacklog& backlog : status->backlogs) {
      pending_count += backlog.key_count;
      byte_count += backlog.file_bytes;
    }
    if (status->state != ReplicaState::kVoting) co_return MakeError(EAGAIN, "{} does not vote", address);
    if (status->open_orphan_count > 0)
      co_return MakeError(EUCLEAN, "{} keeps {} open orphans", address, status->open_orphan_count);
    if (pending_count + byte_count + status->audit_count + status->unsettled_count + status->tombstone_count >
        0) {
      co_return MakeError(
          EUCLEAN, "{} keeps {} pending marks, {} audits, {} owed bytes, {} unsettled keys and {} tombstones",
          address, pending_count, status->audit_count, byte_count, status->unsettled_count,
          status->tombstone_count);
    }
  }
  co_return {};
}

Task<Result<>> WaitUntilIdle(Session& session) {
  const Timing& timing = session.cluster.timing;
  const Duration cleanup_duration =
      kReplicaCount * timing.server_settle_delay + timing.orphan_lifetime + timing.history_lifetime;
  // A killed client keeps its open files.
  const TimePoint deadline =
      session.scheduler.GetTime() + kMaxCleanupCount * cleanup_duration + 2 * timing.GetSilenceLimit();
  while (true) {
    Result<> result = co_await CheckWorkTablesAreEmpty(session);
    if (result || session.scheduler.GetTime() >= deadline) co_return result;
    co_await session.scheduler.Sleep(timing.history_lifetime / 4);
  }
}

Task<Result<>> CheckReplicas(Session& session) {
  CO_RETURN_IF_ERROR(co_await WaitUntilIdle(session));
  if (session.cluster.map.layout_version > 0) CO_RETURN_IF_ERROR(co_await CheckSlotOwnership(session));
  CO_ASSIGN_OR_RETURN(const FsckReport report, co_await CheckConsistency(session));
  if (report.orphan_count + report.tombstone_count == 0) co_return {};
  co_return MakeError(EAGAIN, "{} orphans and {} tombstones remain", report.orphan_count,
                      report.tombstone_count);
}

uint64_t SumEpochs(ClusterClient& cluster) {
  uint64_t sum = 0;
  for (size_t index = 0; index < cluster.GetSetCount(); ++index) sum += cluster.GetSet(index).GetEpoch();
  return sum;
}

// The check may be the first to touch a damaged row, so that the server rebuilds. Each set has at most one
// damaged disk, and only a new epoch excuses an interrupted check.
Task<Result<>> CheckReplicasAfterRebuilds(Session& session) {
  CO_RETURN_IF_ERROR(co_await WaitForHeal(session));
  for (size_t rebuild_count = 0;; ++rebuild_count) {
    const uint64_t epoch_sum = SumEpochs(session.cluster);
    const Result<> result = co_await CheckReplicas(session);
    if (!HasErrorCode(result, EAGAIN) || rebuild_count == session.cluster.GetSetCount()) co_return result;
    CO_RETURN_IF_ERROR(co_await WaitForHeal(session));
    if (SumEpochs(session.cluster) == epoch_sum) co_return result;
  }
}

}  // namespace

Task<Result<FsckReport>> CheckConsistency(Session& session) {
  CO_ASSIGN_OR_RETURN(FsckReport report, co_await RunFsck(session));
  if (report.problems.empty()) co_return report;
  co_return MakeError(EUCLEAN, "fsck: {}: {}", FormatKey(report.problems[0].key),
                      report.problems[0].description);
}

Task<Result<>> RunFinalCheck(Session& session, Recorder& recorder) {
  if (session.cluster.map.layout_version > 0) CO_RETURN_IF_ERROR(co_await WaitForMoves(session));
  Result<> result = co_await CheckReplicasAfterRebuilds(session);
  if (HasErrorCode(result, EAGAIN)) {
    // A client may have been about to settle a change. After this delay, each one has begun to.
    co_await session.scheduler.Sleep(session.cluster.timing.ownership_lifetime);
    result = co_await CheckReplicasAfterRebuilds(session);
  }
  CO_RETURN_IF_ERROR(result);
  // A lease may hold an earlier summary of a directory.
  co_await session.scheduler.Sleep(session.cluster.timing.lease_duration);
  co_return co_await TreeReader(session, recorder).ReadTree();
}

Task<Result<>> CheckCommandsInNewSessions(SimulatedCluster& cluster, Session& session) {
  const auto make_session = [&]() -> Session& {
    return cluster.AddClient("command", Role::kAdmin).GetSession();
  };
  CO_ASSIGN_OR_RETURN(const FsckReport expected, co_await CheckConsistency(session));
  CO_ASSIGN_OR_RETURN(const FsckReport report, co_await CheckConsistency(make_session()));
  if (report.file_count != expected.file_count) {
    co_return MakeError(EILSEQ, "fsck finds {} files in a new session; expected {}", report.file_count,
                        expected.file_count);
  }
  CO_ASSIGN_OR_RETURN(const RebalanceStatus status, co_await FetchRebalanceStatus(make_session()));
  if (!status.IsDone() || status.layout_version != session.cluster.map.layout_version)
    co_return MakeError(EILSEQ, "the rebalance is not done, or has an old layout, in a new session");
  for (const SetProgress& set : status.sets) {
    if (set.state == SetState::kDraining)
      CO_RETURN_IF_ERROR(co_await RemoveSet(make_session(), set.set_index));
  }
  co_return {};
}

}  // namespace mendfs
