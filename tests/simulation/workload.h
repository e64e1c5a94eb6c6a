// An irregular mix of operations that several clients aim at the same few names and files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/result.h"
#include "simulation/directory_times_checker.h"
#include "simulation/recorder.h"
#include "simulation/scenario.h"
#include "simulation/silence_log.h"
#include "support/simulated_cluster.h"

namespace mendfs {

class Workload {
 public:
  struct Client {
    SimulatedClient& process;
    // Whether the client has been frozen, which may make its own operations time out.
    bool was_frozen = false;
    std::weak_ptr<KernelCache> kernel;  // The client's tasks own it.
  };

  // `mutation_started` is notified at the call of each mutation, so that faults can aim at it.
  Workload(Simulation& simulation, SimulatedCluster& cluster, const Scenario& scenario, Recorder& recorder,
           Signal& mutation_started);
  ~Workload();

  // Starts the client's tasks, initially and after each restart of its process.
  void StartClient(Client& client);
  std::deque<Client>& GetClients() { return clients_; }
  SilenceLog& GetSilences() { return silences_; }
  bool IsFinished() const;
  // The first error that the scenario's fault level does not excuse.
  const Result<>& GetAvailability() const { return availability_; }
  const std::vector<TimesObservation>& GetObservations() const { return observations_; }

  // Optional. Each task calls it between two actions, and may resume on another host.
  std::function<Task<>()> wait_for_turn;

 private:
  using Action = Task<> (Workload::*)(Client&);

  // The most recently added values.
  template <typename T>
  using WorkingSet = std::deque<T>;

  static constexpr size_t kMaxShortPieceCount = 10;

  struct Directory {
    FileId file_id = 0;
    Location location;
  };

  struct NewFile {
    const Client* creator = nullptr;
    Location location;
  };

  void DrawActions();
  Task<> RunTask(Client& client, std::shared_ptr<KernelCache> kernel);
  bool HasOperationsLeft() const { return recorder_.GetHistory().size() < operation_limit_; }
  Task<const RecordedOperation*> Execute(Client& client, RecordedOperation request);
  void UpdateWorkingSets(const RecordedOperation& operation);

  template <OperationType kType>
  Task<> RunSingleOperation(Client& client);
  Task<> RunFramePublication(Client& client);
  Task<> RunSwap(Client& client);
  Task<> RunDirectoryMove(Client& client);
  Task<> RunOpenHandle(Client& client);
  Task<> RunListingWithLookups(Client& client);
  Task<> RunPolling(Client& client);
  Task<> RunSequentialRead(Client& client);
  Task<> RunScatteredWrites(Client& client);
  Task<> RunBusyPath(Client& client);
  Task<> RunLookupsAroundPause(Client& client);
  Task<> RunHotNamePublication(Client& client);
  Task<> RunHotNameLookup(Client& client);
  Task<> RunOverwrite(Client& client);
  Task<> RunPieceWrites(Client& client);
  Task<> WritePieces(Client& client, FileId file_id, uint64_t offset, size_t piece_count);
  Task<> RunNameChanges(Client& client);
  Task<> RunTimesObservation(Client& client);
  Task<> RunOvertakenRemoval(Client& client);
  Task<bool> FindWatchedDirectory(Client& client);

  RecordedOperation DrawOperation(OperationType type);
  void DrawFileArguments(RecordedOperation& operation);
  Duration DrawPause();
  FileId DrawDirectoryId();
  Location DrawLocation();
  Location DrawOccupiedLocation();
  std::string DrawBytes(size_t max_length);

  Random& random_;
  const WorkloadOptions options_;
  const FaultLevel fault_level_;
  const Timing timing_;
  SilenceLog silences_;
  Recorder& recorder_;
  Signal& mutation_started_;
  std::deque<Client> clients_;
  std::vector<Action> actions_;
  std::vector<uint32_t> action_weights_;
  size_t operation_limit_;
  bool allows_scattered_writes_;
  bool allows_long_piece_sequence_ = false;
  size_t remaining_busy_path_count_ = 2;
  size_t remaining_long_handle_count_ = 2;
  size_t source_name_count_ = 0;
  size_t unread_change_count_ = 0;
  uint8_t last_fill_byte_ = 0;
  WorkingSet<FileId> files_;
  WorkingSet<FileId> symlinks_;
  WorkingSet<Directory> directories_;
  WorkingSet<Location> occupied_locations_;
  // Files whose ids only the creating session may use yet: any other must look the name up first.
  std::map<FileId, NewFile> new_files_;
  FileId watched_directory_id_ = 0;
  SimulatedClient* lease_holder_ = nullptr;  // No fault reaches it. Null while it is in use.
  std::vector<RecordedOperation> removals_;  // Each would remove one name of that directory.
  std::vector<TimesObservation> observations_;
  Result<> availability_;
};

}  // namespace mendfs
