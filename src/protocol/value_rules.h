// What a value must satisfy before a server accepts it. Clients check their callers' input by the same rules.
// A disk may hold values of earlier releases that break them, so readers rely only on DecodeValue.
#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "protocol/value.h"

namespace mendfs {

// Each of these four fails with the errno of the corresponding system call.
Result<> CheckFileMode(uint32_t mode);
Result<> CheckSymlinkTarget(std::string_view target);
Result<> CheckAttributeName(std::string_view name);
Result<> CheckAttributeBytes(std::span<const ExtendedAttribute> attributes);

inline bool IsTrustedAttributeName(std::string_view name) { return name.starts_with("trusted."); }

// False if no client places `intent` on `key`, so that none commits it either.
bool IsValidIntent(std::string_view key, const Intent& intent);
// Fails with EBADMSG.
Result<> CheckInitialInode(const Inode& inode);

// Like DecodeValue, and applies all rules. The error names the first one that is broken.
Result<Value> DecodeValidValue(std::string_view key, std::string_view bytes);

}  // namespace mendfs
