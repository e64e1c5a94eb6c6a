// A real server answers malformed requests of an authenticated client with an error, and keeps serving.
#include <gtest/gtest.h>

#include "mendfs/blocking_client.h"
#include "rpc/envelope.h"
#include "unit/thread_cluster.h"

namespace mendfs::server_malformed_request_test {
namespace {

constexpr RequestId kRequestId = 100;

class MalformedRequestTest : public testing::Test, public ConnectionHandler {
 public:
  void SetUp() override { ASSERT_TRUE(client.PublishFile("/frame", "content")); }

  void Send(const std::string& message) { connection->Send(std::array{Buffer::Copy(message)}); }

  // Returns the status of the next reply.
  Status Exchange(const std::string& message) {
    statuses.clear();
    Send(message);
    EXPECT_TRUE(loop.RunUntilComplete(WaitForReply()));
    return statuses.empty() ? Status::kUnreachable : statuses.front();
  }

  Task<bool> WaitForReply() { co_return co_await reply_received.Wait(loop.GetTime() + 60s); }

  void HandleMessage(Buffer message) override {
    statuses.push_back(OpenMessage(message).DecodeNext<ReplyHeader>().value().status);
    reply_received.NotifyAll();
  }

  void HandleClose(const Error& error) override { ADD_FAILURE() << FormatError(error); }

  ThreadCluster cluster;
  const Config config = LoadConfig(cluster.GetConfigPath()).value();
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  EventLoop loop;
  Signal reply_received{loop};
  std::vector<Status> statuses;
  TcpNetwork network{loop, config.MakeNetworkOptions(Role::kClient).value()};
  const std::unique_ptr<Connection> connection = network.Connect(
      config.GetServerAddress(0), config.cluster_map.MakeServerIdentity(0, Timing().lease_duration), *this);
};

std::string MakeMessage(std::string_view fields) {
  Encoder encoder;
  encoder(MessageHeader{});
  encoder.WriteBytes(fields.data(), fields.size());
  return std::string(FinishMessage(encoder).front().GetView());
}

std::string EncodeFields(const Request& request) {
  return std::string(EncodeRequest(kRequestId, request).front().GetView().substr(sizeof(MessageHeader)));
}

std::vector<Request> MakeClientRequests() {
  const Key key = MakeInodeKey(MakeFileId(1000, 1, 0));
  const Version version{.ballot = {.clock = Clock{1} << 61U, .proposer = 1}, .sequence = 1};
  const Value value{.content = Inode{.mode = S_IFREG}};
  return {ReadRequest{.key = key, .ballot = version.ballot},
          AcceptRequest{.key = key, .record = {version, Encode(value)}},
          ReadBlobsRequest{.key = key, .ranges = {{.blob = {version, 0, 8}, .length = 8}}},
          ScanRequest{.begin = key, .guard_key = MakeGuardKey(kRootId, 0)},
          LockRequest{.key = key, .owner = 1},
          RenewLockRequest{.key = key, .owner = 1},
          UnlockRequest{
              .key = key, .owner = 1, .transfer = BallotTransfer{version.ballot, {version, Encode(value)}}},
          ReleaseLeasesRequest{.keys = {key}},
          RecallLeasesRequest{.key = key}};
}

TEST_F(MalformedRequestTest, RefusesTruncatedRequests) {
  for (const Request& request : MakeClientRequests()) {
    const std::string fields = EncodeFields(request);
    for (size_t size = 0; size < fields.size(); ++size) {
      ASSERT_EQ(Exchange(MakeMessage(fields.substr(0, size))), Status::kMalformed) << request.index();
    }
  }
  EXPECT_EQ(Exchange(MakeMessage(Encode(UINT32_MAX))), Status::kMalformed);
  EXPECT_EQ(Exchange(MakeMessage(std::string(kMaxMessageBytes - sizeof(MessageHeader), '\xff'))),
            Status::kMalformed);
  EXPECT_EQ(client.ReadFile("/frame").value(), "content");
}

TEST_F(MalformedRequestTest, RefusesUnknownRequestsAndIgnoresUnknownFields) {
  for (const uint16_t code : {99, 1000, UINT16_MAX}) {
    EXPECT_EQ(Exchange(MakeMessage(Encode(kRequestId) + Encode(code) + "body")), Status::kUnknownRequest)
        << code;
  }
  // It expects no reply, so the next reply is that of the read.
  Send(MakeMessage(Encode(kUnsolicitedId) + Encode(uint16_t{1000})));
  const std::string unknown_field = "\xf8\x07\x01";
  EXPECT_EQ(Exchange(MakeMessage(EncodeFields(ReadRequest{.key = MakeInodeKey(kRootId)}) + unknown_field)),
            Status::kOk);
}

TEST_F(MalformedRequestTest, RefusesInvalidKeysAndAdministrativeRequests) {
  for (const Request& request :
       std::vector<Request>{ReadRequest{}, ReadRequest{.key = MakeInodeKey(kRootId), .renewals = {{}}},
                            ReadRequest{.key = MakeInodeKey(kRootId),
                                        .renewals = {kMaxRenewalCount + 1, {MakeInodeKey(kRootId)}}},
                            AcceptRequest{}, ReadBlobsRequest{}}) {
    EXPECT_EQ(Exchange(MakeMessage(EncodeFields(request))), Status::kMalformed) << request.index();
  }
  for (const Request& request : std::vector<Request>{HealBarrierRequest{}, MergeMembershipRequest{}}) {
    EXPECT_EQ(Exchange(MakeMessage(EncodeFields(request))), Status::kForbidden) << request.index();
  }
  EXPECT_EQ(client.ReadFile("/frame").value(), "content");
}

TEST_F(MalformedRequestTest, AnswersEveryRequestWithOneChangedByte) {
  for (const Request& request : MakeClientRequests()) {
    const std::string fields = EncodeFields(request);
    for (size_t offset = sizeof(RequestId); offset < fields.size(); ++offset) {
      for (const char byte : {'\x00', '\x01', '\x7f', '\xff'}) {
        std::string changed = fields;
        changed[offset] = byte;
        ASSERT_LT(Exchange(MakeMessage(changed)), Status::kUnsent) << request.index() << " " << offset;
      }
    }
  }
  EXPECT_EQ(client.ReadFile("/frame").value(), "content");
  EXPECT_TRUE(client.PublishFile("/next", "content"));
}

}  // namespace
}  // namespace mendfs::server_malformed_request_test
