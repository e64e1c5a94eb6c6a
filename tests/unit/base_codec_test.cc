// The binary encoding, with valid and malformed input.
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"

namespace mendfs {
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
  Buffer first;
  Buffer second;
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
  encoder(CodecPayloads{Buffer::Copy("abc"), Buffer::Copy("de")});
  EXPECT_EQ(encoder.payloads.size(), 2);

  const Buffer payloads = Buffer::Copy("abcde");
  const CodecPayloads decoded = Decoder(encoder.GetFields(), payloads).DecodeNext<CodecPayloads>().value();
  EXPECT_EQ(decoded.first.GetView().data(), payloads.GetView().data());
  EXPECT_EQ(decoded.second.GetView(), "de");
  EXPECT_TRUE(
      HasErrorCode(Decoder(encoder.GetFields(), payloads.Slice(1)).DecodeNext<CodecPayloads>(), EBADMSG));
}

}  // namespace
}  // namespace mendfs
