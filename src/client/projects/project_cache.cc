#include "client/projects/project_cache.h"

#include <algorithm>

#include "client/inodes.h"

namespace mendfs {
namespace {

int64_t UpdateAllowance(int64_t allowance, bool has_new_limit, uint64_t available_count) {
  const auto available = static_cast<int64_t>(available_count);
  return has_new_limit ? available : std::min(allowance, available);
}

}  // namespace

CachedProject& RecordProjectRoot(Session& session, FileId project_id, const Inode* root,
                                 TimePoint read_time) {
  CachedProject& project =
      session.projects->projects.try_emplace(project_id, session.scheduler).first->second;
  if (read_time < project.read_time) return project;
  project.read_time = read_time;
  const std::string_view encoded = root != nullptr ? std::string_view(root->project_settings) : "";
  if (encoded == project.encoded_settings) return project;
  project.encoded_settings = encoded;
  const ProjectSettings previous =
      std::exchange(project.settings, DecodeProjectSettings(encoded).value_or(ProjectSettings{}));
  const ProjectSettings& settings = project.settings;
  project.allowance = {UpdateAllowance(project.allowance.byte_count, settings.max_bytes != previous.max_bytes,
                                       settings.available_bytes),
                       UpdateAllowance(project.allowance.file_count, settings.max_files != previous.max_files,
                                       settings.available_files)};
  project.measurement_time = TimePoint::min();
  return project;
}

CachedProject* FindCurrentProject(Session& session, FileId project_id) {
  const TimePoint now = session.scheduler.GetTime();
  const auto found = session.projects->projects.find(project_id);
  if (found != session.projects->projects.end() &&
      found->second.read_time > now - GetProjectDelay(session.cluster.timing))
    return &found->second;
  const SnapshotPointer leased = session.reader.FindLeasedValue(MakeInodeKey(project_id));
  return leased != nullptr ? &RecordProjectRoot(session, project_id, leased->value.FindInode(), now)
                           : nullptr;
}

Task<Result<CachedProject*>> LoadProject(Session& session, FileId project_id) {
  if (CachedProject* project = FindCurrentProject(session, project_id)) co_return project;
  const TimePoint read_time = session.scheduler.GetTime();
  const Result<InodePointer> root = co_await ReadInode(session, project_id);
  if (!root && root.error().code != ESTALE) co_return tl::unexpected(root.error());
  co_return &RecordProjectRoot(session, project_id, root ? root->get() : nullptr, read_time);
}

}  // namespace mendfs
