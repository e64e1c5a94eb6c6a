// POSIX access control lists. See docs/acls.md.
#pragma once

#include <cstdint>
#include <vector>

namespace mendfs {

enum class AclType : uint8_t { kAccess, kDefault };

// In the order of an ACL's entries. The values are those of linux/posix_acl.h.
enum class AclTag : uint8_t {
  kOwner = 0x01,
  kUser = 0x02,
  kOwningGroup = 0x04,
  kGroup = 0x08,
  kMask = 0x10,
  kOther = 0x20,
};

inline constexpr uint32_t kNoAclId = UINT32_MAX;
// Two ACLs of this size fit in the extended attributes of a directory, so inheritance cannot fail.
inline constexpr uint32_t kMaxAclEntryCount = 250;

struct AclEntry {
  AclTag tag = AclTag::kOther;
  uint32_t permissions = 0;  // Combines R_OK, W_OK and X_OK.
  uint32_t id = kNoAclId;    // For kUser and kGroup.

  bool operator==(const AclEntry&) const = default;
};

// Empty for a file without an ACL.
using Acl = std::vector<AclEntry>;

}  // namespace mendfs
