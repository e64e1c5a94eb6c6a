// A client's view of one replica set: three channels, the epoch, and the calls in flight.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>

#include "base/task.h"
#include "cluster/membership.h"
#include "cluster/timing.h"
#include "rpc/channel.h"
#include "rpc/history_filter.h"
#include "rpc/member_discovery.h"
#include "rpc/quorum_prober.h"
#include "rpc/sync_reports.h"
#include "rpc/upload_limiter.h"

namespace mendfs {

class CallBase;
class ClusterClient;

using ReplicaOrder = std::array<size_t, kReplicaCount>;

class ReplicaSet {
 public:
  ReplicaSet(ClusterClient& cluster, size_t set_index);

  ClusterClient& GetCluster() const { return cluster_; }
  size_t GetIndex() const { return set_index_; }
  const Timing& GetTiming() const;
  // After this long, a silent replica is pinged and another one is asked. It grows with the latency of the
  // set, because hedges and pings feed congestion. See journal/scale.md.
  Duration GetHedgeDelay() const;
  // While the replicas that were asked keep answering, another one is not asked before this long.
  Duration GetQueuedHedgeDelay() const;
  // What a request waits for a quorum. Zero unless the set is overloaded or distant.
  Duration GetMedianLatency() const;
  // Adds to `timeout` what several rounds wait for a quorum, if the set is overloaded.
  Duration ExtendTimeout(Duration timeout) const;
  // Multiplies a limit on the silence of a replica by up to four, if most of the set is slow.
  Duration ScaleSilence(Duration limit) const;
  Duration GetMaxSyncLatency() const { return sync_reports_.GetMaxLatency(); }
  // After this long, callers avoid a silent replica.
  Duration GetUnresponsiveSilence() const { return 3 * GetHedgeDelay(); }
  // The hedge delay for a ping, which waits neither in a server's queue nor for its disk.
  Duration GetPingTimeout() const;
  // For a call that only this replica can answer, at intervals of the ping timeout. Makes the replica
  // unresponsive after three of them, if the others answer pings. The hedge delay of a busy set is longer.
  void CheckLiveness(size_t replica_index);
  // Must precede the bookkeeping of each reply. See PathDelay.
  void RecordSilence(size_t replica_index);
  UploadLimiter& GetUploadLimiter() { return upload_limiter_; }
  Channel& GetChannel(size_t replica_index) { return channels_[replica_index]; }
  ServerIdentity MakeIdentity(size_t replica_index) const;
  Epoch GetEpoch() const { return epoch_; }
  void ObserveEpoch(Epoch epoch) { epoch_ = std::max(epoch_, epoch); }
  // The latest that any server has reported. Its epoch may be ahead of the voters'.
  const Membership& GetMembership() const { return membership_; }
  // Ignores `membership` unless it supersedes the known one.
  void MergeMembership(const Membership& membership);
  // For a server of this set. A voter's membership may also replace a diverged one: see HistorySwitch.
  void MergeStatus(const ServerStatus& status);
  MemberDiscovery& GetDiscovery() { return discovery_; }
  // Starts a search if the set has no quorum. A server that still answers may not know of its replacement.
  void SearchMembersIfLost();

  // Rotates the replicas by `hash`, and moves back one with a long queue, those that are catching up, the
  // unresponsive ones and the failing ones, each behind the former.
  ReplicaOrder OrderReplicas(uint64_t hash);
  // The order in which all clients ask for votes. The first two replicas therefore agree, and the third one
  // can take its accepts in batches. The first one has the FIFO locks, so a long queue does not move it.
  ReplicaOrder OrderVoters();
  void ProbeUnresponsiveReplicas();
  // The replica's syncs take much longer than those of both others, which answer.
  bool IsDiskLagging(size_t replica_index) const;
  // The replica keeps answering, but much later than both others.
  bool AreRepliesDelayed(size_t replica_index) const;
  // Two replicas are not known to be failing.
  bool HasQuorum() const;
  QuorumProber& GetProber() { return prober_; }
  // Fails with EROFS once two replicas have been failing for the quorum timeout, or the outage timeout.
  Task<Result<>> WaitForQuorum() { return prober_.WaitForQuorum(); }
  // When the second replica began to fail, or kNoDeadline.
  TimePoint GetQuorumLossTime() const;
  // A replica has failed the authentication, and none has ever passed it.
  bool RejectsKey() const;
  // So many addresses lead to other servers than the expected ones that no quorum remains.
  bool IsMisconfigured() const;
  // A quorum is reachable and no replica is known to be full.
  bool AcceptsNewFiles() const;
  // From the latest reply of a voter.
  std::optional<int> GetUsedPercent() const { return used_percent_; }
  // No two replicas lacked the space in their latest replies.
  bool HasSpace(SpaceNeed need) const;
  // Calls ClusterClient::handle_recall, and then tells the replica.
  void StartLeaseRelease(size_t replica_index, Key key);
  tl::unexpected<Error> MakeNoQuorumError() const;

 private:
  friend class CallBase;
  friend class Channel;

  ReplicaOrder OrderByHealth(uint64_t hash);
  // Moves the replica at `position` behind the next one, if it has a long queue and that one is healthy.
  void DemoteLongQueue(ReplicaOrder& order, size_t position) const;
  void RecordQueueDelay(size_t replica_index, Duration delay);
  void HandleReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder);
  void HandlePingReply(size_t replica_index, const ReplyHeader& header, Decoder& decoder);
  void MergeVoterMembership(const Membership& membership);
  void SetMembership(const Membership& membership);
  Task<> ReleaseLease(size_t replica_index, Key key);
  void UpdateDelays();
  // The channel has passed a held request to its bulk connection. `transfer` is empty if that has refused it.
  void HandleLateTransfer(size_t replica_index, RequestId id, std::optional<TransferNumber> transfer);
  void HandleDisconnect(size_t replica_index, DisconnectType type);

  ClusterClient& cluster_;
  size_t set_index_;
  Duration silence_hedge_delay_;
  // Of Channel::GetLatency. It counts as zero from latency_expiry_, since an overload ends without a reply.
  Duration median_latency_{};
  TimePoint latency_expiry_;
  bool has_received_reply_ = false;
  std::optional<int> used_percent_;
  Epoch epoch_ = 0;
  Membership membership_;
  HistoryFilter history_filter_;
  // Until then, the replica's requests count as waiting much longer than those of both others.
  std::array<TimePoint, kReplicaCount> long_queue_expiries_{TimePoint::min(), TimePoint::min(),
                                                            TimePoint::min()};
  RequestId last_request_id_ = kPingId;
  absl::flat_hash_map<RequestId, CallBase*> calls_;
  std::array<Channel, kReplicaCount> channels_;
  SyncReports sync_reports_;
  QuorumProber prober_;
  UploadLimiter upload_limiter_;
  MemberDiscovery discovery_{*this, set_index_};
  TaskScope lease_releases_;
};

}  // namespace mendfs
