#include "register/accept_phase.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "register/quorum.h"
#include "register/space_refusal.h"

namespace mendfs {
namespace {

// Above this size, batching saves little beside the cost of the bytes.
constexpr size_t kMaxDeferredBlobBytes = size_t{64} << 10U;

GatherPlan MakeAcceptPlan(ReplicaSet& set, const AcceptRequest& request) {
  // The batch of a writer that extends a blob would stop its next write for as long as the encryption takes.
  const auto is_deferrable = [](const BlobBytes& blob) {
    return blob.GetOffset() == 0 && blob.GetSize() <= kMaxDeferredBlobBytes;
  };
  const bool defers_third_copy = request.predecessor && std::ranges::all_of(request.blobs, is_deferrable);
  GatherPlan plan{.order = set.OrderVoters(),
                  .initial_count = defers_third_copy ? kQuorumSize : kReplicaCount,
                  .hedge_delay = set.GetTiming().vote_hedge_delay};
  // A failing replica leaves the outcome unknown, and then a refusal by another one cannot be reverted.
  if (request.predecessor && !request.blobs.empty() && FindFailingReplica(set) == plan.order.back())
    plan.initial_count = plan.total_count = kQuorumSize;
  return plan;
}

void ClassifyFailure(const CallBase& call, AcceptOutcome& outcome) {
  const size_t full_count = call.CountStatus(Status::kNoSpace);
  const size_t absent_count = full_count + call.CountStatus(Status::kUnsent);
  const size_t conflict_count = call.CountStatus(Status::kPreempted) +
                                call.CountStatus(Status::kGuardClosed) +
                                call.CountStatus(Status::kLacksPrefix) + call.GetParkedCount();
  outcome.is_malformed = call.CountStatus(Status::kMalformed) >= kQuorumSize;
  outcome.is_guard_closed = call.CountStatus(Status::kGuardClosed) > 0;
  outcome.lacks_space = full_count > 0 && conflict_count + call.CountStatus(Status::kWrongEpoch) == 0;
  outcome.has_stalled = call.HasStalled() && !outcome.is_preempted;
  outcome.is_wrong_set = call.IsWrongSet();
  if (conflict_count + absent_count == kReplicaCount) {
    outcome.result = AcceptResult::kRefused;
  } else if ((full_count > 0 && absent_count >= kQuorumSize) ||
             !IsEnabled(SafetyRule::kRevertNeedsTwoRefusals)) {
    outcome.result = AcceptResult::kUnchosen;
  }
}

}  // namespace

Task<AcceptOutcome> RunAcceptPhase(ReplicaSet& set, const Key& key, AcceptRequest request,
                                   RequestFlags flags) {
  MENDFS_CHECK(!request.predecessor || *request.predecessor < request.record.version);
  const GatherPlan plan = MakeAcceptPlan(set, request);
  const Ballot ballot = request.record.version.ballot;
  Call call(set, std::move(request), flags);
  const bool is_chosen = co_await GatherAcceptances(call, plan, set.GetCluster(), key, ballot);
  AcceptOutcome outcome{.replies = call.replies,
                        .is_preempted = call.CountStatus(Status::kPreempted) > 0,
                        .lacks_prefix = call.CountStatus(Status::kLacksPrefix) > 0};
  if (is_chosen) {
    call.SendLaterToRemainingReplicas();
    outcome.result = AcceptResult::kChosen;
  } else {
    ClassifyFailure(call, outcome);
  }
  co_return outcome;
}

}  // namespace mendfs
