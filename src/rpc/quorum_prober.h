// The wait for a lost quorum, or for a slot that an interrupted move keeps closed. One task probes the set
// for all callers. See journal/quorum-refusal.md and journal/outage-wait.md.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/request_flags.h"

namespace mendfs {

class CallContext;
class ClusterClient;
class QuorumProber;
class ReplicaSet;

// Lets a call give up any wait that an outage of one set prolongs. While the set is probed, `signal` is
// notified after each probe. It does nothing unless the client has a Timing::outage_timeout.
class OutageWait : public AutoUnlinkHook {
 public:
  OutageWait(ReplicaSet& set, Signal& signal, std::optional<Slot> slot = std::nullopt);
  // For the set of `key`, and for the next one if its slot moves. A closed slot is an outage too.
  OutageWait(ClusterClient& cluster, std::string_view key, Signal& signal, const SetBinding& binding = {});
  OutageWait(const OutageWait&) = delete;
  OutageWait& operator=(const OutageWait&) = delete;

  // Fails with EROFS if the set has no quorum, and the running call is interrupted or has reached its
  // timeout. A task that belongs to no call gets the refusal of a client without an outage timeout.
  Result<> CheckRefusal();
  // The same without a timeout, for a wait behind work that has its own.
  Result<> CheckInterrupt();
  // Keeps the probes running. Returns false if the set has a quorum.
  bool IsInOutage();
  // Also requires recent probes, because the set may have recovered since an older failure.
  bool IsConfirmed();

 private:
  friend class QuorumProber;

  void FollowSlot();

  QuorumProber* prober_;
  std::optional<Slot> slot_;
  Signal& signal_;
  std::optional<Duration> initial_probed_duration_;
};

class QuorumProber {
 public:
  QuorumProber(ReplicaSet& set, Scheduler& scheduler) : set_(set), scheduler_(scheduler) {}

  // Fails with EROFS if the quorum has been lost for Timing::quorum_timeout and the current probes confirm
  // it. Callers that follow each other closely share those probes, and therefore do not wait for their own.
  // With a Timing::outage_timeout, OutageWait::CheckRefusal decides.
  // With a `slot`, it also waits while that is closed, and succeeds once the slot map names another set.
  Task<Result<>> WaitForQuorum(std::optional<Slot> slot = std::nullopt);
  // The set has a quorum, and is not known to keep `slot` closed.
  bool IsAvailable(std::optional<Slot> slot) const;
  tl::unexpected<Error> MakeOutageError(std::optional<Slot> slot) const;
  // The gates have parked a request until its timeout. A move that has committed keeps them closed for as
  // long as the source cannot reach a quorum of the destination.
  void MarkSlotClosed(Slot slot);
  // Ends the wait without the delay of a probe interval.
  void HandleReply() {
    if (outage_duration_ > Duration::zero()) EndOutageIfOver();
  }
  // When the latest outage that this client has probed ended.
  TimePoint GetRecoveryTime() const { return recovery_time_; }

 private:
  friend class OutageWait;

  struct ClosedSlot {
    TimePoint expiry;  // Does not apply during a probe.
    bool is_probing = false;
  };

  void ExtendSeries();
  // Returns false if no slot is closed.
  bool ProbeClosedSlots();
  Task<> ProbeSlot(Slot slot);
  // Ends when the set has a quorum and no closed slot, or at idle_deadline_.
  Task<> ProbeReplicas();
  // Returns the interval until the next ones.
  Duration SendProbes(Duration series_duration);
  Duration ChooseInterval(Duration series_duration);
  void EndOutageIfOver();
  void NotifyWaiters();
  bool WaitsForOutages() const;
  // Includes the elapsed part of the running interval, which a wait that starts now must not count as its
  // own.
  Duration GetCurrentProbedDuration() const;
  bool HasSeriesLasted() const;
  // `waited_duration` is the caller's share of probed_duration_.
  bool IsOutageConfirmed(Duration waited_duration) const;

  ReplicaSet& set_;
  Scheduler& scheduler_;
  // The sum of all probe intervals. Unlike the clock, it does not count a pause of this process.
  Duration probed_duration_{};
  // The part of it since the set last had a quorum.
  Duration outage_duration_{};
  TimePoint interval_start_;
  Duration running_interval_{};  // Zero between series.
  // A series of probes ends once no caller has waited until this time, also because the process was paused.
  TimePoint idle_deadline_ = TimePoint::min();
  TimePoint series_start_;
  TimePoint next_healthy_ping_time_ = TimePoint::min();
  TimePoint recovery_time_ = TimePoint::min();
  Signal interval_ended_{scheduler_};
  Signal quorum_returned_{scheduler_};
  IntrusiveList<OutageWait> waits_;
  std::map<Slot, ClosedSlot> closed_slots_;
  TaskScope slot_probes_;
  TaskScope probe_task_;
};

}  // namespace mendfs
