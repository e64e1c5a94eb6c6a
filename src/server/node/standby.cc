#include "server/node/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/test_hooks.h"
#include "client/health/heal_barrier.h"
#include "cluster/incident_log.h"
#include "cluster/layout.h"
#include "register/membership_proposer.h"
#include "rpc/call.h"
#include "rpc/rpc_server.h"
#include "server/heal/membership/external_witness.h"
#include "server/node/replacement_policy.h"
#include "server/node/request_rules.h"
#include "server/node/retired_store.h"
#include "server/node/stored_layout.h"
#include "server/replica/blob_reads.h"
#include "server/replica/set_space.h"
#include "server/replica/slot_gates.h"
#include "server/storage/disk.h"

namespace mendfs {
namespace {

class Standby {
 public:
  Standby(Scheduler& scheduler, Network& network, Disk& disk, Store& store, const NodeOptions& options,
          ReplicaMetadata metadata)
      : scheduler_(scheduler),
        disk_(disk),
        store_(store),
        options_(options),
        metadata_(std::move(metadata)),
        cluster_(scheduler, network, options.cluster_map, options.timing),
        rpc_server_([this](const Caller& caller, Request request) {
          tasks_.Spawn(Serve(caller, std::move(request)));
        }) {
    if (!IsEnabled(SafetyRule::kClaimIsDurable)) metadata_.claim.reset();
    // The tables of a learner are incomplete.
    if (metadata_.member_id && (!metadata_.is_learner || !IsEnabled(SafetyRule::kPredecessorWasVoter)))
      retired_store_.emplace(scheduler, store, options, metadata_);
    if (metadata_.member_id) GetSet(metadata_.member_index).MergeMembership(metadata_.membership);
    if (metadata_.claim) GetSet(metadata_.claim->member_index).MergeMembership(metadata_.claim->base);
  }

  Task<Result<>> Run() {
    CO_RETURN_IF_ERROR(
        rpc_server_.Listen(cluster_.network, options_.GetListenAddress(), options_.MakeIdentity()));
    spdlog::info("server {} listens on {}, {}", options_.server_index, options_.GetListenAddress(),
                 metadata_.member_id ? "retired from its set" : "with an empty store");
    while (true) {
      co_await survey_.RefreshForServer(options_.server_index);
      if (!layout_recorder_.IsLayoutSaved()) co_await layout_recorder_.Save();
      ObserveSurvey();
      if (metadata_.member_id && GetState() != ReplicaState::kStalled) OfferBlobs();
      if (!metadata_.claim) CO_RETURN_IF_ERROR(co_await ChooseAction());
      if (metadata_.claim) CO_RETURN_IF_ERROR(co_await AdvanceClaim(*metadata_.claim));
      if (metadata_.IsMember()) co_return {};
      if (store_.GetSpaceLevel() != SpaceLevel::kExhausted) store_.StartSync();  // Shows a disk that hangs.
      const Timing& timing = options_.timing;
      const Duration interval =
          metadata_.claim || IsNamed() ? timing.digest_interval / 2 : timing.survey_interval;
      co_await wake_.Wait(scheduler_.GetTime() + interval / 2 + scheduler_.DrawDuration(interval));
    }
  }

 private:
  ReplicaSet& GetSet(size_t member_index) { return cluster_.GetSet(member_index / kReplicaCount); }
  bool IsNamed() const { return survey_.FindMemberIndex(options_.server_index).has_value(); }

  Task<> SaveDurably() {
    // The metadata may name a set that only the layout has.
    if (!layout_recorder_.IsLayoutSaved()) co_await layout_recorder_.Save();
    SaveMetadata(store_, metadata_);
    co_await store_.WaitUntilDurable(store_.GetPosition());
  }

  // The members continue from a backup, so only this store may have the changes that followed it.
  bool IsNewerThanMembers() const {
    const size_t first_index = metadata_.member_index - metadata_.member_index % kReplicaCount;
    return std::ranges::any_of(std::views::iota(first_index, first_index + kReplicaCount), [&](size_t index) {
      const ServerStatus* status = survey_.FindMemberStatus(index);
      return status != nullptr && !metadata_.FindOutdatedAdoptions(status->adoptions).empty();
    });
  }

  // The set continues from a store that lacks a `server recover` or `server adopt` of this one.
  bool IsDivergedFromMembers() const {
    return metadata_.member_id && !metadata_.is_learner && IsEnabled(SafetyRule::kDivergedStoreIsKept) &&
           survey_.GetMembership(metadata_.member_index / kReplicaCount).DivergesFrom(metadata_.membership);
  }

  // The skips that the members of a set report.
  std::vector<MemberId> ListSkippedMembers(size_t set_index) const {
    std::set<MemberId> member_ids;
    for (size_t index = set_index * kReplicaCount; index < (set_index + 1) * kReplicaCount; ++index) {
      if (const ServerStatus* status = survey_.FindMemberStatus(index))
        member_ids.insert(status->skipped_member_ids.begin(), status->skipped_member_ids.end());
    }
    return {member_ids.begin(), member_ids.end()};
  }

  // The set has voted without this member, and is not known to hold all of its records.
  bool MayHoldLostWrites() const {
    return retired_store_ && (!unshared_key_ || !unshared_key_->empty()) &&
           std::ranges::count(ListSkippedMembers(metadata_.member_index / kReplicaCount),
                              MakeSkipId(metadata_.member_id.value_or(0), metadata_.server_index)) > 0 &&
           IsEnabled(SafetyRule::kSkippedStoreIsKept);
  }

  // A change that the set lacks stays so, unless clients overwrite it, so the comparison is rarely repeated.
  Task<> CompareWithMembers() {
    SetRegisters set(cluster_, metadata_.member_index / kReplicaCount, {.is_replication = true});
    while (retired_store_ && MayHoldLostWrites()) {
      const Result<Key> key = co_await retired_store_->FindUnsharedKey(set);
      if (key) unshared_key_ = *key;
      if (key && !key->empty()) CountBranch("skipped store has a change that its set lacks");
      wake_.NotifyAll();
      co_await scheduler_.Sleep(key ? options_.timing.replace_after : options_.timing.survey_interval);
    }
  }

  // Precedes each step that erases records. See ReplicaMetadata::may_have_missed_adoption.
  Result<> CheckStoreIsErasable() const {
    if (!metadata_.may_have_missed_adoption || metadata_.is_learner ||
        !IsEnabled(SafetyRule::kOldStoreIsQuarantined))
      return {};
    return MakeError(kQuarantineCode);
  }

  Faults FindObstacles() const {
    if (IsDivergedFromMembers()) {
      return {{"its store",
               fmt::format("has a diverged history of set {}; recover the set from it with `mendfs server "
                           "recover`, or empty its directory to give up its changes",
                           metadata_.member_index / kReplicaCount)}};
    }
    if (IsNewerThanMembers()) {
      return {
          {"its store",
           fmt::format("is newer than the adopted backup from which set {} continues; recover the set "
                       "from it with `mendfs server recover`, or empty its directory to give up its changes",
                       metadata_.member_index / kReplicaCount)}};
    }
    if (MayHoldLostWrites() && unshared_key_) {
      return {{"its store", fmt::format("has changes that set {} lacks since it has voted without this "
                                        "server, or has overwritten, such as "
                                        "that of {}; empty its directory to give them up. `mendfs server "
                                        "recover` would restore them, and give up "
                                        "every later write",
                                        metadata_.member_index / kReplicaCount, FormatKey(*unshared_key_))}};
    }
    if (GetState() != ReplicaState::kSpare) return {};
    std::string cause = "it reaches no set with two voting members; check its keys and addresses";
    for (size_t index = 0; index < survey_.GetMemberCount(); ++index) {
      if (!survey_.HasSources(index)) continue;
      const Result<> result = CheckAutomaticCandidate(index);
      if (result) return {};
      cause = result.error().message;
    }
    return {{"the spare", "can replace no member, because " + cause}};
  }

  void ObserveSurvey() {
    incidents_.Update(FindObstacles(), scheduler_.GetTime());
    const bool was_limited = policy_.IsLimited();
    policy_.ObserveSurvey(scheduler_.GetTime());
    if (policy_.IsLimited() && !was_limited) {
      CountBranch("too many silent members");
      spdlog::warn(
          "too many members are silent or slow at once; until that has ended, only dead disks are replaced");
    }
  }

  void OfferBlobs() {
    const OfferBlobsRequest offer{metadata_.server_index, options_.GetAdvertisedAddress()};
    const TimePoint deadline = scheduler_.GetTime() + options_.timing.round_timeout;
    for (size_t index = 0; index < kReplicaCount; ++index)
      tasks_.Spawn(CallReplica(GetSet(metadata_.member_index), index, offer, deadline));
  }

  Task<Result<>> ChooseAction() {
    if (cluster_.map.IsServerRemoved(options_.server_index))
      co_return MakeError(EIDRM, "server {} has been removed with its set", options_.server_index);
    if (IsNewerThanMembers() || IsDivergedFromMembers()) co_return {};
    if (MayHoldLostWrites()) {
      if (comparison_.IsEmpty()) comparison_.Spawn(CompareWithMembers());
      co_return {};
    }
    if (const std::optional<size_t> member_index = survey_.FindMemberIndex(options_.server_index)) {
      // The survey may be outdated, or `server replace` may not have been run yet, so the server waits.
      const Result<> at_address =
          CheckAddress(survey_.GetMember(*member_index), options_.GetAdvertisedAddress());
      if (!at_address && !std::exchange(has_logged_address_, true))
        spdlog::warn("waiting until the set names this address: {}", at_address.error().message);
      if (!at_address) co_return {};
      if (!metadata_.member_id) {
        co_await ClaimOwnIndex(*member_index);
        co_return {};
      }
      // Otherwise the survey may only assume the initial membership.
      const Member& successor = metadata_.membership.members[metadata_.member_index % kReplicaCount];
      if (successor.server_index == metadata_.server_index
              ? survey_.CountVoters(*member_index / kReplicaCount) > 0
              : survey_.HasSources(*member_index)) {
        CO_RETURN_IF_ERROR(CheckStoreIsErasable());
        co_return MakeError(ESTALE, "the server has joined a set since this directory was written");
      }
    }
    required_capacity_bytes_ = 0;
    CO_RETURN_IF_ERROR(co_await CheckNotMoved());
    for (const Replacement& replacement : ListCandidates()) {
      if (metadata_.claim || !CheckAutomaticCandidate(replacement.member_index)) continue;
      const Result<> reachable = co_await CheckReachability(survey_, replacement.member_index);
      if (!reachable && !std::exchange(has_logged_reachability_, true))
        spdlog::warn("this server replaces no member, because {}", reachable.error().message);
      // An operator's claim may have arrived meanwhile.
      if (reachable && !metadata_.claim) co_await StoreClaim(replacement);
    }
    if (metadata_.claim) co_return {};
    if (metadata_.member_id) co_return CheckRelease();
    co_await DeleteOldStoresIfRedundant();
    co_return {};
  }

  Task<> ClaimOwnIndex(size_t member_index) {
    const StoreSpace space = store_.GetSpace();
    const uint64_t required_bytes = ComputeRequiredBytes(survey_, member_index, space);
    if (!survey_.HasSources(member_index)) co_return;
    if (IsReachedByVotingPeer(survey_, member_index)) {
      // The peers may not have noticed yet that the previous store is gone.
      const bool is_lasting = scheduler_.GetTime() - start_time_ > options_.timing.quorum_timeout;
      if (is_lasting && !std::exchange(has_logged_duplicate_, true)) {
        spdlog::error(
            "another machine runs as server {}; this one joins set {} only after that one has stopped",
            options_.server_index, member_index / kReplicaCount);
      }
      co_return;
    }
    // A store that was set aside must not block its own replacement.
    const bool has_old_stores =
        (co_await disk_.ReadOwnerLabels()).value_or(std::vector<std::string>()).size() > 1;
    // A former machine of this server would otherwise displace the present one during its reboot.
    if (has_old_stores || has_logged_duplicate_) {
      const std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(member_index);
      if (const Result<> reachable = co_await RequestConnections(survey_, peer_indexes); !reachable) {
        if (!std::exchange(has_logged_reachability_, true))
          spdlog::warn("this server does not join its set yet, because {}", reachable.error().message);
        co_return;
      }
    }
    const uint64_t possible_bytes = has_old_stores ? space.capacity_bytes : ComputePossibleBytes(store_);
    if (required_bytes <= possible_bytes) {
      required_capacity_bytes_ = 0;
      co_await StoreClaim({member_index, JoinCause::kEmptyDisk});
    } else if (std::exchange(required_capacity_bytes_, required_bytes) == 0) {
      CountBranch("replacement disk is too small");
      spdlog::error(
          "this server does not join its set: its disk has {} bytes, and the data of the set needs {} bytes",
          possible_bytes, required_bytes);
    }
  }

  std::vector<Replacement> ListCandidates() const {
    std::vector<Replacement> replacements = policy_.ListDueReplacements();
    if (HasMoreThanSuccessor()) replacements.push_back({metadata_.member_index, JoinCause::kReturn});
    return replacements;
  }

  // A spare has taken over while this server was silent, and has copied less than this store holds. Until the
  // spare votes, it may need the records of this store.
  bool HasMoreThanSuccessor() const {
    if (!metadata_.member_id || !survey_.IsVoting(metadata_.member_index) ||
        survey_.GetMember(metadata_.member_index).cause != JoinCause::kSilence)
      return false;
    const ServerStatus& successor = *survey_.FindMemberStatus(metadata_.member_index);
    return successor.missing_blob_age_nanoseconds.value_or(INT64_MAX) >
               options_.timing.max_backlog_age.count() &&
           successor.blob_bytes < store_.GetStatistics().blob_bytes;
  }

  Result<> CheckCandidate(const ClusterSurvey& survey, size_t member_index) const {
    const size_t own_set_index = metadata_.member_index / kReplicaCount;
    if (metadata_.member_id && member_index / kReplicaCount != own_set_index)
      return MakeError(EBUSY, "it keeps its data until set {} has three copies again", own_set_index);
    // A rejoin would discard the records.
    if (IsNewerThanMembers())
      return MakeError(EBUSY, "its store is newer than the adopted backup of set {}", own_set_index);
    if (IsDivergedFromMembers())
      return MakeError(EBUSY, "its store has a diverged history of set {}", own_set_index);
    if (MayHoldLostWrites())
      return MakeError(EBUSY, "it may have the only copy of writes that set {} has lost", own_set_index);
    if (retired_store_ && HasLostKeys(survey, own_set_index))
      return MakeError(EBUSY, "it may have the only records of the keys that set {} has lost", own_set_index);
    return CheckReplacement(survey, member_index, store_, options_.failure_domain);
  }

  Result<> CheckAutomaticCandidate(size_t member_index) const {
    RETURN_IF_ERROR(CheckCandidate(survey_, member_index));
    return CheckHeadroom(survey_, member_index, store_);
  }

  // Fails with EIDRM if an operator has moved this server to another machine.
  Task<Result<>> RequestConnection(size_t member_index) {
    const ConnectBackRequest request{metadata_.server_index, options_.GetAdvertisedAddress()};
    const Member member = survey_.GetMember(member_index);
    ServerConnection peer(cluster_, member.server_index, member.GetAddress(cluster_.map));
    const Result<AddressState> state = co_await peer.Call(request, 2 * options_.timing.round_timeout);
    if (state == AddressState::kReachable) co_return {};
    if (state == AddressState::kAbandoned) {
      co_return MakeError(EIDRM,
                          "server {} at {} has been replaced by another machine; `mendfs server replace "
                          "--address` moves it back",
                          request.server_index, request.address);
    }
    co_return MakeError(EHOSTUNREACH, "server {} does not confirm that it can connect to {}",
                        member.server_index, request.address);
  }

  // Asks the voters among `member_indexes`. One member may not know of a move back yet, so EIDRM needs two.
  Task<Result<>> RequestConnections(const ClusterSurvey& survey, std::span<const size_t> member_indexes) {
    Result<> result;
    size_t abandoned_count = 0;
    for (const size_t index : member_indexes) {
      if (!survey.IsVoting(index)) continue;
      Result<> reply = co_await RequestConnection(index);
      if (HasErrorCode(reply, EIDRM) && ++abandoned_count == kQuorumSize) co_return reply;
      if (!reply) result = MakeError(EHOSTUNREACH, "{}", reply.error().message);
    }
    co_return result;
  }

  // The peers would otherwise count this server as silent from the moment that it has joined.
  Task<Result<>> CheckReachability(const ClusterSurvey& survey, size_t member_index) {
    const std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(member_index);
    CO_RETURN_IF_ERROR(co_await RequestConnections(survey, peer_indexes));
    co_return co_await CheckClientKey(survey, peer_indexes);
  }

  // Servers connect with the admin key, so this one could otherwise become a voter that no client can use.
  Task<Result<>> CheckClientKey(const ClusterSurvey& survey, std::span<const size_t> member_indexes) {
    Result<> result;
    if (options_.client_network == nullptr) co_return result;
    ClusterClient client(scheduler_, *options_.client_network, cluster_.map, cluster_.timing);
    for (const size_t index : member_indexes) {
      if (!survey.IsVoting(index)) continue;
      const size_t server_index = survey.GetMember(index).server_index;
      ServerConnection peer(client, server_index, survey.GetMember(index).GetAddress(cluster_.map));
      const Result<ServerStatus> status =
          co_await peer.Call(StatusRequest{}, 2 * options_.timing.round_timeout);
      if (status) co_return {};
      result = MakeError(status.error().code, "it cannot connect to server {} with its client key: {}",
                         server_index, FormatError(status.error()));
    }
    co_return result;
  }

  // Asks the members of one complete set, once. A retired server supplies its data until its own set is one.
  Task<Result<>> CheckNotMoved() {
    const size_t member_index = cluster_.map.IsSetRemoved(metadata_.member_index / kReplicaCount)
                                    ? cluster_.map.ListRemainingSetIndexes().front() * kReplicaCount
                                    : metadata_.member_index;
    if (has_checked_move_ || !survey_.IsSetComplete(member_index / kReplicaCount)) co_return {};
    has_checked_move_ = true;
    const auto [next_index, previous_index] = GetPeerServerIndexes(member_index);
    const std::array<size_t, kReplicaCount> member_indexes{member_index, next_index, previous_index};
    const Result<> result = co_await RequestConnections(survey_, member_indexes);
    co_return HasErrorCode(result, EIDRM) ? result : Result<>();
  }

  Task<> StoreClaim(Replacement replacement) {
    CountBranch("member claimed");
    barrier_.CancelAll();
    has_passed_barriers_ = false;
    const Member& member = survey_.GetMember(replacement.member_index);
    const bool is_own_index = member.server_index == options_.server_index;
    const bool keeps_id = is_own_index && !IsEnabled(SafetyRule::kNewStoreGetsNewId);
    metadata_.claim = {static_cast<uint32_t>(replacement.member_index),
                       survey_.GetMembership(replacement.member_index / kReplicaCount),
                       {keeps_id ? member.id : DrawMemberId(scheduler_), metadata_.server_index,
                        is_own_index ? member.address : options_.GetAdvertisedAddress(), replacement.cause}};
    co_await SaveDurably();
  }

  // Proposes the claim while it is still needed, and otherwise the same members, which ends it too.
  Task<Result<>> AdvanceClaim(MemberClaim claim) {
    const size_t replica_index = claim.member_index % kReplicaCount;
    ReplicaSet& set = GetSet(claim.member_index);
    const Membership& latest = set.GetMembership();
    const bool has_sources = survey_.HasSources(claim.member_index);
    if (latest.HasSameEpoch(claim.base) &&
        (has_sources || survey_.CountVoters(claim.member_index / kReplicaCount) >= kQuorumSize)) {
      const bool is_needed =
          has_sources && policy_.IsStillNeeded({claim.member_index, claim.successor.cause});
      co_await store_.WaitUntilDurable(store_.GetPosition());  // An operator's claim may be new.
      std::ignore = co_await ProposeMembership(set, claim.base,
                                               is_needed && scheduler_.GetTime() <= claim_deadline_
                                                   ? claim.base.MakeSuccessor(replica_index, claim.successor)
                                                   : claim.base.MakeSuccessor());
    }
    if (latest.members[replica_index].id == claim.successor.id) {
      co_return co_await JoinSet(claim, latest);
    }
    if (latest.Supersedes(claim.base) || latest.DivergesFrom(claim.base)) {
      CountBranch("claim ended without a replacement");
      claim_deadline_ = kNoDeadline;
      metadata_.claim.reset();
      co_await SaveDurably();
    }
    co_return {};
  }

  // The check of a handover from this store to itself: both peers, in the epoch of `membership`, name it as
  // the last voter at the claimed index. See RecordLastVoter.
  Task<bool> IsLastVoter(const MemberClaim& claim, const Membership& membership) {
    if (!retired_store_ || claim.member_index != metadata_.member_index) co_return false;
    HelloRequest request;
    request.header = {.member_index = claim.member_index,
                      .state = ReplicaState::kRebuilding,
                      .membership = membership,
                      .member_id = claim.successor.id};
    const size_t replica_index = claim.member_index % kReplicaCount;
    for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
      const Outcome<HelloReply> reply =
          co_await CallReplica(GetSet(claim.member_index), peer_index, request,
                               scheduler_.GetTime() + options_.timing.round_timeout);
      if (!reply || reply->header.state > ReplicaState::kVoting ||
          reply->header.membership.members[replica_index].id != claim.successor.id)
        co_return false;
      const PeerPosition& known = reply->known_position;
      const HandoverRequest handover{
          .member_id = known.member_id, .min_position = known.position, .member_index = claim.member_index};
      if (known.boot_id == 0 || !retired_store_->CanHandOver(handover)) co_return false;
    }
    co_return true;
  }

  Task<Result<>> JoinSet(const MemberClaim& claim, Membership membership) {
    CountBranch("standby joins a set");
    spdlog::info("set {} enters epoch {}: {}", claim.member_index / kReplicaCount, membership.epoch,
                 DescribeChange(claim.base, membership));
    if (metadata_.member_id) {
      const bool is_last_voter = co_await IsLastVoter(claim, membership);
      CountBranch("retired member rejoins");
      tasks_.CancelAll();
      comparison_.CancelAll();
      retired_store_.reset();
      if (is_last_voter) {
        spdlog::info("no successor of this server has voted, so it keeps its records");
        metadata_.member_id = claim.successor.id;
        metadata_.membership = std::move(membership);
        metadata_.vote = {};
        metadata_.claim.reset();
        metadata_.predecessor.reset();
        co_await SaveDurably();
        co_return {};
      }
      CO_RETURN_IF_ERROR(CheckStoreIsErasable());
      metadata_.is_learner = true;  // The records are about to be incomplete.
      co_await SaveDurably();
      if (IsEnabled(SafetyRule::kRejoinDiscardsRecords)) co_await DiscardRows(store_);
    }
    const Member& predecessor = claim.base.members[claim.member_index % kReplicaCount];
    metadata_ = {.cluster_id = metadata_.cluster_id,
                 .set_count = metadata_.set_count,
                 .server_index = metadata_.server_index,
                 .member_id = claim.successor.id,
                 .member_index = claim.member_index,
                 .membership = std::move(membership),
                 .has_old_blobs = store_.GetStatistics().blob_count > 0,
                 .skipped_member_ids = ListSkippedMembers(claim.member_index / kReplicaCount)};
    if (predecessor.server_index != metadata_.server_index) metadata_.predecessor = predecessor;
    co_await SaveDurably();
    co_return {};
  }

  Result<> CheckRelease() {
    const size_t set_index = metadata_.member_index / kReplicaCount;
    // The layout decides, because a mistake in a configuration file must erase nothing.
    const bool is_set_removed = cluster_.map.GetLayout().GetSetState(set_index) == SetState::kRemoved &&
                                !MayHoldRestoredSlots(store_, metadata_);
    if (has_passed_barriers_ || is_set_removed || !IsEnabled(SafetyRule::kReleaseNeedsBarriers)) {
      RETURN_IF_ERROR(CheckStoreIsErasable());
      CountBranch("retired member released");
      spdlog::info("set {} has three copies without this server, which erases its store and becomes a spare",
                   set_index);
      return MakeError(kReleaseCode);
    }
    if (barrier_.IsEmpty() && survey_.IsSetComplete(set_index)) barrier_.Spawn(PassReleaseBarriers());
    return {};
  }

  Task<> PassReleaseBarriers() {
    has_passed_barriers_ = (co_await PassHealBarriers(GetSet(metadata_.member_index))).has_value();
    if (has_passed_barriers_) wake_.NotifyAll();
  }

  // An unusable store may have belonged to any set.
  Task<> DeleteOldStoresIfRedundant() {
    const auto is_complete = [this](size_t set_index) { return survey_.IsSetComplete(set_index); };
    if (has_deleted_old_stores_ || !std::ranges::all_of(survey_.ListSetsInService(), is_complete)) co_return;
    has_deleted_old_stores_ = true;
    if (const Result<> result = co_await DeleteSetAsideStores(disk_); !result)
      spdlog::warn("cannot delete the store that was set aside: {}", FormatError(result.error()));
  }

  Task<Result<>> HandleClaim(const ClaimMemberRequest& request) {
    const size_t index = request.member_index;
    const TimePoint deadline = scheduler_.GetTime() + options_.timing.quorum_timeout;
    ClusterSurvey survey(cluster_);
    co_await survey.Refresh();
    Result<> reachable;
    if (index < survey.GetMemberCount()) reachable = co_await CheckReachability(survey, index);
    if (metadata_.claim || metadata_.IsMember() || IsNamed())
      co_return MakeError(EBUSY, "it is joining a set");
    if (index >= survey_.GetMemberCount() || survey_.GetMember(index).id != request.member_id)
      co_return MakeError(EAGAIN, "the members of the set have changed");
    CO_RETURN_IF_ERROR(CheckCandidate(survey, index));
    CO_RETURN_IF_ERROR(reachable);
    claim_deadline_ = deadline;
    co_await StoreClaim({index, JoinCause::kOperator});
    wake_.NotifyAll();
    if (scheduler_.GetTime() > deadline) co_return MakeError(ETIMEDOUT, "its disk hangs");
    claim_deadline_ = kNoDeadline;
    co_return {};
  }

  ReplicaState GetState() const {
    if (store_.GetSyncLatency().pending >= options_.timing.disk_stall_timeout) return ReplicaState::kStalled;
    if (metadata_.IsRetired()) return ReplicaState::kRetired;
    return metadata_.claim || metadata_.member_id || IsNamed() ? ReplicaState::kRebuilding
                                                               : ReplicaState::kSpare;
  }

  ServerStatus GetStatus() {
    const StoreStatistics statistics = store_.GetStatistics();
    ServerStatus status{.state = GetState(),
                        .member_id = metadata_.member_id,
                        .member_index = metadata_.member_index,
                        .membership = metadata_.membership,
                        .failure_domain = options_.failure_domain,
                        .is_replacement_limited = policy_.IsLimited(),
                        .uptime_nanoseconds = (scheduler_.GetTime() - start_time_).count(),
                        .capacity_bytes = statistics.capacity_bytes,
                        .free_bytes = statistics.free_bytes,
                        .space = SetSpace(store_).MakeReport(),
                        .blob_count = statistics.blob_count,
                        .blob_bytes = statistics.blob_bytes};
    status.space.required_capacity_bytes = required_capacity_bytes_;
    status.incidents = incidents_.ListIncidents(scheduler_.GetTime());
    // The members of a cluster that starts do not vote yet.
    std::erase_if(status.incidents, [this](const Incident& incident) {
      return Duration(incident.age_nanoseconds) < 2 * options_.timing.quorum_timeout;
    });
    if (metadata_.member_id) status.membership = GetSet(metadata_.member_index).GetMembership();
    return status;
  }

  Task<> Serve(Caller caller, Request request) {
    const auto reply = [&]<typename Reply>(const Outcome<Reply>& outcome) {
      ReplyHeader header;
      header.extension.layout_version = cluster_.map.layout_version;
      header.extension.slot_map_version = cluster_.GetSlotMap().GetVersion();
      rpc_server_.SendReply(caller, std::move(header), outcome);
    };
    const auto refuse = [&](Status status) { reply(Outcome<EmptyReply>(tl::unexpected(status))); };
    const auto* read = std::get_if<ReadBlobsRequest>(&request);
    if (!IsWellFormed(request)) {
      refuse(Status::kMalformed);
    } else if (NeedsAdminKey(request) && caller.role != Role::kAdmin) {
      refuse(Status::kForbidden);
    } else if (!rpc_server_.HasCapacity(caller)) {
      refuse(Status::kBusy);
    } else if (std::holds_alternative<StatusRequest>(request)) {
      reply(Outcome<ServerStatus>(GetStatus()));
    } else if (const auto* known = std::get_if<GetSlotMapRequest>(&request)) {
      reply(Outcome<SlotMapReply>(cluster_.MakeSlotMapReply(*known)));
    } else if (const auto* merge = std::get_if<MergeSlotMapRequest>(&request)) {
      reply(co_await layout_recorder_.Merge(merge->map));
    } else if (const auto* claim = std::get_if<ClaimMemberRequest>(&request)) {
      const Result<> result = co_await HandleClaim(*claim);
      reply(Outcome<std::string>(result ? "" : result.error().message));
    } else if (const auto* handover = std::get_if<HandoverRequest>(&request);
               handover != nullptr && retired_store_) {
      reply(co_await retired_store_->ReadHandoverPage(*handover));
    } else if (const auto* start = std::get_if<WitnessStartRequest>(&request)) {
      reply(Outcome<StartVerdict>(co_await WitnessStart(store_, *start)));
    } else if (read != nullptr && metadata_.member_id) {
      reply(Outcome<ReadBlobsRequest::Reply>(co_await ReadStoredBlobs(store_, *read)));
    } else {
      refuse(Status::kRebuilding);
    }
  }

  Scheduler& scheduler_;
  Disk& disk_;
  Store& store_;
  const NodeOptions& options_;
  ReplicaMetadata metadata_;
  const TimePoint start_time_ = scheduler_.GetTime();
  ClusterClient cluster_;
  LayoutRecorder layout_recorder_{store_, cluster_};
  ClusterSurvey survey_{cluster_};
  ReplacementPolicy policy_{survey_, options_.timing};
  uint64_t required_capacity_bytes_ = 0;
  // An operator's claim that is not durable by then is cancelled, because the command has failed.
  TimePoint claim_deadline_ = kNoDeadline;
  IncidentLog incidents_{options_.timing};
  bool has_passed_barriers_ = false;
  bool has_checked_move_ = false;
  bool has_logged_address_ = false;
  bool has_logged_duplicate_ = false;
  bool has_logged_reachability_ = false;
  bool has_deleted_old_stores_ = false;
  Signal wake_{scheduler_};
  std::optional<RetiredStore> retired_store_;
  std::optional<Key> unshared_key_;  // The latest result of RetiredStore::FindUnsharedKey.
  RpcServer rpc_server_;
  TaskScope comparison_;
  TaskScope barrier_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<>> RunStandby(Scheduler& scheduler, Network& network, Disk& disk, Store& store,
                          const NodeOptions& options, ReplicaMetadata metadata) {
  Standby standby(scheduler, network, disk, store, options, std::move(metadata));
  co_return co_await standby.Run();
}

}  // namespace mendfs
