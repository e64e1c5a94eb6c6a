// The faults that a server sees in its own disk and in its peers.
#pragma once

#include "cluster/incident_log.h"
#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

// Updates `log` until it is cancelled.
Task<> LogServerIncidents(HealContext& context, const PeerMonitor& peers, IncidentLog& log);

}  // namespace mendfs
