#include "rpc/reconnector.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/channel.h"
#include "rpc/other_replicas.h"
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
  if (CheckOldestAttempt(connection)) {
    CountBranch("late connection attempt makes progress");
    channel_.RestartSilence();
    channel_.RecordTransitDelay(silence);
    // The path has a queue, to which each further attempt would add.
    next_check_time_ =
        std::max(next_check_time_, now + std::min(2 * silence, channel_.GetTiming().round_timeout));
  }
  if (now < next_check_time_) return;
  const Duration interval = channel_.set_.ScaleSilence(channel_.GetTiming().reconnect_interval);
  next_check_time_ = now + interval;
  const ConnectionProgress progress = (attempt_.connection ? *attempt_.connection : connection).GetProgress();
  const uint64_t byte_count = progress.transferred_bytes;
  const bool has_progress = attempt_.connection
                                ? std::exchange(attempt_.transferred_bytes, byte_count) != byte_count
                                : std::exchange(transferred_bytes_, byte_count) != byte_count;
  // The path to another replica has already dropped packets, and a call must not wait for each in turn.
  bool is_path_suspect = false;
  for (size_t index = 0; index < kReplicaCount; ++index)
    is_path_suspect |= channel_.set_.GetChannel(index).uses_small_packets_ && !channel_.uses_small_packets_;
  const Duration max_silence = is_path_suspect ? interval : kMaxAcknowledgedSilence * interval;
  const int backoff_factor = GetBackoffFactor();
  const bool may_have_lost_reply = !attempt_.connection && progress.is_established &&
                                   silence >= backoff_factor * max_silence &&
                                   (backoff_factor == 1 || !progress.awaits_acknowledgment);
  if (may_have_lost_reply) RecordSilentConnection();
  if (!may_have_lost_reply && (!progress.awaits_acknowledgment || has_progress)) return;
  if (may_have_lost_reply || !CanDeferConnection(channel_.set_, channel_)) {
    StartAttempt();
    return;
  }
  // A slow host would get four attempts a second from every client, and never recover. The next check tries
  // at once if the set needs this server by then. See journal/reconnection-storms.md.
  CountBranch("new connection not tried beside a quorum");
  next_check_time_ = now;
}

bool Reconnector::CheckOldestAttempt(const Connection& connection) {
  const TimePoint now = scheduler_.GetTime();
  if (!oldest_attempt_.connection || now < next_oldest_check_time_) return false;
  next_oldest_check_time_ = now + channel_.GetTiming().reconnect_interval;
  const uint64_t byte_count = oldest_attempt_.connection->GetProgress().transferred_bytes;
  // The host of a frozen server also accepts connections, but it has acknowledged the silent one's packets.
  return std::exchange(oldest_attempt_.transferred_bytes, byte_count) < byte_count &&
         connection.GetProgress().awaits_acknowledgment;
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
  if (attempt_.connection && !oldest_attempt_.connection) {
    oldest_attempt_.connection = std::move(attempt_.connection);
    oldest_attempt_.connection->SetHandler(oldest_attempt_);
    oldest_attempt_.transferred_bytes = attempt_.transferred_bytes;
  }
  attempt_.connection = channel_.OpenReplacement(attempt_);
  attempt_.connection->Send(EncodeRequest(kPingId, PingRequest{}));
  attempt_.transferred_bytes = 0;
  transferred_bytes_.reset();
}

void Reconnector::Reset() {
  next_check_time_ = TimePoint::min();
  transferred_bytes_.reset();
  attempt_.connection.reset();
  oldest_attempt_.connection.reset();
}

void Reconnector::Attempt::HandleMessage(Buffer message) {
  channel.ReplaceConnection(std::move(connection), std::move(message));
}

void Reconnector::Attempt::HandleClose(const Error& error) {
  channel.RecordCloseCause(error);
  connection.reset();
}

}  // namespace mendfs
