// The JSON form of `mendfs top`. docs/monitoring.md describes the fields.
#pragma once

#include "tools/admin/client_load.h"
#include "tools/admin/reports.h"

namespace mendfs {

Report MakeClientLoadReport(const ClientLoad& load);

}  // namespace mendfs
