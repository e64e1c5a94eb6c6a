#include "tools/admin/repair_unnamed.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "client/operations.h"
#include "client/transaction/entries.h"
#include "client/transaction/entry_update.h"
#include "client/transaction/materialize.h"
#include "client/transaction/settle.h"
#include "tools/admin/directory_cycles.h"
#include "tools/admin/link_balance.h"
#include "tools/admin/repair_keys.h"
#include "tools/admin/repair_projects.h"
#include "tools/admin/tree_repairs.h"

namespace mendfs {
namespace {

constexpr std::string_view kDirectoryName = "lost+found";
constexpr uint32_t kDirectoryMode = S_IFDIR | S_IRWXU;

// A scan is no snapshot, so a rename or an unlink can hide a link from it. But either changes the inode
// before its receipt is dropped. Only the first rename of a new file does not, and two scans cover that. A
// third scan finds the receipts that the renames during those two have left.
constexpr int kLinkScanCount = 3;
// A scan misses a name that keeps moving in about one of three cases.
constexpr int kMaxUnsuccessfulScanCount = 12;

class UnnamedFileRepair {
 public:
  UnnamedFileRepair(Session& session, const TreeRepairOptions& options)
      : session_(session), options_(options) {}

  Task<Result<bool>> Run() {
    CO_RETURN_IF_ERROR(co_await Scan([this](const ScanRow& row, const Value& value, bool is_newest) {
      if (is_newest) AddToBalance(row.key, value);
    }));
    for (const FileId directory_id : guarded_ids_) {
      if (!linked_directory_ids_.contains(directory_id)) suspects_.try_emplace(directory_id);
    }
    CO_RETURN_IF_ERROR(co_await SettleUnlinks());
    if (!balance_.IsBalanced() || !suspects_.empty()) CO_RETURN_IF_ERROR(co_await RepairSuspects());
    for (const std::vector<DirectoryLink>& cycle : cycles_.ListCycles())
      CO_RETURN_IF_ERROR(co_await RepairCycle(cycle));
    if (lost_directory_id_) co_return true;
    CO_ASSIGN_OR_RETURN(const bool has_changed, co_await RepairSkippedNames());
    if (has_changed) co_return true;
    for (const FileId project_id : project_ids_)
      CO_RETURN_IF_ERROR(co_await RepairRegistration(session_, options_, project_id));
    CO_RETURN_IF_ERROR(co_await SearchUndecidedNames());
    if (!undecided_ids_.empty()) {
      co_return MakeError(EBUSY,
                          "found no name of inode {}, which changed during the scans; stop its writers, and "
                          "run the command again",
                          fmt::join(undecided_ids_, ", "));
    }
    co_return false;
  }

 private:
  struct Suspect {
    // Of the inode before the scans for its links, unless it had an intent.
    std::optional<uint64_t> link_state_hash;
    std::vector<OperationId> initial_link_ids;
    std::set<OperationId> link_ids;  // Of the entries and receipts that name it.
    std::set<Key> entry_keys;        // Of the entries that name it.
    std::optional<Key> child_key;    // Of one of its own entries.
    bool has_unsettled_rename = false;
  };

  // The unlink of a duplicate name removes the link of the remaining name, which must precede RestoreLinks.
  Task<Result<>> SettleUnlinks() {
    if (options_.is_dry_run) co_return {};
    for (const Key& key : unlinked_keys_) {
      CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session_.reader.Read(key));
      const Entry& entry = snapshot->value.GetEntry();
      CO_RETURN_IF_ERROR(co_await SettleReceipts(session_, key, entry, entry.receipts));
    }
    co_return {};
  }

  // The next walk finds the new name first, and removes the one inside the cycle.
  Task<Result<>> RepairCycle(const std::vector<DirectoryLink>& cycle) {
    // A link that has been removed never returns, so all of them existed between the two rounds.
    for (int round = 0; round < 2; ++round) {
      for (const auto& [key, scanned_link] : cycle) {
        CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session_, key, {}));
        if (!link || link->id != scanned_link.id) co_return {};
      }
    }
    const Link& oldest_link =
        std::ranges::min_element(cycle, {}, [](const DirectoryLink& each) { return each.link.id; })->link;
    if (!co_await ReportProblem(options_, FormatLostPath(oldest_link.file_id),
                                "a lost rename left the directory inside itself"))
      co_return {};
    co_return co_await AddName(oldest_link);
  }

  Task<Result<>> RepairSuspects() {
    CO_RETURN_IF_ERROR(co_await Scan([this](const ScanRow& row, const Value& value, bool is_newest) {
      if (const std::optional<Link>& link = value.GetEntry().link; link && balance_.IsSuspect(link->file_id))
        suspects_.try_emplace(link->file_id);
      const FileId file_id = GetFileId(row.key);
      if (is_newest && GetKind(row.key) == KeyKind::kInode && file_id != kRootId &&
          (suspects_.contains(file_id) || (value.HasContent() && balance_.IsSuspect(file_id)))) {
        Suspect& suspect = suspects_[file_id];
        const Inode* inode = value.FindInode();
        if (inode == nullptr || value.intent) return;
        suspect.link_state_hash = LinkBalance::HashLinkState(*inode);
        suspect.initial_link_ids = inode->link_ids;
      }
    }));
    for (int count = 0; count < kLinkScanCount; ++count) CO_RETURN_IF_ERROR(co_await ScanLinks());
    for (const auto& [file_id, suspect] : suspects_)
      CO_RETURN_IF_ERROR(co_await RepairFile(file_id, suspect));
    co_return {};
  }

  Task<Result<>> SearchUndecidedNames() {
    const auto has_name = [this](FileId file_id) {
      return !suspects_[file_id].link_ids.empty() || suspects_[file_id].has_unsettled_rename;
    };
    for (int count = 0; !undecided_ids_.empty() && count < kMaxUnsuccessfulScanCount;) {
      CO_RETURN_IF_ERROR(co_await ScanLinks());
      count = std::erase_if(undecided_ids_, has_name) > 0 ? 0 : count + 1;
    }
    co_return {};
  }

  Task<Result<>> ScanLinks() {
    return Scan([this](const ScanRow& row, const Value& value, bool) { AddLinks(row.key, value); });
  }

  // The walk skips a directory that a client moves meanwhile, but its entries keep their keys. Returns true
  // after any change.
  Task<Result<bool>> RepairSkippedNames() {
    if (options_.is_dry_run) co_return false;
    bool has_problem = false;
    TreeRepairOptions options = options_;
    options.report_problem = [&](const std::string& path, std::string_view problem) {
      has_problem = true;
      options_.report_problem(path, problem);
    };
    TreeRepairs repairs(session_, options);
    for (const auto& [file_id, suspect] : suspects_) {
      CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await ListNames(file_id, suspect));
      std::map<OperationId, ListedFile> kept_names;
      for (const ListedFile& file : files) {
        const auto [kept, is_first] = kept_names.try_emplace(file.link.id, file);
        // Only the walk knows which name of a directory is outside it.
        if (!is_first && !file.link.IsDirectory())
          CO_RETURN_IF_ERROR(co_await repairs.RemoveDuplicateName(kept->second, file));
      }
      for (const auto& [link_id, file] : kept_names) CO_RETURN_IF_ERROR(co_await repairs.RepairLink(file));
    }
    if (!has_problem || !options_.flush_reports) co_return has_problem;
    co_return co_await options_.flush_reports();
  }

  Task<Result<std::vector<ListedFile>>> ListNames(FileId file_id, const Suspect& suspect) {
    std::vector<ListedFile> files;
    for (const Key& key : suspect.entry_keys) {
      CO_ASSIGN_OR_RETURN(const std::optional<Link> link, co_await ResolveEntry(session_, key, {}));
      if (link && link->file_id == file_id) files.push_back({FormatKey(key), key, *link});
    }
    co_return files;
  }

  Task<Result<>> Scan(std::function<void(const ScanRow&, const Value&, bool is_newest)> visit) {
    co_return co_await ScanAllSets(session_, [&](const ScanRowPair& pair) -> Task<Result<>> {
      VisitValues(pair, visit);
      co_return {};
    });
  }

  void AddToBalance(const Key& key, const Value& value) {
    const Inode* inode = value.FindInode();
    if (inode != nullptr) balance_.AddInode(GetFileId(key), *inode);
    if (inode != nullptr && S_ISDIR(inode->mode) && !inode->link_ids.empty())
      linked_directory_ids_.insert(GetFileId(key));
    if (inode != nullptr && !inode->project_settings.empty()) project_ids_.push_back(GetFileId(key));
    const std::optional<Link>& link = value.GetEntry().link;
    if (link) balance_.AddEntry(*link);
    if (link && link->IsDirectory()) cycles_.AddEntry(key, *link);
    for (const Receipt& receipt : value.GetEntry().receipts) {
      if (!receipt.displaced_link || receipt.displaced_link->IsDirectory()) continue;
      suspects_.try_emplace(receipt.displaced_link->file_id);
      unlinked_keys_.insert(key);
    }
    if (link || std::holds_alternative<Guard>(value.content)) guarded_ids_.insert(GetFileId(key));
  }

  void AddLinks(const Key& key, const Value& value) {
    const auto add_link = [this](const std::optional<Link>& link) {
      const auto suspect = link ? suspects_.find(link->file_id) : suspects_.end();
      if (link && suspect != suspects_.end()) suspect->second.link_ids.insert(link->id);
    };
    const Entry& entry = value.GetEntry();
    add_link(entry.link);
    if (entry.link && suspects_.contains(entry.link->file_id))
      suspects_[entry.link->file_id].entry_keys.insert(key);
    for (const Receipt& receipt : entry.receipts) {
      add_link(receipt.displaced_link);
      if (const auto renamed = suspects_.find(receipt.renamed_file_id); renamed != suspects_.end())
        renamed->second.has_unsettled_rename = true;
    }
    if (const auto parent = suspects_.find(GetFileId(key)); entry.link && parent != suspects_.end())
      parent->second.child_key = key;
  }

  // A duplicate name that is unlinked before the walk lists it removes a link that the walk has already
  // checked.
  Task<Result<>> RestoreLinks(FileId file_id, const Suspect& suspect) {
    if (options_.is_dry_run) co_return {};
    TreeRepairs repairs(session_, options_);
    CO_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, co_await ListNames(file_id, suspect));
    for (const ListedFile& file : files) CO_RETURN_IF_ERROR(co_await repairs.RepairLink(file));
    co_return {};
  }

  Task<Result<>> RepairFile(FileId file_id, const Suspect& suspect) {
    const Key key = MakeInodeKey(file_id);
    CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session_.reader.Read(key));
    const Inode* inode = snapshot->value.FindInode();
    if (inode != nullptr && !S_ISDIR(inode->mode))
      CO_RETURN_IF_ERROR(co_await RestoreLinks(file_id, suspect));
    if (suspect.has_unsettled_rename) co_return {};
    if (snapshot->value.intent) co_return {};
    if (inode != nullptr && LinkBalance::HashLinkState(*inode) != suspect.link_state_hash) {
      // A write changes the inode in the same way as a rename that has hidden the name from the scans.
      if (suspect.link_ids.empty() && !inode->link_ids.empty() && inode->link_ids == suspect.initial_link_ids)
        undecided_ids_.push_back(file_id);
      co_return {};
    }
    if (inode == nullptr || inode->link_ids.empty()) {
      const bool is_abandoned = guarded_ids_.contains(file_id) && suspect.link_ids.empty();
      co_return is_abandoned ? co_await RepairShards(file_id, suspect) : Result<>();
    }
    std::vector<OperationId> lost_ids = inode->link_ids;
    std::erase_if(lost_ids, [&](OperationId id) { return suspect.link_ids.contains(id); });
    if (lost_ids.empty() || (S_ISDIR(inode->mode) && !suspect.link_ids.empty())) co_return {};
    co_return co_await RepairLostLinks(file_id, *inode, std::move(lost_ids));
  }

  // A link in the trash expires, so it does not replace a lost name.
  Task<Result<>> RepairLostLinks(FileId file_id, const Inode& inode, std::vector<OperationId> lost_ids) {
    const Key key = MakeInodeKey(file_id);
    const auto in_trash = [&](OperationId id) { return std::ranges::count(inode.trash_link_ids, id) > 0; };
    const size_t lost_name_count = std::ranges::partition(lost_ids, in_trash).size();
    const bool needs_name = lost_ids.size() == inode.link_ids.size() ||
                            (lost_name_count > 0 && lost_name_count == inode.CountNames());
    if (!co_await ReportProblem(options_, needs_name ? FormatLostPath(file_id) : FormatKey(key),
                                needs_name ? "its name is lost" : "the file counts a name that is lost"))
      co_return {};
    std::optional<OperationId> named_id;
    if (needs_name) {
      named_id = lost_ids.back();
      lost_ids.pop_back();
      CO_RETURN_IF_ERROR(co_await AddName({file_id, *named_id, inode.mode & S_IFMT}));
    }
    if (lost_ids.empty() && inode.trash_link_ids.empty()) co_return {};
    co_return co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      if (proposal.GetValue().FindInode() == nullptr) return {};
      auto& changed = proposal.Modify().GetOrCreate<Inode>();
      for (const OperationId id : lost_ids) changed.EraseLinkId(id);
      if (named_id) std::erase(changed.trash_link_ids, *named_id);
      return {};
    });
  }

  // For a directory without a name and without a linked inode.
  Task<Result<>> RepairShards(FileId directory_id, const Suspect& suspect) {
    // A removal in progress deletes its guards before it drops its receipt.
    std::vector<Key> guard_keys;
    for (const Key& key : MakeGuardKeys(directory_id)) {
      CO_ASSIGN_OR_RETURN(const SnapshotPointer guard, co_await session_.reader.Read(key));
      if (guard->value.HasContent()) guard_keys.push_back(key);
    }
    if (guard_keys.empty()) {
      // An earlier release could remove a directory that still had entries.
      if (!suspect.child_key) co_return {};
      CO_ASSIGN_OR_RETURN(const SnapshotPointer child, co_await session_.reader.Read(*suspect.child_key));
      if (!child->value.GetEntry().link || child->value.intent) co_return {};
    }
    if (!suspect.child_key) {
      if (!co_await ReportProblem(options_, FormatKey(MakeInodeKey(directory_id)),
                                  "a lost directory has left empty shards"))
        co_return {};
      for (const Key& key : guard_keys) {
        CO_RETURN_IF_ERROR(co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
          DeleteContent(session_, proposal);
          return {};
        }));
      }
      co_return {};
    }
    if (!co_await ReportProblem(options_, FormatLostPath(directory_id),
                                "a lost directory has left these names"))
      co_return {};
    const Link link{directory_id, session_.proposer.MakeOperationId(), S_IFDIR};
    CO_RETURN_IF_ERROR(
        co_await session_.proposer.Update(MakeInodeKey(directory_id), [&](Proposal& proposal) -> Result<> {
          if (proposal.GetValue().FindInode() == nullptr)
            proposal.Modify().content = Inode{.mode = kDirectoryMode, .parent_id = kRootId};
          proposal.Modify().GetOrCreate<Inode>().link_ids = {link.id};
          return {};
        }));
    co_return co_await AddName(link);
  }

  // Every user may create names in the root, and must not get the files of others that way.
  Task<Result<FileId>> OpenLostDirectory() {
    const Location location{kRootId, std::string(kDirectoryName)};
    Result<Attributes> directory = co_await Create(
        session_, {}, location, {.mode = kDirectoryMode, .max_space_need = SpaceNeed::kInPlaceChange});
    if (HasErrorCode(directory, EEXIST)) directory = co_await LookUp(session_, {}, location);
    CO_RETURN_IF_ERROR(directory);
    if (!S_ISDIR(directory->mode) || directory->user_id != 0)
      co_return MakeError(EEXIST, "/{} is not a directory of root; rename it", kDirectoryName);
    CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session_, directory->file_id));
    co_return directory->file_id;
  }

  Task<Result<>> AddName(Link link) {
    if (!lost_directory_id_) {
      CO_ASSIGN_OR_RETURN(lost_directory_id_, co_await OpenLostDirectory());
    }
    const Key key = MakeEntryKey(lost_directory_id_.value_or(kRootId), std::to_string(link.file_id));
    co_return co_await UpdateEntry(
        session_, key, {}, [&](Proposal& proposal, const Entry& entry) -> Result<> {
          if (proposal.IsDirectoryRemoved() || entry.link) {
            return MakeError(EEXIST, "{} has changed during the repair; run it again",
                             FormatLostPath(link.file_id));
          }
          ChangeName(session_, proposal).link = link;
          return {};
        });
  }

  Session& session_;
  const TreeRepairOptions& options_;
  LinkBalance balance_;
  DirectoryCycles cycles_;
  std::set<Key> unlinked_keys_;              // Of the entries with an unsettled removal of a file's link.
  absl::flat_hash_set<FileId> guarded_ids_;  // The directories that have a guard or an entry.
  absl::flat_hash_set<FileId> linked_directory_ids_;
  std::map<FileId, Suspect> suspects_;
  std::vector<FileId> undecided_ids_;
  std::vector<FileId> project_ids_;
  std::optional<FileId> lost_directory_id_;
};

}  // namespace

std::string FormatLostPath(FileId file_id) { return fmt::format("/{}/{}", kDirectoryName, file_id); }

Task<Result<bool>> RepairUnnamedFiles(Session& session, const TreeRepairOptions& options) {
  UnnamedFileRepair repair(session, options);
  co_return co_await repair.Run();
}

}  // namespace mendfs
