// The clients of a latency run, and the latency of each of their calls.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "client/operations.h"
#include "support/simulated_cluster.h"

namespace mendfs {

struct LoadShape {
  size_t client_count = 20;
  int publish_rate = 100;  // A second, in an open loop. Each frame is unlinked again.
  size_t frame_bytes = 100;
  size_t racer_count = 0;     // They publish onto one name, which the probe looks up and lists.
  Duration probe_interval{};  // Between the calls of a client that creates empty files.
  // Of a file that exists before the first fault, and that one client then overwrites, reads and extends.
  uint64_t large_file_bytes = 0;
};

struct CallStatistics {
  size_t call_count = 0;
  size_t slow_count = 0;
  size_t error_count = 0;
  Duration max_latency{};
};

class MeasuredLoad {
 public:
  // A call above `latency_limit` counts as slow, and logs its rounds.
  MeasuredLoad(Simulation& simulation, SimulatedCluster& cluster, LoadShape shape, Duration latency_limit)
      : simulation_(simulation), cluster_(cluster), shape_(shape), latency_limit_(latency_limit) {}

  // Opens the clients' connections and creates the files that the load needs.
  Task<Result<>> Prepare();
  void Start();
  // Names the calls that start from now on in the log.
  void SetPhase(std::string phase) { phase_ = std::move(phase); }
  // Includes the calls that still run.
  CallStatistics GetStatistics() const;

 private:
  Duration GetTime() const { return simulation_.GetTrueTime(); }
  SimulatedClient& AddClient(SimulatedHost& host);
  void RecordLatency(CallStatistics& statistics, Duration start_time) const;
  template <typename T>
  Task<Result<T>> MeasureCall(Session& session, std::string_view operation, Task<Result<T>> call);
  Task<Result<>> PublishFrame(Session& session, bool is_raced);
  Task<> RunPublisher(SimulatedClient& client, Duration start_time, Duration interval);
  Task<> RunRacer(SimulatedClient& client);
  Task<> RunProbe(SimulatedClient& client);
  Task<Result<>> CreateLargeFile(Session& session);
  Task<> RunLargeFileWriter(SimulatedClient& client);

  Simulation& simulation_;
  SimulatedCluster& cluster_;
  const LoadShape shape_;
  const Duration latency_limit_;
  const Buffer frame_content_ = Buffer::Adopt(std::string(shape_.frame_bytes, 'x'));
  std::vector<SimulatedClient*> clients_;  // The publishers, and then the racers.
  std::string phase_ = "healthy";
  FileId raced_directory_id_ = 0;
  FileId large_file_id_ = 0;
  size_t frame_count_ = 0;
  CallStatistics statistics_;
  std::multiset<Duration> running_start_times_;
  TaskScope tasks_;
};

}  // namespace mendfs
