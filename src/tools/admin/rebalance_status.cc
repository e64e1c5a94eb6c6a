#include "tools/admin/rebalance_status.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/health/server_probe.h"
#include "client/layout/call_members.h"
#include "client/layout/layout_register.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

constexpr int kPollIntervalDivisor = 20;

Task<> AskSetForMoves(ReplicaSet& set, uint64_t layout_version, SetProgress& progress) {
  const auto replies = co_await CallMembers(set, GetMoveStatusRequest{});
  const auto is_settled = [&](const std::optional<MoveStatus>& moves) {
    return moves && moves->layout_version == layout_version &&
           moves->owned_slot_count == progress.target_slot_count && moves->slots_to_move == 0 &&
           moves->importing_count == 0 && moves->slots_to_release == 0;
  };
  progress.is_settled = std::cmp_greater_equal(std::ranges::count_if(replies, is_settled), kQuorumSize);
  // Only the mover has the rates, but it may be behind the two others.
  progress.moves = *std::ranges::max_element(replies, {}, [&](const std::optional<MoveStatus>& moves) {
    return std::tuple(moves.has_value(), progress.is_settled && is_settled(moves), moves && moves->is_mover);
  });
}

// Each set continues at its past pace, and as many sets as now move at the same time. The duration of an
// obstacle is unknown, so there is no estimate while slots are blocked and none is being copied.
std::optional<double> EstimateRebalanceSeconds(const std::vector<SetProgress>& sets) {
  double moved_count = 0;
  double moving_seconds = 0;
  double total_count = 0;
  double max_count = 0;
  double moving_set_count = 0;
  bool has_blocked_slots = false;
  for (const SetProgress& set : sets) {
    if (!set.moves) continue;
    moved_count += set.moves->moved_slot_count;
    moving_seconds += static_cast<double>(set.moves->moving_nanoseconds) / std::nano::den;
    total_count += set.moves->slots_to_move;
    max_count = std::max<double>(max_count, set.moves->slots_to_move);
    moving_set_count += set.moves->moving_count > 0 ? 1 : 0;
    has_blocked_slots |= !set.moves->blocked_slots.empty();
  }
  if (moved_count == 0 || total_count == 0 || (has_blocked_slots && moving_set_count == 0))
    return std::nullopt;
  return std::max(max_count, total_count / std::max(1.0, moving_set_count)) * moving_seconds / moved_count;
}

Task<RebalanceStatus> AskSetsForMoves(ClusterClient& cluster) {
  const ClusterMap& map = cluster.map;
  RebalanceStatus status{.layout_version = map.layout_version, .is_paused = map.GetLayout().is_paused};
  std::vector<size_t> target_counts(map.GetSetCount());
  for (Slot slot = 0; slot < kSlotCount; ++slot) ++target_counts[map.GetLayout().GetTargetSet(map, slot)];
  for (const size_t index : map.ListRemainingSetIndexes())
    status.sets.push_back({index, map.GetLayout().GetSetState(index), target_counts[index]});
  TaskGroup calls(cluster.scheduler);
  for (SetProgress& set : status.sets)
    calls.Spawn(AskSetForMoves(cluster.GetSet(set.set_index), status.layout_version, set));
  co_await calls.WaitForAll();
  co_return status;
}

}  // namespace

uint64_t SetProgress::EstimateBytesToMove() const {
  MENDFS_CHECK(moves);
  const double stored_count = std::max(1U, moves->owned_slot_count + moves->slots_to_release);
  return static_cast<uint64_t>(static_cast<double>(moves->blob_bytes) * moves->slots_to_move / stored_count);
}

bool RebalanceStatus::IsDone() const {
  return std::ranges::all_of(
      sets, [](const SetProgress& set) { return set.is_settled && set.state != SetState::kJoining; });
}

std::vector<std::string> RebalanceStatus::ListObstacles() const {
  std::vector<std::string> obstacles;
  if (is_paused) obstacles.emplace_back("the rebalance is paused until `mendfs rebalance resume`");
  for (const SetProgress& set : sets) {
    if (set.state == SetState::kJoining) {
      obstacles.push_back(fmt::format("set {} gets slots once its three servers vote", set.set_index));
    } else if (!set.moves) {
      obstacles.push_back(fmt::format("no server of set {} votes", set.set_index));
    }
    if (!set.moves || is_paused) continue;
    for (const BlockedSlots& blocked : set.moves->blocked_slots) {
      obstacles.push_back(fmt::format("{} slots of set {} wait, the first is slot {}: {}", blocked.slot_count,
                                      set.set_index, blocked.first_slot, blocked.reason));
    }
  }
  return obstacles;
}

std::string_view GetSetStateName(SetState state) {
  constexpr std::array kNames = {"active", "joining", "draining", "removed"};
  return kNames[static_cast<size_t>(state)];
}

Task<Result<RebalanceStatus>> FetchRebalanceStatus(Session& session) {
  ClusterClient& cluster = session.cluster;
  RebalanceStatus status;
  // The replies may reveal a newer layout.
  do {
    status = co_await AskSetsForMoves(cluster);
    co_await cluster.GetMapRefresher().FetchLayout();
  } while (status.layout_version != cluster.map.layout_version);
  if (std::ranges::none_of(status.sets, &std::optional<MoveStatus>::has_value, &SetProgress::moves)) {
    const Channel& channel = cluster.GetSet(status.sets.front().set_index).GetChannel(0);
    const Error cause = GetUnreachableCause(channel);
    co_return MakeError(cause.code, "no server votes; {}: {}", channel.GetAddress(), cause.message);
  }
  for (const SetProgress& set : status.sets) {
    if (!set.moves) continue;
    status.slots_to_move += set.moves->slots_to_move;
    status.moving_count += set.moves->moving_count;
    status.slots_to_release += set.moves->slots_to_release;
    status.bytes_to_move += set.EstimateBytesToMove();
    status.moved_bytes += set.moves->moved_bytes;
  }
  if (!status.is_paused) status.remaining_seconds = EstimateRebalanceSeconds(status.sets);
  co_return status;
}

Task<Result<>> WaitForRebalance(Session& session, std::function<void(const RebalanceStatus&)> report) {
  const Timing& timing = session.cluster.timing;
  const TimePoint start_time = session.scheduler.GetTime();
  while (true) {
    const Result<RebalanceStatus> status = co_await FetchRebalanceStatus(session);
    if (status && status->IsDone()) {
      // The servers may not know of the latest change yet.
      const Result<bool> refreshed = co_await RefreshLayout(session);
      if (refreshed && session.cluster.map.layout_version == status->layout_version) co_return {};
    } else if (status && report) {
      report(*status);
    } else if (HasErrorCode(status, EACCES) || HasErrorCode(status, EPROTO) ||
               HasErrorCode(status, kIdentityMismatchCode)) {
      co_return tl::unexpected(status.error());
    }
    // Each poll asks every server, and a rebalance may take days.
    co_await session.scheduler.Sleep(std::max(
        timing.digest_interval, std::min((session.scheduler.GetTime() - start_time) / kPollIntervalDivisor,
                                         timing.reachability_interval)));
  }
}

}  // namespace mendfs
