#include "client/projects/project_list.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/projects/directory_names.h"
#include "client/projects/registry.h"
#include "client/projects/settings.h"
#include "client/projects/usage.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentProjectReads = 64;
// Each further attempt needs a rename of the root or of an ancestor.
constexpr int kMaxPathAttemptCount = 4;

Task<Result<std::string>> FindProjectPath(Session& session, DirectoryNames& names, FileId project_id,
                                          Credentials credentials = {}) {
  Result<std::string> path = co_await names.FindPath(project_id, credentials);
  for (int count = 1; count < kMaxPathAttemptCount && HasErrorCode(path, ENOENT); ++count)
    path = co_await DirectoryNames(session).FindPath(project_id, credentials);
  co_return path;
}

}  // namespace

Task<Result<std::vector<ProjectReport>>> ListProjects(Session& session, Credentials credentials) {
  CO_ASSIGN_OR_RETURN(const std::vector<RegisteredProject> projects,
                      co_await ListRegisteredProjects(session));
  std::map<FileId, ProjectSettings> settings_by_id;
  const auto read_settings = [&](FileId project_id) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(std::optional<ProjectSettings> settings,
                        co_await ReadProjectSettings(session, project_id));
    if (settings) settings_by_id[project_id] = std::move(*settings);
    co_return {};
  };
  TaskGroup reads(session.scheduler);
  for (const RegisteredProject& project : projects) {
    co_await reads.WaitUntilBelow(kMaxConcurrentProjectReads);
    reads.Spawn(read_settings(project.project_id));
  }
  CO_RETURN_IF_ERROR(co_await reads.Join());
  std::vector<ProjectReport> reports;
  if (settings_by_id.empty()) co_return reports;
  const ClusterUsage usage = co_await FetchUsage(session, {}, session.cluster.timing.operation_timeout);
  CO_RETURN_IF_ERROR(usage.result);
  DirectoryNames names(session);
  for (const auto& [project_id, settings] : settings_by_id) {
    Result<std::string> path = co_await FindProjectPath(session, names, project_id, credentials);
    if (HasErrorCode(path, ENOENT) || HasErrorCode(path, EACCES)) continue;
    CO_RETURN_IF_ERROR(path);
    reports.push_back({std::move(*path), settings, usage.SumProject(project_id)});
  }
  std::ranges::sort(reports, {}, &ProjectReport::path);
  co_return reports;
}

Task<Result<ProjectReport>> DescribeProject(Session& session, FileId project_id) {
  CO_ASSIGN_OR_RETURN(const std::optional<ProjectSettings> settings,
                      co_await ReadProjectSettings(session, project_id));
  if (!settings) co_return MakeError(ENOENT, "directory {} is no project", project_id);
  DirectoryNames names(session);
  CO_ASSIGN_OR_RETURN(std::string path, co_await FindProjectPath(session, names, project_id));
  const ClusterUsage usage = co_await FetchUsage(session, {project_id, /*lists_users=*/true},
                                                 session.cluster.timing.operation_timeout);
  CO_RETURN_IF_ERROR(usage.result);
  ProjectReport report{std::move(path), *settings, usage.SumProject(project_id)};
  for (const auto& [owner, counts] : usage.counts) report.usage_by_user[owner.second] = counts;
  co_return report;
}

}  // namespace mendfs
