// Names that keep arriving on a full set stop before its disks are really full.
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_space_test {
namespace {

constexpr size_t kFullSet = 0;
constexpr size_t kOtherSet = 1;
constexpr uint64_t kIndexRowBytes = 1024;
constexpr uint64_t kReserveBytes = 8 * (64U << 10U);
// Twice as many rows as the reserve holds.
constexpr size_t kMaxNameCount = 2 * kReserveBytes / kIndexRowBytes;

// The operations are not recorded, so each test removes all its names.
class SimulatedSpaceTest : public testing::Test, public DirectedRun {
 protected:
  using AddName = std::function<Task<Result<>>(const Location&)>;

  SimulatedSpaceTest() : DirectedRun({.set_count = 2, .disk = {.index_row_bytes = kIndexRowBytes}}) {}

  Location MakeLocation(size_t set_index) {
    while (true) {
      Location location{kRootId, fmt::format("name{}", ++name_count_)};
      if (session_.cluster.map.GetInitialSetIndex(GetSlot(MakeEntryKey(kRootId, location.name))) == set_index)
        return location;
    }
  }

  Task<Result<>> CreateFile(Location location, uint32_t mode = S_IFREG | 0644) {
    CO_RETURN_IF_ERROR(co_await Create(session_, {}, location, {.mode = mode}));
    co_return {};
  }

  Task<Result<>> Move(Location source, Location destination) {
    co_return co_await Rename(session_, {}, source, destination, RenameMode::kReplace);
  }

  Task<Result<>> MoveFromOtherSet(Location destination) {
    const Location source = MakeLocation(kOtherSet);
    EXPECT_TRUE(co_await CreateFile(source));
    co_return co_await Move(source, destination);
  }

  Task<> FillSet() {
    co_await Sleep(5s);
    for (size_t index = 0; index < kReplicaCount; ++index)
      GetServer(index).disk.SetCapacity(GetServer(index).disk.GetUsedBytes() + kReserveBytes);
    co_await Sleep(2s);
  }

  // Calls `add_name` until it fails with ENOSPC even after the garbage of the log has been reclaimed.
  Task<> AddNamesUntilRefused(size_t set_index, AddName add_name) {
    Result<> result;
    size_t added_count = 0;
    for (; result && added_count < kMaxNameCount; ++added_count) {
      result = co_await add_name(MakeLocation(set_index));
      if (!HasErrorCode(result, ENOSPC)) continue;
      co_await Sleep(5s);
      result = co_await add_name(MakeLocation(set_index));
    }
    EXPECT_GT(added_count, 1);
    EXPECT_TRUE(HasErrorCode(result, ENOSPC)) << (result ? "no error" : FormatError(result.error()));
  }

  Task<> ExpectFreeBytesAbove(uint64_t free_bytes) {
    for (const auto& [address, status, server_index, set_state] : co_await GetServerStatuses(session_))
      EXPECT_GT(status ? status->free_bytes : 0, free_bytes) << address;
  }

  Task<> RemoveAllNames() {
    for (DirectoryCursor cursor;;) {
      const auto entries = co_await ReadDirectory(session_, kRootId, cursor);
      EXPECT_TRUE(entries);
      if (!entries || entries->empty()) co_return;
      for (const DirectoryEntry& entry : *entries) {
        const Location location{kRootId, entry.name};
        const Result<> result =
            co_await (S_ISDIR(entry.type) ? RemoveDirectory : Unlink)(session_, {}, location);
        EXPECT_TRUE(result) << FormatError(result.error());
        if (!result) co_return;
      }
    }
  }

  // Renames, repair, listing and unlink must still work after `add_name` has been refused.
  Task<> ExpectBoundedUse(size_t set_index, AddName add_name) {
    const Location file = MakeLocation(kFullSet);
    const Location replaced = MakeLocation(kFullSet);
    EXPECT_TRUE(co_await CreateFile(replaced));
    const ContentSource read_content = [content = Buffer::Copy("content")]() mutable -> Task<Result<Buffer>> {
      co_return std::exchange(content, {});
    };
    EXPECT_TRUE(co_await PublishFile(session_, {}, file, 0644, RenameMode::kReplace, read_content));
    co_await FillSet();
    co_await AddNamesUntilRefused(set_index, add_name);
    co_await ExpectFreeBytesAbove(kReserveBytes / 2);

    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await Move(file, MakeLocation(kFullSet)));
    EXPECT_TRUE(co_await MoveFromOtherSet(replaced));
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await RemoveAllNames();
    co_await Sleep(2min);
    EXPECT_TRUE(co_await add_name(MakeLocation(set_index)));
    co_await RemoveAllNames();
  }

  Session& session_ = client_.GetSession();
  size_t name_count_ = 0;
};

TEST_F(SimulatedSpaceTest, PointerCreatesStopBeforeRenamesDo) {
  const auto scenario = [&]() -> Task<> {
    co_await FillSet();
    co_await AddNamesUntilRefused(kFullSet, [&](const Location& location) { return CreateFile(location); });
    EXPECT_TRUE(co_await MoveFromOtherSet(MakeLocation(kFullSet)));
    co_await RemoveAllNames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedSpaceTest, NewFileMovesToAnotherSetAfterTheFirstRefusal) {
  Session& publisher = cluster_.AddClient("publisher").GetSession();
  Session& creator = cluster_.AddClient("creator").GetSession();
  const auto publish_file = [&](Session& session, Location location) -> Task<Result<Attributes>> {
    const ContentSource read_content = [content = Buffer::Copy("content")]() mutable -> Task<Result<Buffer>> {
      co_return std::exchange(content, {});
    };
    co_return co_await PublishFile(session, {}, location, 0644, RenameMode::kReplace, read_content);
  };
  const auto is_on_other_set = [&](const Result<Attributes>& file) {
    return file && session_.cluster.map.GetInitialSetIndex(GetSlot(MakeInodeKey(file->file_id))) == kOtherSet;
  };
  const auto scenario = [&]() -> Task<> {
    const Location published = MakeLocation(kFullSet);
    const Location created = MakeLocation(kFullSet);
    // Each session reserves its file ids now, so that no reply shows it the full set before the refusal.
    for (Session* session : {&publisher, &creator})
      EXPECT_TRUE(co_await publish_file(*session, MakeLocation(kOtherSet)));
    co_await FillSet();
    EXPECT_TRUE(is_on_other_set(co_await publish_file(publisher, published)));
    EXPECT_TRUE(is_on_other_set(co_await Create(creator, {}, created, {.mode = S_IFREG | 0644})));
    for (Session* session : {&publisher, &creator}) co_await session->Drain();
    co_await RemoveAllNames();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedSpaceTest, BoundsPointerCreates) {
  ExpectCorrectRun(
      ExpectBoundedUse(kFullSet, [&](const Location& location) { return CreateFile(location); }));
}

TEST_F(SimulatedSpaceTest, BoundsRenamesFromAnotherSet) {
  ExpectCorrectRun(
      ExpectBoundedUse(kFullSet, [&](const Location& location) { return MoveFromOtherSet(location); }));
}

TEST_F(SimulatedSpaceTest, BoundsHardLinks) {
  const auto add_link = [&](Location location) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await Create(session_, {}, MakeLocation(kOtherSet), {.mode = S_IFREG | 0644}));
    CO_RETURN_IF_ERROR(co_await CreateHardLink(session_, {}, file.file_id, location));
    co_return {};
  };
  ExpectCorrectRun(ExpectBoundedUse(kFullSet, add_link));
}

TEST_F(SimulatedSpaceTest, BoundsTheGuardsOfDirectoriesOnAnotherSet) {
  // A directory's guards are written at its first use, and otherwise in the background.
  const auto add_directory = [&](Location location) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await CreateFile(location, S_IFDIR | 0755));
    CO_RETURN_IF_ERROR(co_await LookUpEntry(session_, {}, location));
    co_return {};
  };
  ExpectCorrectRun(ExpectBoundedUse(kOtherSet, add_directory));
}

TEST_F(SimulatedSpaceTest, BoundsTheTombstonesOfRenamesWhileAServerIsDown) {
  Location source = MakeLocation(kFullSet);
  const auto move_file = [&](Location destination) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await Move(source, destination));
    source = destination;
    co_return {};
  };
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await CreateFile(source));
    co_await FillSet();
    GetServer(0).Crash(CrashType::kProcess);
    co_await AddNamesUntilRefused(kFullSet, move_file);
    co_await RemoveAllNames();
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_space_test
