// The requests that shared directories cost, counted in simulated time, and their coherence.
#include <gtest/gtest.h>

#include <string>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "support/simulated_cluster.h"

namespace mendfs::client_shared_directory_test {
namespace {

constexpr std::string_view kPath = "/show/sequence/shot/frame";
constexpr size_t kResolverCount = 4;

Task<> PollAttributes(Session& session, FileId directory_id) {
  while (true) {
    co_await session.scheduler.Sleep(session.scheduler.DrawDuration(500ms));
    EXPECT_TRUE(co_await GetAttributes(session, directory_id));
  }
}

class SharedDirectoryTest : public testing::Test {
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

  // Every client polls the attributes of the directory.
  void StartPollingClients(size_t client_count, FileId directory_id) {
    for (size_t index = 0; index < client_count; ++index) {
      SimulatedClient& client = cluster_.AddClient(fmt::format("poller{}", index));
      client.tasks.Spawn(PollAttributes(client.GetSession(), directory_id));
    }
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

TEST_F(SharedDirectoryTest, DirectoriesOfOneSetShareOneEarlyRenewal) {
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

TEST_F(SharedDirectoryTest, SlowSetGetsNoMoreRenewals) {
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

TEST_F(SharedDirectoryTest, FrozenHolderDelaysAChangeByOneLeaseAndThenSeesIt) {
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

TEST_F(SharedDirectoryTest, KeyThatChangedAfterItsLeaseIsNotRenewed) {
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

TEST_F(SharedDirectoryTest, ClientsReadNoShard) {
  constexpr size_t kClientCount = 100;
  const auto scenario = [&]() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Attributes directory, co_await Create(writer_, {}, {kRootId, "wide"},
                                                                    {.mode = S_IFDIR, .shard_count = 64}));
    CO_RETURN_IF_ERROR(co_await GetAttributes(writer_, directory.file_id));
    StartPollingClients(kClientCount, directory.file_id);
    co_await writer_.scheduler.Sleep(3s);
    const uint64_t initial_count = co_await CountReads();
    co_await writer_.scheduler.Sleep(10s);
    const uint64_t read_count = co_await CountReads() - initial_count;
    EXPECT_LT(read_count, 10 * kClientCount * 2.5);
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(SharedDirectoryTest, SummaryShowsOwnChangesAtOnceAndOthersWithinItsLag) {
  const auto scenario = [&]() -> Task<Result<>> {
    const FileId directory_id = directory_ids_.back();
    StartPollingClients(100, directory_id);
    for (uint32_t count = 1; count <= 20; ++count) {
      CO_ASSIGN_OR_RETURN(
          const Attributes subdirectory,
          co_await Create(writer_, {}, {directory_id, std::to_string(count)}, {.mode = S_IFDIR}));
      const WallTime time = (co_await GetAttributes(writer_, directory_id)).value().modification_time;
      EXPECT_GE(time, subdirectory.change_time);
      co_await writer_.scheduler.Sleep(Timing().GetSummaryLag());
      EXPECT_EQ((co_await GetAttributes(reader_, directory_id)).value().modification_time, time);
      CO_ASSIGN_OR_RETURN(
          const Attributes file,
          co_await Create(writer_, {}, {directory_id, fmt::format("f{}", count)}, {.mode = S_IFREG}));
      EXPECT_GE((co_await GetAttributes(writer_, directory_id)).value().modification_time, file.change_time);
    }
    co_return {};
  };
  RunScenario(scenario());
}

TEST(DefaultShardCountTest, FollowsTheSetCount) {
  for (const auto& [set_count, shard_count] :
       {std::pair{1, 1}, {3, 16}, {4, 4}, {20, 16}, {40, 32}, {80, 64}, {512, 64}})
    EXPECT_EQ(ChooseDefaultShardCount(set_count), shard_count) << "set_count " << set_count;
}

}  // namespace
}  // namespace mendfs::client_shared_directory_test
