#include "rpc/replica_set.h"

#include <algorithm>
#include <map>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/cluster_client.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

// Of the hedge delay to the usual silence or latency.
constexpr int kHedgeFactor = 3;
// Up to this fraction of Timing::round_timeout, the hedge delay fits the unscaled limits on silence.
constexpr int kUnscaledHedgeDivisor = 16;
// The scaled Timing::failure_silence must stay below Timing::quorum_timeout.
constexpr int kMaxSilenceScale = 4;
// Of the delay of a slow replica to those of both others.
constexpr int kMinOutlierFactor = 4;
// In hedge delays.
constexpr int kMinLateReplyFactor = 10;
// No call begins in this epoch, so a reply with it is no vote.
constexpr Epoch kOtherHistoryEpoch = UINT32_MAX;

}  // namespace

ReplicaSet::ReplicaSet(ClusterClient& cluster, size_t set_index)
    : cluster_(cluster),
      set_index_(set_index),
      silence_hedge_delay_(cluster.timing.hedge_delay),
      membership_(MakeInitialMembership(cluster.map, set_index)),
      channels_{Channel(*this, 0, membership_.members[0].GetAddress(cluster.map)),
                Channel(*this, 1, membership_.members[1].GetAddress(cluster.map)),
                Channel(*this, 2, membership_.members[2].GetAddress(cluster.map))},
      prober_(*this, cluster.scheduler),
      upload_limiter_(*this, cluster.scheduler) {}

const Timing& ReplicaSet::GetTiming() const { return cluster_.timing; }

ServerIdentity ReplicaSet::MakeIdentity(size_t replica_index) const {
  return cluster_.map.MakeServerIdentity(membership_.members[replica_index].server_index,
                                         GetTiming().lease_duration,
                                         set_index_ * kReplicaCount + replica_index);
}

void ReplicaSet::MergeMembership(const Membership& membership) {
  if (membership.Supersedes(membership_)) SetMembership(membership);
}

void ReplicaSet::MergeStatus(const ServerStatus& status) {
  if (status.state == ReplicaState::kVoting) {
    MergeVoterMembership(status.membership);
  } else {
    MergeMembership(status.membership);
  }
}

void ReplicaSet::MergeVoterMembership(const Membership& membership) {
  if (!membership.DivergesFrom(membership_)) {
    MergeMembership(membership);
    if (membership.history == membership_.history) history_filter_.RecordKnownVote();
    return;
  }
  const Duration duration = history_filter_.RecordDivergedVote(cluster_.scheduler.GetTime());
  if (cluster_.history_switch == HistorySwitch::kNever) return;
  if (epoch_ == 0 || !IsEnabled(SafetyRule::kClientChecksHistory) ||
      (cluster_.history_switch == HistorySwitch::kAfterTimeout && duration > GetTiming().quorum_timeout / 2))
    SetMembership(membership);
}

void ReplicaSet::SetMembership(const Membership& membership) {
  if (membership.history != membership_.history) {
    history_filter_ = {};
    epoch_ = std::min(epoch_, membership.epoch);
  }
  membership_ = membership;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::string address = membership_.members[index].GetAddress(cluster_.map);
    if (!address.empty()) channels_[index].SetAddress(address);
  }
}

void ReplicaSet::SearchMembersIfLost() {
  if (!HasQuorum()) discovery_.StartSearch();
}

ReplicaOrder ReplicaSet::OrderReplicas(uint64_t hash) {
  ReplicaOrder order = OrderByHealth(hash);
  DemoteLongQueue(order, 0);
  DemoteLongQueue(order, 1);
  return order;
}

ReplicaOrder ReplicaSet::OrderVoters() {
  ReplicaOrder order = OrderByHealth(set_index_);
  DemoteLongQueue(order, 1);
  return order;
}

void ReplicaSet::DemoteLongQueue(ReplicaOrder& order, size_t position) const {
  const Channel& next = channels_[order[position + 1]];
  if (cluster_.scheduler.GetRecentTime() < long_queue_expiries_[order[position]] && next.IsResponsive() &&
      !next.IsCatchingUp())
    std::swap(order[position], order[position + 1]);
}

// The accepts that reach a replica as the third one renew the expiry while its queue lasts.
void ReplicaSet::RecordQueueDelay(size_t replica_index, Duration delay) {
  if (delay < GetTiming().vote_hedge_delay) return;
  const auto is_faster = [&](const Channel& other) {
    return &other == &channels_[replica_index] ||
           kMinOutlierFactor * (other.GetQueueDelay() + other.GetMinRoundTrip()) < delay;
  };
  if (std::ranges::all_of(channels_, is_faster))
    long_queue_expiries_[replica_index] = cluster_.scheduler.GetTime() + GetTiming().reconnect_interval;
}

ReplicaOrder ReplicaSet::OrderByHealth(uint64_t hash) {
  std::array<std::pair<int, size_t>, kReplicaCount> ranks;
  for (size_t step = 0; step < kReplicaCount; ++step) {
    Channel& channel = channels_[(hash % kReplicaCount + step) % kReplicaCount];
    const bool is_responsive = channel.IsResponsive();
    if (!is_responsive) channel.Probe();
    ranks[step] = {is_responsive ? static_cast<int>(channel.IsCatchingUp())
                                 : 2 + static_cast<int>(channel.GetFailureTime().has_value()),
                   step};
  }
  std::ranges::sort(ranks);
  ReplicaOrder order{};
  std::ranges::transform(ranks, order.begin(),
                         [hash](auto rank) { return (hash % kReplicaCount + rank.second) % kReplicaCount; });
  return order;
}

void ReplicaSet::ProbeUnresponsiveReplicas() {
  for (Channel& channel : channels_) {
    if (!channel.IsResponsive()) channel.Probe();
  }
}

bool ReplicaSet::IsDiskLagging(size_t replica_index) const {
  return sync_reports_.IsOutlier(replica_index, GetHedgeDelay(), cluster_.scheduler, GetTiming()) &&
         std::ranges::all_of(channels_, &Channel::IsAnswering);
}

bool ReplicaSet::AreRepliesDelayed(size_t replica_index) const {
  const Channel& channel = channels_[replica_index];
  const Duration delay = channel.GetPingDelay() + channel.GetQueueDelay();
  if (delay < GetUnresponsiveSilence()) return false;
  return std::ranges::all_of(channels_, [&](const Channel& other) {
    return &other == &channel ||
           (other.IsAnswering() &&
            delay > kMinOutlierFactor * (other.GetLastPingDuration() + other.GetQueueDelay()));
  });
}

void ReplicaSet::CheckLiveness(size_t replica_index) {
  Channel& channel = channels_[replica_index];
  const Duration timeout = GetPingTimeout();
  const Duration silence = channel.GetSilence();
  if (timeout >= GetHedgeDelay() || silence < timeout) return;
  channel.SendPing();
  if (silence < 2 * timeout) return;
  const TimePoint min_reply_time = cluster_.scheduler.GetTime() - silence + timeout;
  bool have_others_replied = true;
  for (Channel& other : channels_) {
    if (&other == &channel || (other.IsAnswering() && other.GetLastReplyTime() > min_reply_time)) continue;
    other.SendPing();
    have_others_replied = false;
  }
  if (have_others_replied && silence >= kHedgeFactor * timeout) {
    CountBranch("silent replica detected by pings");
    channel.AdoptSilence(GetUnresponsiveSilence());
  }
}

bool ReplicaSet::HasQuorum() const { return GetQuorumLossTime() == kNoDeadline; }

bool ReplicaSet::AcceptsNewFiles() const {
  return HasQuorum() && std::ranges::none_of(channels_, &Channel::IsFull);
}

bool ReplicaSet::HasSpace(SpaceNeed need) const {
  const auto has_space = [need](const Channel& channel) { return channel.HasSpace(need); };
  return std::cmp_greater_equal(std::ranges::count_if(channels_, has_space), kQuorumSize);
}

TimePoint ReplicaSet::GetQuorumLossTime() const {
  std::array<TimePoint, kReplicaCount> times;
  std::ranges::transform(channels_, times.begin(), [](const Channel& channel) {
    return channel.GetFailureTime().value_or(kNoDeadline);
  });
  std::ranges::sort(times);
  return times[kReplicaCount - kQuorumSize];
}

bool ReplicaSet::RejectsKey() const {
  const auto has_rejected = [](const Channel& channel) { return channel.GetLastError().code == EACCES; };
  return std::ranges::any_of(channels_, has_rejected) && !has_received_reply_;
}

bool ReplicaSet::IsMisconfigured() const {
  const auto is_mismatch = [](const Channel& channel) {
    return channel.GetLastError().code == kIdentityMismatchCode;
  };
  return std::cmp_greater(std::ranges::count_if(channels_, is_mismatch), kReplicaCount - kQuorumSize);
}

tl::unexpected<Error> ReplicaSet::MakeNoQuorumError() const {
  std::string causes;
  for (const Channel& channel : channels_) {
    if (!channel.GetFailureTime()) continue;
    const Error& error = channel.GetLastError();
    causes +=
        fmt::format("; {}: {}", channel.GetAddress(), error.code == 0 ? "no answer" : FormatError(error));
  }
  return MakeError(EROFS, "replica set {} has no quorum{}", set_index_, causes);
}

void ReplicaSet::HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder) {
  has_received_reply_ = true;
  prober_.HandleReply();
  cluster_.clock.Observe(header.clock);
  cluster_.GetMapRefresher().HandleReply(header.extension,
                                         {.member_index = set_index_ * kReplicaCount + replica_index});
  if (header.id == kPingId) HandlePingReply(replica_index, header, decoder);
  const bool is_known_history = header.history_digest == membership_.ComputeHistoryDigest() ||
                                !IsEnabled(SafetyRule::kClientChecksHistory);
  if (is_known_history && header.epoch > 0) history_filter_.RecordKnownVote();
  if (header.used_percent > 0 && IsVoterStatus(header.status))
    used_percent_ = std::min<int>(header.used_percent, 100);
  if (is_known_history) ObserveEpoch(header.epoch);
  RecordQueueDelay(replica_index, std::chrono::microseconds(header.queue_microseconds));
  cluster_.peak_delay.Record(std::chrono::microseconds(header.peak_queue_microseconds));
  sync_reports_.Record(replica_index, std::chrono::microseconds(header.sync_microseconds),
                       cluster_.scheduler);
  if (header.id == kUnsolicitedId) {
    Result<Key> key = decoder.DecodeNext<Key>();
    if (key && key->empty() && cluster_.handle_survey) cluster_.handle_survey(set_index_);
    const bool is_page_recall = decoder.DecodeNext<bool>().value_or(false);
    if (key && IsValidKey(*key) && !is_page_recall) StartLeaseRelease(replica_index, std::move(*key));
    if (key && is_page_recall && IsValidKey(*key) && cluster_.handle_page_recall)
      cluster_.handle_page_recall(*key, replica_index);
  } else if (header.id == kPingId) {
    return;
  } else if (const auto call = calls_.find(header.id); call != calls_.end()) {
    ReplyHeader checked_header = header;
    if (!is_known_history || history_filter_.HasDivergedVoter()) checked_header.epoch = kOtherHistoryEpoch;
    call->second->HandleReply(replica_index, checked_header, decoder);
  }
  if (header.status == Status::kRebuilding) SearchMembersIfLost();
  if (is_known_history
          ? header.epoch > membership_.epoch
          : IsVoterStatus(header.status) && !history_filter_.IsFromOtherHistory(replica_index, header))
    channels_[replica_index].SendPing();
}

void ReplicaSet::HandlePingReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder) {
  history_filter_.ForgetVoter(replica_index);
  if (header.status != Status::kOk) return;
  const Result<Membership> membership = decoder.DecodeNext<Membership>();
  if (!membership) return;
  MergeVoterMembership(*membership);
  history_filter_.RecordVoter(replica_index, *membership, membership_);
}

void ReplicaSet::StartLeaseRelease(size_t replica_index, Key key) {
  if (cluster_.handle_recall) lease_releases_.Spawn(ReleaseLease(replica_index, std::move(key)));
}

Task<> ReplicaSet::ReleaseLease(size_t replica_index, Key key) {
  while (true) {
    // The clock is read first, because a preemption after the call must not turn a poll time into a release.
    const TimePoint now = cluster_.scheduler.GetTime();
    const TimePoint time = cluster_.handle_recall(key);
    if (time <= now) break;
    co_await cluster_.scheduler.SleepUntil(time);
  }
  channels_[replica_index].SendOneWay(ReleaseLeasesRequest{{std::move(key)}, cluster_.shown_stamp_clock});
}

// The median ignores one slow replica, which is the case that hedging exists for.
void ReplicaSet::UpdateDelays() {
  const auto sort_delays = [this](auto get_delay) {
    std::array<Duration, kReplicaCount> delays;
    std::ranges::transform(channels_, delays.begin(), get_delay);
    std::ranges::sort(delays);
    return delays;
  };
  const Timing& timing = GetTiming();
  const Duration silence = sort_delays(&Channel::GetAverageSilence)[1];
  silence_hedge_delay_ = std::max(
      timing.hedge_delay, std::min(kHedgeFactor * silence, timing.round_timeout / kUnscaledHedgeDivisor));
  // The socket buffers of a frozen server fill slowly, which looks like the latency of a slow link.
  const std::array latencies = sort_delays(
      [](const Channel& channel) { return channel.GetFailureTime() ? Duration() : channel.GetLatency(); });
  if (latencies[2] <= timing.hedge_delay) {
    median_latency_ = Duration();
    return;
  }
  // Without the third replica, a round waits for the slower of the two others.
  const bool has_failing_replica = std::ranges::any_of(
      channels_, [](const Channel& channel) { return channel.GetFailureTime().has_value(); });
  const Duration latency = latencies[has_failing_replica ? 2 : 1];
  median_latency_ = latency > timing.hedge_delay ? latency : Duration();
  latency_expiry_ =
      cluster_.scheduler.GetTime() + mendfs::ExtendTimeout(timing.round_timeout, median_latency_, timing);
  cluster_.peak_delay.Record(median_latency_);
}

void ReplicaSet::RecordSilence(size_t replica_index) {
  const Duration silence = channels_[replica_index].GetSilence();
  if (silence < kMinLateReplyFactor * GetTiming().hedge_delay) return;
  const auto is_late = [&](const Channel& channel) { return channel.GetSilence() >= silence / 2; };
  const auto has_replied = [&](const Channel& channel) {
    return channel.GetLastReplyTime() > cluster_.scheduler.GetTime() - silence;
  };
  if (std::ranges::count_if(channels_, is_late) >= 2 && std::ranges::none_of(channels_, has_replied))
    cluster_.path_delay.RecordLateReply(set_index_, silence);
}

Duration ReplicaSet::GetMedianLatency() const {
  const bool is_current =
      median_latency_ > Duration() && cluster_.scheduler.GetRecentTime() < latency_expiry_;
  return std::max(is_current ? median_latency_ : Duration(), cluster_.path_delay.Get());
}

Duration ReplicaSet::GetHedgeDelay() const {
  const Duration limit = kMaxSilenceScale * GetTiming().round_timeout / kUnscaledHedgeDivisor;
  return std::max(silence_hedge_delay_, std::min(kHedgeFactor * GetMedianLatency(), limit));
}

Duration ReplicaSet::GetPingTimeout() const {
  std::array<Duration, kReplicaCount> round_trips;
  std::ranges::transform(channels_, round_trips.begin(), [](const Channel& channel) {
    return std::max(channel.GetMinRoundTrip(), channel.GetLastPingDuration());
  });
  std::ranges::sort(round_trips);
  const Duration round_trip = std::max(round_trips[1], cluster_.path_delay.Get());
  return std::min(std::max(GetTiming().hedge_delay, 2 * round_trip), GetHedgeDelay());
}

Duration ReplicaSet::GetQueuedHedgeDelay() const { return kHedgeFactor * GetMedianLatency(); }

Duration ReplicaSet::ExtendTimeout(Duration timeout) const {
  return mendfs::ExtendTimeout(timeout, GetMedianLatency(), GetTiming());
}

Duration ReplicaSet::ScaleSilence(Duration limit) const {
  const Duration path_delay = cluster_.path_delay.Get();
  if (median_latency_ == Duration() && path_delay == Duration()) return limit;
  const Duration unscaled_delay = GetTiming().round_timeout / kUnscaledHedgeDivisor;
  const int64_t scale = (kHedgeFactor * GetMedianLatency() + unscaled_delay - 1ns) / unscaled_delay;
  return std::clamp<int64_t>(scale, 1, kMaxSilenceScale) * limit + kHedgeFactor * path_delay;
}

void ReplicaSet::HandleLateTransfer(size_t replica_index, RequestId id,
                                    std::optional<TransferNumber> transfer) {
  if (const auto call = calls_.find(id); call != calls_.end()) {
    call->second->deliveries_[replica_index].transfer = transfer;
    if (!transfer) call->second->Finish(replica_index, Status::kUnreachable);
  } else if (transfer) {
    GetChannel(replica_index).GetBulkConnection().Detach(*transfer);
  }
}

void ReplicaSet::HandleDisconnect(size_t replica_index, DisconnectType type) {
  if (type == DisconnectType::kControl) history_filter_.ForgetVoter(replica_index);
  for (const auto& [id, call] : std::map(calls_.begin(), calls_.end()))
    call->HandleDisconnect(replica_index, type);
  SearchMembersIfLost();
}

}  // namespace mendfs
