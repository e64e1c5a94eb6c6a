#include "rpc/reconnector.h"

#include "base/test_hooks.h"
#include "rpc/channel.h"
#include "rpc/replica_set.h"

namespace mendfs {
namespace {

// In reconnect intervals. Lost replies leave nothing unacknowledged at this end, and only show as silence.
constexpr int kMaxAcknowledgedSilence = 2;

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
  const bool may_have_lost_reply = !attempt_ && progress.is_established && silence >= max_silence;
  if ((progress.awaits_acknowledgment && !has_progress) || may_have_lost_reply) StartAttempt();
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
