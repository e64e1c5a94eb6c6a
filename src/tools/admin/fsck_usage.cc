#include "tools/admin/fsck_usage.h"

#include "base/task_group.h"
#include "protocol/assigned_numbers.h"
#include "protocol/projects.h"
#include "protocol/usage.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A restarted server first scans its inodes.
constexpr Duration kMaxCountingTime = 30min;
constexpr FeatureLevel kExactUsageLevel = kNextFeatureLevel;

std::string FormatUsageCounts(const UsageCounts& counts) {
  return fmt::format("{} bytes, {} files, {} directories, and {} bytes in {} files in the trash",
                     counts.used_bytes, counts.file_count, counts.directory_count, counts.trash_bytes,
                     counts.trash_file_count);
}

Task<Result<UsageReply>> ReadReplicaUsage(ReplicaSet& set, size_t replica_index) {
  Scheduler& scheduler = set.GetCluster().scheduler;
  for (const TimePoint deadline = scheduler.GetTime() + kMaxCountingTime; scheduler.GetTime() < deadline;) {
    Outcome<UsageReply> reply =
        co_await CallReplica(set, replica_index, ReadUsageRequest{.lists_users = true},
                             scheduler.GetTime() + set.GetTiming().operation_timeout);
    if (reply && reply->is_counted) co_return std::move(*reply);
    if (!reply) set.GetDiscovery().StartSearch();
    co_await scheduler.Sleep(set.GetTiming().digest_interval);
  }
  co_return MakeError(EAGAIN, "server {} does not report the usage of projects",
                      set.GetMembership().members[replica_index].server_index);
}

}  // namespace

void UsageChecker::AddRecord(size_t set_index, const Key& key, const Version& version, const Value& value) {
  if (const Inode* inode = value.FindInode()) {
    AddInode(set_index, GetFileId(key), version, *inode);
  } else if (const std::optional<Link>& link = value.GetEntry().link) {
    if (GetFileId(key) == kRootId && GetName(key) == kRegistryName) registry_id_ = link->file_id;
    if (link->IsDirectory()) return;
    Directory& directory = directories_[GetFileId(key)];
    ++directory.file_name_count;
    directory.state_hash += HashVersion(version);
  }
}

void UsageChecker::AddInode(size_t set_index, FileId file_id, const Version& version, const Inode& inode) {
  const bool is_directory = S_ISDIR(inode.mode);
  const size_t name_count = inode.CountNames();
  if (is_directory && name_count > 0) {
    directories_[file_id].project_id = inode.project_id;
    directories_[file_id].parent_id = inode.parent_id;
    has_unfinished_removal_ |= !inode.project_settings.empty() && !IsProjectRoot(file_id, inode);
  }
  if (name_count > 1) shared_name_count_ += name_count;
  if (inode.project_id == 0) return;
  Project& project = projects_[inode.project_id];
  project.state_hash += HashVersion(version);
  if (inode.link_ids.empty() && !inode.awaits_first_link) return;
  if (IsProjectRoot(file_id, inode)) {
    const ProjectSettings settings =
        DecodeProjectSettings(inode.project_settings).value_or(ProjectSettings{});
    project.is_labeling = settings.is_labeling;
    project.trash_directory_id = settings.trash_directory_id;
  }
  if (!is_directory && name_count == 1) ++project.single_name_count;
  const CountedInode counted{IsProjectRoot(file_id, inode), is_directory,
                             name_count == 0 && !inode.link_ids.empty(), inode.GetAllocatedBytes()};
  project.counts_by_set[set_index][inode.user_id].Add(counted.GetCounts());
}

Task<Result<>> UsageChecker::CheckReplica(ReplicaSet& set, size_t replica_index, FsckFindings& findings) {
  CO_ASSIGN_OR_RETURN(const UsageReply reply, co_await ReadReplicaUsage(set, replica_index));
  // The reported and the scanned counts, by project and user.
  std::map<std::pair<FileId, uint32_t>, std::pair<UsageCounts, UsageCounts>> pairs;
  for (const UsageRow& row : reply.rows) pairs[{row.project_id, row.user_id}].first = row.counts;
  for (auto& [project_id, project] : projects_) {
    for (const auto& [user_id, counts] : project.counts_by_set[set.GetIndex()])
      pairs[{project_id, user_id}].second = counts;
  }
  // A server of an earlier release counts holes.
  const bool compares_bytes = set.GetCluster().IsFeatureLevelUsable(kExactUsageLevel);
  for (auto& [owner, counts] : pairs) {
    for (const auto member : {&UsageCounts::used_bytes, &UsageCounts::trash_bytes}) {
      if (!compares_bytes) counts.first.*member = std::min(counts.first.*member, counts.second.*member);
    }
    if (counts.first == counts.second) continue;
    findings.Add(
        MakeInodeKey(owner.first), projects_[owner.first].state_hash,
        fmt::format("server {} counts {} for user {} in this project, instead of {}; restart it",
                    set.GetMembership().members[replica_index].server_index, FormatUsageCounts(counts.first),
                    owner.second, FormatUsageCounts(counts.second)));
  }
  co_return {};
}

bool UsageChecker::IsLabeling(FileId project_id) const {
  const auto project = projects_.find(project_id);
  return project != projects_.end() && project->second.is_labeling;
}

void UsageChecker::CheckLabels(FsckFindings& findings) const {
  std::map<FileId, Directory> totals;
  for (const auto& [directory_id, directory] : directories_) {
    totals[directory.project_id].file_name_count += directory.file_name_count;
    totals[directory.project_id].state_hash += directory.state_hash;
    const auto parent = directories_.find(directory.parent_id);
    if (parent == directories_.end() || parent->second.parent_id == 0 || directory_id == registry_id_)
      continue;
    const FileId project_id = parent->second.project_id;
    if (project_id == 0 || IsLabeling(project_id) || directory.project_id == project_id ||
        directory.project_id == directory_id)
      continue;
    findings.Add(
        MakeInodeKey(project_id), directory.parent_id,
        fmt::format("this project lacks its directory {}; run `mendfs project set --relabel`", directory_id));
  }
  for (const auto& [project_id, project] : projects_) {
    const Directory& total = totals[project_id];
    const uint64_t max_name_count = project.single_name_count + shared_name_count_;
    if (project.is_labeling || total.file_name_count <= max_name_count) continue;
    findings.Add(
        MakeInodeKey(project_id), project.state_hash + total.state_hash,
        fmt::format("this project lacks at least {} of its files; run `mendfs project set --relabel`",
                    total.file_name_count - max_name_count));
  }
}

void UsageChecker::CheckRegistry(FsckFindings& findings) const {
  for (const auto& [project_id, project] : projects_) {
    if (project.trash_directory_id == 0) continue;
    const auto trash = directories_.find(project.trash_directory_id);
    if (registry_id_ != 0 && trash != directories_.end() && trash->second.parent_id == registry_id_) continue;
    findings.Add(MakeInodeKey(project_id), project.trash_directory_id,
                 "this project is not registered, so its quota and trash do not work; run `mendfs repair`");
  }
}

Task<Result<>> UsageChecker::ReportProblems(Session& session, FsckFindings& findings) {
  CheckRegistry(findings);
  if (registry_id_ == 0) co_return {};
  if (!has_unfinished_removal_) CheckLabels(findings);
  TaskGroup checks(session.scheduler);
  for (const size_t set_index : session.cluster.map.ListRemainingSetIndexes()) {
    if (!session.cluster.IsSetInUse(set_index)) continue;
    for (size_t index = 0; index < kReplicaCount; ++index)
      checks.Spawn(CheckReplica(session.cluster.GetSet(set_index), index, findings));
  }
  co_return co_await checks.Join();
}

}  // namespace mendfs
