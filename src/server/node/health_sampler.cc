#include "server/node/health_sampler.h"

#include <algorithm>

namespace mendfs {

void HealthSampler::TakeSample(TimePoint due_time) {
  // A late sample also stands for those that it has displaced, but a single pause must not decide the median.
  constexpr int64_t kMaxSampleWeight = 4;
  const Duration interval = replica_.timing.GetIncidentSampleInterval();
  const Duration lateness = replica_.scheduler.GetTime() - due_time;
  // The peak outlasts the queue.
  const bool has_queued = replica_.queue_delay.GetRecordTime() >= due_time - interval;
  const Duration delay = lateness + (has_queued ? replica_.queue_delay.Get() : Duration()) +
                         replica_.store.GetSyncLatency().pending;
  for (int64_t weight = std::clamp<int64_t>(1 + lateness / interval, 1, kMaxSampleWeight); weight > 0;
       --weight)
    delays_[sample_count_++ % kDelayCount] = delay;
  if (replica_.identity.IsStalled()) delays_ = {};
  for (const size_t peer_index : replica_.identity.GetPeerIndexes()) SamplePeer(peer_index);
}

Duration HealthSampler::GetResponseDelay() const {
  std::array<Duration, kDelayCount> delays = delays_;
  std::ranges::nth_element(delays, delays.begin() + kDelayCount / 2);
  return delays[kDelayCount / 2];
}

void HealthSampler::SamplePeer(size_t peer_index) {
  Peer& peer = peers_[peer_index];
  const MemberId member_id = replica_.identity.GetMetadata().membership.members[peer_index].id;
  if (peer.member_id != member_id) peer = {member_id};
  const TimePoint now = replica_.scheduler.GetTime();
  const std::optional<PeerHeader>& header = monitor_.GetHeader(peer_index);
  const bool has_restarted = header && std::exchange(peer.boot_id, header->boot_id) != header->boot_id;
  const bool is_voting = monitor_.IsVoting(peer_index) && !has_restarted;
  if (std::exchange(peer.is_voting, is_voting) && !is_voting) ++peer.failure_count;
  if (!is_voting) peer.absence_time = now;
  if (peer.absence_time < now - replica_.timing.GetStableDuration()) peer.failure_count = 0;
}

}  // namespace mendfs
