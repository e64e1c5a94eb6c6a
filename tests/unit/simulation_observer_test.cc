// Lookups and listings beside clients that race for a name.
#include <gtest/gtest.h>

#include <string>

#include "client/operations.h"
#include "register/fifo_lock.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_observer_test {
namespace {

using enum OperationType;

class SimulatedObserverTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedClient& writer_ = cluster_.AddClient("writer");
  SimulatedClient& observer_ = cluster_.AddClient("observer");
};

TEST_F(SimulatedObserverTest, ReadDoesNotWaitInTheQueueOfTheWritersOnceTheReplicasAgree) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "old");
    co_await Sleep(1s);
    GetServer(2).Crash(CrashType::kProcess);
    // Stands for a long queue of writers.
    FifoLock lock(client_.GetSession().cluster, {MakeInodeKey(file_id), kRoundLockScope});
    co_await Execute(writer_, {.type = kWrite, .file_id = file_id, .bytes = "owned"});
    co_await lock.Acquire();
    cluster_.fabric.Block(writer_.host, GetServer(1).host);
    writer_.tasks.Spawn(Record(writer_, {.type = kWrite, .file_id = file_id, .bytes = "delayed"}));
    co_await Sleep(2ms);
    observer_.tasks.Spawn(Execute(observer_, {.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes}));
    co_await Sleep(20ms);
    EXPECT_FALSE(observer_.tasks.IsEmpty());
    cluster_.fabric.Unblock(writer_.host, GetServer(1).host);
    co_await Sleep(100ms);
    EXPECT_TRUE(observer_.tasks.IsEmpty());
    lock.Release();
    GetServer(2).Start();
    co_await Sleep(1s);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedObserverTest, TombstonesDoNotSplitTheListingOfASmallDirectory) {
  constexpr size_t kNameCount = 8;
  const auto scenario = [&]() -> Task<> {
    Session& session = observer_.GetSession();
    const FileId directory_id = co_await MakeDirectory({kRootId, "frames"}, 4);
    for (size_t index = 0; index < 1000; ++index) {
      const Location location{directory_id, std::to_string(index)};
      EXPECT_TRUE(co_await Create(session, {}, location, {.mode = S_IFREG}));
      if (index % (1000 / kNameCount) != 0) EXPECT_TRUE(co_await Unlink(session, {}, location));
    }
    DirectoryCursor cursor;
    const std::vector<DirectoryEntry> entries =
        (co_await ReadDirectory(session, directory_id, cursor)).value();
    EXPECT_EQ(entries.size(), kNameCount);
    EXPECT_EQ(cursor.shard_index, 4);
    for (const DirectoryEntry& entry : entries)
      EXPECT_TRUE(co_await Unlink(session, {}, {directory_id, entry.name}));
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_observer_test
