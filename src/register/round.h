// The Paxos phases that apply the leading submissions of one key, and the FIFO lock that orders contenders.
#pragma once

#include <memory>
#include <optional>

#include "base/task.h"
#include "register/accept_phase.h"
#include "register/fifo_lock.h"
#include "register/proposal.h"
#include "register/read_rule.h"
#include "rpc/cluster_client.h"

namespace mendfs {

class Proposer;

enum class UpdateMode : uint8_t {
  kCombined,  // May share an accept with other updates of the key.
  kAlone,     // The mutator sees exactly the chosen value.
  kReserved,  // Like kCombined, and ahead of the queued updates. See Proposal::ReserveKey.
  // Like kCombined, but fails with kIsContended, unapplied, instead of queueing in the key's FIFO lock.
  kUnlessContended,
};

struct Ownership {
  Ballot ballot;
  Version version;  // Chosen.
  Value value;

  Version GetNextVersion() const { return {ballot, version.ballot == ballot ? version.sequence + 1 : 1}; }
};

struct Submission : AutoUnlinkHook {
  Submission(Scheduler& scheduler, Mutator mutator, UpdateMode mode)
      : mutator(mutator), mode(mode), finished(scheduler) {}

  // Returns EIO instead of `cause` if the change may be applied.
  Result<> MakeFailure(Error cause) const;

  Mutator mutator;
  UpdateMode mode;
  bool is_in_flight = false;  // An accept has carried the change, and its outcome is not known yet.
  bool is_repair = false;
  std::optional<size_t> holder_index;  // See Proposer::Repair.
  TraceId trace_id = kNoTrace;         // A round belongs to the trace of its first submission.
  Result<> result;
  Signal finished;
};

// What a proposer keeps about a key between rounds.
struct ProposerKeyState {
  // Returns true, and discards the ownership and the lock, if they belong to another set.
  bool SelectSet(ReplicaSet& new_set);

  ReplicaSet* set = nullptr;
  IntrusiveList<Submission> queue;
  bool is_busy = false;
  std::unique_ptr<Ownership> ownership;
  // See Proposal::ReserveKey.
  std::weak_ptr<CompletionSignal> reservation;
  std::unique_ptr<FifoLock> retained_lock;
  TimePoint ownership_expiry;
  TimePoint contention_expiry = TimePoint::min();
};

// A key has one round at a time. Each object serves one call of Run or AcquireKey.
class Round {
 public:
  Round(Proposer& proposer, ClusterClient& cluster, const Key& key, ProposerKeyState& state);

  // Takes submissions from the queue, and notifies each when it has its result.
  Task<> Run();
  // Sets the ownership, with a chosen value, unless the round is preempted.
  Task<> AcquireKey();

 private:
  // Continues at the set that the slot map names now. Returns false if that is the same one.
  bool FollowSlotMap();
  // Passes the lock to the next round, which queues again if it is no longer held.
  void RetainLock();
  void FinishSubmissions(const Result<>& result);
  // Returns true if the submissions have their results.
  Task<Result<bool>> RunAttempt();
  Task<Result<>> WaitForQuorum();
  // Returns false if the submissions of other calls need another attempt.
  Task<Result<bool>> ResolveGuard();
  // Returns true after a wait, which lets the clients that an outage has interrupted learn their outcomes.
  Task<bool> YieldToInterruptedAuthors(const Value& value);
  void SetInFlight(bool is_in_flight);
  void TakeSubmissions();
  // Fails the submissions with UpdateMode::kUnlessContended. Returns true if no other one remains.
  bool RefuseContendedSubmissions();
  // May receive the ownership from the previous holder of the lock.
  Task<> LockKey();
  void AdoptTransfer(const BallotTransfer& transfer);
  void UnlockKey();
  // Both fail with ENOENT if no replica has the blobs that a rewrite must carry.
  Task<Result<>> AdoptBase(Ballot ballot, const ReadReplies& promises, bool must_rewrite);
  // Leaves out the promise with the highest version.
  Task<> AdoptLowerBase(Ballot ballot, ReadReplies& promises);
  Task<Result<>> RewriteValue(std::unique_ptr<Ownership> ownership);
  // `is_confirmed`: a round trip that began after the submissions arrived has shown the owned value.
  Task<bool> ProposeChange(std::unique_ptr<Ownership> ownership, bool is_confirmed);
  Task<> RecallLeases();
  // `value` is the decoded value of `request`.
  Task<AcceptOutcome> SendAccept(AcceptRequest request, const Value& value);
  void MarkContended();
  bool IsRepair() const { return !submissions_.empty() && submissions_.front().is_repair; }

  Proposer& proposer_;
  ClusterClient& cluster_;
  const Key& key_;
  ProposerKeyState& state_;
  ReplicaSet* set_;  // Changes only between attempts.
  RequestFlags flags_;
  IntrusiveList<Submission> submissions_;
  // The accept whose outcome is unknown, and its author.
  std::optional<std::pair<Version, OperationId>> attempt_;
  // The value that the attempt was derived from, if the attempt is known never to be chosen.
  std::optional<Value> attempt_base_;
  bool is_prepare_refused_ = false;  // For lack of space.
  bool is_rewrite_refused_ = false;  // No two replicas have space for the blobs of the highest version.
  bool is_directory_removed_ = false;
  bool is_guard_closed_ = false;
  std::optional<SpaceNeed> refused_space_need_;
  Result<> value_check_;  // An error once the replicas have refused an invalid value, which no retry changes.
  bool has_stalled_ = false;   // See CallBase::HasStalled.
  bool is_wrong_set_ = false;  // See CallBase::IsWrongSet.
  bool needs_all_promises_ = false;
  bool has_lost_replica_ = false;  // One has promised a higher ballot than the owned one.
  std::unique_ptr<FifoLock> lock_;
  bool has_waited_ = false;         // For the lock.
  bool is_lock_inherited_ = false;  // From the previous round.
  // Keeps a client whose turns always fail from staying at the front of the lock's queue.
  TimePoint priority_deadline_ = kNoDeadline;
};

}  // namespace mendfs
