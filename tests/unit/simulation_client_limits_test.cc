// The real client stays within the limits that servers enforce, and a faulty one cannot exhaust the clock.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/task_group.h"
#include "client/inodes.h"
#include "rpc/call.h"
#include "server/replica/clock_limit.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_client_limits_test {
namespace {

const Credentials kCredentials;

class SimulatedClientLimitsTest : public testing::Test, public DirectedRun {
 protected:
  SimulatedClientLimitsTest()
      : DirectedRun({.set_count = 2, .disk = {.capacity_bytes = uint64_t{4} << 30U}}) {}

  // Stores a file of full pages, whose extents are the bytes at even offsets.
  Task<FileId> MakeFragmentedFile(uint64_t page_count) {
    const FileId file_id = (co_await Create(session_, {}, {kRootId, "file"}, {S_IFREG})).value().file_id;
    for (uint64_t index = 0; index < page_count; ++index) {
      EXPECT_TRUE(co_await UpdateInode(session_, file_id, [&](Proposal& proposal, const Inode&) -> Result<> {
        Inode& inode = ModifyInode(proposal);
        const BlobId blob = proposal.AddBlob(Buffer::Copy("x"));
        const uint64_t begin = inode.size;
        Extents extents;
        for (; extents.size() < kMaxPageExtentCount; inode.size += 2)
          extents.push_back({{inode.size, inode.size + 1}, blob});
        inode.extent_map.pages.push_back(
            {begin, proposal.AddBlob(Buffer::Adopt(Encode(extents))), extents.size()});
        return {};
      }));
    }
    co_return file_id;
  }

  Task<> RemoveFile() {
    EXPECT_TRUE(co_await CheckConsistency(session_));
    EXPECT_TRUE(co_await Unlink(session_, {}, {kRootId, "file"}));
  }

  static Task<bool> RaiseClock(Session& session, Clock clock) {
    const ReadRequest request{.key = MakeInodeKey(MakeFileId(1, 1, 0)), .ballot = Ballot{.clock = clock}};
    co_return (co_await CallReplica(session.cluster.GetSet(0), 0, request)).has_value();
  }

  Session& session_ = client_.GetSession();
};

// Their pages total 27 MB, which is more than a message.
TEST_F(SimulatedClientLimitsTest, MergesTheMostEditsOnAsManyFullPages) {
  constexpr uint64_t kPageSpan = 2 * kMaxPageExtentCount;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFragmentedFile(kMaxEditCount);
    EXPECT_TRUE(
        co_await UpdateInode(session_, file_id, [&](Proposal& proposal, const Inode& inode) -> Result<> {
          for (uint64_t offset = 0; offset < inode.size; offset += kPageSpan)
            ModifyInode(proposal).extent_map.edits.push_back({{offset, offset + 1}});
          return {};
        }));
    const uint64_t offset = (kMaxEditCount - 1) * kPageSpan;
    EXPECT_TRUE(co_await Write(session_, {}, file_id, offset + 1, Buffer::Copy("y")));
    EXPECT_EQ((co_await Read(session_, file_id, offset, 3)).value().GetView(), std::string_view("\0yx", 3));
    co_await RemoveFile();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedClientLimitsTest, ThousandsOfConcurrentWritersOfOneFileSucceed) {
  constexpr uint64_t kClientCount = 100;
  constexpr uint64_t kWriterCount = 4000;
  constexpr uint64_t kStride = 64;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFragmentedFile(kWriterCount * kStride / (2 * kMaxPageExtentCount));
    TaskGroup writers(client_.host);
    for (uint64_t client_index = 0; client_index < kClientCount; ++client_index) {
      Session& session = cluster_.AddClient(fmt::format("writer{}", client_index)).GetSession();
      for (uint64_t index = client_index; index < kWriterCount; index += kClientCount)
        writers.Spawn(Write(session, kCredentials, file_id, (index * kStride) + 1, Buffer::Copy("y")));
    }
    const Result<> result = co_await writers.Join();
    EXPECT_TRUE(result) << FormatError(result.error());
    for (uint64_t index = 0; index < kWriterCount; index += 7)
      EXPECT_EQ((co_await Read(session_, file_id, index * kStride, 3)).value().GetView(), "xyx");
    co_await RemoveFile();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedClientLimitsTest, RepeatedStepsRaiseTheClockAtABoundedRate) {
  const auto scenario = [&]() -> Task<> {
    Session& faulty = cluster_.AddClient("faulty").GetSession();
    const Duration start_time = simulation_.GetTrueTime();
    EXPECT_TRUE(co_await RaiseClock(faulty, ClockLimit::kMaxFreeClock));
    for (Clock step = Clock{1} << 50U; step > 0; step /= 2) {
      for (int count = 0; count < 50; ++count)
        co_await RaiseClock(faulty, faulty.cluster.clock.Tick() + step);
    }
    const Duration gain(faulty.cluster.clock.Tick() - ClockLimit::kMaxFreeClock);
    EXPECT_LT(gain, ClockLimit::kMaxStep + 2 * (simulation_.GetTrueTime() - start_time));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedClientLimitsTest, OtherSetsFollowAClockThatWasRaisedBeyondTheirLimit) {
  const auto scenario = [&]() -> Task<> {
    Session& faulty = cluster_.AddClient("faulty").GetSession();
    EXPECT_TRUE(co_await RaiseClock(faulty, ClockLimit::kMaxFreeClock));
    co_await Sleep(2 * ClockLimit::kMaxStep);
    for (int index = 0; index < 16; ++index) co_await MakeFile({kRootId, std::to_string(index)}, "content");
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_client_limits_test
