// The metrics of a whole cluster in the Prometheus text format. docs/monitoring.md lists them.
#pragma once

#include <string>

#include "config/config.h"
#include "tools/admin/heal_summary.h"
#include "tools/monitor/cluster_activity.h"

namespace mendfs {

std::string FormatMetrics(const Config& config, const HealSummary& summary, const ClusterActivity& activity);

}  // namespace mendfs
