// A seed must replay its run exactly, on any thread and after any other run.
#include <gtest/gtest.h>

#include <future>
#include <set>

#include "simulation/run.h"

namespace mendfs::simulation_replay_test {
namespace {

TEST(SimulationReplayTest, TraceHashDependsOnTheSeedAlone) {
  constexpr uint64_t kSeedCount = 30;
  std::set<uint64_t> hashes;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RunReport report = RunSeed(seed);
    const RunReport replay = std::async(std::launch::async, [seed] { return RunSeed(seed); }).get();
    EXPECT_EQ(replay.trace_hash, report.trace_hash) << "seed " << seed;
    EXPECT_EQ(replay.event_counts, report.event_counts) << "seed " << seed;
    hashes.insert(report.trace_hash);
  }
  EXPECT_EQ(hashes.size(), kSeedCount);
}

}  // namespace
}  // namespace mendfs::simulation_replay_test
