// After a rename over a file has returned, every client sees that file's new link count.
#include <gmock/gmock.h>

#include "base/task_group.h"
#include "client/operations.h"
#include "client/transaction/displaced_file.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_replaced_file_test {
namespace {

constexpr const char* kWaitBranch = "change waits for the unlink of the displaced file";

enum class Observer : uint8_t {
  kNone,  // Has only the file id, like a descriptor with O_PATH or an open that races with the rename.
  kOpenFile,
  kLease,
  kHardLink,
};

class ReplacedFileRun : public DirectedRun {
 protected:
  ReplacedFileRun() : DirectedRun({.set_count = 2}) {}

  void RunWhenHealed(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<> PrepareFile(Observer observer) {
    file_id_ = co_await MakeFile(location_, "old");
    if (observer == Observer::kHardLink)
      EXPECT_TRUE(co_await CreateHardLink(observer_, {}, file_id_, {kRootId, "second name"}));
    if (observer == Observer::kOpenFile) handle_ = observer_.KeepOpen(file_id_);
    co_await Sleep(3s);
    if (observer == Observer::kLease) EXPECT_EQ(co_await GetLinkCount(), 1);
    expected_link_count_ = observer == Observer::kHardLink ? 1 : 0;
  }

  Task<FileId> Replace(Session& session, bool uses_publish_file = false) {
    std::string content = "new";
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      co_return Buffer::Copy(std::exchange(content, {}));
    };
    if (uses_publish_file) {
      co_return (co_await PublishFile(session, {}, location_, 0644, RenameMode::kReplace, read_content))
          .value()
          .file_id;
    }
    const Location source{kRootId, fmt::format("frame.tmp{}", session.proposer.GetId())};
    const FileId file_id = (co_await Create(session, {}, source, {.mode = S_IFREG | 0644})).value().file_id;
    EXPECT_TRUE(co_await Write(session, {}, file_id, 0, Buffer::Copy(content)));
    EXPECT_TRUE(co_await Rename(session, {}, source, location_, RenameMode::kReplace));
    co_return file_id;
  }

  Task<uint32_t> GetLinkCount() {
    co_return (co_await GetAttributes(observer_, file_id_)).value().link_count;
  }

  void ExpectOldLinkCount(SafetyRule disabled_rule, Observer observer) {
    hooks_.rule = disabled_rule;
    const auto scenario = [&]() -> Task<> {
      co_await PrepareFile(observer);
      co_await Replace(publisher_.GetSession());
      EXPECT_EQ(co_await GetLinkCount(), expected_link_count_ + 1);
    };
    RunWhenHealed(scenario());
  }

  DisabledRule hooks_;
  const Location location_{kRootId, "frame"};
  SimulatedClient& publisher_ = cluster_.AddClient("publisher");
  Session& observer_ = cluster_.AddClient("observer").GetSession();
  std::shared_ptr<void> handle_;
  FileId file_id_ = 0;
  uint32_t expected_link_count_ = 0;
};

// The second parameter selects PublishFile.
class ReplacedFileObserverTest : public testing::TestWithParam<std::tuple<Observer, bool>>,
                                 public ReplacedFileRun {
 protected:
  Task<> PrepareAndReplace() {
    // The first call opens the connections.
    co_await Replace(publisher_.GetSession());
    co_await PrepareFile(std::get<Observer>(GetParam()));
    hooks_.branch_counts.clear();
    co_await Replace(publisher_.GetSession(), std::get<bool>(GetParam()));
  }
};

TEST_P(ReplacedFileObserverTest, SeesTheLinkCountAndOnlyAKnownObserverCostsAWait) {
  const auto scenario = [&]() -> Task<> {
    co_await PrepareAndReplace();
    EXPECT_EQ(co_await GetLinkCount(), expected_link_count_);
    EXPECT_EQ(hooks_.branch_counts[kWaitBranch], std::get<Observer>(GetParam()) == Observer::kNone ? 0 : 1);
  };
  RunWhenHealed(scenario());
}

TEST_P(ReplacedFileObserverTest, SeesTheLinkCountAfterCrashesOfThePublisherAndOneServer) {
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      co_await PrepareAndReplace();
      publisher_.Restart(CrashType::kPowerLoss);
      const size_t set_index = observer_.cluster.map.GetInitialSetIndex(GetSlot(MakeInodeKey(file_id_)));
      SimulatedServer& server = GetServer(set_index * kReplicaCount + index);
      server.Crash(CrashType::kProcess);
      server.Start();
      // The server votes again, and no server has settled the receipt yet.
      co_await Sleep(1500ms);
      EXPECT_EQ(co_await GetLinkCount(), expected_link_count_);
      std::ignore = co_await Unlink(observer_, {}, {kRootId, "second name"});
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    }
  };
  RunWhenHealed(scenario());
}

INSTANTIATE_TEST_SUITE_P(Observers, ReplacedFileObserverTest,
                         testing::Combine(testing::Values(Observer::kNone, Observer::kOpenFile,
                                                          Observer::kLease, Observer::kHardLink),
                                          testing::Bool()));

class ReplacedFileTest : public testing::Test, public ReplacedFileRun {};

TEST_F(ReplacedFileTest, RenameWaitsWhileAReplicaOfTheFileIsDown) {
  const auto scenario = [&]() -> Task<> {
    co_await PrepareFile(Observer::kNone);
    for (const size_t index : {0, 3}) GetServer(index).Crash(CrashType::kProcess);
    co_await Replace(publisher_.GetSession());
    EXPECT_EQ(hooks_.branch_counts[kWaitBranch], 1);
    EXPECT_EQ(co_await GetLinkCount(), 0);
  };
  RunWhenHealed(scenario());
}

// Whichever racer's rename returns, all files that were published before it began have lost their link.
TEST_F(ReplacedFileTest, RacersSeeTheLinkCountsOfAllEarlierFiles) {
  FileId published_id = 0;
  const auto race = [&](Session& session) -> Task<> {
    for (int count = 0; count < 100; ++count) {
      const FileId earlier_id = published_id;
      published_id = co_await Replace(session, count % 2 == 0);
      if (earlier_id != 0) EXPECT_EQ((co_await GetAttributes(observer_, earlier_id)).value().link_count, 0);
    }
  };
  const auto scenario = [&]() -> Task<> {
    TaskGroup racers(client_.host);
    for (int index = 0; index < 5; ++index) racers.Spawn(race(cluster_.AddClient("racer").GetSession()));
    co_await racers.WaitForAll();
    EXPECT_GT(hooks_.branch_counts["reader follows an announced unlink"], 0);
  };
  RunWhenHealed(scenario());
}

TEST_F(ReplacedFileTest, UnobservedFileAddsNoRoundToThePublish) {
  const auto measure_publishes = [&](const char* name, bool is_open) -> Task<int> {
    constexpr int kCount = 300;
    Duration duration{};
    for (int count = 0; count < kCount; ++count) {
      handle_ = is_open ? observer_.KeepOpen(file_id_) : nullptr;
      co_await Sleep(50ms);
      const Duration start_time = simulation_.GetTrueTime();
      file_id_ = co_await Replace(publisher_.GetSession());
      duration += simulation_.GetTrueTime() - start_time;
    }
    RecordProperty(name, static_cast<int>(duration / kCount / 1us));
    co_return static_cast<int>(duration / kCount / 1us);
  };
  const auto scenario = [&]() -> Task<> {
    file_id_ = co_await Replace(publisher_.GetSession());
    const int unobserved_microseconds = co_await measure_publishes("unobserved_us", false);
    EXPECT_GT(co_await measure_publishes("open_us", true), unobserved_microseconds * 1.15);
    hooks_.rule = SafetyRule::kRenameWaitsForLinkCount;
    EXPECT_GT(co_await measure_publishes("never_waiting_us", false), unobserved_microseconds * 0.95);
  };
  RunWhenHealed(scenario());
}

TEST_F(ReplacedFileTest, OpenFileKeepsItsLinkCountIfTheRenameDoesNotWait) {
  ExpectOldLinkCount(SafetyRule::kRenameWaitsForLinkCount, Observer::kOpenFile);
}

TEST_F(ReplacedFileTest, FileKeepsItsLinkCountIfTheReaderIgnoresTheAnnouncement) {
  ExpectOldLinkCount(SafetyRule::kReaderFollowsAnnouncedUnlink, Observer::kNone);
}

TEST_F(ReplacedFileTest, LeasedFileKeepsItsLinkCountIfTheAnnouncementIgnoresLeases) {
  ExpectOldLinkCount(SafetyRule::kAnnouncedUnlinkExcludesLeases, Observer::kLease);
}

// The name is on set 0, and its file on set 1.
class RemoteReplacedFileTest : public testing::Test, public ReplacedFileRun {
 protected:
  static constexpr std::array<size_t, kReplicaCount> kNameServers{0, 1, 2};
  static constexpr std::array<size_t, kReplicaCount> kFileServers{3, 4, 5};

  Location FindLocation(size_t set_index) {
    while (observer_.cluster.map.GetInitialSetIndex(
               GetSlot(MakeEntryKey(kRootId, std::to_string(name_count_)))) != set_index)
      ++name_count_;
    return {kRootId, std::to_string(name_count_++)};
  }

  Task<> PrepareNames() {
    Session& session = publisher_.GetSession();
    const Location first_name = FindLocation(1);
    file_id_ = co_await MakeFile(first_name, "old");
    EXPECT_TRUE(co_await Rename(session, {}, first_name, destination_, RenameMode::kReplace));
    EXPECT_TRUE(co_await Create(session, {}, source_, {.mode = S_IFREG | 0644}));
    co_await Sleep(3s);
  }

  Task<Result<>> RenameOverFile() {
    co_return co_await Rename(publisher_.GetSession(), {}, source_, destination_, RenameMode::kReplace);
  }

  Task<> ReplaceAndKillPublisher() {
    co_await PrepareNames();
    EXPECT_TRUE(co_await RenameOverFile());
    EXPECT_EQ(hooks_.branch_counts["rename relies on an announced unlink"], 1);
    publisher_.Restart(CrashType::kPowerLoss);
  }

  Task<> RestartFileServers() {
    for (const size_t index : kFileServers) GetServer(index).Crash(CrashType::kPowerLoss);
    for (const size_t index : kFileServers) GetServer(index).Start();
    co_await Sleep(1500ms);
  }

  // The name's set is down, so no server can settle the rename.
  Task<> RebuildFileServersDuringOutage() {
    co_await ReplaceAndKillPublisher();
    for (const size_t index : kNameServers) GetServer(index).Crash(CrashType::kProcess);
    for (const size_t index : kFileServers) {
      GetServer(index).Crash(CrashType::kProcess);
      GetServer(index).disk.Wipe();
      GetServer(index).Start();
      co_await Sleep(1min);
    }
  }

  // Only servers 3 and 4 get the announcement. Afterwards only servers 3 and 5 run.
  Task<> DestroyAnnouncement() {
    co_await PrepareNames();
    cluster_.fabric.Block(publisher_.host, GetServer(5).host);
    EXPECT_TRUE(co_await RenameOverFile());
    EXPECT_EQ(hooks_.branch_counts["rename relies on an announced unlink"], 1);
    publisher_.Restart(CrashType::kPowerLoss);
    for (const size_t index : kNameServers) GetServer(index).Crash(CrashType::kProcess);
    // The shutdown moves the row from the log to the index.
    SimulatedServer& server = GetServer(3);
    co_await server.ShutDown();
    server.Start();
    co_await Sleep(5s);
    for (const size_t index : {3, 4}) GetServer(index).Crash(CrashType::kProcess);
    SimulatedDisk::Image& image = server.disk.GetImage();
    const std::string prefix = static_cast<char>(Table::kMetadata) + std::string("unlink/");
    const std::string index_key = image.index->lower_bound(prefix)->first;
    EXPECT_THAT(index_key, testing::StartsWith(prefix));
    image.index_damage.push_back({index_key, index_key, /*is_unreadable=*/true});
    server.Start();
    co_await Sleep(1min);
    EXPECT_EQ(hooks_.branch_counts["index salvaged"], 1);
  }

  // The rename's client pauses for a lease, in which a replica could lose the row and read the receipts.
  Task<bool> ReliesOnAnnouncementAfterLateCommit() {
    co_await PrepareNames();
    Session& session = publisher_.GetSession();
    const Key commit_key = MakeEntryKey(kRootId, destination_.name);
    Receipt receipt{
        .id = session.proposer.MakeOperationId(),
        .displaced_link = (co_await session.reader.Read(commit_key)).value()->value.GetEntry().link};
    DisplacedFile file(session);
    file.AnnounceUnlink(commit_key, receipt.id, receipt.displaced_link.value());
    co_await Sleep(session.cluster.timing.lease_duration);
    EXPECT_TRUE(co_await RenameOverFile());
    hooks_.branch_counts.clear();
    EXPECT_TRUE(co_await file.ExposeUnlink(commit_key, receipt));
    co_return hooks_.branch_counts.contains("rename relies on an announced unlink");
  }

  void IsolateFromFileServers(const SimulatedHost& host) {
    for (const size_t index : kFileServers) cluster_.fabric.Block(host, GetServer(index).host);
  }

  // A client pauses between the announcement and the commit, until the servers have erased the announcement.
  // Returns whether its rename can still commit.
  Task<bool> AbandonAnnouncement() {
    co_await PrepareNames();
    Session& session = publisher_.GetSession();
    const Key commit_key = MakeEntryKey(kRootId, destination_.name);
    const Link link = (co_await session.reader.Read(commit_key)).value()->value.GetEntry().link.value();
    const OperationId commit_id = session.proposer.MakeOperationId();
    DisplacedFile file(session);
    file.AnnounceUnlink(commit_key, commit_id, link);
    co_await Sleep(15s);
    EXPECT_TRUE((co_await observer_.reader.Read(MakeInodeKey(file_id_))).value()->unlink_commit_keys.empty());
    EXPECT_EQ(co_await GetLinkCount(), 1);
    co_return (co_await session.reader.Read(commit_key)).value()->value.fence < commit_id.clock;
  }

  int name_count_ = 0;
  const Location source_ = FindLocation(0);
  const Location destination_ = FindLocation(0);
};

TEST_F(RemoteReplacedFileTest, LinkCountSurvivesThePublisherAndAPowerCutOfTheFilesSet) {
  const auto scenario = [&]() -> Task<> {
    co_await ReplaceAndKillPublisher();
    co_await RestartFileServers();
    EXPECT_EQ(co_await GetLinkCount(), 0);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, PowerCutRestoresTheLinkCountIfTheAnnouncementIsNotDurable) {
  hooks_.rule = SafetyRule::kAnnouncedUnlinkIsDurable;
  const auto scenario = [&]() -> Task<> {
    co_await ReplaceAndKillPublisher();
    co_await RestartFileServers();
    EXPECT_EQ(co_await GetLinkCount(), 1);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, LinkCountSurvivesLostDisksAndALongOutageOfTheNamesSet) {
  const auto scenario = [&]() -> Task<> {
    co_await RebuildFileServersDuringOutage();
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(observer_, file_id_), EROFS));
    for (const size_t index : kNameServers) GetServer(index).Start();
    co_await Sleep(1500ms);
    EXPECT_EQ(co_await GetLinkCount(), 0);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, LostDisksRestoreTheLinkCountIfTheAnnouncementIsNotCopied) {
  hooks_.rule = SafetyRule::kAnnouncedUnlinksAreCopied;
  const auto scenario = [&]() -> Task<> {
    co_await RebuildFileServersDuringOutage();
    EXPECT_EQ(co_await GetLinkCount(), 1);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, LinkCountSurvivesTheSalvageOfItsAnnouncement) {
  const auto scenario = [&]() -> Task<> {
    co_await DestroyAnnouncement();
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(observer_, file_id_), EROFS));
    for (const size_t index : {0, 1, 2, 4}) GetServer(index).Start();
    co_await Sleep(1min);
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(observer_, file_id_), ESTALE));
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, SalvagedReplicaDerivesItsAnnouncementWithoutTheOtherHolder) {
  const auto scenario = [&]() -> Task<> {
    co_await DestroyAnnouncement();
    GetServer(3).Crash(CrashType::kProcess);
    for (const size_t index : {0, 1, 3}) GetServer(index).Start();
    co_await Sleep(2500ms);
    EXPECT_EQ(co_await GetLinkCount(), 0);
    EXPECT_GT(hooks_.branch_counts["reader follows an announced unlink"], 0);
    for (const size_t index : {2, 4}) GetServer(index).Start();
  };
  RunWhenHealed(scenario());
}

// A stale slot map could hide the set that has the receipt.
TEST_F(RemoteReplacedFileTest, SalvagedReplicaDoesNotVoteWithoutTheSlotMapsOfItsSources) {
  const auto scenario = [&]() -> Task<> {
    co_await DestroyAnnouncement();
    GetServer(3).Crash(CrashType::kProcess);
    cluster_.fabric.observe_request = [this](const Buffer& message) {
      const Result<RequestEnvelope> envelope = DecodeRequest(message);
      if (envelope && std::holds_alternative<GetSlotMapRequest>(envelope->request))
        cluster_.fabric.ResetConnections(GetServer(3).host);
    };
    for (const size_t index : {0, 1, 3}) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(observer_, file_id_), EROFS));
    cluster_.fabric.observe_request = nullptr;
    for (const size_t index : {2, 4}) GetServer(index).Start();
    co_await Sleep(1min);
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(observer_, file_id_), ESTALE));
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, SalvageRestoresTheLinkCountIfTheAnnouncementIsNotDerived) {
  hooks_.rule = SafetyRule::kLostAnnouncementsAreRestored;
  const auto scenario = [&]() -> Task<> {
    co_await DestroyAnnouncement();
    EXPECT_EQ(co_await GetLinkCount(), 1);
    for (const size_t index : {0, 1, 2, 4}) GetServer(index).Start();
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, LateCommitDoesNotRelyOnItsAnnouncement) {
  const auto scenario = [&]() -> Task<> { EXPECT_FALSE(co_await ReliesOnAnnouncementAfterLateCommit()); };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, DetectsALateCommitThatReliesOnItsAnnouncement) {
  hooks_.rule = SafetyRule::kAnnouncementCoversOneLease;
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await ReliesOnAnnouncementAfterLateCommit()); };
  RunWhenHealed(scenario());
}

// The observer reaches the file's set all the time, and the name's servers cannot settle anything there.
TEST_F(RemoteReplacedFileTest, ChangesAreRefusedWhileTheFilesSetHasNoQuorum) {
  const auto scenario = [&]() -> Task<> {
    co_await PrepareNames();
    Session& session = publisher_.GetSession();
    IsolateFromFileServers(publisher_.host);
    EXPECT_TRUE(HasErrorCode(co_await GetAttributes(session, file_id_), EROFS));
    const Result<> result = co_await RenameOverFile();
    EXPECT_TRUE(HasErrorCode(result, EROFS));
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("replica set 1 has no quorum"));
    EXPECT_TRUE(HasErrorCode(co_await Unlink(session, {}, destination_), EROFS));
    EXPECT_EQ(co_await GetLinkCount(), 1);
    EXPECT_EQ((co_await LookUp(observer_, {}, destination_)).value().file_id, file_id_);
    EXPECT_TRUE(co_await LookUp(observer_, {}, source_));
    for (const size_t index : kFileServers) cluster_.fabric.Unblock(publisher_.host, GetServer(index).host);
    co_await Sleep(1s);
    EXPECT_TRUE(co_await RenameOverFile());
    EXPECT_EQ(co_await GetLinkCount(), 0);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, RenameGivesEioIfTheFilesSetIsLostDuringTheCommit) {
  const auto scenario = [&]() -> Task<> {
    co_await PrepareNames();
    handle_ = observer_.KeepOpen(file_id_);
    IsolateFromFileServers(publisher_.host);
    const Result<> result = co_await RenameOverFile();
    EXPECT_TRUE(HasErrorCode(result, EIO));
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("replica set 1 has no quorum"));
    co_await Sleep(10s);
    EXPECT_EQ(co_await GetLinkCount(), 0);
    EXPECT_NE((co_await LookUp(observer_, {}, destination_)).value().file_id, file_id_);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, UnlinkGivesEioIfTheFilesSetIsLostDuringTheCommit) {
  const auto scenario = [&]() -> Task<> {
    co_await PrepareNames();
    IsolateFromFileServers(publisher_.host);
    EXPECT_TRUE(HasErrorCode(co_await Unlink(publisher_.GetSession(), {}, destination_), EIO));
    co_await Sleep(5s);
    EXPECT_EQ(co_await GetLinkCount(), 0);
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, RenameWaitsForAShortOutageOfTheFilesSet) {
  const auto restart_servers = [&]() -> Task<> {
    for (const size_t index : kFileServers) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(2s);
    for (const size_t index : kFileServers) GetServer(index).Start();
  };
  const auto scenario = [&]() -> Task<> {
    co_await PrepareNames();
    TaskGroup faults(client_.host);
    faults.Spawn(restart_servers());
    EXPECT_TRUE(co_await RenameOverFile());
    publisher_.Restart(CrashType::kPowerLoss);
    EXPECT_EQ(co_await GetLinkCount(), 0);
    co_await faults.WaitForAll();
  };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, ServersFenceARenameBeforeTheyEraseItsAnnouncement) {
  const auto scenario = [&]() -> Task<> { EXPECT_FALSE(co_await AbandonAnnouncement()); };
  RunWhenHealed(scenario());
}

TEST_F(RemoteReplacedFileTest, RenameCanCommitAfterItsAnnouncementWithoutTheFence) {
  hooks_.rule = SafetyRule::kAnnouncedUnlinkEndsWithFence;
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await AbandonAnnouncement()); };
  RunWhenHealed(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_replaced_file_test
