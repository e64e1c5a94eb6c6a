#include "tools/monitor/monitor.h"

#include <spdlog/spdlog.h>

#include "page_assets.h"
#include "tools/monitor/chart_history.h"
#include "tools/monitor/cluster_activity.h"
#include "tools/monitor/document_server.h"
#include "tools/monitor/prometheus.h"

namespace mendfs {

Task<Result<>> RunMonitor(Session& session, const Config& config, MonitorOptions options) {
  DocumentServer server;
  server.SetDocument("/", "text/html; charset=utf-8", kPageHtml);
  server.SetDocument("/page.css", "text/css; charset=utf-8", kPageCss);
  server.SetDocument("/page.js", "text/javascript; charset=utf-8", kPageJavaScript);
  ChartHistory history;
  CO_ASSIGN_OR_RETURN(HealSummary earlier, co_await FetchHealSummary(session));
  ClusterActivity activity(session, std::chrono::seconds(options.poll_interval_seconds));
  const auto publish = [&](const HealSummary& summary) {
    Report report = MakeStatusReport(config, summary);
    activity.AddToReport(report);
    report["time_ms"] = session.scheduler.GetWallTime() / std::micro::den;
    report["poll_interval_seconds"] = options.poll_interval_seconds;
    report["history"] = history.GetPoints();
    server.SetDocument("/status.json", "application/json", SerializeReport(report));
    server.SetDocument("/metrics", "text/plain; version=0.0.4; charset=utf-8",
                       FormatMetrics(config, summary, activity));
  };

  publish(earlier);
  CO_ASSIGN_OR_RETURN(const uint16_t port, server.Listen(options.listen_address));
  spdlog::info("serving the status page and /metrics at http://{}:{}/",
               options.listen_address.substr(0, options.listen_address.rfind(':')), port);
  while (true) {
    co_await session.scheduler.SleepUntil(earlier.time + std::chrono::seconds(options.poll_interval_seconds));
    CO_ASSIGN_OR_RETURN(HealSummary later, co_await FetchHealSummary(session, &earlier));
    ComputeRates(earlier, later);
    history.AddPoint(session.scheduler.GetWallTime(), earlier, later);
    publish(later);
    earlier = std::move(later);
  }
}

}  // namespace mendfs
