// The binary encoding, with valid and malformed input.
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"

namespace mendfs::base_codec_test {
namespace {

using namespace std::string_literals;

struct CodecItem {
  std::string name;
  std::optional<uint64_t> size;
  bool operator==(const CodecItem&) const = default;
};

struct CodecMessage {
  bool flag = false;
  std::vector<CodecItem> items;
  std::variant<std::monostate, int32_t, std::string> choice;
  bool operator==(const CodecMessage&) const = default;
};

struct CodecPayloads {
  BlobBytes first;
  BlobBytes second;
};

CodecMessage MakeMessage() { return {true, {{"a\0b"s, 7}, {"", std::nullopt}}, "text"}; }

TEST(CodecTest, RoundTripsNestedAggregates) {
  EXPECT_EQ(Decode<CodecMessage>(Encode(MakeMessage())).value(), MakeMessage());
}

TEST(CodecTest, EncodesLittleEndianIntegersAndLengthPrefixes) {
  EXPECT_EQ(Encode(uint16_t{0x0102}), "\2\1");
  EXPECT_EQ(Encode("ab"s), "\2\0\0\0ab"s);
}

TEST(CodecTest, RejectsEveryTruncation) {
  const std::string bytes = Encode(MakeMessage());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(HasErrorCode(Decode<CodecMessage>(bytes.substr(0, size)), EBADMSG)) << size;
  }
}

TEST(CodecTest, RejectsLengthsBeyondTheInput) {
  EXPECT_TRUE(HasErrorCode(Decode<std::string>(Encode(UINT32_MAX)), EBADMSG));
  EXPECT_TRUE(HasErrorCode(Decode<std::vector<CodecItem>>(Encode(UINT32_MAX)), EBADMSG));
}

TEST(CodecTest, RejectsInvalidVariantIndexes) {
  for (const int32_t index : {-1, 2, INT32_MIN}) {
    EXPECT_TRUE(HasErrorCode(Decode<std::variant<int8_t, bool>>(Encode(index) + "x"), EBADMSG)) << index;
  }
}

TEST(CodecTest, DecodesOrRejectsEverySingleByteChange) {
  const std::string bytes = Encode(MakeMessage());
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    for (int value = 0; value < 256; ++value) {
      std::string changed = bytes;
      changed[offset] = static_cast<char>(value);
      const Result<CodecMessage> message = Decode<CodecMessage>(changed);
      ASSERT_TRUE(message || HasErrorCode(message, EBADMSG)) << offset << " " << value;
    }
  }
}

TEST(CodecTest, SlicesPayloadsWithoutCopyingAndBoundsTheirSizes) {
  Encoder encoder;
  const CodecPayloads payloads{BlobBytes::ComputeChecksums("first", Buffer::Copy("abc")),
                               BlobBytes::ComputeChecksums("second", Buffer::Copy("de"))};
  encoder(payloads);
  EXPECT_EQ(encoder.blobs.size(), 2);

  const auto decode = [&](BlobList blobs) {
    return Decoder(encoder.GetFields(), std::move(blobs)).DecodeNext<CodecPayloads>();
  };
  const CodecPayloads decoded = decode({payloads.first, payloads.second}).value();
  EXPECT_EQ(decoded.first.GetView().data(), payloads.first.GetView().data());
  EXPECT_EQ(decoded.second.GetView(), "de");
  EXPECT_TRUE(HasErrorCode(decode({payloads.first}), EBADMSG));
  EXPECT_TRUE(HasErrorCode(decode({payloads.first, payloads.second.Slice(1, 1)}), EBADMSG));
}

}  // namespace
}  // namespace mendfs::base_codec_test
