#include "cluster/quorum_clock.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {

void QuorumClock::RecordEvidence(TimePoint start_time, TimePoint end_time) {
  // A client would have abandoned a round that took longer.
  if (start_time <= evidence_time_ || end_time - start_time > timing_.round_timeout) return;
  // After an outage, clients need a round to notice its end.
  if (!IsRunning(start_time)) resume_time_ = start_time + timing_.round_timeout;
  TimePoint begin = std::max({evidence_time_, resume_time_, start_time - 2 * GetEvidenceInterval()});
  if (!IsEnabled(SafetyRule::kTimersStopWithoutQuorum)) begin = evidence_time_;
  evidence_time_ = start_time;
  if (begin < start_time) AddInterval(begin, start_time);
}

void QuorumClock::AddInterval(TimePoint begin, TimePoint end) {
  Interval interval{begin, end, end - begin};
  if (!intervals_.empty()) {
    interval.reading += intervals_.back().reading;
    if (intervals_.back().end == begin) {
      interval.begin = intervals_.back().begin;
      intervals_.pop_back();
    }
  }
  intervals_.push_back(interval);
  const Duration max_timeout =
      std::max(2 * timing_.GetSilenceLimit() + timing_.orphan_lifetime, timing_.history_lifetime);
  while (interval.reading - intervals_.front().reading > max_timeout) intervals_.pop_front();
}

Duration QuorumClock::GetElapsedSince(TimePoint time) const {
  const auto first = std::ranges::upper_bound(intervals_, time, {}, &Interval::end);
  if (first == intervals_.end()) return Duration::zero();
  return intervals_.back().reading - first->reading + (first->end - std::max(time, first->begin));
}

}  // namespace mendfs
