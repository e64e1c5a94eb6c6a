// The request handlers of Server.
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "cluster/layout.h"
#include "protocol/unverified_gates.h"
#include "server/heal/maintenance/free_space.h"
#include "server/heal/maintenance/lost_announcements.h"
#include "server/heal/membership/external_witness.h"
#include "server/heal/membership/range_export.h"
#include "server/heal/moves/import_accept.h"
#include "server/heal/records/record_transfer.h"
#include "server/heal/records/undecided_keys.h"
#include "server/node/server.h"
#include "server/replica/blob_reads.h"
#include "server/replica/disk_monitor.h"
#include "server/replica/move_requests.h"
#include "server/replica/stored_feature_levels.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentBlobReads = 32;

template <typename Reply>
Task<Outcome<Reply>> RefuseRequest(Status status) {
  co_return tl::unexpected(status);
}

bool HasMoved(const Replica& replica, const Key& key, RequestFlags flags) {
  return replica.gates.CheckKey(key, flags) == Status::kWrongSet;
}

std::optional<int64_t> CountNanoseconds(std::optional<Duration> duration) {
  return duration ? std::optional(duration->count()) : std::nullopt;
}

// See KeepOpenReply::moved_slots.
std::vector<SlotLocation> ListMovedSlots(const SlotGates& gates, const std::vector<OpenFileBucket>& buckets) {
  std::vector<SlotLocation> locations;
  if (gates.GetStored().empty()) return locations;
  std::bitset<kSlotCount> is_visited;
  for (const OpenFileBucket& bucket : buckets) {
    for (const FileId file_id : bucket.file_ids) {
      const auto slot = static_cast<Slot>(file_id % kSlotCount);
      if (is_visited[slot]) continue;
      is_visited.set(slot);
      const std::optional<SlotLocation> location = gates.FindLocation(slot);
      if (location && gates.IsForeign(slot)) locations.push_back(*location);
    }
  }
  return locations;
}

}  // namespace

Task<Outcome<Membership>> Server::Handle(const Caller& /*caller*/, const PingRequest& /*request*/) const {
  co_return replica_.identity.GetMetadata().membership;
}

Task<Outcome<ReadReply>> Server::Handle(const Caller& caller, const ReadRequest& request) {
  if (request.yields_to_lock && locks_.IsLocked(request.key))
    return RefuseRequest<ReadReply>(Status::kPreempted);
  if (replica_.lost_keys.AffectsRequest(request)) return RefuseRequest<ReadReply>(Status::kBusy);
  return acceptor_.Read(request, channels_.GetChannelId(caller.connection_id), caller.flags);
}

// A frozen mover with an old layout must not start an import into a set that the operator is removing.
bool Server::RefusesGate(const AcceptRequest& request) {
  if (GetKind(request.key) != KeyKind::kSlotGate || !request.predecessor) return false;
  const ClusterMap& map = heal_context_.GetCluster().map;
  const Result<Value> value = Decode<Value>(request.record.value);
  return value && value->FindGate() != nullptr && value->FindGate()->state == GateState::kImporting &&
         map.GetLayout().GetSetState(replica_.identity.GetSetIndex()) >= SetState::kDraining;
}

Task<Outcome<AcceptReply>> Server::AcceptWithinBudget(const Caller& caller, const AcceptRequest& request) {
  uint64_t byte_count = 0;
  for (const BlobBytes& blob : request.blobs) byte_count += blob.GetSize();
  const DiskPermit permit = co_await replica_.store.GetBackgroundBudget().AcquireDisk(byte_count);
  if (!replica_.identity.IsVoting()) co_return tl::unexpected(Status::kRebuilding);
  co_return co_await acceptor_.Accept(request, caller.role, LeaseTable::kNoHolder, caller.flags);
}

Task<Outcome<AcceptReply>> Server::Handle(const Caller& caller, const AcceptRequest& request) {
  if (replica_.lost_keys.AffectsRequest(request)) return RefuseRequest<AcceptReply>(Status::kBusy);
  if (RefusesGate(request)) return RefuseRequest<AcceptReply>(Status::kStaleMove);
  if (caller.flags.import_move_id != 0 && !request.is_urgent && !request.blobs.empty())
    return AcceptWithinBudget(caller, request);
  // Releases travel on the control connection. One could be overtaken by an accept on any other.
  const ChannelId channel_id = channels_.GetChannelId(caller.connection_id);
  return acceptor_.Accept(request, caller.role,
                          channel_id != caller.connection_id ? channel_id : LeaseTable::kNoHolder,
                          caller.flags);
}

Task<Outcome<ScanReply>> Server::Handle(const Caller& /*caller*/, const ScanRequest& request) {
  if (request.guard_key && replica_.lost_keys.Contains(*request.guard_key))
    co_return tl::unexpected(Status::kBusy);
  // Before the scan, which may miss a record that is restored meanwhile.
  std::vector<LostKey> lost_keys = replica_.lost_keys.List({request.begin, request.end});
  Outcome<ScanReply> reply = co_await acceptor_.Scan(request);
  if (!reply) co_return reply;
  std::erase_if(lost_keys,
                [&](const LostKey& lost) { return reply->next_key && lost.key >= *reply->next_key; });
  if (!lost_keys.empty() && !request.lists_lost_keys) co_return tl::unexpected(Status::kBusy);
  reply->lost_keys = std::move(lost_keys);
  co_return reply;
}

Task<Outcome<ScanReply>> Server::Handle(const Caller& caller, const ScanLostRangeRequest& request) {
  const KeyRange range{request.begin, request.end};
  if (std::ranges::any_of(replica_.lost_keys.GetUnlistedRanges(),
                          [&](const KeyRange& lost) { return lost.Overlaps(range); }))
    co_return tl::unexpected(Status::kBusy);
  if (replica_.identity.GetState() > ReplicaState::kVoting) co_return tl::unexpected(Status::kRebuilding);
  co_return co_await Handle(caller, request.MakeScan());
}

Task<Outcome<ReadBlobsRequest::Reply>> Server::Handle(const Caller& caller, const ReadBlobsRequest& request) {
  if (rpc_server_.IsAbandoned(caller)) co_return tl::unexpected(Status::kBusy);
  if (request.is_repair) co_return co_await ReadStoredBlobs(replica_.store, request);
  if (request.ranges.empty()) blob_auditor_.RetainGarbage(request.key);
  ReadBlobsRequest::Reply reply(request.ranges.size());
  const auto read_range = [&](const BlobRange& range, std::optional<BlobBytes>& output) -> Task<> {
    output = co_await ReadBlobRange(replica_.store, request.key, range);
    if (!output && !replica_.gates.IsForeign(GetSlot(request.key)))
      tasks_.Spawn(blob_copier_.CopyRequestedBlob(request.key, range.blob));
  };
  TaskGroup reads(replica_.scheduler);
  for (size_t index = 0; index < reply.size(); ++index) {
    co_await reads.WaitUntilBelow(kMaxConcurrentBlobReads);
    if (rpc_server_.IsAbandoned(caller)) break;
    reads.Spawn(read_range(request.ranges[index], reply[index]));
  }
  co_await reads.WaitForAll();
  // Blobs are immutable, so a former owner may return those that it still has.
  const bool has_all_ranges =
      !reply.empty() && std::ranges::all_of(reply, &std::optional<BlobBytes>::has_value);
  if (!has_all_ranges && HasMoved(replica_, request.key, caller.flags))
    co_return tl::unexpected(Status::kWrongSet);
  co_return reply;
}

Task<Outcome<LockReply>> Server::Handle(const Caller& caller, const LockRequest& request) {
  const auto is_connected = [&] { return rpc_server_.IsConnected(caller); };
  LockReply reply = co_await locks_.Lock(request, is_connected);
  if (!reply.batch && HasMoved(replica_, request.key, caller.flags))
    co_return tl::unexpected(Status::kWrongSet);
  co_return reply;
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const RenewLockRequest& request) {
  locks_.Renew(request);
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const UnlockRequest& request) {
  locks_.Unlock(request);
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& caller, const AnnounceChannelRequest& request) {
  if (channels_.AddConnection(caller.connection_id, request)) {
    leases_.RepeatRecalls(channels_.GetChannelId(caller.connection_id));
    page_leases_.RepeatRecalls(channels_.GetChannelId(caller.connection_id));
  }
  co_return EmptyReply{};
}

Task<Outcome<PageLeaseRequest::Reply>> Server::Handle(const Caller& caller, const PageLeaseRequest& request) {
  co_return co_await page_leases_.GrantLeases(request, channels_.GetChannelId(caller.connection_id));
}

Task<Outcome<bool>> Server::Handle(const Caller& caller, const ReleasePageLeaseRequest& request) {
  page_leases_.Release(request.key, channels_.GetChannelId(caller.connection_id));
  co_return true;
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& caller, const ReleaseLeasesRequest& request) {
  const LeaseTable::HolderId holder = channels_.GetChannelId(caller.connection_id);
  for (const Key& key : request.keys) {
    if (GetKind(key) == KeyKind::kEntry && IsEnabled(SafetyRule::kLeaseIsObservation))
      acceptor_.RecordObservation(key, request.shown_stamp_clock);
    leases_.Release(key, holder);
  }
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const RecallLeasesRequest& request) {
  if (leases_.HasLeases(request.key)) co_await leases_.Recall(request.key);
  co_return EmptyReply{};
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const AnnounceUnlinkRequest& request) {
  // The attributes of an open file must not depend on the set of the commit key.
  const Key& key = request.unlink.inode_key;
  if (heal_context_.open_files.CountOtherUsers(request.client_id, GetFileId(key)) > 0 ||
      heal_context_.open_files.HasLostReports() ||
      replica_.gates.Get(GetSlot(key)).MayLackReport(GetFileId(key)))
    co_return false;
  co_return co_await acceptor_.AnnounceUnlink(request.unlink);
}

Task<Outcome<ListAnnouncedUnlinksRequest::Reply>> Server::Handle(
    const Caller& /*caller*/, const ListAnnouncedUnlinksRequest& /*request*/) const {
  co_return co_await ReadAnnouncedUnlinks(replica_.store);
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& caller, const CancelRequest& request) {
  rpc_server_.CancelRead(caller.connection_id, request.request_id);
  co_return EmptyReply{};
}

Task<Outcome<ReadShardsRequest::Reply>> Server::Handle(const Caller& caller,
                                                       const ReadShardsRequest& request) {
  if (caller.role != Role::kAdmin) ++replica_.counters.read_count;
  ReadShardsRequest::Reply shards;
  for (const Key& key : request.keys) {
    const RowPins pins = co_await replica_.records.LoadRows(key, KeyAccess::kRead);
    if (replica_.lost_keys.Contains(key)) co_return tl::unexpected(Status::kBusy);
    shards.push_back(replica_.records.LoadShard(key));
    if (request.is_observation && IsEnabled(SafetyRule::kShardReadIsObservation))
      acceptor_.RecordObservation(key, shards.back().recent.GetLatestClock());
  }
  co_await replica_.WaitUntilDurable();
  co_return shards;
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const PublishSummariesRequest& request) {
  return summary_writer_.WriteSummaries(request);
}

Task<Outcome<uint32_t>> Server::Handle(const Caller& /*caller*/,
                                       const GetPublicationAgeRequest& request) const {
  co_return summary_publisher_.GetPublicationAge(request.set_index);
}

Task<Outcome<ServerStatus>> Server::Handle(const Caller& /*caller*/, const StatusRequest& /*request*/) {
  co_return GetStatus();
}

Task<Outcome<SlotMapReply>> Server::Handle(const Caller& /*caller*/, const GetSlotMapRequest& request) {
  co_return heal_context_.GetSession().cluster.MakeSlotMapReply(request);
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const MergeSlotMapRequest& request) {
  return layout_gossip_.GetRecorder().Merge(request.map);
}

Task<Outcome<std::string>> Server::Handle(const Caller& /*caller*/, const ProbeRequest& request) {
  co_return request.padding.substr(0, kProbeBytes);
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& caller, const ReachabilityReport& request) {
  reachability_.AddReport(caller, request);
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const SurveyClientsRequest& /*request*/) {
  co_await reachability_.SurveyClients(EncodeMessage(MakeReplyHeader(), Key()));
  co_return EmptyReply{};
}

Task<Outcome<ServerStatus>> Server::Handle(const Caller& /*caller*/, const ProbeDiskRequest& /*request*/) {
  co_await ProbeDisk(replica_);
  co_return GetStatus();
}

Task<Outcome<KeepOpenReply>> Server::Handle(const Caller& /*caller*/, const KeepOpenRequest& request) {
  const Outcome<BucketVersions> versions =
      heal_context_.open_files.Merge(request.client_id, request.sequence, {}, request.buckets);
  co_await replica_.WaitUntilDurable();
  if (!versions) co_return tl::unexpected(versions.error());
  co_return KeepOpenReply{*versions, ListMovedSlots(replica_.gates, request.buckets)};
}

Task<Outcome<ListClientsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                        const ListClientsRequest& /*request*/) {
  ListClientsRequest::Reply summaries = heal_context_.open_files.ListClients();
  co_await replica_.WaitUntilDurable();
  co_return summaries;
}

Task<Outcome<FetchOpenFilesRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                           const FetchOpenFilesRequest& request) const {
  co_return heal_context_.open_files.ListBuckets(request);
}

Task<Outcome<UserCount>> Server::Handle(const Caller& /*caller*/,
                                        const CountOtherUsersRequest& request) const {
  const SlotGate gate = replica_.gates.Get(GetSlot(MakeInodeKey(request.file_id)));
  co_return UserCount{
      heal_context_.open_files.CountOtherUsers(request.client_id, request.file_id),
      gate.MayLackReport(request.file_id) ? std::optional(gate.other_set_index) : std::nullopt};
}

Task<Outcome<SilentHolders>> Server::Handle(const Caller& /*caller*/,
                                            const FindSilentHoldersRequest& request) {
  const RowPins pins = co_await replica_.records.LoadRows(request.key, KeyAccess::kRead);
  co_return lock_evictor_.FindSilentHolders(request.key);
}

Task<Outcome<HelloReply>> Server::Handle(const Caller& /*caller*/, const HelloRequest& request) {
  return peer_monitor_.HandleHello(request);
}

Task<Outcome<DigestReply>> Server::Handle(const Caller& /*caller*/, const DigestRequest& request) {
  return digests_.HandleDigest(request);
}

Task<Outcome<ReadRangeReply>> Server::Handle(const Caller& /*caller*/, const ReadRangeRequest& request) {
  return HandleReadRange(replica_, request);
}

Task<Outcome<CatchUpReply>> Server::Handle(const Caller& /*caller*/, const CatchUpRequest& request) {
  return catch_up_receiver_.HandleCatchUp(request);
}

Task<Outcome<FetchBlobsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                       const FetchBlobsRequest& request) {
  co_return co_await ReadBlobPrefixes(replica_.store, request.prefixes);
}

Task<Outcome<FetchRequest::Reply>> Server::Handle(const Caller& /*caller*/, const FetchRequest& request) {
  return HandleFetch(heal_context_, request);
}

Task<Outcome<ListAuditsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                       const ListAuditsRequest& request) {
  co_return co_await blob_auditor_.ListIncompleteFiles(request.begin);
}

Task<Outcome<BlobWindowListing>> Server::Handle(const Caller& /*caller*/,
                                                const ListBlobWindowRequest& request) {
  co_return co_await blob_windows_.ListWindow(request);
}

Task<Outcome<ReadBlobWindowRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                           const ReadBlobWindowRequest& request) {
  co_return blob_windows_.ReadWindow(request);
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const HealBarrierRequest& request) {
  // An accepted proposal may still replace a member.
  const ReplicaMetadata& metadata = replica_.identity.GetMetadata();
  // A source must not release a slot whose import this set may have lost.
  if (replica_.gates.AreUnverified()) co_return tl::unexpected(Status::kBusy);
  if (!replica_.lost_keys.IsEmpty() || metadata.vote.accepted) co_return tl::unexpected(Status::kBusy);
  // The lost blobs of such a segment have no audit yet.
  if (request.stage == HealStage::kBlobs && replica_.store.GetStatistics().damaged_segment_count > 0)
    co_return tl::unexpected(Status::kBusy);
  const bool is_complete = request.stage == HealStage::kRecords
                               ? co_await digests_.BringPeersUpToDate(request.excluded_replica)
                               : co_await blob_auditor_.CopyAllMissingBlobs();
  co_await replica_.WaitUntilDurable();
  if (!is_complete) co_return tl::unexpected(Status::kBusy);
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const MergeMembershipRequest& request) {
  replica_.identity.MergeMembership(request.membership);
  co_await replica_.WaitUntilDurable();
  co_return EmptyReply{};
}

Task<Outcome<EmptyReply>> Server::Handle(const Caller& /*caller*/, const OfferBlobsRequest& request) {
  heal_context_.GetRetiredMembers().AddOffer(request);
  co_return EmptyReply{};
}

Task<Outcome<ListBlobOffersRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                           const ListBlobOffersRequest& /*request*/) {
  co_return heal_context_.GetRetiredMembers().ListOffers();
}

Task<Outcome<AddressState>> Server::Handle(const Caller& /*caller*/, const ConnectBackRequest& request) {
  if (abandoned_addresses_.Contains(request.server_index, request.address))
    co_return AddressState::kAbandoned;
  ServerConnection server(heal_context_.GetPeers().GetCluster(), request.server_index, request.address);
  const Result<ServerStatus> status = co_await server.Call(StatusRequest{}, replica_.timing.round_timeout);
  if (!status) co_return AddressState::kUnreachable;
  // The sender is no member, so a member's answer comes from another machine with its index.
  const auto is_member = [&](const Member& member) {
    return member.server_index == request.server_index && member.id == status->member_id;
  };
  co_return std::ranges::any_of(replica_.identity.GetMetadata().membership.members, is_member)
      ? AddressState::kUnreachable
      : AddressState::kReachable;
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const RecordMoveRequest& request) {
  co_await abandoned_addresses_.RecordMove(request);
  co_await replica_.WaitUntilDurable();
  co_return true;
}

Task<Outcome<ProposeMembershipReply>> Server::Handle(const Caller& /*caller*/,
                                                     const ProposeMembershipRequest& request) {
  if (request.epoch != replica_.identity.GetEpoch()) co_return tl::unexpected(Status::kWrongEpoch);
  const ProposeMembershipReply reply = replica_.identity.VoteOnMembership(request);
  co_await replica_.WaitUntilDurable();
  co_return reply;
}

Task<Outcome<ListBlobRangesRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                           const ListBlobRangesRequest& request) {
  co_return co_await ListStoredRanges(replica_.store, request);
}

Task<Outcome<PendingUnlinks>> Server::Handle(const Caller& /*caller*/,
                                             const ListPendingUnlinksRequest& request) {
  co_return co_await ListPendingUnlinks(replica_, request);
}

Task<Outcome<ListBlobsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                      const ListBlobsRequest& request) {
  std::vector<std::string> blob_keys = co_await replica_.store.ListBlobs({request.begin}, kMaxBatchCount);
  const RowPins pins = co_await replica_.store.PinRows(Table::kBlobs, blob_keys);
  ListBlobsRequest::Reply prefixes;
  for (std::string& blob_key : blob_keys) {
    BlobPrefix prefix{.size = replica_.store.GetBlobSize(blob_key)};
    prefix.key = std::move(blob_key);
    // A part of a blob that cannot grow has no id. ListBlobRangesRequest shows it.
    if (IsValidBlobKey(prefix.key) && prefix.size < GetBlobId(prefix.key).size) prefix.size = 0;
    prefixes.push_back(std::move(prefix));
  }
  co_await replica_.WaitUntilDurable();
  co_return prefixes;
}

Task<Outcome<HostTrafficReply>> Server::Handle(const Caller& /*caller*/,
                                               const GetHostTrafficRequest& /*request*/) const {
  co_return HostTrafficReply{(replica_.scheduler.GetTime() - start_time_).count(),
                             rpc_server_.GetHostTraffic().PackTraffic()};
}

Task<Outcome<DescribeHostsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                          const DescribeHostsRequest& request) const {
  co_return rpc_server_.GetHostTraffic().DescribeHosts(request.host_ids);
}

Task<Outcome<ProgramList>> Server::Handle(const Caller& /*caller*/,
                                          const ListOlderProgramsRequest& request) const {
  co_return rpc_server_.ListOlderPrograms(request);
}

Task<Outcome<FeatureLevels>> Server::Handle(const Caller& /*caller*/,
                                            const StoreFeatureLevelsRequest& /*request*/) {
  const FeatureLevels levels = LoadFeatureLevels(replica_.store);
  co_await replica_.WaitUntilDurable();
  co_return levels;
}

Task<Outcome<ListUndecidedKeysReply>> Server::Handle(const Caller& /*caller*/,
                                                     const ListUndecidedKeysRequest& request) {
  return HandleListUndecidedKeys(replica_, request);
}

Task<Outcome<ReadVersionsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                         const ReadVersionsRequest& request) {
  return HandleReadVersions(replica_, request);
}

Task<Outcome<ReadReply>> Server::Handle(const Caller& /*caller*/, const PrepareRewriteRequest& request) {
  return HandlePrepareRewrite(replica_, acceptor_, request);
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const SkipPeerRequest& request) {
  co_return log_verifier_.HandleSkipPeer(request);
}

Task<Outcome<StartVerdict>> Server::Handle(const Caller& /*caller*/, const WitnessStartRequest& request) {
  co_return co_await WitnessStart(replica_.store, request);
}

Task<Outcome<UsageReply>> Server::Handle(const Caller& /*caller*/, const ReadUsageRequest& request) {
  return usage_counter_.ReadUsage(request);
}

Task<Outcome<FreeSpaceReply>> Server::Handle(const Caller& /*caller*/,
                                             const MeasureFreeSpaceRequest& request) {
  co_return co_await MeasureFreeSpace(heal_context_, digests_, request);
}

Task<Outcome<TrackerId>> Server::Handle(const Caller& /*caller*/, const StartTrackerRequest& request) {
  co_return HandleStartTracker(replica_, request);
}

Task<Outcome<PollTrackerReply>> Server::Handle(const Caller& /*caller*/, const PollTrackerRequest& request) {
  return HandlePollTracker(replica_, page_leases_, request);
}

Task<Outcome<int64_t>> Server::Handle(const Caller& /*caller*/, const SetLeaseDeadlineRequest& request) {
  co_return HandleSetLeaseDeadline(replica_, request);
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const ImportSlotStateRequest& request) {
  return HandleImportSlotState(replica_, request);
}

Task<Outcome<bool>> Server::Handle(const Caller& /*caller*/, const ForwardImportRequest& request) {
  return HandleForwardImport(slot_mover_.GetContext(), request);
}

Task<Outcome<MoveStatus>> Server::Handle(const Caller& /*caller*/, const GetMoveStatusRequest& /*request*/) {
  co_return slot_mover_.GetStatus();
}

Task<Outcome<ListClosedSlotsRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                            const ListClosedSlotsRequest& request) const {
  co_return ListClosedSlots(heal_context_, request.slots);
}

Task<Outcome<ListReportedFilesRequest::Reply>> Server::Handle(const Caller& /*caller*/,
                                                              const ListReportedFilesRequest& request) const {
  co_return ListReportedFiles(heal_context_, request.slots);
}

void Server::MarkDamagedFile(const Key& key, uint64_t blob_bytes) {
  const uint64_t file_bytes = std::max(replica_.records.LoadState(key).traits.file_bytes, blob_bytes);
  replica_.records.GetAudits().Mark(key, file_bytes, /*may_have_garbage=*/false);
}

ServerStatus Server::GetStatus() {
  const Store& store = replica_.store;
  const StoreStatistics statistics = store.GetStatistics();
  const TurnStatistics turns = replica_.scheduler.GetTurnStatistics();
  ServerStatus status{
      .state = replica_.identity.GetState(),
      .member_id = replica_.identity.GetMetadata().member_id,
      .member_index = replica_.identity.GetMetadata().member_index,
      .membership = replica_.identity.GetMetadata().membership,
      .failure_domain = failure_domain_,
      .is_sole_survivor = replica_.identity.IsSoleSurvivor(),
      .needs_repair_mark = replica_.identity.GetMetadata().needs_repair_mark,
      .uptime_nanoseconds = (replica_.scheduler.GetTime() - start_time_).count(),
      .pending_sync_nanoseconds = store.GetSyncLatency().pending.count(),
      .response_delay_nanoseconds = health_sampler_.GetResponseDelay().count(),
      .record_count = CountRecords(store),
      .audit_count = AuditTable::GetTotals(store).file_count,
      .audit_bytes = AuditTable::GetTotals(store).file_bytes,
      .missing_blob_age_nanoseconds = CountNanoseconds(replica_.records.GetAudits().GetMissingBlobAge()),
      .unsettled_count = replica_.records.GetWorkTables().GetUnsettledCount() +
                         store.GetRowCount(Table::kChangedShards) +
                         replica_.announced_unlinks.GetItems().size(),
      .open_orphan_count = open_orphans_.GetCount(),
      .tombstone_count = replica_.records.GetWorkTables().GetTombstoneCount(),
      .capacity_bytes = statistics.capacity_bytes,
      .free_bytes = statistics.free_bytes,
      .is_full = store.GetSpaceLevel() != SpaceLevel::kAvailable,
      .space = replica_.space.MakeReport(),
      .blob_count = statistics.blob_count,
      .blob_bytes = statistics.blob_bytes,
      .damaged_blob_count = statistics.damaged_blob_count,
      .lost_key_count = replica_.lost_keys.GetCount(),
      .scrubbed_bytes = statistics.scrubbed_bytes,
      .incidents = incidents_.ListIncidents(replica_.scheduler.GetTime()),
      .longest_turn_nanoseconds = turns.longest_turn.count(),
      .long_turn_count = turns.long_turn_count,
      .blocking_read_count = statistics.blocking_read_count,
      .corrupt_message_count = rpc_server_.GetCorruptMessageCount() + heal_context_.GetCorruptMessageCount(),
      .counters = replica_.counters,
      .client_count = reachability_.CountClients(),
      .client_failures = reachability_.ListFailures(),
      .adoptions = replica_.identity.GetMetadata().adoptions};
  status.is_newly_formatted = replica_.identity.GetMetadata().is_newly_formatted;
  status.skipped_member_ids = replica_.identity.GetMetadata().skipped_member_ids;
  // An incident outlasts its fault, and this one makes the set unavailable.
  std::erase_if(status.incidents, [this](const Incident& incident) {
    return incident.subject == kUnverifiedGatesSubject && !replica_.gates.AreUnverified();
  });
  for (const size_t peer_index : replica_.identity.GetPeerIndexes()) {
    status.backlogs[peer_index] = replica_.records.GetWorkTables().GetBacklog(peer_index);
    // The missed log counts a file once for each of its logged versions.
    status.backlogs[peer_index].file_bytes =
        std::min(status.backlogs[peer_index].file_bytes, status.blob_bytes);
    status.backlogs[peer_index].age_nanoseconds = CountNanoseconds(digests_.GetBacklogAge(peer_index));
    status.backlogs[peer_index].was_recently_behind = digests_.WasRecentlyBehind(peer_index);
    status.backlogs[peer_index].failure_count = health_sampler_.GetFailureCount(peer_index);
    status.awaited_peers[peer_index] = log_verifier_.GetAwaitedPeers()[peer_index];
    status.backlogs[peer_index].is_reachable = peer_monitor_.GetHeader(peer_index).has_value();
  }
  return status;
}

}  // namespace mendfs
