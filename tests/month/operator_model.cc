#include "month/operator_model.h"

#include <spdlog/spdlog.h>

#include <map>

#include "tools/admin/replace_server.h"

namespace mendfs {

Task<> EndWaitsAsOperator(Session& session, Duration reaction_time, uint64_t& command_count) {
  std::map<size_t, TimePoint> wait_start_times;  // By member index.
  while (true) {
    co_await session.scheduler.Sleep(10s);
    const Result<HealSummary> summary = co_await FetchHealSummary(session);
    MENDFS_CHECK(summary);
    for (size_t index = 0; index < summary->servers.size(); ++index) {
      if (summary->ListWaitingPeers(index).empty()) {
        wait_start_times.erase(index);
      } else if (summary->time - wait_start_times.try_emplace(index, summary->time).first->second >=
                 reaction_time) {
        spdlog::warn("operator: server replace --index {}", summary->servers[index].server_index);
        ++command_count;
        std::ignore = co_await EndWaitForServer(session, *summary, index);
      }
    }
  }
}

}  // namespace mendfs
