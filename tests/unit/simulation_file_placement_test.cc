// New files go to the sets that have space, so that ENOSPC means that the cluster is full.
#include <gtest/gtest.h>

#include "client/operations.h"
#include "client/operations/get_capacity.h"
#include "simulation/slot_moves.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_file_placement_test {
namespace {

constexpr uint64_t kSmallSetBytes = uint64_t{16} << 20U;
constexpr size_t kPieceBytes = size_t{32} << 10U;

class FilePlacementTest : public testing::Test, public DirectedRun {
 protected:
  FilePlacementTest()
      : DirectedRun({.set_count = 2, .added_set_count = 1, .disk = {.capacity_bytes = kSmallSetBytes}}) {}

  void RunWhenHealed(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(admin_));
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  // As a mount does it, so the set of the file is chosen before its size is known.
  Task<Result<FileId>> WriteFile(Session& session, FileId directory_id) {
    const Location location{directory_id, std::to_string(++name_count_)};
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await Create(session, {}, location, {.mode = S_IFREG | 0644}));
    for (int index = 0; index < 4; ++index)
      CO_RETURN_IF_ERROR(co_await Write(session, {}, file.file_id, std::nullopt,
                                        Buffer::Copy(std::string(kPieceBytes, 'x'))));
    co_await Sleep(50ms);
    co_return file.file_id;
  }

  Task<> WriteUntilFull(FileId directory_id) {
    Result<FileId> result;
    while (result) result = co_await WriteFile(admin_, directory_id);
    EXPECT_EQ(result.error().code, ENOSPC) << FormatError(result.error());
  }

  Task<double> GetUsedFraction(size_t set_index) {
    const SetCapacity capacity = (co_await GetSetCapacity(admin_.cluster.GetSet(set_index))).value();
    co_return 1 - static_cast<double>(capacity.free_bytes) / static_cast<double>(capacity.total_bytes);
  }

  Session& admin_ = client_.GetSession();
  size_t name_count_ = 0;
};

TEST_F(FilePlacementTest, SetsOfUnequalSizeFillTogether) {
  for (size_t index = kReplicaCount; index < 2 * kReplicaCount; ++index)
    GetServer(index).disk.SetCapacity(3 * kSmallSetBytes);
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 2);
    while (co_await GetUsedFraction(1) < 0.5) EXPECT_TRUE(co_await WriteFile(admin_, directory_id));
    EXPECT_LT(co_await GetUsedFraction(0), 0.65);
    co_await WriteUntilFull(directory_id);
    EXPECT_GT(co_await GetUsedFraction(0), 0.95);
    EXPECT_GT(co_await GetUsedFraction(1), 0.95);
  };
  RunWhenHealed(scenario());
}

TEST_F(FilePlacementTest, DirectoryOfOneShardCanFillTheCluster) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteUntilFull(co_await MakeDirectory({kRootId, "shot"}, 1));
    EXPECT_GT(co_await GetUsedFraction(0), 0.95);
    EXPECT_GT(co_await GetUsedFraction(1), 0.95);
  };
  RunWhenHealed(scenario());
}

TEST_F(FilePlacementTest, FullClusterUsesTheFirstSlotOfAnAddedSet) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 2);
    co_await WriteUntilFull(directory_id);
    const size_t set_index = co_await AddSimulatedSet(admin_, cluster_);
    co_await MoveSlots(admin_, {kSlotCount - 1}, set_index);
    co_await Sleep(1s);
    for (Session* session : {&admin_, &cluster_.AddClient("new node").GetSession()}) {
      for (int count = 0; count < 20; ++count) {
        const Result<FileId> file_id = co_await WriteFile(*session, directory_id);
        EXPECT_EQ(GetSlot(MakeInodeKey(file_id.value_or(0))), kSlotCount - 1)
            << (file_id ? "" : FormatError(file_id.error()));
      }
    }
  };
  RunWhenHealed(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_file_placement_test
