#include "tools/admin/fsck_namespace.h"

namespace mendfs {

void NamespaceChecker::AddRecord(const Key& key, const Version& version, const Value& value) {
  const FileId file_id = GetFileId(key);
  if (const Inode* inode = value.FindInode()) {
    const uint64_t file_hash = ignores_writes_ ? HashBytes(Encode(inode->link_ids)) : HashVersion(version);
    AddInode(file_id, S_ISDIR(inode->mode) ? LinkBalance::HashLinkState(*inode) : file_hash, *inode);
  } else if (const std::optional<Link>& link = value.GetEntry().link) {
    balance_.AddEntry(*link);
    AddLink(file_id, HashVersion(version), *link);
  } else if (std::holds_alternative<Guard>(value.content)) {
    files_[file_id].state_hash += HashVersion(version);
    ++directories_[file_id].guard_count;
  }
}

void NamespaceChecker::AddInode(FileId file_id, uint64_t state_hash, const Inode& inode) {
  balance_.AddInode(file_id, inode);
  if (!S_ISDIR(inode.mode) && !IsSuspect(file_id)) return;
  if (file_id == kRootId) AddLink(kRootId, 0, {kRootId, {}, S_IFDIR});
  FileSummary& file = files_[file_id];
  file.state_hash += state_hash;
  file.has_inode = true;
  file.link_id_count = inode.link_ids.size();
  for (const OperationId& id : inode.link_ids)
    file.link_hash -= LinkBalance::HashLink({file_id, id, inode.mode & S_IFMT});
  if (S_ISDIR(inode.mode)) directories_[file_id].recorded_parent_id = inode.parent_id;
}

void NamespaceChecker::AddLink(FileId directory_id, uint64_t state_hash, const Link& link) {
  directories_[directory_id].has_entries = true;
  if (!link.IsDirectory() && !IsSuspect(link.file_id)) return;
  FileSummary& file = files_[link.file_id];
  file.state_hash += state_hash;
  file.link_hash += LinkBalance::HashLink(link);
  ++file.entry_count;
  if (link.IsDirectory()) directories_[link.file_id].actual_parent_id = directory_id;
}

bool NamespaceChecker::IsOwnAncestor(FileId directory_id) const {
  auto ancestor = directories_.find(directory_id);
  for (size_t depth = 0; depth < directories_.size(); ++depth) {
    if (ancestor == directories_.end() || ancestor->first == kRootId) return false;
    if (ancestor->second.actual_parent_id == directory_id) return true;
    ancestor = directories_.find(ancestor->second.actual_parent_id);
  }
  return false;
}

void NamespaceChecker::ReportDirectoryProblems(FileId directory_id, const DirectorySummary& directory,
                                               FsckFindings& findings) const {
  const auto position = files_.find(directory_id);
  const FileSummary file = position == files_.end() ? FileSummary{} : position->second;
  const auto report = [&](std::string description) {
    findings.Add(MakeInodeKey(directory_id), file.state_hash, std::move(description));
  };
  const bool is_linked = file.entry_count > 0;
  const uint32_t expected_guard_count = is_linked ? GetShardCount(directory_id) : 0;
  if (directory.guard_count != expected_guard_count) {
    report(fmt::format("the directory has {} guards instead of {}", directory.guard_count,
                       expected_guard_count));
  }
  if (!is_linked && directory.has_entries) report("the directory has entries but no name");
  if (is_linked && file.has_inode && directory.recorded_parent_id != directory.actual_parent_id) {
    report(fmt::format("the directory is in {} but records {} as its parent", directory.actual_parent_id,
                       directory.recorded_parent_id));
  }
  if (IsOwnAncestor(directory_id)) report("the directory is its own ancestor");
}

void NamespaceChecker::ReportProblems(FsckFindings& findings) const {
  for (const auto& [file_id, file] : files_) {
    if (file.entry_count == file.link_id_count && file.link_hash == 0) continue;
    findings.Add(MakeInodeKey(file_id), file.state_hash,
                 file.has_inode
                     ? fmt::format("the {} links of the inode do not match its {} entries",
                                   file.link_id_count, file.entry_count)
                     : fmt::format("{} entries name an inode that does not exist", file.entry_count));
  }
  for (const auto& [directory_id, directory] : directories_) {
    ReportDirectoryProblems(directory_id, directory, findings);
  }
}

}  // namespace mendfs
