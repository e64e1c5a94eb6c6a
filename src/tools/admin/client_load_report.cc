#include "tools/admin/client_load_report.h"

#include <cmath>

namespace mendfs {
namespace {

Report MakeTrafficRateReport(const TrafficRates& rates) {
  const auto round_rate = [](double rate) { return std::round(100 * rate) / 100; };
  return {{"requests_per_second", round_rate(rates.requests)},
          {"writes_per_second", round_rate(rates.writes)},
          {"sent_bytes_per_second", std::llround(rates.sent_bytes)},
          {"received_bytes_per_second", std::llround(rates.received_bytes)}};
}

}  // namespace

Report MakeClientLoadReport(const ClientLoad& load) {
  Report report = {{"server_count", load.server_count},
                   {"sampled_server_count", load.sampled_server_count},
                   {"active_host_count", load.active_host_count}};
  report.update(MakeTrafficRateReport(load.total_rates));
  report["clients"] = Report::array();
  for (const HostLoad& host : load.hosts) {
    Report client = {{"host", host.host_name},
                     {"address", host.address},
                     {"versions", host.releases},
                     {"process_ids", host.process_ids}};
    client.update(MakeTrafficRateReport(host.rates));
    report["clients"].push_back(std::move(client));
  }
  return report;
}

}  // namespace mendfs
