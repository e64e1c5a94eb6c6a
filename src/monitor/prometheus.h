// The metrics of a whole cluster in the Prometheus text format. docs/monitoring.md lists them.
#pragma once

#include <string>

#include "admin/heal_summary.h"
#include "config/config.h"

namespace mendfs {

std::string FormatMetrics(const Config& config, const HealSummary& summary);

}  // namespace mendfs
