// Decides which peers a replica needs before it votes. A log that may lack confirmed batches needs both,
// because either may be the only one that shares the lost writes. A shutdown needs only its witnesses. See
// journal/admission.md.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "server/heal/heal_context.h"
#include "server/heal/membership/external_witness.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

class LogVerifier {
 public:
  LogVerifier(HealContext& context, PeerMonitor& monitor, bool trusts_disk_flushes)
      : context_(context), monitor_(monitor), trusts_disk_flushes_(trusts_disk_flushes) {}

  // Returns once a vote of the replica cannot hide a write that its disk has lost. It has no timeout.
  Task<> VerifyLog();
  // By replica index: the silent peers for which VerifyLog waits.
  ReplicaMask GetAwaitedPeers() const { return awaited_peers_; }
  Outcome<bool> HandleSkipPeer(const SkipPeerRequest& request);
  // For a shutdown: decides whose check the next start needs, and tells the store.
  Task<> NameWitnesses();
  // For a voter: forgets the skip of each peer that has returned, and has passed its records on. Runs until
  // cancelled.
  Task<> ClearSkipsAfterReturns();

 private:
  enum class PeerAnswer : uint8_t {
    kChecked,  // It has its store, and has compared this replica's log with what it remembers.
    kNoStore,  // Or an operator has skipped it.
    kSilent,   // Or it has yet to take over the store of a retired member.
  };

  struct WitnessAnswers {
    size_t checked_count = 0;
    size_t storing_count = 0;  // Of those, the ones that have stored a position of this start.
    bool lacks_store = false;
    ReplicaMask silent_peers;
  };

  Task<PeerStatuses> FetchPeerStatuses();
  Task<> VerifySetIsNew();
  Task<bool> AwaitsHandover(size_t peer_index);
  Task<PeerAnswer> AskPeer(size_t peer_index);
  void SetAwaitedPeers(ReplicaMask peers);
  Task<WitnessAnswers> AskWitnesses(size_t witness_index, size_t required_count);
  // Returns false if they do not suffice, because one has no store.
  Task<bool> WaitForWitnesses(size_t witness_index);
  Task<> ReplaceLostVotes(bool waits_for_silent_peers);
  bool HasRecoveryCount(const PeerHeader& header) const;
  Task<> AnnounceRecoveryCount();
  Task<> AnnounceUnwitnessedStart();
  // Returns once `has_stored` holds for one peer, and for each that answers and has a store.
  Task<> WaitUntilStored(std::function<bool(const PeerHeader&)> has_stored);

  HealContext& context_;
  PeerMonitor& monitor_;
  bool trusts_disk_flushes_;
  ReplicaMask awaited_peers_;
  Signal skip_recorded_{context_.scheduler};
  std::array<std::optional<MemberId>, kReplicaCount> skipped_member_ids_;
};

}  // namespace mendfs
