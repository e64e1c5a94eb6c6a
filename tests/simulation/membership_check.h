// The properties of membership that no client can observe directly.
#pragma once

#include <map>
#include <utility>

#include "client/session.h"
#include "support/simulated_cluster.h"

namespace mendfs {

// Checks that each epoch of a set has one membership.
class MembershipObserver {
 public:
  void ObserveRequest(const Buffer& message);
  const Result<>& GetVerdict() const { return verdict_; }

 private:
  std::map<std::pair<size_t, Epoch>, Membership> memberships_;  // By set index and epoch.
  Result<> verdict_;
};

// Returns once every server outside the sets is a free spare: no claim or retirement lasts for ever.
// The operator empties the directory of a skipped server whose status asks for that. No checker excuses it.
Task<> WaitUntilSparesAreFree(SimulatedCluster& cluster, Session& session);

}  // namespace mendfs
