// The node ids under which the kernel knows files and directories.
//
// The kernel keeps a directory node under one parent. If a lookup returns the node under another parent, the
// kernel must move it, and fails the call with ESTALE unless it gets two locks without waiting. A directory
// that another client has moved therefore gets a further node id. See journal/promise-check.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <utility>

#include "protocol/keys.h"

namespace mendfs::fuse {

// Equals the file id, except for the root and for the further nodes of a directory.
using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// A parent and a name in it.
using NodeLocation = std::pair<NodeId, std::string>;

// Holds the nodes that the kernel has not forgotten, so the kernel's cache bounds its size.
class NodeTable {
 public:
  using NodeIds = absl::InlinedVector<NodeId, 1>;

  FileId GetFileId(NodeId node_id) const;
  // Empty if the kernel neither holds the file nor is about to receive it.
  NodeIds GetNodeIds(FileId file_id) const;

  // Counts a reply that names a file other than a directory.
  void AddFileReference(FileId file_id) { ++file_reference_counts_[file_id]; }
  // Counts a reply that names the directory at `location`, and returns the node id for it.
  NodeId AddDirectoryReference(const NodeLocation& location, FileId directory_id);
  void DropReferences(NodeId node_id, uint64_t reference_count);
  // Follows a rename by this mount, after which the kernel moves the node itself.
  void MoveNode(const NodeLocation& source, const NodeLocation& destination);

 private:
  struct Node {
    FileId file_id = 0;
    NodeLocation location;
    uint64_t reference_count = 0;
  };

  void SetLocation(NodeId node_id, const NodeLocation& location);
  void EraseLocation(NodeId node_id);

  absl::flat_hash_map<FileId, uint64_t> file_reference_counts_;
  absl::flat_hash_map<NodeId, Node> nodes_;  // Of directories.
  absl::flat_hash_map<FileId, NodeIds> node_ids_by_file_;
  absl::flat_hash_map<NodeLocation, NodeId> node_ids_by_location_;
  // No file but the root has an id below 2^39, because an allocator's first block has the number 1.
  NodeId last_further_node_id_ = kRootId;
};

}  // namespace mendfs::fuse
