// Makes sure that a directory is empty and stays so until its removal is decided.
#pragma once

#include "client/session.h"

namespace mendfs {

// Puts `intent` on every guard of the directory. On failure the guards are open again: ENOTEMPTY if a name
// existed during the call, ECANCELED if the caller must start again with a new id.
Task<Result<>> CloseDirectory(Session& session, FileId directory_id, Intent intent);

}  // namespace mendfs
