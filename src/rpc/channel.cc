#include "rpc/channel.h"

#include <algorithm>
#include <array>

#include "base/logger.h"
#include "base/test_hooks.h"
#include "rpc/cluster_client.h"
#include "rpc/other_replicas.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20U;
// Bounds what a ping or a renewal can find ahead of it.
constexpr size_t kControlWindowBytes = size_t{256} << 10U;
constexpr int kAveragedReplyCount = 4;
// Of the hedge delay.
constexpr int kMaxConnectBackoffFactor = 20;

// Outlasts five consecutive retransmissions of TCP.
Duration GetCongestionLifetime(const Timing& timing) { return 2 * timing.quorum_timeout; }

// A server admits a few handshakes at a time. A new connection would start at the end of that queue, and the
// setup has its own timeout.
bool WaitsForHandshake(const Connection& connection) {
  const ConnectionProgress progress = connection.GetProgress();
  return !progress.is_established && !progress.awaits_acknowledgment;
}

}  // namespace

Result<ReplyHeader> DecodeReplyHeader(Decoder& decoder, Network& network) {
  Result<ReplyHeader> header = decoder.DecodeNext<ReplyHeader>();
  if (!header) return header;
  if (header->status >= Status::kUnsent || header->clock > 2 * kMaxClock)
    return MakeError(EBADMSG, "the server sent a malformed reply");
  if (header->status == Status::kOutdatedProgram) {
    ASSIGN_OR_RETURN(const auto text, decoder.DecodeNext<std::string>());
    return MakeError(kIdentityMismatchCode, "{}", text);
  }
  if (IsEnabled(SafetyRule::kRepliesSpreadFeatureLevels))
    network.LearnFeatureLevels(header->extension.GetLevels());
  return header;
}

Channel::Channel(ReplicaSet& set, size_t replica_index, std::string address)
    : set_(set),
      scheduler_(set.GetCluster().scheduler),
      replica_index_(replica_index),
      address_(std::move(address)),
      announcement_{.channel_id = scheduler_.DrawRandom()},
      reconnector_(*this, scheduler_),
      bulk_connection_(*this, scheduler_, set.GetTiming()) {}

const Timing& Channel::GetTiming() const { return set_.GetTiming(); }

SendResult Channel::Send(const OutgoingRequest& request) {
  SendDeferredRequests();
  const SendResult result = SendNow(request);
  if (result.is_accepted) set_.GetCluster().tracer.CountRequest();
  return result;
}

void Channel::SendLater(OutgoingRequest request) {
  set_.GetCluster().tracer.CountRequest();
  deferred_requests_.push_back(std::move(request));
  if (deferral_timer_.IsEmpty()) deferral_timer_.Spawn(SendDeferredRequestsAfterDelay());
}

Task<> Channel::SendDeferredRequestsAfterDelay() {
  co_await scheduler_.Sleep(set_.GetTiming().third_replica_delay);
  SendDeferredRequests();
}

void Channel::SendDeferredRequests() {
  for (const OutgoingRequest& request : deferred_requests_) {
    if (const std::optional<TransferNumber> transfer = SendNow(request).transfer)
      bulk_connection_.Detach(*transfer);
  }
  deferred_requests_.clear();
}

void Channel::SendHeldRequests(RequestId answered_id) {
  for (const OutgoingRequest& request : held_requests_.ReleaseRequests(answered_id))
    set_.HandleLateTransfer(replica_index_, request.id, bulk_connection_.Enqueue(request));
}

bool Channel::NeedsBulkConnection(const TrafficClass& traffic_class) const {
  const std::optional<uint64_t> order_key = traffic_class.order_key;
  if (order_key && (bulk_connection_.HasRequestWithOrderKey(*order_key) ||
                    held_requests_.HasRequestWithOrderKey(*order_key)))
    return true;
  const size_t cost_bytes = traffic_class.cost_bytes;
  if (cost_bytes > LimitControlBytes(kMaxControlCostBytes)) return true;
  if (cost_bytes <= kMaxSinglePacketBytes) return false;
  if (traffic_class.is_probe && uses_small_packets_ != bulk_connection_.UsesSmallPackets()) return true;
  if (scheduler_.GetRecentTime() < bulk_preference_expiry_ && !bulk_connection_.HasLargeTransfer())
    return true;
  return control_cost_bytes_ + cost_bytes > kControlWindowBytes;
}

SendResult Channel::SendNow(const OutgoingRequest& request) {
  if (GetSilence() > set_.GetHedgeDelay()) Probe();
  if (GetStallDuration() >= set_.ScaleSilence(GetTiming().failure_silence)) return {};
  // No caller waits for such a replica, so nothing else would bound its queue.
  if (queue_delay_ >= GetTiming().failure_silence && set_.AreRepliesDelayed(replica_index_)) {
    CountBranch("request to a lagging replica dropped");
    Probe();
    return {};
  }
  if (NeedsBulkConnection(request.traffic_class)) {
    if (connection_ == nullptr) SendPing();
    if (connection_ == nullptr) return {};
    if (held_requests_.TryHold(request)) return {.is_accepted = true};
    const std::optional<TransferNumber> transfer = bulk_connection_.Enqueue(request);
    return {transfer.has_value(), transfer};
  }
  if (!HasQueueSpace() || !Transmit(request.message)) return {};
  held_requests_.RecordControlRequest(request);
  if (request.traffic_class.is_long_poll && long_poll_ids_.insert(request.id).second) --outstanding_count_;
  if (request.traffic_class.measures_latency && !timed_request_)
    timed_request_ = {request.id, scheduler_.GetTime()};
  const size_t cost_bytes = request.traffic_class.cost_bytes;
  if (cost_bytes > kMaxSinglePacketBytes && cost_bytes_by_id_.emplace(request.id, cost_bytes).second)
    control_cost_bytes_ += cost_bytes;
  return {.is_accepted = true};
}

void Channel::SendOneWay(const Request& request, RequestFlags flags) {
  if (connection_ == nullptr || !HasQueueSpace()) return;
  set_.GetCluster().tracer.CountRequest();
  connection_->Send(set_.GetCluster().EncodeRequest(kUnsolicitedId, request, flags));
}

std::unique_ptr<Connection> Channel::OpenConnection(ConnectionHandler& handler) {
  return set_.GetCluster().network.Connect(address_, set_.MakeIdentity(replica_index_), handler);
}

// The path may have dropped a large packet, which several small messages also add up to.
std::unique_ptr<Connection> Channel::OpenReplacement(ConnectionHandler& handler) {
  return set_.GetCluster().network.ConnectWithSmallPackets(address_, set_.MakeIdentity(replica_index_),
                                                           handler);
}

void Channel::AnnounceConnection() {
  ++announcement_.connection_number;
  connection_->Send(EncodeRequest(kUnsolicitedId, announcement_));
}

bool Channel::Transmit(const Fragments& request) {
  if (connection_ == nullptr) {
    const TimePoint now = scheduler_.GetTime();
    // The longer delay after a timeout ends once the set needs this server.
    if (now < next_connect_time_ &&
        (next_connect_time_ - now <= GetTiming().GetMaxConnectBackoff() || CanDeferConnection(set_, *this)))
      return false;
    connection_ = OpenConnection(*this);
    AnnounceConnection();
  }
  if (outstanding_count_++ == 0) {
    RestartSilence();
    first_request_time_ = silence_start_;
    if (failure_time_ && !recheck_time_ && silence_start_ > failure_expiry_) recheck_time_ = silence_start_;
  }
  connection_->Send(request);
  return true;
}

void Channel::Probe(bool pings_healthy_replica) {
  if (GetSilence() >= set_.GetHedgeDelay()) CheckSilentConnection();
  // A later growth of the hedge delay must not make callers return to the replica.
  is_silent_ |= GetSilence() >= set_.GetUnresponsiveSilence();
  // A ping on the control connection tells a server that does not answer from one that is busy.
  const bool is_bulk_silent =
      bulk_connection_.Poll() &&
      !(IsCongested() && last_reply_time_ > scheduler_.GetTime() - GetTiming().failure_silence / 2);
  // The server is silent while the requests wait in its queue. The ping must still precede is_silent_.
  const Duration max_silence =
      std::clamp(2 * queue_delay_, set_.GetHedgeDelay(), set_.GetUnresponsiveSilence() / 2);
  const bool is_suspect = failure_time_ || is_bulk_silent || GetSilence() >= max_silence ||
                          last_ping_duration_ >= set_.GetUnresponsiveSilence() ||
                          (queue_delay_ > Duration() && set_.AreRepliesDelayed(replica_index_));
  if ((is_suspect || pings_healthy_replica) && scheduler_.GetTime() >= next_ping_time_) SendPing();
}

void Channel::RestartSilence() {
  silence_start_ = scheduler_.GetTime();
  initial_turn_overrun_ = scheduler_.GetTurnOverrun(silence_start_);
  progress_sampler_ = {};
}

void Channel::CheckSilentConnection() {
  const size_t byte_count = connection_->GetIncompleteMessageBytes();
  if (std::exchange(incomplete_reply_bytes_, byte_count) < byte_count) {
    RestartSilence();
    progress_time_ = silence_start_;
    reconnector_.Reset();
  } else if (const std::optional<Duration> delay = progress_sampler_.SampleProgress(
                 *connection_, GetSilence(), GetTiming().reconnect_interval / 2)) {
    CountBranch("silent connection makes progress");
    progress_time_ = scheduler_.GetTime() - GetStallDuration();
    reconnector_.Reset();
    if (!progress_sampler_.IsUploading()) return;
    RecordTransitDelay(*delay);
    // The first progress may be the end of an outage.
    if (*delay < progress_sampler_.GetExplainedSilence()) RecordCongestion(scheduler_.GetTime());
  } else if (GetStallDuration() >
                 reconnector_.GetBackoffFactor() * set_.ScaleSilence(GetTiming().connection_timeout) &&
             !WaitsForHandshake(*connection_)) {
    reconnector_.RecordSilentConnection();
    HandleClose({ETIMEDOUT, "the server does not answer"});
  } else {
    reconnector_.Check(*connection_, GetStallDuration());
  }
}

void Channel::VerifyConnections() {
  if (connection_ == nullptr || outstanding_count_ > 0) return;
  if (last_reply_time_ > scheduler_.GetTime() - GetTiming().reconnect_interval) return;
  SendPing();
  reconnector_.Check(*connection_, {});
}

void Channel::SendPing() {
  if (is_ping_outstanding_) return;
  is_ping_outstanding_ = Transmit(set_.GetCluster().EncodeRequest(kPingId, PingRequest{}));
  ping_time_ = scheduler_.GetTime();
  next_ping_time_ = ping_time_ + set_.GetHedgeDelay();
}

// The bound keeps an outage from counting as latency.
void Channel::RecordTransitDelay(Duration delay) {
  const Duration max_latency = std::max(GetTiming().reconnect_interval, 2 * average_latency_);
  average_latency_ = std::clamp(delay, average_latency_, max_latency);
  set_.UpdateDelays();
}

void Channel::RecordCongestion(TimePoint start_time) {
  CountBranch("congestion detected");
  congestion_time_ = scheduler_.GetTime();
  bulk_preference_expiry_ = congestion_expiry_ = congestion_time_ + GetCongestionLifetime(GetTiming());
  // A retransmission has ended a pause in which the path had no queue.
  if (congestion_time_ - start_time >= GetTiming().reconnect_interval && prompt_ping_time_ > start_time)
    short_queue_expiry_ = congestion_time_ + GetTiming().operation_timeout;
}

// A full queue also drops large packets and passes small ones, but not permanently.
bool Channel::ResumeCongestion() {
  const TimePoint now = scheduler_.GetTime();
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (set_.GetChannel(index).congestion_time_ < now - GetTiming().operation_timeout) continue;
    congestion_expiry_ = now + GetCongestionLifetime(GetTiming());
    return true;
  }
  return false;
}

void Channel::ForgetOldCongestion() {
  if (congestion_time_ < scheduler_.GetTime() - GetTiming().round_timeout)
    congestion_expiry_ = TimePoint::min();
}

void Channel::RecordRoundTrip() {
  if (const std::optional<TimePoint> send_time = std::exchange(first_request_time_, std::nullopt))
    min_round_trip_ = std::min(min_round_trip_.value_or(Duration::max()), scheduler_.GetTime() - *send_time);
}

void Channel::RecordDelays(const ReplyHeader& header) {
  using std::chrono::microseconds;
  if (header.id != kUnsolicitedId) queue_delay_ = microseconds(header.queue_microseconds);
  // A ping waits neither in the queue nor for the disk. The figure of a disk whose reads hang has no limit.
  if (header.id == kPingId && is_ping_outstanding_) {
    RecordLatency(last_reply_time_ - ping_time_ + queue_delay_ +
                  std::min<Duration>(microseconds(header.sync_microseconds), GetTiming().disk_stall_timeout));
  }
  if (timed_request_ && timed_request_->first == header.id)
    RecordLatency(last_reply_time_ - std::exchange(timed_request_, std::nullopt)->second);
}

// The bound keeps one stall from dominating the average.
void Channel::RecordLatency(Duration latency) {
  latency = std::min(latency, 2 * std::max(set_.GetHedgeDelay(), GetLatency()));
  average_latency_ += (latency - average_latency_) / kAveragedReplyCount;
}

void Channel::FinishPing() {
  if (!std::exchange(is_ping_outstanding_, false)) return;
  const Duration duration = scheduler_.GetTime() - ping_time_;
  if (duration < 2 * GetTiming().hedge_delay) {
    prompt_ping_time_ = ping_time_;
    // The path's queue has drained, so a stall has another cause.
    if (ping_time_ >= short_queue_expiry_) congestion_time_ = congestion_expiry_ = TimePoint::min();
  }
  ping_delay_ = std::min(std::exchange(last_ping_duration_, duration), duration);
  if (ping_delay_ < set_.GetUnresponsiveSilence()) return;
  // ReplicaSet::AreRepliesDelayed compares with the other replicas.
  for (size_t offset = 1; offset < kReplicaCount; ++offset) {
    Channel& other = set_.GetChannel((replica_index_ + offset) % kReplicaCount);
    if (other.GetPingDelay() < set_.GetUnresponsiveSilence()) other.SendPing();
  }
}

Duration Channel::GetPingDelay() const {
  if (!is_ping_outstanding_ || last_ping_duration_ == ping_delay_) return ping_delay_;
  return std::max(ping_delay_, std::min(last_ping_duration_, scheduler_.GetTime() - ping_time_));
}

void Channel::AdoptSilence(Duration silence) {
  SendPing();
  if (!is_ping_outstanding_) return;
  const Duration limit = set_.GetUnresponsiveSilence();
  silence_start_ =
      std::min(silence_start_, scheduler_.GetTime() - std::clamp(silence, Duration::zero(), limit));
}

void Channel::SetAddress(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  // The failures of the old address must neither delay the connection nor shorten the wait for a quorum.
  connect_backoff_ = Duration::zero();
  failure_time_ = scheduler_.GetTime();
  HandleClose({ECONNRESET, "the server was replaced"});
  bulk_connection_.Close();
}

bool Channel::IsResponsive() const {
  return IsAnswering() && !set_.IsDiskLagging(replica_index_) && !set_.AreRepliesDelayed(replica_index_);
}

bool Channel::IsAnswering() const {
  return !failure_time_ && !is_silent_ && GetSilence() < set_.GetUnresponsiveSilence();
}

std::optional<TimePoint> Channel::GetFailureTime() const {
  if (recheck_time_) return recheck_time_;
  if (failure_time_ || GetStallDuration() < set_.ScaleSilence(GetTiming().failure_silence))
    return failure_time_;
  return silence_start_ + progress_sampler_.GetExplainedSilence() +
         (scheduler_.GetTurnOverrun(scheduler_.GetRecentTime()) - initial_turn_overrun_);
}

bool Channel::HasQueueSpace() const {
  return connection_ == nullptr || connection_->GetQueuedBytes() < kMaxQueuedBytes;
}

Duration Channel::GetSilence() const {
  if (outstanding_count_ == 0) return {};
  const TimePoint now = std::max(scheduler_.GetRecentTime(), silence_start_);
  return now - silence_start_ - (scheduler_.GetTurnOverrun(now) - initial_turn_overrun_);
}

void Channel::FinishRecheck(TimePoint now) {
  recheck_time_.reset();
  failure_expiry_ = now + GetTiming().GetRefusalProbeTime();
}

void Channel::RecordFailure(const Error& error, TimePoint now) {
  // A timeout does not confirm an earlier failure of another kind.
  const bool is_timeout = error.code == ETIMEDOUT;
  const bool is_silent_outage = is_timeout && GetFailureTime() && !set_.HasQuorum();
  if (is_timeout || !recheck_time_) failure_time_ = GetFailureTime().value_or(now);
  FinishRecheck(now);
  // Only a further silence can confirm it, for which a call waits for Timing::quorum_timeout again. But a
  // client that has sent nothing for that long does not know whether the outage has ended.
  if (is_silent_outage) failure_expiry_ = now + GetTiming().quorum_timeout;
}

void Channel::RecordStatus(const ReplyHeader& header) {
  FinishRecheck(last_reply_time_);
  const Status status = header.status;
  const HistoryFilter& filter = set_.history_filter_;
  if (status == Status::kStarting) {
    failure_time_ = silence_start_;  // The failure is about to end, so callers wait their full timeout.
    last_error_ = {EAGAIN, "the server is starting"};
  } else if (status == Status::kRebuilding || status == Status::kStalled) {
    failure_time_ = failure_time_.value_or(silence_start_);
    last_error_ = {EAGAIN, status == Status::kStalled ? "the server's disk completes no write"
                                                      : "the server is rebuilding"};
  } else if (filter.HasDivergedVoter() || filter.IsFromOtherHistory(replica_index_, header)) {
    failure_time_ = failure_time_.value_or(silence_start_);
    last_error_ = {EAGAIN,
                   filter.HasDivergedVoter()
                       ? "the set has diverged histories; see `mendfs status`, and restart this client"
                       : "the server has missed a `server recover` or `server adopt`"};
  } else {
    failure_time_.reset();
    last_error_ = {};
  }
}

void Channel::HandleMessage(Buffer message) {
  Decoder decoder = OpenMessage(message);
  const Result<ReplyHeader> header = DecodeReplyHeader(decoder, set_.GetCluster().network);
  if (!header) {
    HandleClose(header.error());
    return;
  }
  set_.RecordSilence(replica_index_);
  // The bound keeps one stall, such as a pause of this process, from dominating the average.
  const Duration silence = std::min(GetSilence(), 2 * set_.GetHedgeDelay());
  average_silence_ += (silence - average_silence_) / kAveragedReplyCount;
  if (GetFailureTime()) recovery_expiry_ = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  RestartSilence();
  last_reply_time_ = silence_start_;
  RecordDelays(*header);
  is_silent_ = false;
  incomplete_reply_bytes_ = 0;
  reconnector_.Reset();
  connect_backoff_ = Duration::zero();
  free_reserve_percent_ = header->free_reserve_percent;
  is_catching_up_ = header->is_catching_up;
  if (header->id != kUnsolicitedId && long_poll_ids_.erase(header->id) == 0) {
    if (outstanding_count_ > 0) --outstanding_count_;
    RecordRoundTrip();
  }
  if (header->id == kPingId) FinishPing();
  if (const auto cost = cost_bytes_by_id_.extract(header->id)) control_cost_bytes_ -= cost.mapped();
  SendHeldRequests(header->id);
  RecordStatus(*header);
  set_.UpdateDelays();
  set_.HandleReply(replica_index_, *header, decoder);
}

void Channel::HandleClose(const Error& error) {
  const TimePoint now = scheduler_.GetTime();
  const Duration hedge_delay = set_.GetTiming().hedge_delay;
  RecordFailure(error, now);
  // A system call on a mount can show only an errno.
  if (error.code == kIdentityMismatchCode && error.message != last_error_.message)
    GetLogger().warn("{}: {}", address_, error.message);
  last_error_ = error;
  RecordCloseCause(error);
  Duration delay = connect_backoff_;
  if (error.code == ETIMEDOUT) {
    // The host may only be overloaded, by a number of clients that grows with the cluster.
    const auto other_set_count = static_cast<int>(set_.GetCluster().GetSetCount() - 1);
    const Duration max_delay = other_set_count * GetTiming().GetMaxConnectBackoff();
    delay = std::max(delay, now - std::max(last_reply_time_, now - max_delay));
  }
  next_connect_time_ = now + delay / 2 + scheduler_.DrawDuration(delay / 2);
  connect_backoff_ = std::clamp(2 * connect_backoff_, hedge_delay, kMaxConnectBackoffFactor * hedge_delay);
  DropConnection();
  // A host that lost its power sends no reset.
  bulk_connection_.CloseIfStalled();
}

void Channel::RecordCloseCause(const Error& error) {
  set_.GetCluster().corruptions.RecordClose(address_, error);
}

void Channel::DropConnection() {
  outstanding_count_ = 0;
  is_ping_outstanding_ = false;
  long_poll_ids_.clear();
  queue_delay_ = average_latency_ = Duration::zero();
  timed_request_.reset();
  cost_bytes_by_id_.clear();
  held_requests_ = {};
  control_cost_bytes_ = 0;
  incomplete_reply_bytes_ = 0;
  connection_.reset();
  uses_small_packets_ = false;
  reconnector_.Reset();
  set_.HandleDisconnect(replica_index_, DisconnectType::kControl);
}

// The requests on the old connection fail. A replica would refuse an accept that arrived twice, and its
// sender would take that for proof that it was not applied.
void Channel::ReplaceConnection(std::unique_ptr<Connection> connection, Buffer reply) {
  CountBranch("silent connection replaced");
  set_.RecordSilence(replica_index_);
  failure_time_ = GetFailureTime();
  // If both other servers have answered meanwhile, the fault did not concern all connections of this client.
  const bool is_only_silent_channel = std::ranges::all_of(std::array{1, 2}, [&](size_t offset) {
    const Channel& other = set_.GetChannel((replica_index_ + offset) % kReplicaCount);
    return other.IsAnswering() && other.last_reply_time_ > silence_start_;
  });
  if (uses_small_packets_ && control_cost_bytes_ > 0)
    bulk_preference_expiry_ = scheduler_.GetTime() + GetCongestionLifetime(GetTiming());
  DropConnection();
  bulk_connection_.CloseIfStalled();
  connection_ = std::move(connection);
  connection_->SetHandler(*this);
  uses_small_packets_ = true;
  AnnounceConnection();
  HandleMessage(std::move(reply));
  if (IsCongested()) SendPing();  // After an outage, its prompt reply ends the congestion.
  if (!is_only_silent_channel) set_.GetCluster().VerifyConnections();
}

// The control connection alone decides whether the replica votes, because its replies are in order.
void Channel::HandleBulkReply(const ReplyHeader& header, Decoder& decoder) {
  free_reserve_percent_ = header.free_reserve_percent;
  is_catching_up_ = header.is_catching_up;
  if (!IsVoterStatus(header.status)) SendPing();
  set_.HandleReply(replica_index_, header, decoder);
}

void Channel::HandleBulkClose(DisconnectType type) { set_.HandleDisconnect(replica_index_, type); }

}  // namespace mendfs
