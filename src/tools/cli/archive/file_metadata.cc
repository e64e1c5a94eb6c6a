#include "tools/cli/archive/file_metadata.h"

#include <algorithm>

#include "client/inodes.h"
#include "client/permissions.h"
#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs {
namespace {

// The members of a new group have had the permissions of others, or those of a named group.
void RestrictOwningGroup(Acl& acl) {
  uint32_t permissions = S_IRWXO;
  for (const AclEntry& entry : acl) {
    if (entry.tag == AclTag::kGroup || entry.tag == AclTag::kOther) permissions &= entry.permissions;
  }
  std::ranges::find(acl, AclTag::kOwningGroup, &AclEntry::tag)->permissions &= permissions;
}

}  // namespace

FileMetadata FileMetadata::FromInode(FileId file_id, const Inode& inode, const Credentials& credentials) {
  FileMetadata metadata{.attributes = MakeAttributes(file_id, inode),
                        .symlink_target = inode.symlink_target,
                        .extended_attributes = inode.extended_attributes};
  std::erase_if(metadata.extended_attributes, [&](const ExtendedAttribute& attribute) {
    return credentials.user_id != 0 && IsTrustedAttributeName(attribute.name);
  });
  std::ranges::sort(metadata.extended_attributes, {}, &ExtendedAttribute::name);
  return metadata;
}

Inode FileMetadata::MakeInodeAttributes() const {
  return {.mode = attributes.mode,
          .user_id = attributes.user_id,
          .group_id = attributes.group_id,
          .access_time = attributes.access_time,
          .modification_time = attributes.modification_time,
          .extended_attributes = extended_attributes};
}

void FileMetadata::RestrictToCaller(const Credentials& credentials) {
  if (credentials.user_id == 0) return;
  uint32_t removed_bits = attributes.user_id != credentials.user_id ? S_ISUID : 0;
  attributes.user_id = credentials.user_id;
  if (!IsGroupMember(credentials, attributes.group_id)) {
    attributes.group_id = credentials.group_id;
    removed_bits |= S_ISGID;
    if (!HasExtendedAttribute(GetAclName(AclType::kAccess)))
      removed_bits |= (~attributes.mode & S_IRWXO) << 3U;
    for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
      Acl acl = LoadAcl(extended_attributes, type).value_or(Acl());
      if (acl.empty()) continue;
      RestrictOwningGroup(acl);
      StoreAcl(extended_attributes, type, acl);
      if (type == AclType::kAccess) attributes.mode = ApplyAclToMode(acl, attributes.mode);
    }
  }
  attributes.mode &= ~removed_bits;
}

FileMetadata FileMetadata::AddWritePermission(const Credentials& credentials) const {
  FileMetadata metadata = *this;
  if (credentials.user_id != 0) metadata.attributes.mode |= S_IRWXU;
  ApplyModeToAcl(metadata.attributes.mode, metadata.extended_attributes);
  return metadata;
}

bool FileMetadata::HasSameAccess(const FileMetadata& other) const {
  const auto is_equal = [](const ExtendedAttribute& first, const ExtendedAttribute& second) {
    return first.name == second.name && first.value == second.value;
  };
  return attributes.mode == other.attributes.mode && attributes.user_id == other.attributes.user_id &&
         attributes.group_id == other.attributes.group_id &&
         std::ranges::equal(extended_attributes, other.extended_attributes, is_equal);
}

bool FileMetadata::HasSameAccessAcl(const FileMetadata& other) const {
  const std::string* acl = FindEncodedAcl(extended_attributes, AclType::kAccess);
  const std::string* other_acl = FindEncodedAcl(other.extended_attributes, AclType::kAccess);
  return acl != nullptr && other_acl != nullptr ? *acl == *other_acl : acl == other_acl;
}

bool FileMetadata::HasExtendedAttribute(const std::string& name) const {
  return std::ranges::binary_search(extended_attributes, name, {}, &ExtendedAttribute::name);
}

CopyAction ChooseCopyAction(const FileMetadata& source, const std::optional<FileMetadata>& destination,
                            const Credentials& credentials) {
  if (!destination) return CopyAction::kCopy;
  const auto describe_content = [](const FileMetadata& metadata) {
    const Attributes& attributes = metadata.attributes;
    return std::tuple(attributes.mode & S_IFMT, S_ISREG(attributes.mode) ? attributes.size : 0,
                      attributes.device, attributes.modification_time,
                      std::string_view(metadata.symlink_target));
  };
  if (describe_content(source) != describe_content(*destination)) return CopyAction::kCopy;
  if (source.HasSameAccess(*destination)) return CopyAction::kSkip;
  // A further link may belong to another tree, such as an earlier backup.
  const bool may_update =
      destination->attributes.link_count <= source.attributes.link_count &&
      (credentials.user_id == 0 || credentials.user_id == destination->attributes.user_id);
  return may_update ? CopyAction::kUpdateMetadata : CopyAction::kCopy;
}

}  // namespace mendfs
