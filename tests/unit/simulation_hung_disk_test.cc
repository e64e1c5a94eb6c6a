// A server whose disk completes no write still answers. It must cost clients no more than a frozen server.
#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_hung_disk_test {
namespace {

using HangMode = SimulatedDisk::HangMode;

class HungDiskRun : public DirectedRun {
 protected:
  HungDiskRun() : DirectedRun({.store = {.segment_bytes = 1U << 20U}}) {}

  void RunWhenIdle(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await Sleep(3s);
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  // Publishers race for one name, beside a lone publisher and a client that lists their directory.
  Task<> RunLoad(size_t racer_count, Duration duration) {
    end_time_ = simulation_.GetTrueTime() + duration;
    std::vector<SimulatedClient*> clients;
    for (size_t index = 0; index < racer_count + 2; ++index) {
      SimulatedClient& client = *clients.emplace_back(&cluster_.AddClient(fmt::format("c{}", index)));
      Session& session = client.GetSession();
      client.tasks.Spawn(index == 0 ? ListRepeatedly(session)
                                    : PublishRepeatedly(session, index == 1 ? "private" : "shared"));
    }
    for (SimulatedClient* client : clients) {
      while (!client->tasks.IsEmpty()) co_await Sleep(10ms);
    }
  }

  template <typename T>
  Task<Result<T>> MeasureCall(Task<Result<T>> call) {
    const Duration start_time = simulation_.GetTrueTime();
    Result<T> result = co_await call;
    max_latency_ = std::max(max_latency_, simulation_.GetTrueTime() - start_time);
    slow_call_count_ += simulation_.GetTrueTime() - start_time >= 40ms ? 1 : 0;
    if (!result) ADD_FAILURE() << FormatError(result.error());
    co_return result;
  }

  Duration max_latency_{};
  size_t slow_call_count_ = 0;
  size_t publish_count_ = 0;

 private:
  Task<> PublishRepeatedly(Session& session, std::string name) {
    const Location source{kRootId, fmt::format("{}.tmp{}", name, session.proposer.GetId())};
    for (; simulation_.GetTrueTime() < end_time_; ++publish_count_) {
      const auto file = co_await MeasureCall(Create(session, {}, source, {.mode = S_IFREG}));
      if (!file) co_return;
      std::ignore = co_await MeasureCall(Write(session, {}, file->file_id, 0, Buffer::Copy("frame")));
      std::ignore = co_await MeasureCall(Rename(session, {}, source, {kRootId, name}, RenameMode::kReplace));
      co_await session.scheduler.Sleep(2ms);
    }
  }

  Task<> ListRepeatedly(Session& session) {
    while (simulation_.GetTrueTime() < end_time_) {
      DirectoryCursor cursor;
      std::ignore = co_await MeasureCall(ReadDirectory(session, kRootId, cursor));
      co_await session.scheduler.Sleep(10ms);
    }
  }

  Duration end_time_{};
};

enum class Fault : uint8_t { kFrozenServer, kHungWrites, kHungReads, kHungReadsAndWrites, kRepeatedStalls };

class HungDiskLatencyTest : public testing::TestWithParam<std::tuple<Fault, size_t>>, public HungDiskRun {
 protected:
  Task<> InjectFault() {
    const auto [fault, server_index] = GetParam();
    SimulatedServer& server = GetServer(server_index);
    co_await Sleep(500ms);
    if (fault == Fault::kFrozenServer) server.host.SetFrozen(true);
    if (fault == Fault::kHungWrites) server.disk.SetHangMode(HangMode::kWrites);
    if (fault == Fault::kHungReads) server.disk.SetHangMode(HangMode::kReads);
    if (fault == Fault::kHungReadsAndWrites) server.disk.SetHangMode(HangMode::kReadsAndWrites);
    while (fault == Fault::kRepeatedStalls) {
      server.disk.SetHangMode(HangMode::kWrites);
      co_await Sleep(1500ms);
      server.disk.SetHangMode(HangMode::kNone);
      co_await Sleep(client_.host.DrawDuration(20ms));
    }
  }
};

TEST_P(HungDiskLatencyTest, NoCallWaitsForTheServer) {
  const auto scenario = [&]() -> Task<> {
    TaskScope fault;
    fault.Spawn(InjectFault());
    co_await RunLoad(4, 6s);
  };
  RunWhenIdle(scenario());
  RecordProperty("max_latency_ms", static_cast<int>(max_latency_ / 1ms));
  RecordProperty("publish_count", static_cast<int>(publish_count_));
  EXPECT_LT(max_latency_ / 1ms, 40);
  EXPECT_GT(publish_count_, 4000);
}

TEST_P(HungDiskLatencyTest, ReadsOfColdFilesDoNotWaitForTheServer) {
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> file_ids(500);
    for (size_t index = 0; index < file_ids.size(); ++index)
      file_ids[index] = co_await MakeFile({kRootId, std::to_string(index)}, "frame");
    TaskScope fault;
    fault.Spawn(InjectFault());
    Session& session = cluster_.AddClient("reader").GetSession();
    for (const FileId file_id : file_ids) {
      std::ignore = co_await MeasureCall(Read(session, file_id, 0, 5));
      co_await Sleep(10ms);
    }
  };
  RunWhenIdle(scenario());
  RecordProperty("max_latency_ms", static_cast<int>(max_latency_ / 1ms));
  // A read of file bytes asks another replica after 50 ms.
  EXPECT_LT(max_latency_ / 1ms, 80);
  EXPECT_LE(slow_call_count_, 4);
}

INSTANTIATE_TEST_SUITE_P(Faults, HungDiskLatencyTest,
                         testing::Combine(testing::Values(Fault::kFrozenServer, Fault::kHungWrites,
                                                          Fault::kHungReads, Fault::kHungReadsAndWrites,
                                                          Fault::kRepeatedStalls),
                                          testing::Values(0, 1, 2)));

class HungDiskTest : public testing::Test, public HungDiskRun {
 protected:
  Task<ReplicaState> FetchState(size_t replica_index, auto request) {
    co_return (co_await CallReplica(client_.GetSession().cluster.GetSet(0), replica_index, request))
        .value()
        .state;
  }
};

TEST_F(HungDiskTest, SetWithThreeSlowDisksKeepsWorking) {
  const auto vary_sync_delays = [&]() -> Task<> {
    while (true) {
      for (SimulatedServer& server : cluster_.servers)
        server.disk.SetSyncDelay(50ms + client_.host.DrawDuration(150ms));
      co_await Sleep(100ms);
    }
  };
  const auto scenario = [&]() -> Task<> {
    TaskScope fault;
    fault.Spawn(vary_sync_delays());
    co_await RunLoad(4, 60s);
  };
  RunWhenIdle(scenario());
  RecordProperty("max_latency_ms", static_cast<int>(max_latency_ / 1ms));
  RecordProperty("publish_count", static_cast<int>(publish_count_));
  EXPECT_GT(publish_count_, 200);
}

TEST_F(HungDiskTest, SlowDiskServesWhileAPeerIsDown) {
  const auto scenario = [&]() -> Task<> {
    GetServer(0).disk.SetSyncDelay(100ms);
    GetServer(1).Crash(CrashType::kProcess);
    co_await RunLoad(4, 20s);
  };
  RunWhenIdle(scenario());
  // A publish has three rounds, each of which waits for up to two syncs.
  EXPECT_GT(publish_count_, 2 * 20s / (6 * 100ms));
}

TEST_F(HungDiskTest, CallsFailWithinEightSecondsBesideADeadPeer) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "x");
    GetServer(0).disk.SetHangMode(HangMode::kWrites);
    GetServer(1).Crash(CrashType::kProcess);
    for (const Duration limit : {Duration(8s), Duration(600ms), Duration(600ms)}) {
      const Duration start_time = simulation_.GetTrueTime();
      EXPECT_FALSE(co_await Write(client_.GetSession(), {}, file_id, 0, Buffer::Copy("y")));
      EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, limit / 1ms);
      co_await Sleep(1s);
    }
    GetServer(0).disk.SetHangMode(HangMode::kNone);
    EXPECT_TRUE(co_await Write(client_.GetSession(), {}, file_id, 0, Buffer::Copy("z")));
  };
  RunWhenIdle(scenario());
}

TEST_F(HungDiskTest, IdleServerNoticesItsDisk) {
  const auto scenario = [&]() -> Task<> {
    GetServer(2).disk.SetHangMode(HangMode::kWrites);
    co_await Sleep(4100ms);
    EXPECT_EQ(co_await FetchState(2, StatusRequest{}), ReplicaState::kStalled);
    GetServer(2).disk.SetHangMode(HangMode::kNone);
    co_await Sleep(10ms);
    EXPECT_EQ(co_await FetchState(2, StatusRequest{}), ReplicaState::kVoting);
  };
  RunWhenIdle(scenario());
}

TEST_F(HungDiskTest, ProbeFindsADiskThatHasJustHung) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_EQ(co_await FetchState(2, ProbeDiskRequest{}), ReplicaState::kVoting);
    GetServer(2).disk.SetHangMode(HangMode::kWrites);
    EXPECT_EQ(co_await FetchState(2, ProbeDiskRequest{}), ReplicaState::kStalled);
  };
  RunWhenIdle(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_hung_disk_test
