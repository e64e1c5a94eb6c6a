// Servers refuse invalid values. One that an earlier release has stored harms nothing else, and can be
// removed.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/task_group.h"
#include "protocol/value_rules.h"
#include "server/replica/key_state.h"
#include "support/invalid_records.h"
#include "tools/admin/repair_tree.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_invalid_value_test {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr OperationId kId{1, 1};

// Its operations stay out of the history, whose model knows no invalid values.
class SimulatedInvalidValueTest : public testing::Test, public DirectedRun {
 protected:
  Task<FileId> CreateFile(Location location, uint32_t mode) {
    const FileId file_id =
        (co_await Create(session_, {}, location, {.mode = mode, .shard_count = 1})).value().file_id;
    co_await session_.Drain();
    co_return file_id;
  }

  Task<> StoreUnchecked(Key key, Value value, size_t replica_count = kReplicaCount) {
    co_await Sleep(2s);  // Leases and ownerships end.
    const UncheckedAccepts unchecked;
    EXPECT_THAT(co_await SendAccept(user_, key, Encode(value), replica_count), Each(Status::kOk));
  }

  Task<> RestartServers() {
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(3s);
  }

  Task<> RebuildServer(size_t index) {
    GetServer(index).Crash(CrashType::kProcess);
    GetServer(index).disk.Wipe();
    GetServer(index).Start();
    co_await Sleep(10s);
  }

  Task<std::string> GetProblems(Key key) {
    std::string descriptions;
    const FsckReport report = (co_await RunFsck(session_)).value();
    for (const FsckProblem& problem : report.problems)
      descriptions += problem.key == key ? problem.description + "\n" : "";
    co_return descriptions;
  }

  Task<bool> HasContent(FileId file_id) {
    co_return (co_await session_.reader.Read(MakeInodeKey(file_id))).value()->value.HasContent();
  }

  // Closes each of two new directories by an intent that commits within the other one. Every value is valid.
  Task<std::array<FileId, 2>> StoreGuardCycle(uint64_t index) {
    const std::array ids = {MakeFileId(2 * index + 1, 1, 0), MakeFileId(2 * index + 2, 1, 0)};
    for (const FileId id : ids) co_await SendAccept(user_, MakeGuardKey(id, 0), Encode(Value{Guard{}}));
    for (const size_t side : {0, 1}) {
      const Value entry{Entry{Link{ids[1 - side], kId, S_IFDIR}}};
      co_await SendAccept(user_, MakeEntryKey(ids[side], "child"), Encode(entry));
    }
    for (const size_t side : {0, 1}) {
      const Value guard{Guard{}, Intent{kId, MakeEntryKey(ids[1 - side], "child"), kId}};
      EXPECT_THAT(co_await SendAccept(user_, MakeGuardKey(ids[side], 0), Encode(guard)), Each(Status::kOk));
    }
    co_return ids;
  }

  void Run(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      EXPECT_TRUE(co_await user_.reader.Read(MakeMoveLockKey()));  // Sets its clock.
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
    for (const SimulatedServer& server : cluster_.servers) EXPECT_FALSE(server.GetExitError());
  }

  Session& session_ = client_.GetSession();
  Session& user_ = cluster_.AddClient("user").GetSession();  // Has only the client key.
};

TEST_F(SimulatedInvalidValueTest, RefusesEveryInvalidValue) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "content");
    EXPECT_TRUE(co_await user_.reader.Read(MakeMoveLockKey()));  // Sets its clock.
    for (const auto& [violation, key, value] : MakeInvalidRecords(kRootId, "file", file_id)) {
      const Result<Value> decoded = DecodeValidValue(key, Encode(value));
      EXPECT_THAT(decoded ? "" : decoded.error().message, HasSubstr(violation));
      EXPECT_THAT(co_await SendAccept(user_, key, Encode(value)), Each(Status::kMalformed)) << violation;
    }
    EXPECT_THAT(co_await SendAccept(user_, MakeInodeKey(file_id), Encode(Value()) + "x"),
                Each(Status::kMalformed));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedInvalidValueTest, RefusedUpdateFailsAtOnceAndNamesTheRule) {
  const auto scenario = [&]() -> Task<> {
    const Duration start_time = simulation_.GetTrueTime();
    const Result<> result =
        co_await session_.proposer.Update(MakeInodeKey(1), [](Proposal& proposal) -> Result<> {
          proposal.Modify().content = Inode{};
          return {};
        });
    EXPECT_THAT(result ? "" : result.error().message, HasSubstr("no valid file type"));
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 10ms);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedInvalidValueTest, TemporaryNamesOfDotNamesCanBeCreated) {
  const auto scenario = [&]() -> Task<> {
    for (const char* name : {"..tmp", "...tmp", "....x"})
      co_await Execute({.type = OperationType::kCreate, .location = {kRootId, name}});
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedInvalidValueTest, StoredOversizedExtentMapStaysReadableAndIsMerged) {
  constexpr uint64_t kEditCount = 80'000;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile({kRootId, "file"}, S_IFREG);
    const Key key = MakeInodeKey(file_id);
    EXPECT_TRUE(co_await Write(session_, {}, file_id, 0, Buffer::Copy("x")));
    Value value = (co_await session_.reader.Read(key)).value()->value;
    value.new_blobs.clear();
    auto& inode = value.GetOrCreate<Inode>();
    inode.size = kEditCount;
    for (uint64_t end = kEditCount; end > 1; --end)
      inode.extent_map.edits.push_back({{end - 1, end}, inode.extent_map.edits[0].blob});
    co_await StoreUnchecked(key, value);
    co_await RebuildServer(0);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_THAT(co_await GetProblems(key), HasSubstr("80000 unmerged edits"));
    EXPECT_TRUE(co_await Write(session_, {}, file_id, kEditCount - 1, Buffer::Copy("y")));
    EXPECT_EQ((co_await Read(session_, file_id, kEditCount - 3, 9)).value().GetView(), "xxy");
    EXPECT_TRUE(co_await CheckConsistency(session_));
  };
  Run(scenario());
}

TEST_F(SimulatedInvalidValueTest, InvalidValueOnOneReplicaDoesNotStallALearner) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile({kRootId, "file"}, S_IFREG);
    Value value = (co_await session_.reader.Read(MakeInodeKey(file_id))).value()->value;
    value.GetOrCreate<Inode>().size = UINT64_MAX;
    co_await StoreUnchecked(MakeInodeKey(file_id), value, 1);
    co_await RebuildServer(2);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_TRUE(HasErrorCode(co_await Read(user_, file_id, UINT64_MAX - 2, 4096), EIO));
    EXPECT_TRUE(co_await Unlink(user_, {}, {kRootId, "file"}));
    co_await Sleep(20s);
    EXPECT_FALSE(co_await HasContent(file_id));
  };
  Run(scenario());
}

TEST_F(SimulatedInvalidValueTest, RmdirRemovesAStoredInvalidName) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await CreateFile({kRootId, "shot"}, S_IFDIR);
    co_await StoreUnchecked(MakeEntryKey(directory_id, "a/b"), {Entry{Link{1, kId, S_IFREG}}});
    DirectoryCursor cursor;
    EXPECT_TRUE((co_await ReadDirectory(session_, directory_id, cursor)).value().empty());
    EXPECT_TRUE(co_await RemoveDirectory(user_, {}, {kRootId, "shot"}));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedInvalidValueTest, CyclesOfGuardsDelayNeitherOtherKeysNorClientsPastTheTimeout) {
  constexpr uint64_t kCycleCount = 300;  // More than a sweep runs at once.
  const auto scenario = [&]() -> Task<> {
    std::array<FileId, 2> ids{};
    for (uint64_t index = 0; index < kCycleCount; ++index) ids = co_await StoreGuardCycle(index);
    co_await RestartServers();
    co_await Sleep(12s);
    const FileId unlinked_id = co_await CreateFile({kRootId, "unlinked"}, S_IFREG);
    EXPECT_TRUE(co_await Unlink(session_, {}, {kRootId, "unlinked"}));
    const Key key = MakeEntryKey(kRootId, "abandoned");
    co_await SendAccept(user_, key, Encode(Value{Entry{.receipts = {{kId}}}}));
    co_await Sleep(5s);
    EXPECT_FALSE((co_await session_.reader.Read(key)).value()->value.IsUnsettled());
    co_await Sleep(7s);
    EXPECT_FALSE(co_await HasContent(unlinked_id));

    const Duration start_time = simulation_.GetTrueTime();
    EXPECT_TRUE(co_await session_.proposer.Repair(MakeEntryKey(ids[0], "child")));
    EXPECT_LT(simulation_.GetTrueTime() - start_time, Timing().operation_timeout + 100ms);
  };
  Run(scenario());
}

// Only a faulty client stores such a cycle.
TEST_F(SimulatedInvalidValueTest, CycleOfGuardsIsResolved) {
  const auto scenario = [&]() -> Task<> {
    const std::array<FileId, 2> ids = co_await StoreGuardCycle(0);
    co_await Sleep(10s);
    for (const FileId id : ids) {
      EXPECT_FALSE((co_await session_.reader.Read(MakeGuardKey(id, 0))).value()->value.intent);
      EXPECT_TRUE(co_await session_.proposer.Repair(MakeEntryKey(id, "new")));
    }
  };
  Run(scenario());
}

// The parameter is an index of MakeInvalidRecords.
class SimulatedStoredValueTest : public SimulatedInvalidValueTest,
                                 public testing::WithParamInterface<size_t> {
 protected:
  // The results depend on the value. Each call must return.
  Task<> UseFile(FileId directory_id, FileId file_id) {
    const Duration start_time = simulation_.GetTrueTime();
    std::ignore = co_await LookUp(session_, {}, {directory_id, "file"});
    std::ignore = co_await Read(session_, file_id, UINT64_MAX - 2, 4096);
    std::ignore = co_await Read(session_, file_id, 0, 4096);
    std::ignore = co_await Seek(session_, file_id, 0, SeekTarget::kData);
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 1s);
  }
};

TEST_P(SimulatedStoredValueTest, SurvivesARebuildAndCanBeRemoved) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await CreateFile({kRootId, "shot"}, S_IFDIR);
    const FileId file_id = MakeFileId(1, 1, 0);
    const auto [violation, key, value] = MakeInvalidRecords(directory_id, "file", file_id)[GetParam()];
    co_await StoreUnchecked(MakeInodeKey(file_id), {Inode{.mode = S_IFREG, .link_ids = {kId}}});
    co_await StoreUnchecked(MakeEntryKey(directory_id, "file"), {Entry{Link{file_id, kId, S_IFREG}}});
    // Servers refuse an entry whose guard does not exist.
    if (GetKind(key) == KeyKind::kEntry) co_await StoreUnchecked(GetGuardKey(key), {Guard{}});
    co_await StoreUnchecked(key, value);
    co_await RestartServers();
    co_await RebuildServer(0);
    co_await UseFile(directory_id, file_id);
    const std::string problems = co_await GetProblems(key);
    if (DecodeValidValue(key, Encode((co_await session_.reader.Read(key)).value()->value))) {
      // Servers settle changes and evict lock holders by themselves.
      EXPECT_TRUE(value.IsUnsettled() || GetTraits(value).has_locks);
    } else {
      EXPECT_THAT(problems, HasSubstr(violation));
    }

    EXPECT_TRUE(co_await RepairTree(session_, {false, [](const std::string&, std::string_view) {}}));
    const Result<> unlinked = co_await Unlink(user_, {}, {directory_id, "file"});
    EXPECT_TRUE(unlinked || HasErrorCode(unlinked, ENOENT)) << FormatError(unlinked.error());
    EXPECT_TRUE(co_await RemoveDirectory(user_, {}, {kRootId, "shot"}));
    co_await Sleep(30s);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_THAT(co_await GetProblems(key), testing::Not(HasSubstr("invalid")));
  };
  Run(scenario());
}

INSTANTIATE_TEST_SUITE_P(, SimulatedStoredValueTest,
                         testing::Range<size_t>(0, MakeInvalidRecords(kRootId, "file", 1).size()));

}  // namespace
}  // namespace mendfs::simulation_invalid_value_test
