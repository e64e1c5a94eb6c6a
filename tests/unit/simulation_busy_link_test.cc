// A saturated link makes calls slow, but causes no error and no duplicate traffic.
#include "unit/simulation_link_fixture.h"

namespace mendfs::simulation_busy_link_test {
namespace {

class SimulatedBusyLinkTest : public SimulatedLinkTest {
 protected:
  Task<std::vector<FileId>> CreateFiles(size_t file_count, size_t mebibyte_count) {
    std::vector<FileId> file_ids(file_count);
    for (FileId& file_id : file_ids) file_id = co_await CreateFile(client_, mebibyte_count);
    co_await Sleep(5 * Timing().client_settle_delay);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_return file_ids;
  }

  Task<> WriteConcurrently(std::span<const FileId> file_ids) {
    TaskGroup writes(mount_.host);
    const auto write = [&](FileId file_id) -> Task<> {
      EXPECT_EQ(co_await TryWrite(mount_, file_id, mebibyte_), 0);
    };
    for (const FileId file_id : file_ids) writes.Spawn(write(file_id));
    co_await writes.WaitForAll();
  }

  uint64_t CountServerSentBytes() {
    uint64_t byte_count = 0;
    for (const SimulatedServer& server : cluster_.servers) byte_count += GetTraffic(server.host).sent_bytes;
    return byte_count;
  }
};

TEST_F(SimulatedBusyLinkTest, OwnReadsDelayNoSmallCall) {
  constexpr size_t kReaderCount = 128;
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(kReaderCount, 1);
    co_await HoldFiles(mount_);
    TaskScope small_writes;
    small_writes.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), 100));
    GetLink(mount_.host).receive_bytes_per_second = 50 * kMegabitBytes;
    TaskGroup reads(mount_.host);
    for (const FileId file_id : file_ids) reads.Spawn(ReadFile(mount_, file_id, 1));
    co_await reads.WaitForAll();
    EXPECT_LT(GetTraffic(mount_.host).received_bytes, 1.1 * kReaderCount * kMebibyte);
    EXPECT_LT(GetLongestWrite(), 100ms);
    co_await ExpectFilesStillHeld();
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, QueuedReadsDoNotAllHedgeToAReplicaThatReturns) {
  constexpr size_t kReaderCount = 64;
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(kReaderCount, 1);
    GetServer(2).host.SetFrozen(true);
    mount_.GetSession().cluster.GetSet(0).GetChannel(2).SendPing();
    co_await Sleep(100ms);
    GetLink(mount_.host).receive_bytes_per_second = 50 * kMegabitBytes;
    TaskGroup reads(mount_.host);
    for (const FileId file_id : file_ids) reads.Spawn(ReadFile(mount_, file_id, 1));
    co_await Sleep(300ms);
    GetServer(2).host.SetFrozen(false);
    co_await reads.WaitForAll();
    EXPECT_LT(GetTraffic(mount_.host).received_bytes, 1.15 * kReaderCount * kMebibyte);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, OwnWritesDelayNoSmallCall) {
  constexpr size_t kWriterCount = 64;
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(kWriterCount, 0);
    co_await HoldFiles(mount_);
    TaskScope small_writes;
    small_writes.Spawn(MeasureWrites(mount_, co_await CreateFile(mount_), 100));
    GetLink(mount_.host).send_bytes_per_second = 100 * kMegabitBytes;
    const Duration start_time = GetTime();
    co_await WriteConcurrently(file_ids);
    EXPECT_LT(GetTime() - start_time, 17s);  // Three copies need 16.1 s.
    // The small writes add 2%.
    EXPECT_LT(GetTraffic(mount_.host).sent_bytes, 1.04 * kReplicaCount * kWriterCount * kMebibyte);
    EXPECT_LT(GetLongestWrite(), 100ms);
    co_await ExpectFilesStillHeld();
  };
  RunScenario(scenario());
}

// The lookups of absent names leave promises, whose eviction raises the floor of each replica.
TEST_F(SimulatedBusyLinkTest, WriteOutlastsTheLifetimeOfItsPromise) {
  const auto leave_promises = [&]() -> Task<> {
    for (int index = 0;; ++index) {
      client_.GetSession().proposer.StartPrepare(MakeEntryKey(kRootId, fmt::format("unused{}", index)));
      co_await Sleep(100ms);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(1, 0);
    TaskScope other_traffic;
    other_traffic.Spawn(leave_promises());
    GetLink(mount_.host).send_bytes_per_second = 2 * kMegabitBytes;
    co_await WriteConcurrently(file_ids);
    EXPECT_LT(GetTraffic(mount_.host).sent_bytes, 1.02 * kReplicaCount * kMebibyte);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, SlowestReplicaNeitherThrottlesWritesNorCollectsThem) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(128, 0);
    GetLink(mount_.host).send_bytes_per_second = 10'000 * kMegabitBytes;
    GetLink(GetServer(0).host).receive_bytes_per_second = 10 * kMegabitBytes;
    const Duration start_time = GetTime();
    co_await WriteConcurrently(file_ids);
    EXPECT_LT(GetTime() - start_time, 300ms);  // Two copies need 215 ms.
    EXPECT_LE(mount_.GetSession().cluster.GetSet(0).GetChannel(0).GetBulkConnection().GetPendingBytes(),
              36 * kMebibyte);
    GetLink(GetServer(0).host) = {};
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, ManyReadersShareTheLinksOfTheServers) {
  constexpr size_t kReaderCount = 16;
  constexpr size_t kFileMebibytes = 16;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = (co_await CreateFiles(1, kFileMebibytes)).front();
    for (const SimulatedServer& server : cluster_.servers)
      GetLink(server.host).send_bytes_per_second = 40 * kMegabitBytes;
    const uint64_t initial_bytes = CountServerSentBytes();
    const Duration start_time = GetTime();
    TaskGroup reads(client_.host);
    for (size_t index = 0; index < kReaderCount; ++index)
      reads.Spawn(ReadFile(cluster_.AddClient(fmt::format("reader{}", index)), file_id, kFileMebibytes));
    co_await reads.WaitForAll();
    EXPECT_LT(CountServerSentBytes() - initial_bytes, 1.15 * kReaderCount * kFileMebibytes * kMebibyte);
    EXPECT_LT(GetTime() - start_time, 22s);  // The links need 17.9 s.
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, OneReaderReceivesEachByteOnce) {
  constexpr size_t kFileMebibytes = 64;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = (co_await CreateFiles(1, kFileMebibytes)).front();
    GetLink(mount_.host).receive_bytes_per_second = 1000 * kMegabitBytes;
    const Duration start_time = GetTime();
    co_await ReadFile(mount_, file_id, kFileMebibytes);
    EXPECT_LT(GetTraffic(mount_.host).received_bytes, 1.02 * kFileMebibytes * kMebibyte);
    EXPECT_LT(GetTime() - start_time, 580ms);  // The link needs 537 ms.
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, ReadsAvoidAFrozenServerAndASlowOne) {
  const auto scenario = [&]() -> Task<> {
    const std::vector<FileId> file_ids = co_await CreateFiles(2, 32);
    GetLink(GetServer(0).host).send_bytes_per_second = 10 * kMegabitBytes;
    Duration start_time = GetTime();
    co_await ReadFile(mount_, file_ids[0], 32);
    EXPECT_LT(GetTime() - start_time, 200ms);
    GetLink(GetServer(0).host) = {};
    co_await Sleep(1s);
    GetServer(1).host.SetFrozen(true);
    start_time = GetTime();
    co_await ReadFile(mount_, file_ids[1], 32);
    EXPECT_LT(GetTime() - start_time, 200ms);
    GetServer(1).host.SetFrozen(false);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, RebuildCopiesEachByteOnceOverASlowLink) {
  constexpr size_t kMebibyteCount = 128;
  const auto scenario = [&]() -> Task<> {
    co_await CreateFiles(kMebibyteCount / 4, 4);
    SimulatedServer& server = GetServer(2);
    server.Crash(CrashType::kProcess);
    server.disk.Wipe();
    GetLink(server.host).receive_bytes_per_second = 100 * kMegabitBytes;
    const uint64_t initial_bytes = GetTraffic(server.host).received_bytes;
    const Duration start_time = GetTime();
    server.Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_LT(GetTraffic(server.host).received_bytes - initial_bytes, 1.05 * kMebibyteCount * kMebibyte);
    EXPECT_LT(GetTime() - start_time, 14s);  // The link needs 10.7 s.
  };
  RunScenario(scenario());
}

TEST_F(SimulatedBusyLinkTest, BulkConnectionsExistOnlyWhileTheyAreUsed) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(mount_);
    EXPECT_EQ(co_await TryWrite(mount_, file_id, MakeContent(4096)), 0);
    co_await Sleep(1s);
    EXPECT_EQ(cluster_.fabric.CountConnections(mount_.host), kReplicaCount);
    EXPECT_EQ(co_await TryWrite(mount_, file_id, mebibyte_), 0);
    EXPECT_EQ(cluster_.fabric.CountConnections(mount_.host), 2 * kReplicaCount);
    co_await Sleep(Timing().bulk_idle_timeout + 2s);
    EXPECT_EQ(cluster_.fabric.CountConnections(mount_.host), kReplicaCount);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_busy_link_test
