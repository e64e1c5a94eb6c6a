// A server stays within its memory and keeps serving, whatever an authenticated client sends.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs {
namespace {

using enum OperationType;

class SimulatedLimitsTest : public testing::Test, public DirectedRun {
 protected:
  template <typename RequestType>
  Task<Status> Send(SimulatedClient& client, RequestType request) {
    const auto outcome = co_await CallReplica(client.GetSession().cluster.GetSet(0), 0, std::move(request));
    co_return outcome ? Status::kOk : outcome.error();
  }

  const Key key_ = MakeInodeKey(MakeFileId(1, 1, 0));
};

TEST_F(SimulatedLimitsTest, RefusesAValueThatNoReplyCouldCarry) {
  const auto scenario = [&]() -> Task<> {
    const Value value{Inode{.mode = S_IFLNK, .symlink_target = std::string(kMaxMessageBytes - 1024, 'x')}};
    const Version version{client_.GetSession().proposer.MakeBallot(key_), 1};
    EXPECT_EQ(co_await Send(client_, AcceptRequest{key_, {version, Encode(value)}}), Status::kMalformed);
    EXPECT_EQ(co_await Send(client_, FetchRequest{std::vector(kMaxBatchCount + 1, key_)}),
              Status::kMalformed);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLimitsTest, OneBallotCannotExhaustTheClock) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_EQ(co_await Send(client_, ReadRequest{.key = key_, .ballot = Ballot{.clock = kMaxClock}}),
              Status::kMalformed);
    co_await MakeFile({kRootId, "file"}, "content");
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLimitsTest, BoundsTheRepliesThatOneConnectionWaitsFor) {
  constexpr size_t kRequestCount = 200;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "content");
    co_await Sleep(1s);
    const Key key = MakeInodeKey(file_id);
    const SnapshotPointer snapshot = (co_await client_.GetSession().reader.Read(key)).value();
    const BlobId blob = snapshot->value.FindInode()->extent_map.edits.front().blob.value_or(BlobId{});
    const ReadBlobsRequest request{key, {{blob, 0, kMaxBatchBytes}}};

    GetServer(0).disk.SetMaxLatency(500ms);
    size_t refused_count = 0;
    const auto read = [&]() -> Task<> {
      refused_count += co_await Send(client_, request) == Status::kBusy ? 1 : 0;
    };
    TaskGroup reads(client_.host);
    for (size_t index = 0; index < kRequestCount; ++index) reads.Spawn(read());
    co_await Sleep(1ms);
    EXPECT_EQ(co_await Send(cluster_.AddClient("other"), request), Status::kOk);
    co_await reads.WaitForAll();
    EXPECT_GT(refused_count, kRequestCount * 3 / 4);
    EXPECT_EQ(co_await Send(client_, request), Status::kOk);
    GetServer(0).disk.SetMaxLatency(1ms);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs
