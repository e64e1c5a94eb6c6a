#include "rpc/channel.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/cluster_client.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20U;
constexpr int kAveragedReplyCount = 4;
// Multiples of the hedge delay.
constexpr int kUnresponsiveSilenceFactor = 3;
constexpr int kMaxConnectBackoffFactor = 20;

}  // namespace

Channel::Channel(ReplicaSet& set, size_t replica_index, std::string address)
    : set_(set),
      scheduler_(set.GetCluster().scheduler),
      replica_index_(replica_index),
      address_(std::move(address)) {}

bool Channel::Send(const Fragments& request) {
  SendDeferredRequests();
  return SendNow(request);
}

void Channel::SendLater(Fragments request) {
  deferred_requests_.push_back(std::move(request));
  if (deferral_timer_.IsEmpty()) deferral_timer_.Spawn(SendDeferredRequestsAfterDelay());
}

Task<> Channel::SendDeferredRequestsAfterDelay() {
  co_await scheduler_.Sleep(set_.GetTiming().third_replica_delay);
  SendDeferredRequests();
}

void Channel::SendDeferredRequests() {
  for (const Fragments& request : deferred_requests_) SendNow(request);
  deferred_requests_.clear();
}

bool Channel::SendNow(const Fragments& request) {
  if (GetSilence() > set_.GetHedgeDelay()) Probe();
  return GetSilence() < set_.GetTiming().round_timeout / 2 && HasQueueSpace() && Transmit(request);
}

void Channel::SendOneWay(const Request& request) {
  if (connection_ != nullptr && HasQueueSpace()) connection_->Send(EncodeRequest(kUnsolicitedId, request));
}

bool Channel::Transmit(const Fragments& request) {
  if (connection_ == nullptr) {
    if (scheduler_.GetTime() < next_connect_time_) return false;
    connection_ = set_.GetCluster().network.Connect(address_, set_.MakeIdentity(replica_index_), *this);
  }
  if (outstanding_count_++ == 0) silence_start_ = scheduler_.GetTime();
  connection_->Send(request);
  return true;
}

void Channel::Probe(bool pings_healthy_replica) {
  const Timing& timing = set_.GetTiming();
  if (GetSilence() > 2 * timing.round_timeout) HandleClose({ETIMEDOUT, "the server does not answer"});
  // A later growth of the hedge delay must not make callers return to the replica.
  is_silent_ |= GetSilence() >= kUnresponsiveSilenceFactor * set_.GetHedgeDelay();
  const bool is_suspect = failure_time_ || GetSilence() >= set_.GetHedgeDelay();
  if ((is_suspect || pings_healthy_replica) && scheduler_.GetTime() >= next_ping_time_) SendPing();
}

void Channel::SendPing() {
  if (is_ping_outstanding_) return;
  is_ping_outstanding_ = Transmit(EncodeRequest(kPingId, PingRequest{}));
  next_ping_time_ = scheduler_.GetTime() + set_.GetHedgeDelay();
}

void Channel::AdoptSilence(Duration silence) {
  SendPing();
  if (!is_ping_outstanding_) return;
  const Duration limit = kUnresponsiveSilenceFactor * set_.GetHedgeDelay();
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
}

bool Channel::IsResponsive() const { return IsAnswering() && !set_.IsDiskLagging(replica_index_); }

bool Channel::IsAnswering() const {
  return !failure_time_ && !is_silent_ && GetSilence() < kUnresponsiveSilenceFactor * set_.GetHedgeDelay();
}

std::optional<TimePoint> Channel::GetFailureTime() const {
  if (!failure_time_ && GetSilence() >= set_.GetTiming().round_timeout / 2) return silence_start_;
  return failure_time_;
}

bool Channel::HasQueueSpace() const {
  return connection_ == nullptr || connection_->GetQueuedBytes() < kMaxQueuedBytes;
}

Duration Channel::GetSilence() const {
  return outstanding_count_ == 0 ? Duration::zero() : scheduler_.GetTime() - silence_start_;
}

void Channel::RecordStatus(Status status) {
  if (status == Status::kStarting) {
    failure_time_ = silence_start_;  // The failure is about to end, so callers wait their full timeout.
    last_error_ = {EAGAIN, "the server is starting"};
  } else if (status == Status::kRebuilding || status == Status::kStalled) {
    failure_time_ = failure_time_.value_or(silence_start_);
    last_error_ = {EAGAIN, status == Status::kStalled ? "the server's disk completes no write"
                                                      : "the server is rebuilding"};
  } else {
    failure_time_.reset();
    last_error_ = {};
  }
}

void Channel::HandleMessage(Buffer message) {
  Decoder decoder = OpenMessage(message);
  const Result<ReplyHeader> header = decoder.DecodeNext<ReplyHeader>();
  if (!header || header->status >= Status::kUnsent || header->clock > 2 * kMaxClock) {
    HandleClose(header ? Error{EBADMSG, "the server sent a malformed reply"} : header.error());
    return;
  }
  // The bound keeps one stall, such as a pause of this process, from dominating the average.
  const Duration silence = std::min(GetSilence(), 2 * set_.GetHedgeDelay());
  average_silence_ += (silence - average_silence_) / kAveragedReplyCount;
  set_.UpdateHedgeDelay();
  if (GetFailureTime()) recovery_expiry_ = scheduler_.GetTime() + set_.GetTiming().round_timeout;
  silence_start_ = scheduler_.GetTime();
  is_silent_ = false;
  connect_backoff_ = Duration::zero();
  free_reserve_percent_ = header->free_reserve_percent;
  is_catching_up_ = header->is_catching_up;
  if (header->id != kUnsolicitedId && outstanding_count_ > 0) --outstanding_count_;
  if (header->id == kPingId) is_ping_outstanding_ = false;
  RecordStatus(header->status);
  set_.HandleReply(replica_index_, *header, decoder);
}

void Channel::HandleClose(const Error& error) {
  const TimePoint now = scheduler_.GetTime();
  const Duration hedge_delay = set_.GetTiming().hedge_delay;
  failure_time_ = GetFailureTime().value_or(now);
  // A system call on a mount can show only an errno.
  if (error.code == kIdentityMismatchCode && error.message != last_error_.message)
    spdlog::warn("{}: {}", address_, error.message);
  last_error_ = error;
  set_.GetCluster().corruptions.RecordClose(address_, error);
  next_connect_time_ = now + connect_backoff_ / 2 + scheduler_.DrawDuration(connect_backoff_ / 2);
  connect_backoff_ = std::clamp(2 * connect_backoff_, hedge_delay, kMaxConnectBackoffFactor * hedge_delay);
  outstanding_count_ = 0;
  is_ping_outstanding_ = false;
  connection_.reset();
  set_.HandleDisconnect(replica_index_);
}

}  // namespace mendfs
