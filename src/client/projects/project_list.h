// Projects with their settings and usage, for `mendfs project usage` and the status page. The client key
// suffices.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/credentials.h"
#include "client/session.h"
#include "protocol/projects.h"
#include "protocol/usage_messages.h"

namespace mendfs {

struct ProjectReport {
  std::string path;
  ProjectSettings settings;
  UsageCounts usage;
  std::map<uint32_t, UsageCounts> usage_by_user;  // By the owners of the files. Only from DescribeProject.
};

// Sorted by path. Omits those whose ancestors the caller may not list.
// Without projects it costs one lookup. Fails as FetchUsage does.
Task<Result<std::vector<ProjectReport>>> ListProjects(Session& session, Credentials credentials = {});
// Fails with ENOENT if the directory is no project.
Task<Result<ProjectReport>> DescribeProject(Session& session, FileId project_id);

}  // namespace mendfs
