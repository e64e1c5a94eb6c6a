// ETXTBSY across clients: a file is either executed or open for writing. A client announces its use by
// reporting a marker among its open files, and then asks whether another client has reported the opposite
// marker.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <memory>

#include "client/session.h"

namespace mendfs {

// The use lasts until the last copy is destroyed.
using ExecutableUse = std::shared_ptr<void>;

// Only such files need the calls below.
inline bool IsExecutable(uint32_t mode) {
  return S_ISREG(mode) && (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

// Whose uses conflict. A kernel excludes those of its own mount, as far as they share an inode.
enum class UserScope : uint8_t { kOtherClients, kAllClients };

// Each fails with ETXTBSY, after waiting for as long as the report of a close can take. `call_age` counts
// towards that wait.
Task<Result<ExecutableUse>> StartExecuting(Session& session, FileId file_id,
                                           UserScope scope = UserScope::kOtherClients);
Task<Result<ExecutableUse>> StartWriting(Session& session, FileId file_id,
                                         UserScope scope = UserScope::kOtherClients);
Task<Result<>> CheckNotExecuted(Session& session, FileId file_id, UserScope scope = UserScope::kOtherClients,
                                Duration call_age = {});

// Never fails, since the file has been created. Without a quorum, its writes fail instead.
Task<ExecutableUse> StartWritingNewFile(Session& session, FileId file_id);
// Reports the end of the session's last use as a writer at once, so that the process may exit afterwards.
Task<> FinishWriting(Session& session, FileId file_id);

}  // namespace mendfs
