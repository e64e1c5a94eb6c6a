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
};

// Walks the whole namespace. Removes each name whose inode is lost, and restores the lost guards of
// directories. Neither state arises in normal operation, so it is safe while clients run.
Task<Result<>> RepairTree(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
