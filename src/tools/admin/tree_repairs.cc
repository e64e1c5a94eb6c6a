#include "tools/admin/tree_repairs.h"

#include <algorithm>

#include "base/task_group.h"
#include "client/transaction/entries.h"
#include "client/transaction/entry_update.h"
#include "client/transaction/settle.h"
#include "tools/admin/repair_unnamed.h"

namespace mendfs {
namespace {

constexpr int kMaxComparisonCount = 3;

bool IsSameLink(const std::optional<Link>& link, const Link& other) {
  return link && link->file_id == other.file_id && link->id == other.id;
}

bool HasLink(const Inode& inode, const Link& link) {
  return link.IsDirectory() ? !inode.link_ids.empty() : std::ranges::count(inode.link_ids, link.id) > 0;
}

// Without an intent, the link has certainly not moved away.
bool HoldsLink(const Snapshot& entry, const Link& link) {
  return !entry.value.intent && IsSameLink(entry.value.GetEntry().link, link);
}

// A rename reads its source, so the logical clocks order the two names. Replica formats 1 and 2 have none.
bool IsNewerName(const Entry& entry, const Entry& other) {
  if (entry.GetLinkClock() == 0 || other.GetLinkClock() == 0) return entry.change_time > other.change_time;
  return entry.GetLinkClock() > other.GetLinkClock();
}

}  // namespace

// A change whose receipt was lost is still to be rolled back, which can cause a further problem.
Task<Result<SnapshotPointer>> TreeRepairs::ReadSettled(Key key) {
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session_.reader.Read(key));
  if (!snapshot->value.intent && snapshot->value.GetEntry().receipts.empty()) co_return snapshot;
  CO_RETURN_IF_ERROR(co_await SettleValue(session_, key, snapshot->value));
  co_return co_await session_.reader.Read(key);
}

// A link that has been removed never returns. What is missing while the name still holds the link was
// therefore not removed by a concurrent unlink or rmdir.
Task<Result<bool>> TreeRepairs::IsStillLinked(const ListedFile& file) {
  if (file.entry_key.empty()) co_return true;
  CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session_, file.entry_key, {}));
  co_return IsSameLink(link, file.link);
}

Task<Result<>> TreeRepairs::RemoveName(const ListedFile& file) {
  co_return co_await UpdateEntry(session_, file.entry_key, {},
                                 [&](Proposal& proposal, const Entry& entry) -> Result<> {
                                   if (IsSameLink(entry.link, file.link))
                                     ChangeName(session_, proposal).link.reset();
                                   return {};
                                 });
}

Task<Result<>> TreeRepairs::RepairLink(const ListedFile& file) {
  const Key key = MakeInodeKey(file.link.file_id);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await ReadSettled(key));
  const Inode* inode = snapshot->value.FindInode();
  if (inode != nullptr && HasLink(*inode, file.link)) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await IsStillLinked(file));
  if (!is_linked) co_return {};
  if (!co_await ReportProblem(options_, file.path,
                              inode == nullptr ? "the file is lost" : "the file does not count this name"))
    co_return {};
  bool is_lost = false;
  CO_RETURN_IF_ERROR(co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    const Inode* current = proposal.GetValue().FindInode();
    is_lost = current == nullptr;
    if (is_lost || HasLink(*current, file.link)) return {};
    auto& repaired = proposal.Modify().GetOrCreate<Inode>();
    repaired.link_ids.push_back(file.link.id);
    if (!file.link.removal.empty()) repaired.trash_link_ids.push_back(file.link.id);
    return {};
  }));
  co_return is_lost ? co_await RemoveName(file) : Result<>();
}

// rmdir cannot commit while a guard is missing, so a restored guard always belongs to a live directory.
Task<Result<>> TreeRepairs::RestoreGuards(const ListedFile& directory) {
  std::vector<Key> lost_keys;
  const auto check_guard = [&](Key key) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session_.reader.Read(key));
    if (!guard->value.HasContent()) lost_keys.push_back(std::move(key));
    co_return {};
  };
  TaskGroup checks(session_.scheduler);
  for (const Key& key : MakeGuardKeys(directory.link.file_id)) checks.Spawn(check_guard(key));
  CO_RETURN_IF_ERROR(co_await checks.Join());
  if (lost_keys.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await IsStillLinked(directory));
  if (!is_linked || !co_await ReportProblem(options_, directory.path,
                                            "some shards of the directory are lost, with their names"))
    co_return {};
  for (const Key& key : lost_keys) {
    CO_RETURN_IF_ERROR(co_await session_.proposer.Update(key, [](Proposal& proposal) -> Result<> {
      if (!proposal.GetValue().HasContent()) proposal.Modify().content = Guard{};
      return {};
    }));
  }
  co_return {};
}

// A move has set the parent before its receipt is dropped, and the next move changes the link's id.
Task<Result<>> TreeRepairs::RestoreParent(const ListedFile& directory) {
  if (directory.entry_key.empty()) co_return {};
  const FileId parent_id = GetFileId(directory.entry_key);
  const Key key = MakeInodeKey(directory.link.file_id);
  CO_ASSIGN_OR_RETURN(const SnapshotPointer entry, co_await ReadSettled(directory.entry_key));
  if (!HoldsLink(*entry, directory.link) || !entry->value.GetEntry().receipts.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session_.reader.Read(key));
  const Inode* inode = snapshot->value.FindInode();
  if (inode == nullptr || inode->parent_id == parent_id) co_return {};
  CO_ASSIGN_OR_RETURN(const bool is_linked, co_await IsStillLinked(directory));
  if (!is_linked || !co_await ReportProblem(options_, directory.path, "'..' names another directory"))
    co_return {};
  co_return co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    const Inode* current = proposal.GetValue().FindInode();
    if (current != nullptr && current->move_sequence == inode->move_sequence)
      proposal.Modify().GetOrCreate<Inode>().parent_id = parent_id;
    return {};
  });
}

Task<Result<>> TreeRepairs::RemoveDuplicateName(ListedFile& kept, ListedFile other) {
  if (kept.entry_key == other.entry_key || kept.link.file_id != other.link.file_id) co_return {};
  SnapshotPointer kept_entry;
  SnapshotPointer other_entry;
  bool is_unchanged = false;
  // A write that leaves the link alone, such as a repair by the servers, changes the version too.
  for (int attempt = 0; attempt < kMaxComparisonCount && !is_unchanged; ++attempt) {
    CO_ASSIGN_OR_RETURN(kept_entry, co_await ReadSettled(kept.entry_key));
    CO_ASSIGN_OR_RETURN(other_entry, co_await ReadSettled(other.entry_key));
    CO_ASSIGN_OR_RETURN(const SnapshotPointer reread_entry, co_await session_.reader.Read(kept.entry_key));
    is_unchanged = reread_entry->version == kept_entry->version;
  }
  if (!HoldsLink(*other_entry, other.link)) co_return {};
  if (!HoldsLink(*kept_entry, kept.link) || !is_unchanged) {
    if (!other.link.IsDirectory()) kept = std::move(other);
    co_return {};
  }
  const std::string lost_path = FormatLostPath(other.link.file_id);
  const bool is_other_newer = IsNewerName(other_entry->value.GetEntry(), kept_entry->value.GetEntry());
  if (!other.link.IsDirectory() && other.path != lost_path && (kept.path == lost_path || is_other_newer))
    std::swap(kept, other);
  if (!co_await ReportProblem(options_, other.path,
                              fmt::format("a lost rename left this name besides {}", kept.path)))
    co_return {};
  co_return co_await RemoveName(other);
}

}  // namespace mendfs
