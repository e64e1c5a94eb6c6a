// Exchanges headers with both peers. That spreads epochs, and detects a disk that was rolled back.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "server/heal/heal_context.h"
#include "server/heal/membership/diverged_replicas.h"

namespace mendfs {

class PeerMonitor {
 public:
  explicit PeerMonitor(HealContext& context)
      : context_(context),
        saved_positions_(context.replica.identity.GetMetadata().peer_positions),
        header_received_(context.scheduler),
        wake_(context.scheduler) {}

  Task<> Run(size_t peer_index);
  Task<Outcome<HelloReply>> HandleHello(const HelloRequest& request);

  // The peer's latest reply. Empty while it is unreachable.
  const std::optional<PeerHeader>& GetHeader(size_t peer_index) const { return headers_[peer_index]; }
  bool IsVoting(size_t peer_index) const {
    return headers_[peer_index] && headers_[peer_index]->state == ReplicaState::kVoting;
  }
  // When the peer last replied as a voter.
  std::optional<TimePoint> GetVotingTime(size_t peer_index) const { return voting_times_[peer_index]; }
  // From the peer's latest reply. See HelloReply.
  const PeerPosition& GetKnownPosition(size_t peer_index) const { return known_positions_[peer_index]; }
  // Returns once a peer that is no learner has stored that this learner may vote. A successor can therefore
  // prove that it never has. See RecordLastVoter.
  Task<> AnnounceCompleteCopy();
  const DivergedReplicas& GetDivergedReplicas() const { return diverged_replicas_; }
  Waiter WaitForHeader(TimePoint deadline = kNoDeadline) { return header_received_.Wait(deadline); }
  void SendHellos() { wake_.NotifyAll(); }
  // Waits until `is_ready` holds for the latest replies of at least `peer_count` peers.
  Task<> WaitForPeers(size_t peer_count, absl::FunctionRef<bool(const PeerHeader&)> is_ready);

 private:
  HealContext& context_;
  DivergedReplicas diverged_replicas_{context_.replica};
  std::array<std::optional<PeerHeader>, kReplicaCount> headers_;
  std::array<PeerPosition, kReplicaCount> known_positions_;
  std::array<PeerPosition, kReplicaCount> saved_positions_;  // HandleHello saves each new member and boot.
  std::array<std::optional<TimePoint>, kReplicaCount> voting_times_;
  bool has_received_header_ = false;
  bool has_announced_ = false;
  bool is_copy_complete_ = false;
  Signal header_received_;
  Signal wake_;
};

}  // namespace mendfs
