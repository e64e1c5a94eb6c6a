#include "tools/admin/project_report.h"

namespace mendfs {

void AddUsageFields(const UsageCounts& counts, Report& report) {
  report["used_bytes"] = counts.used_bytes;
  report["file_count"] = counts.file_count;
  report["directory_count"] = counts.directory_count;
  report["trash_bytes"] = counts.trash_bytes;
  report["trash_file_count"] = counts.trash_file_count;
}

Report MakeProjectReport(const ProjectReport& project) {
  const auto make_limit = [](uint64_t limit) { return limit != 0 ? Report(limit) : Report(nullptr); };
  const ProjectSettings& settings = project.settings;
  Report report = {{"path", project.path}};
  AddUsageFields(project.usage, report);
  report["max_bytes"] = make_limit(settings.max_bytes);
  report["max_files"] = make_limit(settings.max_files);
  report["trash_seconds"] = settings.trash_seconds;
  report["trash_replaced"] = settings.keeps_replaced_files;
  report["is_complete"] = !settings.is_labeling;
  return report;
}

}  // namespace mendfs
