#include "tools/admin/reports.h"

#include "tools/admin/health.h"

namespace mendfs {
namespace {

// An unknown figure is null.
template <typename T>
Report MakeFigure(const std::optional<T>& value) {
  return value ? Report(*value) : Report(nullptr);
}

Report MakeFigure(uint64_t value, bool is_known) { return is_known ? Report(value) : Report(nullptr); }

Report MakeCapacityReport(const std::optional<SetCapacity>& capacity) {
  if (!capacity) return {{"capacity_bytes", nullptr}, {"free_bytes", nullptr}};
  return {{"capacity_bytes", capacity->total_bytes}, {"free_bytes", capacity->free_bytes}};
}

Report ListPeerBacklogs(const HealSummary& summary, size_t member_index) {
  Report peers = Report::array();
  for (const size_t peer_index : GetPeerServerIndexes(member_index)) {
    const Result<ServerStatus>& peer = summary.servers[peer_index].status;
    if (!peer) continue;
    const PeerBacklog& backlog = peer->backlogs[member_index % kReplicaCount];
    peers.push_back({{"index", summary.servers[peer_index].server_index},
                     {"records", backlog.key_count},
                     {"bytes", backlog.file_bytes}});
  }
  return peers;
}

Report MakeVersionReport(const ServerStatus& status) {
  return {{"version", status.program.release},
          {"max_feature_level", status.program.max_feature_level},
          {"feature_level", status.feature_levels.usable},
          {"second_key_connection_count", status.second_key_connection_count}};
}

Report MakeProgramReport(const ProgramInfo& program) {
  return {{"host", program.host_name},
          {"process_id", program.process_id},
          {"version", program.release},
          {"max_feature_level", program.max_feature_level}};
}

}  // namespace

std::string FindFailureDomain(const Config& config, const ServerReport& server) {
  const size_t index = server.server_index;
  if (index < config.servers.size() && server.address == config.GetServerAddress(index))
    return config.servers[index].failure_domain;
  return server.status ? server.status->failure_domain : "";
}

Report MakeHealReport(const HealSummary& summary) {
  Report report = {{"healthy", AssessHealth(summary).health == Health::kHealthy},
                   {"voting_count", summary.voting_count},
                   {"repair_count", MakeFigure(summary.repair_count, summary.is_backlog_known)},
                   {"pending_count", MakeFigure(summary.pending_count, summary.is_backlog_known)},
                   {"pending_bytes", MakeFigure(summary.pending_bytes, summary.is_backlog_known)},
                   {"single_copy_bytes", MakeFigure(summary.single_copy_bytes)}};
  for (const size_t index : summary.ListSetIndexes()) {
    report["sets"].push_back({{"index", index},
                              {"voting_count", summary.sets[index].voting_count},
                              {"single_copy_bytes", MakeFigure(summary.sets[index].single_copy_bytes)}});
  }
  for (const size_t index : summary.ListMemberIndexes()) {
    const ServerBacklog& server = summary.servers[index];
    report["servers"].push_back({
        {"index", server.server_index},
        {"set", index / kReplicaCount},
        {"address", server.address},
        {"state", server.GetStateName()},
        {"is_behind", server.is_behind},
        {"backlog_age_seconds",
         server.backlog_age ? Report(std::chrono::duration<double>(*server.backlog_age).count()) : nullptr},
        {"pending_records", MakeFigure(server.record_count, server.is_backlog_known)},
        {"pending_files", MakeFigure(server.file_count, server.status.has_value())},
        {"pending_bytes", MakeFigure(server.bytes, server.is_backlog_known)},
        {"estimated_bytes", MakeFigure(server.estimated_bytes, server.is_backlog_known)},
        {"pending_by_peer", ListPeerBacklogs(summary, index)},
        {"records_per_second", server.rate.records_per_second},
        {"bytes_per_second", server.rate.bytes_per_second},
        {"remaining_seconds", MakeFigure(server.rate.remaining_seconds)},
    });
  }
  return report;
}

Report MakeStatusReport(const Config& config, const HealSummary& summary) {
  const Assessment assessment = AssessHealth(summary);
  Report report = {{"health", GetHealthName(assessment.health)},
                   {"problems", assessment.problems},
                   {"notes", assessment.notes},
                   {"cluster_id", config.cluster_map.cluster_id}};
  report.update(MakeCapacityReport(assessment.capacity));
  report.update(MakeHealReport(summary));
  report.erase("healthy");
  report["free_spare_count"] = summary.CountFreeSpares();
  report["is_replacement_limited"] = summary.IsReplacementLimited();
  report["spares"] = Report::array();
  for (const ServerBacklog& spare : summary.spares) {
    report["spares"].push_back({{"index", spare.server_index},
                                {"address", spare.address},
                                {"state", spare.GetStateName()},
                                {"failure_domain", FindFailureDomain(config, spare)}});
    if (spare.status) report["spares"].back().update(MakeVersionReport(*spare.status));
  }
  for (Report& set : report["sets"]) {
    const size_t index = set["index"];
    set["state"] = GetSetStateName(summary.sets[index].state);
    set["health"] = GetHealthName(assessment.set_healths[index]);
    set.update(MakeCapacityReport(assessment.set_capacities[index]));
  }
  size_t row_index = 0;
  for (const size_t index : summary.ListMemberIndexes()) {
    Report& server = report["servers"][row_index++];
    server["failure_domain"] = FindFailureDomain(config, summary.servers[index]);
    server["failing_client_count"] = summary.servers[index].CountFailingClients();
    server["is_slow"] = summary.servers[index].IsSlow();
    server["is_flapping"] = summary.servers[index].IsFlapping();
    const Result<ServerStatus>& status = summary.servers[index].status;
    if (!status) continue;
    server.update(MakeVersionReport(*status));
    server.update(
        {{"uptime_seconds", status->uptime_nanoseconds / std::nano::den},
         {"response_delay_seconds", static_cast<double>(status->response_delay_nanoseconds) / std::nano::den},
         {"capacity_bytes", status->capacity_bytes},
         {"free_bytes", status->free_bytes},
         {"available_bytes", status->space.available_bytes},
         {"damaged_blob_count", status->damaged_blob_count},
         {"lost_record_count", status->lost_key_count},
         {"client_count", status->client_count},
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

Report MakeRebalanceReport(const RebalanceStatus& status) {
  Report report = {{"is_done", status.IsDone()},
                   {"is_paused", status.is_paused},
                   {"layout_version", status.layout_version},
                   {"slots_to_move", status.slots_to_move},
                   {"moving_count", status.moving_count},
                   {"slots_to_release", status.slots_to_release},
                   {"bytes_to_move", status.bytes_to_move},
                   {"moved_bytes", status.moved_bytes},
                   {"remaining_seconds", MakeFigure(status.remaining_seconds)},
                   {"obstacles", status.ListObstacles()}};
  for (const SetProgress& set : status.sets) {
    const MoveStatus moves = set.moves.value_or(MoveStatus());
    const bool is_known = set.moves.has_value();
    report["sets"].push_back(
        {{"index", set.set_index},
         {"state", GetSetStateName(set.state)},
         {"slot_count", MakeFigure(moves.owned_slot_count, is_known)},
         {"target_slot_count", set.target_slot_count},
         {"slots_to_move", MakeFigure(moves.slots_to_move, is_known)},
         {"moving_count", MakeFigure(moves.moving_count, is_known)},
         {"slots_to_release", MakeFigure(moves.slots_to_release, is_known)},
         {"data_bytes", MakeFigure(moves.blob_bytes, is_known)},
         {"moved_slot_count", MakeFigure(moves.moved_slot_count, is_known)},
         {"moved_bytes", MakeFigure(moves.moved_bytes, is_known)},
         {"aborted_seal_count", MakeFigure(moves.aborted_seal_count, is_known)},
         {"longest_seal_seconds", static_cast<double>(moves.longest_seal_nanoseconds) / std::nano::den}});
  }
  return report;
}

Report MakeUpgradeReport(const UpgradeStatus& status) {
  Report report = {{"version", status.target.release},
                   {"max_feature_level", status.target.max_feature_level},
                   {"required_feature_level", status.levels.required},
                   {"feature_level", status.levels.usable},
                   {"is_finalized", status.is_finalized},
                   {"older_servers", Report::array()},
                   {"older_clients", Report::array()},
                   {"unavailable_servers", Report::array()}};
  for (const ServerReport& server : status.older_servers) {
    report["older_servers"].push_back({{"index", server.server_index}, {"address", server.address}});
    report["older_servers"].back().update(MakeProgramReport(server.status->program));
  }
  for (const ProgramInfo& client : status.older_clients)
    report["older_clients"].push_back(MakeProgramReport(client));
  for (const ServerReport& server : status.unknown_servers) {
    report["unavailable_servers"].push_back({{"index", server.server_index},
                                             {"address", server.address},
                                             {"error", FormatError(server.status.error())}});
  }
  return report;
}

std::string SerializeReport(const Report& report) {
  return report.dump(-1, ' ', false, Report::error_handler_t::replace);
}

}  // namespace mendfs
