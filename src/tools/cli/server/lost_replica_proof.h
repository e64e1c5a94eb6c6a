// The evidence that `server recover` needs. Two old replicas that reach only each other are a quorum, and
// cannot tell a recovery from the outage of one server, so silence does not prove that a replica is lost.
#pragma once

#include <set>
#include <span>
#include <string>

#include "server/replica/identity.h"
#include "tools/cli/command_client.h"

namespace mendfs {

using ServerAddressSet = std::set<std::pair<size_t, std::string>>;  // With the server indexes.

// Returns the set that the server has joined, unless that is `set_index`. Ignores the initial membership that
// the summary assumes for a set without any answer.
std::optional<size_t> FindOtherSet(const HealSummary& summary, size_t server_index, size_t set_index);

// Every address at which another replica of the survivor's set may exist: the peers as the survivor, the
// configuration and the running servers know them, and the servers in no set, which may have replaced one.
ServerAddressSet ListPossibleReplicas(const HealSummary& summary, Store& store,
                                      const ReplicaMetadata& metadata, const ClusterMap& map);

// Returns those of `servers` that do not answer, except `destroyed_indexes`. Fails with EBUSY if one has a
// usable replica of the set.
Task<Result<ServerAddressSet>> ListSilentServers(ClusterClient& cluster, ServerAddressSet servers,
                                                 size_t set_index, std::span<const size_t> destroyed_indexes);

// Fails with EBUSY unless `silent_servers` is empty.
Result<> CheckNoServerIsSilent(const ServerAddressSet& silent_servers);

}  // namespace mendfs
