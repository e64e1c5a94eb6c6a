#include "server/replica/identity.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/replica/metadata_encoding.h"
#include "server/replica/stored_feature_levels.h"

namespace mendfs {
namespace {

// The ceiling is raised ahead of need, so that promises do not wait for the disk. A restart moves the clock
// past it, which ages every history, so it leads by a small part of their lifetime.
constexpr int kCeilingLeadsPerHistory = 30;

constexpr unsigned kAdoptionIdShift = 32;
constexpr uint32_t kFirstFormatWithHistory = 5;

uint64_t DrawBootId(Scheduler& scheduler, uint64_t adoption_id) {
  const uint64_t random = scheduler.DrawRandom();
  return adoption_id == 0 ? random : (adoption_id << kAdoptionIdShift) | (random >> kAdoptionIdShift);
}

// True if `successor` replaces a voter that has not reported the loss of its store.
bool MayHaveKeptStore(const ReplicaMetadata& metadata, size_t replica_index, const Member& successor) {
  const Member& member = metadata.membership.members[replica_index];
  return member.server_index != successor.server_index &&
         metadata.peer_positions[replica_index].member_id == member.id &&
         (successor.cause == JoinCause::kSilence || successor.cause == JoinCause::kOperator);
}

}  // namespace

std::vector<HistoryId> ReplicaMetadata::ListPendingHistoryIds() const {
  std::vector<HistoryId> ids;
  for (const Adoption& adoption : adoptions) {
    if (adoption.min_epoch == 0 && !adoption.IsPartOf(membership)) ids.push_back(adoption.id);
  }
  return ids;
}

bool ReplicaMetadata::IsOwnAdoptionPending() const {
  return own_adoption_id != 0 && std::ranges::count(ListPendingHistoryIds(), own_adoption_id) > 0;
}

std::vector<Adoption> ReplicaMetadata::FindOutdatedAdoptions(const std::vector<Adoption>& reported) const {
  if (is_learner) return {};
  std::vector<Adoption> unknown = reported;
  std::erase_if(unknown, [this](const Adoption& each) { return std::ranges::count(adoptions, each) > 0; });
  const Membership& verified = verified_membership ? *verified_membership : membership;
  std::vector<Adoption> outdated;
  std::ranges::copy_if(unknown, std::back_inserter(outdated), [&](const Adoption& adoption) {
    const size_t index = adoption.replica_index % kReplicaCount;
    const PeerPosition& known = peer_positions[index];
    if (known.boot_id == 0 || known.member_id != adoption.member_id) {
      // A store can get the membership that completes an adoption without the record of it.
      return verified.epoch > adoption.epoch && !adoption.IsPartOf(verified) &&
             verified.members[index].id != adoption.member_id;
    }
    // A position from a boot after the adoption is no evidence.
    return known.position > adoption.announced_position &&
           std::ranges::count(unknown, known.boot_id >> kAdoptionIdShift, &Adoption::id) == 0;
  });
  return outdated;
}

Result<ReplicaMetadata> LoadMetadata(Store& store, const ClusterMap& map, size_t server_index,
                                     const ProgramInfo& program) {
  RETURN_IF_ERROR(CheckStoredFeatureLevels(store, program));
  ReplicaMetadata expected{.cluster_id = map.cluster_id,
                           .set_count = static_cast<uint32_t>(map.set_addresses.size()),
                           .server_index = static_cast<uint32_t>(server_index)};
  const std::optional<std::string> row = store.Get(Table::kMetadata, kMetadataKey);
  if (!row) return expected;
  ASSIGN_OR_RETURN(const auto format_version, Decode<uint32_t>(*row));
  if (format_version == 0 || format_version > kReplicaFormatVersion) {
    return MakeError(EPROTO, "the directory has replica format {}, and this release reads formats 1 to {}",
                     format_version, kReplicaFormatVersion);
  }
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, DecodeMetadata(*row));
  // Format 1 may have announced any batch before the one of this recovery.
  if (format_version == 1) metadata.announced_position = store.GetDurablePosition() - 1;
  if (format_version < kFirstFormatWithHistory) metadata.may_have_missed_adoption = true;
  // Release 0.3.0 keeps the mark when the store votes.
  if (metadata.announced_position > 0) metadata.is_newly_formatted = false;
  metadata.format_version = kReplicaFormatVersion;
  if (metadata.cluster_id != expected.cluster_id || metadata.set_count != expected.set_count ||
      metadata.server_index != expected.server_index) {
    return MakeError(
        EINVAL,
        "the directory holds server {} of cluster {} with {} sets, not server {} of cluster {} with {} sets",
        metadata.server_index, metadata.cluster_id, metadata.set_count, expected.server_index,
        expected.cluster_id, expected.set_count);
  }
  return metadata;
}

void SaveMetadata(Store& store, const ReplicaMetadata& metadata) {
  const bool is_present = store.Get(Table::kMetadata, kMetadataKey).has_value();
  store.InsertOrReplace(Table::kMetadata, kMetadataKey, EncodeMetadata(metadata), is_present);
}

void UpgradeFormat(Store& store, const ReplicaMetadata& metadata) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kMetadataKey);
  if (row && DecodeTrusted<uint32_t>(*row) != kReplicaFormatVersion) SaveMetadata(store, metadata);
}

Result<> CheckAddress(const Member& member, const std::string& address) {
  if (member.address.empty() || member.address == address) return {};
  return MakeError(EIDRM, "server {} at {} has been replaced by the one at {}", member.server_index, address,
                   member.address);
}

Identity::Identity(Scheduler& scheduler, Store& store, const Timing& timing, ReplicaMetadata metadata,
                   std::string address, std::function<void(Error)> handle_stop)
    : store_(store),
      metadata_(std::move(metadata)),
      address_(std::move(address)),
      handle_stop_(std::move(handle_stop)),
      clock_(scheduler),
      state_(metadata_.is_learner ? ReplicaState::kRebuilding : ReplicaState::kStarting),
      boot_id_(DrawBootId(scheduler, metadata_.own_adoption_id)),
      boot_position_(metadata_.announced_position),
      durable_ceiling_(metadata_.ceiling),
      ceiling_lead_(timing.history_lifetime.count() / kCeilingLeadsPerHistory),
      late_rollback_detected_(scheduler) {
  clock_.Observe(std::max(metadata_.ceiling, metadata_.horizon) + 1);
}

std::array<size_t, 2> Identity::GetPeerIndexes() const { return GetPeerServerIndexes(GetReplicaIndex()); }

void Identity::Save() { SaveMetadata(store_, metadata_); }

bool Identity::AcceptsClientWrites() const {
  return !metadata_.IsOwnAdoptionPending() || !IsEnabled(SafetyRule::kAdoptionPrecedesWrites);
}

LogPosition Identity::CoverClock(Clock clock) {
  clock_.Observe(clock);
  if (store_.GetDurablePosition() >= ceiling_position_) durable_ceiling_ = metadata_.ceiling;
  if (clock + ceiling_lead_ / 2 > metadata_.ceiling) {
    metadata_.ceiling = clock + ceiling_lead_;
    Save();
    ceiling_position_ = store_.GetPosition();
  }
  return clock <= durable_ceiling_ ? 0 : ceiling_position_;
}

void Identity::RaiseHorizon(Clock horizon) {
  clock_.Observe(horizon);
  metadata_.horizon = std::max(metadata_.horizon, horizon);
  Save();
}

void Identity::MergeMembership(const Membership& membership) {
  if (membership.Supersedes(metadata_.membership)) {
    spdlog::info("set {} enters epoch {}: {}", GetSetIndex(), membership.epoch,
                 DescribeChange(metadata_.membership, membership));
    if (!metadata_.verified_membership) metadata_.verified_membership = metadata_.membership;
    for (const size_t index : GetPeerIndexes()) {
      if (state_ == ReplicaState::kStarting && MayHaveKeptStore(metadata_, index, membership.members[index]))
        metadata_.unchecked_predecessors[index] = metadata_.membership.members[index];
    }
    metadata_.membership = membership;
    metadata_.vote = {};
    Save();
    epoch_position_ = store_.GetPosition();
  }
  const Member& member = metadata_.membership.members[GetReplicaIndex()];
  if (member.server_index != metadata_.server_index) {
    Stop({kRoleChangeCode});
  } else if (Result<> result = CheckAddress(member, address_); !result) {
    Stop(std::move(result.error()));
  } else if (!metadata_.IsMember()) {
    CountBranch("superseded store detected");
    Stop({kRoleChangeCode});  // RunStandby decides whether the store may be discarded.
  }
}

ProposeMembershipReply Identity::VoteOnMembership(const ProposeMembershipRequest& request) {
  MENDFS_CHECK(request.epoch == GetEpoch());
  MembershipVote& vote = metadata_.vote;
  if (request.number >= vote.promise) {
    vote.promise = request.number;
    if (request.successor) vote = {request.number, request.number, request.successor};
    Save();
  }
  return {vote, IsSoleSurvivor()};
}

void Identity::MarkOldBlobsSwept() {
  metadata_.has_old_blobs = false;
  Save();
}

void Identity::ClearRepairMarkRequest() {
  metadata_.needs_repair_mark = false;
  Save();
}

void Identity::ClearLateRollback() {
  metadata_.late_rollback_server_index.reset();
  Save();
}

void Identity::SetPeerLagging(size_t peer_index, bool is_lagging) {
  if (IsPeerLagging(peer_index) == is_lagging) return;
  metadata_.lagging_peers ^= 1U << peer_index;
  Save();
}

void Identity::IncrementRecoveryCount() {
  ++metadata_.recovery_counts[GetReplicaIndex()];
  Save();
}

void Identity::MergeRecoveryCounts(const RecoveryCounts& counts) {
  RecoveryCounts merged{};
  std::ranges::transform(metadata_.recovery_counts, counts, merged.begin(), std::ranges::max);
  if (std::exchange(metadata_.recovery_counts, merged) != merged) Save();
}

void Identity::RecordUnwitnessedStart() {
  // Each later start from this store then recovers a higher position.
  AnnouncePosition();
  metadata_.unwitnessed_starts[GetReplicaIndex()] = {metadata_.member_id.value_or(0), boot_id_,
                                                     boot_position_};
  Save();
}

void Identity::MergeUnwitnessedStart(size_t replica_index, const PeerPosition& start) {
  const Member& member = metadata_.membership.members[replica_index];
  PeerPosition& known = metadata_.unwitnessed_starts[replica_index];
  if (start.boot_id == 0 || start.member_id != member.id ||
      (known.boot_id != 0 && known.member_id == member.id && known.position >= start.position))
    return;
  known = start;
  // Every header of a store that has continued from `start` names it.
  if (const PeerPosition& seen = metadata_.peer_positions[replica_index];
      seen.member_id == member.id && seen.boot_id != start.boot_id && seen.position > start.position &&
      IsEnabled(SafetyRule::kUndetectedRollbackIsReported)) {
    CountBranch("rollback detected after its votes");
    metadata_.late_rollback_server_index = member.server_index;
    metadata_.needs_repair_mark = true;
    late_rollback_detected_.NotifyAll();
  }
  Save();
}

bool Identity::LacksUnwitnessedStart(const PeerHeader& header) const {
  const size_t peer_index = header.member_index % kReplicaCount;
  const PeerPosition& known = metadata_.unwitnessed_starts[peer_index];
  return known.boot_id != 0 && known.member_id == header.member_id && known.boot_id != header.boot_id &&
         known != header.unwitnessed_starts[peer_index];
}

void Identity::SetMemberSkipped(const Member& member, bool is_skipped) {
  const MemberId id = MakeSkipId(member.id, member.server_index);
  const bool was_skipped = std::erase(metadata_.skipped_member_ids, id) > 0;
  if (is_skipped) metadata_.skipped_member_ids.push_back(id);
  if (is_skipped != was_skipped) Save();
}

void Identity::SetExternalWitness(std::optional<Member> witness) {
  if (witness == metadata_.external_witness) return;
  metadata_.external_witness = std::move(witness);
  Save();
}

void Identity::StartVoting() {
  if (is_stopped_) return;
  metadata_.is_newly_formatted = false;  // The first promise or announcement stores this.
  if (std::ranges::any_of(std::exchange(metadata_.unchecked_predecessors, {}),
                          &std::optional<Member>::has_value))
    Save();
  if (std::exchange(metadata_.is_learner, false)) {
    Save();
    epoch_position_ = store_.GetPosition();
  }
  state_ = ReplicaState::kVoting;
}

void Identity::Stop(Error reason) {
  state_ = ReplicaState::kDamaged;
  if (!std::exchange(is_stopped_, true)) handle_stop_(std::move(reason));
}

PeerHeader Identity::MakeHeader() {
  return {.member_index = metadata_.member_index,
          .state = GetState(),
          .membership = metadata_.membership,
          .member_id = metadata_.member_id.value_or(0),
          .boot_id = boot_id_,
          .boot_position = boot_position_,
          .position = metadata_.announced_position,
          .clock = clock_.Tick(),
          .horizon = metadata_.horizon,
          .is_sole_survivor = IsSoleSurvivor(),
          .recovery_counts = metadata_.recovery_counts,
          .unwitnessed_starts = metadata_.unwitnessed_starts};
}

PeerHeader Identity::AnnouncePosition() {
  MENDFS_CHECK(state_ <= ReplicaState::kVoting);  // Not IsVoting, which any failed read makes false.
  const LogPosition position = store_.GetPosition();
  if (std::exchange(metadata_.announced_position, position) != position) Save();
  return MakeHeader();
}

bool Identity::IsFromPeer(const PeerHeader& header) const {
  return header.member_index / kReplicaCount == GetSetIndex() &&
         header.member_index != metadata_.member_index && header.clock <= kMaxClock &&
         header.horizon <= kMaxClock;
}

bool Identity::ObserveHeader(const PeerHeader& header) {
  const size_t peer_index = header.member_index % kReplicaCount;
  if (header.membership.DivergesFrom(metadata_.membership)) return false;
  clock_.Observe(header.clock);
  MergeMembership(header.membership);
  MergeRecoveryCounts(header.recovery_counts);
  const bool is_sender_member = header.member_id == metadata_.membership.members[peer_index].id;
  for (size_t index = 0; index < kReplicaCount && metadata_.IsMember(); ++index) {
    // A replaced server may reach only this replica, which then passes its own lost start on to the witness.
    if (index != GetReplicaIndex() || (!is_sender_member && state_ == ReplicaState::kVoting))
      MergeUnwitnessedStart(index, header.unwitnessed_starts[index]);
  }
  if (!is_sender_member) return true;
  if (LacksUnwitnessedStart(header)) return false;
  // A former member keeps the positions of its own history. See FindOutdatedAdoptions.
  PeerPosition unsaved = metadata_.peer_positions[peer_index];
  PeerPosition& known = metadata_.IsMember() ? metadata_.peer_positions[peer_index] : unsaved;
  if (known.member_id != header.member_id) {
    // A learner may need the position of its predecessor.
    if (header.state > ReplicaState::kVoting) return true;
    known = {.member_id = header.member_id};
  }
  if (known.boot_id != header.boot_id && header.boot_position < known.position) return false;
  // A replica that is starting announces a position only after the check of its witness.
  const bool is_witnessed = header.state == ReplicaState::kStarting && header.position > header.boot_position;
  if (header.state == ReplicaState::kVoting || is_witnessed) {
    known.boot_id = header.boot_id;
    known.position = std::max(known.position, header.position);
  }
  if (header.state == ReplicaState::kVoting) {
    voting_epochs_[peer_index] = header.membership.epoch;
    // The next Save stores this.
    if (AreAllVoting()) metadata_.may_have_missed_adoption = false;
  }
  return true;
}

PeerHistory Identity::ObserveHello(const PeerHeader& header, const std::vector<Adoption>& adoptions) {
  const size_t peer_index = header.member_index % kReplicaCount;
  if (header.membership.DivergesFrom(metadata_.membership)) return PeerHistory::kDiverged;
  const bool is_replaced = header.membership.Supersedes(metadata_.membership) &&
                           header.membership.members[GetReplicaIndex()].id != metadata_.member_id;
  const std::vector<Adoption> outdated = metadata_.FindOutdatedAdoptions(adoptions);
  // The positions that this store knows say nothing about a set that was restored without it.
  if (is_replaced && (!outdated.empty() || header.membership.history != metadata_.membership.history)) {
    MergeMembership(header.membership);
    return PeerHistory::kDiverged;
  }
  if (!outdated.empty()) {
    const auto is_of_sender = [&](const Adoption& adoption) {
      return adoption.replica_index == peer_index && adoption.member_id == header.member_id;
    };
    if (std::ranges::any_of(outdated, is_of_sender)) return PeerHistory::kRolledBack;
    if (metadata_.verified_membership.value_or(metadata_.membership).members[peer_index].id !=
        header.member_id)
      return PeerHistory::kDiverged;
  }
  if (!ObserveHeader(header)) return PeerHistory::kRolledBack;
  const std::array<Member, kReplicaCount>& members = metadata_.membership.members;
  if (header.member_id != members[peer_index].id || !metadata_.IsMember()) return PeerHistory::kCurrent;
  bool has_changed = false;
  for (const Adoption& adoption : adoptions) {
    // An outdated store must be refused until it has been rebuilt.
    const bool is_refused = members[adoption.replica_index % kReplicaCount].id == adoption.member_id &&
                            std::ranges::count(outdated, adoption) > 0;
    if (is_refused || std::ranges::count(metadata_.adoptions, adoption) > 0) continue;
    metadata_.adoptions.push_back(adoption);
    has_changed = true;
  }
  // A learner may not have all adoptions yet. The next Save stores this.
  if (header.membership.epoch == GetEpoch() && header.state <= ReplicaState::kVoting)
    metadata_.verified_membership.reset();
  if (has_changed) Save();
  return PeerHistory::kCurrent;
}

bool Identity::IsVoterInSameEpoch(const PeerHeader& header) const {
  return IsVoting() && header.state == ReplicaState::kVoting &&
         header.membership.HasSameEpoch(metadata_.membership);
}

bool Identity::AreAllVoting() const {
  return IsVoting() && std::ranges::all_of(GetPeerIndexes(), [this](size_t index) {
           return voting_epochs_[index] == GetEpoch();
         });
}

}  // namespace mendfs
