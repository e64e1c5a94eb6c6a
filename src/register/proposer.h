// Atomic read-modify-write of registers by Paxos rounds. A key has one accept in flight per proposer, every
// accept carries the whole value, and a value is only ever derived from a chosen one.
#pragma once

#include <functional>

#include "base/expiring_map.h"
#include "base/task.h"
#include "register/proposal.h"
#include "register/read_rule.h"
#include "register/round.h"
#include "register/write_leases.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class Proposer {
 public:
  explicit Proposer(ClusterClient& cluster, SetBinding binding = {});

  const SetBinding& GetBinding() const { return binding_; }
  ReplicaSet& GetSet(const Key& key) { return cluster_.GetSetOfKey(key, binding_); }
  ProposerId GetId() const { return id_; }
  OperationId MakeOperationId() { return {cluster_.clock.Tick(), id_}; }
  Ballot MakeBallot(const Key& key) { return {GetSet(key).GetEpoch(), cluster_.clock.Tick(), id_}; }

  // Applies `mutator` exactly once and returns its result. Otherwise fails with EROFS (not applied)
  // or EIO (may be applied, now or later). A proposer that is bound to a set may also fail with kIsRedirected
  // (not applied).
  Task<Result<>> Update(Key key, Mutator mutator, UpdateMode mode = UpdateMode::kCombined);
  // Writes the current value again, to all replicas. It continues from the version of the replica
  // `holder_index`, if that is the highest, also if the two others agree: one of them may have lost it.
  Task<Result<>> Repair(Key key, std::optional<size_t> holder_index = std::nullopt);
  // Runs the prepare round of the next update ahead of time, unless the key is owned or contended.
  void StartPrepare(const Key& key);

  bool HasRecentlyUsed(const Key& key) { return keys_.Find(key) != nullptr; }
  // Another proposer has just preempted this one on the key, or made it wait.
  bool IsContended(const Key& key);
  // Makes the next update queue in the key's FIFO lock before it prepares.
  void MarkContended(const Key& key);

  // Owns a new key without a prepare. Safe because `ballot` is this proposer's, and either two replicas have
  // promised it, or it predates every other client's knowledge of `key`. The ownership ends if the slot
  // moves. REQUIRES: the slot map has assigned the key to the same set since MakeBallot.
  void AssumeOwnership(const Key& key, Ballot ballot, Clock horizon = 0);
  // Takes ownership if two of the replies to a read promised `ballot` on a key without a record.
  void AdoptPromises(const Key& key, Ballot ballot, const ReadReplies& replies);

  OpenBlobs& GetOpenBlobs() { return open_blobs_; }
  void ReportAccept(const Key& key, const Value& value, const AcceptReplies& replies) {
    write_leases.FinishAccept(key, value, replies);
    if (handle_entry_accept && GetKind(key) == KeyKind::kEntry) handle_entry_accept(key, value, replies);
  }

  WriteLeases write_leases;
  // Called when a guard refuses an entry. Decides the guard and returns true if the directory is removed.
  std::function<Task<Result<bool>>(Key guard_key)> resolve_guard;
  // Called before each accept is sent. It returns this client's lease, which saves the round of a recall.
  std::function<void(const Key& key)> prepare_accept;
  // Called when an accept of an entry has been chosen, before its update returns.
  std::function<void(const Key& key, const Value& value, const AcceptReplies& replies)> handle_entry_accept;

 private:
  Duration GetOwnershipLifetime() const {
    return cluster_.peak_delay.ExtendTimeout(cluster_.timing.ownership_lifetime);
  }
  ProposerKeyState& TouchKey(const Key& key);
  Task<Result<>> Submit(const Key& key, Submission& submission);
  Task<> RunRounds(Key key, ProposerKeyState& state, bool prepares_first);

  ClusterClient& cluster_;
  SetBinding binding_;
  ProposerId id_;
  ExpiringMap<ProposerKeyState> keys_;
  OpenBlobs open_blobs_{cluster_.scheduler};
  TaskScope rounds_;
};

}  // namespace mendfs
