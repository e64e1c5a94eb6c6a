// One request to some or all replicas of a set. Destruction cancels it where a reply is still due.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <span>

#include "base/scheduler.h"
#include "base/task.h"
#include "protocol/reply_rules.h"
#include "rpc/cluster_client.h"
#include "rpc/replica_set.h"

namespace mendfs {

struct GatherPlan {
  ReplicaOrder order{0, 1, 2};
  size_t initial_count = kQuorumSize;   // The leading replicas of `order` that are asked at once.
  size_t total_count = kReplicaCount;   // The others up to this count follow a failure or the hedge delay.
  std::optional<Duration> hedge_delay;  // Overrides ReplicaSet::GetHedgeDelay.
  // The request reads file bytes. A hedge must be likely to win, and a replica that votes may take up to
  // Timing::operation_timeout, because a retry would only queue behind the same disk again. Blobs are
  // immutable, so a reply counts in any epoch, and from a learner.
  bool reads_blobs = false;
  // If a quorum of replies is not sufficient, the third one is awaited only for twice the time that those
  // took, and at least for the hedge delay of the set.
  bool limits_wait_for_third = false;
};

class CallBase {
 public:
  CallBase(const CallBase&) = delete;
  CallBase& operator=(const CallBase&) = delete;
  virtual ~CallBase();

  // Returns true as soon as `is_sufficient` holds, and false once no further reply is worth waiting for.
  // The timeout restarts whenever the transfer of the request or of its reply makes progress.
  // Only replies from the epoch in which the call began count as kOk, so that they are comparable. One
  // that PrecedesRecovery of another becomes kWrongEpoch, also after it has counted.
  Task<bool> Gather(GatherPlan plan, absl::FunctionRef<bool()> is_sufficient);
  // Waits for one replica, in any epoch, while it answers pings (promptly, with `needs_responsive`).
  // An overload, or a transfer that makes progress, defers `deadline`.
  Task<Status> AskReplica(size_t replica_index, TimePoint deadline, bool needs_responsive);

  // Makes the next Gather ask the replicas again that answered kBusy.
  void ResetBusyReplicas() { std::ranges::replace(statuses_, Status::kBusy, Status::kUnsent); }
  // Lets the request reach the replicas that have not answered, without waiting for them.
  void SendLaterToRemainingReplicas();
  // Sends `request` over the control connection to each replica whose reply is due on its bulk connection.
  void SendBesideTransfers(const Request& request);

  Status GetStatus(size_t replica_index) const { return statuses_[replica_index]; }
  size_t CountStatus(Status status) const { return std::ranges::count(statuses_, status); }
  const ReplyRecoveryCounts& GetRecoveryCounts() const { return recovery_counts_; }
  // A replica became kUnreachable because large transfers stall on the path to it.
  bool HasStalled() const { return has_stalled_; }
  // The replicas that have answered kBusy because a move keeps a slot of the request closed.
  size_t GetParkedCount() const { return parked_count_; }
  // A replica has refused a slot that the slot map now assigns to another set. That ends a Gather at once.
  bool IsRedirected() const { return is_redirected_; }
  // The same, or so many replicas have refused a slot that no quorum remains.
  bool IsWrongSet() const {
    return is_redirected_ || CountStatus(Status::kWrongSet) > kReplicaCount - kQuorumSize;
  }

 protected:
  CallBase(ReplicaSet& set, const Request& request, RequestFlags flags);

 private:
  friend class ReplicaSet;

  struct Delivery {
    std::optional<TransferNumber> transfer;  // Empty on the control connection.
    TimePoint progress_time = TimePoint::min();
  };

  // Returns false if the reply is malformed.
  virtual bool DecodeReply(size_t replica_index, Decoder& decoder) = 0;
  virtual void DiscardReply(size_t replica_index) = 0;

  void Send(size_t replica_index);
  void HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder);
  // Returns false if the new reply of `replica_index` must not count. Discards the replies that it outdates.
  bool CheckRecoveryCounts(size_t replica_index);
  void Finish(size_t replica_index, Status status);
  void HandleDisconnect(size_t replica_index, DisconnectType type);
  // Moves a replica to the front of `candidates` that is likely to answer before the pending ones, if any.
  bool ChooseHedge(std::span<size_t> candidates, Duration elapsed, Duration hedge_delay);
  Duration GetPendingTimeout(size_t replica_index, Duration timeout) const;
  // A request that was sent `elapsed` ago is no later than the others that the set currently serves.
  bool IsQueuedAtResponsiveReplicas(Duration elapsed) const;
  bool HasResponsivePendingReplica() const;
  bool HasTimedOut(const GatherPlan& plan, TimePoint start_time) const;
  // Probes the replicas whose replies are due. Returns true if one of them is responsive.
  bool ProbePendingReplicas();
  // The voting replicas that have replied, also with a refusal, or that a retry would reach.
  size_t CountAvailableReplicas(bool counts_unsent) const;

  ReplicaSet& set_;
  Scheduler& scheduler_;
  std::optional<Epoch> required_epoch_;
  RequestFlags flags_;
  OutgoingRequest request_;
  std::string_view request_name_;
  std::array<Delivery, kReplicaCount> deliveries_;
  ReplyRecoveryCounts recovery_counts_{};
  bool is_gathering_ = false;  // Otherwise the caller may have references to the replies.
  bool has_stalled_ = false;
  bool is_redirected_ = false;
  uint8_t parked_count_ = 0;
  Slot parked_slot_ = 0;
  std::array<Status, kReplicaCount> statuses_{Status::kUnsent, Status::kUnsent, Status::kUnsent};
  Signal replica_finished_;
};

template <typename RequestType>
class Call final : public CallBase {
 public:
  using Reply = typename RequestType::Reply;

  Call(ReplicaSet& set, RequestType request, RequestFlags flags = {})
      : CallBase(set, std::move(request), flags) {}

  Task<bool> GatherQuorum(GatherPlan plan) {
    co_return co_await Gather(plan, [this] { return CountStatus(Status::kOk) >= kQuorumSize; });
  }

  std::array<std::optional<Reply>, kReplicaCount> replies;  // Set where the status is kOk.

 private:
  bool DecodeReply(size_t replica_index, Decoder& decoder) override {
    Result<Reply> reply = decoder.DecodeNext<Reply>();
    if (!reply || !IsWellFormedReply(std::type_identity<RequestType>(), *reply)) return false;
    replies[replica_index] = std::move(*reply);
    return true;
  }
  void DiscardReply(size_t replica_index) override { replies[replica_index].reset(); }
};

// Sends a request to one replica. See CallBase::AskReplica.
template <typename RequestType>
Task<Outcome<typename RequestType::Reply>> CallReplica(ReplicaSet& set, size_t replica_index,
                                                       RequestType request, TimePoint deadline = kNoDeadline,
                                                       bool needs_responsive = false,
                                                       RequestFlags flags = {}) {
  Call<RequestType> call(set, std::move(request), flags);
  const Status status = co_await call.AskReplica(replica_index, deadline, needs_responsive);
  if (auto& reply = call.replies[replica_index]) co_return std::move(*reply);
  co_return tl::unexpected(status);
}

}  // namespace mendfs
