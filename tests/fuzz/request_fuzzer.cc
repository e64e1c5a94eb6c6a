// Sends arbitrary messages to a simulated server, and gives them to the decoders of replies and values.
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "protocol/packed_rows.h"
#include "protocol/value_rules.h"
#include "rpc/call.h"
#include "support/simulated_cluster.h"

namespace mendfs {
namespace {

constexpr Timing kTiming{.lease_duration = 1ms, .server_settle_delay = 20ms, .digest_interval = 10ms};

// Prepends the checksum that OpenMessage expects, which the fuzzer could not find.
Buffer AddChecksum(std::string_view input) {
  const auto sizes = Decoder(input).DecodeNext<std::array<uint32_t, 2>>().value_or(std::array<uint32_t, 2>{});
  const std::string_view covered_bytes = input.substr(0, sizeof(sizes) + sizes[0] + sizes[1]);
  return Buffer::Adopt(Encode(ComputeChecksum(covered_bytes, 0)).append(input));
}

template <typename... RequestTypes>
void DecodeReplies(std::string_view input, const std::variant<RequestTypes...>& /*request_types*/) {
  const Buffer message = AddChecksum(input);
  ((std::ignore = OpenMessage(message).DecodeNext<typename RequestTypes::Reply>()), ...);
  ((std::ignore = Decoder(input).DecodeNext<typename RequestTypes::Reply>()), ...);
}

// Whatever decodes must encode to something that decodes to the same.
void CheckDecoders(std::string_view input) {
  DecodeReplies(input, Request());
  std::ignore = DecodePage(input);
  for (const Key& key : {MakeInodeKey(kRootId), MakeEntryKey(kRootId, "name"), MakeMoveLockKey()}) {
    const Result<Value> value = DecodeValue(key, input);
    MENDFS_CHECK(value || !DecodeValidValue(key, input));
    if (value) MENDFS_CHECK(Encode(DecodeValue(key, Encode(*value)).value()) == Encode(*value));
  }
}

// Completes a request from its fields alone, which the fuzzer can then mutate without keeping sizes in step.
void CompleteRequest(Session& session, AcceptRequest& accept) {
  const Result<Value> value = Decode<Value>(accept.record.value);
  if (!value || !accept.blobs.empty() || !IsValidKey(accept.key)) return;
  accept.record.version.ballot = session.proposer.MakeBallot(accept.key);
  for (const BlobId& id : value->new_blobs) {
    accept.blobs.push_back(BlobBytes::ComputeChecksums(MakeBlobKey(accept.key, id),
                                                       Buffer::Adopt(std::string(id.size % 64, 'x'))));
  }
}

template <typename RequestType>
Task<> SendRequest(Session& session, RequestType request) {
  if constexpr (std::is_same_v<RequestType, AcceptRequest>) CompleteRequest(session, request);
  Call call(session.cluster.GetSet(0), std::move(request));
  co_await call.GatherQuorum({});
}

// The input is a sequence of requests. Afterwards the healers get time to work on what was stored.
Task<> SendRequests(Session& session, std::string_view input) {
  co_await session.scheduler.Sleep(2 * kTiming.lease_duration + kTiming.digest_interval);
  Decoder decoder(input);
  for (Result<Request> request; (request = decoder.DecodeNext<Request>());) {
    co_await std::visit([&](auto& each) { return SendRequest(session, std::move(each)); }, *request);
  }
  co_await session.scheduler.Sleep(2 * kTiming.server_settle_delay);
}

void CheckHandlers(std::string_view input) {
  if (!Decoder(input).DecodeNext<Request>()) return;
  Simulation simulation(1);
  SimulatedCluster cluster(simulation, {.timing = kTiming});
  MENDFS_CHECK(
      simulation.Run(SendRequests(cluster.AddClient("client", Role::kAdmin).GetSession(), input), 1h));
}

std::vector<Request> MakeValidRequests() {
  const Key inode_key = MakeInodeKey(MakeFileId(1, 1, 0));
  const Key entry_key = MakeEntryKey(kRootId, "name");
  const BlobId blob{{.sequence = 1}, 0, 8};
  const Link link{GetFileId(inode_key), {}, S_IFREG};
  const Inode inode{.mode = S_IFREG, .size = 8, .extent_map = {{{.blob = blob}}, {{{0, 8}, blob}}}};
  const Entry entry{
      link, Creation{{.mode = S_IFREG}}, {{.intent_keys = {inode_key}, .displaced_link = link}}};
  std::string packed_records;
  AppendPackedRow({inode_key, Encode(Record{blob.version, Encode(Value{.content = inode})})}, packed_records);
  return {
      ReadRequest{inode_key, LeaseCondition::kIfStable, Ballot{}, false, {{entry_key, blob.version}}},
      ReadShardsRequest{{GetGuardKey(entry_key)}},
      PublishSummariesRequest{{{kRootId, {GetSlot(entry_key), 1, 1}}}},
      AcceptRequest{inode_key, {blob.version, Encode(Value{.content = inode, .new_blobs = {blob}})}},
      AcceptRequest{entry_key,
                    {blob.version, Encode(Value{entry, Intent{{}, MakeEntryKey(kRootId, "other")}})}},
      ReadBlobsRequest{inode_key, {{blob, 0, 8}}},
      ScanRequest{inode_key, entry_key, 1, GetGuardKey(entry_key)},
      LockRequest{inode_key},
      KeepOpenRequest{1, 1, {{0, 1, {link.file_id}}}},
      FindSilentHoldersRequest{inode_key},
      PageLeaseRequest{1, {inode_key}},
      ReleasePageLeaseRequest{inode_key},
      AnnounceUnlinkRequest{{inode_key, link.id, entry_key, 1}, 1},
      GetPublicationAgeRequest{0},
      CountOtherUsersRequest{1, link.file_id},
      DigestRequest{{.member_index = 2, .state = ReplicaState::kVoting}, {{inode_key, blob.version, true}}},
      CatchUpRequest{{.member_index = 2, .state = ReplicaState::kVoting}, 1, packed_records},
      FetchBlobsRequest{{MakeBlobPrefix(inode_key, blob)}},
      ReadRangeRequest{{}, entry_key, 1, {{inode_key, 1}, {entry_key, 2}}},
      FetchRequest{{inode_key, entry_key}}};
}

}  // namespace
}  // namespace mendfs

// NOLINTBEGIN(readability-identifier-naming): libFuzzer fixes the names.
extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

// Sometimes prepends a valid request, which random bytes would rarely reach.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size, unsigned seed) {
  static const std::vector<mendfs::Request> kRequests = mendfs::MakeValidRequests();
  const size_t index = seed % (32 * kRequests.size());
  if (index >= kRequests.size()) return LLVMFuzzerMutate(data, size, max_size);
  const std::string input =
      mendfs::Encode(kRequests[index]).append(reinterpret_cast<const char*>(data), size);
  return input.copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  mendfs::CheckDecoders(input);
  mendfs::CheckHandlers(input);
  return 0;
}
// NOLINTEND(readability-identifier-naming)
