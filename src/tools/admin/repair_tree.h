// Repairs the damage between sets that `server recover` leaves if the survivor was out of date.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "client/session.h"

namespace mendfs {

struct TreeRepairOptions {
  bool is_dry_run = false;
  std::function<void(const std::string& path, std::string_view problem)> report_problem;
  // Optional. Returns whether all reports so far have been written out.
  std::function<Task<bool>()> flush_reports;
};

// Returns whether to repair the problem, which requires that its report cannot be lost.
Task<bool> ReportProblem(const TreeRepairOptions& options, std::string path, std::string problem);

// Walks the whole namespace. Removes each name whose inode is lost or whose link another name holds too, and
// restores lost links, names, guards, parents and link counts. The recovered sets then delete orphans again.
// None of these states arises in normal operation, so it is safe while clients run. Memory grows by about 16
// bytes per file, and by the path of each directory.
Task<Result<>> RepairTree(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
