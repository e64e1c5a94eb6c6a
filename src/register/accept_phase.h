// The second Paxos phase: sends one accept to a set, and classifies the replies.
#pragma once

#include <array>
#include <optional>

#include "base/task.h"
#include "protocol/messages.h"
#include "rpc/replica_set.h"

namespace mendfs {

// By replica index. All are empty if an accept had an unknown outcome, and a later round has found it chosen.
using AcceptReplies = std::array<std::optional<AcceptReply>, kReplicaCount>;

enum class AcceptResult : uint8_t {
  kChosen,
  kRefused,
  kUnknown,
  kUnchosen,  // One replica may have stored the value. For lack of space, no second one ever will.
};

struct AcceptOutcome {
  AcceptResult result = AcceptResult::kUnknown;
  AcceptReplies replies;
  bool is_preempted = false;  // By at least one replica.
  bool lacks_prefix = false;  // The same for Status::kLacksPrefix.
  // The rest is false if the accept is chosen.
  bool is_malformed = false;  // For a quorum.
  bool is_guard_closed = false;
  bool lacks_space = false;   // A replica is full, and no other refusal would end with a new attempt.
  bool has_stalled = false;   // See CallBase::HasStalled.
  bool is_wrong_set = false;  // See CallBase::IsWrongSet.
};

Task<AcceptOutcome> RunAcceptPhase(ReplicaSet& set, const Key& key, AcceptRequest request,
                                   RequestFlags flags = {});

}  // namespace mendfs
