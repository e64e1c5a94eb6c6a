// The time during which a replica set could have stored a renewal. Every timer that takes something from a
// silent client runs on it. See journal/silent-clients.md.
#pragma once

#include <deque>

#include "cluster/timing.h"

namespace mendfs {

class QuorumClock {
 public:
  QuorumClock(const Timing& timing, TimePoint now)
      : timing_(timing), evidence_time_(now), resume_time_(now) {}

  // The owner should look for evidence at this interval.
  Duration GetEvidenceInterval() const { return 2 * timing_.digest_interval; }
  // Two voting replicas have made their logs durable in an exchange between these times.
  void RecordEvidence(TimePoint start_time, TimePoint end_time);

  bool IsRunning(TimePoint now) const { return now - evidence_time_ <= GetMaxGap(); }
  // Counts up to the start of the latest evidence. Saturates above the longest timeout.
  Duration GetElapsedSince(TimePoint time) const;

 private:
  struct Interval {
    TimePoint begin;
    TimePoint end;
    Duration reading;  // The sum of all intervals up to `end`.
  };

  Duration GetMaxGap() const { return GetEvidenceInterval() + timing_.round_timeout; }
  void AddInterval(TimePoint begin, TimePoint end);

  const Timing& timing_;
  TimePoint evidence_time_;
  TimePoint resume_time_;
  std::deque<Interval> intervals_;
};

}  // namespace mendfs
