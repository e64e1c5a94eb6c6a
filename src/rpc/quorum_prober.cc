#include "rpc/quorum_prober.h"

#include <algorithm>

#include "rpc/replica_set.h"

namespace mendfs {
namespace {

// Relative to the hedge delay.
constexpr int kIdleTimeoutFactor = 10;
constexpr int kMinIntervalDivisor = 10;
constexpr int kRefusalDelayDivisor = 100;

}  // namespace

bool QuorumProber::IsOutageConfirmed() const {
  const TimePoint now = scheduler_.GetTime();
  const Duration timeout = set_.GetTiming().quorum_timeout;
  return (set_.GetQuorumLossTime() <= now - timeout || set_.IsMisconfigured()) &&
         now - series_start_ >= set_.GetTiming().GetRefusalProbeTime();
}

Task<Result<>> QuorumProber::WaitForQuorum() {
  const Timing& timing = set_.GetTiming();
  const Duration initial_probed_duration = probed_duration_;
  while (!set_.HasQuorum()) {
    const TimePoint now = scheduler_.GetTime();
    if (now >= idle_deadline_) series_start_ = now;
    idle_deadline_ = now + kIdleTimeoutFactor * timing.hedge_delay;
    if (probe_task_.IsEmpty()) probe_task_.Spawn(ProbeReplicas());
    // The second condition bounds the wait for servers that keep reporting that they are starting.
    if (IsOutageConfirmed() || probed_duration_ - initial_probed_duration >= timing.quorum_timeout) {
      // A caller that retries at once must not keep the event loop from the replies to the probes.
      co_await scheduler_.Sleep(timing.hedge_delay / kRefusalDelayDivisor);
      if (!set_.HasQuorum()) co_return set_.MakeNoQuorumError();
    } else {
      co_await interval_ended_.Wait();
    }
  }
  co_return {};
}

Task<> QuorumProber::ProbeReplicas() {
  const Duration max_interval = set_.GetTiming().hedge_delay;
  Duration elapsed{};
  do {
    // The remaining replica may know a new address of one of the others.
    for (size_t index = 0; index < kReplicaCount; ++index)
      set_.GetChannel(index).Probe(/*pings_healthy_replica=*/true);
    const Duration interval = std::clamp(elapsed / 4, max_interval / kMinIntervalDivisor, max_interval);
    co_await scheduler_.Sleep(interval);
    elapsed += interval;
    probed_duration_ += interval;
    interval_ended_.NotifyAll();
  } while (!set_.HasQuorum() && scheduler_.GetTime() < idle_deadline_);
}

}  // namespace mendfs
