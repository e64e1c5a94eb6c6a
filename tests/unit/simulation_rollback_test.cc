// A disk that returns to a snapshot at block level.
#include <gtest/gtest.h>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_rollback_test {
namespace {

class RollbackTest : public ::testing::Test, public DirectedRun {};

TEST_F(RollbackTest, IsDetectedAfterAnIdleRestartAlthoughNoDigestFollowedTheLostWrite) {
  const auto run_scenario = [&]() -> Task<> {
    SimulatedServer& server = GetServer(0);
    const FileId file_id = co_await MakeFile({kRootId, "frame"}, "old");
    co_await Sleep(1min);
    const SimulatedDisk::Image snapshot = server.disk.TakeSnapshot();
    server.Crash(CrashType::kProcess);
    server.Start();
    co_await Sleep(10s);
    GetServer(2).Crash(CrashType::kProcess);
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id, .bytes = "new"});
    server.Crash(CrashType::kProcess);
    server.disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    server.Start();
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_GT(client_.GetSession().cluster.GetSet(0).GetEpoch(), 0U) << "server 0 has not been rebuilt";
  };
  ExpectCorrectRun(run_scenario());
}

}  // namespace
}  // namespace mendfs::simulation_rollback_test
