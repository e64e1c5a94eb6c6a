// Keeps a client on one history of a set. The replicas of another one may have a quorum and any epoch.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "cluster/membership.h"
#include "rpc/envelope.h"

namespace mendfs {

// When a client follows a voter whose membership diverges from the known one.
enum class HistorySwitch : uint8_t {
  kNever,
  kBeforeFirstVote,  // An application must not see the changes of both histories.
  kAfterTimeout,     // Also once only such voters answer. For processes that outlast a restoration.
};

class HistoryFilter {
 public:
  // Takes the reply to a ping, which only a voter answers.
  void RecordVoter(size_t replica_index, const Membership& reported, const Membership& known) {
    voters_[replica_index].reset();
    if (reported.history != known.history)
      voters_[replica_index] = {reported.ComputeHistoryDigest(), reported.DivergesFrom(known)};
  }
  void ForgetVoter(size_t replica_index) { voters_[replica_index].reset(); }

  // No reply counts while the client sees two histories of which neither supersedes the other.
  bool HasDivergedVoter() const {
    return std::ranges::any_of(voters_, [](const auto& voter) { return voter && voter->is_diverged; });
  }
  // A ping has shown that the sender of `header` votes in another history.
  bool IsFromOtherHistory(size_t replica_index, const ReplyHeader& header) const {
    return voters_[replica_index] && voters_[replica_index]->history_digest == header.history_digest;
  }

  // Returns for how long only diverged voters have answered.
  Duration RecordDivergedVote(TimePoint now) {
    divergence_time_ = std::min(divergence_time_, now);
    return now - divergence_time_;
  }
  void RecordKnownVote() { divergence_time_ = kNoDeadline; }

 private:
  struct OtherVoter {
    uint32_t history_digest = 0;
    bool is_diverged = false;  // Otherwise its membership is superseded.
  };

  std::array<std::optional<OtherVoter>, kReplicaCount> voters_;
  TimePoint divergence_time_ = kNoDeadline;
};

}  // namespace mendfs
