// Resolves one name.
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/operations.h"
#include "client/transaction/entries.h"
#include "client/transaction/materialize.h"

namespace mendfs {
namespace {

// Reads the inode that a recently created name probably links to, beside the read of the name.
class InodePrefetch {
 public:
  InodePrefetch(Session& session, const Key& entry_key) : reads_(session.scheduler) {
    const RecentNames::Name* name = session.recent_names.Find(entry_key);
    if (name == nullptr || !IsKnownMaterialized(session, name->link.file_id) ||
        session.settle_queue.Affects(name->link.file_id))
      return;
    file_id_ = name->link.file_id;
    reads_.Spawn(Read(session));
  }

  // Returns null unless the prefetch has read this file.
  Task<InodePointer> Finish(FileId file_id) {
    co_await reads_.WaitForAll();
    co_return file_id == file_id_ ? std::exchange(inode_, nullptr) : nullptr;
  }

 private:
  Task<> Read(Session& session) { inode_ = (co_await ReadInode(session, file_id_)).value_or(nullptr); }

  FileId file_id_ = 0;
  InodePointer inode_;
  TaskGroup reads_;
};

Task<Result<DirectoryEntry>> FindEntry(Session& session, const Credentials& credentials,
                                       const Location& location, const Key& key, LookupPurpose purpose,
                                       OperationId* found_link_id = nullptr,
                                       SnapshotPointer* linked_inode = nullptr) {
  CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await OpenParent(session, credentials, location));
  if (IsDotName(location.name)) {
    co_return DirectoryEntry{location.name,
                             location.name == "." ? location.directory_id : directory->parent_id, S_IFDIR};
  }
  session.listing_prefetcher.RecordLookup(location.directory_id, location.name);
  const ReadOptions options{.is_cacheable = true,
                            .prepares_if_unused = purpose == LookupPurpose::kCreate &&
                                                  session.recent_names.ExpectsNameChange(location.name),
                            .linked_inode = linked_inode};
  CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session, key, options));
  if (!link || !link->IsDirectory()) session.recent_names.CountFileLookup();
  if (!link) co_return MakeError(ENOENT);
  if (found_link_id != nullptr) *found_link_id = link->id;
  co_return DirectoryEntry{location.name, link->file_id, link->type};
}

}  // namespace

Task<Result<DirectoryEntry>> LookUpEntry(Session& session, const Credentials& credentials,
                                         const Location& location, LookupPurpose purpose) {
  const Key key = MakeEntryKey(location.directory_id, location.name);
  co_return co_await FindEntry(session, credentials, location, key, purpose);
}

Task<Result<Attributes>> LookUp(Session& session, const Credentials& credentials, const Location& location,
                                LookupPurpose purpose, OperationId* found_link_id) {
  const Key key = MakeEntryKey(location.directory_id, location.name);
  InodePrefetch prefetch(session, key);
  for (FileId deleted_file_id = 0;;) {
    const TimePoint start_time = session.scheduler.GetTime();
    SnapshotPointer linked;
    const Result<DirectoryEntry> result =
        co_await FindEntry(session, credentials, location, key, purpose, found_link_id, &linked);
    const InodePointer prefetched = co_await prefetch.Finish(result ? result->file_id : 0);
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry, result);
    const auto make_attributes = [&](const Inode& inode) {
      if (!inode.lock_holders.empty()) session.file_locks.MarkSeenLocked(entry.file_id);
      return MakeAttributes(entry.file_id, inode);
    };
    if (prefetched != nullptr) co_return make_attributes(*prefetched);
    if (linked != nullptr && !session.settle_queue.MayHaveAffected(entry.file_id, start_time))
      co_return make_attributes(*linked->value.FindInode());
    if (entry.file_id == deleted_file_id) {
      co_return MakeError(IsDotName(location.name) ? ENOENT : EIO, "{:?} names the deleted file {}",
                          location.name, entry.file_id);
    }
    if (!S_ISDIR(entry.type)) co_await session.settle_queue.Flush(entry.file_id);
    const Result<InodePointer> inode = co_await ReadInode(session, entry.file_id);
    if (inode) co_return make_attributes(**inode);
    if (inode.error().code != ESTALE) co_return tl::unexpected(inode.error());
    CountBranch("name resolved again after its inode was deleted");
    deleted_file_id = entry.file_id;
  }
}

}  // namespace mendfs
