// Creates a file or directory with one accept, on its entry.
#include <bit>

#include "client/operations.h"
#include "client/permissions.h"
#include "client/projects/late_labels.h"
#include "client/projects/name_creators.h"
#include "client/projects/quota.h"
#include "client/projects/trash_space.h"
#include "client/transaction/directory_snapshot.h"
#include "client/transaction/entries.h"
#include "client/transaction/entry_update.h"
#include "client/transaction/materialize.h"
#include "protocol/value_rules.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"

namespace mendfs {
namespace {

Result<> CheckNewFile(const NewFile& file) {
  RETURN_IF_ERROR(CheckFileMode(file.mode));
  if (file.shard_count > kMaxShardCount || std::popcount(file.shard_count) > 1) {
    return MakeError(EINVAL, "shard_count is {}, and must be a power of two up to {}", file.shard_count,
                     kMaxShardCount);
  }
  if (S_ISLNK(file.mode)) return CheckSymlinkTarget(file.symlink_target);
  return MakeResult(file.symlink_target.empty() ? 0 : EINVAL);
}

// Guards are written after the commit, when a lack of space may no longer refuse them.
Task<Result<>> CheckSetAcceptsGuard(ClusterClient& cluster, const Key& guard_key, SpaceNeed max_space_need) {
  const SpaceNeed space_need = std::min(SpaceNeed::kNewName, max_space_need);
  CO_RETURN_IF_ERROR(co_await cluster.WaitForQuorum(guard_key));
  ReplicaSet& set = cluster.GetSetOfKey(guard_key);
  if (set.HasSpace(space_need)) co_return {};
  // The latest replies may be old.
  Call call(set, PingRequest{});
  std::ignore = co_await call.GatherQuorum({.initial_count = kReplicaCount});
  co_await cluster.GetMapRefresher().FetchNow();
  if (cluster.GetSetOfKey(guard_key).HasSpace(space_need)) co_return {};
  co_return MakeError(ENOSPC, "a replica set that would hold a shard of the directory is full");
}

uint32_t ChooseShardCount(const Session& session, FileId parent_id, const NewFile& file) {
  if (!S_ISDIR(file.mode)) return 1;
  if (file.shard_count != 0) return file.shard_count;
  if (parent_id != kRootId) return GetShardCount(parent_id);
  const ClusterMap& map = session.cluster.map;
  const auto is_active = [&](size_t set_index) { return map.IsSetActive(set_index); };
  return ChooseDefaultShardCount(std::ranges::count_if(map.ListRemainingSetIndexes(), is_active));
}

std::optional<Intent> PredictRename(Session& session, const Location& location, const Link& link) {
  const std::optional<std::string_view> final_name = PredictFinalName(location.name);
  if (!final_name || IsDotName(*final_name) || !S_ISREG(link.type)) return std::nullopt;
  Key commit_key = MakeEntryKey(location.directory_id, *final_name);
  // Other clients can read the name only through the commit key.
  if (!session.cluster.GetSetOfKey(commit_key).HasQuorum()) return std::nullopt;
  return Intent{session.proposer.MakeOperationId(), std::move(commit_key)};
}

// An existing name gives EEXIST rather than EDQUOT, so that `mkdir -p` and O_CREAT work in a full project.
Task<Result<>> ChargeNewFile(Session& session, const Key& key, const Inode& directory,
                             std::optional<Link>* existing_link) {
  const Result<> result =
      co_await ChargeQuota(session, {.project_id = directory.project_id, .file_count = 1});
  if (!HasErrorCode(result, EDQUOT)) co_return result;
  CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session, key, {}));
  if (existing_link != nullptr) *existing_link = link;
  co_return link ? MakeError(EEXIST) : result;
}

struct CreateRequest {
  Session& session;
  const Credentials& credentials;
  const Location& location;
  const NewFile& file;
  const Key& key;
  const Inode& directory;
  std::optional<Link>* existing_link;
  std::shared_ptr<void>* keep_open;
  TimePoint start_time;
  bool may_read_again;  // The directory.
};

Task<Result<Attributes>> AttemptCreate(const CreateRequest& request, FileId file_id) {
  const auto& [session, credentials, location, file, key, directory, existing_link, keep_open, start_time,
               may_read_again] = request;
  CO_RETURN_IF_ERROR(CheckNewMode(credentials, directory, file.mode));
  if (S_ISDIR(file.mode)) {
    // A directory that cannot be materialized is refused before it commits.
    for (const Key& guard_key : MakeGuardKeys(file_id))
      CO_RETURN_IF_ERROR(co_await CheckSetAcceptsGuard(session.cluster, guard_key, file.max_space_need));
  }
  const Link link{file_id, session.proposer.MakeOperationId(), file.mode & S_IFMT, file.removal};
  Creation creation{MakeInode(credentials, directory, file.mode, file.umask, session.scheduler.GetWallTime()),
                    session.proposer.MakeBallot(MakeInodeKey(file_id))};
  const Slot file_slot = GetSlot(MakeInodeKey(file_id));
  if (const size_t set_index = session.cluster.GetSetIndexOfSlot(file_slot);
      set_index != session.cluster.map.GetInitialSetIndex(file_slot))
    creation.ballot_set_index = set_index;
  if (file.attributes != nullptr) CopyInodeAttributes(*file.attributes, creation.inode);
  if (location.directory_id == kRootId && location.name == kRegistryName) creation.inode.project_id = 0;
  creation.inode.link_ids = {link.id};
  creation.inode.device = file.device;
  creation.inode.symlink_target = file.symlink_target;
  creation.inode.size = file.symlink_target.size();
  if (link.IsDirectory()) creation.inode.parent_id = location.directory_id;

  // A pointer entry, like the destination of a rename, may use a part of the reserve of a full set.
  ReplicaSet& file_set = session.cluster.GetSetOfKey(MakeInodeKey(file_id));
  const SpaceNeed space_need =
      &file_set == &session.cluster.GetSetOfKey(key) ? SpaceNeed::kData : SpaceNeed::kNewName;
  std::optional<Intent> intent = PredictRename(session, location, link);
  session.proposer.AssumeOwnership(MakeInodeKey(file_id), creation.ballot);
  if (S_ISREG(file.mode) && !session.proposer.IsContended(key)) {
    session.proposer.write_leases.AddNewKey(key);
    session.proposer.write_leases.AddNewKey(MakeInodeKey(file_id));
  }
  CO_RETURN_IF_ERROR(co_await UpdateEntry(
      session, key, {.condition = NameCondition::kAbsent, .existing_link = existing_link},
      [&](Proposal& proposal, const Entry& /*entry*/) -> Result<> {
        if (proposal.IsDirectoryRemoved()) return MakeError(ENOENT, "the directory has been removed");
        if (may_read_again && IsDirectoryReadOutdated(session, start_time)) return MakeError(ECANCELED);
        RETURN_IF_ERROR(CheckPermission(credentials, directory, kDirectoryChangeMask));
        if ((S_ISCHR(file.mode) || S_ISBLK(file.mode)) && !IsPrivilegedCall(credentials))
          return MakeError(EPERM);
        RETURN_IF_ERROR(proposal.RequireSpace(std::min(space_need, file.max_space_need)));
        Entry& created = ChangeName(session, proposal);
        created.link = link;
        created.creation = creation;
        // Another client may rename a contended name first, and would have to fence the prediction.
        if (intent && session.proposer.IsContended(key)) intent.reset();
        proposal.Modify().intent = intent;
        if (keep_open != nullptr) *keep_open = session.KeepOpen(file_id, ReportMode::kUnretained);
        return {};
      }));
  RecordNameCreator(session, credentials, directory, link.id);
  const LabeledDirectory parent{location.directory_id, directory.project_id};
  if (!credentials.may_use_registry) CheckLabelIfSlow(session, key, {start_time, parent, parent});
  const Attributes attributes = MakeAttributes(file_id, creation.inode);
  session.local_creations.emplace(file_id, LocalCreation{key, std::move(creation)});
  session.recent_names.Add(key, {link, std::move(intent)});
  session.settle_queue.AddCreation(file_id);
  co_return attributes;
}

// With `may_read_again`, fails with ECANCELED if its read of the directory is outdated.
Task<Result<Attributes>> ReadDirectoryAndCreate(Session& session, const Credentials& credentials,
                                                const Location& location, const NewFile& file,
                                                std::optional<Link>* existing_link,
                                                std::shared_ptr<void>* keep_open, bool may_read_again) {
  const TimePoint start_time = session.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await OpenParent(session, credentials, location));
  if (IsDotName(location.name)) co_return MakeError(EEXIST);
  const Key key = MakeEntryKey(location.directory_id, location.name);
  // A new client has only just learned that the set count has changed.
  if (S_ISDIR(file.mode) && location.directory_id == kRootId)
    co_await session.cluster.GetMapRefresher().FetchNow();
  if (directory->project_id != 0)
    CO_RETURN_IF_ERROR(co_await ChargeNewFile(session, key, *directory, existing_link));
  const CreateRequest request{session,    credentials,   location,  file,       key,
                              *directory, existing_link, keep_open, start_time, may_read_again};
  const uint32_t shard_count = ChooseShardCount(session, location.directory_id, file);
  const auto attempt = [&](FileId file_id) { return AttemptCreate(request, file_id); };
  co_return co_await PlaceFileInProject(session, directory->project_id, key, shard_count, attempt);
}

}  // namespace

Task<Result<Attributes>> Create(Session& session, const Credentials& credentials, const Location& location,
                                const NewFile& file, std::optional<Link>* existing_link,
                                std::shared_ptr<void>* keep_open) {
  CO_RETURN_IF_ERROR(CheckNewFile(file));
  for (int count = 0;; ++count) {
    const bool may_read_again = count < kMaxDirectoryRereadCount;
    Result<Attributes> result = co_await ReadDirectoryAndCreate(session, credentials, location, file,
                                                                existing_link, keep_open, may_read_again);
    if (!may_read_again || !HasErrorCode(result, ECANCELED)) co_return result;
  }
}

}  // namespace mendfs
