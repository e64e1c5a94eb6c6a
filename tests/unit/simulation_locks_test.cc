// File locks in the simulator. `simulator --locks` runs more seeds.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/lock_workload.h"

namespace mendfs {
namespace {

constexpr uint64_t kSeedCount = 100;

class LockSimulationTest : public testing::Test {
 public:
  LockSimulationTest() { spdlog::set_level(spdlog::level::off); }
  ~LockSimulationTest() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(LockSimulationTest, CriticalSectionsNeverInterleave) {
  uint64_t completed_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    RunReport report = RunLockSeed(seed);
    ASSERT_TRUE(report.verdict) << "seed " << seed << ": " << FormatError(report.verdict.error());
    completed_count += report.event_counts["lock section completed"];
  }
  EXPECT_GT(completed_count, 10 * kSeedCount);
}

TEST_F(LockSimulationTest, DetectsMissingFencing) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    if (HasErrorCode(RunLockSeed(seed, {}, LockFencing::kDisabled).verdict, EILSEQ)) return;
  }
  FAIL() << "no seed up to " << kSeedCount << " detected unfenced I/O";
}

}  // namespace
}  // namespace mendfs
