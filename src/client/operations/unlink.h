// Conditional removal of a name.
#pragma once

#include <functional>

#include "client/operations.h"

namespace mendfs {

// Like Unlink and RemoveDirectory. Both fail with EAGAIN if `precondition` is false when the commit is about
// to be sent.
Task<Result<>> UnlinkIf(Session& session, const Credentials& credentials, const Location& location,
                        std::function<bool()> precondition);
Task<Result<>> RemoveDirectoryIf(Session& session, const Credentials& credentials, const Location& location,
                                 std::function<bool()> precondition);

}  // namespace mendfs
