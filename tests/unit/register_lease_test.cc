// The requests that the leases of shared directories cost, counted in simulated time, and their coherence.
#include <gtest/gtest.h>

#include <string>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "support/simulated_cluster.h"

namespace mendfs {
namespace {

constexpr std::string_view kPath = "/show/sequence/shot/frame";
constexpr size_t kResolverCount = 4;

class LeaseRenewalTest : public testing::Test {
 protected:
  void RunScenario(Task<Result<>> scenario) {
    const auto run = [&]() -> Task<> {
      Result<> result = co_await CreateDirectories();
      if (result) result = co_await scenario;
      EXPECT_TRUE(result) << FormatError(result.error());
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<Result<>> CreateDirectories() {
    for (const char* name : {"show", "sequence", "shot"}) {
      CO_ASSIGN_OR_RETURN(
          const Attributes directory,
          co_await Create(writer_, {}, {directory_ids_.back(), name}, {.mode = S_IFDIR | 0755}));
      directory_ids_.push_back(directory.file_id);
    }
    co_await writer_.scheduler.Sleep(5s);
    co_return {};
  }

  Task<Result<>> ResolveRepeatedly(TimePoint end_time) {
    while (reader_.scheduler.GetTime() < end_time) {
      const TimePoint start_time = reader_.scheduler.GetTime();
      CO_ASSIGN_OR_RETURN(const Location location, co_await ResolvePath(reader_, {}, kPath, false));
      EXPECT_EQ(location.directory_id, directory_ids_.back());
      max_latency_ = std::max(max_latency_, reader_.scheduler.GetTime() - start_time);
      co_await reader_.scheduler.Sleep(reader_.scheduler.DrawDuration(100ms));
    }
    co_return {};
  }

  Task<Result<>> ResolveConcurrently(Duration duration, size_t task_count = kResolverCount) {
    max_latency_ = {};
    TaskGroup tasks(reader_.scheduler);
    for (size_t index = 0; index < task_count; ++index)
      tasks.Spawn(ResolveRepeatedly(reader_.scheduler.GetTime() + duration));
    co_return co_await tasks.Join();
  }

  // The sum over all servers.
  Task<uint64_t> CountReads() {
    uint64_t read_count = 0;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto status = co_await CallReplica(writer_.cluster.GetSet(0), index, StatusRequest{});
      read_count += status.value().counters.read_count;
    }
    co_return read_count;
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {.network = {.delay = 1ms}}};
  SimulatedClient& reading_client_ = cluster_.AddClient("reader");
  Session& reader_ = reading_client_.GetSession();
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  std::vector<FileId> directory_ids_{kRootId};
  Duration max_latency_{};
};

TEST_F(LeaseRenewalTest, DirectoriesOfOneSetShareOneEarlyRenewal) {
  const auto scenario = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(1s, 1));
    const uint64_t initial_count = co_await CountReads();
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(20s, 16));
    const uint64_t read_count = co_await CountReads() - initial_count;
    EXPECT_LE(read_count, 20 * 2.5);
    EXPECT_EQ(max_latency_, Duration::zero());
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(LeaseRenewalTest, SlowSetGetsNoMoreRenewals) {
  const auto scenario = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(1s));
    const uint64_t initial_count = co_await CountReads();
    const TimePoint start_time = reader_.scheduler.GetTime();
    cluster_.fabric.conditions.delay = 600ms;
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(60s, 16));
    cluster_.fabric.conditions.delay = 1ms;
    const uint64_t read_count = co_await CountReads() - initial_count;
    EXPECT_LE(read_count, (reader_.scheduler.GetTime() - start_time) / 1s * 4);
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(LeaseRenewalTest, FrozenHolderDelaysAChangeByOneLeaseAndThenSeesIt) {
  const auto scenario = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(3s));
    reading_client_.host.SetFrozen(true);
    const TimePoint start_time = writer_.scheduler.GetTime();
    CO_RETURN_IF_ERROR(co_await RemoveDirectory(writer_, {}, {directory_ids_[2], "shot"}));
    EXPECT_LT(writer_.scheduler.GetTime() - start_time, 1100ms);
    reading_client_.host.SetFrozen(false);
    EXPECT_TRUE(HasErrorCode(co_await ResolvePath(reader_, {}, kPath, false), ENOENT));
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(LeaseRenewalTest, KeyThatChangedAfterItsLeaseIsNotRenewed) {
  const auto scenario = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await ResolveConcurrently(3s));
    co_await reader_.scheduler.Sleep(1100ms);
    CO_RETURN_IF_ERROR(co_await RemoveDirectory(writer_, {}, {directory_ids_[2], "shot"}));
    CO_ASSIGN_OR_RETURN(const Attributes directory,
                        co_await Create(writer_, {}, {directory_ids_[2], "shot"}, {.mode = S_IFDIR}));
    directory_ids_.back() = directory.file_id;
    co_await reader_.scheduler.Sleep(1s);
    co_return co_await ResolveConcurrently(1s);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs
