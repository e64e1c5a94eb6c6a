#include "server/heal/moves/set_readiness.h"

#include <algorithm>

#include "client/health/pending_repair.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A lost blob keeps the age of the missing blobs high for ever, so only a copy that advances counts.
bool IsRepairing(const ServerStatus& status, uint64_t previous_healed_bytes, const Timing& timing) {
  const auto is_too_old = [&](std::optional<int64_t> age) {
    return age.value_or(INT64_MAX) > timing.max_backlog_age.count();
  };
  const auto is_behind = [&](const PeerBacklog& backlog) {
    return backlog.key_count > 0 && is_too_old(backlog.age_nanoseconds);
  };
  return std::ranges::any_of(status.backlogs, is_behind) ||
         (is_too_old(status.missing_blob_age_nanoseconds) &&
          status.counters.healed_bytes != previous_healed_bytes);
}

Result<> CheckMember(const std::optional<ServerStatus>& status, size_t set_index, size_t replica_index) {
  if (!status || status->state != ReplicaState::kVoting)
    return MakeError(EAGAIN, "replica {} of set {} does not vote", replica_index, set_index);
  if (status->needs_repair_mark || AwaitsRepair(status->membership))
    return MakeError(EAGAIN, "set {} awaits `mendfs repair`", set_index);
  if (status->lost_key_count > 0)
    return MakeError(EAGAIN, "replica {} of set {} has lost keys", replica_index, set_index);
  return {};
}

}  // namespace

Task<Result<>> SetReadiness::CheckSets(size_t destination_index) {
  co_await Refresh(context_.replica.identity.GetSetIndex());
  co_await Refresh(destination_index);
  co_return GetLastResult(destination_index);
}

Result<> SetReadiness::GetLastResult(size_t destination_index) const {
  if (const auto source = sets_.find(context_.replica.identity.GetSetIndex()); source != sets_.end())
    RETURN_IF_ERROR(source->second.result);
  const auto destination = sets_.find(destination_index);
  if (destination == sets_.end()) return {};
  if (destination->second.is_full) return MakeError(ENOSPC, "set {} is full", destination_index);
  return destination->second.result;
}

std::optional<SpaceReport> SetReadiness::GetLastSpace(size_t set_index) const {
  const auto set = sets_.find(set_index);
  return set != sets_.end() ? set->second.space : std::nullopt;
}

Task<> SetReadiness::Refresh(size_t set_index) {
  SetHealth& health = sets_[set_index];
  if (context_.scheduler.GetTime() < health.expiry) co_return;
  if (!std::exchange(health.is_polling, true)) polls_.Spawn(PollSet(set_index, health));
  while (health.is_polling) co_await polled_.Wait();
}

Task<> SetReadiness::PollSet(size_t set_index, SetHealth& health) {
  const Timing& timing = context_.replica.timing;
  ReplicaSet& set = context_.GetSession().cluster.GetSet(set_index);
  // A replica that does not vote sends its status in no epoch.
  std::array<std::optional<ServerStatus>, kReplicaCount> statuses;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const TimePoint deadline = context_.scheduler.GetTime() + timing.round_timeout;
    Outcome<ServerStatus> status = co_await CallReplica(set, index, StatusRequest{}, deadline);
    // The server may have left this set, and even another one since.
    if (!status || status->GetSetIndex() != set_index) continue;
    set.MergeStatus(*status);
    statuses[index] = std::move(*status);
  }
  set.SearchMembersIfLost();
  health.result = {};
  health.is_full = false;
  health.space.reset();
  for (size_t index = 0; index < kReplicaCount && health.result; ++index)
    health.result = CheckMember(statuses[index], set_index, index);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<ServerStatus>& status = statuses[index];
    if (!status) continue;
    health.is_full |= status->is_full;
    if (!health.space || status->space.available_bytes < health.space->available_bytes)
      health.space = status->space;
    const uint64_t healed_bytes = std::exchange(health.healed_bytes[index], status->counters.healed_bytes);
    if (health.result && IsRepairing(*status, healed_bytes, timing))
      health.result = MakeError(EAGAIN, "set {} is being repaired", set_index);
  }
  health.expiry = context_.scheduler.GetTime() + timing.survey_interval;
  health.is_polling = false;
  polled_.NotifyAll();
}

}  // namespace mendfs
