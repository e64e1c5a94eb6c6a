#include "server/heal/maintenance/project_keeper.h"

#include <algorithm>

#include "base/codec.h"
#include "client/inodes.h"
#include "client/projects/quota.h"
#include "client/projects/settings.h"

namespace mendfs {
namespace {

// A trash in which items expire all the time is purged this often within its retention.
constexpr int kPurgesPerRetention = 100;
// In intervals of the keeper.
constexpr int kMaxPurgeIntervalCount = 60;
constexpr int kMaxIdleIntervalCount = 3600;
constexpr size_t kMaxConcurrentRootUpdates = 64;
constexpr size_t kMaxConcurrentProjectPurges = 16;
// Of the projects whose usage has not changed, in one pass. The others wait for their turn.
constexpr size_t kMaxIdleRootReadCount = 512;

Duration GetExpiryPrecision(uint64_t trash_seconds, const Timing& timing) {
  return std::min(Duration(std::chrono::seconds(trash_seconds)) / kPurgesPerRetention,
                  kMaxPurgeIntervalCount * timing.lease_duration);
}

}  // namespace

Task<> ProjectKeeper::Run() {
  Scheduler& scheduler = context_.scheduler;
  const auto take_sample = [&]() -> Task<> {
    co_await scheduler.SleepUntil(sample_time_ + context_.replica.timing.lease_duration);
    sample_time_ = scheduler.GetTime();
    uptime_.RecordSample();
  };
  const auto sample_during_pass = [&]() -> Task<> {
    while (true) co_await take_sample();
  };
  sample_time_ = scheduler.GetTime();
  for (TimePoint pass_time = sample_time_;;) {
    if (sample_time_ == pass_time) co_await take_sample();
    pass_time = sample_time_;
    if (!co_await IsInCharge()) continue;
    TaskScope sampler;
    sampler.Spawn(sample_during_pass());
    std::ignore = co_await RunPass();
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
  if (!replica.gates.IsOwned(GetSlot(key))) co_return false;
  const RowPins pins = co_await replica.store.PinRows(Table::kRecords, std::vector(1, key));
  const std::optional<std::string> row = replica.store.Get(Table::kRecords, key);
  co_return row&& DecodeTrusted<Value>(DecodeTrusted<Record>(*row).value).GetEntry().link;
}

void ProjectKeeper::UpdateProjectList(const std::vector<RegisteredProject>& registered) {
  ++pass_index_;
  for (const auto& [project_id, trash_directory_id] : registered) {
    Project& project = projects_[project_id];
    project.trash_directory_id = trash_directory_id;
    project.pass_index = pass_index_;
  }
  std::erase_if(projects_, [&](const auto& item) {
    return !item.second.is_busy && !item.second.is_purging && item.second.pass_index != pass_index_;
  });
}

Task<Result<>> ProjectKeeper::RecordUptime() {
  Session& session = context_.GetSession();
  const Timing& timing = context_.replica.timing;
  CO_ASSIGN_OR_RETURN(const KeeperState stored, co_await ReadKeeperState(session));
  uptime_state_ = stored;
  uptime_.AddIntervalsTo(uptime_state_);
  uptime_state_time_ = sample_time_;
  const Duration unstored_time(uptime_state_.end_clock - stored.end_clock);
  const bool has_new_gap =
      !uptime_state_.gaps.empty() && uptime_state_.gaps.back().end_clock > stored.end_clock;
  const bool is_due = std::ranges::any_of(projects_, [&](const auto& item) {
    const uint64_t trash_seconds = item.second.trash_seconds.value_or(0);
    if (trash_seconds == 0 && !item.second.has_items.value_or(false)) return false;
    return has_new_gap || stored.end_clock == 0 ||
           unstored_time >= GetExpiryPrecision(trash_seconds != 0 ? trash_seconds : kMaxTrashSeconds, timing);
  });
  if (!is_due) co_return {};
  // After a failure, a successor only keeps the items longer.
  std::ignore =
      co_await UpdateKeeperState(session, SpaceNeed::kInPlaceChange, [&](KeeperState& state) -> Result<> {
        uptime_.AddIntervalsTo(state);
        return {};
      });
  co_return {};
}

// The requests for the usage also keep every replica's counts ready.
Task<Result<>> ProjectKeeper::RunPass() {
  Session& session = context_.GetSession();
  CO_ASSIGN_OR_RETURN(const std::vector<RegisteredProject> registered,
                      co_await ListRegisteredProjects(session));
  UpdateProjectList(registered);
  if (registered.empty()) co_return {};
  std::ignore = co_await RecordUptime();
  const auto usage = std::make_shared<const ClusterUsage>(
      co_await FetchUsage(session, {}, session.cluster.timing.lease_duration));
  const size_t turn_count = (registered.size() + kMaxIdleRootReadCount - 1) / kMaxIdleRootReadCount;
  std::vector<FileId> trash_directory_ids;
  for (size_t index = 0; index < registered.size(); ++index) {
    co_await context_.scheduler.YieldIfStepOver();
    const FileId project_id = registered[index].project_id;
    Project& project = projects_.at(project_id);
    const UsageCounts counts = usage->SumProject(project_id);
    if (project.trash_seconds.value_or(0) != 0 || project.has_items.value_or(true) || counts.trash_bytes != 0)
      trash_directory_ids.push_back(project.trash_directory_id);
    QueuePurgeIfDue(project_id, project);
    const bool is_idle = project.applied_usage == counts && (index + pass_index_) % turn_count != 0;
    // A project whose root is on a set without a quorum must not delay the others.
    if (project.is_busy || is_idle || !session.cluster.GetSetOfKey(MakeInodeKey(project_id)).HasQuorum())
      continue;
    co_await root_updates_.WaitUntilBelow(kMaxConcurrentRootUpdates);
    root_updates_.Spawn(MaintainProject(project_id, project, usage));
  }
  if (!usage->trash_bytes_by_set.empty() && space_keeper_.IsDue())
    tasks_.Spawn(space_keeper_.FreeSpace(usage->trash_bytes_by_set, std::move(trash_directory_ids)));
  co_return {};
}

Task<> ProjectKeeper::MaintainProject(FileId project_id, Project& project,
                                      std::shared_ptr<const ClusterUsage> usage) {
  Session& session = context_.GetSession();
  project.is_busy = true;
  project.applied_usage.reset();
  if (const Result<std::optional<ProjectSettings>> settings =
          co_await ReadProjectSettings(session, project_id)) {
    const std::optional<uint64_t> trash_seconds =
        *settings ? std::optional((*settings)->trash_seconds) : std::nullopt;
    if (std::exchange(project.trash_seconds, trash_seconds) != trash_seconds) {
      project.purge_time = TimePoint::min();
      project.is_retention_recorded = false;
    }
    project.is_loaded = true;
    QueuePurgeIfDue(project_id, project);
    const auto update = [&](ProjectSettings& current) {
      UpdateAvailableAmounts(current, project_id, *usage);
    };
    ProjectSettings updated = settings->value_or(ProjectSettings{});
    update(updated);
    Result<> result;
    if (*settings && EncodeProjectSettings(updated) != EncodeProjectSettings(**settings))
      result = co_await UpdateProjectSettings(session, project_id, update);
    if (result && usage->result) project.applied_usage = usage->SumProject(project_id);
    // For a `project set` that was interrupted, or of release 0.3.0. The setting may have been raised since.
    if (!project.is_retention_recorded) {
      result = co_await RecordTrashSeconds(session, project.trash_directory_id, trash_seconds.value_or(0),
                                           /*may_lower=*/false);
      project.is_retention_recorded = result.has_value();
    }
  }
  project.is_busy = false;
}

void ProjectKeeper::QueuePurgeIfDue(FileId project_id, Project& project) {
  if (!project.is_loaded || project.is_purging || uptime_state_time_ < project.purge_time) return;
  project.is_purging = true;
  purge_queue_.push_back(project_id);
  if (purge_task_count_ < kMaxConcurrentProjectPurges) tasks_.Spawn(RunQueuedPurges());
}

Task<> ProjectKeeper::RunQueuedPurges() {
  ++purge_task_count_;
  while (!purge_queue_.empty()) {
    const FileId project_id = purge_queue_.front();
    purge_queue_.pop_front();
    co_await PurgeProject(project_id, projects_.at(project_id));
  }
  --purge_task_count_;
}

Task<> ProjectKeeper::PurgeProject(FileId project_id, Project& project) {
  Session& session = context_.GetSession();
  const Timing& timing = context_.replica.timing;
  const TimePoint start_time = uptime_state_time_;
  const std::optional<uint64_t> trash_seconds = project.trash_seconds;
  const bool was_empty = !project.has_items.value_or(true);
  project.purge_time = start_time;
  const Result<std::optional<Duration>> remaining_time =
      co_await PurgeExpiredTrash(session, {project_id, project.trash_directory_id}, uptime_state_);
  if (remaining_time) project.has_items = remaining_time->has_value();
  // A change of the settings has reset the time.
  if (remaining_time && project.purge_time == start_time) {
    const Duration max_idle_time = kMaxIdleIntervalCount * timing.lease_duration;
    Duration idle_time = std::chrono::seconds(trash_seconds.value_or(0));
    // Clients add items for a while after the trash has been turned off.
    if (idle_time == Duration::zero())
      idle_time = trash_seconds && was_empty ? max_idle_time : kMaxPurgeIntervalCount * timing.lease_duration;
    project.purge_time =
        start_time + std::clamp(remaining_time->value_or(idle_time),
                                GetExpiryPrecision(trash_seconds.value_or(0), timing), max_idle_time);
  }
  if (remaining_time && !*remaining_time && !trash_seconds &&
      HasErrorCode(co_await ReadInode(session, project_id), ESTALE))
    std::ignore = co_await UnregisterProject(session, project_id);
  project.is_purging = false;
}

}  // namespace mendfs
