// Atomic read-modify-write of registers by Paxos rounds. A key has one accept in flight per proposer, every
// accept carries the whole value, and a value is only ever derived from a chosen one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/expiring_map.h"
#include "base/task.h"
#include "register/fifo_lock.h"
#include "register/proposal.h"
#include "register/read_rule.h"
#include "rpc/cluster_client.h"

namespace mendfs {

enum class UpdateMode : uint8_t {
  kCombined,  // May share an accept with other updates of the key.
  kAlone,     // The mutator sees exactly the chosen value.
};

class Proposer {
 public:
  explicit Proposer(ClusterClient& cluster);

  ProposerId GetId() const { return id_; }
  OperationId MakeOperationId() { return {cluster_.clock.Tick(), id_}; }
  Ballot MakeBallot(const Key& key) {
    return {cluster_.GetSetOfKey(key).GetEpoch(), cluster_.clock.Tick(), id_};
  }

  // Applies `mutator` exactly once and returns its result. Otherwise fails with EROFS (not applied)
  // or EIO (may be applied, now or later).
  Task<Result<>> Update(Key key, Mutator mutator, UpdateMode mode = UpdateMode::kCombined);
  // Writes the current value again, to all replicas.
  Task<Result<>> Repair(Key key);
  // Runs the prepare round of the next update ahead of time, unless the key is owned or contended.
  void StartPrepare(const Key& key);

  bool HasRecentlyUsed(const Key& key) { return keys_.Find(key) != nullptr; }
  // Another proposer has just preempted this one on the key, or made it wait.
  bool IsContended(const Key& key);

  // Owns a new key without a prepare. REQUIRES: every other ballot on the key is above `ballot`.
  void AssumeOwnership(const Key& key, Ballot ballot, Clock horizon = 0);
  // Takes ownership if two of the replies to a read promised `ballot` on a key without a record.
  void AdoptPromises(const Key& key, Ballot ballot, const ReadReplies& replies);

  // Called when a guard refuses an entry. Decides the guard and returns true if the directory is removed.
  std::function<Task<Result<bool>>(Key guard_key)> resolve_guard;
  // Called before each accept is sent. It returns this client's lease, which saves the round of a recall.
  std::function<void(const Key& key)> prepare_accept;

 private:
  enum class AcceptResult : uint8_t { kChosen, kRefused, kUnknown };

  struct Ownership {
    Ballot ballot;
    Version version;  // Chosen.
    Value value;

    Version GetNextVersion() const { return {ballot, version.ballot == ballot ? version.sequence + 1 : 1}; }
  };

  struct Submission : AutoUnlinkHook {
    Submission(Scheduler& scheduler, Mutator mutator, UpdateMode mode)
        : mutator(mutator), mode(mode), finished(scheduler) {}

    Mutator mutator;
    UpdateMode mode;
    bool is_repair = false;
    Result<> result;
    Signal finished;
  };

  struct KeyState {
    IntrusiveList<Submission> queue;
    bool is_busy = false;
    std::unique_ptr<Ownership> ownership;
    TimePoint ownership_expiry;
    TimePoint contention_expiry = TimePoint::min();
  };

  // The attempts to apply the leading submissions of one key.
  struct Round {
    const Key& key;
    KeyState& state;
    ReplicaSet& set;
    IntrusiveList<Submission> submissions;
    // The accept whose outcome is unknown, and its author.
    std::optional<std::pair<Version, OperationId>> attempt;
    bool is_directory_removed = false;
    bool is_guard_closed = false;
    std::optional<SpaceNeed> refused_space_need;
    bool needs_all_promises = false;
    bool has_lost_replica = false;  // One has promised a higher ballot than the owned one.
    std::unique_ptr<FifoLock> lock;
    bool has_waited = false;  // For the lock.
  };

  KeyState& TouchKey(const Key& key);
  Task<Result<>> Submit(const Key& key, Submission& submission);
  Task<> RunRounds(Key key, KeyState& state, bool prepares_first);
  Task<Result<>> RunRound(Round& round);
  // Returns true if the submissions have their results.
  Task<Result<bool>> RunAttempt(Round& round);
  static void TakeSubmissions(Round& round);
  // May receive the ownership from the previous holder of the lock.
  Task<> LockKey(Round& round);
  void AdoptTransfer(Round& round, const BallotTransfer& transfer);
  void UnlockKey(Round& round) const;
  // Sets the ownership, with a chosen value, unless the round is preempted.
  Task<> AcquireKey(Round& round);
  // Both fail with ENOENT if no replica has the blobs that a rewrite must carry.
  Task<Result<>> AdoptBase(Round& round, Ballot ballot, const ReadReplies& promises, bool must_rewrite);
  Task<Result<>> RewriteValue(Round& round, std::unique_ptr<Ownership> ownership);
  // `is_confirmed`: a round trip that began after the submissions arrived has shown the owned value.
  Task<bool> ProposeChange(Round& round, std::unique_ptr<Ownership> ownership, bool is_confirmed);
  Task<AcceptResult> SendAccept(Round& round, AcceptRequest request);
  void AddAuthor(Value& value, OperationId author) const;
  void MarkContended(KeyState& state) const;

  ClusterClient& cluster_;
  ProposerId id_;
  ExpiringMap<KeyState> keys_;
  TaskScope rounds_;
};

}  // namespace mendfs
