// What a silent client keeps, and that no timer takes anything while the set could not store a renewal.
#include <gtest/gtest.h>

#include <numeric>

#include "base/task_group.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_silent_client_test {
namespace {

const Timing kTiming;
// The lifetime, the turn of the last replica, and the intervals of reports, evidence and sweeps.
constexpr Duration kMaxDeletionDelay = 20s;

class SilentClientRun : public DirectedRun {
 protected:
  void RunWhenIdle(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      file_id_ = co_await MakeFile(location_, "frame");
      co_await Sleep(5s);
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 2h));
  }

  Task<> OpenFile() {
    handle_ = holder_.GetSession().KeepOpen(file_id_);
    co_await Sleep(1ms);
  }
  Task<> UnlinkFile() { EXPECT_TRUE(co_await Unlink(session_, {}, location_)); }
  Task<bool> DoesFileExist() { co_return (co_await ReadInode(session_, file_id_)).has_value(); }

  Task<Result<>> TryLock(Session& session, LockMode mode = LockMode::kExclusive) {
    const auto refuse_wait = [] { return Result<>(MakeError(EAGAIN)); };
    co_return co_await session.file_locks.SetLock(GetCaller(), {.lock = {mode}}, refuse_wait);
  }
  Task<size_t> CountLockHolders() {
    co_return (co_await ReadInode(session_, file_id_)).value()->lock_holders.size();
  }
  Task<Result<uint64_t>> WriteUnderLock() {
    Session& session = holder_.GetSession();
    return Write(session, {}, file_id_, 0, Buffer::Copy("x"), session.file_locks.MakeFence(GetCaller()));
  }
  LockCaller GetCaller() const { return {file_id_, 1, 1}; }

  void SeparateServers() {
    for (SimulatedServer& source : cluster_.servers) {
      for (SimulatedServer& destination : cluster_.servers)
        cluster_.fabric.Block(source.host, destination.host);
    }
  }

  Task<> ReplaceDisk(size_t server_index) {
    GetServer(server_index).Crash(CrashType::kPowerLoss);
    GetServer(server_index).disk.Wipe();
    GetServer(server_index).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  Session& session_ = client_.GetSession();
  SimulatedClient& holder_ = cluster_.AddClient("holder");
  const Location location_{kRootId, "file"};
  FileId file_id_ = 0;
  std::shared_ptr<void> handle_;
};

class SilentClientTest : public testing::Test, public SilentClientRun {};

TEST_F(SilentClientTest, FrozenClientKeepsAnOpenFileForItsLifetimeOnly) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFile();
    co_await Sleep(kTiming.GetHeartbeatInterval() - 1s);
    holder_.host.SetFrozen(true);
    co_await UnlinkFile();
    co_await Sleep(kTiming.silent_client_lifetime);
    EXPECT_TRUE(co_await DoesFileExist());
    co_await Sleep(kTiming.GetHeartbeatInterval() + kMaxDeletionDelay);
    EXPECT_FALSE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, FileThatNobodyHoldsIsDeletedPromptlyBesideAFrozenClient) {
  const auto scenario = [&]() -> Task<> {
    const std::shared_ptr<void> other_handle =
        holder_.GetSession().KeepOpen(co_await MakeFile({kRootId, "b"}, ""));
    co_await Sleep(1ms);
    holder_.host.SetFrozen(true);
    co_await UnlinkFile();
    co_await Sleep(kTiming.orphan_lifetime + 2s);
    EXPECT_FALSE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, LiveClientKeepsAFileUntilItsCloseAcrossRestarts) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFile();
    co_await UnlinkFile();
    co_await Sleep(3 * kTiming.silent_client_lifetime);
    EXPECT_TRUE(co_await WriteUnderLock());
    co_await Sleep(kMaxDeletionDelay);
    EXPECT_TRUE(co_await CheckConsistency(session_));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(2 * kMaxDeletionDelay);
    EXPECT_TRUE(co_await DoesFileExist());
    handle_.reset();
    co_await Sleep(kMaxDeletionDelay);
    EXPECT_FALSE(co_await DoesFileExist());
    EXPECT_TRUE(co_await RunFinalCheck(session_, recorder_));
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, OpenFileOfAFrozenClientSurvivesAPowerCutAndThreeRebuilds) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFile();
    holder_.host.SetFrozen(true);
    co_await Sleep(10ms);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await ReplaceDisk(index);
    }
    GetServer(0).Crash(CrashType::kPowerLoss);
    co_await UnlinkFile();
    co_await Sleep(3min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, ReplicaThatMissedTheReportLearnsItFromEitherPeer) {
  const auto scenario = [&]() -> Task<> {
    GetServer(2).Crash(CrashType::kProcess);
    co_await OpenFile();
    holder_.host.SetFrozen(true);
    co_await Sleep(10ms);
    GetServer(0).Crash(CrashType::kPowerLoss);
    GetServer(2).Start();
    co_await UnlinkFile();
    co_await Sleep(3min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, ShortDeferredUseSendsNoReportButItsCreatorsUnlinkDoes) {
  size_t report_count = 0;
  cluster_.fabric.observe_request = [&](const Buffer& message) {
    report_count += std::holds_alternative<KeepOpenRequest>(DecodeRequest(message).value().request) ? 1 : 0;
  };
  const auto scenario = [&]() -> Task<> {
    co_await Sleep(5s);
    Session& session = holder_.GetSession();
    const Location temporary{kRootId, "file.tmp"};
    for (int count = 0; count < 20; ++count) {
      file_id_ = (co_await Create(session, {}, temporary, {.mode = S_IFREG})).value().file_id;
      handle_ = session.KeepOpen(file_id_, ReportMode::kDeferred);
      EXPECT_TRUE(co_await WriteUnderLock());
      co_await Sleep(400ms);
      handle_.reset();
      EXPECT_TRUE(co_await Rename(session, {}, temporary, location_, RenameMode::kReplace));
    }
    co_await Sleep(1min);
    EXPECT_EQ(report_count, 0);
    file_id_ = (co_await Create(session, {}, temporary, {.mode = S_IFREG})).value().file_id;
    handle_ = session.KeepOpen(file_id_, ReportMode::kDeferred);
    EXPECT_TRUE(co_await Unlink(session, {}, temporary));
    co_await Sleep(50ms);
    holder_.host.SetFrozen(true);
    co_await Sleep(1min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, IdleOpenFilesCostNoRequestPerFile) {
  constexpr uint64_t kFileCount = 200'000;
  size_t byte_count = 0;
  const auto scenario = [&]() -> Task<> {
    std::vector<std::shared_ptr<void>> handles;
    for (uint64_t serial_number = 1; serial_number < kFileCount; ++serial_number) {
      handles.push_back(
          holder_.GetSession().KeepOpen(MakeFileId(serial_number << 20U, 1, serial_number % kSlotCount)));
    }
    co_await OpenFile();
    co_await UnlinkFile();
    co_await Sleep(kMaxDeletionDelay);
    cluster_.fabric.observe_request = [&](const Buffer& message) { byte_count += message.GetSize(); };
    co_await Sleep(1min);
    EXPECT_LT(byte_count, kFileCount);
    for (const ServerReport& report : co_await GetServerStatuses(session_)) {
      EXPECT_EQ(report.status.value().unsettled_count, 0);
      EXPECT_EQ(report.status.value().open_orphan_count, 1);
    }
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, NewFileSurvivesAPauseRightAfterItsCreation) {
  const auto scenario = [&]() -> Task<> {
    const Location location{kRootId, "new"};
    file_id_ = (co_await Create(holder_.GetSession(), {}, location, {.mode = S_IFREG})).value().file_id;
    handle_ = holder_.GetSession().KeepOpen(file_id_);
    EXPECT_TRUE(co_await WriteUnderLock());
    holder_.host.SetFrozen(true);
    EXPECT_TRUE(co_await Rename(session_, {}, location_, location, RenameMode::kReplace));
    co_await Sleep(1min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, LateReportOfADeletedNewFileFails) {
  const auto scenario = [&]() -> Task<> {
    Session& session = holder_.GetSession();
    const TimePoint start_time = session.scheduler.GetTime();
    co_await UnlinkFile();
    co_await Sleep(kMaxDeletionDelay);
    handle_ = session.KeepOpen(file_id_);
    const Result<> result = co_await session.open_files.RequireReportAfterChange(file_id_, start_time);
    EXPECT_TRUE(HasErrorCode(result, EIO));
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, AwaitedReportIsRetriedSoonAfterAReset) {
  const auto scenario = [&]() -> Task<> {
    Session& session = holder_.GetSession();
    EXPECT_TRUE(co_await ReadInode(session, file_id_));
    const Duration start_time = simulation_.GetTrueTime();
    handle_ = session.KeepOpen(file_id_);
    co_await Sleep(20us);
    cluster_.fabric.ResetConnections(holder_.host);
    EXPECT_TRUE(co_await session.open_files.RequireReport(file_id_));
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 200ms);
  };
  RunWhenIdle(scenario());
}

// The earlier opens exceed the reporter's burst limit. The last one waits for its report.
TEST_F(SilentClientTest, AwaitedReportIsNotDelayedByABurstOfOpens) {
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> file_ids(13);
    for (size_t index = 0; index < file_ids.size(); ++index)
      file_ids[index] = co_await MakeFile({kRootId, std::to_string(index)}, "frame");
    Session& session = holder_.GetSession();
    EXPECT_TRUE(co_await ReadInode(session, file_id_));
    std::vector<std::shared_ptr<void>> handles;
    for (const FileId file_id : file_ids) {
      handles.push_back(session.KeepOpen(file_id));
      co_await Sleep(1ms);
    }
    const Duration start_time = simulation_.GetTrueTime();
    handle_ = session.KeepOpen(file_id_);
    EXPECT_TRUE(co_await session.open_files.RequireReport(file_id_));
    EXPECT_LT(simulation_.GetTrueTime() - start_time, kTiming.hedge_delay / 4);
    holder_.host.SetFrozen(true);
    co_await UnlinkFile();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

// The parameter shifts the end of the partition against the heartbeats.
class PartitionedClientTest : public testing::TestWithParam<int>, public SilentClientRun {};

TEST_P(PartitionedClientTest, ReportsItsFilesAgainAtTheEndOfALongPartition) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenFile();
    co_await Sleep(1s);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(holder_.host, server.host);
    co_await Sleep(kTiming.GetSilenceLimit() + GetParam() * 1s);
    cluster_.fabric.ResetConnections(holder_.host);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(holder_.host, server.host);
    co_await UnlinkFile();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

INSTANTIATE_TEST_SUITE_P(ExtraSeconds, PartitionedClientTest, testing::Values(5, 15, 25, 35));

TEST_F(SilentClientTest, FilesBeyondTheLimitOfTheirBucketAreReported) {
  const auto scenario = [&]() -> Task<> {
    Session& session = holder_.GetSession();
    std::vector<std::shared_ptr<void>> handles;
    for (uint64_t serial_number = 1; handles.size() < kMaxBucketFileCount; ++serial_number) {
      const FileId file_id = MakeFileId(serial_number, 1, 0);
      if (file_id != file_id_ && GetBucketIndex(file_id) == GetBucketIndex(file_id_))
        handles.push_back(session.KeepOpen(file_id, ReportMode::kMarker));
    }
    co_await OpenFile();
    co_await UnlinkFile();
    co_await Sleep(1min);
    EXPECT_TRUE(co_await DoesFileExist());
    const CountOtherUsersRequest request{session.proposer.GetId(), file_id_};
    EXPECT_EQ((co_await CallReplica(session.cluster.GetSet(0), 0, request)).value().client_count, 0);
    handle_.reset();
    co_await Sleep(2 * kMaxDeletionDelay);
    EXPECT_FALSE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, ClientAndServerEnforceTheirLimits) {
  const auto scenario = [&]() -> Task<> {
    Session& session = holder_.GetSession();
    std::vector<std::shared_ptr<void>> handles;
    while (session.open_files.CheckLimit())
      handles.push_back(session.KeepOpen(MakeFileId(handles.size() + 1, 1, 0), ReportMode::kDeferred));
    EXPECT_EQ(handles.size(), kMaxOpenFileCount);
    handles.clear();
    OpenFileBucket bucket{.version = 1, .file_ids = std::vector<FileId>(kMaxBucketFileCount + 1)};
    std::iota(bucket.file_ids.begin(), bucket.file_ids.end(), 1);
    ReplicaSet& set = session_.cluster.GetSet(0);
    EXPECT_EQ((co_await CallReplica(set, 0, KeepOpenRequest{1, 1, {bucket}})).error(), Status::kMalformed);
    bucket.file_ids.pop_back();
    EXPECT_TRUE(co_await CallReplica(set, 0, KeepOpenRequest{1, 1, {bucket}}));
  };
  RunWhenIdle(scenario());
}

class ExitedClientsTest : public SilentClientTest {
 protected:
  Task<> FreezeHolderOfOrphan() {
    co_await OpenFile();
    EXPECT_TRUE(co_await holder_.GetSession().open_files.RequireReport(file_id_));
    holder_.host.SetFrozen(true);
    co_await UnlinkFile();
  }

  // Each reports one file and then stays silent. Returns the number of refused reports.
  Task<size_t> ReportExitedClients(size_t client_count) {
    const FileId asset_id = co_await MakeFile({kRootId, "asset"}, "");
    size_t refusal_count = 0;
    const auto report = [&](ClientId client_id, size_t replica_index) -> Task<> {
      const KeepOpenRequest request{client_id, 1, {{GetBucketIndex(asset_id), 1, {asset_id}}}};
      if (!co_await CallReplica(session_.cluster.GetSet(0), replica_index, request)) ++refusal_count;
    };
    TaskGroup reports(session_.scheduler);
    for (ClientId client_id = 1; client_id <= client_count; ++client_id) {
      for (size_t index = 0; index < kReplicaCount; ++index) reports.Spawn(report(client_id, index));
      if (client_id % 200 == 0) co_await Sleep(100ms);
    }
    co_await reports.WaitForAll();
    co_return refusal_count;
  }

  Task<> AggregateHolder() {
    EXPECT_EQ(co_await ReportExitedClients(kMaxReportingClientCount / 2 + 1), 0);
    co_await Sleep(2s);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto summaries = co_await CallReplica(session_.cluster.GetSet(0), index, ListClientsRequest{});
      const ClientId holder_id = holder_.GetSession().proposer.GetId();
      EXPECT_EQ(std::ranges::count(summaries.value(), holder_id, &ClientSummary::client_id), 0);
    }
  }
};

TEST_F(ExitedClientsTest, MoreThanTheClientLimitBlockNoReport) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_EQ(co_await ReportExitedClients(kMaxReportingClientCount + 2000), 0);
    const FileId other_id = co_await MakeFile({kRootId, "other"}, "");
    const std::shared_ptr<void> other_handle = session_.KeepOpen(other_id);
    EXPECT_TRUE(co_await session_.open_files.RequireReport(other_id));
  };
  RunWhenIdle(scenario());
}

TEST_F(ExitedClientsTest, AggregateExpiresWithItsMembers) {
  const auto scenario = [&]() -> Task<> {
    co_await FreezeHolderOfOrphan();
    const Duration expiry_time = simulation_.GetTrueTime() + kTiming.GetSilenceLimit();
    co_await Sleep(kTiming.silent_client_lifetime);
    co_await AggregateHolder();
    co_await Sleep(expiry_time - simulation_.GetTrueTime());
    EXPECT_TRUE(co_await DoesFileExist());
    co_await Sleep(kMaxDeletionDelay);
    EXPECT_FALSE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(ExitedClientsTest, AggregateSurvivesAPowerLossOfAllServers) {
  const auto scenario = [&]() -> Task<> {
    co_await FreezeHolderOfOrphan();
    co_await Sleep(1min);
    co_await AggregateHolder();
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(kMaxDeletionDelay + 5s);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(ExitedClientsTest, OneHeartbeatRenewsAnAggregatedClient) {
  const auto scenario = [&]() -> Task<> {
    co_await FreezeHolderOfOrphan();
    co_await Sleep(kTiming.GetSilenceLimit() - 15s);
    co_await AggregateHolder();
    const KeepOpenRequest heartbeat{holder_.GetSession().proposer.GetId(), 1000};
    for (size_t index = 0; index < kQuorumSize; ++index)
      EXPECT_TRUE(co_await CallReplica(session_.cluster.GetSet(0), index, heartbeat));
    co_await Sleep(kMaxDeletionDelay + 5s);
    EXPECT_TRUE(co_await DoesFileExist());
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, FrozenClientKeepsALockThatNobodyAsksFor) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await TryLock(holder_.GetSession(), LockMode::kShared));
    holder_.host.SetFrozen(true);
    co_await Sleep(kTiming.silent_client_lifetime - 1s);
    EXPECT_TRUE(co_await TryLock(session_, LockMode::kShared));
    holder_.host.SetFrozen(false);
    EXPECT_TRUE(co_await WriteUnderLock());
    co_await Sleep(kTiming.file_lock_timeout);
    holder_.host.SetFrozen(true);
    co_await Sleep(kTiming.GetSilenceLimit());
    EXPECT_EQ(co_await CountLockHolders(), 1);
    holder_.host.SetFrozen(false);
    EXPECT_TRUE(HasErrorCode(co_await WriteUnderLock(), EIO));
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, ConflictingRequestEvictsAndFencesASilentHolder) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await TryLock(holder_.GetSession()));
    holder_.host.SetFrozen(true);
    co_await Sleep(kTiming.file_lock_timeout - 1s);
    EXPECT_TRUE(HasErrorCode(co_await TryLock(session_), EAGAIN));
    co_await Sleep(3s);
    const Duration start_time = simulation_.GetTrueTime();
    EXPECT_TRUE(co_await TryLock(session_));
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 20ms);
    holder_.host.SetFrozen(false);
    EXPECT_TRUE(HasErrorCode(co_await WriteUnderLock(), EIO));
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, SilentHoldersDoNotFillTheLockTable) {
  const auto scenario = [&]() -> Task<> {
    for (uint64_t owner_id = 1; owner_id <= kMaxLockHolderCount; ++owner_id) {
      // Owners with equal ranges would join one holder.
      EXPECT_TRUE(co_await holder_.GetSession().file_locks.SetLock(
          {file_id_, owner_id, owner_id}, {.lock = {LockMode::kShared, {0, owner_id}}},
          [] { return Result<>(); }));
    }
    holder_.host.SetFrozen(true);
    EXPECT_TRUE(HasErrorCode(co_await TryLock(session_, LockMode::kShared), ENOLCK));
    co_await Sleep(kTiming.file_lock_timeout + 2s);
    EXPECT_TRUE(co_await TryLock(session_, LockMode::kShared));
  };
  RunWhenIdle(scenario());
}

TEST_F(SilentClientTest, SeparatedServersLetOnlyADeadHolderBeEvicted) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await TryLock(holder_.GetSession()));
    SeparateServers();
    co_await Sleep(40s);
    EXPECT_TRUE(HasErrorCode(co_await TryLock(session_), EAGAIN));
    holder_.Restart(CrashType::kPowerLoss);
    co_await Sleep(40s);
    EXPECT_TRUE(co_await TryLock(session_));
  };
  RunWhenIdle(scenario());
}

enum class Outage : uint8_t { kHungDiskAndReboot, kLearnerAndReboot, kIsolatedServers, kShortQuorums };

// The holder is slow to return, so that any timer that ran during the outage wins the race.
class SilentClientOutageTest : public testing::TestWithParam<Outage>, public SilentClientRun {
 protected:
  Task<> RunOutage(Duration duration) {
    SimulatedServer& server = GetServer(0);
    if (GetParam() == Outage::kIsolatedServers) {
      SetServersIsolated(true);
      co_await Sleep(duration);
      co_return SetServersIsolated(false);
    }
    GetServer(1).Crash(CrashType::kPowerLoss);
    if (GetParam() == Outage::kLearnerAndReboot) {
      server.Crash(CrashType::kProcess);
      server.disk.Wipe();
      server.Start();
    }
    const Duration end_time = simulation_.GetTrueTime() + duration;
    while (simulation_.GetTrueTime() < end_time) {
      if (GetParam() != Outage::kLearnerAndReboot) server.disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
      co_await Sleep(5s);
      if (GetParam() == Outage::kShortQuorums) server.disk.SetHangMode(SimulatedDisk::HangMode::kNone);
      co_await Sleep(100ms);
    }
    server.disk.SetHangMode(SimulatedDisk::HangMode::kNone);
    GetServer(1).Start();
  }

 private:
  void SetServersIsolated(bool is_isolated) {
    for (const SimulatedHost* source :
         {&client_.host, &holder_.host, &GetServer(0).host, &GetServer(1).host}) {
      for (SimulatedServer& server : cluster_.servers) {
        is_isolated ? cluster_.fabric.Block(*source, server.host)
                    : cluster_.fabric.Unblock(*source, server.host);
      }
    }
  }
};

TEST_P(SilentClientOutageTest, LosesNoOpenFileAndNoLock) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await TryLock(holder_.GetSession()));
    co_await OpenFile();
    co_await UnlinkFile();
    // This one is not reported before the outage.
    const FileId new_file_id = co_await MakeFile({kRootId, "new"}, "");
    EXPECT_TRUE(co_await Unlink(session_, {}, {kRootId, "new"}));
    co_await Sleep(1s);
    holder_.host.SetFrozen(true);
    const std::shared_ptr<void> new_handle =
        holder_.GetSession().KeepOpen(new_file_id, ReportMode::kDeferred);
    co_await RunOutage(2 * kTiming.silent_client_lifetime);
    const auto resume_holder = [&]() -> Task<> {
      co_await Sleep(6s);
      holder_.host.SetFrozen(false);
    };
    TaskScope resumption;
    resumption.Spawn(resume_holder());
    for (int count = 0; count < 100; ++count) {
      EXPECT_FALSE(co_await TryLock(session_));
      co_await Sleep(500ms);
    }
    EXPECT_TRUE(co_await WriteUnderLock());
    EXPECT_TRUE(co_await ReadInode(session_, new_file_id));
  };
  RunWhenIdle(scenario());
}

INSTANTIATE_TEST_SUITE_P(Outages, SilentClientOutageTest,
                         testing::Values(Outage::kHungDiskAndReboot, Outage::kLearnerAndReboot,
                                         Outage::kIsolatedServers, Outage::kShortQuorums));

}  // namespace
}  // namespace mendfs::simulation_silent_client_test
