// Long outages at production timing, which random seeds scale down.
#include <gtest/gtest.h>

#include <string>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_absence_test {
namespace {

using enum OperationType;

class SimulatedAbsenceTest : public testing::Test, public DirectedRun {
 protected:
  Task<> PublishFrame(const std::string& name, std::string bytes) {
    const FileId file_id = co_await Execute({.type = kCreate, .location = {kRootId, "temporary"}});
    co_await Execute({.type = kWrite, .file_id = file_id, .bytes = std::move(bytes)});
    co_await Execute({.type = kRename, .location = {kRootId, "temporary"}, .destination = {kRootId, name}});
  }
};

TEST_F(SimulatedAbsenceTest, NoDeletedNameReturnsAfterTwoHours) {
  cluster_.servers[0].GetOptions().store.trusts_disk_flushes = true;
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
}  // namespace mendfs::simulation_absence_test
