// fsck beside the replacement of a member.
#include <gtest/gtest.h>

#include "tools/admin/fsck.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_fsck_replacement_test {
namespace {

class FsckReplacementTest : public testing::Test, public SparesRun {
 protected:
  FsckReplacementTest() : SparesRun(1, 1) {}
};

TEST_F(FsckReplacementTest, ContinuesWithTheSuccessorOfADeadMember) {
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < 200; ++index) co_await Publish(client_, std::to_string(index));
    co_await Sleep(5s);
    HostLink& link = cluster_.fabric.GetLink(GetServer(1).host);
    link.send_bytes_per_second = 50'000;  // Prolongs the scan.
    const auto crash_member = [&]() -> Task<> {
      co_await Sleep(800ms);
      GetServer(1).Crash(CrashType::kProcess);
      link.send_bytes_per_second = 0;
    };
    TaskScope tasks;
    tasks.Spawn(crash_member());
    const Result<FsckReport> report = co_await RunFsck(client_.GetSession());
    EXPECT_TRUE(tasks.IsEmpty());
    EXPECT_EQ(report.map(&FsckReport::problem_count).value_or(1), 0)
        << (report ? "" : report.error().message);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 2h));
}

}  // namespace
}  // namespace mendfs::simulation_fsck_replacement_test
