// A simulated cluster at production timing, for tests that script their faults.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <string>
#include <utility>

#include "simulation/final_check.h"
#include "simulation/history_checker.h"
#include "support/simulated_cluster.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {

class DirectedRun {
 public:
  explicit DirectedRun(const SimulatedClusterOptions& options = {}, uint64_t seed = 1)
      : simulation_(seed), cluster_(simulation_, options) {
    spdlog::set_level(spdlog::level::off);
  }
  DirectedRun(const DirectedRun&) = delete;
  DirectedRun& operator=(const DirectedRun&) = delete;
  ~DirectedRun() { spdlog::set_level(spdlog::level::info); }

  // Runs `scenario` once all servers vote, and then the final check and the linearizability check.
  void ExpectCorrectRun(Task<> scenario) {
    ASSERT_TRUE(simulation_.Run(RunAndCheck(std::move(scenario)), 3h));
    const Result<> result = CheckHistory(recorder_.GetHistory(), kRootId);
    EXPECT_TRUE(result) << result.error().message;
  }

 protected:
  Task<const RecordedOperation*> Record(SimulatedClient& client, RecordedOperation request) {
    return recorder_.Execute(client.GetSession(), std::move(request));
  }

  // Expects success. Returns the file id if the operation returns attributes.
  Task<FileId> Execute(SimulatedClient& client, RecordedOperation request) {
    const RecordedOperation* operation = co_await Record(client, std::move(request));
    EXPECT_EQ(operation->error_code, 0) << FormatCall(*operation);
    co_return operation->attributes.value_or(Attributes{}).file_id;
  }
  Task<FileId> Execute(RecordedOperation request) { return Execute(client_, std::move(request)); }

  // Both return once the file id is valid in every session.
  Task<FileId> MakeDirectory(Location location, uint32_t shard_count = 2) {
    co_await Execute({.type = OperationType::kMakeDirectory, .location = location, .length = shard_count});
    co_return co_await Execute({.type = OperationType::kLookUp, .location = location});
  }
  Task<FileId> MakeFile(Location location, std::string bytes) {
    return Execute(
        {.type = OperationType::kPublish, .location = std::move(location), .bytes = std::move(bytes)});
  }

  // Takes effect at each server's next start. It then needs only one peer after a power cut.
  void TrustDiskFlushes() {
    for (SimulatedServer& server : cluster_.servers) server.GetOptions().store.trusts_disk_flushes = true;
  }

  Waiter Sleep(Duration duration) { return client_.host.Sleep(duration); }
  SimulatedServer& GetServer(size_t server_index) { return cluster_.servers[server_index]; }

  Simulation simulation_;
  SimulatedCluster cluster_;
  SimulatedClient& client_ = cluster_.AddClient("client", Role::kAdmin);
  Recorder recorder_{simulation_};

 private:
  Task<> RunAndCheck(Task<> scenario) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await scenario;
    const Result<> result = co_await RunFinalCheck(client_.GetSession(), recorder_);
    EXPECT_TRUE(result) << result.error().message;
  }
};

}  // namespace mendfs
