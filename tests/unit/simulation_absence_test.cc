// The long outages of the brief, at production timing, which random seeds scale down.
#include <gtest/gtest.h>

#include <string>

#include "simulation/final_check.h"
#include "simulation/history_checker.h"
#include "support/simulated_cluster.h"

namespace mendfs {
namespace {

using enum OperationType;

class SimulatedAbsenceTest : public testing::Test {
 protected:
  Task<FileId> Execute(Operation request) {
    const Operation* operation = co_await recorder_.Execute(client_.GetSession(), std::move(request));
    EXPECT_EQ(operation->error_code, 0) << FormatCall(*operation);
    co_return operation->attributes.value_or(Attributes{}).file_id;
  }

  Task<> PublishFrame(const std::string& name, std::string bytes) {
    const FileId file_id = co_await Execute({.type = kCreate, .location = {kRootId, "temporary"}});
    co_await Execute({.type = kWrite, .file_id = file_id, .bytes = std::move(bytes)});
    co_await Execute({.type = kRename, .location = {kRootId, "temporary"}, .destination = {kRootId, name}});
  }

  Task<> RunAndCheck(Task<> scenario) {
    co_await scenario;
    const Result<> result = co_await RunFinalCheck(client_.GetSession(), recorder_);
    EXPECT_TRUE(result) << result.error().message;
  }

  void ExpectCorrectRun(Task<> scenario) {
    ASSERT_TRUE(simulation_.Run(RunAndCheck(std::move(scenario)), 3h));
    const Result<> result = CheckHistory(recorder_.GetHistory(), kRootId);
    EXPECT_TRUE(result) << result.error().message;
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {}};
  SimulatedClient& client_ = cluster_.AddClient("client", Role::kAdmin);
  Recorder recorder_{simulation_};
};

TEST_F(SimulatedAbsenceTest, NoDeletedNameReturnsAfterTwoHours) {
  constexpr int kNameCount = 60;
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < kNameCount; ++index) co_await PublishFrame(std::to_string(index), "old");
    cluster_.servers[0].Crash(CrashType::kPowerLoss);
    for (int index = 0; index < kNameCount; index += 2) {
      co_await Execute({.type = kUnlink, .location = {kRootId, std::to_string(index)}});
      co_await PublishFrame(std::to_string(index + 1), "new");
    }
    co_await client_.host.Sleep(2h);
    cluster_.servers[0].Start();
    cluster_.servers[1].Crash(CrashType::kPowerLoss);
    co_await Execute({.type = kList, .location = {kRootId}});
    cluster_.servers[1].Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedAbsenceTest, HalfHealedFileIsExtendedAndNeverReadsAsZeros) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await Execute({.type = kCreate, .location = {kRootId, "file"}});
    cluster_.servers[0].Crash(CrashType::kProcess);
    for (int index = 0; index < 100; ++index)
      co_await Execute({.type = kAppend, .file_id = file_id, .bytes = "missed"});
    // The returning server can reach neither peer, so it stays without the missed bytes.
    cluster_.servers[0].Start();
    co_await client_.host.Sleep(Timing().lease_duration + 10ms);
    for (const size_t index : {1, 2})
      cluster_.fabric.Block(cluster_.servers[0].host, cluster_.servers[index].host);
    for (const size_t index : {1, 2}) {
      cluster_.servers[index].host.SetFrozen(true);
      co_await Execute({.type = kAppend, .file_id = file_id, .bytes = "extension"});
      co_await Execute({.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
      cluster_.servers[index].host.SetFrozen(false);
    }
    for (const size_t index : {1, 2})
      cluster_.fabric.Unblock(cluster_.servers[0].host, cluster_.servers[index].host);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs
