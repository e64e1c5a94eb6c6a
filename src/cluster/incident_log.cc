#include "cluster/incident_log.h"

#include <spdlog/spdlog.h>

namespace mendfs {
namespace {

// Bounds the memory and the log of an incident whose error messages keep changing.
constexpr size_t kMaxCauseCount = 8;

}  // namespace

bool IncidentLog::UpdateState(const std::string& subject, State& state, const std::string& cause,
                              TimePoint now) const {
  if (std::exchange(state.sampled_cause, cause) != cause) state.change_time = now;
  const bool is_stable = now - state.change_time >= timing_.incident_delay;
  if (cause.empty()) {
    if (is_stable && !state.cause.empty()) {
      spdlog::info("{} has recovered after {:.1f} s", subject,
                   std::chrono::duration<double>(state.change_time - state.start_time).count());
    }
    return !is_stable;
  }
  if (state.cause.empty() ? now - state.start_time < timing_.incident_delay : !is_stable) return true;
  state.cause = cause;
  if (state.logged_causes.size() < kMaxCauseCount && state.logged_causes.insert(cause).second)
    spdlog::warn("{} {}", subject, cause);
  return true;
}

void IncidentLog::Update(const Faults& faults, TimePoint now) {
  for (const auto& [subject, cause] : faults) states_.try_emplace(subject, State{.start_time = now});
  for (auto state = states_.begin(); state != states_.end();) {
    const auto fault = faults.find(state->first);
    const bool persists =
        UpdateState(state->first, state->second, fault != faults.end() ? fault->second : "", now);
    state = persists ? std::next(state) : states_.erase(state);
  }
}

std::vector<Incident> IncidentLog::ListIncidents(TimePoint now) const {
  std::vector<Incident> incidents;
  for (const auto& [subject, state] : states_) {
    if (!state.cause.empty() && !state.sampled_cause.empty())
      incidents.push_back({subject, state.cause, (now - state.start_time).count()});
  }
  return incidents;
}

}  // namespace mendfs
