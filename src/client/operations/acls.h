// Changes the ACLs of a file.
#pragma once

#include <optional>

#include "client/credentials.h"
#include "client/session.h"
#include "mendfs/acl.h"

namespace mendfs {

// An empty `acl` removes it. An access ACL sets the permission bits of the mode in the same step.
// `kernel_keeps_setgid` is the kernel's decision for a caller whose groups or capabilities may be unknown.
Task<Result<>> SetAcl(Session& session, const Credentials& credentials, FileId file_id, AclType type, Acl acl,
                      std::optional<bool> kernel_keeps_setgid = {});

}  // namespace mendfs
