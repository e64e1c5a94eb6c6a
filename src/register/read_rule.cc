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

  const Version& GetVersion() const { return reply->record.version; }
};

using Observations = absl::InlinedVector<Observation, 2 * kReplicaCount>;

void AddObservations(Observations& observations, size_t poll_index, const ReadReplies& replies) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (const auto& reply = replies[index]) observations.push_back({poll_index, index, &*reply});
  }
}

// True if `high` is at or above every version chosen before the read began, as `low` completes a quorum.
// "No record" may stand for a tombstone that was dropped after `high` was read, unless it came first.
bool IsUpperBound(const Observation& high, const Observation& low) {
  if (high.replica_index == low.replica_index || high.GetVersion() < low.GetVersion()) return false;
  return low.GetVersion().HasRecord() || !high.GetVersion().HasRecord() || low.poll_index < high.poll_index;
}

bool ProvesChosen(const Observation& witness, const Observation& candidate) {
  if (witness.GetVersion() == candidate.GetVersion()) {
    return witness.reply->is_chosen || witness.replica_index != candidate.replica_index;
  }
  return witness.GetVersion() > candidate.GetVersion() && candidate.GetVersion().HasRecord() &&
         witness.GetVersion().ballot == candidate.GetVersion().ballot;
}

// A replica that has lost a confirmed write votes again once both peers hold it. Their earlier replies may
// lack it.
bool HasVersionDecreased(const std::vector<ReadReplies>& earlier_polls, const ReadReplies& replies) {
  for (const ReadReplies& earlier : earlier_polls) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (earlier[index] && replies[index] && replies[index]->record.version < earlier[index]->record.version)
        return true;
    }
  }
  return false;
}

}  // namespace

const ReadReply* ReadRule::FindResult(const ReadReplies& replies) const {
  Observations observations;
  const size_t usable_poll_count = HasVersionDecreased(earlier_polls_, replies) ? 0 : earlier_polls_.size();
  for (size_t index = 0; index < usable_poll_count; ++index) {
    AddObservations(observations, index, earlier_polls_[index]);
  }
  AddObservations(observations, earlier_polls_.size(), replies);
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

void ReadRule::FinishPoll(ReadReplies replies) {
  if (HasVersionDecreased(earlier_polls_, replies)) std::ranges::fill(earlier_polls_, ReadReplies());
  earlier_polls_.push_back(std::move(replies));
}

Result<Value> DecodeReplyValue(const Key& key, const ReadReply& reply, Clock horizon) {
  if (reply.record.version.HasRecord()) return DecodeValue(key, reply.record.value);
  return Value{.fence = horizon, .horizon = horizon};
}

}  // namespace mendfs
