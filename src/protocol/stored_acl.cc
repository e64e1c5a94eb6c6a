#include "protocol/stored_acl.h"

#include <endian.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "protocol/limits.h"

namespace mendfs {
namespace {

constexpr size_t kAclHeaderBytes = sizeof(posix_acl_xattr_header);
constexpr size_t kAclEntryBytes = sizeof(posix_acl_xattr_entry);
// The owner, the owning group and others. Every longer ACL has a mask.
constexpr size_t kMinAclEntryCount = 3;

static_assert(2 * (std::string_view(GetAclName(AclType::kDefault)).size() + kAclHeaderBytes +
                   kMaxAclEntryCount * kAclEntryBytes) <=
              kMaxExtendedAttributeBytes);

bool HasAclId(AclTag tag) { return tag == AclTag::kUser || tag == AclTag::kGroup; }

bool IsKnownAclTag(unsigned tag) {
  return std::has_single_bit(tag) && tag <= static_cast<unsigned>(AclTag::kOther);
}

// The indexes of the entries that correspond to the mode's bits for others, the group and the owner.
std::array<size_t, 3> GetModeEntryIndexes(const Acl& acl) { return {acl.size() - 1, acl.size() - 2, 0}; }

}  // namespace

std::optional<AclType> FindAclType(std::string_view attribute_name) {
  for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
    if (attribute_name == GetAclName(type)) return type;
  }
  return std::nullopt;
}

Result<> CheckAcl(const Acl& acl) {
  if (acl.empty()) return {};
  if (acl.size() > kMaxAclEntryCount)
    return MakeError(ENOSPC, "the ACL has {} entries, and the limit is {}", acl.size(), kMaxAclEntryCount);
  for (const auto& [tag, permissions, id] : acl) {
    if (!IsKnownAclTag(static_cast<unsigned>(tag)) || permissions > S_IRWXO ||
        (HasAclId(tag) && id == kNoAclId)) {
      return MakeError(EINVAL, "the ACL entry with tag {:#x}, permissions {:#o} and id {} is invalid",
                       static_cast<unsigned>(tag), permissions, id);
    }
  }
  if (!std::ranges::is_sorted(acl, {}, &AclEntry::tag))
    return MakeError(EINVAL, "the entries of the ACL are not sorted by tag");
  const auto count_entries = [&](AclTag tag) { return std::ranges::count(acl, tag, &AclEntry::tag); };
  if (count_entries(AclTag::kOwner) != 1 || count_entries(AclTag::kOwningGroup) != 1 ||
      count_entries(AclTag::kOther) != 1)
    return MakeError(EINVAL, "an ACL needs one entry each for the owner, the owning group and others");
  if (acl.size() > kMinAclEntryCount && count_entries(AclTag::kMask) != 1)
    return MakeError(EINVAL, "an ACL with {} entries needs one mask entry", acl.size());
  return {};
}

Result<Acl> DecodeAcl(std::string_view bytes) {
  if (bytes.size() % kAclEntryBytes != kAclHeaderBytes || !bytes.starts_with(EncodeAcl({}))) {
    return MakeError(EINVAL, "the {} bytes are not an ACL of version {}", bytes.size(),
                     POSIX_ACL_XATTR_VERSION);
  }
  Acl acl;
  acl.reserve(bytes.size() / kAclEntryBytes);
  for (size_t offset = kAclHeaderBytes; offset < bytes.size(); offset += kAclEntryBytes) {
    posix_acl_xattr_entry entry{};
    std::memcpy(&entry, &bytes[offset], sizeof(entry));
    const uint16_t tag_number = le16toh(entry.e_tag);
    if (!IsKnownAclTag(tag_number)) return MakeError(EINVAL, "an ACL entry has the tag {:#x}", tag_number);
    const auto tag = static_cast<AclTag>(tag_number);
    acl.push_back({tag, le16toh(entry.e_perm), HasAclId(tag) ? le32toh(entry.e_id) : kNoAclId});
  }
  RETURN_IF_ERROR(CheckAcl(acl));
  return acl;
}

std::string EncodeAcl(const Acl& acl) {
  const posix_acl_xattr_header header{htole32(POSIX_ACL_XATTR_VERSION)};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  for (const auto& [tag, permissions, id] : acl) {
    const posix_acl_xattr_entry entry{htole16(static_cast<uint16_t>(tag)),
                                      htole16(static_cast<uint16_t>(permissions)),
                                      htole32(HasAclId(tag) ? id : kNoAclId)};
    bytes.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  return bytes;
}

const std::string* FindEncodedAcl(std::span<const ExtendedAttribute> attributes, AclType type) {
  const auto attribute = std::ranges::find(attributes, GetAclName(type), &ExtendedAttribute::name);
  return attribute != attributes.end() ? &attribute->value : nullptr;
}

Result<Acl> LoadAcl(std::span<const ExtendedAttribute> attributes, AclType type) {
  const std::string* bytes = FindEncodedAcl(attributes, type);
  return bytes != nullptr ? DecodeAcl(*bytes) : Acl();
}

void StoreAcl(std::vector<ExtendedAttribute>& attributes, AclType type, const Acl& acl) {
  const auto attribute = std::ranges::find(attributes, GetAclName(type), &ExtendedAttribute::name);
  if (attribute == attributes.end()) {
    if (!acl.empty()) attributes.push_back({GetAclName(type), EncodeAcl(acl)});
  } else if (acl.empty()) {
    attributes.erase(attribute);
  } else {
    attribute->value = EncodeAcl(acl);
  }
}

uint64_t ComputeAclHash(std::span<const ExtendedAttribute> attributes) {
  uint64_t hash = 0;
  for (const AclType type : {AclType::kAccess, AclType::kDefault}) {
    if (const std::string* bytes = FindEncodedAcl(attributes, type))
      hash = ComputeChecksum(*bytes, hash + static_cast<uint64_t>(type)) | 1U;
  }
  return hash;
}

uint32_t ApplyAclToMode(const Acl& acl, uint32_t mode) {
  const auto [other_index, group_index, owner_index] = GetModeEntryIndexes(acl);
  return (mode & ~static_cast<uint32_t>(ACCESSPERMS)) | acl[owner_index].permissions << 6U |
         acl[group_index].permissions << 3U | acl[other_index].permissions;
}

void ApplyModeToAcl(uint32_t mode, std::vector<ExtendedAttribute>& attributes) {
  Acl acl = LoadAcl(attributes, AclType::kAccess).value_or(Acl());
  if (acl.empty()) return;
  for (const size_t index : GetModeEntryIndexes(acl)) {
    acl[index].permissions = mode & S_IRWXO;
    mode >>= 3U;
  }
  StoreAcl(attributes, AclType::kAccess, acl);
}

void StoreAccessAcl(Inode& inode, const Acl& acl) {
  if (!acl.empty()) inode.mode = ApplyAclToMode(acl, inode.mode);
  StoreAcl(inode.extended_attributes, AclType::kAccess, acl.size() > kMinAclEntryCount ? acl : Acl());
}

}  // namespace mendfs
