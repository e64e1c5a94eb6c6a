// Clients with an outage timeout, at production timing.
#include <algorithm>

#include "base/task_group.h"
#include "client/data/write_buffer.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "client/transaction/commit.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_outage_wait_test {
namespace {

using enum OperationType;

constexpr Duration kOutageTimeout = 900s;

class SimulatedOutageWaitTest : public testing::Test, public DirectedRun {
 protected:
  explicit SimulatedOutageWaitTest(size_t set_count = 1)
      : DirectedRun({.set_count = set_count, .timing = {.outage_timeout = kOutageTimeout}}) {}

  TimePoint GetTime() const { return client_.host.GetTime(); }
  size_t GetSetIndex(const Key& key) {
    return client_.GetSession().cluster.map.GetInitialSetIndex(GetSlot(key));
  }

  std::vector<SimulatedClient*> AddClients(size_t client_count) {
    std::vector<SimulatedClient*> clients(client_count);
    for (size_t index = 0; index < client_count; ++index)
      clients[index] = &cluster_.AddClient(fmt::format("c{}", index));
    return clients;
  }

  void CrashServers(size_t begin_index, size_t end_index, CrashType type = CrashType::kProcess) {
    for (size_t index = begin_index; index < end_index; ++index) GetServer(index).Crash(type);
  }
  void StartServers() {
    for (SimulatedServer& server : cluster_.servers) server.Start();
  }

  // Not recorded, because the linearizability search is exponential in the number of concurrent appends.
  static Task<> AppendByte(SimulatedClient& client, FileId file_id) {
    co_await client.host.Yield();
    const CallContext call(client.GetSession().cluster.tracer.calls);
    const Result<uint64_t> result = co_await Write(client.GetSession(), {}, file_id, {}, Buffer::Copy("x"));
    EXPECT_TRUE(result) << result.error().message;
  }

  // Runs `scenario` with a file that the history does not know.
  void RunWithFile(const std::function<Task<>(FileId)>& scenario) {
    const auto run = [&]() -> Task<> {
      Session& session = client_.GetSession();
      const Location location{kRootId, "file"};
      const FileId file_id = (co_await Create(session, {}, location, {.mode = S_IFREG})).value().file_id;
      co_await AppendByte(client_, file_id);
      co_await scenario(file_id);
      EXPECT_TRUE(co_await Unlink(session, {}, location));
    };
    ExpectCorrectRun(run());
  }

  Task<uint64_t> GetSize(FileId file_id) {
    co_return (co_await GetAttributes(client_.GetSession(), file_id)).value().size;
  }

  // The servers store the append, and the writer gets no reply before they all crash.
  Task<> CrashDuringAppend(SimulatedClient& writer, FileId file_id, TaskGroup& calls) {
    co_await Sleep(2s);
    co_await AppendByte(writer, file_id);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(server.host, writer.host);
    calls.Spawn(AppendByte(writer, file_id));
    co_await Sleep(20ms);
    EXPECT_EQ(co_await GetSize(file_id), 3);
    CrashServers(0, kReplicaCount, CrashType::kPowerLoss);
  }
  void UnblockReplies(SimulatedClient& writer) {
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(server.host, writer.host);
  }
};

TEST_F(SimulatedOutageWaitTest, EachCallIsRefusedOnceAfterItsOwnTimeout) {
  const auto rename = [&](const char* name) -> Task<> {
    const TimePoint start_time = GetTime();
    const RecordedOperation* operation = co_await Record(
        client_, {.type = kRename, .location = {kRootId, name}, .destination = {kRootId, "final"}});
    EXPECT_EQ(operation->error_code, EROFS);
    EXPECT_GE(GetTime() - start_time, kOutageTimeout);
    EXPECT_LT(GetTime() - start_time, kOutageTimeout + 2s);
  };
  const auto scenario = [&]() -> Task<> {
    co_await MakeFile({kRootId, "a"}, "content");
    co_await Sleep(2s);
    co_await Execute({.type = kLookUp, .location = {kRootId, "a"}});
    CrashServers(0, 2);
    co_await Sleep(10ms);
    TaskGroup calls(client_.host);
    calls.Spawn(rename("a"));
    co_await Sleep(100s);
    calls.Spawn(rename("a"));
    co_await calls.WaitForAll();
    StartServers();
    co_await Execute({.type = kLookUp, .location = {kRootId, "a"}});
  };
  ExpectCorrectRun(scenario());
}

// The writer returns last, after more clients than a value has authors have tried to change the file.
TEST_F(SimulatedOutageWaitTest, AnAppendInFlightLearnsItsOutcomeAfterARestartOfTheSetAndAmongOtherWriters) {
  RunWithFile([&](FileId file_id) -> Task<> {
    SimulatedClient& writer = cluster_.AddClient("writer");
    const std::vector<SimulatedClient*> others = AddClients(2 * kMaxAuthorCount);
    TaskGroup calls(client_.host);
    co_await CrashDuringAppend(writer, file_id, calls);
    for (SimulatedClient* other : others) calls.Spawn(AppendByte(*other, file_id));
    co_await Sleep(120s);
    StartServers();
    co_await Sleep(Timing().lease_duration + 1200ms);
    UnblockReplies(writer);
    co_await calls.WaitForAll();
    EXPECT_EQ(co_await GetSize(file_id), 3 + others.size());
  });
}

// Without a record, a key's history ends at the latest tombstone that its replicas have dropped.
TEST_F(SimulatedOutageWaitTest, ALostCreateLearnsItsOutcomeAlthoughALaterTombstoneHasAged) {
  const auto scenario = [&]() -> Task<> {
    SimulatedClient& creator = cluster_.AddClient("creator");
    const Location removed{kRootId, "removed"};
    const Location created{kRootId, "created"};
    co_await Execute(creator, {.type = kPublish, .location = removed});
    // This lookup also prepares, so the create starts with its accept.
    co_await Record(creator, {.type = kLookUp, .location = created, .length = 1});
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(creator.host, server.host);
    TaskGroup calls(client_.host);
    calls.Spawn(Execute(creator, {.type = kCreate, .location = created}));
    co_await Execute({.type = kUnlink, .location = removed});
    co_await Sleep(5s);
    for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(true);
    co_await Sleep(120s);
    cluster_.fabric.ResetConnections(creator.host);
    for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(false);
    co_await Sleep(2s);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(creator.host, server.host);
    co_await calls.WaitForAll();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedOutageWaitTest, AnInterruptEndsOnlyItsOwnCallAndTellsWhetherTheChangeMayBeApplied) {
  RunWithFile([&](FileId file_id) -> Task<> {
    bool is_interrupted = true;
    const auto append = [&](int expected_code) -> Task<> {
      co_await client_.host.Yield();
      CallContext call(client_.GetSession().cluster.tracer.calls);
      call.is_interrupted = [&] { return is_interrupted; };
      const auto result = co_await Write(client_.GetSession(), {}, file_id, {}, Buffer::Copy("x"));
      EXPECT_EQ(result ? 0 : result.error().code, expected_code);
      EXPECT_EQ(call.was_interrupted, !result);
    };
    GetServer(0).host.SetFrozen(true);
    co_await append(0);
    GetServer(1).host.SetFrozen(true);
    is_interrupted = false;
    TaskGroup interrupted_calls(client_.host);
    TaskGroup other_calls(client_.host);
    interrupted_calls.Spawn(append(EIO));
    co_await Sleep(10s);
    interrupted_calls.Spawn(append(EROFS));
    other_calls.Spawn(AppendByte(client_, file_id));
    co_await Sleep(60s);
    is_interrupted = true;
    const TimePoint interrupt_time = GetTime();
    co_await interrupted_calls.WaitForAll();
    EXPECT_LE(GetTime() - interrupt_time, 510ms);
    GetServer(0).host.SetFrozen(false);
    GetServer(1).host.SetFrozen(false);
    co_await other_calls.WaitForAll();
    const uint64_t size = co_await GetSize(file_id);
    EXPECT_TRUE(size == 3 || size == 4) << size;
  });
}

TEST_F(SimulatedOutageWaitTest, WaitingClientsSendFewRequestsAndResumeWithinASecond) {
  RunWithFile([&](FileId file_id) -> Task<> {
    const std::vector<SimulatedClient*> clients = AddClients(200);
    CrashServers(0, 2);
    const auto read = [&](SimulatedClient& client) -> Task<> {
      co_await client.host.Yield();
      const CallContext call(client.GetSession().cluster.tracer.calls);
      EXPECT_TRUE(co_await GetAttributes(client.GetSession(), file_id));
    };
    TaskGroup calls(client_.host);
    for (SimulatedClient* client : clients) calls.Spawn(read(*client));
    co_await Sleep(10s);
    size_t request_count = 0;
    cluster_.fabric.observe_request = [&](const Buffer&) { ++request_count; };
    const uint64_t connection_count = cluster_.fabric.GetTraffic(clients[0]->host).opened_connection_count;
    co_await Sleep(100s);
    cluster_.fabric.observe_request = nullptr;
    const uint64_t attempt_count =
        cluster_.fabric.GetTraffic(clients[0]->host).opened_connection_count - connection_count;
    RecordProperty("requests_per_client_in_100_s", request_count / clients.size());
    RecordProperty("connection_attempts_in_100_s", attempt_count);
    EXPECT_LT(request_count / clients.size(), 100);
    EXPECT_LT(attempt_count, 500);
    const TimePoint start_time = GetTime();
    StartServers();
    co_await calls.WaitForAll();
    RecordProperty("resume_milliseconds", (GetTime() - start_time) / 1ms);
    // A restarted server first waits for a lease.
    EXPECT_LT(GetTime() - start_time, Timing().lease_duration + 1s);
  });
}

class SimulatedOutageOfOneSetTest : public SimulatedOutageWaitTest {
 protected:
  SimulatedOutageOfOneSetTest() : SimulatedOutageWaitTest(2) {}

  Location FindLocation(size_t set_index, std::string_view prefix) {
    for (int number = 0;; ++number) {
      Location location{kRootId, fmt::format("{}{}", prefix, number)};
      if (GetSetIndex(MakeEntryKey(kRootId, location.name)) == set_index) return location;
    }
  }

  const size_t live_set_index_ = GetSetIndex(MakeInodeKey(kRootId));
  const size_t lost_set_index_ = 1 - live_set_index_;
};

TEST_F(SimulatedOutageOfOneSetTest, ACreateDoesNotWaitForFileIdsFromTheOtherSet) {
  const auto scenario = [&]() -> Task<> {
    CrashServers(lost_set_index_ * kReplicaCount, (lost_set_index_ + 1) * kReplicaCount);
    TaskGroup calls(client_.host);
    calls.Spawn(MakeFile(FindLocation(lost_set_index_, "waiting"), "content"));
    co_await Sleep(10s);
    const TimePoint start_time = GetTime();
    const auto publish = [&]() -> Task<> {
      co_await MakeFile(FindLocation(live_set_index_, "other"), "content");
      EXPECT_LT(GetTime() - start_time, 100ms);
    };
    calls.Spawn(publish());
    co_await Sleep(60s);
    StartServers();
    co_await calls.WaitForAll();
  };
  ExpectCorrectRun(scenario());
}

// The inode of the removed file is on the lost set, so the unlink cannot be settled.
TEST_F(SimulatedOutageOfOneSetTest, BackgroundSettlingDoesNotDelayCallsOnTheOtherSet) {
  const auto scenario = [&]() -> Task<> {
    const Location source = FindLocation(lost_set_index_, "source");
    const Location location = FindLocation(live_set_index_, "name");
    Session& session = client_.GetSession();
    EXPECT_TRUE(co_await Create(session, {}, source, {.mode = S_IFREG}));
    EXPECT_TRUE(co_await Rename(session, {}, source, location, RenameMode::kReplace));
    co_await Sleep(1s);
    CrashServers(lost_set_index_ * kReplicaCount, (lost_set_index_ + 1) * kReplicaCount);
    // Like an unlink in the order of a listing, it leaves the link count to the background.
    EntryChange removal{.key = MakeEntryKey(kRootId, location.name),
                        .directory = (co_await ReadInode(session, kRootId)).value(),
                        .receipt = {.id = session.proposer.MakeOperationId()}};
    EXPECT_TRUE(co_await CommitEntry(session, {}, std::move(removal)));
    co_await Sleep(6s);
    for (int count = 0; count < 100; ++count) {
      const TimePoint start_time = GetTime();
      co_await MakeFile(location, "content");
      co_await Execute({.type = kLookUpEntry, .location = location});
      co_await Execute({.type = kUnlink, .location = location});
      EXPECT_TRUE(co_await GetAttributes(client_.GetSession(), kRootId));
      EXPECT_LT(GetTime() - start_time, 100ms);
      co_await Sleep(100ms);
    }
    StartServers();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedOutageOfOneSetTest, BufferedWritesToTheLostSetDoNotBlockOtherFiles) {
  const auto scenario = [&]() -> Task<> {
    Session& session = client_.GetSession();
    const std::array locations{FindLocation(lost_set_index_, "file"), FindLocation(live_set_index_, "file")};
    std::vector<std::shared_ptr<BufferedWriter>> writers;
    for (const Location& location : locations) {
      const FileId file_id = (co_await Create(session, {}, location, {.mode = S_IFREG})).value().file_id;
      writers.push_back(std::make_shared<BufferedWriter>(file_id));
    }
    co_await Sleep(1s);
    CrashServers(lost_set_index_ * kReplicaCount, (lost_set_index_ + 1) * kReplicaCount);
    WriteBuffer buffer(session);
    // Each counts as 16 KiB.
    for (uint64_t count = 0; count < 4200; ++count)
      EXPECT_TRUE(buffer.AddWrite(writers[0], {}, 2 * count, "x", {}));
    const TimePoint start_time = GetTime();
    EXPECT_TRUE(buffer.AddWrite(writers[1], {}, 0, "x", {}));
    co_await buffer.WaitForSpace(writers[1]->file_id);
    EXPECT_LT(GetTime() - start_time, 10ms);
    co_await Sleep(60s);
    StartServers();
    co_await buffer.FlushAll();
    EXPECT_TRUE(writers[0]->result && writers[1]->result);
    for (const Location& location : locations) EXPECT_TRUE(co_await Unlink(session, {}, location));
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_outage_wait_test
