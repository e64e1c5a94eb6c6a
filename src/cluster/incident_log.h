// Turns the sampled states of a process's servers, sets and disk into one log line for each change.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/unknown_fields.h"
#include "cluster/timing.h"

namespace mendfs {

// The cause of a fault by its subject, such as "server 1 at host:7000" and "its disk is full". Neither may
// contain a figure that changes during the fault.
using Faults = std::map<std::string, std::string>;

struct Incident {
  std::string subject;
  std::string cause;
  int64_t age_nanoseconds = 0;
  UnknownFields unknown_fields;
};

// A state counts once it has lasted for Timing::incident_delay, so a fault that flaps is one incident.
class IncidentLog {
 public:
  explicit IncidentLog(const Timing& timing) : timing_(timing) {}

  // Logs the start and the end of each incident, and each of its causes once. `faults` lists all that exist.
  void Update(const Faults& faults, TimePoint now);
  std::vector<Incident> ListIncidents(TimePoint now) const;

 private:
  struct State {
    TimePoint start_time;
    std::string sampled_cause;  // Empty if the latest sample had no fault.
    TimePoint change_time;      // Of sampled_cause.
    std::string cause;          // Empty until the incident is logged.
    std::set<std::string> logged_causes;
  };

  // Returns false if the incident is over.
  bool UpdateState(const std::string& subject, State& state, const std::string& cause, TimePoint now) const;

  const Timing& timing_;
  std::map<std::string, State> states_;
};

}  // namespace mendfs
