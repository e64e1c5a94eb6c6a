// Scripted faults after which the disk of server 0 lacks a write that it has acknowledged.
#pragma once

#include "rpc/call.h"
#include "tools/admin/health.h"
#include "tools/admin/replace_server.h"
#include "unit/simulation_fixture.h"

namespace mendfs {

class IncompleteLogRun : public DirectedRun {
 public:
  using DirectedRun::DirectedRun;

 protected:
  using RestoreMode = SimulatedDisk::RestoreMode;

  Task<> CreateFile() {
    file_id_ = co_await MakeFile({kRootId, "frame"}, "old");
    co_await Sleep(10s);
  }

  Task<> WriteFile() {
    co_await Execute({.type = OperationType::kWrite, .file_id = file_id_, .bytes = "new"});
  }

  Task<const RecordedOperation*> ReadFile() {
    return Record(client_, {.type = OperationType::kRead, .file_id = file_id_, .length = 3});
  }

  // The disk of server 0 loses the write, in a power cut or while it is detached.
  Task<> WriteAndLoseBatch(CrashType crash_type, RestoreMode restore_mode = RestoreMode::kBlockLevel) {
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    co_await WriteFile();
    GetServer(0).Crash(crash_type);
    GetServer(0).disk.RestoreSnapshot(snapshot, restore_mode);
    client_.Restart(CrashType::kPowerLoss);
  }

  // Server 0 loses a write that server 2 has missed. Server 1 stays down.
  Task<> RestartWithoutWrite(CrashType crash_type, RestoreMode restore_mode = RestoreMode::kBlockLevel) {
    co_await CreateFile();
    GetServer(2).Crash(CrashType::kProcess);
    co_await WriteAndLoseBatch(crash_type, restore_mode);
    GetServer(1).Crash(crash_type);
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(10s);
  }

  // Server 0 returns to the image of a shutdown, and server 2 has missed the later write. Server 1 stays
  // down.
  Task<> RestartFromShutdownImage(RestoreMode restore_mode) {
    co_await CreateFile();
    for (const size_t index : {2, 0}) co_await GetServer(index).ShutDown();
    const SimulatedDisk::Image snapshot = GetServer(0).disk.TakeSnapshot();
    GetServer(0).Start();
    co_await Sleep(5s);
    co_await WriteFile();
    for (const size_t index : {0, 1}) co_await GetServer(index).ShutDown();
    GetServer(0).disk.RestoreSnapshot(snapshot, restore_mode);
    client_.Restart(CrashType::kPowerLoss);
    // The witness of server 2 is server 0.
    for (const size_t index : {0, 2}) GetServer(index).Start();
    co_await Sleep(10s);
  }

  // Server 0 shuts down with the witness 1, which stops. Returns the image of that shutdown.
  Task<SimulatedDisk::Image> ShutDownAndStopWitness() {
    co_await CreateFile();
    co_await GetServer(0).ShutDown();
    GetServer(1).Crash(CrashType::kProcess);
    co_return GetServer(0).disk.TakeSnapshot();
  }

  // Only server 2 keeps the write, and no digest has announced it. All servers stay down.
  Task<> RollBackAfterSkippingTheWitness(bool informs_witness = false) {
    const SimulatedDisk::Image snapshot = co_await ShutDownAndStopWitness();
    GetServer(0).Start();
    co_await Sleep(5s);
    EXPECT_EQ(co_await SkipServer(1), true);
    BlockServers(0, 2);
    co_await WriteFile();
    GetServer(0).Crash(CrashType::kPowerLoss);
    if (informs_witness) {
      // It does not run long enough to vote or to catch up.
      GetServer(1).Start();
      co_await Sleep(500ms);
      GetServer(1).Crash(CrashType::kProcess);
    }
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(0).disk.RestoreSnapshot(snapshot, RestoreMode::kBlockLevel);
    client_.Restart(CrashType::kPowerLoss);
    cluster_.fabric.ResetConnections(GetServer(0).host);
    UnblockServers(0, 2);
  }

  void BlockServers(size_t first_index, size_t second_index) {
    cluster_.fabric.Block(GetServer(first_index).host, GetServer(second_index).host);
    cluster_.fabric.Block(GetServer(second_index).host, GetServer(first_index).host);
  }

  void UnblockServers(size_t first_index, size_t second_index) {
    cluster_.fabric.Unblock(GetServer(first_index).host, GetServer(second_index).host);
    cluster_.fabric.Unblock(GetServer(second_index).host, GetServer(first_index).host);
  }

  Task<bool> IsRollbackReported() {
    const Assessment assessment = AssessHealth((co_await FetchHealSummary(client_.GetSession())).value());
    co_return std::ranges::any_of(assessment.notes, [](const std::string& note) {
      return note.find("the disk of server 0 was rolled back") != std::string::npos;
    });
  }

  ReplicaSet& GetSet() { return client_.GetSession().cluster.GetSet(0); }

  Task<bool> IsVoting(size_t server_index) {
    co_return (co_await CallReplica(GetSet(), server_index, PingRequest{})).has_value();
  }

  Task<> WaitUntilVoting(size_t server_index) {
    while (!co_await IsVoting(server_index)) co_await Sleep(10ms);
  }

  // As `server replace` does.
  Task<Result<bool>> SkipServer(size_t server_index) {
    CO_ASSIGN_OR_RETURN(const HealSummary summary, co_await FetchHealSummary(client_.GetSession()));
    co_return co_await EndWaitForServer(client_.GetSession(), summary, server_index);
  }

  FileId file_id_ = 0;
};

}  // namespace mendfs
