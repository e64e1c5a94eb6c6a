#include "simulation/scenario.h"

#include <fmt/format.h>

namespace mendfs {
namespace {

// The timeouts leave room for the network and disk delays of DrawCluster, as they do in production.
Timing DrawTiming(Random& random, FaultLevel fault_level) {
  const bool has_tight_timeouts = fault_level == FaultLevel::kUnrestricted && random.DrawChance(0.5);
  Timing timing;
  timing.hedge_delay = random.DrawDuration(200us, 5ms);
  timing.vote_hedge_delay = random.DrawDuration(50us, 5ms);
  timing.third_replica_delay = timing.vote_hedge_delay * (1 + timing.vote_hedge_delay.count() % 5);
  timing.lease_duration = random.DrawDuration(2ms, 40ms);
  timing.round_timeout = timing.lease_duration + (has_tight_timeouts ? random.DrawDuration(2ms, 20ms) : 40ms);
  timing.failure_silence = timing.bulk_stall_timeout = timing.round_timeout / 2;
  timing.connection_timeout = 2 * timing.round_timeout;
  timing.reconnect_interval = timing.round_timeout / 8;
  timing.bulk_queue_delay = timing.round_timeout / 4;
  timing.bulk_idle_timeout = 3 * timing.round_timeout;
  timing.quorum_timeout = timing.round_timeout * 5 / 2;
  timing.operation_timeout = timing.round_timeout * (has_tight_timeouts ? 4 : 12);
  timing.history_lifetime = timing.operation_timeout * 3 / 2;
  timing.disk_stall_timeout = timing.round_timeout;
  timing.disk_probe_interval = timing.round_timeout / 2;
  timing.lock_duration = random.DrawDuration(has_tight_timeouts ? 1ms : 10ms, 20ms);
  timing.promise_lifetime = random.DrawDuration(has_tight_timeouts ? 2ms : 50ms, 200ms);
  timing.ownership_lifetime = random.DrawDuration(1ms, 200ms);
  timing.client_settle_delay = random.DrawDuration(100us, 20ms);
  timing.server_settle_delay = random.DrawDuration(has_tight_timeouts ? 2ms : 40ms, 150ms);
  timing.digest_interval = random.DrawDuration(timing.history_lifetime / 100, timing.history_lifetime / 20);
  timing.summary_interval = timing.round_timeout / 4;
  timing.summary_batch_delay = timing.summary_interval / 10;
  timing.orphan_lifetime = random.DrawDuration(has_tight_timeouts ? 10ms : 200ms, 400ms);
  timing.silent_client_lifetime = 2s;
  timing.survey_interval = timing.round_timeout / 2;
  // Simulated time stands still within a step, so only a step of zero ends in the middle of a batch.
  if (timing.digest_interval.count() % 2 == 0) timing.repair_step = {};
  // Every request of a client then passes through the server's queue, where urgent ones overtake it.
  if (timing.digest_interval.count() % 3 == 0) timing.request_step = {};
  return timing;
}

SimulatedClusterOptions DrawCluster(Random& random, FaultLevel fault_level) {
  SimulatedClusterOptions cluster{.set_count = random.DrawOneOf<size_t>({1, 1, 2, 2, 3}),
                                  .timing = DrawTiming(random, fault_level)};
  cluster.store.segment_bytes = random.DrawOneOf<uint64_t>({16, 64, 256}) << 10U;
  // With little memory, checkpoints move most rows into the index.
  cluster.store.memory_bytes = random.DrawOneOf<uint64_t>({32, 128}) << 10U;
  cluster.store.back_pressure_delay = cluster.timing.disk_stall_timeout / 100;  // As in production.
  cluster.disk.max_latency = random.DrawDuration(20us, 1ms);
  cluster.network.delay = random.DrawDuration(20us, 300us);
  cluster.network.slow_probability = random.DrawOneOf({0.0, 0.01, 0.1});
  cluster.network.max_delay = 2ms;
  cluster.network.keepalive_timeout = cluster.timing.quorum_timeout;
  cluster.network.retransmit_timeout = random.DrawOneOf({Duration(), cluster.timing.round_timeout / 10});
  return cluster;
}

WorkloadOptions DrawWorkload(Random& random, const Timing& timing) {
  return {.has_kernel_caches = random.DrawChance(0.3),
          .client_count = random.DrawOneOf<size_t>({1, 2, 2, 3, 3, 4, 5}),
          .tasks_per_client = random.DrawOneOf<size_t>({1, 1, 2}),
          .operation_count = random.DrawOneOf<size_t>({20, 60, 60, 150}),
          .name_count = random.DrawBetween(2, 5),
          .working_set_size = random.DrawBetween(1, 5),
          .max_write_bytes = random.DrawOneOf<size_t>({8, 100, 100, 5000}),
          .pause_probability = random.DrawOneOf({0.02, 0.1, 0.5}),
          .max_pause = random.DrawOneOf<Duration>({1ms, timing.round_timeout, timing.history_lifetime * 2})};
}

void FocusOnHotName(Scenario& scenario) {
  scenario.workload = {.focus = Focus::kHotName,
                       .client_count = 20,
                       .operation_count = 150,
                       .max_write_bytes = 8,
                       .pause_probability = 0.1,
                       .max_pause = 1ms};
}

void FocusOnOneFile(Random& random, Scenario& scenario) {
  scenario.cluster.set_count = 1;
  Timing& timing = scenario.cluster.timing;
  timing.lease_duration = 2ms;
  timing.lock_duration = 1ms;
  timing.promise_lifetime = random.DrawOneOf({3ms, 200ms});
  timing.ownership_lifetime = 1s;
  scenario.workload = {.focus = Focus::kOneFile,
                       .client_count = random.DrawBetween(2, 3),
                       .operation_count = 60,
                       .max_write_bytes = 8,
                       .pause_probability = 0.8,
                       .max_pause = 20ms};
  scenario.max_fault_interval = 40ms;
}

// The longest pauses outlast a lease, but not the time for which a client keeps an expired one for renewal.
void FocusOnDirectoryLeases(Random& random, Scenario& scenario) {
  scenario.workload = {.focus = Focus::kDirectoryLeases,
                       .has_kernel_caches = random.DrawChance(0.5),
                       .client_count = random.DrawBetween(2, 3),
                       .operation_count = 60,
                       .name_count = 2,
                       .working_set_size = 2,
                       .pause_probability = 0.5,
                       .max_pause = 3 * scenario.cluster.timing.lease_duration};
}

// Enough concurrent changes for some to overtake others.
void FocusOnDirectoryTimes(Random& random, Scenario& scenario) {
  scenario.workload = {.focus = Focus::kDirectoryTimes,
                       .client_count = random.DrawBetween(1, 3),
                       .tasks_per_client = random.DrawBetween(1, 2),
                       .operation_count = 200,
                       .pause_probability = 0.3,
                       .max_pause = random.DrawOneOf<Duration>({1ms, scenario.cluster.timing.round_timeout})};
}

// The largest pieces cross the chunks of a blob's checksums.
void FocusOnPieces(Random& random, Scenario& scenario) {
  WorkloadOptions& workload = scenario.workload;
  workload.focus = Focus::kPieces;
  workload.client_count = std::min<size_t>(workload.client_count, 3);
  workload.operation_count = random.DrawOneOf<size_t>({60, 100});
  workload.working_set_size = random.DrawBetween(1, 2);
  workload.max_write_bytes = random.DrawOneOf<size_t>({8, 100, 100, 5000});
}

void AddSpares(Random& random, Scenario& scenario) {
  SimulatedClusterOptions& cluster = scenario.cluster;
  scenario.spare_use = random.DrawOneOf({SpareUse::kReplaceSilentServers, SpareUse::kReplaceDeadDisks});
  cluster.set_count = std::min<size_t>(cluster.set_count, 2);
  cluster.spare_count = random.DrawBetween(1, 3);
  if (scenario.spare_use != SpareUse::kReplaceSilentServers) return;
  cluster.timing.replace_after = random.DrawOneOf({1, 3}) * cluster.timing.round_timeout;
  scenario.max_fault_duration = cluster.timing.history_lifetime * 2;
}

void AddMoves(Random& random, Scenario& scenario) {
  SimulatedClusterOptions& cluster = scenario.cluster;
  cluster.set_count = random.DrawOneOf<size_t>({1, 1, 2});
  cluster.added_set_count = random.DrawOneOf<size_t>({2, 2, 3}) - cluster.set_count;
  // As in production, a segment holds the layout of 32 KiB. A store's reserve counts in segments.
  cluster.store.segment_bytes = std::max<uint64_t>(cluster.store.segment_bytes, 64U << 10U);
  scenario.moves = {.round_count = random.DrawOneOf<size_t>({2, 3, 5, 8}),
                    .paces_workload = random.DrawChance(0.8),
                    .focuses_faults = random.DrawChance(0.8)};
  scenario.workload.favors_open_files = random.DrawChance(0.15);
  // Otherwise most runs end before a server polls the layout, or stores its slot map.
  if (random.DrawChance(0.5)) cluster.timing.reachability_interval = 4 * cluster.timing.round_timeout;
  scenario.max_import_bytes = random.DrawOneOf<size_t>({1, 200, SIZE_MAX});
}

}  // namespace

Scenario DrawScenario(Random& random, std::optional<FaultLevel> fault_level, bool moves_slots) {
  const auto drawn_level = static_cast<FaultLevel>(random.DrawWeightedIndex(std::array{1U, 2U, 5U}));
  Scenario scenario{.fault_level = fault_level.value_or(drawn_level)};
  scenario.cluster = DrawCluster(random, scenario.fault_level);
  const Timing& timing = scenario.cluster.timing;
  scenario.workload = DrawWorkload(random, timing);
  scenario.max_fault_interval = random.DrawDuration(3ms, 100ms);
  scenario.max_fault_duration =
      random.DrawOneOf<Duration>({5ms, timing.round_timeout, timing.history_lifetime * 2});
  scenario.max_scan_row_count = random.DrawOneOf<size_t>({2, 5, SIZE_MAX, SIZE_MAX, SIZE_MAX, SIZE_MAX});
  // In a sixth of the seeds, a replica is busy while it has any unsynced blob.
  if (scenario.max_scan_row_count == 5) scenario.max_unsynced_bytes = 0;
  scenario.max_control_bytes = random.DrawOneOf<size_t>({50, 300, SIZE_MAX, SIZE_MAX});
  scenario.max_window_bytes = random.DrawOneOf<size_t>({1, 2000, SIZE_MAX});
  // In a quarter of the seeds, the missed log holds one batch.
  if (scenario.max_control_bytes == 300) scenario.max_missed_log_bytes = 1;
  if (random.DrawChance(0.02)) {
    FocusOnHotName(scenario);
  } else if (scenario.fault_level == FaultLevel::kUnrestricted && random.DrawChance(0.2)) {
    FocusOnOneFile(random, scenario);
  } else if (random.DrawChance(0.08)) {
    FocusOnDirectoryLeases(random, scenario);
  } else if (random.DrawChance(0.06)) {
    FocusOnDirectoryTimes(random, scenario);
  } else if (scenario.fault_level == FaultLevel::kUnrestricted && random.DrawChance(0.2)) {
    AddSpares(random, scenario);
  }
  if (scenario.workload.focus == Focus::kGeneral && scenario.max_fault_interval.count() % 6 == 0)
    FocusOnPieces(random, scenario);
  // A sixth of the seeds, without a draw that would change the others.
  scenario.workload.has_virtual_machine = scenario.max_scan_row_count == 2;
  // A quarter of the seeds. With unrestricted faults, many outages exceed the timeout.
  if (scenario.max_control_bytes == 300) {
    scenario.cluster.timing.outage_timeout =
        scenario.fault_level == FaultLevel::kUnrestricted ? timing.history_lifetime : kMaxInjectionTime;
  }
  // Two thirds of the seeds stream every missing blob, and a third have disks that seek.
  const auto latency_remainder = scenario.cluster.disk.max_latency.count() % 3;
  if (latency_remainder != 0) scenario.min_stream_bytes = 0;
  if (latency_remainder == 1)
    scenario.cluster.disk.speed = {1'000'000'000, scenario.cluster.disk.max_latency / 8};
  // A third of the seeds repack even the smallest blobs.
  if (scenario.max_window_bytes == 2000) scenario.min_garbage_bytes = 0;
  if (moves_slots) AddMoves(random, scenario);
  return scenario;
}

std::string FormatScenario(const Scenario& scenario) {
  const Timing& timing = scenario.cluster.timing;
  const auto to_ms = [](Duration duration) { return duration / 1us / 1000.0; };
  return fmt::format(
      "fault_level {}, {} sets, {} spares, {} added sets, {} clients with {} tasks; in ms: lease {}, round "
      "{}, operation "
      "{}, history {}, "
      "lock {}, promise {}, client_settle {}, server_settle {}, digest {}, orphan {}, outage {}",
      static_cast<int>(scenario.fault_level), scenario.cluster.set_count, scenario.cluster.spare_count,
      scenario.cluster.added_set_count, scenario.workload.client_count, scenario.workload.tasks_per_client,
      to_ms(timing.lease_duration), to_ms(timing.round_timeout), to_ms(timing.operation_timeout),
      to_ms(timing.history_lifetime), to_ms(timing.lock_duration), to_ms(timing.promise_lifetime),
      to_ms(timing.client_settle_delay), to_ms(timing.server_settle_delay), to_ms(timing.digest_interval),
      to_ms(timing.orphan_lifetime), to_ms(timing.outage_timeout));
}

std::vector<uint32_t> DrawWeights(Random& random, size_t choice_count) {
  const double omission_probability = random.DrawOneOf({0.2, 0.5, 0.8});
  std::vector<uint32_t> weights(choice_count);
  for (uint32_t& weight : weights) {
    if (!random.DrawChance(omission_probability)) weight = random.DrawOneOf<uint32_t>({1, 3, 10});
  }
  weights[random.DrawBelow(choice_count)] += 1;
  return weights;
}

}  // namespace mendfs
