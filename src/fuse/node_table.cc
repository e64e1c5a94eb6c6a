#include "fuse/node_table.h"

#include <algorithm>

namespace mendfs::fuse {

FileId NodeTable::GetFileId(NodeId node_id) const {
  if (node_id == kRootNodeId) return kRootId;
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? node_id : node->second.file_id;
}

NodeTable::NodeIds NodeTable::GetNodeIds(FileId file_id) const {
  if (file_id == kRootId) return {kRootNodeId};
  if (file_reference_counts_.contains(file_id)) return {file_id};
  const auto node_ids = node_ids_by_file_.find(file_id);
  return node_ids == node_ids_by_file_.end() ? NodeIds() : node_ids->second;
}

NodeId NodeTable::AddDirectoryReference(const NodeLocation& location, FileId directory_id) {
  NodeIds& node_ids = node_ids_by_file_[directory_id];
  const auto* const known_id = std::ranges::find_if(
      node_ids, [&](NodeId node_id) { return nodes_.at(node_id).location.first == location.first; });
  const NodeId node_id =
      known_id != node_ids.end()
          ? *known_id
          : node_ids.emplace_back(node_ids.empty() ? directory_id : ++last_further_node_id_);
  Node& node = nodes_[node_id];
  node.file_id = directory_id;
  ++node.reference_count;
  SetLocation(node_id, location);
  return node_id;
}

void NodeTable::DropReferences(NodeId node_id, uint64_t reference_count) {
  if (const auto file = file_reference_counts_.find(node_id); file != file_reference_counts_.end()) {
    file->second -= std::min(file->second, reference_count);
    if (file->second == 0) file_reference_counts_.erase(file);
    return;
  }
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  if (node->second.reference_count > reference_count) {
    node->second.reference_count -= reference_count;
    return;
  }
  EraseLocation(node_id);
  NodeIds& node_ids = node_ids_by_file_.at(node->second.file_id);
  node_ids.erase(std::ranges::find(node_ids, node_id));
  if (node_ids.empty()) node_ids_by_file_.erase(node->second.file_id);
  nodes_.erase(node);
}

void NodeTable::MoveNode(const NodeLocation& source, const NodeLocation& destination) {
  const auto node_id = node_ids_by_location_.find(source);
  if (node_id != node_ids_by_location_.end()) SetLocation(node_id->second, destination);
}

void NodeTable::SetLocation(NodeId node_id, const NodeLocation& location) {
  if (Node& node = nodes_.at(node_id); node.location != location) {
    EraseLocation(node_id);
    node.location = location;
  }
  node_ids_by_location_[location] = node_id;
}

void NodeTable::EraseLocation(NodeId node_id) {
  const auto entry = node_ids_by_location_.find(nodes_.at(node_id).location);
  if (entry != node_ids_by_location_.end() && entry->second == node_id) node_ids_by_location_.erase(entry);
}

}  // namespace mendfs::fuse
