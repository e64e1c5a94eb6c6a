#include "tools/monitor/prometheus.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <limits>
#include <map>

#include "tools/admin/health.h"
#include "tools/admin/reports.h"

namespace mendfs {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// By Health.
constexpr std::array kHealthValues = {0, 1, 3, 2};

class MetricList {
 public:
  // The suffix of `name` decides between a counter and a gauge.
  template <typename Number>
  void Add(const std::string& name, const char* help, const Labels& labels, Number value) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = AddMetric(name, help, type, labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  void AddLatency(Labels labels, const char* request, const LatencyHistogram& latency) {
    labels.push_back({"request", request});
    auto& histogram =
        AddMetric("request_duration_seconds", "Time from the arrival of a request to its reply.",
                  prometheus::MetricType::Histogram, labels)
            .histogram;
    histogram.sample_sum = static_cast<double>(latency.total_nanoseconds) / 1e9;
    for (size_t index = 0; index < latency.counts.size(); ++index) {
      histogram.sample_count += latency.counts[index];
      histogram.bucket.push_back(
          {histogram.sample_count, std::chrono::duration<double>(LatencyHistogram::GetBound(index)).count()});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  }

  std::string Serialize() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  prometheus::ClientMetric& AddMetric(const std::string& name, const char* help, prometheus::MetricType type,
                                      const Labels& labels) {
    prometheus::MetricFamily& family = families_[name];
    if (family.name.empty()) family = {"mendfs_" + name, help, type};
    return family.metric.emplace_back(prometheus::ClientMetric{.label = labels});
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

void AddVersionMetrics(MetricList& metrics, const Labels& labels, const ServerStatus& status) {
  Labels description = labels;
  description.push_back({"version", status.program.release});
  metrics.Add("build_info", "The version that the server runs.", description, 1);
  metrics.Add("feature_level", "The feature level that the server uses.", labels,
              status.feature_levels.usable);
  metrics.Add("max_feature_level", "The highest feature level that the server supports.", labels,
              status.program.max_feature_level);
  metrics.Add("second_key_connections", "Connections that have proved a second key of the server.", labels,
              status.second_key_connection_count);
}

void AddStatusMetrics(MetricList& metrics, const Labels& labels, const ServerStatus& status) {
  const ReplicaCounters& counters = status.counters;
  AddVersionMetrics(metrics, labels, status);
  metrics.Add("uptime_seconds", "Time since the server opened its store.", labels,
              status.uptime_nanoseconds / std::nano::den);
  metrics.Add("capacity_bytes", "Size of the server's disk.", labels, status.capacity_bytes);
  metrics.Add("free_bytes", "Free space of the server's disk, with its reserve.", labels, status.free_bytes);
  metrics.Add("available_bytes", "Space for new data on the server's disk.", labels,
              status.space.available_bytes);
  metrics.Add("data_bytes", "File data that the server stores.", labels, status.blob_bytes);
  metrics.Add("records", "Names, inodes and tombstones that the server stores.", labels, status.record_count);
  metrics.Add("pending_files", "Files whose data the server has yet to copy or delete.", labels,
              status.audit_count);
  metrics.Add("lost_records", "Records that the server refuses after damage to its index.", labels,
              status.lost_key_count);
  metrics.Add("unsettled_records", "Unfinished changes and unlinked files.", labels, status.unsettled_count);
  metrics.Add("healed_records_total", "Records copied from peers.", labels, counters.learned_record_count);
  metrics.Add("healed_bytes_total", "File data copied from peers.", labels, counters.healed_bytes);
  metrics.Add("scrubbed_bytes_total", "Bytes that the scrub has verified.", labels, status.scrubbed_bytes);
  metrics.Add("longest_turn_seconds", "Longest turn of the event loop in the last one to two minutes.",
              labels, static_cast<double>(status.longest_turn_nanoseconds) / std::nano::den);
  metrics.Add("response_delay_seconds", "Median wait for the processor, the request queue and a sync.",
              labels, static_cast<double>(status.response_delay_nanoseconds) / std::nano::den);
  metrics.Add("long_turns_total", "Turns of the event loop that took 20 ms or longer.", labels,
              status.long_turn_count);
  metrics.Add("blocking_index_reads_total", "Reads of the index for which the event loop waited.", labels,
              status.blocking_read_count);
  metrics.Add("damaged_blobs_total", "Blobs that failed their checksum.", labels, status.damaged_blob_count);
  metrics.Add("corrupt_messages_total", "Received messages that failed their checksum.", labels,
              status.corrupt_message_count);
  metrics.AddLatency(labels, "read", counters.read_latency);
  metrics.AddLatency(labels, "write", counters.accept_latency);
}

void AddSpareMetrics(MetricList& metrics, const HealSummary& summary) {
  metrics.Add("spares", "Servers of the configuration that are in no set.", {}, summary.spares.size());
  metrics.Add("free_spares", "Spares that can replace a member now.", {}, summary.CountFreeSpares());
  metrics.Add("replacement_limited",
              "1 while spares replace only dead disks, because many members were silent or slow.", {},
              summary.IsReplacementLimited());
  for (const ServerBacklog& spare : summary.spares) {
    const bool is_usable = spare.status && spare.status->state != ReplicaState::kDamaged &&
                           spare.status->state != ReplicaState::kStalled && spare.status->incidents.empty();
    metrics.Add("spare_usable",
                "1 if the server, which is in no set, answers, has a working disk and fits a set.",
                {{"server", std::to_string(spare.server_index)}}, is_usable);
    if (spare.status)
      AddVersionMetrics(metrics, {{"server", std::to_string(spare.server_index)}}, *spare.status);
  }
}

void AddRebalanceMetrics(MetricList& metrics, const RebalanceStatus& status) {
  metrics.Add("rebalance_done", "1 if no set is joining, and no slot is left to move or release.", {},
              status.IsDone());
  metrics.Add("rebalance_paused", "1 while the rebalance is paused.", {}, status.is_paused);
  for (const SetProgress& set : status.sets) {
    const Labels labels = {{"set", std::to_string(set.set_index)}};
    metrics.Add("set_target_slots", "Slots that the set will own after the rebalance.", labels,
                set.target_slot_count);
    if (!set.moves) continue;
    metrics.Add("set_slots_to_move", "Slots that have yet to leave the set.", labels,
                set.moves->slots_to_move);
    metrics.Add("set_slots_to_release", "Moved slots whose data the set still stores.", labels,
                set.moves->slots_to_release);
    metrics.Add("set_unmoved_bytes", "Estimate of the file data that has yet to leave the set.", labels,
                set.EstimateBytesToMove());
    metrics.Add("set_moved_bytes_total", "Data that has left the set.", labels, set.moves->moved_bytes);
  }
}

// Prometheus rejects a whole scrape that has invalid UTF-8.
std::string MakePathLabel(const std::string& path) {
  return Report::parse(SerializeReport(path)) == path ? path : fmt::format("{:?}", path);
}

void AddProjectMetrics(MetricList& metrics, const ProjectReport& project) {
  const Labels labels = {{"path", MakePathLabel(project.path)}};
  metrics.Add("project_used_bytes", "File data of the project.", labels, project.usage.used_bytes);
  metrics.Add("project_files", "Files and directories of the project.", labels,
              project.usage.file_count + project.usage.directory_count);
  metrics.Add("project_trash_bytes", "File data in the project's trash.", labels, project.usage.trash_bytes);
  if (project.settings.max_bytes != 0)
    metrics.Add("project_max_bytes", "The project's quota of file data.", labels, project.settings.max_bytes);
  if (project.settings.max_files != 0)
    metrics.Add("project_max_files", "The project's quota of files.", labels, project.settings.max_files);
}

}  // namespace

std::string FormatMetrics(const Config& config, const HealSummary& summary, const ClusterActivity& activity) {
  MetricList metrics;
  const Assessment assessment = AssessHealth(summary);
  for (const size_t index : summary.ListSetIndexes()) {
    const Labels labels = {{"set", std::to_string(index)}};
    metrics.Add("set_slots", "Slots that the set owns.", labels, activity.GetSlotCount(index));
    metrics.Add("set_health", "0 healthy, 1 degraded, 2 unavailable, 3 full.", labels,
                kHealthValues[static_cast<size_t>(assessment.set_healths[index])]);
    metrics.Add("set_voting_servers", "Members of the set that vote.", labels,
                summary.sets[index].voting_count);
    if (const std::optional<uint64_t> bytes = summary.sets[index].single_copy_bytes) {
      metrics.Add("set_single_copy_bytes", "Upper bound of the file data with one reachable copy.", labels,
                  *bytes);
    }
    if (const std::optional<SetCapacity>& capacity = assessment.set_capacities[index]) {
      metrics.Add("set_capacity_bytes", "Space for one copy of the set's data.", labels,
                  capacity->total_bytes);
      metrics.Add("set_free_bytes", "Space that writes can still use.", labels, capacity->free_bytes);
    }
  }
  for (const size_t index : summary.ListMemberIndexes()) {
    const ServerBacklog& server = summary.servers[index];
    const Labels labels = {{"set", std::to_string(index / kReplicaCount)},
                           {"server", std::to_string(server.server_index)}};
    Labels description = labels;
    description.insert(description.end(),
                       {{"address", server.address}, {"failure_domain", FindFailureDomain(config, server)}});
    metrics.Add("server_info", "The address and failure domain of the server.", description, 1);
    metrics.Add("server_up", "1 if the server answers.", labels, server.status.has_value());
    metrics.Add("server_voting", "1 if the server votes.", labels, server.IsVoting());
    metrics.Add("server_behind", "1 if the server votes and is catching up.", labels, server.is_behind);
    metrics.Add("server_slow", "1 if the server answers far later than both of its peers.", labels,
                server.IsSlow());
    metrics.Add("server_flapping", "1 if the server has repeatedly stopped voting.", labels,
                server.IsFlapping());
    metrics.Add("failing_clients", "Clients that cannot reach the server.", labels,
                server.CountFailingClients());
    if (server.backlog_age) {
      metrics.Add("backlog_age_seconds", "Time since the server was last known to hold everything.", labels,
                  std::chrono::duration<double>(*server.backlog_age).count());
    }
    if (server.is_backlog_known) {
      metrics.Add("pending_records", "Records that the server is not known to hold.", labels,
                  server.record_count);
      metrics.Add("pending_bytes", "Upper bound of the file data that the server lacks.", labels,
                  server.bytes);
    }
    if (server.status) AddStatusMetrics(metrics, labels, *server.status);
  }
  AddSpareMetrics(metrics, summary);
  if (const auto& rebalance = activity.GetRebalance(); rebalance && *rebalance)
    AddRebalanceMetrics(metrics, **rebalance);
  if (const auto& projects = activity.GetProjects(); projects && *projects) {
    for (const ProjectReport& project : **projects) AddProjectMetrics(metrics, project);
  }
  return std::move(metrics).Serialize();
}

}  // namespace mendfs
