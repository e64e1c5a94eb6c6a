// Remembers which threads of a mount have created its latest names in projects. A program that removes a name
// of its own usually does so on purpose. See trash_selection.h.
#pragma once

#include "client/credentials.h"
#include "client/session.h"

namespace mendfs {

void RecordNameCreator(Session& session, const Credentials& credentials, const Inode& directory,
                       OperationId link_id);
// Without a thread id, the whole session counts as one program.
bool IsNameCreator(const Session& session, const Credentials& credentials, OperationId link_id);

}  // namespace mendfs
