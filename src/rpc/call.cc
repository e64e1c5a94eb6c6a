#include "rpc/call.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/type_index/ctti_type_index.hpp>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// A hedge needs the request to have taken this many times the latency of the other replica.
constexpr int kMinHedgeLatencyFactor = 3;

// Returns "Accept" for an AcceptRequest.
template <typename RequestType>
std::string_view GetRequestName(const RequestType& /*request*/) {
  // Has the form "mendfs::AcceptRequest]".
  constexpr std::string_view kTypeName = boost::typeindex::ctti_type_index::type_id<RequestType>().raw_name();
  constexpr std::string_view kSuffix = kTypeName.substr(kTypeName.rfind(':') + 1);
  constexpr std::string_view kName = kSuffix.substr(0, std::min(kSuffix.rfind("Request"), kSuffix.find(']')));
  return kName;
}

}  // namespace

CallBase::CallBase(ReplicaSet& set, const Request& request, RequestFlags flags)
    : set_(set),
      scheduler_(set.GetCluster().scheduler),
      required_epoch_(set.GetEpoch()),
      flags_(set.GetCluster().ChooseFlags(flags)),
      request_(++set.last_request_id_, request, set.GetCluster().network.feature_levels.Get(), flags_),
      request_name_(std::visit([](const auto& body) { return GetRequestName(body); }, request)),
      replica_finished_(scheduler_) {
  set_.calls_.emplace(request_.id, this);
}

CallBase::~CallBase() {
  set_.calls_.erase(request_.id);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::optional<TransferNumber> transfer = deliveries_[index].transfer;
    if (transfer) set_.GetChannel(index).GetBulkConnection().Cancel(*transfer);
  }
}

void CallBase::Send(size_t replica_index) {
  const SendResult result = set_.GetChannel(replica_index).Send(request_);
  statuses_[replica_index] = result.is_accepted ? Status::kPending : Status::kUnreachable;
  deliveries_[replica_index] = {result.transfer};
}

void CallBase::SendLaterToRemainingReplicas() {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    Channel& channel = set_.GetChannel(index);
    if (statuses_[index] == Status::kUnsent) channel.SendLater(request_);
    if (const auto transfer = std::exchange(deliveries_[index].transfer, std::nullopt))
      channel.GetBulkConnection().Detach(*transfer);
  }
}

void CallBase::SendBesideTransfers(const Request& request) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (deliveries_[index].transfer) set_.GetChannel(index).SendOneWay(request, flags_);
  }
}

void CallBase::HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder) {
  deliveries_[replica_index].transfer.reset();
  if (statuses_[replica_index] != Status::kPending) return;
  recovery_counts_[replica_index] = header.recovery_counts;
  Status status = header.status;
  // An import goes to a set that the map does not name, and a lagging replica of that set may refuse it.
  if (const std::optional<SlotLocation>& redirect = header.extension.redirect;
      status == Status::kWrongSet && redirect && flags_.IsEmpty())
    is_redirected_ |= set_.GetCluster().GetSetIndexOfSlot(redirect->slot) != set_.GetIndex();
  if (status == Status::kBusy && header.extension.redirect) {
    ++parked_count_;
    parked_slot_ = header.extension.redirect->slot;
  }
  if (status == Status::kOk && required_epoch_.value_or(header.epoch) != header.epoch &&
      IsEnabled(SafetyRule::kVotesShareEpoch))
    status = Status::kWrongEpoch;
  if (status == Status::kOk && required_epoch_ && !CheckRecoveryCounts(replica_index))
    status = Status::kWrongEpoch;
  if (status == Status::kOk && !DecodeReply(replica_index, decoder)) status = Status::kMalformed;
  Finish(replica_index, status);
}

bool CallBase::CheckRecoveryCounts(size_t replica_index) {
  const RecoveryCounts& counts = recovery_counts_[replica_index];
  for (size_t index = 0; index < kReplicaCount && IsEnabled(SafetyRule::kVotesShareRecovery); ++index) {
    if (statuses_[index] != Status::kOk) continue;
    if (PrecedesRecovery(replica_index, counts, index, recovery_counts_[index])) return false;
    // NOLINTNEXTLINE(readability-suspicious-call-argument): this checks the opposite order.
    if (!PrecedesRecovery(index, recovery_counts_[index], replica_index, counts)) continue;
    if (!is_gathering_) return false;
    CountBranch("reply from before a recovery discarded");
    statuses_[index] = Status::kWrongEpoch;
    DiscardReply(index);
  }
  return true;
}

void CallBase::Finish(size_t replica_index, Status status) {
  if (statuses_[replica_index] != Status::kPending) return;
  statuses_[replica_index] = status;
  replica_finished_.NotifyAll();
}

void CallBase::HandleDisconnect(size_t replica_index, DisconnectType type) {
  std::optional<TransferNumber>& transfer = deliveries_[replica_index].transfer;
  if (transfer.has_value() == (type == DisconnectType::kControl)) return;
  transfer.reset();
  // A read of blobs is idempotent, and the other replicas may be behind the same path.
  if (type == DisconnectType::kStalledLargePackets && request_.traffic_class.is_cancellable &&
      statuses_[replica_index] == Status::kPending) {
    CountBranch("stalled read repeated with small packets");
    Send(replica_index);
    replica_finished_.NotifyAll();
    return;
  }
  has_stalled_ |= type >= DisconnectType::kStalledLargePackets;
  Finish(replica_index, Status::kUnreachable);
}

bool CallBase::ProbePendingReplicas() {
  const TimePoint min_progress_time = scheduler_.GetTime() - set_.GetUnresponsiveSilence();
  bool has_responsive_replica = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] != Status::kPending) continue;
    Channel& channel = set_.GetChannel(index);
    BulkConnection& bulk = channel.GetBulkConnection();
    Delivery& delivery = deliveries_[index];
    channel.Probe();
    if (!delivery.transfer) {
      delivery.progress_time = channel.GetProgressTime();
    } else if (bulk.IsInTransit(*delivery.transfer)) {
      delivery.progress_time = bulk.GetProgressTime();
    }
    has_responsive_replica |= channel.IsResponsive() || delivery.progress_time > min_progress_time;
  }
  return has_responsive_replica;
}

size_t CallBase::CountAvailableReplicas(bool counts_unsent) const {
  size_t count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Status status = statuses_[index];
    const bool was_missed = status == Status::kUnreachable || (counts_unsent && status == Status::kUnsent);
    const bool has_replied = IsVoterStatus(status) && status != Status::kBusy;
    if (has_replied || (was_missed && set_.GetChannel(index).IsResponsive())) ++count;
  }
  return count;
}

// On a congested link all replicas are slow or silent, and a hedge only adds to the load.
bool CallBase::ChooseHedge(std::span<size_t> candidates, Duration elapsed, Duration hedge_delay) {
  const TimePoint min_time = scheduler_.GetTime() - hedge_delay;
  bool has_transfer = false;
  bool is_active = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& channel = set_.GetChannel(index);
    if (!deliveries_[index].transfer || channel.GetFailureTime()) continue;
    has_transfer = true;
    // A long queue that advances is no evidence that another replica is faster.
    elapsed = std::min(elapsed, channel.GetBulkConnection().GetReplyGap());
    is_active |= channel.IsResponsive() || deliveries_[index].progress_time > min_time;
  }
  if (!has_transfer) return true;
  const auto faster = std::ranges::find_if(candidates, [&](size_t index) {
    Channel& channel = set_.GetChannel(index);
    const BulkConnection& bulk = channel.GetBulkConnection();
    const Duration latency = bulk.EstimateLatency(request_.traffic_class.cost_bytes);
    // The latency does not yet show the hedges that other calls have just sent.
    const bool is_bulk_full = bulk.GetPendingBytes() >= bulk.GetWindowBytes() / 2;
    if (is_active && (is_bulk_full || elapsed < kMinHedgeLatencyFactor * latency)) return false;
    if (channel.GetLastReplyTime() > min_time) return channel.IsResponsive();
    channel.Probe(/*pings_healthy_replica=*/true);
    return false;
  });
  if (faster == candidates.end()) return false;
  CountBranch("bulk read hedged");
  std::swap(*faster, candidates.front());
  return true;
}

// A request on a working connection is never lost, so a repetition would only queue behind it.
Duration CallBase::GetPendingTimeout(size_t replica_index, Duration timeout) const {
  const Channel& channel = set_.GetChannel(replica_index);
  if (channel.GetFailureTime()) return timeout;
  return ExtendTimeout(timeout, channel.GetLatency(), set_.GetTiming());
}

bool CallBase::HasResponsivePendingReplica() const {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] == Status::kPending && set_.GetChannel(index).IsResponsive()) return true;
  }
  return false;
}

bool CallBase::IsQueuedAtResponsiveReplicas(Duration elapsed) const {
  if (elapsed >= set_.GetQueuedHedgeDelay()) return false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] == Status::kPending && !set_.GetChannel(index).IsResponsive()) return false;
  }
  return true;
}

bool CallBase::HasTimedOut(const GatherPlan& plan, TimePoint start_time) const {
  const Timing& timing = set_.GetTiming();
  // The slow transfer of an accept to the remaining replica must not delay the refusal.
  if (request_.traffic_class.order_key &&
      set_.GetQuorumLossTime() <= scheduler_.GetTime() - timing.quorum_timeout)
    return true;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] != Status::kPending) continue;
    const Channel& channel = set_.GetChannel(index);
    const std::optional<TransferNumber> transfer = deliveries_[index].transfer;
    if (transfer && channel.IsCongested() && channel.GetBulkConnection().IsInTransit(*transfer) &&
        channel.GetFailureTime().value_or(kNoDeadline) > scheduler_.GetTime() - timing.quorum_timeout)
      return false;
    const bool waits_for_disk = plan.reads_blobs && !channel.GetFailureTime();
    const Duration timeout = waits_for_disk ? std::max(timing.operation_timeout, GetPendingTimeout(index, {}))
                                            : GetPendingTimeout(index, timing.round_timeout);
    const TimePoint progress_time = std::max(start_time, deliveries_[index].progress_time);
    if (scheduler_.GetTime() < progress_time + timeout) return false;
  }
  return true;
}

Task<bool> CallBase::Gather(GatherPlan plan, absl::FunctionRef<bool()> is_sufficient) {
  const TraceSpan span(set_.GetCluster().tracer, request_name_, set_.set_index_);
  const TimePoint start_time = scheduler_.GetTime();
  const Duration initial_turn_overrun = scheduler_.GetTurnOverrun(start_time);
  const Duration hedge_delay = plan.hedge_delay.value_or(set_.GetHedgeDelay());
  TimePoint now = start_time;
  TimePoint send_time = now;
  TimePoint third_deadline = kNoDeadline;
  size_t sent_count = 0;
  if (plan.reads_blobs) required_epoch_.reset();
  is_gathering_ = true;
  const absl::Cleanup finish_gathering = [this] {
    is_gathering_ = false;
    if (parked_count_ > 0 && CountStatus(Status::kOk) < kQuorumSize)
      set_.GetProber().MarkSlotClosed(parked_slot_);
  };
  while (!is_sufficient()) {
    if (is_redirected_) co_return false;
    const size_t pending_count = CountStatus(Status::kPending);
    const bool needs_replica =
        pending_count == 0 || pending_count + CountStatus(Status::kOk) < plan.initial_count;
    const auto unsent = std::span(plan.order).subspan(sent_count, plan.total_count - sent_count);
    // The hedge delay of an overloaded set is for replicas whose replies wait in a queue.
    const bool is_hedge_due = now >= send_time + hedge_delay ||
                              (!plan.reads_blobs && !unsent.empty() && !HasResponsivePendingReplica() &&
                               set_.GetChannel(unsent.front()).IsResponsive());
    if (!unsent.empty() &&
        (needs_replica ||
         (is_hedge_due &&
          (plan.reads_blobs ? ChooseHedge(unsent, now - send_time, hedge_delay)
                            : plan.hedge_delay || !IsQueuedAtResponsiveReplicas(now - send_time))))) {
      const size_t replica_index = plan.order[sent_count++];
      if (statuses_[replica_index] == Status::kUnsent) Send(replica_index);
      send_time = now;
      continue;
    }
    if (pending_count == 0 || now >= third_deadline) co_return false;
    // Two voters soon share an epoch again. The third may be the new member, whose handshake advances slowly.
    if (const size_t count = CountStatus(Status::kWrongEpoch);
        count > 0 && count + CountStatus(Status::kOk) >= kQuorumSize && !HasResponsivePendingReplica())
      co_return false;
    if (plan.limits_wait_for_third && CountStatus(Status::kOk) >= kQuorumSize &&
        third_deadline == kNoDeadline)
      third_deadline = now + std::max(2 * (now - start_time), set_.GetHedgeDelay());
    if (now >= start_time + set_.GetTiming().round_timeout &&
        HasTimedOut(plan, start_time + (scheduler_.GetTurnOverrun(now) - initial_turn_overrun)))
      co_return false;
    // A retry makes progress with the two other replicas, without the silent one.
    const bool counts_unsent = unsent.empty() && !plan.reads_blobs;
    if (CountAvailableReplicas(counts_unsent) >= kQuorumSize && !ProbePendingReplicas()) co_return false;
    const TimePoint hedge_time = unsent.empty() || is_hedge_due ? kNoDeadline : send_time + hedge_delay;
    if (!co_await replica_finished_.Wait(
            std::min({now + set_.GetHedgeDelay(), hedge_time, third_deadline}))) {
      ProbePendingReplicas();
      set_.ProbeUnresponsiveReplicas();
    }
    now = scheduler_.GetTime();
  }
  co_return true;
}

Task<Status> CallBase::AskReplica(size_t replica_index, TimePoint deadline, bool needs_responsive) {
  const TraceSpan span(set_.GetCluster().tracer, request_name_, set_.set_index_);
  const Duration probe_interval =
      needs_responsive ? set_.GetHedgeDelay() : set_.ScaleSilence(set_.GetTiming().reconnect_interval);
  required_epoch_.reset();
  Send(replica_index);
  Channel& channel = set_.GetChannel(replica_index);
  const TimePoint start_time = scheduler_.GetTime();
  while (statuses_[replica_index] == Status::kPending) {
    // A long poll costs one ping each time that its wait has doubled, up to a limit.
    const TimePoint now = scheduler_.GetTime();
    const bool is_idle = request_.traffic_class.is_long_poll && channel.GetSilence() == Duration::zero();
    const Duration interval =
        is_idle ? std::max(probe_interval, std::min(now - start_time, set_.GetTiming().quorum_timeout))
                : probe_interval;
    const Duration extension = GetPendingTimeout(replica_index, {});
    // Only a busy set has a long hedge delay. In a heavy overload, the pings would cost more than they save.
    const Duration latency = set_.GetMedianLatency();
    const bool checks_liveness =
        needs_responsive && !is_idle && latency > Duration() && latency < set_.GetTiming().lock_duration;
    const TimePoint check_time = now + (checks_liveness ? set_.GetPingTimeout() : interval);
    if (co_await replica_finished_.Wait(std::min(deadline, check_time - extension) + extension)) continue;
    if (checks_liveness) set_.CheckLiveness(replica_index);
    const bool is_responsive = ProbePendingReplicas();
    deadline =
        std::max(deadline, deliveries_[replica_index].progress_time + set_.GetTiming().failure_silence);
    if (scheduler_.GetTime() - GetPendingTimeout(replica_index, {}) >= deadline ||
        (needs_responsive && !is_responsive))
      Finish(replica_index, Status::kUnreachable);
    if (is_idle && statuses_[replica_index] == Status::kPending) {
      channel.SendPing();
      co_await replica_finished_.Wait(std::min(deadline, scheduler_.GetTime() + probe_interval));
    }
  }
  co_return statuses_[replica_index];
}

}  // namespace mendfs
