// The faults of a studio: reboots, some of which lose confirmed writes, failed disks and bit rot.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "simulation/run.h"
#include "support/simulated_cluster.h"

namespace mendfs {

struct FaultIntervals {
  // Each server reboots once in this interval, at the same time as the others of its failure domain.
  Duration reboot = std::chrono::days(1);
  // One disk of the cluster fails for good in each such interval.
  Duration disk_failure = std::chrono::weeks(1);
  // One stored bit of the cluster is inverted. A run has few blobs, so a higher rate would hit all copies of
  // one.
  Duration bit_rot = std::chrono::days(1);
  double clean_reboot_probability = 0.5;  // The other reboots are power cuts.
};

class FaultSchedule {
 public:
  // The reboots of one failure domain last up to this long.
  static constexpr Duration kMaxRebootDuration = 10min;

  FaultSchedule(Simulation& simulation, SimulatedCluster& cluster, size_t member_count,
                FaultIntervals intervals);

  // Returns once `duration` has passed and every reboot has ended.
  Task<> Run(Duration duration);

  // True in the minute around each start or end of a reboot or a disk failure.
  bool IsNearFault() const;
  const EventCounts& GetCounts() const { return counts_; }

 private:
  enum class DiskFailure : uint8_t { kErrors, kHang, kDeadMachine };

  Task<> RunReboots();
  Task<> RebootServer(size_t server_index);
  // A lost write and a failed disk together could destroy both copies of a change.
  bool IsNearDiskFailure() const;
  Task<> RunDiskFailures(Duration end_time);
  Task<> RunBitRot(Duration end_time);
  void FailDisk(size_t server_index, DiskFailure failure);
  // The members form three failure domains, and each spare has its own.
  size_t GetDomainIndex(size_t server_index) const;
  size_t CountDomains() const { return GetDomainIndex(failures_.size()); }
  Task<> SleepUntil(Duration true_time);
  void RecordFault(const std::string& name, size_t server_index);

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  size_t member_count_;
  FaultIntervals intervals_;
  SimulatedHost& host_;
  Random& random_;
  std::vector<std::optional<DiskFailure>> failures_;  // By server index.
  std::vector<Duration> reboot_times_;
  std::set<Duration> fault_times_;
  std::vector<Duration> disk_failure_times_;  // Up to the next one.
  // By server index: the disk after its latest clean shutdown.
  std::map<size_t, SimulatedDisk::Image> shutdown_images_;
  EventCounts counts_;
};

}  // namespace mendfs
