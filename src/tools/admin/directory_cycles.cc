#include "tools/admin/directory_cycles.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace mendfs {

void DirectoryCycles::AddEntry(const Key& entry_key, const Link& link) {
  links_.emplace(link.file_id, DirectoryLink{entry_key, link});
}

std::vector<std::vector<DirectoryLink>> DirectoryCycles::ListCycles() const {
  absl::flat_hash_map<FileId, std::vector<FileId>> child_ids;
  for (const auto& [file_id, link] : links_) child_ids[GetFileId(link.entry_key)].push_back(file_id);
  absl::flat_hash_set<FileId> reachable_ids;
  const auto mark_subtree = [&](FileId root_id) {
    for (std::vector<FileId> stack{root_id}; !stack.empty();) {
      const FileId file_id = stack.back();
      stack.pop_back();
      const auto children = child_ids.find(file_id);
      if (reachable_ids.insert(file_id).second && children != child_ids.end())
        stack.insert(stack.end(), children->second.begin(), children->second.end());
    }
  };
  for (const auto& [parent_id, children] : child_ids) {
    if (!links_.contains(parent_id)) mark_subtree(parent_id);
  }
  // Each remaining directory has a parent that remains too, so its ancestors end in a cycle.
  const auto get_link = [this](FileId file_id) { return links_.find(file_id)->second; };
  std::vector<std::vector<DirectoryLink>> cycles;
  for (const auto& [file_id, link] : links_) {
    if (reachable_ids.contains(file_id)) continue;
    FileId ancestor_id = file_id;
    for (absl::flat_hash_set<FileId> visited_ids; visited_ids.insert(ancestor_id).second;)
      ancestor_id = GetFileId(get_link(ancestor_id).entry_key);
    std::vector<DirectoryLink>& cycle = cycles.emplace_back(1, get_link(ancestor_id));
    while (GetFileId(cycle.back().entry_key) != ancestor_id)
      cycle.push_back(get_link(GetFileId(cycle.back().entry_key)));
    mark_subtree(ancestor_id);
  }
  return cycles;
}

}  // namespace mendfs
