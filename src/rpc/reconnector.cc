#include "rpc/reconnector.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/channel.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

// In reconnect intervals. Lost replies leave nothing unacknowledged at this end, and only show as silence.
constexpr int kMaxAcknowledgedSilence = 2;
constexpr int kBackoffBase = 4;
constexpr int kMaxBackoffFactor = 16;

}  // namespace

void Reconnector::Check(const Connection& connection, Duration silence) {
  const TimePoint now = scheduler_.GetTime();
  if (now < next_check_time_) return;
  const Duration interval = channel_.set_.ScaleSilence(channel_.GetTiming().reconnect_interval);
  next_check_time_ = now + interval;
  const ConnectionProgress progress = (attempt_ ? *attempt_ : connection).GetProgress();
  const bool has_progress =
      std::exchange(transferred_bytes_, progress.transferred_bytes) != progress.transferred_bytes;
  // The path to another replica has already dropped packets, and a call must not wait for each in turn.
  bool is_path_suspect = false;
  for (size_t index = 0; index < kReplicaCount; ++index)
    is_path_suspect |= channel_.set_.GetChannel(index).uses_small_packets_ && !channel_.uses_small_packets_;
  const Duration max_silence = is_path_suspect ? interval : kMaxAcknowledgedSilence * interval;
  const bool may_have_lost_reply =
      !attempt_ && progress.is_established && silence >= GetBackoffFactor() * max_silence;
  if (may_have_lost_reply) RecordSilentConnection();
  if ((progress.awaits_acknowledgment && !has_progress) || may_have_lost_reply) StartAttempt();
}

void Reconnector::RecordSilentConnection() {
  const TimePoint now = scheduler_.GetTime();
  if (now >= backoff_expiry_) backoff_factor_ = 1;
  backoff_factor_ = std::min(kBackoffBase * backoff_factor_, kMaxBackoffFactor);
  backoff_expiry_ = now + kMaxBackoffFactor * channel_.GetTiming().connection_timeout;
}

int Reconnector::GetBackoffFactor() const {
  if (scheduler_.GetTime() >= backoff_expiry_) return 1;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Channel& other = channel_.set_.GetChannel(index);
    if (&other != &channel_ && other.GetFailureTime()) return 1;
  }
  return backoff_factor_;
}

void Reconnector::StartAttempt() {
  CountBranch("new connection tried beside a silent one");
  attempt_ = channel_.OpenReplacement(*this);
  attempt_->Send(EncodeRequest(kPingId, PingRequest{}));
  transferred_bytes_ = 0;
}

void Reconnector::Reset() {
  next_check_time_ = TimePoint::min();
  transferred_bytes_.reset();
  attempt_.reset();
}

void Reconnector::HandleMessage(Buffer message) {
  channel_.ReplaceConnection(std::move(attempt_), std::move(message));
}

void Reconnector::HandleClose(const Error& error) {
  channel_.RecordCloseCause(error);
  attempt_.reset();
  transferred_bytes_.reset();
}

}  // namespace mendfs
