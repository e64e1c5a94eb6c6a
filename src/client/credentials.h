// The identity on whose behalf an operation runs.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "mendfs/types.h"

namespace mendfs {

// The values are those of linux/capability.h.
enum class Capability : uint8_t {
  kChown = 0,
  kDacOverride = 1,
  kDacReadSearch = 2,
  kFowner = 3,
  kFsetid = 4,
  kSysAdmin = 21,
};

// In place of a file's group, for a capability that needs only its owner to be in the user namespace.
inline constexpr uint32_t kAnyGroupId = UINT32_MAX;

// The attributes of a file that decide a permission check.
struct Permissions {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t acl_hash = 0;  // See Attributes::acl_hash.

  bool operator==(const Permissions&) const = default;
  bool HasSameOwner(const Permissions& other) const {
    return user_id == other.user_id && group_id == other.group_id;
  }
};

// The thread behind a mount's request, which the kernel has already checked. Asking may read /proc, so a
// permission check does it only if the ids do not decide. An empty answer means unknown.
class KernelCaller {
 public:
  virtual ~KernelCaller() = default;

  virtual std::optional<bool> HasSupplementaryGroup(uint32_t group_id) = 0;
  // Over `file`, or without one in the initial user namespace.
  virtual std::optional<bool> HasCapability(Capability capability, std::optional<Permissions> file) = 0;

  // True if the kernel's check of the request's file or directories has used exactly `permissions`.
  virtual bool WasCheckedAgainst(const Permissions& permissions) = 0;
  // True if the thread is unknown, and that check has used the owner and the group of `permissions`.
  virtual bool ReliesOnOwnerCheck(const Permissions& permissions) = 0;
  // True if the thread is unknown, and that check has used permissions that were current during the call.
  virtual bool ReliesOnKernelCheck() = 0;
  // The same for the file whose name the request removes, replaces or moves.
  virtual bool ReliesOnEntryCheck(FileId file_id) = 0;
  // False if a success would make the kernel mark another directory than `displaced_id` as removed. That id
  // is 0 if the change displaces nothing.
  virtual bool AllowsDisplacement(FileId displaced_id) = 0;
};

// The default is root.
struct Credentials {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  // Both are optional, and used only during the operation. Without a caller, only user id 0 has capabilities.
  std::function<bool(uint32_t group_id)> has_supplementary_group;
  KernelCaller* caller = nullptr;
  bool accepts_kernel_check = true;
  std::optional<uint64_t> lock_intent_clock;  // Set during ApplyGuardedChange.
  bool may_use_registry = false;              // See kRegistryName in protocol/projects.h.
  uint32_t thread_id = 0;                     // Of a mount's caller, if the kernel names it.

  // For a file other than the one that the kernel has checked.
  Credentials IgnoreKernelCheck() const {
    return {user_id, group_id,          has_supplementary_group, caller,
            false,   lock_intent_clock, may_use_registry,        thread_id};
  }
};

}  // namespace mendfs
