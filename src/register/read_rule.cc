#include "register/read_rule.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

struct Observation {
  size_t poll_index;
  size_t replica_index;
  const ReadReply* reply;
  const RecoveryCounts* recovery_counts;

  const Version& GetVersion() const { return reply->record.version; }
};

using Observations = absl::InlinedVector<Observation, 2 * kReplicaCount>;

void AddObservations(Observations& observations, size_t poll_index, const ReadReplies& replies,
                     const ReplyRecoveryCounts& recovery_counts) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (const auto& reply = replies[index])
      observations.push_back({poll_index, index, &*reply, &recovery_counts[index]});
  }
}

bool FormsQuorum(const Observation& first, const Observation& second) {
  const auto precedes = [](const Observation& earlier, const Observation& later) {
    return PrecedesRecovery(earlier.replica_index, *earlier.recovery_counts, later.replica_index,
                            *later.recovery_counts);
  };
  return first.replica_index != second.replica_index &&
         ((!precedes(first, second) && !precedes(second, first)) ||
          !IsEnabled(SafetyRule::kPollsShareRecovery));
}

// True if `high` is at or above every version chosen before the read began, as `low` completes a quorum.
// "No record" may stand for a tombstone that was dropped after `high` was read, unless it came first.
bool IsUpperBound(const Observation& high, const Observation& low) {
  if (high.GetVersion() < low.GetVersion() || !FormsQuorum(high, low)) return false;
  return low.GetVersion().HasRecord() || !high.GetVersion().HasRecord() || low.poll_index < high.poll_index;
}

bool ProvesChosen(const Observation& witness, const Observation& candidate) {
  if (witness.GetVersion() == candidate.GetVersion()) {
    return witness.reply->is_chosen || FormsQuorum(witness, candidate);
  }
  return witness.GetVersion() > candidate.GetVersion() && candidate.GetVersion().HasRecord() &&
         witness.GetVersion().ballot == candidate.GetVersion().ballot;
}

}  // namespace

const ReadReply* ReadRule::FindResult(const ReadReplies& replies,
                                      const ReplyRecoveryCounts& recovery_counts) const {
  Observations observations;
  for (size_t index = 0; index < earlier_polls_.size(); ++index) {
    AddObservations(observations, index, earlier_polls_[index].replies,
                    earlier_polls_[index].recovery_counts);
  }
  AddObservations(observations, earlier_polls_.size(), replies, recovery_counts);
  for (const Observation& candidate : observations) {
    const auto bounds_candidate = [&](const Observation& other) { return IsUpperBound(candidate, other); };
    const auto proves_chosen = [&](const Observation& other) { return ProvesChosen(other, candidate); };
    if (std::ranges::any_of(observations, bounds_candidate) &&
        (std::ranges::any_of(observations, proves_chosen) || !IsEnabled(SafetyRule::kReadNeedsAgreement))) {
      return candidate.reply;
    }
  }
  return nullptr;
}

Result<Value> DecodeReplyValue(const Key& key, const ReadReply& reply, Clock horizon) {
  if (reply.record.version.HasRecord()) return DecodeValue(key, reply.record.value);
  return Value{.fence = horizon, .horizon = horizon};
}

}  // namespace mendfs
