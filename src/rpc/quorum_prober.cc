#include "rpc/quorum_prober.h"

#include <algorithm>
#include <utility>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/cluster_client.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

// The interval between probes is this fraction of the time that they have taken, within its limits.
constexpr int kElapsedTimeDivisor = 4;

// An idle client still has the failure of each server that has restarted, until a new connection answers.
bool IsQuorumReconnecting(ReplicaSet& set) {
  const TimePoint min_progress_time = set.GetCluster().scheduler.GetTime() - set.GetTiming().failure_silence;
  size_t count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& channel = set.GetChannel(index);
    // A server that answers and does not vote has EAGAIN. A handshake also advances until it is rejected.
    const int code = channel.GetLastError().code;
    const bool has_refused = code == EAGAIN || code == EACCES || code == kIdentityMismatchCode;
    const bool is_reconnecting =
        channel.IsConnected() && !has_refused && channel.GetProgressTime() > min_progress_time;
    if (is_reconnecting || !channel.GetFailureTime()) ++count;
  }
  return count >= kQuorumSize && !set.HasQuorum();
}

}  // namespace

OutageWait::OutageWait(ReplicaSet& set, Signal& signal, std::optional<Slot> slot)
    : prober_(&set.GetProber()), slot_(slot), signal_(signal) {
  if (prober_->WaitsForOutages()) prober_->waits_.push_back(*this);
}

OutageWait::OutageWait(ClusterClient& cluster, std::string_view key, Signal& signal,
                       const SetBinding& binding)
    : OutageWait(cluster.GetSetOfKey(key, binding), signal, binding.GetRoutedSlot(GetSlot(key))) {}

void OutageWait::FollowSlot() {
  if (!slot_ || !is_linked()) return;
  QuorumProber& prober = prober_->set_.GetCluster().GetSetOfSlot(*slot_).GetProber();
  if (std::exchange(prober_, &prober) == &prober) return;
  unlink();
  prober.waits_.push_back(*this);
  initial_probed_duration_.reset();
}

bool OutageWait::IsInOutage() {
  FollowSlot();
  if (!is_linked() || prober_->IsAvailable(slot_)) {
    initial_probed_duration_.reset();
    return false;
  }
  if (!initial_probed_duration_) initial_probed_duration_ = prober_->GetCurrentProbedDuration();
  prober_->ExtendSeries();
  return true;
}

bool OutageWait::IsConfirmed() { return IsInOutage() && prober_->HasSeriesLasted(); }

Result<> OutageWait::CheckInterrupt() {
  if (!IsConfirmed()) return {};
  CallContext* call = prober_->set_.GetCluster().tracer.calls.FindCurrentCall();
  if (call == nullptr || !call->PollInterrupt()) return {};
  CountBranch("wait for a quorum interrupted");
  return prober_->MakeOutageError(slot_);
}

Result<> OutageWait::CheckRefusal() {
  RETURN_IF_ERROR(CheckInterrupt());
  if (!initial_probed_duration_) return {};
  const ReplicaSet& set = prober_->set_;
  const Duration waited_duration = prober_->probed_duration_ - *initial_probed_duration_;
  if (!prober_->IsOutageConfirmed(waited_duration)) return {};
  const CallTable& calls = set.GetCluster().tracer.calls;
  if (CallContext* call = calls.FindCurrentCall(); call != nullptr && !call->is_refused) {
    const Duration total_duration = std::max(
        waited_duration, std::min(waited_duration + call->queue_duration, prober_->outage_duration_));
    if (total_duration < set.GetTiming().outage_timeout && !calls.is_stopping && !set.IsMisconfigured())
      return {};
    call->is_refused = true;
  }
  return prober_->MakeOutageError(slot_);
}

bool QuorumProber::WaitsForOutages() const { return set_.GetTiming().WaitsForOutages(); }

Duration QuorumProber::GetCurrentProbedDuration() const {
  return probed_duration_ + std::min(scheduler_.GetTime() - interval_start_, running_interval_);
}

bool QuorumProber::HasSeriesLasted() const {
  return scheduler_.GetTime() - series_start_ >= set_.GetTiming().GetRefusalProbeTime();
}

bool QuorumProber::IsOutageConfirmed(Duration waited_duration) const {
  // Each new connection may advance and then close.
  if (waited_duration < set_.GetTiming().operation_timeout && IsQuorumReconnecting(set_)) return false;
  const Duration timeout = set_.GetTiming().quorum_timeout;
  // This bounds the wait for servers that keep reporting that they are starting.
  if (waited_duration >= timeout) return true;
  return (set_.GetQuorumLossTime() <= scheduler_.GetTime() - timeout || set_.IsMisconfigured()) &&
         HasSeriesLasted();
}

void QuorumProber::ExtendSeries() {
  const Timing& timing = set_.GetTiming();
  const TimePoint now = scheduler_.GetTime();
  if (now >= idle_deadline_) series_start_ = now;
  idle_deadline_ = now + timing.GetRefusalGap();
  if (WaitsForOutages()) idle_deadline_ += timing.GetMaxOutageProbeInterval();
  if (probe_task_.IsEmpty()) probe_task_.Spawn(ProbeReplicas());
}

Task<Result<>> QuorumProber::WaitForQuorum(std::optional<Slot> slot) {
  if (IsAvailable(slot)) co_return {};
  const Duration initial_probed_duration = probed_duration_;
  OutageWait wait(set_, interval_ended_, slot);
  while (!IsAvailable(slot) && (!slot || set_.GetCluster().GetSetIndexOfSlot(*slot) == set_.GetIndex())) {
    if (!slot && set_.GetCluster().map.IsSetRemoved(set_.GetIndex()))
      co_return MakeError(EROFS, "replica set {} has been removed", set_.GetIndex());
    ExtendSeries();
    if (WaitsForOutages() ? !wait.CheckRefusal()
                          : IsOutageConfirmed(probed_duration_ - initial_probed_duration)) {
      // A caller that retries at once must not keep the event loop from the replies to the probes.
      CallContext* call = set_.GetCluster().tracer.calls.FindCurrentCall();
      if (call == nullptr || !std::exchange(call->skips_refusal_delay, false))
        co_await scheduler_.Sleep(set_.GetTiming().GetRefusalDelay());
      if (!IsAvailable(slot)) co_return MakeOutageError(slot);
    } else {
      co_await interval_ended_.Wait();
    }
  }
  co_return {};
}

bool QuorumProber::IsAvailable(std::optional<Slot> slot) const {
  if (!set_.HasQuorum()) return false;
  const auto closed = slot ? closed_slots_.find(*slot) : closed_slots_.end();
  return closed == closed_slots_.end() ||
         (!closed->second.is_probing && scheduler_.GetTime() >= closed->second.expiry);
}

tl::unexpected<Error> QuorumProber::MakeOutageError(std::optional<Slot> slot) const {
  if (!slot || !set_.HasQuorum() || IsAvailable(slot)) return set_.MakeNoQuorumError();
  return MakeError(EROFS, "replica set {} cannot finish the move of slot {}; see `mendfs status`",
                   set_.GetIndex(), *slot);
}

void QuorumProber::MarkSlotClosed(Slot slot) {
  CountBranch("closed slot counts as an outage");
  closed_slots_[slot].expiry = scheduler_.GetTime() + set_.GetTiming().round_timeout / 2;
}

bool QuorumProber::ProbeClosedSlots() {
  std::erase_if(closed_slots_, [&](const auto& item) {
    return !item.second.is_probing && scheduler_.GetTime() >= item.second.expiry;
  });
  for (auto& [slot, closed] : closed_slots_) {
    if (!std::exchange(closed.is_probing, true)) slot_probes_.Spawn(ProbeSlot(slot));
  }
  return !closed_slots_.empty();
}

// The replicas park the read, and answer it as soon as the slot opens.
Task<> QuorumProber::ProbeSlot(Slot slot) {
  co_await scheduler_.Yield();
  Call call(set_, ReadRequest{.key = MakeInodeKey(MakeFileId(0, 1, slot))});
  const bool is_open = co_await call.GatherQuorum({.order = set_.OrderVoters()});
  closed_slots_[slot].is_probing = false;
  if (!is_open && call.GetParkedCount() > 0 && !call.IsRedirected()) co_return;
  closed_slots_.erase(slot);
  NotifyWaiters();
}

// Thousands of clients may wait for minutes, so their probes become rare, and spread over the interval.
Duration QuorumProber::ChooseInterval(Duration series_duration) {
  const Timing& timing = set_.GetTiming();
  const Duration min_interval = timing.GetMinProbeInterval();
  if (!WaitsForOutages())
    return std::clamp(series_duration / kElapsedTimeDivisor, min_interval, timing.hedge_delay);
  const Duration limit = std::max(
      min_interval, std::min(outage_duration_ / kElapsedTimeDivisor, timing.GetMaxOutageProbeInterval()));
  return limit - scheduler_.DrawDuration(limit / kElapsedTimeDivisor);
}

Duration QuorumProber::SendProbes(Duration series_duration) {
  const TimePoint now = scheduler_.GetTime();
  // The probes of thousands of sessions would leave their process no time for the handshakes.
  const bool is_reconnecting = IsQuorumReconnecting(set_);
  const Duration interval =
      is_reconnecting ? set_.GetTiming().reconnect_interval : ChooseInterval(series_duration);
  // The remaining replica may know a new address of one of the others.
  const bool pings_healthy_replica =
      !is_reconnecting && (!WaitsForOutages() || now >= next_healthy_ping_time_);
  if (pings_healthy_replica) next_healthy_ping_time_ = now + kElapsedTimeDivisor * interval;
  for (size_t index = 0; index < kReplicaCount; ++index) set_.GetChannel(index).Probe(pings_healthy_replica);
  if (!is_reconnecting) set_.SearchMembersIfLost();
  if (WaitsForOutages()) outage_duration_ += interval;
  return interval;
}

Task<> QuorumProber::ProbeReplicas() {
  Duration series_duration{};
  do {
    const TimePoint start_time = scheduler_.GetTime();
    const bool has_only_closed_slots = set_.HasQuorum() && ProbeClosedSlots();
    const Duration interval =
        has_only_closed_slots ? set_.GetTiming().hedge_delay : SendProbes(series_duration);
    interval_start_ = start_time;
    running_interval_ = interval;
    co_await quorum_returned_.Wait(start_time + interval);
    running_interval_ = {};
    series_duration += interval;
    probed_duration_ += interval;
    if (WaitsForOutages()) set_.GetCluster().tracer.calls.outage_time = scheduler_.GetTime();
    NotifyWaiters();
  } while ((!set_.HasQuorum() || !closed_slots_.empty()) && scheduler_.GetTime() < idle_deadline_);
}

void QuorumProber::EndOutageIfOver() {
  if (!set_.HasQuorum()) return;
  outage_duration_ = {};
  recovery_time_ = scheduler_.GetTime();
  quorum_returned_.NotifyAll();
}

void QuorumProber::NotifyWaiters() {
  interval_ended_.NotifyAll();
  for (const OutageWait& wait : waits_) wait.signal_.NotifyAll();
}

}  // namespace mendfs
