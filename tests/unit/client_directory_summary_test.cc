// A directory's attributes while the set of its inode, or of some of its shards, has no quorum.
#include <gtest/gtest.h>

#include <string>

#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::client_directory_summary_test {
namespace {

class DirectorySummaryTest : public testing::Test, public DirectedRun {
 protected:
  static constexpr uint32_t kSubdirectoryCount = 8;

  DirectorySummaryTest() : DirectedRun({.set_count = 2}) {}

  Task<> MakeSubdirectories() {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"});
    for (uint32_t index = 0; index < kSubdirectoryCount; ++index)
      co_await MakeDirectory({directory_id_, std::to_string(index)});
    modification_time_ = co_await GetModificationTime(session_);
  }

  // Stops two servers of the set that does not hold the directory's inode.
  Task<> StartOutage() {
    if (directory_id_ == 0) co_await MakeSubdirectories();
    co_await Sleep(5s);
    first_server_index_ =
        kReplicaCount * (1 - session_.cluster.map.GetInitialSetIndex(GetSlot(MakeInodeKey(directory_id_))));
    for (const size_t index : {0, 1}) GetServer(first_server_index_ + index).Crash(CrashType::kProcess);
  }

  Task<> EndOutage() {
    for (const size_t index : {0, 1}) GetServer(first_server_index_ + index).Start();
    co_await Sleep(30s);
  }

  Task<WallTime> GetModificationTime(Session& session) const {
    co_return (co_await GetAttributes(session, directory_id_)).value().modification_time;
  }

  Session& session_ = client_.GetSession();
  Session& observer_ = cluster_.AddClient("observer").GetSession();
  FileId directory_id_ = 0;
  WallTime modification_time_ = 0;  // After MakeSubdirectories.
  size_t first_server_index_ = 0;
};

TEST_F(DirectorySummaryTest, TimesNeedNoShard) {
  const auto scenario = [&]() -> Task<> {
    co_await StartOutage();
    EXPECT_EQ(co_await GetModificationTime(observer_), modification_time_);
    co_await EndOutage();
    EXPECT_EQ(co_await GetModificationTime(observer_), modification_time_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(DirectorySummaryTest, InodeOfAnEarlierReleaseGetsItsSummaryAtTheFirstCompleteStat) {
  const auto remove_summary = [](Proposal& proposal) -> Result<> {
    proposal.Modify().GetOrCreate<Inode>().summary.reset();
    return {};
  };
  const auto scenario = [&]() -> Task<> {
    co_await MakeSubdirectories();
    co_await Sleep(5s);
    EXPECT_TRUE(co_await session_.proposer.Update(MakeInodeKey(directory_id_), remove_summary));
    // The inode gets one shard, which must not pass for all.
    co_await MakeFile({directory_id_, "file"}, "bytes");
    modification_time_ = co_await GetModificationTime(session_);
    co_await StartOutage();
    EXPECT_EQ((co_await GetAttributes(observer_, directory_id_)).value().link_count, 1);
    co_await EndOutage();
    EXPECT_EQ(co_await GetModificationTime(observer_), modification_time_);
    co_await StartOutage();
    Session& new_session = cluster_.AddClient("new").GetSession();
    EXPECT_EQ(co_await GetModificationTime(new_session), modification_time_);
    co_await EndOutage();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(DirectorySummaryTest, UnpublishedChangesSurviveAPowerLossOfAllAndALostDisk) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeSubdirectories();
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (const size_t index : {0, 4}) GetServer(index).disk.Wipe();
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(30s);
    EXPECT_EQ(co_await GetModificationTime(observer_), modification_time_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(DirectorySummaryTest, RenameWhoseOutcomeCannotBeReadDoesNotShow) {
  const auto get_set_index = [&](const Key& key) {
    return session_.cluster.map.GetInitialSetIndex(GetSlot(key));
  };
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 1);
    for (size_t index = 0; index < 8; ++index)
      co_await MakeFile({directory_id_, std::to_string(index)}, "bytes");
    co_await Sleep(5s);
    const Key source_key = MakeEntryKey(directory_id_, "0");
    Key commit_key = source_key;
    for (int index = 0; get_set_index(commit_key) == get_set_index(source_key); ++index)
      commit_key = MakeEntryKey(kRootId, std::to_string(index));
    first_server_index_ = kReplicaCount * get_set_index(commit_key);
    for (const size_t index : {0, 1}) GetServer(first_server_index_ + index).Crash(CrashType::kProcess);
    const std::vector<ShardStamp> stamps = session_.shard_cache.ListStamps(directory_id_);
    const Intent intent{{session_.cluster.clock.Tick(), session_.proposer.GetId()}, commit_key};
    EXPECT_TRUE(co_await session_.proposer.Update(source_key, [&](Proposal& proposal) -> Result<> {
      proposal.Modify().intent = intent;
      return {};
    }));
    EXPECT_FALSE(co_await ReadAvailableShards(observer_, directory_id_));
    EXPECT_EQ(observer_.shard_cache.ListStamps(directory_id_), stamps);
    co_await EndOutage();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(DirectorySummaryTest, ModificationTimeIsRefusedRatherThanUndone) {
  const auto scenario = [&]() -> Task<> {
    co_await StartOutage();
    const AttributeChanges changes{.modification_time = 1};
    EXPECT_TRUE(HasErrorCode(co_await SetAttributes(session_, {}, directory_id_, changes), EROFS));
    co_await EndOutage();
    EXPECT_TRUE(co_await SetAttributes(session_, {}, directory_id_, changes));
    co_await Sleep(5s);
    EXPECT_EQ((co_await GetAttributes(session_, directory_id_)).value_or(Attributes{}).modification_time, 1);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::client_directory_summary_test
