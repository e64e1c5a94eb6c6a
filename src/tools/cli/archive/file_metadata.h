// What `put -a` and `get -a` keep of a file besides its content, and what a copy has to do.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/credentials.h"
#include "protocol/value.h"

namespace mendfs {

inline constexpr uint32_t kNonOwnerBits = S_IRWXG | S_IRWXO;

struct FileMetadata {
  Attributes attributes;        // For a local file, `file_id` is the inode number.
  uint64_t file_system_id = 0;  // The device that holds a local file.
  std::string symlink_target;
  std::vector<ExtendedAttribute> extended_attributes;  // Sorted by name.

  // Leaves out the extended attributes that the caller may not read.
  static FileMetadata FromInode(FileId file_id, const Inode& inode, const Credentials& credentials);
  // For NewFile::attributes.
  Inode MakeInodeAttributes() const;

  // Replaces an owner or a group that the caller cannot give to a copy. The new group gets no permission that
  // others lacked, and neither gets a set-id bit.
  void RestrictToCaller(const Credentials& credentials);
  // The metadata of a directory while the caller fills it.
  FileMetadata AddWritePermission(const Credentials& credentials) const;
  // Compares the owner, the mode and the extended attributes.
  bool HasSameAccess(const FileMetadata& other) const;
  bool HasSameAccessAcl(const FileMetadata& other) const;
  bool HasExtendedAttribute(const std::string& name) const;
};

enum class CopyAction : uint8_t { kSkip, kUpdateMetadata, kCopy };

// For a source that is no directory. The content counts as equal if the size and the modification time are.
CopyAction ChooseCopyAction(const FileMetadata& source, const std::optional<FileMetadata>& destination,
                            const Credentials& credentials);

}  // namespace mendfs
