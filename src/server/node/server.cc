#include "server/node/server.h"

#include "server/heal/background_throttle.h"
#include "server/heal/blobs/old_blobs.h"
#include "server/heal/clock_follower.h"
#include "server/heal/maintenance/abandoned_changes.h"
#include "server/heal/maintenance/collector.h"
#include "server/heal/maintenance/unlink_resolver.h"
#include "server/heal/membership/abandoned_proposals.h"
#include "server/heal/membership/admission.h"
#include "server/heal/membership/adopted_address.h"
#include "server/heal/membership/gate_recovery.h"
#include "server/heal/membership/handover.h"
#include "server/heal/membership/lagging_peer.h"
#include "server/heal/open_file_exchange.h"
#include "server/heal/records/lost_key_repair.h"
#include "server/heal/space_exchange.h"
#include "server/node/gate_rules.h"
#include "server/node/move_announcer.h"
#include "server/node/request_rules.h"
#include "server/node/retired_store.h"
#include "server/node/server_faults.h"
#include "server/replica/blob_reads.h"
#include "server/replica/disk_monitor.h"
#include "server/replica/move_requests.h"

namespace mendfs {

Server::Server(Scheduler& scheduler, Network& network, Store& store, const NodeOptions& options,
               ReplicaMetadata metadata, std::function<void(Error)> handle_stop)
    : start_time_(scheduler.GetTime()),
      failure_domain_(options.failure_domain),
      replica_{scheduler, store, options.timing,
               Identity(scheduler, store, options.timing, std::move(metadata), options.GetAdvertisedAddress(),
                        std::move(handle_stop))},
      rpc_server_([this](const Caller& caller, Request request) { AdmitRequest(caller, request); },
                  [this] { return MakeReplyHeader(); }),
      leases_(scheduler, options.timing.lease_duration,
              [this](LeaseTable::HolderId holder, const Key& key) {
                rpc_server_.Send(channels_.GetConnection(holder),
                                 EncodeMessage(MakeReplyHeader(), key, false));
              }),
      page_leases_(replica_,
                   [this](LeaseTable::HolderId holder, const Key& key) {
                     rpc_server_.Send(channels_.GetConnection(holder),
                                      EncodeMessage(MakeReplyHeader(), key, true));
                   }),
      locks_(scheduler, options.timing.lock_duration),
      acceptor_(replica_, leases_, page_leases_),
      heal_context_(replica_, network, options.cluster_map),
      peer_monitor_(heal_context_),
      log_verifier_(heal_context_, peer_monitor_, options.store.trusts_disk_flushes),
      digests_(heal_context_, peer_monitor_),
      blob_copier_(heal_context_),
      blob_auditor_(heal_context_, blob_copier_, blob_stream_),
      request_queue_(scheduler, replica_.timing, replica_.queue_delay,
                     std::bind_front(&Server::Dispatch, this)) {
  acceptor_.add_unpublished_sets = std::bind_front(&SummaryMonitor::AddUnpublishedSets, &summary_monitor_);
  // The holder has not asked for this, and may be in the middle of a read of its cached pages.
  page_leases_.handle_expiry = [this](std::string_view key, TimePoint /*expiry*/) {
    blob_auditor_.RetainGarbage(Key(key));
  };
  replica_.gates.AddListener(std::bind_front(&Server::HandleGateChange, this));
  for (const auto& [slot, stored] : replica_.gates.GetStored()) HandleGateChange(slot);
}

// The reply to a report of open files must show a move from the turn on in which its gate is stored.
void Server::HandleGateChange(Slot slot) {
  if (const std::optional<SlotLocation> location = replica_.gates.FindLocation(slot))
    heal_context_.GetCluster().MergeSlotLocation(*location);
  if (replica_.gates.GetState(slot) == GateState::kMoved) locks_.WithdrawWaiters(slot);
  EndOutdatedMove(replica_, slot);
}

Result<> Server::Start(Network& network, const std::string& listen_address, const ServerIdentity& identity) {
  RETURN_IF_ERROR(rpc_server_.Listen(network, listen_address, identity));
  // Any other replica checks its address with the first header of a peer, which may know of a later move.
  if (replica_.identity.IsSoleSurvivor()) replica_.identity.MergeMembership({});
  for (const size_t peer_index : replica_.identity.GetPeerIndexes())
    tasks_.Spawn(peer_monitor_.Run(peer_index));
  tasks_.Spawn(MonitorDisk(replica_));
  tasks_.Spawn(AnnounceMoves(heal_context_, peer_monitor_, abandoned_addresses_));
  tasks_.Spawn(LogServerIncidents(heal_context_, peer_monitor_, incidents_, health_sampler_));
  tasks_.Spawn(layout_gossip_.Run());
  tasks_.Spawn(EvictExpiredState());
  tasks_.Spawn(reachability_.EvictPeriodically());
  tasks_.Spawn(RunHealers());
  return {};
}

Task<> Server::RunHealers() {
  co_await heal_context_.open_files.Load();
  has_loaded_open_files_ = true;
  co_await replica_.announced_unlinks.Load();
  co_await AdmitReplica(heal_context_, peer_monitor_, log_verifier_, blob_copier_);
  replica_.store.ForbidBlockingReads();
  tasks_.Spawn(RecoverGates(heal_context_));
  tasks_.Spawn(digests_.ReportDeferredKeys());
  tasks_.Spawn(RestoreRemainingLostKeys(heal_context_, peer_monitor_));
  tasks_.Spawn(TakeOverInheritedKeys(heal_context_, peer_monitor_));
  for (const size_t peer_index : replica_.identity.GetPeerIndexes()) {
    tasks_.Spawn(PollPeerSpace(heal_context_, peer_index));
    tasks_.Spawn(TrackLaggingPeer(heal_context_, peer_monitor_, digests_, peer_index));
  }
  tasks_.Spawn(UpdateStepLimits(replica_));
  tasks_.Spawn(FollowClusterClock(heal_context_, acceptor_.GetClockLimit()));
  tasks_.Spawn(lock_evictor_.Run());
  tasks_.Spawn(SurveyClientsAfterReplacements());
  tasks_.Spawn(log_verifier_.ClearSkipsAfterReturns());
  tasks_.Spawn(FinishAbandonedProposals(heal_context_));
  tasks_.Spawn(ProposeAdoptedAddress(heal_context_, peer_monitor_));
  tasks_.Spawn(ProposeOfflineChanges(heal_context_, peer_monitor_));
  for (const size_t peer_index : replica_.identity.GetPeerIndexes())
    tasks_.Spawn(ExchangeOpenFiles(heal_context_, peer_index));
  co_await replica_.scheduler.SwitchPriority(TaskPriority::kRepair);
  for (const size_t peer_index : replica_.identity.GetPeerIndexes()) tasks_.Spawn(digests_.Run(peer_index));
  tasks_.Spawn(SettleAbandonedChanges(heal_context_));
  tasks_.Spawn(ResolveAnnouncedUnlinks(heal_context_));
  tasks_.Spawn(summary_publisher_.Run());
  tasks_.Spawn(slot_mover_.Run());
  tasks_.Spawn(project_keeper_.Run());
  tasks_.Spawn(blob_auditor_.Run());
  tasks_.Spawn(blob_auditor_.PrioritizeSingleCopies());
  co_await replica_.scheduler.SwitchPriority(TaskPriority::kCleanup);
  tasks_.Spawn(DeleteUnusedOrphans(heal_context_, open_orphans_));
  tasks_.Spawn(DropOldTombstones(heal_context_));
  tasks_.Spawn(SweepOldBlobs(heal_context_));
}

// An idle client probes only the server that it cannot reach, and would keep reporting it as a failed member.
Task<> Server::SurveyClientsAfterReplacements() {
  const std::array<Member, kReplicaCount>& members = replica_.identity.GetMetadata().membership.members;
  while (true) {
    const std::array<Member, kReplicaCount> earlier_members = members;
    while (!replica_.identity.IsVoting() ||
           std::ranges::equal(members, earlier_members, {}, &Member::server_index, &Member::server_index))
      co_await replica_.scheduler.Sleep(replica_.timing.digest_interval);
    co_await reachability_.SurveyClients(EncodeMessage(MakeReplyHeader(), Key()));
  }
}

// Requests evict as they go. This returns the memory of an idle server.
Task<> Server::EvictExpiredState() {
  constexpr size_t kMaxVisitCount = 8192;
  while (true) {
    co_await replica_.scheduler.Sleep(replica_.timing.promise_lifetime / 8);
    replica_.records.SetPromiseLifetime(replica_.queue_delay.ExtendTimeout(replica_.timing.promise_lifetime));
    replica_.records.EvictStates(kMaxVisitCount);
    leases_.EvictExpired(kMaxVisitCount);
    page_leases_.EvictExpired(kMaxVisitCount);
    channels_.EvictExpired();
    locks_.EvictExpired();
    replica_.trackers.EvictExpired();
    blob_windows_.EvictExpired();
  }
}

ReplyHeader Server::MakeReplyHeader(const Caller& caller) {
  Identity& identity = replica_.identity;
  const ClusterClient& cluster = heal_context_.GetCluster();
  const auto to_microseconds = [](Duration duration) {
    return static_cast<uint32_t>(std::min<int64_t>(duration / 1us, UINT32_MAX));
  };
  return {.clock = identity.GetClock().Tick(),
          .epoch = identity.IsVoting() ? identity.GetEpoch() : 0,
          .history_digest = identity.GetMetadata().membership.ComputeHistoryDigest(),
          .free_reserve_percent = replica_.space.GetFreeReservePercent(),
          .used_percent = replica_.space.GetUsedPercent(),
          .is_catching_up = replica_.IsCatchingUp(),
          .sync_microseconds = to_microseconds(
              std::max(replica_.store.GetSyncLatency().GetEstimate(), replica_.store.GetReadStall())),
          .queue_microseconds = to_microseconds(request_queue_.GetDelay(caller)),
          .peak_queue_microseconds =
              caller.role == Role::kAdmin ? to_microseconds(replica_.queue_delay.Get()) : 0,
          .recovery_counts = identity.GetMetadata().recovery_counts,
          .extension = {.slot_map_version = cluster.GetSlotMap().GetVersion(),
                        .layout_version = cluster.map.layout_version}};
}

Status Server::CheckRequest(const Caller& caller, const Request& request) const {
  if (!IsWellFormed(request)) return Status::kMalformed;
  if (caller.role != Role::kAdmin && (NeedsAdminKey(request) || !caller.flags.IsEmpty()))
    return Status::kForbidden;
  // A lease may have passed to the channel's next connection, and a late release must not end it.
  if (!rpc_server_.IsConnected(caller)) return Status::kBusy;
  if (std::holds_alternative<AcceptRequest>(request) && caller.role != Role::kAdmin &&
      replica_.identity.IsVoting() && !replica_.identity.AcceptsClientWrites())
    return Status::kBusy;
  const bool is_starting = replica_.identity.GetState() == ReplicaState::kStarting;
  if (!NeedsVotingReplica(request, is_starting && has_loaded_open_files_) || replica_.identity.IsVoting())
    return Status::kOk;
  if (replica_.identity.GetState() == ReplicaState::kStalled) return Status::kStalled;
  return replica_.identity.GetState() <= ReplicaState::kVoting ? Status::kStarting : Status::kRebuilding;
}

void Server::Refuse(const Caller& caller, Status status) {
  rpc_server_.SendReply<EmptyReply>(caller, MakeReplyHeader(caller), tl::unexpected(status));
}

void Server::AdmitRequest(const Caller& caller, Request& request) {
  if (rpc_server_.HasCapacity(caller)) {
    request_queue_.Add(caller, request);
  } else {
    Refuse(caller, Status::kBusy);
  }
}

void Server::Dispatch(const Caller& caller, Request& request) {
  const Status status = CheckRequest(caller, request);
  auto* blob_read = std::get_if<ReadBlobsRequest>(&request);
  const bool is_learner =
      status == Status::kRebuilding && replica_.identity.GetState() == ReplicaState::kRebuilding;
  if (status == Status::kOk) {
    std::visit([&](auto& each) { tasks_.Spawn(Serve(caller, std::move(each))); }, request);
  } else if (blob_read != nullptr && (is_learner || status == Status::kStarting)) {
    tasks_.Spawn(ServeBlobsBeforeVoting(caller, std::move(*blob_read), status));
  } else {
    Refuse(caller, status);
  }
}

// A server that has restarted or rejoined its set may have the only copy of a blob, and its admission may
// wait for a rewrite that needs that blob. Replies with `refusal_status` if it has none of the blobs.
Task<> Server::ServeBlobsBeforeVoting(Caller caller, ReadBlobsRequest request, Status refusal_status) {
  Outcome<ReadBlobsRequest::Reply> outcome = co_await ReadStoredBlobs(replica_.store, request);
  if (std::ranges::none_of(*outcome, &std::optional<BlobBytes>::has_value))
    outcome = tl::unexpected(refusal_status);
  rpc_server_.SendReply(caller, MakeReplyHeader(caller), outcome);
}

template <typename RequestType>
Task<> Server::Serve(Caller caller, RequestType request) {
  const Identity& identity = replica_.identity;
  const Epoch epoch = identity.GetEpoch();
  const RecoveryCounts recovery_counts = identity.GetMetadata().recovery_counts;
  if (kCountsAsLoad<RequestType> && caller.role != Role::kAdmin)
    replica_.store.GetBackgroundBudget().RecordRequest();
  // Only healers and administrative commands hold the admin key.
  if (kMayWaitForBackground<RequestType> && caller.role == Role::kAdmin)
    co_await replica_.scheduler.SwitchPriority(GetBackgroundPriority(request, caller.flags));
  const auto can_answer = [&] {
    return !kNeedsVotingReplica<RequestType> || (identity.IsVoting() && identity.GetEpoch() == epoch);
  };
  const TimePoint start_time = replica_.scheduler.GetTime();
  Outcome<typename RequestType::Reply> outcome = tl::unexpected(Status::kWrongEpoch);
  std::optional<SlotLocation> redirect;
  if constexpr (kIsGated<RequestType>) {
    const GatedRequest gated = MakeGatedRequest(request, caller.flags);
    while (can_answer()) {
      GateVerdict verdict = CheckGates(replica_.gates, gated);
      if (verdict.status == Status::kPending) verdict = co_await WaitForGates(replica_, gated);
      if (verdict.status != Status::kOk || !can_answer()) {
        outcome = tl::unexpected(verdict.status);
        if (verdict.status == Status::kWrongSet) redirect = replica_.gates.FindLocation(verdict.slot);
        if (verdict.status == Status::kBusy) redirect = SlotLocation{verdict.slot};
        break;
      }
      const uint64_t change_count = CountGateChanges(replica_.gates, gated);
      outcome = co_await Handle(caller, request);
      const bool is_outdated = kIsCheckedAfterHandler<RequestType> &&
                               change_count != CountGateChanges(replica_.gates, gated) &&
                               IsEnabled(SafetyRule::kGateIsCheckedAfterWait);
      if (!is_outdated && (outcome || outcome.error() != Status::kWrongSet)) break;
      CountBranch("gate changed during a request");
    }
  } else if (can_answer()) {
    outcome = co_await Handle(caller, request);
  }
  if constexpr (std::is_same_v<RequestType, ReadBlobsRequest>) {
    if (!outcome && outcome.error() == Status::kWrongSet)
      redirect = replica_.gates.FindLocation(GetSlot(request.key));
  }
  if constexpr (std::is_same_v<RequestType, AcceptRequest>) {
    replica_.counters.accept_latency.Record(replica_.scheduler.GetTime() - start_time);
  } else if constexpr (std::is_same_v<RequestType, ReadRequest> ||
                       std::is_same_v<RequestType, ReadBlobsRequest>) {
    replica_.counters.read_latency.Record(replica_.scheduler.GetTime() - start_time);
  }
  // The header of a vote must name the epoch in which the vote was cast.
  if (!can_answer()) outcome = tl::unexpected(Status::kWrongEpoch);
  ReplyHeader header = MakeReplyHeader(caller);
  header.recovery_counts = recovery_counts;
  header.extension.redirect = redirect;
  rpc_server_.SendReply(caller, std::move(header), outcome);
}

}  // namespace mendfs
