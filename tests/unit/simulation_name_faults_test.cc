// Names and listings beside outages and other clients, at production timing.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/task_group.h"
#include "client/directory/directory_listing.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/locks/guarded_change.h"
#include "client/operations.h"
#include "client/transaction/move_lock.h"
#include "rpc/envelope.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_name_faults_test {
namespace {

class NameFaultTest : public testing::Test, public DirectedRun {
 protected:
  explicit NameFaultTest(const Timing& timing = {}) : DirectedRun({.set_count = 2, .timing = timing}) {}

  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 2h));
  }

  // Returns a name in the directory whose entry is on the set.
  Location FindLocation(size_t set_index, FileId directory_id = kRootId) {
    while (true) {
      Location location{directory_id, fmt::format("name{}", ++name_count_)};
      if (session_.cluster.map.GetInitialSetIndex(GetSlot(MakeEntryKey(directory_id, location.name))) ==
          set_index)
        return location;
    }
  }
  // The directory's inode and its only shard are on the set.
  Task<FileId> MakeDirectoryOnSet(size_t set_index) {
    while (true) {
      const FileId directory_id = co_await MakeDirectory(FindLocation(set_index), 1);
      if (session_.cluster.map.GetInitialSetIndex(GetSlot(MakeGuardKey(directory_id, 0))) == set_index)
        co_return directory_id;
    }
  }

  static Task<Result<size_t>> CountNames(DirectoryListing& listing) {
    size_t name_count = 0;
    uint64_t offset = 0;
    const auto count_name = [&](const DirectoryEntry& entry, uint64_t next_offset) {
      name_count += IsDotName(entry.name) ? 0 : 1;
      offset = next_offset;
      return true;
    };
    for (uint64_t previous_offset = 1; std::exchange(previous_offset, offset) != offset;)
      CO_RETURN_IF_ERROR(co_await listing.Read(offset, count_name));
    co_return name_count;
  }

  Task<FileId> CreateFile(Location location) {
    co_return (co_await Create(session_, {}, location, {.mode = S_IFREG})).value().file_id;
  }
  Task<> SetLock(FileId file_id, LockMode mode) {
    EXPECT_TRUE(
        co_await session_.file_locks.SetLock({file_id, 1, 1}, {.lock = {mode}}, [] { return Result<>(); }));
  }
  // With `starts_outage`, set 1 loses its quorum once the intent is on the locked file.
  Task<Result<>> UnlinkUnderLocks(Location location, bool starts_outage) {
    Credentials credentials;
    const auto unlink = [&] {
      if (starts_outage) {
        for (const size_t index : {3, 4}) GetServer(index).host.SetFrozen(true);
      }
      return Unlink(session_, credentials, location);
    };
    co_return co_await ApplyGuardedChange(
        session_, credentials, session_.file_locks.ListGuards(0, [](uint64_t, uint32_t) { return true; }),
        MakeEntryKey(location.directory_id, location.name), unlink);
  }
  // Returns a locked file of set 0 with the intent of a change that set 1 cannot decide.
  Task<FileId> MakeUndecidedLockIntent() {
    const FileId locked_id = co_await CreateFile(FindLocation(0));
    co_await SetLock(locked_id, LockMode::kExclusive);
    const Location location = FindLocation(1);
    EXPECT_TRUE(co_await Write(session_, {}, co_await CreateFile(location), 0, Buffer::Copy("frame")));
    EXPECT_TRUE(HasErrorCode(co_await UnlinkUnderLocks(location, /*starts_outage=*/true), EIO));
    co_return locked_id;
  }

  Session& session_ = client_.GetSession();
  size_t name_count_ = 0;
};

class NameOutageWaitTest : public NameFaultTest {
 protected:
  NameOutageWaitTest() : NameFaultTest({.outage_timeout = 60s}) {}
};

TEST_F(NameFaultTest, UnlinkInAStickyDirectoryDoesNotWaitForItsOwnReservation) {
  Duration max_latency{};
  const auto create_and_remove = [&](Session& session) -> Task<> {
    const Credentials user{.user_id = 1000};
    const Location location{kRootId, "lock"};
    for (int count = 0; count < 1000; ++count) {
      co_await session.scheduler.Sleep(session.scheduler.DrawDuration(4ms));
      const Result<Attributes> created = co_await Create(session, user, location, {.mode = S_IFREG | 0644});
      EXPECT_TRUE(created || HasErrorCode(created, EEXIST));
      co_await session.scheduler.Sleep(session.scheduler.DrawDuration(4ms));
      // A mount's kernel looks the name up first.
      if (!co_await LookUp(session, user, location, LookupPurpose::kCreate)) continue;
      const TimePoint start_time = session.scheduler.GetTime();
      const Result<> removed = co_await Unlink(session, user, location);
      EXPECT_TRUE(removed || HasErrorCode(removed, ENOENT));
      max_latency = std::max(max_latency, session.scheduler.GetTime() - start_time);
    }
  };
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await SetAttributes(session_, {}, kRootId, {.mode = 01777}));
    TaskGroup workers(client_.host);
    for (int index = 0; index < 4; ++index)
      workers.Spawn(create_and_remove(cluster_.AddClient(fmt::format("c{}", index)).GetSession()));
    co_await workers.WaitForAll();
  };
  RunScenario(scenario());
  EXPECT_LT(max_latency / 1ms, 200);
}

TEST_F(NameFaultTest, ListsAnyNumberOfNamesWithOneShardHash) {
  constexpr size_t kNameCount = 300;
  // These bytes cancel a constant of XXH3, after which the next eight do not affect the hash.
  const auto make_name = [](size_t index) {
    return fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}_cache_entry.tmp", index);
  };
  ASSERT_EQ(HashBytes(make_name(0)), HashBytes(make_name(1)));
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 0; index < kNameCount; ++index) co_await MakeFile({kRootId, make_name(index)}, "");
    ListingBudget budget(session_.scheduler);
    DirectoryListing listing(session_, budget, kRootId);
    EXPECT_EQ((co_await CountNames(listing)).value_or(0), kNameCount);
  };
  RunScenario(scenario());
}

TEST_F(NameOutageWaitTest, LargeListingsThatWaitForAQuorumDelayNoOtherListing) {
  constexpr size_t kNameCount = 20;
  // With this budget, each load is large.
  ListingBudget budget(session_.scheduler, 8 << 10);
  size_t started_count = 0;
  Signal outage_started(client_.host);
  const auto list_in_outage = [&](FileId directory_id, bool is_available) -> Task<> {
    DirectoryListing listing(session_, budget, directory_id);
    EXPECT_EQ((co_await CountNames(listing)).value_or(0), kNameCount);
    ++started_count;
    co_await outage_started.Wait();
    if (is_available) co_await Sleep(5s);
    const CallContext call(session_.cluster.tracer.calls);
    const TimePoint start_time = client_.host.GetTime();
    // The offset is that of the first name, so the read starts with a load.
    const Result<> result = co_await listing.Read(2, [](const DirectoryEntry&, uint64_t) { return true; });
    EXPECT_EQ(result.has_value(), is_available);
    EXPECT_LT((client_.host.GetTime() - start_time) / 1s, is_available ? 1 : 65);
  };
  const auto scenario = [&]() -> Task<> {
    TaskGroup listings(client_.host);
    for (const size_t set_index : {1, 1, 1, 1, 0}) {
      const FileId directory_id = co_await MakeDirectoryOnSet(set_index);
      for (size_t index = 0; index < kNameCount; ++index)
        co_await MakeFile({directory_id, fmt::format("{:0250}", index)}, "");
      listings.Spawn(list_in_outage(directory_id, set_index == 0));
    }
    while (started_count < 5) co_await Sleep(1s);
    for (const size_t index : {3, 4}) GetServer(index).Crash(CrashType::kProcess);
    outage_started.NotifyAll();
    co_await listings.WaitForAll();
  };
  RunScenario(scenario());
}

TEST_F(NameFaultTest, DirectoryMoveOnAHealthySetSucceedsBesideAnUndecidedMove) {
  Result<> result;
  const auto scenario = [&]() -> Task<> {
    const FileId healthy_id = co_await MakeDirectoryOnSet(0);
    const std::array sources{Location{healthy_id, "first"}, FindLocation(0)};
    co_await MakeDirectory(sources[0], 1);
    co_await MakeDirectory(sources[1], 1);
    co_await Sleep(5s);
    SimulatedClient& mover = cluster_.AddClient("mover");
    const Location destination = FindLocation(1);
    EXPECT_TRUE(HasErrorCode(co_await LookUp(mover.GetSession(), {}, destination), ENOENT));
    for (const size_t index : {3, 4}) GetServer(index).host.SetFrozen(true);
    const auto move = [&]() -> Task<> {
      std::ignore = co_await Rename(mover.GetSession(), {}, sources[0], destination, RenameMode::kReplace);
    };
    mover.tasks.Spawn(move());
    co_await Sleep(100ms);
    mover.Restart(CrashType::kProcess);
    result = co_await Rename(session_, {}, sources[1], {healthy_id, "moved"}, RenameMode::kReplace);
  };
  RunScenario(scenario());
  EXPECT_TRUE(result) << FormatError(result.error());
}

TEST_F(NameFaultTest, KnownIssueDirectoryMoveOnAHealthySetSucceedsAtTheLimitOfDeferredMoves) {
  const auto scenario = [&]() -> Task<> {
    const FileId healthy_id = co_await MakeDirectoryOnSet(0);
    const FileId moved_id = co_await MakeDirectoryOnSet(0);
    const Location source = FindLocation(0);
    co_await MakeDirectory(source, 1);
    co_await Sleep(5s);
    for (const size_t index : {3, 4}) GetServer(index).Crash(CrashType::kProcess);
    for (size_t count = 0; count <= kMaxDeferredMoveCount; ++count) {
      const Intent intent{session_.proposer.MakeOperationId(), MakeEntryKey(kRootId, FindLocation(1).name)};
      EXPECT_TRUE(co_await TakeMoveLock(session_, intent, moved_id));
    }
    const Result<> result =
        co_await Rename(session_, {}, source, {healthy_id, "moved"}, RenameMode::kReplace);
    EXPECT_TRUE(result || HasErrorCode(result, EROFS));
    ExpectBrokenPromise(result.has_value(), "a move within set 0 fails with EROFS");
  };
  RunScenario(scenario());
}

class DeferredMoveTest : public NameFaultTest {
 protected:
  // The move of "first" into "second" has committed on set 1, and its client has died before it was settled.
  // Returns the source and the destination of a rename that would close a cycle.
  Task<std::pair<Location, Location>> DeferMoveDuringOutage() {
    const FileId healthy_id = co_await MakeDirectoryOnSet(0);
    const Location first{healthy_id, "first"};
    const Location second = FindLocation(0);
    const Location other = FindLocation(0);
    const FileId first_id = co_await MakeDirectory(first, 1);
    const FileId second_id = co_await MakeDirectory(second, 2);
    co_await MakeDirectory(other, 1);
    const Location below_first = FindLocation(0, co_await MakeDirectory({first_id, "child"}, 2));
    const Location destination = FindLocation(1, second_id);
    co_await Sleep(5s);
    SimulatedClient& mover = cluster_.AddClient("mover");
    bool is_commit_sent = false;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message);
      const auto* accept = decoded ? std::get_if<AcceptRequest>(&decoded->request) : nullptr;
      if (accept == nullptr || accept->key != MakeEntryKey(second_id, destination.name) ||
          std::exchange(is_commit_sent, true))
        return;
      for (const size_t index : {3, 4, 5}) cluster_.fabric.Block(GetServer(index).host, mover.host);
    };
    const auto move = [&]() -> Task<> {
      std::ignore = co_await Rename(mover.GetSession(), {}, first, destination, RenameMode::kReplace);
    };
    mover.tasks.Spawn(move());
    while (!is_commit_sent) co_await Sleep(1ms);
    cluster_.fabric.observe_request = nullptr;
    co_await Sleep(100ms);
    mover.Restart(CrashType::kProcess);
    for (const size_t index : {3, 4, 5}) GetServer(index).host.SetFrozen(true);
    EXPECT_TRUE(co_await Rename(session_, {}, other, {healthy_id, "other"}, RenameMode::kReplace));
    EXPECT_TRUE(
        HasErrorCode(co_await Rename(session_, {}, second, below_first, RenameMode::kReplace), EROFS));
    for (const size_t index : {3, 4, 5}) GetServer(index).host.SetFrozen(false);
    co_return std::pair(second, below_first);
  }

  Task<> ExpectNoDeferredMove() {
    const SnapshotPointer lock = (co_await session_.reader.Read(MakeMoveLockKey())).value();
    EXPECT_TRUE(std::get<Counter>(lock->value.content).deferred_moves.empty());
  }
};

TEST_F(DeferredMoveTest, DeferredMoveStillPreventsACycle) {
  const auto scenario = [&]() -> Task<> {
    const auto [source, destination] = co_await DeferMoveDuringOutage();
    co_await Sleep(1s);
    EXPECT_TRUE(
        HasErrorCode(co_await Rename(session_, {}, source, destination, RenameMode::kReplace), EINVAL));
    co_await ExpectNoDeferredMove();
  };
  RunScenario(scenario());
}

TEST_F(DeferredMoveTest, SettlementErasesTheDeferredMove) {
  const auto scenario = [&]() -> Task<> {
    co_await DeferMoveDuringOutage();
    co_await Sleep(20s);
    co_await ExpectNoDeferredMove();
  };
  RunScenario(scenario());
}

TEST_F(NameFaultTest, UndecidedChangeUnderAReleasedLockBlocksNoLaterHolder) {
  const auto scenario = [&]() -> Task<> {
    const Location location = FindLocation(0);
    co_await CreateFile(location);
    const FileId locked_id = co_await MakeUndecidedLockIntent();
    co_await SetLock(locked_id, LockMode::kUnlocked);
    co_await SetLock(locked_id, LockMode::kExclusive);
    EXPECT_TRUE(co_await UnlinkUnderLocks(location, /*starts_outage=*/false));
  };
  RunScenario(scenario());
}

TEST_F(NameFaultTest, UndecidedChangeUnderAReleasedLockBlocksNoHardLink) {
  const auto scenario = [&]() -> Task<> {
    const FileId locked_id = co_await MakeUndecidedLockIntent();
    co_await SetLock(locked_id, LockMode::kUnlocked);
    EXPECT_TRUE(co_await CreateHardLink(session_, {}, locked_id, FindLocation(0)));
  };
  RunScenario(scenario());
}

TEST_F(NameFaultTest, KnownIssueUndecidedChangeUnderAHeldLockBlocksNoChangeOnAHealthySet) {
  const auto scenario = [&]() -> Task<> {
    const Location location = FindLocation(0);
    co_await CreateFile(location);
    co_await MakeUndecidedLockIntent();
    const Result<> result = co_await UnlinkUnderLocks(location, /*starts_outage=*/false);
    EXPECT_TRUE(result || HasErrorCode(result, EROFS));
    ExpectBrokenPromise(result.has_value(), "the unlink on set 0 fails with EROFS");
  };
  RunScenario(scenario());
}

TEST_F(NameOutageWaitTest, ReceiptThatNeedsADeadSetBlocksNoRenameOnAHealthyOne) {
  const auto scenario = [&]() -> Task<> {
    const Location destination = FindLocation(0);
    const Location first_source = FindLocation(1);
    co_await CreateFile(first_source);
    EXPECT_TRUE(co_await Rename(session_, {}, first_source, destination, RenameMode::kReplace));
    co_await Sleep(2s);
    for (const size_t index : {3, 4}) GetServer(index).host.SetFrozen(true);
    // This rename commits, and its receipt displaces the file on set 1.
    const Location second_source = FindLocation(0);
    co_await CreateFile(second_source);
    EXPECT_TRUE(
        HasErrorCode(co_await Rename(session_, {}, second_source, destination, RenameMode::kReplace), EIO));
    const SnapshotPointer entry =
        (co_await session_.reader.Read(MakeEntryKey(kRootId, destination.name))).value();
    EXPECT_EQ(entry->value.GetEntry().receipts.size(), 1);
    const auto publish = [&](Session& session) -> Task<> {
      for (int count = 0; count < 4; ++count) {
        const CallContext call(session.cluster.tracer.calls);
        const Location source = FindLocation(0);
        EXPECT_TRUE(co_await Create(session, {}, source, {.mode = S_IFREG}));
        EXPECT_TRUE(co_await Rename(session, {}, source, destination, RenameMode::kReplace));
      }
    };
    const Duration start_time = simulation_.GetTrueTime();
    TaskGroup publishers(client_.host);
    for (int index = 0; index < 100; ++index)
      publishers.Spawn(publish(cluster_.AddClient(fmt::format("c{}", index)).GetSession()));
    co_await publishers.WaitForAll();
    EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, 5000);
  };
  RunScenario(scenario());
}

TEST_F(NameFaultTest, KnownIssueReceiptThatNeedsADeadSetFailsNoRenameAtTheReceiptLimit) {
  const auto scenario = [&]() -> Task<> {
    const Location source = FindLocation(0);
    const Location destination = FindLocation(0);
    for (const Location& location : {source, destination}) co_await CreateFile(location);
    const FileId unreachable_id = co_await CreateFile(FindLocation(1));
    co_await Sleep(2s);
    for (const size_t index : {3, 4}) GetServer(index).Crash(CrashType::kProcess);
    const auto fill_receipts = [&](Proposal& proposal) -> Result<> {
      std::vector<Receipt>& receipts = proposal.Modify().GetOrCreate<Entry>().receipts;
      receipts.resize(kMaxReceiptCount);
      for (Receipt& receipt : receipts) receipt.id = session_.proposer.MakeOperationId();
      receipts.front().renamed_file_id = unreachable_id;
      return {};
    };
    EXPECT_TRUE(co_await session_.proposer.Update(MakeEntryKey(kRootId, destination.name), fill_receipts));
    const Result<> result = co_await Rename(session_, {}, source, destination, RenameMode::kReplace);
    EXPECT_TRUE(result || HasErrorCode(result, EROFS));
    ExpectBrokenPromise(result.has_value(), "a rename within set 0 fails with EROFS");
  };
  RunScenario(scenario());
}

TEST_F(NameOutageWaitTest, InterruptEndsTheWaitBehindOtherChangesUnderALock) {
  const auto unlink = [&](bool is_interrupted) -> Task<> {
    CallContext call(session_.cluster.tracer.calls);
    call.is_interrupted = [is_interrupted] { return is_interrupted; };
    EXPECT_TRUE(HasErrorCode(co_await UnlinkUnderLocks(FindLocation(1), /*starts_outage=*/true), EROFS));
  };
  const auto scenario = [&]() -> Task<> {
    co_await SetLock(co_await CreateFile(FindLocation(0)), LockMode::kExclusive);
    TaskScope earlier_calls;
    for (int count = 0; count < 8; ++count) earlier_calls.Spawn(unlink(false));
    const Duration start_time = simulation_.GetTrueTime();
    co_await unlink(true);
    EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, 8000);
  };
  RunScenario(scenario());
}

TEST_F(NameOutageWaitTest, KnownIssueWriteLearnsItsOutcomeAfterManyClientsHaveWrittenItsFile) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await CreateFile(FindLocation(0));
    SimulatedClient& writer = cluster_.AddClient("writer");
    const auto write_file = [&](SimulatedClient& client) {
      return Write(client.GetSession(), {}, file_id, 0, Buffer::Copy("frame"));
    };
    EXPECT_TRUE(co_await write_file(client_));
    // The second write keeps its ballot, so the third starts with its accept.
    for (int count = 0; count < 2; ++count) {
      co_await Sleep(2s);
      EXPECT_TRUE(co_await write_file(writer));
    }
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(server.host, writer.host);
    const auto write_without_replies = [&]() -> Task<> {
      const CallContext call(writer.GetSession().cluster.tracer.calls);
      ExpectBrokenPromise(!HasErrorCode(co_await write_file(writer), EIO), "the write fails with EIO");
    };
    TaskGroup calls(client_.host);
    calls.Spawn(write_without_replies());
    co_await Sleep(500ms);
    for (size_t index = 0; index <= kMaxAuthorCount; ++index)
      EXPECT_TRUE(co_await write_file(cluster_.AddClient(fmt::format("c{}", index))));
    // The replies are lost only once the writer has closed its connections.
    co_await Sleep(Timing().connection_timeout);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(server.host, writer.host);
    co_await calls.WaitForAll();
  };
  RunScenario(scenario());
}

// The parameter is true if the commit arrives and its replies are held back, and false if it is held back
// itself.
class LostOutcomeTest : public NameOutageWaitTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(CommitArrives, LostOutcomeTest, testing::Bool());

TEST_P(LostOutcomeTest, RenameLearnsItsOutcomeAfterManyClientsHaveReplacedItsDestination) {
  Result<> result;
  const auto scenario = [&]() -> Task<> {
    SimulatedClient& publisher = cluster_.AddClient("publisher");
    Session& session = publisher.GetSession();
    const Location destination = FindLocation(0);
    const Location source{kRootId, destination.name + ".tmp"};
    const FileId file_id = (co_await Create(session, {}, source, {.mode = S_IFREG})).value().file_id;
    EXPECT_TRUE(co_await Write(session, {}, file_id, 0, Buffer::Copy("frame")));
    // The lookup also prepares, so the rename starts with its commit.
    EXPECT_TRUE(HasErrorCode(co_await LookUp(session, {}, destination, LookupPurpose::kCreate), ENOENT));
    const auto change_links = [&](auto change) {
      for (SimulatedServer& server : cluster_.servers) {
        (cluster_.fabric.*change)(server.host, publisher.host);
        if (!GetParam()) (cluster_.fabric.*change)(publisher.host, server.host);
      }
    };
    change_links(&NetworkFabric::Block);
    const auto rename = [&]() -> Task<> {
      const CallContext call(session.cluster.tracer.calls);
      result = co_await Rename(session, {}, source, destination, RenameMode::kReplace);
    };
    TaskGroup calls(client_.host);
    calls.Spawn(rename());
    co_await Sleep(7s);
    for (size_t index = 0; index <= kMaxAuthorCount; ++index) {
      co_await Execute(cluster_.AddClient(fmt::format("c{}", index)),
                       {.type = OperationType::kPublish, .location = destination});
    }
    change_links(&NetworkFabric::Unblock);
    co_await calls.WaitForAll();
    EXPECT_TRUE(HasErrorCode(co_await LookUp(session_, {}, source), ENOENT));
    EXPECT_EQ((co_await LookUp(session_, {}, destination)).value().file_id != file_id, GetParam());
  };
  RunScenario(scenario());
  EXPECT_TRUE(result) << FormatError(result.error());
}

}  // namespace
}  // namespace mendfs::simulation_name_faults_test
