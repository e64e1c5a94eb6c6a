#include "server/heal/maintenance/project_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/saturating.h"
#include "base/task_group.h"
#include "client/inodes.h"
#include "client/operations/get_capacity.h"
#include "client/projects/quota.h"
#include "client/projects/settings.h"
#include "client/projects/trash_purge.h"

namespace mendfs {
namespace {

// The trash gives way once a set has less than the first share of its usable bytes free, until it has the
// second.
constexpr uint64_t kMinFreePercent = 10;
constexpr uint64_t kTargetFreePercent = 15;
// A trash in which items expire all the time is purged this often within its retention.
constexpr int kPurgesPerRetention = 100;
// In intervals of the keeper.
constexpr int kMaxPurgeIntervalCount = 60;
constexpr int kMaxIdleIntervalCount = 3600;

}  // namespace

Task<> ProjectKeeper::Run() {
  Scheduler& scheduler = context_.scheduler;
  for (TimePoint time = scheduler.GetTime();;) {
    co_await scheduler.SleepUntil(time + context_.replica.timing.lease_duration);
    time = scheduler.GetTime();
    if (co_await IsInCharge()) std::ignore = co_await RunPass();
  }
}

Task<bool> ProjectKeeper::IsInCharge() {
  Replica& replica = context_.replica;
  const auto is_earlier_voter = [&](size_t index) {
    return index < replica.identity.GetReplicaIndex() && monitor_.IsVoting(index);
  };
  if (!replica.identity.IsVoting() ||
      std::ranges::any_of(replica.identity.GetPeerIndexes(), is_earlier_voter))
    co_return false;
  const Key key = MakeEntryKey(kRootId, kRegistryName);
  const RowPins pins = co_await replica.store.PinRows(Table::kRecords, std::vector(1, key));
  const std::optional<std::string> row = replica.store.Get(Table::kRecords, key);
  co_return row&& DecodeTrusted<Value>(DecodeTrusted<Record>(*row).value).GetEntry().link;
}

// The requests for the usage also keep every replica's counts ready.
Task<Result<>> ProjectKeeper::RunPass() {
  Session& session = context_.GetSession();
  CO_ASSIGN_OR_RETURN(const std::vector<RegisteredProject> registered,
                      co_await ListRegisteredProjects(session));
  std::erase_if(projects_, [&](const auto& item) {
    return !item.second.is_busy && !item.second.is_purging &&
           std::ranges::count(registered, item.first, &RegisteredProject::project_id) == 0;
  });
  if (registered.empty()) co_return {};
  const auto usage = std::make_shared<const ClusterUsage>(
      co_await FetchUsage(session, {}, session.cluster.timing.lease_duration));
  // A project whose root is on a set without a quorum must not delay the others.
  for (const auto& [project_id, trash_directory_id] : registered) {
    Project& project = projects_[project_id];
    project.trash_directory_id = trash_directory_id;
    if (!project.is_busy) tasks_.Spawn(MaintainProject(project_id, project, usage));
  }
  if (!usage->trash_bytes_by_set.empty() && context_.scheduler.GetTime() >= space_check_time_)
    tasks_.Spawn(FreeSpace(usage->trash_bytes_by_set));
  co_return {};
}

Task<> ProjectKeeper::MaintainProject(FileId project_id, Project& project,
                                      std::shared_ptr<const ClusterUsage> usage) {
  Session& session = context_.GetSession();
  project.is_busy = true;
  if (const Result<std::optional<ProjectSettings>> settings =
          co_await ReadProjectSettings(session, project_id)) {
    const auto get_retention = [](const std::optional<ProjectSettings>& each) {
      return each ? std::optional(each->trash_seconds) : std::nullopt;
    };
    if (get_retention(*settings) != get_retention(project.settings)) project.purge_time = TimePoint::min();
    project.settings = *settings;
    if (!project.is_purging && context_.scheduler.GetTime() >= project.purge_time)
      tasks_.Spawn(PurgeProject(project_id, project));
    const auto update = [&](ProjectSettings& current) {
      UpdateAvailableAmounts(current, project_id, *usage);
    };
    ProjectSettings updated = settings->value_or(ProjectSettings{});
    update(updated);
    if (*settings && EncodeProjectSettings(updated) != EncodeProjectSettings(**settings))
      std::ignore = co_await UpdateProjectSettings(session, project_id, update);
  }
  project.is_busy = false;
}

Task<> ProjectKeeper::PurgeProject(FileId project_id, Project& project) {
  Session& session = context_.GetSession();
  const Duration interval = context_.replica.timing.lease_duration;
  const TimePoint start_time = context_.scheduler.GetTime();
  // With the trash off, each item keeps the retention that it was removed under.
  std::optional<uint64_t> trash_seconds;
  if (project.settings && project.settings->trash_seconds != 0)
    trash_seconds = project.settings->trash_seconds;
  const bool has_settings = project.settings.has_value();
  project.is_purging = true;
  project.purge_time = start_time;
  const Result<std::optional<Duration>> remaining_time =
      co_await PurgeExpiredTrash(session, project.trash_directory_id, trash_seconds);
  // A change of the settings has reset the time.
  if (remaining_time && project.purge_time == start_time) {
    const Duration retention = std::chrono::seconds(trash_seconds.value_or(0));
    const Duration idle_time = trash_seconds ? retention : kMaxPurgeIntervalCount * interval;
    project.purge_time =
        start_time + std::clamp(remaining_time->value_or(idle_time),
                                std::min(retention / kPurgesPerRetention, kMaxPurgeIntervalCount * interval),
                                kMaxIdleIntervalCount * interval);
  }
  if (remaining_time && !*remaining_time && !has_settings &&
      HasErrorCode(co_await ReadInode(session, project_id), ESTALE))
    std::ignore = co_await UnregisterProject(session, project_id);
  project.is_purging = false;
}

Task<> ProjectKeeper::FreeSpace(std::map<size_t, uint64_t> trash_bytes_by_set) {
  Session& session = context_.GetSession();
  const Timing& timing = context_.replica.timing;
  space_check_time_ = kNoDeadline;
  std::map<size_t, uint64_t> needed_bytes_by_set;
  const auto check_set = [&](size_t set_index, uint64_t trash_bytes) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const SetCapacity capacity,
                        co_await GetSetCapacity(session.cluster.GetSet(set_index)));
    const uint64_t free_bytes = SubtractSaturating(capacity.usable_bytes, capacity.data_bytes);
    const uint64_t percent_bytes = capacity.usable_bytes / 100;
    if (free_bytes < kMinFreePercent * percent_bytes)
      needed_bytes_by_set[set_index] = std::min(trash_bytes, kTargetFreePercent * percent_bytes - free_bytes);
    co_return {};
  };
  TaskGroup checks(context_.scheduler);
  for (const auto& [set_index, trash_bytes] : trash_bytes_by_set)
    checks.Spawn(check_set(set_index, trash_bytes));
  co_await checks.WaitForAll();
  Duration pause = timing.lease_duration;
  if (!needed_bytes_by_set.empty()) {
    std::vector<FileId> directory_ids;
    directory_ids.reserve(projects_.size());
    for (const auto& project : projects_) directory_ids.push_back(project.second.trash_directory_id);
    const Result<uint64_t> count = co_await PurgeTrashForSpace(session, directory_ids, needed_bytes_by_set);
    if (count.value_or(0) > 0) {
      spdlog::warn(
          "deleted the {} oldest files in the trash early, because {} sets had less than {}% of their space "
          "free",
          *count, needed_bytes_by_set.size(), kMinFreePercent);
    }
    // The space returns when the servers have deleted the orphans.
    pause = 2 * timing.orphan_lifetime;
  }
  space_check_time_ = context_.scheduler.GetTime() + pause;
}

}  // namespace mendfs
