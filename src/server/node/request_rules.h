// What a request must satisfy before it reaches its handler.
#pragma once

#include "base/scheduler.h"
#include "protocol/messages.h"
#include "rpc/request_flags.h"

namespace mendfs {

// Keys are valid, and every field is within its limit in protocol/limits.h.
bool IsWellFormed(const Request& request);
// REQUIRES: IsWellFormed(request).
bool NeedsAdminKey(const Request& request);
// `is_starting_with_open_files`: the replica is starting, and has loaded its OpenFileTable.
bool NeedsVotingReplica(const Request& request, bool is_starting_with_open_files);

template <typename RequestType, typename... Types>
inline constexpr bool kIsAnyOf = (std::is_same_v<RequestType, Types> || ...);

template <typename RequestType>
inline constexpr bool kNeedsVotingReplica =
    !kIsAnyOf<RequestType, StatusRequest, ProbeDiskRequest, HelloRequest, MergeMembershipRequest,
              OfferBlobsRequest, ReleaseLeasesRequest, ReleasePageLeaseRequest, UnlockRequest,
              RenewLockRequest, ReachabilityReport, SurveyClientsRequest, CancelRequest,
              AnnounceChannelRequest, GetSlotMapRequest, MergeSlotMapRequest, ListBlobWindowRequest,
              ReadBlobWindowRequest, ScanLostRangeRequest, ListOlderProgramsRequest, ListUndecidedKeysRequest,
              ReadVersionsRequest, PrepareRewriteRequest, SkipPeerRequest, WitnessStartRequest,
              ListClientsRequest, FetchOpenFilesRequest, ListAnnouncedUnlinksRequest,
              ListPendingUnlinksRequest, GetHostTrafficRequest, DescribeHostsRequest>;

// A client's requests of these types make the server busy. See BackgroundBudget.
template <typename RequestType>
inline constexpr bool kCountsAsLoad =
    kIsAnyOf<RequestType, ReadRequest, AcceptRequest, ReadBlobsRequest, ScanRequest>;

// A digest chooses its own priority.
template <typename RequestType>
inline constexpr bool kMayWaitForBackground =
    (kNeedsVotingReplica<RequestType> ||
     kIsAnyOf<RequestType, ListBlobWindowRequest, ReadBlobWindowRequest>) &&
    !kIsAnyOf<RequestType, PingRequest, LockRequest, KeepOpenRequest, ListClientsRequest,
              FetchOpenFilesRequest, DigestRequest, ProbeRequest, ProposeMembershipRequest,
              StoreFeatureLevelsRequest, GetPublicationAgeRequest, StartTrackerRequest, PollTrackerRequest,
              SetLeaseDeadlineRequest, ImportSlotStateRequest>;

// Nearly all Paxos rounds of a healer delete orphans. But clients wait for a round that holds the FIFO lock,
// and the readers of a directory's inode wait until a new or rewritten summary is chosen.
// Clients also wait for the rounds on a gate, and for the imports of a sealed slot.
TaskPriority GetBackgroundPriority(const auto& request, RequestFlags flags) {
  if constexpr (requires { request.key; }) {
    if (GetKind(request.key) == KeyKind::kSlotGate) return TaskPriority::kForeground;
  }
  if constexpr (requires { request.is_urgent; }) {
    if (flags.import_move_id != 0)
      return request.is_urgent ? TaskPriority::kForeground : TaskPriority::kRepair;
  }
  if constexpr (requires { request.yields_to_lock; }) {
    if (request.ballot && !request.yields_to_lock && !request.is_promise_optional)
      return TaskPriority::kForeground;
  }
  if constexpr (requires { request.ballot; })
    return request.ballot ? TaskPriority::kCleanup : TaskPriority::kRepair;
  if constexpr (requires { request.space_need; }) {
    const bool may_be_summary =
        request.space_need == SpaceNeed::kInPlaceChange ||
        (!request.predecessor && request.blobs.empty() && GetKind(request.key) == KeyKind::kInode);
    return request.holds_lock || may_be_summary ? TaskPriority::kForeground : TaskPriority::kCleanup;
  }
  return TaskPriority::kRepair;
}

}  // namespace mendfs
