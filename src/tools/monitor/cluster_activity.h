// Polls the busiest clients, the projects and the progress of a rebalance. Each has a task of its own, so
// that an unavailable set delays neither the others nor the monitor's health poll.
#pragma once

#include <optional>
#include <vector>

#include "client/projects/project_list.h"
#include "tools/admin/client_load.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/reports.h"

namespace mendfs {

class ClusterActivity {
 public:
  // A cluster with many servers is polled less often than every `min_interval`.
  ClusterActivity(Session& session, Duration min_interval);

  // Each is empty before its first poll.
  const std::optional<Result<std::vector<ProjectReport>>>& GetProjects() const { return projects_; }
  // Also empty while the layout has never changed.
  const std::optional<Result<RebalanceStatus>>& GetRebalance() const { return rebalance_; }
  size_t GetSlotCount(size_t set_index) const {
    return session_.cluster.GetSlotMap().GetSlotCount(set_index);
  }

  // Extends a report of MakeStatusReport.
  void AddToReport(Report& report) const;

 private:
  Duration GetInterval() const;
  Task<> PollClientLoad();
  Task<> PollProjects();
  Task<> PollRebalance();

  Session& session_;
  Duration min_interval_;
  std::optional<Result<ClientLoad>> client_load_;
  std::optional<Result<std::vector<ProjectReport>>> projects_;
  std::optional<Result<RebalanceStatus>> rebalance_;
  TaskScope tasks_;
};

}  // namespace mendfs
