// The checksums of frames, messages and blobs.
#include <gtest/gtest.h>

#include <string>

#include "base/checksum.h"
#include "base/network.h"
#include "rpc/envelope.h"
#include "runtime/framing.h"
#include "storage_fixture.h"

namespace mendfs::rpc_checksum_test {
namespace {

constexpr std::string_view kBlobKey = "blob";

BlobBytes MakeBlob(size_t size) {
  return BlobBytes::ComputeChecksums(kBlobKey, Buffer::Copy(MakeBytes(1, size)));
}

std::string FlipBit(std::string bytes, size_t bit_index) {
  bytes[bit_index / 8] =
      static_cast<char>(static_cast<uint8_t>(bytes[bit_index / 8]) ^ (1U << bit_index % 8));
  return bytes;
}

std::string Concatenate(const auto& buffers) {
  std::string bytes;
  for (const Buffer& buffer : buffers) bytes += buffer.GetView();
  return bytes;
}

TEST(ChecksumTest, DetectsEveryFlippedBitAndEveryTruncationOfAMessage) {
  const BlobBytes straddling_range = MakeBlob(2 * kBlobChunkBytes).Slice(kBlobChunkBytes - 5, 10);
  const std::string message =
      Concatenate(EncodeRequest(7, AcceptRequest{.key = "key", .blobs = {MakeBlob(100), straddling_range}}));
  ASSERT_TRUE(DecodeRequest(Buffer::Copy(message)));
  const auto is_refused = [](const std::string& bytes) {
    return OpenMessage(Buffer::Copy(bytes)).FindInputError() != nullptr;
  };
  for (size_t index = 0; index < 8 * message.size(); ++index)
    EXPECT_TRUE(is_refused(FlipBit(message, index))) << index;
  for (size_t size = 0; size < message.size(); ++size)
    EXPECT_TRUE(is_refused(message.substr(0, size))) << size;
}

Result<> ParseFrame(std::string_view bytes) { return FrameParser().Parse(bytes); }

TEST(ChecksumTest, DetectsEveryFlippedBitOfAFrameHeaderBeforeItWaitsForTheBody) {
  SendQueue queue;
  queue.AppendMessage(std::array{Buffer::Copy("message")});
  const std::string header = Concatenate(queue.GetSegments()).substr(0, kFrameHeaderBytes);
  ASSERT_TRUE(ParseFrame(header));
  for (size_t index = 0; index < 8 * header.size(); ++index)
    EXPECT_TRUE(HasErrorCode(ParseFrame(FlipBit(header, index)), kCorruptionCode)) << index;
}

TEST(ChecksumTest, RefusesAnIntactFrameHeaderWithAnOversizedLength) {
  const std::string length = Encode(static_cast<uint32_t>(kMaxMessageBytes + 1));
  EXPECT_TRUE(
      HasErrorCode(ParseFrame(length + Encode(static_cast<uint32_t>(ComputeChecksum(length, 0)))), EMSGSIZE));
}

class StoredChecksumTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override { ASSERT_EQ(Reopen(), 0); }

  void FlushStore() {
    Sync();
    ASSERT_EQ(Reopen(), 0);
  }

  void ExpectValidRanges(const BlobBytes& blob) {
    for (const uint32_t offset : {0, 1, 16383, 16384, 20000, 39999}) {
      for (const uint32_t length : {1, 100, 16384, 16385, 40000}) {
        const BlobBytes range = Run(store->ReadBlob(std::string(kBlobKey), offset, length)).value();
        EXPECT_TRUE(range.GetView() == blob.GetView().substr(offset, length)) << offset << " " << length;
        EXPECT_TRUE(range.HasValidChecksums() && range.StartsAt(kBlobKey, offset)) << offset << " " << length;
      }
    }
  }
};

TEST_F(StoredChecksumTest, ReturnsValidChecksumsForEveryRangeFromMemoryAndFromDisk) {
  const BlobBytes blob = MakeBlob(40000);
  store->PutBlob(kBlobKey, blob);
  ExpectValidRanges(blob);
  FlushStore();
  ExpectValidRanges(blob);
  EXPECT_EQ(
      Run(store->ReadBlobsForRepair({std::string(kBlobKey)})).at(0).value_or(BlobBytes()).GetChecksums(),
      blob.GetChecksums());
}

// The bit flips in the server's memory, after the message has been verified.
TEST_F(StoredChecksumTest, StoresTheChecksumsOfTheWriter) {
  const BlobBytes blob = MakeBlob(40000);
  const Buffer changed_bytes = Buffer::Copy(FlipBit(std::string(blob.GetView()), 1000));
  store->PutBlob(kBlobKey, BlobBytes(blob.GetKeyChecksum(), 0, changed_bytes, blob.GetChecksums()));
  EXPECT_FALSE(Run(store->ReadBlob(std::string(kBlobKey), 100, 100)).value().HasValidChecksums());
  FlushStore();
  EXPECT_TRUE(HasErrorCode(Run(store->ReadBlob(std::string(kBlobKey), 100, 100)), ENOENT));
}

}  // namespace
}  // namespace mendfs::rpc_checksum_test
