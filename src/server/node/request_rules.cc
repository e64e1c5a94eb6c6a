#include "server/node/request_rules.h"

#include <algorithm>

namespace mendfs {
namespace {

template <typename... Types>
bool IsAnyOf(const Request& request) {
  return (std::holds_alternative<Types>(request) || ...);
}

bool AreValidKeys(const std::vector<Key>& keys) {
  return keys.size() <= kMaxBatchCount && std::ranges::all_of(keys, IsValidKey);
}

// Only servers and administrative commands write it.
bool IsReservedRegister(const Key& key) {
  return GetKind(key) == KeyKind::kSlotGate || GetKind(key) == KeyKind::kLayout;
}

// More than the epochs allow. See DrawHistoryEpoch.
constexpr size_t kMaxHistorySize = size_t{1} << 17U;

bool IsValidMembership(const Membership& membership) {
  return membership.history.size() <= kMaxHistorySize && std::ranges::is_sorted(membership.history) &&
         std::ranges::all_of(membership.members,
                             [](const Member& member) { return member.address.size() <= kMaxAddressBytes; });
}

// The fields that several requests have.
bool HasValidCommonFields(const auto& request) {
  bool is_valid = true;
  if constexpr (requires { request.key; }) is_valid &= IsValidKey(request.key);
  if constexpr (requires { request.slot; }) is_valid &= request.slot < kSlotCount;
  if constexpr (requires { request.keys; }) is_valid &= AreValidKeys(request.keys);
  if constexpr (requires { request.begin; }) is_valid &= request.begin.size() <= kMaxScanBoundBytes;
  if constexpr (requires { request.address.size(); }) is_valid &= request.address.size() <= kMaxAddressBytes;
  if constexpr (requires { request.membership; }) is_valid &= IsValidMembership(request.membership);
  if constexpr (requires { request.header; }) {
    is_valid &=
        request.header.state <= ReplicaState::kDamaged && IsValidMembership(request.header.membership);
  }
  return is_valid;
}

bool HasValidFields(const auto& /*request*/) { return true; }

bool HasValidFields(const ReadRequest& request) {
  return request.lease_condition <= LeaseCondition::kIfIdle && request.renewals.size() <= kMaxRenewalCount &&
         std::ranges::all_of(request.renewals, IsValidKey, &LeaseRenewal::key);
}

bool HasValidFields(const PageLeaseRequest& request) {
  const Duration drop_duration(request.extension.drop_nanoseconds);
  return request.keys.size() <= kMaxRenewalCount && drop_duration >= Duration::zero() &&
         drop_duration <= kMaxLeaseDeadline;
}

// The acceptor checks the value.
bool HasValidFields(const AcceptRequest& request) {
  return request.record.value.size() <= kMaxValueBytes && request.blobs.size() <= kMaxNewBlobCount &&
         request.space_need <= SpaceNeed::kData;
}

bool HasValidFields(const AnnounceUnlinkRequest& request) { return request.unlink.IsValid(); }

bool HasValidFields(const UnlockRequest& request) {
  return request.silent_servers.size() <= kMaxSilentServerCount &&
         (!request.batch_result || request.batch_result->size() <= kMaxBatchResultBytes) &&
         (!request.transfer || request.transfer->record.value.size() <= kMaxTransferBytes);
}

bool HasValidFields(const ReadShardsRequest& request) {
  return std::ranges::all_of(request.keys, [](const Key& key) { return GetKind(key) == KeyKind::kGuard; });
}

bool HasValidFields(const PublishSummariesRequest& request) {
  return request.updates.size() <= kMaxBatchCount &&
         std::ranges::all_of(request.updates, [](const SummaryUpdate& update) {
           const FileId id = update.directory_id;
           return (update.stamp.slot - GetSlot(MakeGuardKey(id, 0))) % kSlotCount < GetShardCount(id) &&
                  update.stamp.slot < kSlotCount && update.stamp.clock <= kMaxClock;
         });
}

bool HasValidFields(const DescribeHostsRequest& request) {
  return request.host_ids.size() <= kMaxDescribedHostCount;
}

bool HasValidFields(const ForwardImportRequest& request) {
  return request.move_id != 0 && GetKind(request.key) == KeyKind::kInode &&
         request.record.value.size() <= kMaxValueBytes;
}

bool HasValidFields(const ListClosedSlotsRequest& request) {
  return request.slots.size() <= kSlotCount &&
         std::ranges::all_of(request.slots, [](Slot slot) { return slot < kSlotCount; });
}

bool HasValidFields(const ListReportedFilesRequest& request) {
  return request.slots.size() <= kMaxReportedSlotCount &&
         HasValidFields(ListClosedSlotsRequest{request.slots});
}

bool HasValidFields(const KeepOpenRequest& request) {
  return AreValidBuckets(request.buckets) &&
         std::ranges::none_of(request.buckets, [](const OpenFileBucket& bucket) {
           return std::ranges::binary_search(bucket.file_ids, kAnyFileId);
         });
}

bool HasValidFields(const ScanRequest& request) {
  return request.end.size() <= kMaxScanBoundBytes && (!request.guard_key || IsValidKey(*request.guard_key));
}

bool HasValidFields(const ScanLostRangeRequest& request) { return HasValidFields(request.MakeScan()); }

bool HasValidFields(const ListUndecidedKeysRequest& request) {
  return request.fence_clock <= kMaxClock && request.cursor.pending_begin.size() <= kMaxScanBoundBytes;
}

bool HasValidFields(const ProposeMembershipRequest& request) {
  return !request.successor ||
         (request.successor->epoch > request.epoch && IsValidMembership(*request.successor));
}

bool HasValidFields(const RecordMoveRequest& request) {
  const auto is_valid_move = [](const ServerMove& move) {
    return move.clock <= kMaxClock &&
           std::max(move.old_address.size(), move.address.size()) <= kMaxAddressBytes;
  };
  const auto is_valid_replica = [](const ReplicaAddress& replica) {
    return std::max(replica.address.size(), replica.observer_address.size()) <= kMaxAddressBytes;
  };
  return std::ranges::all_of(request.moves, is_valid_move) &&
         std::ranges::all_of(request.lost_replicas, is_valid_replica);
}

bool HasValidFields(const HealBarrierRequest& request) {
  return request.stage <= HealStage::kBlobs && request.excluded_replica.value_or(0) < kReplicaCount;
}

bool HasValidFields(const DigestRequest& request) {
  return request.items.size() <= kMaxBatchCount &&
         std::ranges::all_of(request.items, IsValidKey, &DigestItem::key);
}

// The handler checks the records.
bool HasValidFields(const CatchUpRequest& request) { return request.clock <= kMaxClock; }

bool HasValidFields(const ReadRangeRequest& request) {
  return request.begin < request.end && request.end.size() <= kMaxScanBoundBytes &&
         request.copy_clock <= kMaxClock && request.known_chunks.size() <= kMaxBatchCount;
}

bool HasValidFields(const FetchBlobsRequest& request) {
  return request.prefixes.size() <= kMaxMessageBlobCount &&
         std::ranges::all_of(request.prefixes, IsValidBlobPrefix) &&
         request.CountReplyBytes() <= kMaxBatchBytes;
}

bool HasValidFields(const ReadBlobsRequest& request) {
  return GetKind(request.key) == KeyKind::kInode && request.ranges.size() <= kMaxBatchCount &&
         request.CountReplyBytes() <= kMaxBatchBytes;
}

bool HasValidFields(const StartTrackerRequest& request) { return request.move_id != 0; }

bool HasValidFields(const SetLeaseDeadlineRequest& request) {
  const auto is_valid = [](int64_t nanoseconds) {
    return nanoseconds >= 0 && Duration(nanoseconds) <= kMaxLeaseDeadline;
  };
  return is_valid(request.delay_nanoseconds) && is_valid(request.hold_nanoseconds);
}

bool HasValidFields(const ImportSlotStateRequest& request) {
  const auto is_valid_shard = [&](const ShardChanges& shard) {
    return IsValidKey(shard.key) && GetKind(shard.key) == KeyKind::kGuard &&
           GetSlot(shard.key) == request.slot && shard.changes.IsValid();
  };
  const auto is_valid_unlink = [&](const AnnouncedUnlink& unlink) {
    return unlink.IsValid() && GetSlot(unlink.inode_key) == request.slot;
  };
  return request.move_id != 0 &&
         std::max(request.shards.size(), request.announced_unlinks.size()) <= kMaxBatchCount &&
         std::ranges::all_of(request.shards, is_valid_shard) &&
         std::ranges::all_of(request.announced_unlinks, is_valid_unlink);
}

bool HasValidFields(const ListBlobRangesRequest& request) {
  return GetKind(request.key) == KeyKind::kInode && request.blob_ids.size() <= kMaxBatchCount;
}

bool HasValidFields(const ListBlobWindowRequest& request) {
  return request.first_blob_key.empty() || IsValidBlobKey(request.first_blob_key);
}

bool HasValidFields(const ReadBlobWindowRequest& request) {
  return request.blob_indexes.size() <= kMaxBatchCount &&
         (request.offsets.empty() || request.offsets.size() == request.blob_indexes.size());
}

}  // namespace

bool IsWellFormed(const Request& request) {
  return std::visit([](const auto& each) { return HasValidCommonFields(each) && HasValidFields(each); },
                    request);
}

bool NeedsAdminKey(const Request& request) {
  if (const auto* accept = std::get_if<AcceptRequest>(&request)) return IsReservedRegister(accept->key);
  if (const auto* read = std::get_if<ReadRequest>(&request))
    return read->ballot && IsReservedRegister(read->key);
  return IsAnyOf<
      ScanLostRangeRequest, ListUndecidedKeysRequest, ReadVersionsRequest, PrepareRewriteRequest,
      SkipPeerRequest, WitnessStartRequest, HelloRequest, ListClientsRequest, FetchOpenFilesRequest,
      DigestRequest, FetchRequest, ListAuditsRequest, HealBarrierRequest, MergeMembershipRequest,
      ListBlobsRequest, SurveyClientsRequest, PublishSummariesRequest, CatchUpRequest, FetchBlobsRequest,
      ReadRangeRequest, ProposeMembershipRequest, ClaimMemberRequest, HandoverRequest, OfferBlobsRequest,
      ListBlobWindowRequest, ReadBlobWindowRequest, ConnectBackRequest, MergeSlotMapRequest,
      RecordMoveRequest, ListOlderProgramsRequest, StoreFeatureLevelsRequest, GetPublicationAgeRequest,
      ListAnnouncedUnlinksRequest, ListBlobRangesRequest, ListPendingUnlinksRequest, MeasureFreeSpaceRequest,
      StartTrackerRequest, PollTrackerRequest, SetLeaseDeadlineRequest, ListClosedSlotsRequest,
      ListReportedFilesRequest, ForwardImportRequest, ImportSlotStateRequest>(request);
}

bool NeedsVotingReplica(const Request& request, bool is_starting_with_open_files) {
  const auto needs_voter = [&]<typename RequestType>(const RequestType& each) {
    if constexpr (requires { each.allows_starting; })
      return !each.allows_starting || !is_starting_with_open_files;
    return kNeedsVotingReplica<RequestType>;
  };
  return std::visit(needs_voter, request);
}

}  // namespace mendfs
