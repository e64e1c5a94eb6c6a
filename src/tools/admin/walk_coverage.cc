#include "tools/admin/walk_coverage.h"

#include "tools/admin/link_balance.h"
#include "tools/admin/repair_keys.h"

namespace mendfs {
namespace {

uint64_t HashName(const Key& entry_key, const Link& link) {
  return HashBytes(Encode(entry_key) + Encode(link.file_id) + Encode(link.id));
}

// Visits the inode of each directory that has a name.
Task<Result<>> ScanDirectories(Session& session, std::function<void(FileId, const Inode&)> visit) {
  co_return co_await ScanAllSets(session, [&](const ScanRowPair& pair) -> Task<Result<>> {
    VisitValues(pair, [&](const ScanRow& row, const Value& value, bool is_newest) {
      const Inode* inode = value.FindInode();
      if (is_newest && inode != nullptr && S_ISDIR(inode->mode) && !inode->link_ids.empty() &&
          GetFileId(row.key) != kRootId)
        visit(GetFileId(row.key), *inode);
    });
    co_return {};
  });
}

}  // namespace

void WalkCoverage::AddVisitedName(const Key& entry_key, const Link& link) {
  visited_hashes_.insert(HashName(entry_key, link));
}

Task<Result<>> WalkCoverage::ScanEntries(bool counts_names) {
  const auto visit_value = [&](const ScanRow& row, const Value& value, bool is_newest) {
    const Entry& entry = value.GetEntry();
    for (const Receipt& receipt : entry.receipts) {
      if (const auto renamed = unverified_.find(receipt.renamed_file_id); renamed != unverified_.end())
        renamed->second.needs_walk = true;
    }
    if (!entry.link || !unverified_.contains(entry.link->file_id)) return;
    Directory& directory = unverified_[entry.link->file_id];
    directory.needs_walk |= !visited_hashes_.contains(HashName(row.key, *entry.link));
    if (counts_names && is_newest) directory.parent_ids.push_back(GetFileId(row.key));
  };
  co_return co_await ScanAllSets(session_, [&](const ScanRowPair& pair) -> Task<Result<>> {
    VisitValues(pair, visit_value);
    co_return {};
  });
}

// A rename can hide a name from the first scan of the entries. It then changes the inode before its receipt
// is dropped, so the second scan or that of the inodes reveals it.
Task<Result<std::vector<FileId>>> WalkCoverage::ListUnverifiedDirectories() {
  if (!std::exchange(has_listed_directories_, true)) {
    CO_RETURN_IF_ERROR(co_await ScanDirectories(session_, [this](FileId directory_id, const Inode& inode) {
      unverified_[directory_id] = {LinkBalance::HashLinkState(inode)};
    }));
  }
  for (const bool counts_names : {true, false}) CO_RETURN_IF_ERROR(co_await ScanEntries(counts_names));
  const std::map<FileId, Directory> scanned = std::exchange(unverified_, {});
  std::vector<FileId> directory_ids;
  CO_RETURN_IF_ERROR(co_await ScanDirectories(session_, [&](FileId directory_id, const Inode& inode) {
    const auto entry = scanned.find(directory_id);
    if (entry == scanned.end()) return;
    const Directory& directory = entry->second;
    const uint64_t link_state_hash = LinkBalance::HashLinkState(inode);
    if (!directory.needs_walk && directory.link_state_hash == link_state_hash &&
        directory.parent_ids == std::vector{inode.parent_id})
      return;
    unverified_[directory_id] = {link_state_hash};
    directory_ids.push_back(directory_id);
  }));
  co_return directory_ids;
}

}  // namespace mendfs
