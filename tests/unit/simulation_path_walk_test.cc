// The requests and the time that a walk through shared directories costs, in simulated time.
#include <gtest/gtest.h>

#include <string>

#include "base/test_hooks.h"
#include "client/operations.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_path_walk_test {
namespace {

constexpr size_t kDepth = 8;
constexpr Duration kNetworkDelay = 1ms;

// The parameter is the set count.
class SimulatedPathWalkTest : public testing::TestWithParam<size_t>, public DirectedRun, public TestHooks {
 protected:
  SimulatedPathWalkTest() : DirectedRun({.set_count = GetParam(), .network = {.delay = kNetworkDelay}}) {
    test_hooks = this;
  }
  ~SimulatedPathWalkTest() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view name) override { recall_count_ += name == "lease recalled" ? 1 : 0; }

  Task<> MakePath() {
    while (directory_ids_.size() <= kDepth)
      directory_ids_.push_back(co_await MakeDirectory({directory_ids_.back(), "level"}, 64));
    co_await Sleep(5s);
  }

  // As a kernel does, which needs the attributes of each directory.
  static Task<> Walk(Session& session) {
    FileId directory_id = kRootId;
    EXPECT_TRUE(co_await GetAttributes(session, directory_id));
    for (size_t level = 0; level < kDepth; ++level) {
      directory_id = (co_await LookUp(session, {}, {directory_id, "level"})).value_or(Attributes{}).file_id;
      EXPECT_TRUE(co_await GetAttributes(session, directory_id));
    }
  }

  static Task<> WalkRepeatedly(Session& session) {
    while (true) {
      co_await session.scheduler.Sleep(session.scheduler.DrawDuration(100ms));
      co_await Walk(session);
    }
  }

  // Only renames, for which the owner of both names sends no read.
  Task<> KeepDirectoriesBusy(Session& session) {
    for (const FileId directory_id : directory_ids_)
      EXPECT_TRUE(co_await Create(session, {}, {directory_id, "0"}, {.mode = S_IFREG}));
    for (int round = 0; !is_stopping_; ++round) {
      for (const FileId directory_id : directory_ids_) {
        EXPECT_TRUE(co_await Rename(session, {}, {directory_id, std::to_string(round % 2)},
                                    {directory_id, std::to_string(1 - round % 2)}, RenameMode::kReplace));
      }
      source_name_ = std::to_string(1 - round % 2);
    }
    for (const FileId directory_id : directory_ids_)
      EXPECT_TRUE(co_await Unlink(session, {}, {directory_id, source_name_}));
    is_stopping_ = false;
  }

  Task<> StopChanges() {
    for (is_stopping_ = true; is_stopping_;) co_await Sleep(10ms);
  }

  Task<uint64_t> CountReadsFor(Duration duration) {
    std::array<uint64_t, 2> counts{};
    for (uint64_t& count : counts) {
      if (&count == &counts.back()) co_await Sleep(duration);
      for (const ServerReport& report : co_await GetServerStatuses(client_.GetSession()))
        count += report.status.value().counters.read_count;
    }
    co_return counts.back() - counts.front();
  }

  void StartWalkers(TaskScope& tasks, size_t walker_count) {
    for (size_t index = 0; index < walker_count; ++index) {
      walkers_.push_back(&cluster_.AddClient(fmt::format("walker{}", index)));
      tasks.Spawn(WalkRepeatedly(walkers_.back()->GetSession()));
    }
  }

  std::vector<FileId> directory_ids_{kRootId};
  std::vector<SimulatedClient*> walkers_;
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  std::string source_name_;
  size_t recall_count_ = 0;
  bool is_stopping_ = false;
};

TEST_P(SimulatedPathWalkTest, BusyDirectoriesCostNoFurtherReadAndNoRecall) {
  constexpr size_t kWalkerCount = 30;
  const auto scenario = [&]() -> Task<> {
    co_await MakePath();
    TaskScope tasks;
    StartWalkers(tasks, kWalkerCount);
    co_await Sleep(2s);
    const uint64_t idle_count = co_await CountReadsFor(5s);
    // An entry is in the set of its inode, and each set gets a renewal on two replicas in 0.85 s.
    EXPECT_LE(idle_count, kWalkerCount * 6 * 2 * std::min(GetParam(), kDepth + 1));
    tasks.Spawn(KeepDirectoriesBusy(writer_));
    co_await Sleep(2s);
    recall_count_ = 0;
    EXPECT_LE(co_await CountReadsFor(5s), idle_count * 1.15);
    EXPECT_EQ(recall_count_, 0);
    co_await StopChanges();
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedPathWalkTest, ExpiredPathIsRenewedInOneRoundTrip) {
  const auto scenario = [&]() -> Task<> {
    co_await MakePath();
    TaskScope tasks;
    tasks.Spawn(KeepDirectoriesBusy(writer_));
    Session& session = cluster_.AddClient("walker").GetSession();
    co_await Walk(session);
    std::vector<Duration> latencies;
    for (int round = 0; round < 3; ++round) {
      for (const Duration pause : {1100ms, 1100ms, 1300ms, 2100ms, 5100ms, 5300ms, 10100ms}) {
        co_await Sleep(pause);
        const TimePoint start_time = session.scheduler.GetTime();
        co_await Walk(session);
        latencies.push_back(session.scheduler.GetTime() - start_time);
      }
    }
    // A walk that meets the write of a summary needs a second one, and about one in eight does. Two pauses
    // that always cost one exceed the limit.
    std::ranges::sort(latencies);
    EXPECT_LT(latencies[latencies.size() - 6] / 1us, 4 * kNetworkDelay / 1us);
    EXPECT_LT(latencies.back() / 1us, 8 * kNetworkDelay / 1us);
    co_await StopChanges();
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedPathWalkTest, ModeOfABusyDirectoryChangesWithinALease) {
  const auto scenario = [&]() -> Task<> {
    co_await MakePath();
    TaskScope tasks;
    StartWalkers(tasks, 10);
    tasks.Spawn(KeepDirectoriesBusy(writer_));
    Session& session = client_.GetSession();
    SimulatedClient& holder = cluster_.AddClient("holder");
    for (uint32_t round = 0; round < 10; ++round) {
      co_await Sleep(simulation_.GetRandom().DrawDuration(1ms, 700ms));
      const bool has_frozen_holder = round % 2 == 1;
      co_await Walk(holder.GetSession());
      holder.host.SetFrozen(has_frozen_holder);
      const TimePoint start_time = session.scheduler.GetTime();
      co_await Execute({.type = OperationType::kSetPermissions,
                        .file_id = directory_ids_.back(),
                        .permissions = 0700 + round});
      EXPECT_LT((session.scheduler.GetTime() - start_time) / 1ms, has_frozen_holder ? 1100 : 100);
      holder.host.SetFrozen(false);
      for (SimulatedClient* walker : walkers_)
        co_await Execute(*walker, {.type = OperationType::kGetAttributes, .file_id = directory_ids_.back()});
    }
    co_await StopChanges();
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(SetCounts, SimulatedPathWalkTest, testing::Values(1, 4, 16),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace mendfs::simulation_path_walk_test
