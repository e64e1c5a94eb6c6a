// The wire code of each request. A code is never changed or used again. assigned_numbers.h reserves those
// from 100, and any other new request takes the next one below.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "protocol/messages.h"

namespace mendfs {

using RequestCode = uint16_t;

template <typename RequestType>
struct CodeOf {
  RequestCode code;
};

// clang-format off
inline constexpr std::tuple kRequestCodes{
    CodeOf<PingRequest>{0},
    CodeOf<ReadRequest>{1},
    CodeOf<AcceptRequest>{2},
    CodeOf<ReadBlobsRequest>{3},
    CodeOf<ScanRequest>{4},
    CodeOf<LockRequest>{5},
    CodeOf<UnlockRequest>{6},
    CodeOf<ReleaseLeasesRequest>{7},
    CodeOf<StatusRequest>{8},
    CodeOf<HelloRequest>{9},
    CodeOf<DigestRequest>{10},
    CodeOf<FetchRequest>{11},
    CodeOf<HealBarrierRequest>{12},
    CodeOf<MergeMembershipRequest>{13},
    CodeOf<ListBlobsRequest>{14},
    CodeOf<ListAuditsRequest>{15},
    CodeOf<ReadShardsRequest>{16},
    CodeOf<RenewLockRequest>{17},
    CodeOf<RecallLeasesRequest>{18},
    CodeOf<ProbeRequest>{19},
    CodeOf<ReachabilityReport>{20},
    CodeOf<SurveyClientsRequest>{21},
    CodeOf<ProbeDiskRequest>{22},
    CodeOf<CancelRequest>{23},
    CodeOf<KeepOpenRequest>{24},
    CodeOf<ListClientsRequest>{25},
    CodeOf<FetchOpenFilesRequest>{26},
    CodeOf<FindSilentHoldersRequest>{27},
    CodeOf<CountOtherUsersRequest>{28},
    CodeOf<AnnounceChannelRequest>{29},
    CodeOf<PublishSummariesRequest>{30},
    CodeOf<CatchUpRequest>{31},
    CodeOf<FetchBlobsRequest>{32},
    CodeOf<ReadRangeRequest>{33},
    CodeOf<ProposeMembershipRequest>{34},
    CodeOf<ClaimMemberRequest>{35},
    CodeOf<HandoverRequest>{36},
    CodeOf<OfferBlobsRequest>{37},
    CodeOf<ListBlobWindowRequest>{38},
    CodeOf<ReadBlobWindowRequest>{39},
    CodeOf<ListBlobOffersRequest>{40},
    CodeOf<ConnectBackRequest>{41},
    CodeOf<RecordMoveRequest>{42},
    CodeOf<ScanLostRangeRequest>{43},
    CodeOf<ListOlderProgramsRequest>{44},
    CodeOf<StoreFeatureLevelsRequest>{45},
    CodeOf<AnnounceUnlinkRequest>{46},
    CodeOf<PageLeaseRequest>{47},
    CodeOf<ReleasePageLeaseRequest>{48},
    CodeOf<ListUndecidedKeysRequest>{49},
    CodeOf<ReadVersionsRequest>{50},
    CodeOf<PrepareRewriteRequest>{51},
    CodeOf<SkipPeerRequest>{52},
    CodeOf<GetPublicationAgeRequest>{53},
    CodeOf<ListAnnouncedUnlinksRequest>{54},
    CodeOf<ListBlobRangesRequest>{55},
    CodeOf<ListPendingUnlinksRequest>{56},
    CodeOf<WitnessStartRequest>{64},
    CodeOf<StartTrackerRequest>{150},
    CodeOf<PollTrackerRequest>{151},
    CodeOf<SetLeaseDeadlineRequest>{152},
    CodeOf<ImportSlotStateRequest>{153},
    CodeOf<GetMoveStatusRequest>{160},
    CodeOf<ListClosedSlotsRequest>{161},
    CodeOf<ForwardImportRequest>{162},
    CodeOf<ListReportedFilesRequest>{163},
    CodeOf<GetSlotMapRequest>{168},
    CodeOf<MergeSlotMapRequest>{169},
    CodeOf<ReadUsageRequest>{170},
    CodeOf<MeasureFreeSpaceRequest>{180},
    CodeOf<GetHostTrafficRequest>{190},
    CodeOf<DescribeHostsRequest>{191},
};
// clang-format on

// Does not compile for a request that kRequestCodes lacks.
template <typename RequestType>
inline constexpr RequestCode kRequestCode = std::get<CodeOf<RequestType>>(kRequestCodes).code;

static_assert(std::apply(
                  [](auto... entries) {
                    const std::array codes{entries.code...};
                    return std::ranges::adjacent_find(codes, std::greater_equal()) == codes.end();
                  },
                  kRequestCodes),
              "kRequestCodes must have rising codes");

}  // namespace mendfs
