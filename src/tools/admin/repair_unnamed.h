// Gives a name to the files and directories that have lost theirs, and removes the links of lost names.
#pragma once

#include "tools/admin/repair_tree.h"

namespace mendfs {

// Returns /lost+found/FILE_ID.
std::string FormatLostPath(FileId file_id);

// Links them as /lost+found/FILE_ID. Returns whether the tree needs another walk.
Task<Result<bool>> RepairUnnamedFiles(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
