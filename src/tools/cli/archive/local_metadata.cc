#include "tools/cli/archive/local_metadata.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "base/time_conversion.h"
#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs {
namespace {

// `read` is listxattr or getxattr with its last two arguments left open.
Result<std::string> ReadAttributeBytes(const LocalFile& file, const auto& read) {
  static_assert(XATTR_LIST_MAX == XATTR_SIZE_MAX);
  std::array<char, XATTR_SIZE_MAX> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  // The kernel allocates and clears a buffer of the given size.
  ssize_t size = read(nullptr, 0);
  if (size > 0) size = read(bytes.data(), bytes.size());
  RETURN_IF_ERROR(file.CheckCall(size));
  return std::string(bytes.data(), size);
}

// The group bits of a file with an ACL are its mask. Without the ACL, a named user would get the group's or
// others' permissions, and a member of a named group those of others.
uint32_t NarrowModeToAcl(uint32_t mode, std::string_view acl) {
  const uint32_t mask = mode >> 3U & S_IRWXO;
  uint32_t group_bits = mask;
  uint32_t other_bits = mode & S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    const uint16_t tag = le16toh(entry.e_tag);
    const uint32_t permissions = le16toh(entry.e_perm) & mask;
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) group_bits &= permissions;
    if (tag == ACL_USER || tag == ACL_GROUP) other_bits &= permissions;
  }
  return (mode & ~kNonOwnerBits) | group_bits << 3U | other_bits;
}

// The ACLs have priority, and always fit unless one has too many entries.
void OmitUnstorableAttributes(FileMetadata& metadata, std::vector<std::string>& omitted_names) {
  std::vector<ExtendedAttribute>& attributes = metadata.extended_attributes;
  uint32_t& mode = metadata.attributes.mode;
  for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
    const Result<Acl> acl = LoadAcl(attributes, type);
    if (!acl) omitted_names.emplace_back(GetAclName(type));
    if (!acl && type == AclType::kAccess) mode = NarrowModeToAcl(mode, *FindEncodedAcl(attributes, type));
    // The file may have had a chmod since its stat.
    if (acl && !acl->empty() && type == AclType::kAccess) mode = ApplyAclToMode(*acl, mode);
    StoreAcl(attributes, type, acl.value_or(Acl()));
  }
  while (!CheckAttributeBytes(attributes)) {
    const auto largest = std::ranges::max_element(attributes, {}, [](const ExtendedAttribute& attribute) {
      return std::pair(!FindAclType(attribute.name), attribute.value.size());
    });
    omitted_names.push_back(largest->name);
    attributes.erase(largest);
  }
}

Result<> ReadLocalExtendedAttributes(const LocalFile& file, FileMetadata& metadata,
                                     std::vector<std::string>* omitted_names) {
  const std::string path = file.GetDescriptorPath();
  const Result<std::string> names = ReadAttributeBytes(
      file, [&](char* bytes, size_t size) { return listxattr(path.c_str(), bytes, size); });
  if (HasErrorCode(names, EOPNOTSUPP)) return {};
  RETURN_IF_ERROR(names);
  for (const auto characters : std::views::split(*names, '\0')) {
    const std::string name(characters.begin(), characters.end());
    const auto read_value = [&] {
      return ReadAttributeBytes(
          file, [&](char* bytes, size_t size) { return getxattr(path.c_str(), name.c_str(), bytes, size); });
    };
    if (CheckAttributeName(name)) {
      ASSIGN_OR_RETURN(std::string value, read_value());
      metadata.extended_attributes.push_back({name, std::move(value)});
    } else if (omitted_names != nullptr && !name.empty() && name != "security.selinux") {
      omitted_names->push_back(name);
    }
  }
  std::ranges::sort(metadata.extended_attributes, {}, &ExtendedAttribute::name);
  if (omitted_names != nullptr) OmitUnstorableAttributes(metadata, *omitted_names);
  return {};
}

Result<> SetLocalAttribute(const LocalFile& file, const ExtendedAttribute& attribute) {
  const auto& [name, value] = attribute;
  const Result<> result =
      file.CheckCall(setxattr(file.GetDescriptorPath().c_str(), name.c_str(), value.data(), value.size(), 0));
  if (result) return {};
  // ext4 refuses a large attribute with ENOSPC, which would end the whole copy.
  return MakeError(EOPNOTSUPP, "cannot set the extended attribute {:?} of {}", name,
                   FormatError(result.error()));
}

// Also removes the ACLs that a new file has inherited.
Result<> WriteLocalAcls(const LocalFile& file, const FileMetadata& metadata) {
  if (S_ISLNK(metadata.attributes.mode)) return {};
  for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
    if (const std::string* bytes = FindEncodedAcl(metadata.extended_attributes, type)) {
      RETURN_IF_ERROR(SetLocalAttribute(file, {GetAclName(type), *bytes}));
    } else if (type == AclType::kAccess || S_ISDIR(metadata.attributes.mode)) {
      const Result<> result = file.CheckCall(removexattr(file.GetDescriptorPath().c_str(), GetAclName(type)));
      if (!HasErrorCode(result, EOPNOTSUPP) && !HasErrorCode(result, ENODATA)) RETURN_IF_ERROR(result);
    }
  }
  return {};
}

}  // namespace

Result<FileMetadata> ReadLocalMetadata(const LocalFile& file, std::vector<std::string>* omitted_names) {
  const struct stat& status = file.GetStatus();
  FileMetadata metadata{
      .attributes = {.file_id = status.st_ino,
                     .mode = status.st_mode,
                     .user_id = status.st_uid,
                     .group_id = status.st_gid,
                     .link_count = static_cast<uint32_t>(status.st_nlink),
                     .size = static_cast<uint64_t>(status.st_size),
                     .device = S_ISCHR(status.st_mode) || S_ISBLK(status.st_mode) ? status.st_rdev : 0,
                     .access_time = ConvertToWallTime(status.st_atim),
                     .modification_time = ConvertToWallTime(status.st_mtim)},
      .file_system_id = status.st_dev};
  if (S_ISLNK(status.st_mode)) {
    ASSIGN_OR_RETURN(metadata.symlink_target, file.ReadSymlink());
  }
  RETURN_IF_ERROR(ReadLocalExtendedAttributes(file, metadata, omitted_names));
  return metadata;
}

// chown clears the set-id bits, and a change of an extended attribute needs the write permission.
Result<> WriteLocalMetadata(const LocalFile& file, const FileMetadata& current,
                            const FileMetadata& metadata) {
  const std::string path = file.GetDescriptorPath();
  const Attributes& attributes = metadata.attributes;
  const auto set_mode = [&](uint32_t mode) {
    return S_ISLNK(mode) ? Result<>() : file.CheckCall(chmod(path.c_str(), mode & ALLPERMS));
  };
  RETURN_IF_ERROR(file.CheckCall(
      fchownat(file.GetDescriptor(), "", attributes.user_id, attributes.group_id, AT_EMPTY_PATH)));
  if (!current.extended_attributes.empty() || !metadata.extended_attributes.empty()) {
    // The new mode with a previous or inherited ACL could grant what neither version does.
    const bool keeps_acl = current.attributes.mode != 0 && current.HasSameAccessAcl(metadata);
    RETURN_IF_ERROR(set_mode((keeps_acl ? attributes.mode : attributes.mode & ~kNonOwnerBits) | S_IWUSR));
  }
  for (const auto& [name, value] : current.extended_attributes) {
    if (!metadata.HasExtendedAttribute(name))
      RETURN_IF_ERROR(file.CheckCall(removexattr(path.c_str(), name.c_str())));
  }
  for (const ExtendedAttribute& attribute : metadata.extended_attributes) {
    if (!FindAclType(attribute.name)) RETURN_IF_ERROR(SetLocalAttribute(file, attribute));
  }
  RETURN_IF_ERROR(WriteLocalAcls(file, metadata));
  RETURN_IF_ERROR(set_mode(attributes.mode));
  const std::array times = {ConvertToTimespec(attributes.access_time),
                            ConvertToTimespec(attributes.modification_time)};
  return file.CheckCall(utimensat(AT_FDCWD, path.c_str(), times.data(), 0));
}

}  // namespace mendfs
