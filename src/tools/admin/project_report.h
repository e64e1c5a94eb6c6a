// The JSON form of a project, for `mendfs project usage` and the status page.
#pragma once

#include "client/projects/project_list.h"
#include "tools/admin/reports.h"

namespace mendfs {

void AddUsageFields(const UsageCounts& counts, Report& report);
Report MakeProjectReport(const ProjectReport& project);

}  // namespace mendfs
