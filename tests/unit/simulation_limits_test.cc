// A server stays within its memory and keeps serving, whatever an authenticated client sends.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "protocol/value_rules.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_limits_test {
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

TEST_F(SimulatedLimitsTest, RefusesAValueWithAClockNearTheMaximum) {
  constexpr OperationId kId{kMaxClock, 1};
  const Key entry_key = MakeEntryKey(kRootId, "name");
  const Link link{GetFileId(key_), {}, S_IFREG};
  const Link late_link{link.file_id, kId, S_IFREG};
  const std::vector<std::pair<Key, Value>> records = {
      {key_, {.intent = Intent{kId, entry_key}}},
      {MakeGuardKey(link.file_id, 0), {.intent = Intent{{}, entry_key, kId}}},
      {entry_key, {.fence = kMaxClock}},
      {entry_key, {.fence = UINT64_MAX}},
      {entry_key, {.authors = {kId}}},
      {entry_key, {.horizon = kMaxClock}},
      {entry_key, {Entry{late_link}}},
      {entry_key, {Entry{link, Creation{{.mode = S_IFREG}, {.clock = kMaxClock}}}}},
      {entry_key, {Entry{link, Creation{{.mode = S_IFREG, .link_ids = {kId}}}}}},
      {entry_key, {Entry{.receipts = {{kId}}}}},
      {entry_key, {Entry{.receipts = {{.displaced_link = late_link}}}}},
      {key_, {Inode{.mode = S_IFREG, .link_ids = {kId}}}},
      {key_, {Inode{.mode = S_IFREG, .lock_holders = {{kId}}}}}};
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 0; index < records.size(); ++index) {
      const auto& [key, value] = records[index];
      EXPECT_TRUE(DecodeValidValue(key, Encode(value))) << index;
      const Version version{client_.GetSession().proposer.MakeBallot(key), 1};
      EXPECT_EQ(co_await Send(client_, AcceptRequest{key, {version, Encode(value)}}), Status::kMalformed)
          << index;
    }
    co_await MakeFile({kRootId, "name"}, "content");
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLimitsTest, ClocksPassAnAcceptedFenceEvenAfterAPowerCut) {
  const auto scenario = [&]() -> Task<> {
    const auto raise_fence = [](Proposal& proposal) -> Result<> {
      proposal.Modify().fence = kMaxClock / 4;
      return {};
    };
    EXPECT_TRUE(co_await client_.GetSession().proposer.Update(MakeEntryKey(kRootId, "name"), raise_fence));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Execute(cluster_.AddClient("other"), {.type = kPublish, .location = {kRootId, "name"}});
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLimitsTest, ClientDoesNotAdoptAnUnknownEpochFromACreation) {
  const auto scenario = [&]() -> Task<> {
    Session& session = client_.GetSession();
    const Key entry_key = MakeEntryKey(kRootId, "name");
    Entry entry{Link{GetFileId(key_), {}, S_IFREG}, Creation{{.mode = S_IFREG}, {.epoch = 1, .clock = 1}}};
    const auto store_entry = [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = entry;
      return {};
    };
    EXPECT_TRUE(co_await session.proposer.Update(entry_key, store_entry));
    SimulatedClient& other = cluster_.AddClient("other");
    EXPECT_FALSE(co_await LookUpEntry(other.GetSession(), {}, {kRootId, "name"}));
    co_await Execute(other, {.type = kPublish, .location = {kRootId, "file"}});
    entry = {};
    EXPECT_TRUE(co_await session.proposer.Update(entry_key, store_entry));
  };
  ExpectCorrectRun(scenario());
}

// Sends without the window of a Channel.
class UnlimitedSender final : public ConnectionHandler {
 public:
  UnlimitedSender(NetworkFabric& fabric, SimulatedHost& host, ReplicaSet& set)
      : network_(fabric, host, Role::kClient),
        reply_received_(host),
        connection_(network_.Connect(set.GetChannel(0).GetAddress(), set.MakeIdentity(0), *this)) {}

  Task<Status> Send(const Request& request) {
    const RequestId id = ++last_id_;
    connection_->Send(EncodeRequest(id, request));
    while (!statuses_.contains(id)) co_await reply_received_.Wait();
    co_return statuses_[id];
  }

  void CancelLastRequest() { connection_->Send(EncodeRequest(kUnsolicitedId, CancelRequest{last_id_})); }

 private:
  void HandleMessage(Buffer message) override {
    const ReplyHeader header = OpenMessage(message).DecodeNext<ReplyHeader>().value();
    statuses_[header.id] = header.status;
    reply_received_.NotifyAll();
  }

  void HandleClose(const Error& error) override { ADD_FAILURE() << FormatError(error); }

  SimulatedNetwork network_;
  Signal reply_received_;
  RequestId last_id_ = kPingId;
  std::map<RequestId, Status> statuses_;
  std::unique_ptr<Connection> connection_;
};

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
    UnlimitedSender sender(cluster_.fabric, client_.host, client_.GetSession().cluster.GetSet(0));
    size_t refused_count = 0;
    const auto read = [&]() -> Task<> {
      refused_count += co_await sender.Send(request) == Status::kBusy ? 1 : 0;
    };
    TaskGroup reads(client_.host);
    for (size_t index = 0; index < kRequestCount; ++index) reads.Spawn(read());
    co_await Sleep(1ms);
    EXPECT_EQ(co_await Send(cluster_.AddClient("other"), request), Status::kOk);
    co_await reads.WaitForAll();
    EXPECT_GT(refused_count, kRequestCount * 3 / 4);
    EXPECT_EQ(co_await sender.Send(request), Status::kOk);

    refused_count = 0;
    reads.Spawn(read());
    sender.CancelLastRequest();
    co_await reads.WaitForAll();
    EXPECT_EQ(refused_count, 1) << "a cancelled read must be answered without its bytes";
    GetServer(0).disk.SetMaxLatency(1ms);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_limits_test
