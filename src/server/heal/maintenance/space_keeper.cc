#include "server/heal/maintenance/space_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/saturating.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// The trash gives way once a set has less than the first share of its usable bytes free, until it has the
// second.
constexpr uint32_t kMinFreePercent = 10;
constexpr uint32_t kTargetFreePercent = 15;

// The fullest member decides, of those that have not missed deletions. If all may have, the emptiest does.
uint64_t ComputeShortage(const std::array<std::optional<FreeSpaceReply>, kReplicaCount>& replies,
                         uint32_t min_free_percent) {
  std::optional<uint64_t> current_shortage;
  uint64_t min_shortage = UINT64_MAX;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<FreeSpaceReply>& reply = replies[index];
    if (!reply) continue;
    if (reply->awaits_repair) return 0;
    const uint64_t percent_bytes = reply->usable_bytes / 100;
    const uint64_t shortage = reply->free_bytes < min_free_percent * percent_bytes
                                  ? kTargetFreePercent * percent_bytes - reply->free_bytes
                                  : 0;
    min_shortage = std::min(min_shortage, shortage);
    if (std::ranges::none_of(replies, [&](const auto& peer) { return peer && peer->lagging_peers[index]; }))
      current_shortage = std::max(current_shortage.value_or(0), shortage);
  }
  return current_shortage.value_or(min_shortage);
}

}  // namespace

Task<> SpaceKeeper::LimitToShortages(BytesBySet& bytes_by_set, uint32_t min_free_percent) {
  const auto check_set = [&](size_t set_index, uint64_t& byte_count) -> Task<> {
    ReplicaSet& set = context_.GetSession().cluster.GetSet(set_index);
    Call call(set, MeasureFreeSpaceRequest{min_free_percent});
    co_await call.Gather({.order = set.OrderVoters(), .initial_count = kReplicaCount},
                         [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
    const bool has_quorum = call.CountStatus(Status::kOk) >= kQuorumSize;
    byte_count = has_quorum ? std::min(byte_count, ComputeShortage(call.replies, min_free_percent)) : 0;
  };
  TaskGroup checks(context_.scheduler);
  for (auto& [set_index, byte_count] : bytes_by_set) checks.Spawn(check_set(set_index, byte_count));
  co_await checks.WaitForAll();
  std::erase_if(bytes_by_set, [](const auto& item) { return item.second == 0; });
}

Task<Result<>> SpaceKeeper::UpdateClaim(Clock& claim_clock) {
  if (!IsEnabled(SafetyRule::kSpacePurgeNeedsClaim)) co_return {};
  Session& session = context_.GetSession();
  const Timing& timing = context_.replica.timing;
  // By then, servers have finished the erasures of a keeper that has died, and each current replica has them.
  const Duration claim_lifetime = timing.server_settle_delay + timing.max_backlog_age;
  Clock new_clock = 0;
  const auto claim = [&](KeeperState& state) -> Result<> {
    uptime_.AddIntervalsTo(state);
    const bool is_free =
        state.space_purge_clock == 0 || state.GetUptimeSince(state.space_purge_clock) >= claim_lifetime;
    if (claim_clock != 0 ? state.space_purge_clock != claim_clock : !is_free)
      return MakeError(EBUSY, "another purge for space is running, or has just ended");
    state.space_purge_clock = new_clock = session.cluster.clock.Tick();
    return {};
  };
  CO_RETURN_IF_ERROR(co_await UpdateKeeperState(session, SpaceNeed::kNone, claim));
  claim_clock = new_clock;
  co_return {};
}

Task<> SpaceKeeper::FreeSpace(BytesBySet trash_bytes_by_set, std::vector<FileId> trash_directory_ids) {
  check_time_ = kNoDeadline;
  SpacePurge purge{std::move(trash_bytes_by_set)};
  co_await LimitToShortages(purge.needed_bytes_by_set, kMinFreePercent);
  const size_t set_count = purge.needed_bytes_by_set.size();
  Duration pause{};
  Clock claim_clock = 0;
  if (set_count > 0 && co_await UpdateClaim(claim_clock)) {
    CountBranch("purge for space");
    // The first measurement has preceded the claim.
    uint32_t min_free_percent = kMinFreePercent;
    const auto check_space = [&](BytesBySet& needed_bytes_by_set) -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await UpdateClaim(claim_clock));
      co_await LimitToShortages(needed_bytes_by_set, std::exchange(min_free_percent, kTargetFreePercent));
      co_return {};
    };
    const Result<> result =
        co_await PurgeTrashForSpace(context_.GetSession(), trash_directory_ids, purge, check_space);
    if (purge.purged_file_count > 0) {
      std::ignore = co_await UpdateClaim(claim_clock);
      spdlog::warn(
          "deleted the {} oldest files in the trash early, because {} sets had less than {}% of their space "
          "free",
          purge.purged_file_count, set_count, kMinFreePercent);
    }
    // The purge has read all trash directories in vain.
    if (result && !purge.needed_bytes_by_set.empty()) pause = context_.replica.timing.orphan_lifetime;
  }
  check_time_ = context_.scheduler.GetTime() + pause;
}

}  // namespace mendfs
