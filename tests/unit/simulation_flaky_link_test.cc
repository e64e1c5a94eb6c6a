// Links that lose packets for a while, or only some packets, or those of old connections.
#include "client/health/reachability_reporter.h"
#include "unit/simulation_link_fixture.h"

namespace mendfs::simulation_flaky_link_test {
namespace {

class SimulatedFlakyLinkTest : public SimulatedLinkTest {};

TEST_F(SimulatedFlakyLinkTest, ShortWorkingIntervalsKeepLocksAndOpenFiles) {
  const auto scenario = [&]() -> Task<> {
    std::vector<SimulatedClient*> clients;
    for (int index = 0; index < 8; ++index) {
      clients.push_back(&cluster_.AddClient(fmt::format("holder{}", index)));
      co_await HoldFiles(*clients.back());
      co_await Sleep(310ms);
    }
    const auto set_outage = [&](bool is_active) {
      for (const SimulatedClient* client : clients) {
        for (const SimulatedServer& server : cluster_.servers)
          SetCutOff(client->host, server.host, is_active);
      }
    };
    for (int count = 0; count < 8; ++count) {
      set_outage(true);
      co_await Sleep(2s);
      set_outage(false);
      co_await Sleep(500ms);
    }
    co_await Sleep(6s);
    co_await ExpectFilesStillHeld();
  };
  RunScenario(scenario());
}

class SimulatedWriteSizeTest : public SimulatedLinkTest, public testing::WithParamInterface<size_t> {};

TEST_P(SimulatedWriteSizeTest, DropThatMovesBetweenServersDelaysWritesBriefly) {
  const auto scenario = [&]() -> Task<> {
    GetLink(mount_.host).send_bytes_per_second = 1000 * kMegabitBytes;
    TaskScope writes;
    for (int index = 0; index < 2; ++index)
      writes.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), GetParam()));
    for (size_t step = 0; step < 4; ++step) {
      const auto set_outage = [&](bool is_active) {
        const SimulatedHost& host = GetServer(step % kReplicaCount).host;
        SetCutOff(host, mount_.host, is_active);
        for (size_t offset = 1; offset < kReplicaCount; ++offset)
          SetCutOff(host, GetServer((step + offset) % kReplicaCount).host, is_active);
      };
      set_outage(true);
      co_await Sleep(1900ms);
      set_outage(false);
    }
    EXPECT_LT(GetLongestWrite(), 500ms);
  };
  RunScenario(scenario());
}

TEST_P(SimulatedWriteSizeTest, DroppedLargePacketsFailNoCallAndBlockNoSmallOne) {
  const auto scenario = [&]() -> Task<> {
    const FileId readable_id = co_await CreateFile(client_, 1);
    std::vector<FileId> file_ids(8);
    for (FileId& file_id : file_ids) file_id = co_await CreateFile(mount_);
    const FileId small_id = co_await CreateFile(mount_);
    constexpr size_t kExtentCount = 12;
    for (size_t index = 0; index < kExtentCount; ++index)
      EXPECT_TRUE(co_await Write(mount_.GetSession(), {}, small_id, index * 700, MakeContent(700)));
    co_await HoldFiles(mount_);
    GetLink(mount_.host).max_message_bytes = 1500;
    const auto measure_small_calls = [&]() -> Task<> {
      for (;; co_await mount_.host.Sleep(50ms)) {
        const Duration start_time = GetTime();
        EXPECT_EQ(co_await TryRead(mount_, small_id, 0, kExtentCount * 700), 0);
        DirectoryCursor cursor;
        EXPECT_TRUE(co_await ReadDirectory(mount_.GetSession(), kRootId, cursor));
        EXPECT_LT(GetTime() - start_time, 1s);
      }
    };
    TaskScope small_calls;
    small_calls.Spawn(measure_small_calls());
    small_calls.Spawn(ReportReachability(mount_.GetSession().cluster, "mount"));
    const auto expect_result = [&](Task<int> call) -> Task<> {
      const Duration start_time = GetTime();
      EXPECT_EQ(co_await call, 0);
      EXPECT_LT(GetTime() - start_time, 2500ms);
    };
    TaskGroup calls(mount_.host);
    for (const FileId file_id : file_ids)
      calls.Spawn(expect_result(TryWrite(mount_, file_id, MakeContent(GetParam()))));
    co_await calls.WaitForAll();
    co_await expect_result(TryRead(mount_, readable_id, 4096, std::min(GetParam(), kMebibyte / 2)));
    co_await ExpectFilesStillHeld();
    GetLink(mount_.host) = {};
    EXPECT_EQ(co_await TryWrite(mount_, file_ids[0], MakeContent(GetParam())), 0);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, FirstReadAfterLargePacketsAreDroppedSucceeds) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(client_, 1);
    GetLink(mount_.host).max_message_bytes = 1500;
    const Duration start_time = GetTime();
    EXPECT_EQ(co_await TryRead(mount_, file_id, 0, kMebibyte), 0);
    EXPECT_LT(GetTime() - start_time, 2s);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, LargeCallsFailInTimeIfSmallPacketsAreDroppedToo) {
  const auto scenario = [&]() -> Task<> {
    const FileId readable_id = co_await CreateFile(client_, 1);
    const FileId file_id = co_await CreateFile(mount_);
    GetLink(mount_.host).max_message_bytes = 1000;
    Duration start_time = GetTime();
    EXPECT_EQ(co_await TryRead(mount_, readable_id, 0, kMebibyte), EIO);
    EXPECT_LT(GetTime() - start_time, 8s);
    co_await Sleep(2 * Timing().bulk_idle_timeout);
    start_time = GetTime();
    EXPECT_EQ(co_await TryWrite(mount_, file_id, mebibyte_), EIO);
    EXPECT_LT(GetTime() - start_time, 8s);
    GetLink(mount_.host) = {};
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, WriteFailsInTimeWhileOtherRequestsBlockEachControlConnection) {
  const auto write_repeatedly = [&](FileId file_id) -> Task<> {
    for (;; co_await mount_.host.Sleep(10ms)) co_await TryWrite(mount_, file_id, MakeContent(2000));
  };
  const auto read_repeatedly = [&](FileId file_id) -> Task<> {
    for (;; co_await mount_.host.Sleep(10ms)) co_await TryRead(mount_, file_id, 4096, 2000);
  };
  const auto scenario = [&]() -> Task<> {
    const FileId readable_id = co_await CreateFile(client_, 1);
    const FileId other_id = co_await CreateFile(mount_);
    const FileId file_id = co_await CreateFile(mount_);
    co_await Sleep(2s);
    GetLink(mount_.host).max_message_bytes = 1000;
    TaskScope other_calls;
    other_calls.Spawn(write_repeatedly(other_id));
    other_calls.Spawn(read_repeatedly(readable_id));
    co_await Sleep(300ms);
    const Duration start_time = GetTime();
    EXPECT_EQ(co_await TryWrite(mount_, file_id, MakeContent(64 << 10)), EIO);
    EXPECT_LT((GetTime() - start_time) / 1ms, 8000);
    GetLink(mount_.host) = {};
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, SlowTransferDoesNotHideDroppedPackets) {
  const auto drop_packets_later = [&](size_t max_bytes) -> Task<> {
    co_await Sleep(1s);
    GetLink(mount_.host).max_message_bytes = max_bytes;
  };
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(mount_);
    for (const auto& [max_bytes, error_code, limit] : {std::tuple(1500, 0, 5s), {1000, EIO, 9s}}) {
      GetLink(mount_.host) = {.send_bytes_per_second = 20 * kMegabitBytes};
      TaskScope fault;
      fault.Spawn(drop_packets_later(max_bytes));
      const Duration start_time = GetTime();
      EXPECT_EQ(co_await TryWrite(mount_, file_id, mebibyte_), error_code);
      EXPECT_LT((GetTime() - start_time) / 1ms, limit / 1ms);
    }
    GetLink(mount_.host) = {};
  };
  RunScenario(scenario());
}

// A short, full queue passes pings at once, while the retransmissions of a transfer back off.
TEST_F(SimulatedFlakyLinkTest, SaturatedLinkWithAShortQueueFailsNoWrite) {
  const auto drop_packets_periodically = [&]() -> Task<> {
    co_await Sleep(600ms);
    for (Duration drop_duration = 550ms;; drop_duration = 2950ms) {
      GetLink(mount_.host).max_message_bytes = 1000;
      co_await Sleep(drop_duration);
      GetLink(mount_.host).max_message_bytes = SIZE_MAX;
      co_await Sleep(250ms);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(mount_);
    GetLink(mount_.host) = {.send_bytes_per_second = 20 * kMegabitBytes};
    TaskScope fault;
    fault.Spawn(drop_packets_periodically());
    EXPECT_EQ(co_await TryWrite(mount_, file_id, mebibyte_), 0);
    GetLink(mount_.host) = {};
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, BulkConnectionReturnsToLargePackets) {
  const auto scenario = [&]() -> Task<> {
    const BulkConnection& lane = mount_.GetSession().cluster.GetSet(0).GetChannel(0).GetBulkConnection();
    TaskScope tasks;
    tasks.Spawn(ReportReachability(mount_.GetSession().cluster, "mount"));
    tasks.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), 64 << 10));
    GetLink(mount_.host).max_message_bytes = 1500;
    co_await Sleep(12s);
    EXPECT_TRUE(lane.UsesSmallPackets());
    GetLink(mount_.host) = {};
    co_await Sleep(Timing().reachability_interval);
    EXPECT_FALSE(lane.UsesSmallPackets());
    EXPECT_LT(GetLongestWrite(), 2500ms);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(Sizes, SimulatedWriteSizeTest, testing::Values(16 << 10, 64 << 10, 1 << 20));

// The attempts of thousands of clients would keep a host that is only slow from recovering.
TEST_F(SimulatedFlakyLinkTest, SilentHostGetsFewNewConnectionsUntilItsSetNeedsIt) {
  const auto scenario = [&]() -> Task<> {
    TaskScope writes;
    writes.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), 100));
    co_await Sleep(100ms);
    SetCutOff(mount_.host, GetServer(0).host, true);
    co_await Sleep(20s);
    EXPECT_LE(GetTraffic(mount_.host).opened_connection_count, kReplicaCount + 4);
    SetCutOff(mount_.host, GetServer(0).host, false);
    SetCutOff(mount_.host, GetServer(1).host, true);
    co_await Sleep(2s);
    EXPECT_LT(GetLongestWrite(), 500ms);
    SetCutOff(mount_.host, GetServer(1).host, false);
  };
  RunScenario(scenario());
}

class SimulatedLargeClusterLinkTest : public SimulatedLinkTest {
 protected:
  SimulatedLargeClusterLinkTest() : SimulatedLinkTest(/*set_count=*/21) {}
};

TEST_F(SimulatedLargeClusterLinkTest, TimeoutsDelayTheNextConnectionUntilTheSetNeedsIt) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(mount_);
    const size_t first_index =
        kReplicaCount * mount_.GetSession().cluster.GetSetIndexOfKey(MakeInodeKey(file_id));
    TaskScope writes;
    writes.Spawn(MeasureWrites(mount_, file_id, 100));
    cluster_.fabric.conditions.keepalive_timeout = 1s;
    SetCutOff(mount_.host, GetServer(first_index).host, true);
    co_await Sleep(5s);
    const uint64_t initial_count = GetTraffic(mount_.host).opened_connection_count;
    co_await Sleep(15s);
    // An attempt lasts at least 1 s, and the delay after it 2 to 4 s.
    EXPECT_LE(GetTraffic(mount_.host).opened_connection_count - initial_count, 5);
    const Channel& channel = mount_.GetSession().cluster.GetSet(first_index / kReplicaCount).GetChannel(0);
    while (channel.IsConnected()) co_await Sleep(10ms);
    SetCutOff(mount_.host, GetServer(first_index).host, false);
    SetCutOff(mount_.host, GetServer(first_index + 1).host, true);
    co_await Sleep(1s);
    EXPECT_LT(GetLongestWrite(), 500ms);
    SetCutOff(mount_.host, GetServer(first_index + 1).host, false);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, FrozenServerGetsFewNewConnections) {
  const auto scenario = [&]() -> Task<> {
    TaskScope writes;
    writes.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), 100));
    co_await Sleep(100ms);
    GetServer(0).host.SetFrozen(true);
    co_await Sleep(450ms);
    EXPECT_EQ(GetTraffic(mount_.host).opened_connection_count, kReplicaCount);
    co_await Sleep(3 * Timing().connection_timeout);
    EXPECT_LE(GetTraffic(mount_.host).opened_connection_count, kReplicaCount + 4);
    GetServer(0).host.SetFrozen(false);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedFlakyLinkTest, ServerWithDelayedRepliesIsAskedLast) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(mount_);
    TaskScope writes;
    for (int index = 0; index < 4; ++index)
      writes.Spawn(MeasureWrites(cluster_.AddClient(fmt::format("writer{}", index)), file_id, 100));
    co_await Sleep(100ms);
    GetLink(GetServer(0).host).send_delay = 500ms;
    co_await Sleep(10s);
    EXPECT_LT(GetLongestWrite(), 200ms);
    GetLink(GetServer(0).host) = {};
  };
  RunScenario(scenario());
}

class SimulatedFirewallTest : public SimulatedLinkTest {
 protected:
  SimulatedFirewallTest() : SimulatedLinkTest(4) {}
};

TEST_F(SimulatedFirewallTest, ForgottenConnectionsAreReplacedTogether) {
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < 20; ++index) co_await CreateFile(mount_, 1);
    co_await Sleep(2s);
    cluster_.fabric.ForgetConnections(mount_.host);
    const Duration start_time = GetTime();
    for (int index = 0; index < 20; ++index) co_await CreateFile(mount_, 1);
    EXPECT_LT(GetTime() - start_time, 700ms);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_flaky_link_test
