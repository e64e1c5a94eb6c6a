// A client's connections to one replica. The channel owns the control connection, which it opens on demand,
// and tracks whether the replica answers on it. Large requests go to its BulkConnection.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/network.h"
#include "base/scheduler.h"
#include "rpc/bulk_connection.h"
#include "rpc/envelope.h"
#include "rpc/held_requests.h"
#include "rpc/progress_sampler.h"
#include "rpc/reconnector.h"

namespace mendfs {

class ReplicaSet;

struct SendResult {
  bool is_accepted = false;
  std::optional<TransferNumber> transfer;  // Set if the request has gone to the bulk connection already.
};

// Gives the header's feature levels to `network`. Fails with EBADMSG, and with kIdentityMismatchCode if one
// end is too old for the cluster.
Result<ReplyHeader> DecodeReplyHeader(Decoder& decoder, Network& network);

class Channel final : public ConnectionHandler {
 public:
  Channel(ReplicaSet& set, size_t replica_index, std::string address);

  // Refuses the request if the replica is known to be unreachable. Never blocks.
  SendResult Send(const OutgoingRequest& request);
  // Sends the request within Timing::third_replica_delay, and before any later one. Its reply is ignored.
  void SendLater(OutgoingRequest request);
  // Best effort: sends only on an existing connection.
  void SendOneWay(const Request& request, RequestFlags flags = {});
  // Pings the replica if it is silent or failing, and replaces connections that make no progress.
  void Probe(bool pings_healthy_replica = false);
  void SendPing();
  // Starts to find out whether the existing connections still work.
  void VerifyConnections();
  // Pings the replica, and counts it as silent for `silence`, which another client has observed, until it
  // answers. That can make it unresponsive, but not failing.
  void AdoptSilence(Duration silence);
  void SetAddress(const std::string& address);

  // The replica votes and has answered within about three hedge delays.
  bool IsAnswering() const;
  // Callers should wait for the replica: it answers, and neither its disk nor its replies lag.
  bool IsResponsive() const;
  // A recent transfer advanced only slowly. A silence then means a full queue or TCP's backoff, and a new
  // connection would only add to the load.
  bool IsCongested() const { return scheduler_.GetRecentTime() < congestion_expiry_; }
  // Since when the replica has been unreachable or not voting, if it is. The replica may have recovered while
  // the channel was idle, so that failure counts from the next request, until a close or a reply confirms it.
  std::optional<TimePoint> GetFailureTime() const;
  // For how long a reply has been due, without Scheduler::GetTurnOverrun.
  Duration GetSilence() const;
  // How long a due reply has recently taken, counted from the previous message.
  Duration GetAverageSilence() const { return average_silence_; }
  // For how long the requests of this channel wait in the server's queue, by its latest reply.
  Duration GetQueueDelay() const { return queue_delay_; }
  // How long a request currently takes, whether it waits in the server, in the network or in this process.
  // Zero if the replica does not vote.
  Duration GetLatency() const {
    return failure_time_ ? Duration() : std::max(queue_delay_, average_latency_);
  }
  // The shorter round trip of the last two pings, so that a single pause does not count.
  Duration GetPingDelay() const;
  // The shortest round trip so far, which a later overload of the replica does not raise. Zero if unknown.
  Duration GetMinRoundTrip() const { return min_round_trip_.value_or(Duration::zero()); }
  Duration GetLastPingDuration() const { return last_ping_duration_; }
  TimePoint GetLastReplyTime() const { return last_reply_time_; }
  // When the setup, a request or a reply last advanced on the otherwise silent control connection.
  TimePoint GetProgressTime() const { return progress_time_; }
  BulkConnection& GetBulkConnection() { return bulk_connection_; }
  const BulkConnection& GetBulkConnection() const { return bulk_connection_; }
  bool HasSpace(SpaceNeed need) const { return IsSatisfied(need, free_reserve_percent_); }
  bool IsFull() const { return !HasSpace(SpaceNeed::kData); }
  bool HasReportedCatchingUp() const { return is_catching_up_; }
  // The replica says so, or has only just answered again and may not know yet what it has missed.
  bool IsCatchingUp() const { return is_catching_up_ || scheduler_.GetRecentTime() < recovery_expiry_; }
  bool IsConnected() const { return connection_ != nullptr; }
  const std::string& GetAddress() const { return address_; }
  const Error& GetLastError() const { return last_error_; }

 private:
  friend class BulkConnection;
  friend class Reconnector;

  void HandleMessage(Buffer message) override;
  void HandleClose(const Error& error) override;

  const Timing& GetTiming() const;
  std::unique_ptr<Connection> OpenConnection(ConnectionHandler& handler);
  std::unique_ptr<Connection> OpenReplacement(ConnectionHandler& handler);
  // `reply` answers a ping on `connection`.
  void ReplaceConnection(std::unique_ptr<Connection> connection, Buffer reply);
  void RecordCloseCause(const Error& error);
  void AnnounceConnection();
  void DropConnection();
  void HandleBulkReply(const ReplyHeader& header, Decoder& decoder);
  void HandleBulkClose(DisconnectType type);

  bool NeedsBulkConnection(const TrafficClass& traffic_class) const;
  bool HasQueueSpace() const;
  void RestartSilence();
  // The part of the silence since the connection last made progress.
  Duration GetStallDuration() const { return GetSilence() - progress_sampler_.GetExplainedSilence(); }
  void CheckSilentConnection();
  SendResult SendNow(const OutgoingRequest& request);
  void SendDeferredRequests();
  void SendHeldRequests(RequestId answered_id);
  Task<> SendDeferredRequestsAfterDelay();
  bool Transmit(const Fragments& request);
  // Bytes have taken `delay` to advance, while no reply measures the latency.
  void RecordTransitDelay(Duration delay);
  // `start_time` is when the pause before this progress began.
  void RecordCongestion(TimePoint start_time);
  // Attributes a stall to congestion, and returns true, if any channel of the set has recently had one.
  bool ResumeCongestion();
  // A stall of the next transfers is otherwise taken for a congestion that has ended.
  void ForgetOldCongestion();
  void RecordRoundTrip();
  void RecordDelays(const ReplyHeader& header);
  void RecordLatency(Duration latency);
  void FinishPing();
  void RecordStatus(const ReplyHeader& header);
  void RecordFailure(const Error& error, TimePoint now);
  void FinishRecheck(TimePoint now);

  ReplicaSet& set_;
  Scheduler& scheduler_;
  size_t replica_index_;
  std::string address_;
  AnnounceChannelRequest announcement_;           // Of the latest control connection.
  size_t outstanding_count_ = 0;                  // Without the long polls.
  absl::flat_hash_set<RequestId> long_poll_ids_;  // Unanswered.
  bool is_ping_outstanding_ = false;
  bool is_silent_ = false;  // It has been found unresponsive since its latest message.
  uint8_t free_reserve_percent_ = 100;
  bool is_catching_up_ = false;
  TimePoint silence_start_;
  Duration initial_turn_overrun_{};  // At silence_start_.
  ProgressSampler progress_sampler_;
  TimePoint recovery_expiry_ = TimePoint::min();
  Duration average_silence_{};
  Duration queue_delay_{};
  Duration average_latency_{};
  // One request at a time is timed, so that a pause of this process gives one sample.
  std::optional<std::pair<RequestId, TimePoint>> timed_request_;
  std::optional<Duration> min_round_trip_;
  std::optional<TimePoint> first_request_time_;  // Since the connection was idle, until the next reply.
  TimePoint ping_time_;
  Duration last_ping_duration_{};
  Duration ping_delay_{};
  TimePoint next_ping_time_ = TimePoint::min();
  TimePoint next_connect_time_ = TimePoint::min();
  Duration connect_backoff_{};
  std::optional<TimePoint> failure_time_;
  // A request after this time begins a recheck of failure_time_.
  TimePoint failure_expiry_ = kNoDeadline;
  std::optional<TimePoint> recheck_time_;  // Replaces failure_time_ until the next close or reply.
  Error last_error_;
  TimePoint last_reply_time_ = TimePoint::min();
  TimePoint progress_time_ = TimePoint::min();
  uint64_t incomplete_reply_bytes_ = 0;
  bool uses_small_packets_ = false;
  TimePoint congestion_time_ = TimePoint::min();  // Of the latest slow progress.
  TimePoint congestion_expiry_ = TimePoint::min();
  TimePoint prompt_ping_time_ = TimePoint::min();  // When the latest ping that met no queue was sent.
  // Until then, a prompt ping ends no congestion, because the link drops packets instead of queueing them.
  TimePoint short_queue_expiry_ = TimePoint::min();
  // Until then, requests that exceed one packet prefer the bulk connection, because they have blocked this
  // one.
  TimePoint bulk_preference_expiry_ = TimePoint::min();
  // The unanswered requests on the control connection that exceed one packet.
  absl::flat_hash_map<RequestId, size_t> cost_bytes_by_id_;
  size_t control_cost_bytes_ = 0;
  std::vector<OutgoingRequest> deferred_requests_;
  HeldRequests held_requests_;
  std::unique_ptr<Connection> connection_;
  Reconnector reconnector_;
  BulkConnection bulk_connection_;
  TaskScope deferral_timer_;
};

}  // namespace mendfs
