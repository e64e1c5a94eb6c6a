// The network round trips that one file costs. Extracting an archive across sites took GlusterFS 20 minutes
// instead of 30 s (gluster/glusterfs 3867 on GitHub).
#include <gtest/gtest.h>

#include <string>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_round_trips_test {
namespace {

using enum OperationType;

class SimulatedRoundTripsTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedRoundTripsTest() : DirectedRun({.set_count = 3}) {}

  // Returns the mean time for the calls that tar makes for one file. A message takes 0.75 `delay` on average.
  Task<Duration> MeasureExtraction(const std::string& directory_name, Duration delay) {
    constexpr int kFileCount = 50;
    cluster_.fabric.conditions.delay = delay;
    const FileId directory_id = co_await MakeDirectory({kRootId, directory_name});
    const Duration start_time = simulation_.GetTrueTime();
    for (int index = 0; index < kFileCount; ++index) {
      const Location location{directory_id, std::to_string(index)};
      EXPECT_EQ((co_await Record(client_, {.type = kLookUpEntry, .location = location}))->error_code, ENOENT);
      const FileId file_id = co_await Execute({.type = kCreate, .location = location});
      co_await Execute({.type = kWrite, .file_id = file_id, .bytes = "content"});
      co_await Execute({.type = kSetPermissions, .file_id = file_id, .permissions = 0644});
    }
    co_return (simulation_.GetTrueTime() - start_time) / kFileCount;
  }
};

TEST_F(SimulatedRoundTripsTest, ExtractingAFileTakesAtMostFive) {
  const auto scenario = [&]() -> Task<> {
    const Duration short_time = co_await MeasureExtraction("short", 20ms);
    const Duration long_time = co_await MeasureExtraction("long", 40ms);
    cluster_.fabric.conditions = {};
    const double round_trip_count = std::chrono::duration<double>(long_time - short_time) / (2 * 0.75 * 20ms);
    // The create takes two. Each round waits for the slower of two replicas, which adds about a tenth.
    EXPECT_GT(round_trip_count, 3);
    EXPECT_LT(round_trip_count, 6);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_round_trips_test
