// The replicas of this set whose history diverges from this replica's. Neither side can tell which one the
// operator has given up, so both keep their stores, and a replica does not vote while the other side serves.
#pragma once

#include <map>

#include "cluster/incident_log.h"
#include "server/replica/replica.h"

namespace mendfs {

class DivergedReplicas {
 public:
  explicit DivergedReplicas(Replica& replica) : replica_(replica) {}

  // Returns true if the sender's history diverges. If the sender may serve clients, a voter restarts.
  bool ObserveHeader(const PeerHeader& header);
  // Returns once no such sender has been heard for longer than the interval of its hellos.
  Task<> WaitUntilNoneServes() const;
  void AddFaults(Faults& faults) const;

 private:
  Replica& replica_;
  std::map<uint32_t, TimePoint> header_times_;  // By server index.
  TimePoint serving_expiry_ = TimePoint::min();
};

}  // namespace mendfs
