// Gives the files of a tree that is in use another project id. See journal/projects-labels.md.
#pragma once

#include <functional>

#include "client/session.h"

namespace mendfs {

// Succeeds also if the file has been deleted.
Task<Result<>> LabelFile(Session& session, FileId file_id, FileId project_id);

// Labels the directory and everything below it, apart from the trees of other projects. Takes at least
// GetProjectDelay. `count_file`, if given, is called for each labeled file.
Task<Result<>> LabelTree(Session& session, FileId directory_id, FileId project_id,
                         std::function<void()> count_file = {});

}  // namespace mendfs
