// Serves one open replica: it routes requests to their handlers and runs the healers.
#pragma once

#include <functional>
#include <string>

#include "cluster/incident_log.h"
#include "rpc/rpc_server.h"
#include "server/heal/blobs/blob_auditor.h"
#include "server/heal/blobs/blob_window_server.h"
#include "server/heal/maintenance/lock_evictor.h"
#include "server/heal/maintenance/open_orphans.h"
#include "server/heal/maintenance/project_keeper.h"
#include "server/heal/maintenance/summary_monitor.h"
#include "server/heal/maintenance/summary_publisher.h"
#include "server/heal/maintenance/summary_writer.h"
#include "server/heal/maintenance/usage_counter.h"
#include "server/heal/membership/incomplete_log.h"
#include "server/heal/moves/slot_mover.h"
#include "server/heal/peer_monitor.h"
#include "server/heal/records/catch_up_receiver.h"
#include "server/heal/records/digest_exchange.h"
#include "server/node/abandoned_addresses.h"
#include "server/node/channel_table.h"
#include "server/node/health_sampler.h"
#include "server/node/layout_gossip.h"
#include "server/node/node.h"
#include "server/node/reachability_table.h"
#include "server/node/request_queue.h"
#include "server/node/request_rules.h"
#include "server/replica/acceptor.h"
#include "server/replica/lock_table.h"

namespace mendfs {

class Server {
 public:
  // See Identity for `handle_stop`.
  Server(Scheduler& scheduler, Network& network, Store& store, const NodeOptions& options,
         ReplicaMetadata metadata, std::function<void(Error)> handle_stop);

  Result<> Start(Network& network, const std::string& listen_address, const ServerIdentity& identity);
  ServerStatus GetStatus();
  // Queues the copy of a blob that the store has erased.
  void MarkDamagedFile(const Key& key, uint64_t blob_bytes);
  Task<> NameWitnesses() { return log_verifier_.NameWitnesses(); }
  Store& GetStore() const { return replica_.store; }
  WindowInstaller MakeWindowInstaller() { return {replica_, blob_copier_, blob_stream_.GetCopiedPages()}; }

 private:
  void AdmitRequest(const Caller& caller, Request& request);
  void Dispatch(const Caller& caller, Request& request);
  void Refuse(const Caller& caller, Status status);
  Status CheckRequest(const Caller& caller, const Request& request) const;
  template <typename RequestType>
  Task<> Serve(Caller caller, RequestType request);
  Task<> ServeBlobsBeforeVoting(Caller caller, ReadBlobsRequest request, Status refusal_status);
  ReplyHeader MakeReplyHeader(const Caller& caller = {});
  void HandleGateChange(Slot slot);
  bool RefusesGate(const AcceptRequest& request);
  Task<Outcome<AcceptReply>> AcceptWithinBudget(const Caller& caller, const AcceptRequest& request);
  Task<> RunHealers();
  Task<> EvictExpiredState();
  Task<> SurveyClientsAfterReplacements();

  Task<Outcome<Membership>> Handle(const Caller& caller, const PingRequest& request) const;
  Task<Outcome<ReadReply>> Handle(const Caller& caller, const ReadRequest& request);
  Task<Outcome<AcceptReply>> Handle(const Caller& caller, const AcceptRequest& request);
  Task<Outcome<ReadBlobsRequest::Reply>> Handle(const Caller& caller, const ReadBlobsRequest& request);
  Task<Outcome<ScanReply>> Handle(const Caller& caller, const ScanRequest& request);
  Task<Outcome<ScanReply>> Handle(const Caller& caller, const ScanLostRangeRequest& request);
  Task<Outcome<LockReply>> Handle(const Caller& caller, const LockRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const RenewLockRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const UnlockRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const AnnounceChannelRequest& request);
  Task<Outcome<PageLeaseRequest::Reply>> Handle(const Caller& caller, const PageLeaseRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const ReleasePageLeaseRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const ReleaseLeasesRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const RecallLeasesRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const AnnounceUnlinkRequest& request);
  Task<Outcome<ListAnnouncedUnlinksRequest::Reply>> Handle(const Caller& caller,
                                                           const ListAnnouncedUnlinksRequest& request) const;
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const CancelRequest& request);
  Task<Outcome<ReadShardsRequest::Reply>> Handle(const Caller& caller, const ReadShardsRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const PublishSummariesRequest& request);
  Task<Outcome<uint32_t>> Handle(const Caller& caller, const GetPublicationAgeRequest& request) const;
  Task<Outcome<ServerStatus>> Handle(const Caller& caller, const StatusRequest& request);
  static Task<Outcome<std::string>> Handle(const Caller& caller, const ProbeRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const ReachabilityReport& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const SurveyClientsRequest& request);
  Task<Outcome<ServerStatus>> Handle(const Caller& caller, const ProbeDiskRequest& request);
  Task<Outcome<KeepOpenReply>> Handle(const Caller& caller, const KeepOpenRequest& request);
  Task<Outcome<ListClientsRequest::Reply>> Handle(const Caller& caller, const ListClientsRequest& request);
  Task<Outcome<FetchOpenFilesRequest::Reply>> Handle(const Caller& caller,
                                                     const FetchOpenFilesRequest& request) const;
  Task<Outcome<UserCount>> Handle(const Caller& caller, const CountOtherUsersRequest& request) const;
  Task<Outcome<SilentHolders>> Handle(const Caller& caller, const FindSilentHoldersRequest& request);
  Task<Outcome<HelloReply>> Handle(const Caller& caller, const HelloRequest& request);
  Task<Outcome<DigestReply>> Handle(const Caller& caller, const DigestRequest& request);
  Task<Outcome<ReadRangeReply>> Handle(const Caller& caller, const ReadRangeRequest& request);
  Task<Outcome<CatchUpReply>> Handle(const Caller& caller, const CatchUpRequest& request);
  Task<Outcome<FetchBlobsRequest::Reply>> Handle(const Caller& caller, const FetchBlobsRequest& request);
  Task<Outcome<FetchRequest::Reply>> Handle(const Caller& caller, const FetchRequest& request);
  Task<Outcome<ListBlobRangesRequest::Reply>> Handle(const Caller& caller,
                                                     const ListBlobRangesRequest& request);
  Task<Outcome<PendingUnlinks>> Handle(const Caller& caller, const ListPendingUnlinksRequest& request);
  Task<Outcome<ListBlobsRequest::Reply>> Handle(const Caller& caller, const ListBlobsRequest& request);
  Task<Outcome<BlobWindowListing>> Handle(const Caller& caller, const ListBlobWindowRequest& request);
  Task<Outcome<ReadBlobWindowRequest::Reply>> Handle(const Caller& caller,
                                                     const ReadBlobWindowRequest& request);
  Task<Outcome<ListAuditsRequest::Reply>> Handle(const Caller& caller, const ListAuditsRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const HealBarrierRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const MergeMembershipRequest& request);
  Task<Outcome<ProposeMembershipReply>> Handle(const Caller& caller, const ProposeMembershipRequest& request);
  Task<Outcome<EmptyReply>> Handle(const Caller& caller, const OfferBlobsRequest& request);
  Task<Outcome<ListBlobOffersRequest::Reply>> Handle(const Caller& caller,
                                                     const ListBlobOffersRequest& request);
  Task<Outcome<AddressState>> Handle(const Caller& caller, const ConnectBackRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const RecordMoveRequest& request);
  Task<Outcome<HostTrafficReply>> Handle(const Caller& caller, const GetHostTrafficRequest& request) const;
  Task<Outcome<DescribeHostsRequest::Reply>> Handle(const Caller& caller,
                                                    const DescribeHostsRequest& request) const;
  Task<Outcome<ProgramList>> Handle(const Caller& caller, const ListOlderProgramsRequest& request) const;
  Task<Outcome<FeatureLevels>> Handle(const Caller& caller, const StoreFeatureLevelsRequest& request);
  Task<Outcome<ListUndecidedKeysReply>> Handle(const Caller& caller, const ListUndecidedKeysRequest& request);
  Task<Outcome<ReadVersionsRequest::Reply>> Handle(const Caller& caller, const ReadVersionsRequest& request);
  Task<Outcome<ReadReply>> Handle(const Caller& caller, const PrepareRewriteRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const SkipPeerRequest& request);
  Task<Outcome<StartVerdict>> Handle(const Caller& caller, const WitnessStartRequest& request);
  Task<Outcome<UsageReply>> Handle(const Caller& caller, const ReadUsageRequest& request);
  Task<Outcome<FreeSpaceReply>> Handle(const Caller& caller, const MeasureFreeSpaceRequest& request);
  Task<Outcome<TrackerId>> Handle(const Caller& caller, const StartTrackerRequest& request);
  Task<Outcome<PollTrackerReply>> Handle(const Caller& caller, const PollTrackerRequest& request);
  Task<Outcome<int64_t>> Handle(const Caller& caller, const SetLeaseDeadlineRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const ImportSlotStateRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const ForwardImportRequest& request);
  Task<Outcome<MoveStatus>> Handle(const Caller& caller, const GetMoveStatusRequest& request);
  Task<Outcome<ListReportedFilesRequest::Reply>> Handle(const Caller& caller,
                                                        const ListReportedFilesRequest& request) const;
  Task<Outcome<ListClosedSlotsRequest::Reply>> Handle(const Caller& caller,
                                                      const ListClosedSlotsRequest& request) const;
  Task<Outcome<SlotMapReply>> Handle(const Caller& caller, const GetSlotMapRequest& request);
  Task<Outcome<bool>> Handle(const Caller& caller, const MergeSlotMapRequest& request);
  // For the requests of a Standby.
  template <typename RequestType>
    requires kIsAnyOf<RequestType, ClaimMemberRequest, HandoverRequest>
  static Task<Outcome<typename RequestType::Reply>> Handle(const Caller& /*caller*/,
                                                           const RequestType& /*request*/) {
    co_return tl::unexpected(Status::kWrongEpoch);
  }

  TimePoint start_time_;
  bool has_loaded_open_files_ = false;
  std::string failure_domain_;
  Replica replica_;
  RpcServer rpc_server_;
  ChannelTable channels_{replica_.scheduler, replica_.timing.lease_duration, rpc_server_};
  LeaseTable leases_;
  PageLeaseTable page_leases_;
  LockTable locks_;
  Acceptor acceptor_;
  HealContext heal_context_;
  LayoutGossip layout_gossip_{heal_context_};
  PeerMonitor peer_monitor_;
  HealthSampler health_sampler_{replica_, peer_monitor_};
  LogVerifier log_verifier_;
  IncidentLog incidents_{replica_.timing};
  DigestExchange digests_;
  CatchUpReceiver catch_up_receiver_{heal_context_};
  BlobCopier blob_copier_;
  BlobStream blob_stream_{heal_context_, blob_copier_};
  BlobAuditor blob_auditor_;
  BlobWindowServer blob_windows_{replica_};
  OpenOrphans open_orphans_{heal_context_};
  LockEvictor lock_evictor_{heal_context_};
  SummaryPublisher summary_publisher_{heal_context_, peer_monitor_};
  SummaryWriter summary_writer_{heal_context_};
  SummaryMonitor summary_monitor_{heal_context_};
  UsageCounter usage_counter_{heal_context_, digests_};
  SlotMover slot_mover_{heal_context_};
  ProjectKeeper project_keeper_{heal_context_, peer_monitor_};
  ReachabilityTable reachability_{replica_.scheduler, replica_.timing, rpc_server_, channels_};
  AbandonedAddresses abandoned_addresses_{replica_.store};
  RequestQueue request_queue_;
  TaskScope tasks_;
};

}  // namespace mendfs
