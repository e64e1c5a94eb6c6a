// The operator's changes of the layout: `set add`, `spare add`, `set drain`, and the pause of the rebalance.
#pragma once

#include <string>
#include <vector>

#include "client/layout/layout_register.h"

namespace mendfs {

struct ServerAddition {
  std::vector<AddedServer> servers;  // Three consecutive ones form a set.
  bool are_spares = false;
  // An active set gets no slots until the next plan. A joining one plans once its servers vote.
  SetState state = SetState::kJoining;
  // By server index, for the servers that only the configuration file has so far. Optional.
  std::vector<std::string> configured_domains;
};

// Returns the index of the first added server. Changes nothing if an earlier call has added exactly these
// servers, and fails with EEXIST if the cluster has one of their addresses otherwise.
Task<Result<size_t>> AddServers(Session& session, ServerAddition addition);

// Fails with EINVAL unless the cluster has the set, and has not removed it.
Result<> CheckSetIndex(const ClusterMap& map, size_t set_index);

// See ChangeLayoutAndPlan for the refusals.
Task<Result<>> DrainSet(Session& session, size_t set_index);
Task<Result<>> CancelDrain(Session& session, size_t set_index);

Task<Result<>> PauseRebalance(Session& session);
// Also plans again, from the present capacities.
Task<Result<>> ResumeRebalance(Session& session);

}  // namespace mendfs
