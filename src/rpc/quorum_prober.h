// The wait for a lost quorum. One task probes the set for all callers. See journal/quorum-refusal.md.
#pragma once

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class ReplicaSet;

class QuorumProber {
 public:
  QuorumProber(ReplicaSet& set, Scheduler& scheduler) : set_(set), scheduler_(scheduler) {}

  // Fails with EROFS if the quorum has been lost for Timing::quorum_timeout and the current probes confirm
  // it. Callers that follow each other closely share those probes, and therefore do not wait for their own.
  Task<Result<>> WaitForQuorum();

 private:
  // Ends when the set has a quorum, or at idle_deadline_.
  Task<> ProbeReplicas();
  bool IsOutageConfirmed() const;

  ReplicaSet& set_;
  Scheduler& scheduler_;
  // The sum of all probe intervals. Unlike the clock, it does not count a pause of this process.
  Duration probed_duration_{};
  // A series of probes ends once no caller has waited until this time, also because the process was paused.
  TimePoint idle_deadline_ = TimePoint::min();
  TimePoint series_start_;
  Signal interval_ended_{scheduler_};
  TaskScope probe_task_;
};

}  // namespace mendfs
