// One request to some or all replicas of a set. Destruction abandons the replies that are still due.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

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
};

class CallBase {
 public:
  CallBase(const CallBase&) = delete;
  CallBase& operator=(const CallBase&) = delete;
  virtual ~CallBase();

  // Returns true as soon as `is_sufficient` holds, and false once no further reply is worth waiting for.
  // Only replies from the epoch in which the call began count as kOk, so that they are comparable.
  Task<bool> Gather(GatherPlan plan, absl::FunctionRef<bool()> is_sufficient);
  // Waits for one replica, in any epoch, while it answers pings (promptly, with `needs_responsive`).
  Task<Status> AskReplica(size_t replica_index, TimePoint deadline, bool needs_responsive);

  // Makes the next Gather ask the replicas again that answered kBusy.
  void ResetBusyReplicas() { std::ranges::replace(statuses_, Status::kBusy, Status::kUnsent); }
  // Hands the request to the replicas that have not been asked, without waiting for them.
  void SendLaterToRemainingReplicas();

  Status GetStatus(size_t replica_index) const { return statuses_[replica_index]; }
  size_t CountStatus(Status status) const { return std::ranges::count(statuses_, status); }

 protected:
  CallBase(ReplicaSet& set, const Request& request);

 private:
  friend class ReplicaSet;

  // Returns false if the reply is malformed.
  virtual bool DecodeReply(size_t replica_index, Decoder& decoder) = 0;

  void Send(size_t replica_index);
  void HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder);
  void Finish(size_t replica_index, Status status);
  // Probes the replicas whose replies are due. Returns true if one of them is responsive.
  bool ProbePendingReplicas();
  // The replies that come from voting replicas, refusals included.
  size_t CountAnswers() const;

  ReplicaSet& set_;
  Scheduler& scheduler_;
  RequestId id_;
  std::optional<Epoch> required_epoch_;
  Fragments request_;
  std::array<Status, kReplicaCount> statuses_{Status::kUnsent, Status::kUnsent, Status::kUnsent};
  Signal replica_finished_;
};

template <typename RequestType>
class Call final : public CallBase {
 public:
  using Reply = typename RequestType::Reply;

  Call(ReplicaSet& set, RequestType request) : CallBase(set, std::move(request)) {}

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
};

// Sends a request to one replica. See CallBase::AskReplica.
template <typename RequestType>
Task<Outcome<typename RequestType::Reply>> CallReplica(ReplicaSet& set, size_t replica_index,
                                                       RequestType request, TimePoint deadline = kNoDeadline,
                                                       bool needs_responsive = false) {
  Call<RequestType> call(set, std::move(request));
  const Status status = co_await call.AskReplica(replica_index, deadline, needs_responsive);
  if (auto& reply = call.replies[replica_index]) co_return std::move(*reply);
  co_return tl::unexpected(status);
}

}  // namespace mendfs
