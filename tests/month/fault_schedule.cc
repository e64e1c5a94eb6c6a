#include "month/fault_schedule.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/task_group.h"

namespace mendfs {
namespace {

constexpr Duration kMinRebootDuration = 2min;
constexpr Duration kFaultMargin = 30s;
// For each reboot. Far above any real rate.
constexpr double kLostWritesProbability = 0.2;
// Covers a reboot, the replacement of a silent server, and the rebuild.
constexpr Duration kDiskFailureMargin = 30min;

Duration DrawUniformDuration(Random& random, Duration low, Duration high) {
  return Duration(random.DrawBetween(low.count(), high.count()));
}

}  // namespace

FaultSchedule::FaultSchedule(Simulation& simulation, SimulatedCluster& cluster, size_t member_count,
                             FaultIntervals intervals)
    : simulation_(simulation),
      cluster_(cluster),
      member_count_(member_count),
      intervals_(intervals),
      host_(simulation.AddHost("faults")),
      random_(simulation.GetRandom()),
      failures_(cluster.servers.size()) {
  for (size_t index = 0; index < cluster.servers.size(); ++index)
    cluster.servers[index].GetOptions().failure_domain = std::to_string(GetDomainIndex(index));
}

Task<> FaultSchedule::Run(Duration duration) {
  const Duration start_time = simulation_.GetTrueTime();
  // Each failure domain has an equal share of the interval. Between two reboots lies at least the margin.
  const Duration window = intervals_.reboot / CountDomains();
  MENDFS_CHECK(window > kMaxRebootDuration + kFaultMargin);
  for (Duration time = start_time; time + window <= start_time + duration; time += window) {
    reboot_times_.push_back(
        DrawUniformDuration(random_, time + kFaultMargin, time + window - kMaxRebootDuration));
  }
  TaskGroup tasks(host_);
  tasks.Spawn(RunReboots());
  tasks.Spawn(RunDiskFailures(start_time + duration));
  tasks.Spawn(RunBitRot(start_time + duration));
  co_await SleepUntil(start_time + duration);
  co_await tasks.WaitForAll();
}

bool FaultSchedule::IsNearFault() const {
  const auto next_time = fault_times_.lower_bound(simulation_.GetTrueTime() - kFaultMargin);
  return next_time != fault_times_.end() && *next_time < simulation_.GetTrueTime() + kFaultMargin;
}

Task<> FaultSchedule::RunReboots() {
  fault_times_.insert(reboot_times_.begin(), reboot_times_.end());
  for (size_t reboot_index = 0; reboot_index < reboot_times_.size(); ++reboot_index) {
    co_await SleepUntil(reboot_times_[reboot_index]);
    TaskGroup reboots(host_);
    for (size_t index = 0; index < failures_.size(); ++index) {
      if (GetDomainIndex(index) == reboot_index % CountDomains()) reboots.Spawn(RebootServer(index));
    }
    co_await reboots.WaitForAll();
  }
}

Task<> FaultSchedule::RebootServer(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  if (failures_[server_index] == DiskFailure::kDeadMachine) co_return;
  const Duration end_time =
      simulation_.GetTrueTime() + DrawUniformDuration(random_, kMinRebootDuration, kMaxRebootDuration);
  fault_times_.insert(end_time);
  const bool is_clean = !failures_[server_index] && random_.DrawChance(intervals_.clean_reboot_probability);
  const bool loses_writes = server_index < member_count_ && !failures_[server_index] &&
                            !IsNearDiskFailure() && random_.DrawChance(kLostWritesProbability);
  RecordFault(is_clean ? "clean reboot" : "power cycle", server_index);
  std::optional<SimulatedDisk::Image> earlier_image;
  TaskScope shutdown;
  if (is_clean) {
    shutdown.Spawn(server.ShutDown());
    co_await host_.Sleep(10s);
    if (const auto image = shutdown_images_.find(server_index);
        loses_writes && image != shutdown_images_.end())
      earlier_image = std::move(image->second);
    shutdown_images_[server_index] = server.disk.TakeSnapshot();
  } else if (loses_writes) {
    earlier_image = server.disk.TakeSnapshot();
    co_await host_.Sleep(random_.DrawDuration(10ms, 2s));
  }
  server.Crash(CrashType::kPowerLoss);
  if (earlier_image) {
    RecordFault(is_clean ? "rollback to a shutdown" : "loss of confirmed writes", server_index);
    server.disk.RestoreSnapshot(*earlier_image, SimulatedDisk::RestoreMode::kBlockLevel);
  }
  co_await SleepUntil(end_time);
  if (failures_[server_index] != DiskFailure::kDeadMachine) server.Start();
}

bool FaultSchedule::IsNearDiskFailure() const {
  return std::ranges::any_of(disk_failure_times_, [this](Duration time) {
    return std::chrono::abs(time - simulation_.GetTrueTime()) < kDiskFailureMargin;
  });
}

Task<> FaultSchedule::RunDiskFailures(Duration end_time) {
  for (Duration time = simulation_.GetTrueTime(); time + intervals_.disk_failure <= end_time;
       time += intervals_.disk_failure) {
    Duration failure_time = DrawUniformDuration(random_, time, time + intervals_.disk_failure / 2);
    // Half of the failures coincide with a reboot, which few would by chance.
    const auto reboot_time = std::ranges::lower_bound(reboot_times_, failure_time + kMaxRebootDuration);
    if (reboot_time != reboot_times_.end() && random_.DrawChance(0.5)) {
      failure_time =
          *reboot_time + DrawUniformDuration(random_, {}, 2 * kMaxRebootDuration) - kMaxRebootDuration;
    }
    fault_times_.insert(failure_time);
    disk_failure_times_.push_back(failure_time);
    co_await SleepUntil(failure_time);
    size_t server_index = random_.DrawBelow(member_count_);
    while (failures_[server_index]) server_index = (server_index + 1) % failures_.size();
    FailDisk(server_index,
             random_.DrawOneOf({DiskFailure::kErrors, DiskFailure::kHang, DiskFailure::kDeadMachine}));
  }
}

void FaultSchedule::FailDisk(size_t server_index, DiskFailure failure) {
  SimulatedServer& server = cluster_.servers[server_index];
  failures_[server_index] = failure;
  switch (failure) {
    case DiskFailure::kErrors:
      RecordFault("disk that returns errors", server_index);
      server.disk.FailNextReads(SIZE_MAX);
      server.disk.FailNextSync();
      break;
    case DiskFailure::kHang:
      RecordFault("hung disk", server_index);
      server.disk.SetHangMode(SimulatedDisk::HangMode::kReadsAndWrites);
      break;
    case DiskFailure::kDeadMachine:
      RecordFault("dead machine", server_index);
      server.Crash(CrashType::kPowerLoss);
      break;
  }
}

Task<> FaultSchedule::RunBitRot(Duration end_time) {
  while (simulation_.GetTrueTime() + intervals_.bit_rot <= end_time) {
    co_await host_.Sleep(intervals_.bit_rot);
    if (cluster_.servers[random_.DrawBelow(failures_.size())].disk.CorruptBlob()) ++counts_["inverted bit"];
  }
}

size_t FaultSchedule::GetDomainIndex(size_t server_index) const {
  return server_index < member_count_ ? server_index % kReplicaCount
                                      : kReplicaCount + server_index - member_count_;
}

Task<> FaultSchedule::SleepUntil(Duration true_time) {
  while (simulation_.GetTrueTime() < true_time)
    co_await host_.Sleep(std::min<Duration>(true_time - simulation_.GetTrueTime(), 1min));
}

void FaultSchedule::RecordFault(const std::string& name, size_t server_index) {
  ++counts_[name];
  spdlog::warn("fault: {} of server {}", name, server_index);
}

}  // namespace mendfs
