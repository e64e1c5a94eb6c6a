// Plants each kind of inconsistency in the stores of a simulated cluster, and expects fsck to report it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/operations.h"
#include "simulation/redundancy_check.h"
#include "support/simulated_cluster.h"
#include "tools/admin/fsck.h"
#include "tools/admin/link_balance.h"
#include "tools/admin/repair_tree.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs::admin_fsck_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class FsckTest : public testing::Test {
 protected:
  FsckTest() {
    directory_id_ = CreateFile({kRootId, "directory"}, S_IFDIR);
    file_id_ = CreateFile({directory_id_, "file"}, S_IFREG);
    EXPECT_TRUE(Await(Write(session_, {}, file_id_, 0, Buffer::Copy("frame"))));
    EXPECT_TRUE(simulation_.Run(session_.Drain(), 1min));
    WaitUntilIdle();
  }

  template <typename T>
  T Await(Task<T> task) {
    std::optional<T> output;
    const auto store_output = [&]() -> Task<> { output.emplace(co_await task); };
    MENDFS_CHECK(simulation_.Run(store_output(), 10min));
    return std::move(*output);
  }

  FileId CreateFile(const Location& location, uint32_t mode) {
    return Await(Create(session_, {}, location, {.mode = mode, .shard_count = 2})).value().file_id;
  }

  void WaitUntilIdle() {
    EXPECT_TRUE(Await(WaitForHeal(session_)));
    const auto sleep = [&]() -> Task<> { co_await session_.scheduler.Sleep(1s); };
    EXPECT_TRUE(simulation_.Run(sleep(), 1min));
  }

  // Bypasses the pending marks and work tables, so that no healer notices the change.
  void EditStores(size_t server_count, const std::function<void(Store&)>& edit) {
    for (size_t index = 0; index < server_count; ++index) {
      SimulatedServer& server = cluster_.servers[index];
      server.Crash(CrashType::kProcess);
      const auto store = Await(OpenStore(server.host, server.disk, MakeSimulatedStoreOptions(), {})).value();
      edit(*store);
      EXPECT_TRUE(simulation_.Run(store->WaitUntilDurable(store->GetPosition()), 1min));
    }
    for (SimulatedServer& server : cluster_.servers) server.Start();
    WaitUntilIdle();
  }

  void EditValue(const Key& key, const std::function<void(Value&)>& edit,
                 size_t server_count = kReplicaCount) {
    EditStores(server_count, [&](Store& store) {
      auto record = DecodeTrusted<Record>(store.Get(Table::kRecords, key).value());
      auto value = DecodeTrusted<Value>(record.value);
      edit(value);
      store.Replace(Table::kRecords, key, Encode(Record{record.version, Encode(value)}));
    });
  }

  void EraseRecord(const Key& key, size_t server_count = kReplicaCount) {
    EditStores(server_count, [&](Store& store) { store.Erase(Table::kRecords, key); });
  }

  void EraseBlobs(size_t server_count) {
    EditStores(server_count, [&](Store& store) { store.EraseBlob(Await(store.ListBlobs({}, 1)).at(0)); });
  }

  std::vector<std::string> FindProblems() {
    const FsckReport report = Await(RunFsck(session_)).value();
    std::vector<std::string> descriptions(report.problems.size());
    std::ranges::transform(report.problems, descriptions.begin(), &FsckProblem::description);
    return descriptions;
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {}};
  Session& session_ = cluster_.AddClient("admin", Role::kAdmin).GetSession();
  FileId directory_id_ = 0;
  FileId file_id_ = 0;
};

TEST_F(FsckTest, CountsAConsistentClusterAcrossSeveralScanPages) {
  for (size_t index = 0; index < kMaxBatchCount; ++index) {
    const FileId file_id = CreateFile({directory_id_, std::to_string(index)}, S_IFREG);
    ASSERT_TRUE(Await(Write(session_, {}, file_id, 0, Buffer::Copy("frame"))));
  }
  const FsckReport report = Await(RunFsck(session_)).value();
  EXPECT_EQ(report.problem_count, 0);
  EXPECT_EQ(report.file_count, kMaxBatchCount + 1);
  EXPECT_EQ(report.blob_count, kMaxBatchCount + 1);
  EXPECT_EQ(report.directory_count, 2);
}

TEST_F(FsckTest, WaitsForAServerThatRebootsDuringTheScan) {
  // The problem makes the check last for several passes.
  EraseRecord(MakeEntryKey(directory_id_, "file"));
  const auto reboot = [&]() -> Task<> {
    co_await session_.scheduler.Sleep(2s);
    cluster_.servers[1].Crash(CrashType::kPowerLoss);
    co_await session_.scheduler.Sleep(3min);
    cluster_.servers[1].Start();
  };
  TaskScope tasks;
  tasks.Spawn(reboot());
  const Result<FsckReport> report = Await(RunFsck(session_));
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->problem_count, 1);
}

TEST(LinkBalanceTest, KeepsOnlyTheFilesWhoseLinksDiffer) {
  LinkBalance balance;
  for (FileId file_id = 1; file_id <= 1000; ++file_id) balance.AddEntry({file_id, {file_id, 1}, S_IFREG});
  for (FileId file_id = 2; file_id <= 1000; ++file_id)
    balance.AddInode(file_id, {.mode = S_IFREG, .link_ids = {{file_id, 1}}});
  EXPECT_TRUE(balance.IsSuspect(1));
  EXPECT_FALSE(balance.IsSuspect(2));
  balance.AddInode(1, {.mode = S_IFREG, .link_ids = {{1, 1}}});
  EXPECT_TRUE(balance.IsBalanced());
}

TEST_F(FsckTest, FailsWithoutAServerOrTheAdminKey) {
  EXPECT_TRUE(HasErrorCode(Await(RunFsck(cluster_.AddClient("client").GetSession())), EACCES));
  cluster_.servers[1].Crash(CrashType::kProcess);
  EXPECT_THAT(Await(RunFsck(session_)).error().message, HasSubstr("s1:1"));
}

TEST_F(FsckTest, ReportsMissingRecord) {
  EraseRecord(MakeEntryKey(directory_id_, "file"), 1);
  EXPECT_THAT(FindProblems(), ElementsAre("server 0 lacks the newest version"));
}

TEST_F(FsckTest, ReportsDivergentValue) {
  EditValue(MakeInodeKey(file_id_), [](Value& value) { value.GetOrCreate<Inode>().user_id = 1; }, 1);
  EXPECT_THAT(FindProblems(), Contains(HasSubstr("has another value")));
}

TEST_F(FsckTest, ReportsMissingBlob) {
  EraseBlobs(1);
  EXPECT_THAT(FindProblems(), ElementsAre("server 0 lacks a blob"));
}

TEST_F(FsckTest, RedundancyCheckCountsCopies) {
  EraseBlobs(1);
  EXPECT_TRUE(Await(CheckRedundancy(session_, file_id_, false)));
  EXPECT_TRUE(HasErrorCode(Await(CheckRedundancy(session_, file_id_, true)), EUCLEAN));
}

TEST_F(FsckTest, ReportsLeakedBlob) {
  EditStores(1, [&](Store& store) { store.PutBlob(MakeBlobKey(MakeInodeKey(77), {}), Buffer::Copy("x")); });
  EXPECT_THAT(FindProblems(), ElementsAre("server 0 holds a blob that nothing references"));
}

TEST_F(FsckTest, ReportsDanglingEntry) {
  EraseRecord(MakeInodeKey(file_id_));
  EXPECT_THAT(FindProblems(), Contains(HasSubstr("an inode that does not exist")));
}

TEST_F(FsckTest, ReportsLeakedInode) {
  EraseRecord(MakeEntryKey(directory_id_, "file"));
  EXPECT_THAT(FindProblems(), ElementsAre("the 1 links of the inode do not match its 0 entries"));
}

TEST_F(FsckTest, ReportsMissingGuard) {
  EraseRecord(MakeGuardKey(directory_id_, 0));
  EXPECT_THAT(FindProblems(), ElementsAre("the directory has 1 guards instead of 2"));
}

TEST_F(FsckTest, ReportsLeakedReceipt) {
  EditValue(MakeEntryKey(directory_id_, "file"),
            [](Value& value) { value.GetOrCreate<Entry>().receipts = {{}}; });
  EXPECT_THAT(FindProblems(), ElementsAre("a receipt was never cleaned up"));
}

TEST_F(FsckTest, ReportsDirectoryCycle) {
  EraseRecord(MakeEntryKey(kRootId, "directory"));
  EditValue(MakeEntryKey(directory_id_, "file"),
            [&](Value& value) { value.GetOrCreate<Entry>().link = Link{directory_id_, {}, S_IFDIR}; });
  const std::vector<std::string> problems = FindProblems();
  EXPECT_THAT(problems, Contains("the directory is its own ancestor"));
  EXPECT_THAT(problems, Contains(HasSubstr("as its parent")));
}

// The states that a release can have left whose scans of the index ended early.
class TruncatedScanTest : public FsckTest {
 protected:
  // What rmdir deletes if its scan finds no entry.
  void EraseDirectory() {
    EditStores(kReplicaCount, [&](Store& store) {
      store.Erase(Table::kRecords, MakeEntryKey(kRootId, "directory"));
      store.Erase(Table::kRecords, MakeInodeKey(directory_id_));
      for (const Key& key : MakeGuardKeys(directory_id_)) store.Erase(Table::kRecords, key);
    });
  }

  void ExpectRepairRestoresFile(const std::vector<std::string>& path) {
    EXPECT_TRUE(Await(RepairTree(session_, {.report_problem = [](const std::string&, std::string_view) {}})));
    EXPECT_THAT(FindProblems(), testing::IsEmpty());
    FileId file_id = kRootId;
    for (const std::string& name : path)
      file_id = Await(LookUp(session_, {}, {file_id, name})).value_or(Attributes()).file_id;
    EXPECT_EQ(file_id, file_id_);
  }

  // Server 0 returns to its rows of `keys` from before `change`, once the peers have dropped all tombstones.
  void RevertRows(const std::vector<Key>& keys, const std::function<void()>& change) {
    std::vector<Row> rows;
    EditStores(1, [&](Store& store) {
      for (const Key& key : keys) rows.push_back({key, store.Get(Table::kRecords, key).value()});
    });
    change();
    const auto sleep = [&]() -> Task<> { co_await session_.scheduler.Sleep(3min); };
    EXPECT_TRUE(simulation_.Run(sleep(), 10min));
    EditStores(1, [&](Store& store) {
      for (const Row& row : rows) {
        store.InsertOrReplace(Table::kRecords, row.key, row.value,
                              store.Get(Table::kRecords, row.key).has_value());
      }
    });
  }
};

TEST_F(TruncatedScanTest, ReportsEntriesOfARemovedDirectory) {
  EraseDirectory();
  EXPECT_THAT(FindProblems(), ElementsAre("the directory has entries but no name"));
  ExpectRepairRestoresFile({"lost+found", std::to_string(directory_id_), "file"});
}

TEST_F(TruncatedScanTest, ReportsAFileOfARemovedDirectory) {
  EraseDirectory();
  EraseRecord(MakeEntryKey(directory_id_, "file"));
  EXPECT_THAT(FindProblems(), ElementsAre("the 1 links of the inode do not match its 0 entries"));
  ExpectRepairRestoresFile({"lost+found", std::to_string(file_id_)});
}

TEST_F(TruncatedScanTest, ReportsASubtreeOfARemovedDirectory) {
  const FileId child_id = CreateFile({directory_id_, "child"}, S_IFDIR);
  ASSERT_TRUE(Await(Rename(session_, {}, {directory_id_, "file"}, {child_id, "file"}, RenameMode::kReplace)));
  ASSERT_TRUE(simulation_.Run(session_.Drain(), 1min));
  WaitUntilIdle();
  EraseDirectory();
  EXPECT_THAT(FindProblems(), ElementsAre("the directory has entries but no name"));
  ExpectRepairRestoresFile({"lost+found", std::to_string(directory_id_), "child", "file"});
}

TEST_F(TruncatedScanTest, ReportsAReplicaThatLacksAWholeFile) {
  EraseRecord(MakeEntryKey(directory_id_, "file"), 1);
  EraseRecord(MakeInodeKey(file_id_), 1);
  EraseBlobs(1);
  EXPECT_THAT(FindProblems(),
              ElementsAre("server 0 lacks the newest version", "server 0 lacks the newest version"));
}

TEST_F(TruncatedScanTest, ReportsAnOldVersion) {
  RevertRows({MakeInodeKey(file_id_)},
             [&] { EXPECT_TRUE(Await(Write(session_, {}, file_id_, 5, Buffer::Copy("tail")))); });
  EXPECT_THAT(FindProblems(), ElementsAre("server 0 lacks the newest version"));
}

// A rebuild of server 1 or 2 would copy the row.
TEST_F(TruncatedScanTest, ReportsTheServerThatHoldsADeletedRecord) {
  RevertRows({MakeEntryKey(directory_id_, "file"), MakeInodeKey(file_id_)},
             [&] { EXPECT_TRUE(Await(Unlink(session_, {}, {directory_id_, "file"}))); });
  const std::vector<std::string> problems = FindProblems();
  EXPECT_THAT(problems, Contains("server 0 holds a record that no other server has").Times(2));
  EXPECT_THAT(problems, testing::Each(testing::StartsWith("server 0")));
}

TEST_F(TruncatedScanTest, ReportsABlobThatNoReplicaHas) {
  EraseBlobs(kReplicaCount);
  EXPECT_THAT(FindProblems(),
              ElementsAre("server 0 lacks a blob", "server 1 lacks a blob", "server 2 lacks a blob"));
}

}  // namespace
}  // namespace mendfs::admin_fsck_test
