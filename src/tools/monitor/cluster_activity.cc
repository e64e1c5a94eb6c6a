#include "tools/monitor/cluster_activity.h"

#include "tools/admin/client_load_report.h"
#include "tools/admin/project_report.h"

namespace mendfs {
namespace {

constexpr size_t kListedHostCount = 10;
// With 4,000 client hosts, a server's reply has 100 kB.
constexpr Duration kIntervalPerServer = 40ms;

// Null before the first poll, and an object with only `error` after a failed one.
template <typename T>
Report MakePolledReport(const std::optional<Result<T>>& result, const auto& make_report) {
  if (!result) return nullptr;
  return *result ? make_report(**result) : Report{{"error", FormatError(result->error())}};
}

Report MakeProjectListReport(const std::vector<ProjectReport>& projects) {
  Report report = {{"projects", Report::array()}};
  for (const ProjectReport& project : projects) report["projects"].push_back(MakeProjectReport(project));
  return report;
}

}  // namespace

ClusterActivity::ClusterActivity(Session& session, Duration min_interval)
    : session_(session), min_interval_(min_interval) {
  tasks_.Spawn(PollClientLoad());
  tasks_.Spawn(PollProjects());
  tasks_.Spawn(PollRebalance());
}

void ClusterActivity::AddToReport(Report& report) const {
  for (Report& set : report["sets"]) set["slot_count"] = GetSlotCount(set["index"]);
  report["top"] = MakePolledReport(client_load_, MakeClientLoadReport);
  report["usage"] = MakePolledReport(projects_, MakeProjectListReport);
  report["rebalance"] = MakePolledReport(rebalance_, MakeRebalanceReport);
}

Duration ClusterActivity::GetInterval() const {
  return std::max<Duration>(min_interval_, kIntervalPerServer * session_.cluster.map.GetMemberCount());
}

Task<> ClusterActivity::PollClientLoad() {
  ClientLoadSampler sampler(session_);
  while (true) {
    Result<ClientLoad> load = co_await sampler.SampleLoad(kListedHostCount, LoadOrder::kRequests);
    client_load_.reset();
    if (!load || load->sampled_server_count > 0) client_load_ = std::move(load);
    co_await session_.scheduler.Sleep(client_load_ ? GetInterval() : min_interval_);
  }
}

Task<> ClusterActivity::PollProjects() {
  while (true) {
    projects_ = co_await ListProjects(session_);
    co_await session_.scheduler.Sleep(GetInterval());
  }
}

Task<> ClusterActivity::PollRebalance() {
  while (true) {
    if (session_.cluster.map.layout_version > 0) rebalance_ = co_await FetchRebalanceStatus(session_);
    co_await session_.scheduler.Sleep(min_interval_);
  }
}

}  // namespace mendfs
