#include "monitor/reports.h"

#include "admin/health.h"

namespace mendfs {
namespace {

Report ListPeerBacklogs(const HealSummary& summary, size_t server_index) {
  Report peers = Report::array();
  for (const size_t peer_index : GetPeerServerIndexes(server_index)) {
    const Result<ServerStatus>& peer = summary.servers[peer_index].status;
    if (!peer) continue;
    const PeerBacklog& backlog = peer->backlogs[server_index % kReplicaCount];
    peers.push_back({{"index", peer_index}, {"records", backlog.key_count}, {"bytes", backlog.file_bytes}});
  }
  return peers;
}

}  // namespace

Report MakeHealReport(const HealSummary& summary) {
  Report report = {{"healthy", summary.IsHealthy()},
                   {"pending_count", summary.pending_count},
                   {"pending_bytes", summary.pending_bytes},
                   {"single_copy_bytes", summary.single_copy_bytes}};
  for (size_t index = 0; index < summary.sets.size(); ++index) {
    report["sets"].push_back({{"index", index},
                              {"voting_count", summary.sets[index].voting_count},
                              {"single_copy_bytes", summary.sets[index].single_copy_bytes}});
  }
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    const ServerBacklog& server = summary.servers[index];
    report["servers"].push_back({
        {"index", index},
        {"set", index / kReplicaCount},
        {"address", server.address},
        {"state", server.GetStateName()},
        {"pending_records", server.record_count},
        {"pending_files", server.file_count},
        {"pending_bytes", server.bytes},
        {"estimated_bytes", server.estimated_bytes},
        {"pending_by_peer", ListPeerBacklogs(summary, index)},
        {"records_per_second", server.rate.records_per_second},
        {"bytes_per_second", server.rate.bytes_per_second},
        {"remaining_seconds",
         server.rate.remaining_seconds ? Report(*server.rate.remaining_seconds) : nullptr},
    });
  }
  return report;
}

Report MakeStatusReport(const Config& config, const HealSummary& summary) {
  const Assessment assessment = AssessHealth(summary);
  Report report = {{"health", GetHealthName(assessment.health)},  {"problems", assessment.problems},
                   {"cluster_id", config.cluster_map.cluster_id}, {"voting_count", summary.voting_count},
                   {"capacity_bytes", assessment.capacity_bytes}, {"free_bytes", assessment.free_bytes}};
  report.update(MakeHealReport(summary));
  report.erase("healthy");
  for (size_t index = 0; index < summary.sets.size(); ++index) {
    report["sets"][index]["health"] = GetHealthName(assessment.set_healths[index]);
  }
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    Report& server = report["servers"][index];
    server["failure_domain"] = config.servers[index].failure_domain;
    server["is_behind"] = summary.servers[index].is_behind;
    const Result<ServerStatus>& status = summary.servers[index].status;
    if (!status) continue;
    server.update({{"uptime_seconds", status->uptime_nanoseconds / std::nano::den},
                   {"capacity_bytes", status->capacity_bytes},
                   {"free_bytes", status->free_bytes},
                   {"record_count", status->record_count},
                   {"data_bytes", status->blob_bytes},
                   {"read_count", status->counters.read_count},
                   {"accept_count", status->counters.accept_count},
                   {"corrupt_message_count", status->corrupt_message_count},
                   {"healed_bytes", status->counters.healed_bytes},
                   {"skipped_range_count", status->counters.skipped_range_count}});
  }
  return report;
}

std::string SerializeReport(const Report& report) {
  return report.dump(-1, ' ', false, Report::error_handler_t::replace);
}

}  // namespace mendfs
