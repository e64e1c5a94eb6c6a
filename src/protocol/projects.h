// What the inodes and links of projects store. Servers replicate both structures as opaque bytes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/value.h"

namespace mendfs {

// The registry is a directory in the root that programs can neither list nor open. It has the trash directory
// of each project, under the decimal file id of the project's root.
inline constexpr std::string_view kRegistryName = ".mendfs-projects";

inline constexpr uint64_t kMaxQuota = INT64_MAX;
inline constexpr uint64_t kMaxTrashSeconds = uint64_t{3650} * 86400;

struct ProjectSettings {
  // 0 means no limit.
  uint64_t max_bytes = 0;
  uint64_t max_files = 0;
  // What is left of each limit, rounded down. See client/projects/quota.h.
  uint64_t available_bytes = 0;
  uint64_t available_files = 0;
  uint64_t trash_seconds = 0;  // 0 turns the trash off.
  bool keeps_replaced_files = false;
  FileId trash_directory_id = 0;
  bool is_labeling = false;  // Some files of the tree may still have an earlier project id.
  // Counts the renames of directories that still had an earlier project id.
  uint64_t unlabeled_move_count = 0;
  UnknownFields unknown_fields;

  bool HasQuota() const { return max_bytes != 0 || max_files != 0; }
};

// A directory above the removed root of a project. It may be in no trash once it is removed too.
struct RootAncestor {
  FileId directory_id = 0;
  std::string name;
  std::string directory;  // As Removal::removed_directory.
  UnknownFields unknown_fields;
};

// Describes the removal that a link in a trash directory can undo. It may never have committed.
struct Removal {
  FileId directory_id = 0;
  std::string name;
  FileId file_id = 0;
  OperationId link_id;  // Of the removed name.
  Clock clock = 0;
  WallTime time = 0;
  uint32_t user_id = 0;
  std::string host_name;
  bool is_replacement = false;
  uint64_t trash_seconds = 0;                // The setting at the removal.
  WallTime directory_modification_time = 0;  // Before the removal.
  // A removed directory is deleted. This is an encoded Value with its inode, and the link is to an empty
  // file.
  std::string removed_directory;
  // If not 0, the link is to an empty file, and a TrashPin keeps the removed one, which has these S_IFMT
  // bits.
  uint32_t pinned_file_type = 0;
  bool is_pin = false;         // The link undoes no removal. See TrashPin.
  uint64_t remover_id = 0;     // The thread on the host, or the session. 0 in release 0.3.0.
  bool is_by_creator = false;  // The remover had created the name.
  bool is_last_name = false;
  std::vector<RootAncestor> ancestors;  // Of a project's root, from its parent upwards.
  UnknownFields unknown_fields;
};

inline bool IsProjectRoot(FileId file_id, const Inode& inode) { return inode.project_id == file_id; }

std::string EncodeProjectSettings(const ProjectSettings& settings);
// The next two fail with EBADMSG.
Result<ProjectSettings> DecodeProjectSettings(std::string_view bytes);
Result<Removal> DecodeRemoval(std::string_view bytes);
std::string EncodeRemoval(const Removal& removal);

}  // namespace mendfs
