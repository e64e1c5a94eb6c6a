// Scripted faults after which the disk of server 0 lacks a write that it has acknowledged.
#pragma once

#include "rpc/call.h"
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
