#include "client/projects/trash.h"

#include "base/test_hooks.h"
#include "client/directory/directory_summary.h"
#include "client/operations/link.h"
#include "client/projects/directory_names.h"
#include "client/projects/name_creators.h"
#include "client/projects/project_cache.h"
#include "client/projects/registry.h"
#include "client/projects/trash_cursor.h"
#include "client/transaction/settle.h"
#include "protocol/assigned_numbers.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Enough to meet most shards of a trash directory.
constexpr int kTrashNameCandidateCount = 64;
constexpr size_t kMaxKeptLinkCount = 4096;
constexpr size_t kMaxHostNameBytes = 255;
// A TrashPin outlasts its first record by the lesser of these parts of the retention, and of the time since
// the file's oldest link in the trash. That bounds the pins of a file to about 200.
constexpr int kPinsPerRetention = 100;
constexpr int kPinsPerLinkAge = 8;
constexpr int kKeeperPingIntervalCount = 60;

bool KeepsRemoval(const ProjectSettings& settings, bool is_replacement) {
  return settings.trash_seconds != 0 && (!is_replacement || settings.keeps_replaced_files);
}

// Each shard lists its names by age. The shard is on the file's set if possible, and otherwise on one that
// works.
Location ChooseTrashLocation(Session& session, FileId trash_directory_id, const Removal& removal) {
  const ReplicaSet& file_set = session.cluster.GetSetOfKey(MakeInodeKey(removal.file_id));
  const std::string prefix =
      fmt::format("{}{:x}-", FormatTrashNamePrefix(removal.clock), session.proposer.GetId());
  std::optional<std::string> usable_name;
  for (int index = 0; index < kTrashNameCandidateCount; ++index) {
    std::string name = prefix + std::to_string(index);
    ReplicaSet& set = session.cluster.GetSetOfKey(MakeEntryKey(trash_directory_id, name));
    if (!set.HasQuorum() || !set.HasSpace(SpaceNeed::kNewName)) continue;
    if (&set == &file_set) return {trash_directory_id, std::move(name)};
    if (!usable_name) usable_name = std::move(name);
  }
  return {trash_directory_id, usable_name.value_or(prefix + "0")};
}

Attributes GetDirectoryAttributes(Session& session, FileId directory_id, const Inode& directory) {
  Attributes attributes = MakeAttributes(directory_id, directory);
  ApplyDirectorySummary(session, directory, attributes);
  return attributes;
}

// The keeper measures an item's age on the clock of the registry's set. That of a set which has been down can
// be far behind, and a new session may know no other. No removal depends on the registry's set, though.
Task<> FollowKeeperClock(Session& session) {
  const Timing& timing = session.cluster.timing;
  const TimePoint now = session.scheduler.GetTime();
  std::optional<TimePoint>& next_time = session.projects->keeper_ping_time;
  ReplicaSet& set = session.cluster.GetSetOfKey(MakeEntryKey(kRootId, kRegistryName));
  if ((next_time && now < *next_time) || !set.HasQuorum()) co_return;
  bool is_finished = false;
  Signal finished(session.scheduler);
  const auto ping = [&]() -> Task<> {
    Call call(set, PingRequest{});
    co_await call.Gather({.initial_count = kReplicaCount}, [&] { return call.CountStatus(Status::kOk) > 0; });
    is_finished = true;
    finished.NotifyAll();
  };
  TaskScope pings;
  pings.Spawn(ping());
  // Later pings only add the small jumps of restarts.
  if (!is_finished) co_await finished.Wait(now + (next_time ? timing.hedge_delay : timing.failure_silence));
  next_time = now + kKeeperPingIntervalCount * timing.lease_duration;
}

Removal MakeRemoval(Session& session, const Credentials& credentials, const PendingRemoval& pending,
                    const ProjectSettings& settings) {
  const FileId directory_id = GetFileId(pending.entry_key);
  return {.directory_id = directory_id,
          .name = std::string(GetName(pending.entry_key)),
          .file_id = pending.link.file_id,
          .link_id = pending.link.id,
          .clock = session.cluster.clock.Tick(),
          .time = session.scheduler.GetWallTime(),
          .user_id = credentials.user_id,
          .host_name = session.cluster.network.program.host_name.substr(0, kMaxHostNameBytes),
          .is_replacement = pending.is_replacement,
          .trash_seconds = settings.trash_seconds,
          .directory_modification_time =
              GetDirectoryAttributes(session, directory_id, *pending.directory).modification_time,
          .remover_id = credentials.thread_id != 0 ? credentials.thread_id : session.proposer.GetId(),
          .is_by_creator = IsNameCreator(session, credentials, pending.link.id)};
}

Task<Result<ProjectSettings>> LoadSettings(Session& session, FileId project_id) {
  if (project_id == 0) co_return ProjectSettings{};
  CO_ASSIGN_OR_RETURN(const CachedProject* const project, co_await LoadProject(session, project_id));
  co_return project->settings;
}

std::string EncodeDirectory(Session& session, FileId directory_id, Inode directory) {
  directory.modification_time = GetDirectoryAttributes(session, directory_id, directory).modification_time;
  directory.summary.reset();
  directory.overridden_shards.clear();
  directory.lock_holders.clear();
  return Encode(Value{std::move(directory)});
}

// Adds as many as fit in the record. One that moves meanwhile ends the list.
Task<Result<>> AddRootAncestors(Session& session, Removal& removal) {
  DirectoryNames names(session);
  for (FileId directory_id = removal.directory_id; directory_id != kRootId;) {
    CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, directory_id));
    Result<std::string> name = co_await names.FindName(directory->parent_id, directory_id);
    if (HasErrorCode(name, ENOENT)) co_return {};
    CO_RETURN_IF_ERROR(name);
    Inode kept = *directory;
    // If it is a project too, its own record has its final settings.
    kept.project_settings.clear();
    removal.ancestors.push_back(
        {directory_id, std::move(*name), EncodeDirectory(session, directory_id, std::move(kept))});
    if (EncodeRemoval(removal).size() > kMaxRemovalBytes) {
      removal.ancestors.pop_back();
      co_return {};
    }
    directory_id = directory->parent_id;
  }
  co_return {};
}

// Adds an item that links to an empty file.
Task<Result<>> AddRecord(Session& session, FileId trash_directory_id, const Removal& removal) {
  const NewFile record{
      .mode = S_IFREG, .max_space_need = SpaceNeed::kNewName, .removal = EncodeRemoval(removal)};
  const Location location = ChooseTrashLocation(session, trash_directory_id, removal);
  CO_RETURN_IF_ERROR(co_await Create(session, GetRegistryCredentials(), location, record));
  co_return {};
}

// The record of a replaced directory is kept too, because the files that were removed from it need its path.
Task<Result<>> KeepDirectory(Session& session, const Credentials& credentials,
                             const PendingRemoval& pending) {
  const FileId directory_id = pending.link.file_id;
  CO_ASSIGN_OR_RETURN(ProjectSettings settings,
                      co_await LoadSettings(session, pending.directory->project_id));
  // Only the inode tells whether the directory is the root of a project. The read takes no lease, for which
  // the removal would wait if this client died.
  const bool is_optional = settings.trash_seconds == 0;
  const Result<SnapshotPointer> snapshot =
      co_await session.reader.Read(MakeInodeKey(directory_id), {.is_optional = is_optional});
  if (!snapshot && is_optional) co_return {};
  CO_RETURN_IF_ERROR(snapshot);
  const Inode* directory = (*snapshot)->value.FindInode();
  if (directory == nullptr) co_return {};
  if (const auto own = DecodeProjectSettings(directory->project_settings); own && own->trash_seconds != 0)
    settings = *own;
  if (settings.trash_seconds == 0) co_return {};
  co_await FollowKeeperClock(session);
  Removal removal = MakeRemoval(session, credentials, pending, settings);
  removal.removed_directory = EncodeDirectory(session, directory_id, *directory);
  if (!directory->project_settings.empty()) {
    const Result<> result = co_await AddRootAncestors(session, removal);
    if (!HasErrorCode(result, ESTALE)) CO_RETURN_IF_ERROR(result);
  }
  co_return co_await AddRecord(session, settings.trash_directory_id, removal);
}

// An inode has one intent, and a caller that has a lock on the file has placed its own. Returns true if it
// has fenced that one, which makes the caller repeat the removal.
Task<Result<bool>> FenceOwnLockIntent(Session& session, const Credentials& credentials, FileId file_id) {
  if (!credentials.lock_intent_clock) co_return false;
  const Key key = MakeInodeKey(file_id);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  const std::optional<Intent>& intent = snapshot->value.intent;
  if (!intent || intent->id != OperationId{*credentials.lock_intent_clock, session.proposer.GetId()})
    co_return false;
  CO_RETURN_IF_ERROR(co_await ResolveIntent(session, key, *intent, FencePolicy::kFenceAtOnce));
  co_return true;
}

Task<Result<>> AddTrashLink(Session& session, FileId trash_directory_id, const Inode& former_directory,
                            const Removal& removal, Clock pinned_clock = 0) {
  const Location location = ChooseTrashLocation(session, trash_directory_id, removal);
  // The permissions of a trash directory never change, so its inode need not be read.
  const Inode directory{.mode = S_IFDIR | S_IRWXU,
                        .project_id = former_directory.project_id,
                        .project_clock = former_directory.project_clock};
  const LinkRequest request{.file_id = removal.file_id,
                            .entry_key = MakeEntryKey(location.directory_id, location.name),
                            .directory = std::make_shared<Inode>(directory),
                            .removal = &removal,
                            .pinned_clock = pinned_clock};
  co_return co_await LinkFile(session, GetRegistryCredentials(), request);
}

// For a file with many links in the trash. The pin has a later clock than the record, and so expires later.
Task<Result<>> AddPinnedRecord(Session& session, FileId trash_directory_id, const PendingRemoval& pending,
                               Removal removal) {
  CountBranch("trash item shares a pin");
  Removal pin = removal;
  pin.is_pin = true;
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session.reader.Read(MakeInodeKey(removal.file_id)));
  Duration window = Duration(std::chrono::seconds(removal.trash_seconds)) / kPinsPerRetention;
  if (const Inode* inode = snapshot->value.FindInode(); inode != nullptr && !inode->trash_link_ids.empty()) {
    window =
        std::min(window, session.cluster.clock.GetAge(inode->trash_link_ids.front().clock) / kPinsPerLinkAge);
  }
  pin.clock += std::max(window, session.cluster.timing.lease_duration).count();
  if (IsEnabled(SafetyRule::kTrashRecordNeedsPin)) {
    const Result<> result =
        co_await AddTrashLink(session, trash_directory_id, *pending.directory, pin, removal.clock);
    if (!HasErrorCode(result, EALREADY)) CO_RETURN_IF_ERROR(result);
  }
  removal.pinned_file_type = pending.link.type;
  co_return co_await AddRecord(session, trash_directory_id, removal);
}

Task<Result<>> KeepFile(Session& session, const Credentials& credentials, const PendingRemoval& pending) {
  CO_ASSIGN_OR_RETURN(const ProjectSettings settings,
                      co_await LoadSettings(session, pending.directory->project_id));
  if (!KeepsRemoval(settings, pending.is_replacement)) co_return {};
  absl::flat_hash_set<std::string>& kept_links = session.projects->kept_links;
  std::string kept_link = pending.entry_key + Encode(pending.link.id);
  if (kept_links.erase(kept_link) > 0) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_repeated,
                      co_await FenceOwnLockIntent(session, credentials, pending.link.file_id));
  co_await FollowKeeperClock(session);
  const Removal removal = MakeRemoval(session, credentials, pending, settings);
  Result<> result = co_await AddTrashLink(session, settings.trash_directory_id, *pending.directory, removal);
  if (HasErrorCode(result, EMLINK) && session.cluster.IsFeatureLevelUsable(kTrashPinsLevel))
    result = co_await AddPinnedRecord(session, settings.trash_directory_id, pending, removal);
  if (is_repeated && (result || HasErrorCode(result, ENOSPC) || HasErrorCode(result, EMLINK))) {
    if (kept_links.size() >= kMaxKeptLinkCount) kept_links.clear();
    kept_links.insert(std::move(kept_link));
  }
  co_return result;
}

}  // namespace

bool MayNeedTrash(Session& session, const Inode& directory, bool is_replacement) {
  if (directory.project_id == 0) return false;
  const CachedProject* project = FindCurrentProject(session, directory.project_id);
  return project == nullptr || KeepsRemoval(project->settings, is_replacement);
}

bool IsKeptOnlyByTrash(Session& session, const Inode& inode) {
  // Until then, an open may have looked the name up before its removal.
  return !inode.link_ids.empty() && inode.CountNames() == 0 &&
         session.cluster.clock.GetAge(inode.change_clock) >= session.cluster.timing.orphan_lifetime;
}

Task<Result<>> AddToTrash(Session& session, const Credentials& credentials, PendingRemoval pending) {
  const Result<> result = co_await (pending.link.IsDirectory() ? KeepDirectory(session, credentials, pending)
                                                               : KeepFile(session, credentials, pending));
  if (HasErrorCode(result, ENOSPC)) CountBranch("trash gives way to a full set");
  // With ESTALE, another client has removed the name. With EMLINK, the file has thousands of other links.
  if (HasErrorCode(result, ENOSPC) || HasErrorCode(result, ESTALE) || HasErrorCode(result, EMLINK))
    co_return {};
  if (HasErrorCode(result, ENOENT)) {
    co_return MakeError(EROFS,
                        "the trash directory of the project is lost; run `mendfs project set` on its root");
  }
  co_return MarkNotApplied(result);
}

}  // namespace mendfs
