// The timing model of the simulated disk.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "support/simulated_device.h"
#include "support/simulation.h"

namespace mendfs::simulation_device_test {
namespace {

constexpr DeviceSpeed kSpeed{.bytes_per_second = 1'000'000, .seek_time = 10ms};

// Runs the jobs concurrently.
Duration MeasureJobs(const std::vector<std::vector<DeviceAccess>>& jobs) {
  Simulation simulation(1);
  SimulatedHost& host = simulation.AddHost("host");
  SimulatedDevice device;
  Duration duration{};
  const auto run_jobs = [&]() -> Task<> {
    const TimePoint start_time = host.GetTime();
    TaskGroup group(host);
    for (const std::vector<DeviceAccess>& job : jobs) group.Spawn(device.Serve(host, kSpeed, job));
    co_await group.WaitForAll();
    duration = host.GetTime() - start_time;
  };
  EXPECT_TRUE(simulation.Run(run_jobs(), 1min));
  return std::chrono::round<std::chrono::milliseconds>(duration);
}

std::vector<DeviceAccess> MakeSequentialReads(uint64_t file_number) {
  return {{DeviceAccess::Type::kRead, file_number, 0, 1000},
          {DeviceAccess::Type::kRead, file_number, 1000, 1000}};
}

TEST(SimulatedDeviceTest, SequentialReadsSeekOnce) { EXPECT_EQ(MeasureJobs({MakeSequentialReads(1)}), 12ms); }

TEST(SimulatedDeviceTest, ConcurrentJobsShareTheQueueAndSeekForEachAccess) {
  EXPECT_EQ(MeasureJobs({MakeSequentialReads(1), MakeSequentialReads(2)}), 44ms);
}

}  // namespace
}  // namespace mendfs::simulation_device_test
