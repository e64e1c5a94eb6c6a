// Clients and servers keep the fields of a later release, and handle the values of an earlier one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "support/invalid_records.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_value_format_test {
namespace {

using testing::Each;

// A field 127, which holds `label`.
UnknownFields MakeUnknownField(std::string_view label) {
  return UnknownFields(fmt::format("\xfa\x07{}{}", static_cast<char>(label.size()), label));
}

struct BranchCounter final : TestHooks {
  explicit BranchCounter(std::string_view branch_name) : counted_name(branch_name) { test_hooks = this; }
  BranchCounter(const BranchCounter&) = delete;
  BranchCounter& operator=(const BranchCounter&) = delete;
  ~BranchCounter() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view name) override { count += name == counted_name ? 1 : 0; }

  std::string_view counted_name;
  size_t count = 0;
};

class SimulatedValueFormatTest : public testing::Test, public DirectedRun {
 protected:
  // Writes as a client of a later release would.
  Task<> UpdateValue(Key key, std::function<void(Value&)> modify) {
    EXPECT_TRUE(co_await later_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      modify(proposal.Modify());
      return {};
    }));
  }

  // Expects each label's field in the value that each replica stores.
  Task<> ExpectStoredFields(Key key, std::vector<std::string_view> labels) {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto reply = co_await CallReplica(session_.cluster.GetSetOfKey(key), index, ReadRequest{key});
      for (const std::string_view label : labels) {
        EXPECT_THAT(reply.value().record.value,
                    testing::HasSubstr(std::string(MakeUnknownField(label).GetBytes())))
            << FormatKey(key) << " on replica " << index;
      }
    }
  }

  Task<FileId> CreateFile(Location location, uint32_t mode = S_IFREG | 0644) {
    const FileId id =
        (co_await Create(session_, {}, location, {.mode = mode, .shard_count = 1})).value().file_id;
    co_await session_.Drain();
    co_return id;
  }

  Task<> RebuildServer(size_t index) {
    GetServer(index).Crash(CrashType::kProcess);
    GetServer(index).disk.Wipe();
    GetServer(index).Start();
    co_await Sleep(10s);
  }

  void Run(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      EXPECT_TRUE(co_await later_.reader.Read(MakeMoveLockKey()));  // Sets its clock.
      co_await scenario;
      EXPECT_TRUE(co_await WaitForHeal(session_));
      EXPECT_TRUE(co_await CheckConsistency(session_));
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Session& session_ = client_.GetSession();
  Session& later_ = cluster_.AddClient("later").GetSession();
};

TEST_F(SimulatedValueFormatTest, InodeKeepsUnknownFieldsThroughChangesAndHeal) {
  const auto scenario = [&]() -> Task<> {
    const FileId id = co_await CreateFile({kRootId, "file"});
    co_await UpdateValue(MakeInodeKey(id), [](Value& value) {
      value.unknown_fields = MakeUnknownField("value");
      value.GetOrCreate<Inode>().unknown_fields = MakeUnknownField("inode");
      value.GetOrCreate<Inode>().extent_map.unknown_fields = MakeUnknownField("map");
    });
    GetServer(1).Crash(CrashType::kProcess);
    for (uint64_t index = 0; index < 100; ++index)
      EXPECT_TRUE(co_await Write(session_, {}, id, 8 * index, Buffer::Copy("data")));
    co_await session_.Drain();
    EXPECT_FALSE((co_await session_.reader.Read(MakeInodeKey(id)))
                     .value()
                     ->value.FindInode()
                     ->extent_map.pages.empty());
    EXPECT_TRUE(co_await SetAttributes(session_, {}, id, {.mode = 0600}));
    EXPECT_TRUE(co_await SetAttributes(session_, {}, id, {.size = 0}));
    EXPECT_TRUE(co_await SetExtendedAttribute(session_, {}, id, "user.a", "b", {}));
    EXPECT_TRUE(co_await CreateHardLink(session_, {}, id, {kRootId, "link"}));
    EXPECT_TRUE(co_await Rename(session_, {}, {kRootId, "file"}, {kRootId, "moved"}, RenameMode::kReplace));
    EXPECT_TRUE(co_await Unlink(session_, {}, {kRootId, "link"}));
    GetServer(1).Start();
    co_await ExpectStoredFields(MakeInodeKey(id), {"value", "inode", "map"});
    co_await RebuildServer(0);
    co_await ExpectStoredFields(MakeInodeKey(id), {"value", "inode", "map"});
  };
  Run(scenario());
}

TEST_F(SimulatedValueFormatTest, LockHolderKeepsUnknownFieldsThroughAnotherLock) {
  const auto scenario = [&]() -> Task<> {
    const FileId id = co_await CreateFile({kRootId, "file"});
    const auto refuse_wait = []() -> Result<> { return MakeError(EAGAIN); };
    EXPECT_TRUE(
        co_await session_.file_locks.SetLock({id, 1, 1}, {.lock = {LockMode::kShared, {0, 1}}}, refuse_wait));
    co_await UpdateValue(MakeInodeKey(id), [](Value& value) {
      value.GetOrCreate<Inode>().lock_holders.at(0).unknown_fields = MakeUnknownField("holder");
    });
    EXPECT_TRUE(
        co_await session_.file_locks.SetLock({id, 1, 1}, {.lock = {LockMode::kShared, {5, 6}}}, refuse_wait));
    EXPECT_TRUE(co_await session_.file_locks.SetLock({id, 2, 2}, {.lock = {LockMode::kShared}}, refuse_wait));
    co_await Sleep(Timing().file_lock_timeout);
    co_await ExpectStoredFields(MakeInodeKey(id), {"holder"});
    for (const uint64_t description : {1, 2}) co_await session_.file_locks.CloseDescription(id, description);
  };
  Run(scenario());
}

TEST_F(SimulatedValueFormatTest, RenameKeepsTheFieldsOfTheDestinationAndMovesThoseOfTheLink) {
  const auto scenario = [&]() -> Task<> {
    for (const char* name : {"source", "destination"}) co_await CreateFile({kRootId, name});
    co_await UpdateValue(MakeEntryKey(kRootId, "source"), [](Value& value) {
      value.GetOrCreate<Entry>().link.value().unknown_fields = MakeUnknownField("link");
    });
    const Key key = MakeEntryKey(kRootId, "destination");
    co_await UpdateValue(key, [](Value& value) {
      value.unknown_fields = MakeUnknownField("value");
      value.GetOrCreate<Entry>().unknown_fields = MakeUnknownField("entry");
    });
    EXPECT_TRUE(
        co_await Rename(session_, {}, {kRootId, "source"}, {kRootId, "destination"}, RenameMode::kReplace));
    co_await session_.Drain();
    co_await ExpectStoredFields(key, {"value", "entry", "link"});
  };
  Run(scenario());
}

TEST_F(SimulatedValueFormatTest, UnfinishedChangeKeepsUnknownFieldsThroughARewrite) {
  const auto scenario = [&]() -> Task<> {
    const Key key = MakeEntryKey(kRootId, "name");
    const Link link{MakeFileId(1, 1, 0), later_.proposer.MakeOperationId(), S_IFREG};
    Creation creation{{.mode = S_IFREG, .link_ids = {link.id}}, later_.proposer.MakeBallot(key)};
    creation.unknown_fields = MakeUnknownField("creation");
    creation.inode.unknown_fields = MakeUnknownField("inode");
    co_await UpdateValue(key, [&](Value& value) {
      value.content = Entry{link, creation, {{.id = link.id, .unknown_fields = MakeUnknownField("receipt")}}};
      value.intent = {.id = link.id,
                      .commit_key = MakeEntryKey(kRootId, "other"),
                      .unknown_fields = MakeUnknownField("intent")};
    });
    EXPECT_TRUE(co_await session_.proposer.Repair(key));
    const std::string bytes = Encode((co_await session_.reader.Read(key)).value()->value);
    for (const char* label : {"creation", "inode", "receipt", "intent"})
      EXPECT_THAT(bytes, testing::HasSubstr(std::string(MakeUnknownField(label).GetBytes())));
    co_await Sleep(30s);  // The servers finish the changes.
    co_await ExpectStoredFields(MakeInodeKey(link.file_id), {"inode"});
  };
  Run(scenario());
}

TEST_F(SimulatedValueFormatTest, GuardAndCounterKeepUnknownFields) {
  const auto scenario = [&]() -> Task<> {
    const FileId parent_id = co_await CreateFile({kRootId, "parent"}, S_IFDIR | 0755);
    co_await CreateFile({kRootId, "child"}, S_IFDIR | 0755);
    co_await UpdateValue(MakeGuardKey(parent_id, 0), [](Value& value) {
      value.GetOrCreate<Guard>().unknown_fields = MakeUnknownField("guard");
    });
    co_await UpdateValue(MakeMoveLockKey(), [](Value& value) {
      value.GetOrCreate<Counter>().unknown_fields = MakeUnknownField("counter");
    });
    EXPECT_TRUE(
        co_await Rename(session_, {}, {kRootId, "child"}, {parent_id, "child"}, RenameMode::kReplace));
    EXPECT_TRUE(HasErrorCode(co_await RemoveDirectory(session_, {}, {kRootId, "parent"}), ENOTEMPTY));
    co_await session_.Drain();
    co_await ExpectStoredFields(MakeGuardKey(parent_id, 0), {"guard"});
    co_await ExpectStoredFields(MakeMoveLockKey(), {"counter"});
  };
  Run(scenario());
}

// A Counter of 0 without a history, in replica format 2.
std::string MakePositionalCounter() {
  return Encode(uint32_t{4}) + std::string(8, '\0') + '\1' + std::string(24, '\0');
}

// A learner stores a disputed key with tags, under the version that its peers hold without.
TEST_F(SimulatedValueFormatTest, FsckAcceptsTwoEncodingsOfOneVersion) {
  const auto scenario = [&]() -> Task<> {
    const Key key = MakeMoveLockKey();
    const Version version{later_.proposer.MakeBallot(key), 1};
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const AcceptRequest request{key,
                                  {version, index == 0 ? Encode(Value{Counter{}}) : MakePositionalCounter()}};
      EXPECT_TRUE(co_await CallReplica(later_.cluster.GetSetOfKey(key), index, request));
    }
  };
  Run(scenario());
}

TEST_F(SimulatedValueFormatTest, RewriteOfAPositionalValueDoesNotWaitForItsLeases) {
  const auto scenario = [&]() -> Task<> {
    const Key key = MakeMoveLockKey();
    EXPECT_THAT(co_await SendAccept(later_, key, MakePositionalCounter()), Each(Status::kOk));
    co_await Sleep(5s);
    const ReadRequest request{.key = key, .lease_condition = LeaseCondition::kIfStable};
    for (size_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_GT(
          (co_await CallReplica(later_.cluster.GetSetOfKey(key), index, request)).value().lease_nanoseconds,
          0);
    }
    BranchCounter rewrites("leased value rewritten");
    EXPECT_THAT(co_await SendAccept(later_, key, Encode(Value{Counter{}})), Each(Status::kOk));
    EXPECT_EQ(rewrites.count, kReplicaCount);
  };
  Run(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_value_format_test
