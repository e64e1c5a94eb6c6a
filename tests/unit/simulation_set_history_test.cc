// A set is restored from a backup, and replicas of the history that it has given up start again.
#include "client/health/pending_repair.h"
#include "register/membership_proposer.h"
#include "server/replica/metadata_encoding.h"
#include "unit/offline_commands.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_set_history_test {
namespace {

using enum ReplicaState;
using enum SafetyRule;

// As release 0.2.2 took it from a wall clock that is 30 years fast.
constexpr Epoch kWallClockEpoch = Epoch{1} << 30U;

// What the backup has missed.
enum class LostChange : uint8_t { kAdoptionWithFastClock, kRecovery, kWallClockEpoch };

// Each scenario returns true if its outcome is correct.
class HistoryRun : public SparesRun {
 public:
  using Scenario = Task<bool> (HistoryRun::*)();

  HistoryRun(LostChange lost_change, std::optional<SafetyRule> disabled_rule)
      : SparesRun(1, 2, disabled_rule), lost_change_(lost_change) {}

  bool Run(Scenario scenario) {
    bool is_correct = false;
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await StopServers({0, 1, 2, 3, 4});
      for (const size_t index : {0, 1}) backups_[index] = GetServer(index).disk.TakeSnapshot();
      is_correct = co_await (this->*scenario)();
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
    return is_correct;
  }

  Task<bool> StartOneOldReplica() {
    co_await WriteOldHistory();
    co_await RecoverWithSpares();
    StartServers({1});
    co_await Sleep(1min);
    if (co_await ReadFile("new") != 0 || !co_await HasNote("the store of server 1 has a diverged history"))
      co_return false;
    co_await StopServers({0, 3, 4});
    StartServers({2});
    co_await Sleep(10s);
    co_return co_await ReadFile("old") == 0;
  }

  Task<bool> AdoptBackupsBesideAnOldReplica() {
    co_await WriteOldHistory();
    co_await AdoptBackups();
    co_await Sleep(5s);
    co_await Publish(AddClient(), "new");
    StartServers({2});
    co_await Sleep(1min);
    if (co_await ReadFile("new") != 0 || !co_await HasNote("the store of server 2 has a diverged history"))
      co_return false;
    co_return co_await RecoverOldFile(2);
  }

  Task<bool> StartBothOldReplicas() {
    co_await WriteOldHistory();
    co_await RecoverWithSpares();
    StartServers({1, 2});
    co_return !co_await WaitForState(1, kVoting, 20s) && !co_await WaitForState(2, kVoting, 1s) &&
        co_await ReadFile("new") == 0;
  }

  Task<bool> StartTheRestoredSetBesideOldVoters() {
    co_await WriteOldHistory();
    co_await RecoverWithSpares();
    co_await StopServers({0, 3, 4});
    StartServers({1, 2});
    EXPECT_TRUE(co_await WaitForState(1, kVoting));
    StartServers({0, 3, 4});
    co_await Sleep(20s);
    co_return !co_await WaitForState(1, kVoting, 10s) && co_await WaitForState(0, kVoting, 1s) &&
        co_await ReadFile("new") == 0;
  }

  Task<bool> ServeAClientOfTheRestoredSetFromOldReplicas() {
    co_await WriteOldHistory();
    SimulatedClient& client = co_await RecoverAndReturnToOldDisks();
    for (int count = 0; count < 3; ++count) {
      const RecordedOperation* creation =
          co_await Record(client, {.type = OperationType::kCreate, .location = {kRootId, "file"}});
      if (creation->error_code != EROFS) co_return false;
    }
    co_return true;
  }

  // Only the survivor is of the restored set, and the servers do not reach each other.
  Task<bool> ShowBothHistoriesToAClient() {
    co_await WriteOldHistory();
    StartServers({1, 2});
    SimulatedClient& client = AddClient();
    co_await Publish(client, "file");
    Block(GetServer(0).host, {1, 2});
    for (const size_t index : {1, 2}) Block(GetServer(index).host, {0});
    co_await RecoverFromBackup();
    StartServers({0});
    EXPECT_TRUE(co_await WaitForState(0, kVoting));
    client.GetSession().cluster.GetSet(0).GetChannel(0).SendPing();
    co_await Sleep(1s);
    const RecordedOperation* creation =
        co_await Record(client, {.type = OperationType::kCreate, .location = {kRootId, "other"}});
    co_return creation->error_code == EROFS;
  }

  Task<bool> KeepAServersSessionAndTheSparesRunning() {
    StartServers({3, 4});
    co_await WriteOldHistory([this]() -> Task<> {
      follower_.GetSession().cluster.history_switch = HistorySwitch::kAfterTimeout;
      co_await Publish(follower_, "file");
    });
    co_await RecoverWithSpares();
    const RecordedOperation lookup{.type = OperationType::kLookUp, .location = {kRootId, "new"}};
    EXPECT_EQ((co_await Record(follower_, lookup))->error_code, EROFS);
    co_await Sleep(3s);
    co_return (co_await Record(follower_, lookup))->error_code == 0;
  }

  Task<bool> StartARetiredMemberOfTheOldHistory() {
    co_await WriteOldHistory();
    StartServers({0, 1, 2, 3});
    EXPECT_TRUE(co_await WaitForState(1, kVoting));
    co_await Replace(1, 3);
    EXPECT_TRUE(co_await WaitForState(1, kRetired));
    co_await StopServers({0, 1, 2, 3});
    GetServer(3).disk.Wipe();
    co_await RecoverWithSpares();
    StartServers({1});
    if (co_await WaitForState(1, kSpare) || !co_await HasNote("its store has a diverged history"))
      co_return false;
    co_return co_await RecoverOldFile(1);
  }

  // The adopted pair votes, but cannot choose a membership before an old replica reaches it.
  Task<bool> WriteBeforeTheAdoptionIsChosen() {
    co_await WriteOldHistory();
    co_await AdoptBackups();
    co_await Sleep(800ms);
    Block(GetServer(0).host, {1});
    Block(GetServer(1).host, {0});
    EXPECT_TRUE(co_await WaitForState(0, kVoting));
    const RecordedOperation* creation =
        co_await Record(AddClient(), {.type = OperationType::kCreate, .location = {kRootId, "new"}});
    StartServers({2});
    co_await Sleep(10s);
    co_return creation->error_code != 0 || co_await WaitForState(0, kVoting, 1s);
  }

  Task<bool> StartALateServerAfterAnUnrecordedAdoption() {
    co_await AdoptBackupsWithoutRecord();
    StartServers({3});
    EXPECT_TRUE(co_await WaitForState(3, kVoting, 5min));
    StartServers({2});
    EXPECT_TRUE(co_await WaitForState(2, kSpare));
    co_return co_await RecoverOldFileFromQuarantine();
  }

  Task<bool> StartALateServerWhoseIndexWasRebuilt() {
    co_await AdoptBackupsWithoutRecord();
    const SimulatedDisk::Image late_disk = GetServer(2).disk.TakeSnapshot();
    GetServer(2).disk.Wipe();
    StartServers({2});
    EXPECT_TRUE(co_await WaitForState(2, kVoting));
    co_await StopServers({2});
    RestoreDisk(2, late_disk);
    StartServers({2});
    EXPECT_TRUE(co_await WaitForState(2, kVoting));
    co_return co_await RecoverOldFileFromQuarantine();
  }

  // Its set has no member left that could have missed such an adoption.
  Task<bool> RetireAnUpgradedServer() {
    co_await SetEarlierFormat(2);
    StartServers({0, 1, 2, 3});
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(5s);
    co_await Replace(2, 3);
    co_return co_await WaitForState(2, kSpare) && !GetServer(2).disk.GetQuarantinedImage();
  }

  // The stores are as release 0.2.2 left them after `server adopt`.
  Task<bool> FinishAnAdoptionWithAWallClockEpoch() {
    for (const size_t index : {0, 1, 2}) {
      co_await AdoptStore(GetServer(index));
      co_await ChangeMetadata(index, [](ReplicaMetadata& metadata) {
        metadata.min_epoch = metadata.adoptions.back().min_epoch = kWallClockEpoch;
      });
      co_await SetEarlierFormat(index);
    }
    StartServers({0, 1, 2});
    co_await Publish(AddClient(), "old");
    co_await Sleep(5s);
    const Membership membership = (co_await FetchStatus(0)).value().membership;
    co_await StopServers({0, 1, 2});
    co_return membership.epoch >= kWallClockEpoch&& membership.history.empty() && AwaitsRepair(membership) &&
        co_await RecoverOldFile(0);
  }

  // Another set could hold the same creation.
  Task<bool> LookUpACreationOfALostEpoch() {
    co_await RecoverWithSpares();
    const Entry entry{Link{MakeFileId(0, 1000, 1), {}, S_IFREG},
                      Creation{{.mode = S_IFREG}, {.epoch = kWallClockEpoch, .clock = 1}}};
    EXPECT_TRUE(co_await AddClient().GetSession().proposer.Update(MakeEntryKey(kRootId, "name"),
                                                                  [&](Proposal& proposal) -> Result<> {
                                                                    proposal.Modify().content = entry;
                                                                    return {};
                                                                  }));
    co_await Sleep(10s);
    const RecordedOperation* lookup =
        co_await Record(AddClient(), {.type = OperationType::kLookUp, .location = {kRootId, "name"}});
    co_return lookup->error_code == 0;
  }

 private:
  SimulatedClient& AddClient() { return cluster_.AddClient("client"); }

  void StartServers(std::initializer_list<size_t> server_indexes) {
    for (const size_t index : server_indexes) GetServer(index).Start();
  }

  Task<> StopServers(std::vector<size_t> server_indexes) {
    for (const size_t index : server_indexes) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(1ms);
  }

  // As if that disk had been mounted at a reboot.
  void RestoreDisk(size_t server_index, const SimulatedDisk::Image& image) {
    GetServer(server_index).Crash(CrashType::kPowerLoss);
    GetServer(server_index).disk.RestoreSnapshot(image, SimulatedDisk::RestoreMode::kBlockLevel);
  }

  Task<> ChangeMetadata(size_t server_index, std::function<void(ReplicaMetadata&)> change_metadata) {
    co_await ChangeStore(GetServer(server_index), [&](Store& store) {
      ReplicaMetadata metadata = DecodeMetadata(store.Get(Table::kMetadata, kMetadataKey).value()).value();
      change_metadata(metadata);
      SaveMetadata(store, metadata);
    });
  }

  Task<> SetEarlierFormat(size_t server_index) {
    return ChangeMetadata(server_index, [](ReplicaMetadata& metadata) { metadata.format_version = 3; });
  }

  Task<bool> HasNote(std::string text) {
    const HealSummary summary =
        (co_await FetchHealSummary(cluster_.AddClient("status", Role::kAdmin).GetSession())).value();
    co_return std::ranges::any_of(AssessHealth(summary).notes, [&](const std::string& note) {
      return note.find(text) != std::string::npos;
    });
  }

  // Leaves servers 0 to 2 stopped with the file "old", in an epoch above that of any restoration.
  Task<> WriteOldHistory(std::function<Task<>()> use_set = {}) {
    if (lost_change_ == LostChange::kAdoptionWithFastClock) {
      GetServer(0).host.SetWallClockSkew(24h);
      co_await AdoptStore(GetServer(0));
      GetServer(0).host.SetWallClockSkew({});
    } else if (lost_change_ == LostChange::kRecovery) {
      EXPECT_TRUE(co_await GetServer(2).RecoverSet());
    }
    StartServers({0, 1, 2});
    Session& session = cluster_.AddClient("operator", Role::kAdmin).GetSession();
    EXPECT_TRUE(co_await WaitForHeal(session));
    co_await Sleep(2s);
    const Membership current = (co_await FetchStatus(0)).value().membership;
    Membership successor = current;
    successor.epoch = kWallClockEpoch;
    EXPECT_EQ(co_await ProposeMembership(session.cluster.GetSet(0), current, successor), successor);
    co_await Publish(AddClient(), "old");
    if (use_set) co_await use_set();
    EXPECT_TRUE(co_await WaitForHeal(session));
    co_await Sleep(2s);
    co_await StopServers({0, 1, 2});
  }

  Task<> RecoverFromBackup() {
    RestoreDisk(0, backups_[0]);
    EXPECT_TRUE(co_await GetServer(0).RecoverSet());
  }

  // Servers 0, 3 and 4 then hold the file "new".
  Task<> RecoverWithSpares() {
    co_await RecoverFromBackup();
    StartServers({0, 3, 4});
    for (const size_t index : {3, 4}) EXPECT_TRUE(co_await WaitForState(index, kVoting, 5min));
    co_await Publish(AddClient(), "new");
    co_await Sleep(5s);
  }

  // Returns a client of the restored set, whose addresses all lead to old replicas again.
  Task<std::reference_wrapper<SimulatedClient>> RecoverAndReturnToOldDisks() {
    std::array<SimulatedDisk::Image, kReplicaCount> old_disks;
    for (const size_t index : {0, 1, 2}) {
      old_disks[index] = GetServer(index).disk.TakeSnapshot();
      if (index > 0) GetServer(index).disk.Wipe();
    }
    co_await RecoverFromBackup();
    StartServers({0, 1, 2});
    EXPECT_TRUE(co_await WaitForState(2, kVoting));
    SimulatedClient& client = AddClient();
    co_await Publish(client, "new");
    for (const size_t index : {0, 1, 2}) RestoreDisk(index, old_disks[index]);
    StartServers({0, 1, 2});
    EXPECT_TRUE(co_await WaitForState(2, kVoting));
    co_return client;
  }

  Task<> AdoptBackups() {
    for (const size_t index : {0, 1}) {
      RestoreDisk(index, backups_[index]);
      co_await AdoptStore(GetServer(index));
    }
    StartServers({0, 1});
  }

  // Like release 0.2.0. Only server 2, which stays stopped, has the file "old".
  Task<> AdoptBackupsWithoutRecord() {
    StartServers({0, 1, 2});
    co_await Publish(AddClient(), "old");
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await StopServers({0, 1, 2});
    for (const size_t index : {0, 1}) {
      RestoreDisk(index, backups_[index]);
      co_await AdoptStore(GetServer(index));
      co_await ChangeMetadata(index, [](ReplicaMetadata& metadata) {
        metadata.adoptions.clear();
        metadata.own_adoption_id = 0;
      });
    }
    for (const size_t index : {0, 1, 2}) co_await SetEarlierFormat(index);
    StartServers({0, 1});
  }

  // The procedure that keeps the state of `survivor_index`.
  Task<bool> RecoverOldFile(size_t survivor_index) {
    for (size_t index = 0; index < cluster_.servers.size(); ++index) {
      GetServer(index).Crash(CrashType::kProcess);
      if (index != survivor_index) GetServer(index).disk.Wipe();
    }
    if (!co_await GetServer(survivor_index).RecoverSet()) co_return false;
    StartServers({0, 1, 2, 3, 4});
    co_await Sleep(30s);
    co_return co_await ReadFile("old") == 0;
  }

  Task<bool> RecoverOldFileFromQuarantine() {
    const std::optional<SimulatedDisk::Image> image = GetServer(2).disk.GetQuarantinedImage();
    if (!image) co_return false;
    RestoreDisk(2, *image);
    co_return co_await RecoverOldFile(2);
  }

  LostChange lost_change_;
  std::array<SimulatedDisk::Image, 2> backups_;
  SimulatedClient& follower_ = cluster_.AddClient("follower");
};

struct HistoryCase {
  const char* name;
  HistoryRun::Scenario scenario;
  std::optional<SafetyRule> rule;
  LostChange lost_change = LostChange::kAdoptionWithFastClock;
};

class SetHistoryTest : public testing::TestWithParam<HistoryCase> {};

TEST_P(SetHistoryTest, IsCorrectOnlyWithItsRule) {
  const HistoryCase& test_case = GetParam();
  EXPECT_TRUE(HistoryRun(test_case.lost_change, std::nullopt).Run(test_case.scenario));
  if (test_case.rule) {
    EXPECT_FALSE(HistoryRun(test_case.lost_change, test_case.rule).Run(test_case.scenario));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Rules, SetHistoryTest,
    testing::Values(
        HistoryCase{"RecoveryMissesAnAdoptionWithAFastClock", &HistoryRun::StartOneOldReplica,
                    kSupersedingNeedsHistory},
        HistoryCase{"RecoveryMissesAWallClockEpoch", &HistoryRun::StartOneOldReplica, std::nullopt,
                    LostChange::kWallClockEpoch},
        HistoryCase{"AdoptionMissesARecovery", &HistoryRun::AdoptBackupsBesideAnOldReplica,
                    kSupersedingNeedsHistory, LostChange::kRecovery},
        HistoryCase{"OldReplicasDoNotStartToVote", &HistoryRun::StartBothOldReplicas, kDivergedSetStopsVotes},
        HistoryCase{"OldReplicasStopVoting", &HistoryRun::StartTheRestoredSetBesideOldVoters,
                    kDivergedSetStopsVotes},
        HistoryCase{"ClientRefusesOldReplicas", &HistoryRun::ServeAClientOfTheRestoredSetFromOldReplicas,
                    kClientChecksHistory},
        HistoryCase{"ClientRefusesBothHistories", &HistoryRun::ShowBothHistoriesToAClient, std::nullopt},
        HistoryCase{"ServersFollowARestoredSet", &HistoryRun::KeepAServersSessionAndTheSparesRunning,
                    std::nullopt},
        HistoryCase{"DivergedRetiredStoreIsKept", &HistoryRun::StartARetiredMemberOfTheOldHistory,
                    kDivergedStoreIsKept},
        HistoryCase{"AdoptionPrecedesWrites", &HistoryRun::WriteBeforeTheAdoptionIsChosen,
                    kAdoptionPrecedesWrites, LostChange::kRecovery},
        HistoryCase{"LateServerKeepsItsStoreAfterAnUnrecordedAdoption",
                    &HistoryRun::StartALateServerAfterAnUnrecordedAdoption, kOldStoreIsQuarantined},
        HistoryCase{"LateServerKeepsItsStoreBeforeARebuild",
                    &HistoryRun::StartALateServerWhoseIndexWasRebuilt, kOldStoreIsQuarantined},
        HistoryCase{"UpgradedServerIsErased", &HistoryRun::RetireAnUpgradedServer, std::nullopt},
        HistoryCase{"WallClockAdoptionIsFinished", &HistoryRun::FinishAnAdoptionWithAWallClockEpoch,
                    std::nullopt},
        HistoryCase{"SetExceedsTheEpochOfACreation", &HistoryRun::LookUpACreationOfALostEpoch, std::nullopt}),
    [](const testing::TestParamInfo<HistoryCase>& info) { return info.param.name; });

TEST(MembershipEncodingTest, AMembershipWithoutHistoryHasTheEncodingOfFormat3) {
  Membership membership = MakeInitialMembership(0).MakeSuccessor();
  EXPECT_EQ(Encode(membership), Encode(membership.epoch) + Encode(membership.members));
  for (const HistoryId id : {9, 3}) {
    membership.AddHistoryId(id);
    EXPECT_EQ(Decode<Membership>(Encode(membership)), membership);
  }
}

}  // namespace
}  // namespace mendfs::simulation_set_history_test
