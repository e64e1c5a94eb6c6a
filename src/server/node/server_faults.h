// The faults that a server sees in its own disk and in its peers.
#pragma once

#include "cluster/incident_log.h"
#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"
#include "server/node/health_sampler.h"

namespace mendfs {

// Updates `log` until it is cancelled.
Task<> LogServerIncidents(HealContext& context, const PeerMonitor& peers, IncidentLog& log,
                          HealthSampler& sampler);

}  // namespace mendfs
