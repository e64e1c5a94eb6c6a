// Samples what only shows over time: how promptly this server runs, and how often its peers fail.
#pragma once

#include <array>

#include "server/heal/peer_monitor.h"
#include "server/replica/replica.h"

namespace mendfs {

class HealthSampler {
 public:
  HealthSampler(Replica& replica, const PeerMonitor& monitor) : replica_(replica), monitor_(monitor) {}

  // To be called after each sleep of Timing::GetIncidentSampleInterval, which was to end at `due_time`.
  void TakeSample(TimePoint due_time);
  // See ServerStatus::response_delay_nanoseconds.
  Duration GetResponseDelay() const;
  // See PeerBacklog::failure_count.
  uint32_t GetFailureCount(size_t peer_index) const { return peers_[peer_index].failure_count; }

 private:
  // About ten seconds.
  static constexpr size_t kDelayCount = 41;

  struct Peer {
    MemberId member_id = 0;
    uint64_t boot_id = 0;
    bool is_voting = false;
    TimePoint absence_time = TimePoint::min();  // The latest time at which it did not vote.
    uint32_t failure_count = 0;
  };

  void SamplePeer(size_t peer_index);

  Replica& replica_;
  const PeerMonitor& monitor_;
  std::array<Duration, kDelayCount> delays_{};
  size_t sample_count_ = 0;
  std::array<Peer, kReplicaCount> peers_;
};

}  // namespace mendfs
