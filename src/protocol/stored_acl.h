// ACLs as extended attributes of an inode, with the names and the encoding of Linux. The entries of an access
// ACL for the owner, the mask and others equal the permission bits of the inode's mode.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "mendfs/acl.h"
#include "protocol/value.h"

namespace mendfs {

constexpr const char* GetAclName(AclType type) {
  return type == AclType::kAccess ? "system.posix_acl_access" : "system.posix_acl_default";
}
// Empty if `attribute_name` is not that of an ACL.
std::optional<AclType> FindAclType(std::string_view attribute_name);

// Both fail with EINVAL for an ACL that Linux refuses, and with ENOSPC above kMaxAclEntryCount.
Result<> CheckAcl(const Acl& acl);
Result<Acl> DecodeAcl(std::string_view bytes);
std::string EncodeAcl(const Acl& acl);

// Returns null if `attributes` has no such ACL.
const std::string* FindEncodedAcl(std::span<const ExtendedAttribute> attributes, AclType type);
// Returns an empty ACL if `attributes` has none.
Result<Acl> LoadAcl(std::span<const ExtendedAttribute> attributes, AclType type);
// An empty `acl` removes the attribute. An existing attribute keeps its index.
void StoreAcl(std::vector<ExtendedAttribute>& attributes, AclType type, const Acl& acl);
// See Attributes::acl_hash.
uint64_t ComputeAclHash(std::span<const ExtendedAttribute> attributes);

// Returns `mode` with the permission bits of `acl`. REQUIRES: `acl` is valid and not empty.
uint32_t ApplyAclToMode(const Acl& acl, uint32_t mode);
// Copies the permission bits of `mode` to the access ACL in `attributes`, if there is one, as chmod does.
void ApplyModeToAcl(uint32_t mode, std::vector<ExtendedAttribute>& attributes);
// Sets the permission bits of `inode`, and stores `acl` unless they express all of it.
void StoreAccessAcl(Inode& inode, const Acl& acl);

}  // namespace mendfs
