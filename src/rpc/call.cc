#include "rpc/call.h"

#include <algorithm>

namespace mendfs {

CallBase::CallBase(ReplicaSet& set, const Request& request)
    : set_(set),
      scheduler_(set.GetCluster().scheduler),
      id_(++set.last_request_id_),
      required_epoch_(set.GetEpoch()),
      request_(EncodeRequest(id_, request)),
      replica_finished_(scheduler_) {
  set_.calls_.emplace(id_, this);
}

CallBase::~CallBase() { set_.calls_.erase(id_); }

void CallBase::Send(size_t replica_index) {
  statuses_[replica_index] =
      set_.GetChannel(replica_index).Send(request_) ? Status::kPending : Status::kUnreachable;
}

void CallBase::SendLaterToRemainingReplicas() {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] == Status::kUnsent) set_.GetChannel(index).SendLater(request_);
  }
}

void CallBase::HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder) {
  if (statuses_[replica_index] != Status::kPending) return;
  Status status = header.status;
  if (status == Status::kOk && required_epoch_.value_or(header.epoch) != header.epoch)
    status = Status::kWrongEpoch;
  if (status == Status::kOk && !DecodeReply(replica_index, decoder)) status = Status::kMalformed;
  Finish(replica_index, status);
}

void CallBase::Finish(size_t replica_index, Status status) {
  if (statuses_[replica_index] != Status::kPending) return;
  statuses_[replica_index] = status;
  replica_finished_.NotifyAll();
}

bool CallBase::ProbePendingReplicas() {
  bool has_responsive_replica = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (statuses_[index] != Status::kPending) continue;
    set_.GetChannel(index).Probe();
    has_responsive_replica |= set_.GetChannel(index).IsResponsive();
  }
  return has_responsive_replica;
}

size_t CallBase::CountAnswers() const {
  return std::ranges::count_if(statuses_, [](Status status) { return status <= Status::kNoSpace; });
}

Task<bool> CallBase::Gather(GatherPlan plan, absl::FunctionRef<bool()> is_sufficient) {
  const Timing& timing = set_.GetTiming();
  TimePoint now = scheduler_.GetTime();
  const TimePoint deadline = now + timing.round_timeout;
  const Duration hedge_delay = plan.hedge_delay.value_or(set_.GetHedgeDelay());
  TimePoint hedge_time = now + hedge_delay;
  size_t sent_count = 0;
  while (!is_sufficient()) {
    const size_t pending_count = CountStatus(Status::kPending);
    const bool needs_replica =
        pending_count == 0 || pending_count + CountStatus(Status::kOk) < plan.initial_count;
    if (sent_count < plan.total_count && (needs_replica || now >= hedge_time)) {
      const size_t replica_index = plan.order[sent_count++];
      if (statuses_[replica_index] == Status::kUnsent) Send(replica_index);
      hedge_time = now + hedge_delay;
      continue;
    }
    if (pending_count == 0 || now >= deadline) co_return false;
    // Two answers were not sufficient. A retry makes progress without the silent third replica.
    if (CountAnswers() >= kQuorumSize && !ProbePendingReplicas()) co_return false;
    const TimePoint wake_time =
        std::min(now + set_.GetHedgeDelay(), sent_count < plan.total_count ? hedge_time : kNoDeadline);
    if (!co_await replica_finished_.Wait(wake_time)) ProbePendingReplicas();
    now = scheduler_.GetTime();
  }
  co_return true;
}

Task<Status> CallBase::AskReplica(size_t replica_index, TimePoint deadline, bool needs_responsive) {
  const Duration probe_interval =
      needs_responsive ? set_.GetHedgeDelay() : set_.GetTiming().round_timeout / 8;
  required_epoch_.reset();
  Send(replica_index);
  while (statuses_[replica_index] == Status::kPending) {
    if (co_await replica_finished_.Wait(std::min(deadline, scheduler_.GetTime() + probe_interval))) continue;
    const bool is_responsive = ProbePendingReplicas();
    if (scheduler_.GetTime() >= deadline || (needs_responsive && !is_responsive)) {
      Finish(replica_index, Status::kUnreachable);
    }
  }
  co_return statuses_[replica_index];
}

}  // namespace mendfs
