// Keeps open files alive after their last link is removed. Servers delete an orphan that stops changing.
#pragma once

#include <cstddef>
#include <map>
#include <memory>

#include "base/task.h"
#include "mendfs/types.h"

namespace mendfs {

class Session;

class OpenFiles {
 public:
  explicit OpenFiles(Session& session) : session_(session) {}

  // The handle may outlive the session.
  std::shared_ptr<void> Add(FileId file_id);
  Task<> RenewOrphans();

 private:
  struct OpenFile {
    size_t handle_count = 0;
    bool is_renewing = false;
  };

  Task<> RenewOrphan(FileId file_id);

  Session& session_;
  std::shared_ptr<std::map<FileId, OpenFile>> files_ = std::make_shared<std::map<FileId, OpenFile>>();
};

}  // namespace mendfs
