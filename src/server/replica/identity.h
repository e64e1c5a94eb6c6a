// Who this replica is, whether it may vote, and what it durably remembers of its peers.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/unknown_fields.h"
#include "cluster/logical_clock.h"
#include "cluster/timing.h"
#include "protocol/messages.h"
#include "server/storage/store.h"

namespace mendfs {

// Of the releases from 0.3.0 on. Their later formats have feature levels: see stored_feature_levels.h.
inline constexpr uint32_t kReplicaFormatVersion = 5;

// A spare's durable promise to join if `successor` is chosen. It ends only with a later epoch than `base`.
struct MemberClaim {
  uint32_t member_index = 0;
  Membership base;
  Member successor;
};

// The membership of replica formats 1 and 2, whose epoch was the sum of the generations.
struct MemberGeneration {
  uint32_t generation = 0;
  std::string address;
};
using Generations = std::array<MemberGeneration, kReplicaCount>;

// The row of ReplicaMetadata in Table::kMetadata.
inline constexpr std::string_view kMetadataKey = "replica";

// A new member needs its number in metadata_encoding.cc.
struct ReplicaMetadata {
  uint32_t format_version = kReplicaFormatVersion;
  std::string cluster_id;
  uint32_t set_count = 0;
  uint32_t server_index = 0;
  bool is_learner = true;
  std::optional<MemberId> member_id;       // Empty until the store joins a set. A retired one keeps it.
  std::optional<Generations> generations;  // DecodeMetadata moves them to `membership`.
  Clock ceiling = 0;                       // At or above every ballot that the replica has promised.
  Clock horizon = 0;  // Above the history of every tombstone that the replica has dropped.
  std::array<PeerPosition, kReplicaCount> peer_positions;
  // The id that `server recover` gave to the peer that is rebuilt last. No store has it.
  std::optional<MemberId> recovery_member_id;
  // The log position that headers report. It advances only while the replica votes, so the batches that
  // restarts append cannot hide the loss of a batch.
  LogPosition announced_position = 0;
  uint32_t member_index = 0;
  Membership membership;
  MembershipVote vote;
  std::optional<MemberClaim> claim;
  std::optional<Member> predecessor;  // The member that this one replaced, if that was another server.
  bool has_old_blobs = false;         // From an earlier membership. Some may belong to deleted files.
  uint32_t lagging_peers =
      0;  // A mask of the replica indexes that missed changes while the other peer voted.
  // The next two are set by offline commands. See ProposeOfflineChanges.
  Epoch min_epoch = 0;  // Of an adoption up to replica format 3.
  bool needs_repair_mark = false;
  std::vector<Adoption> adoptions;  // Of all members in this store's history of the set.
  HistoryId own_adoption_id = 0;    // Of the latest adoption of this store, or 0.
  // An earlier value of `membership`, until a peer's adoptions have shown that the current one follows from
  // it.
  std::optional<Membership> verified_membership;
  // The store has not voted beside both peers since replica format 3, so it may be newer than the backups of
  // an adoption by release 0.2.0, which left no record.
  bool may_have_missed_adoption = false;
  RecoveryCounts recovery_counts{};
  UnwitnessedStarts unwitnessed_starts;
  // By replica index: a voter that has retired while this replica was starting. Its log may have lost that
  // change, and writes that only the retired member shares.
  std::array<std::optional<Member>, kReplicaCount> unchecked_predecessors;
  // A peer that this replica has admitted, and whose disk has later proved to be rolled back. It lasts until
  // `repair`.
  std::optional<uint32_t> late_rollback_server_index;
  // From `format server` until the first vote. The disk may replace one of a set that has run before.
  bool is_newly_formatted = false;
  // The members without which an operator has let a replica of this set vote, by MakeSkipId. Each may have
  // the only copy of a confirmed write.
  std::vector<MemberId> skipped_member_ids;
  // With LogState::kSealed: a server outside the set. A start then needs any two of it and the peers.
  std::optional<Member> external_witness;
  UnknownFields unknown_fields;

  // The store belongs to its set, as far as it knows.
  bool IsMember() const { return member_id == membership.members[member_index % kReplicaCount].id; }
  bool IsRetired() const { return member_id && !IsMember(); }
  // The ids of the adoptions that the set has yet to add to its history.
  std::vector<HistoryId> ListPendingHistoryIds() const;
  bool IsOwnAdoptionPending() const;
  // Those of `reported` that have returned the set to a state before one that this store has seen.
  std::vector<Adoption> FindOutdatedAdoptions(const std::vector<Adoption>& reported) const;
};

// Returns metadata without a member id if the store is empty. Fails if it belongs to another server, or needs
// a later release than `program`.
Result<ReplicaMetadata> LoadMetadata(Store& store, const ClusterMap& map, size_t server_index,
                                     const ProgramInfo& program = GetBuildInfo());
void SaveMetadata(Store& store, const ReplicaMetadata& metadata);
// Saves `metadata` if the store has an earlier format, so that earlier releases refuse the store from now on.
void UpgradeFormat(Store& store, const ReplicaMetadata& metadata);

// The first members of a set all have the id 0.
inline MemberId MakeSkipId(MemberId member_id, uint32_t server_index) {
  return member_id ^ (server_index << 16U);
}

// Fails with EIDRM if the server of `member` has moved away from `address`.
Result<> CheckAddress(const Member& member, const std::string& address);

enum class PeerHistory : uint8_t {
  kCurrent,
  kRolledBack,  // The peer's store is older than this replica has seen it.
  kDiverged,    // The peer has copied such stores, or is of another history.
};

class Identity {
 public:
  // `handle_stop` receives ESTALE if the store must be rebuilt, EIDRM if this server has moved to another
  // machine, and kRoleChangeCode if another store has replaced it.
  Identity(Scheduler& scheduler, Store& store, const Timing& timing, ReplicaMetadata metadata,
           std::string address, std::function<void(Error)> handle_stop);

  size_t GetReplicaIndex() const { return metadata_.member_index % kReplicaCount; }
  size_t GetSetIndex() const { return metadata_.member_index / kReplicaCount; }
  std::array<size_t, 2> GetPeerIndexes() const;
  ReplicaState GetState() const {
    return state_ == ReplicaState::kVoting && is_stalled_ ? ReplicaState::kStalled : state_;
  }
  bool IsStalled() const { return is_stalled_; }
  // The replica has been admitted, and its disk completes writes. False while a new epoch awaits the disk, so
  // that no client learns an epoch that a crash could undo.
  bool IsVoting() const {
    return GetState() == ReplicaState::kVoting && store_.GetDurablePosition() >= epoch_position_;
  }
  // False from `server adopt` until the set has its history id, without which an old replica could supersede
  // the writes.
  bool AcceptsClientWrites() const;
  Epoch GetEpoch() const { return metadata_.membership.epoch; }
  const ReplicaMetadata& GetMetadata() const { return metadata_; }
  LogicalClock& GetClock() { return clock_; }
  uint64_t GetBootId() const { return boot_id_; }

  // Raises the ceiling if needed. Returns the log position at which it covers `clock`.
  LogPosition CoverClock(Clock clock);
  void RaiseHorizon(Clock horizon);
  // Ignores `membership` unless it supersedes the stored one. REQUIRES: it is chosen.
  void MergeMembership(const Membership& membership);
  // The reply may be sent once the store's position is durable. REQUIRES: the request is for this epoch.
  ProposeMembershipReply VoteOnMembership(const ProposeMembershipRequest& request);
  void MarkOldBlobsSwept();
  void ClearRepairMarkRequest();
  void ClearLateRollback();
  Waiter WaitForLateRollback() { return late_rollback_detected_.Wait(); }
  bool IsPeerLagging(size_t peer_index) const { return (metadata_.lagging_peers & (1U << peer_index)) != 0; }
  void SetPeerLagging(size_t peer_index, bool is_lagging);
  void IncrementRecoveryCount();
  // REQUIRES: a peer has checked this start.
  void RecordUnwitnessedStart();
  void SetMemberSkipped(const Member& member, bool is_skipped);
  // REQUIRES: the log is complete, and is about to be sealed.
  void SetExternalWitness(std::optional<Member> witness);
  void StartVoting();
  // See MonitorDisk.
  void SetStalled(bool is_stalled) { is_stalled_ = is_stalled; }
  void Stop(Error reason);

  // The sender must wait until the store's current position is durable.
  PeerHeader MakeHeader();
  // The same, for a peer that will rely on the current records, and must detect their loss.
  PeerHeader AnnouncePosition();
  bool IsFromPeer(const PeerHeader& header) const;
  // Learns from a peer's header. Returns false if the peer's disk is older than this replica has seen it, or
  // is of a diverged history.
  bool ObserveHeader(const PeerHeader& header);
  // The same for a header with its sender's `adoptions`.
  PeerHistory ObserveHello(const PeerHeader& header, const std::vector<Adoption>& adoptions);
  // The peer votes in this replica's epoch, and so does this replica.
  bool IsVoterInSameEpoch(const PeerHeader& header) const;
  // Both peers have been seen voting in the current epoch, so no rebuild is copying this replica.
  bool AreAllVoting() const;
  // An operator declared both peers lost, and the second one has not begun its rebuild. Every quorum since
  // has included this replica, so the first one may copy it alone.
  bool IsSoleSurvivor() const {
    return metadata_.recovery_member_id == metadata_.membership.members[GetPeerIndexes()[1]].id;
  }
  // Makes the peer positions durable together with the changes that rely on them.
  void Save();

 private:
  void MergeRecoveryCounts(const RecoveryCounts& counts);
  void MergeUnwitnessedStart(size_t replica_index, const PeerPosition& start);
  // The sender's store lacks a start that this replica knows of.
  bool LacksUnwitnessedStart(const PeerHeader& header) const;

  Store& store_;
  ReplicaMetadata metadata_;
  std::string address_;
  std::function<void(Error)> handle_stop_;
  LogicalClock clock_;
  ReplicaState state_;
  bool is_stopped_ = false;
  bool is_stalled_ = false;
  uint64_t boot_id_;
  LogPosition boot_position_;
  LogPosition epoch_position_ = 0;
  LogPosition ceiling_position_ = 0;
  Clock durable_ceiling_;
  Clock ceiling_lead_;
  std::array<std::optional<Epoch>, kReplicaCount> voting_epochs_;
  Signal late_rollback_detected_;
};

}  // namespace mendfs
