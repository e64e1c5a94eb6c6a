// The JSON forms of `heal status`, `status`, `rebalance status` and `upgrade status`. docs/monitoring.md
// describes the fields.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "config/config.h"
#include "tools/admin/heal_summary.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/upgrade.h"

namespace mendfs {

using Report = nlohmann::ordered_json;

// Empty if the server does not answer, and has moved since `config` was loaded.
std::string FindFailureDomain(const Config& config, const ServerReport& server);

Report MakeHealReport(const HealSummary& summary);
// A superset of the heal report.
Report MakeStatusReport(const Config& config, const HealSummary& summary);
Report MakeRebalanceReport(const RebalanceStatus& status);
Report MakeUpgradeReport(const UpgradeStatus& status);
// One line. Replaces invalid UTF-8.
std::string SerializeReport(const Report& report);

}  // namespace mendfs
