// The stored bytes of values. Disks hold them, so an expected encoding here never changes: a new field gets a
// new case.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/tagged_codec.h"
#include "protocol/value_rules.h"

namespace mendfs::protocol_value_encoding_test {
namespace {

using absl::BytesToHexString;
using absl::HexStringToBytes;

constexpr std::string_view kPositionalInode =
    "01000000a4810000140000001500000016000000000000001700000000000000e8ffffffffffffff19000000000000001a00"
    "000000000000010000001b000000000000001c00000000000000010000000700000000000000010000000200000000000000"
    "03000000000000000400000005000600000008000000000000000200000009000000000000000a0000000000000000010000"
    "0002000000000000000300000000000000040000000500060000000b0000000c000000000000000d00000000000000010000"
    "00000e00000000000000060000007461726765740100000006000000757365722e610100000062010000001d000000000000"
    "001e00000000000000011f000000200000000201000000020f00000000000000100000000000000021000000000000002200"
    "000000000000230000000000000001000000000000000000000000000000000000000000000000";
constexpr std::string_view kTaggedInode =
    "050afa0108a48302101418152016281730e8ffffffffffffffff013819401a4a101b000000000000001c0000000000000052"
    "7c0a2e0700000000000000010000000200000000000000030000000000000004000000050006000000080000000000000012"
    "4809000000000000000a00000000000000000100000002000000000000000300000000000000040000000500060000000b00"
    "00000c000000000000000d000000000000000100000000180e5a06746172676574620f06000000757365722e610100000062"
    "6a2d0a101d000000000000001e000000000000001001181f202028023211020f000000000000001000000000000000702178"
    "22800123";
constexpr std::string_view kPositionalEntry =
    "0300000000280000000000000029000000000000002a00000000000000008000000080810000000000000000000000000000"
    "0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000"
    "0000000000000000000000000000000000000000000000000000000000000000000000000000000000000100000002000000"
    "000000000300000000000000010000002b000000000000002c000000000000002d0000000000000002000000020000006b31"
    "020000006b32002e000000000000002f00000000000000300000000000000000800000310000000000000032000000000000"
    "00330000000000000001000000000000000000000000000000000000000000000000";
constexpr std::string_view kTaggedEntry =
    "051a780a180828121029000000000000002a0000000000000018808002121e0a060880830252001214010000000200000000"
    "00000003000000000000001a3a0a102b000000000000002c00000000000000102d1a026b311a026b322218082e12102f0000"
    "0000000000300000000000000018808002283130322033";
constexpr std::string_view kPositionalGuard =
    "02000000003c000000000000003d00000000000000030000006b6579003e000000000000003f000000000000004000000000"
    "0000000200000041000000000000004200000000000000430000000000000044000000000000004500000000000000010000"
    "00010000000200000000000000030000000000000004000000050006000000";
constexpr std::string_view kTaggedGuard =
    "0512002a290a103c000000000000003d0000000000000012036b65791a103e000000000000003f0000000000000030403a20"
    "410000000000000042000000000000004300000000000000440000000000000040454a1e0100000002000000000000000300"
    "00000000000004000000050006000000";
constexpr std::string_view kPositionalCounter =
    "040000002c0100000000000001000000000000000000000000000000000000000000000000";
constexpr std::string_view kTaggedCounter = "05220308ac02";
constexpr std::string_view kPositionalEmpty = "0000000001000000000000000000000000000000000000000000000000";
constexpr std::string_view kTaggedEmpty = "05";

constexpr Ballot kBallot{1, 2, 3};
constexpr BlobId kBlob{{kBallot, 4}, 5, 6};

Value MakeInodeValue() {
  return {Inode{.mode = S_IFREG | 0644,
                .user_id = 20,
                .group_id = 21,
                .size = 22,
                .device = 23,
                .access_time = -24,
                .modification_time = 25,
                .change_time = 26,
                .link_ids = {{27, 28}},
                .extent_map = {{{7, kBlob, 8}}, {{{9, 10}, kBlob, 11}, {{12, 13}}}, 14},
                .symlink_target = "target",
                .extended_attributes = {{"user.a", "b"}},
                .lock_holders = {{.id = {29, 30},
                                  .family = LockFamily::kFlock,
                                  .process_id = 31,
                                  .renewal_count = 32,
                                  .close_state = CloseState::kClosing,
                                  .locks = {{LockMode::kExclusive, {15, 16}}}}},
                .parent_id = 33,
                .move_sequence = 34,
                .overridden_shard_time = 35}};
}

Value MakeEntryValue() {
  return {Entry{Link{40, {41, 42}, S_IFREG},
                Creation{{.mode = S_IFREG | 0600}, kBallot},
                {{{43, 44}, 45, {"k1", "k2"}, Link{46, {47, 48}, S_IFREG}, 49, 50}},
                51}};
}

struct GoldenValue {
  Value value;
  std::string_view positional;
  std::string_view tagged;
};

std::vector<GoldenValue> MakeGoldenValues() {
  const Value guard{Guard{}, Intent{{60, 61}, "key", {{62, 63}}}, 64, {{65, 66}, {67, 68}}, 69, {kBlob}};
  return {{MakeInodeValue(), kPositionalInode, kTaggedInode},
          {MakeEntryValue(), kPositionalEntry, kTaggedEntry},
          {guard, kPositionalGuard, kTaggedGuard},
          {{Counter{300}}, kPositionalCounter, kTaggedCounter},
          {{}, kPositionalEmpty, kTaggedEmpty}};
}

std::string Reencode(std::string_view hex) {
  const Result<Value> value = Decode<Value>(HexStringToBytes(std::string(hex)));
  return value ? BytesToHexString(Encode(*value)) : value.error().message;
}

TEST(ValueEncodingTest, WritesAndReadsTheGoldenBytes) {
  for (const auto& [value, positional, tagged] : MakeGoldenValues()) {
    EXPECT_EQ(BytesToHexString(Encode(value)), tagged);
    EXPECT_EQ(Reencode(tagged), tagged);
    EXPECT_EQ(Reencode(positional), tagged);
  }
}

TEST(ValueEncodingTest, WritesTheGoldenBytesOfChangeClocks) {
  Inode inode;
  inode.overridden_change_clock = 1;
  inode.change_clock = 2;
  EXPECT_EQ(BytesToHexString(Encode(Value{inode})), "050a085200880101900102");
  EXPECT_EQ(BytesToHexString(Encode(Value{Entry{.change_clock = 3}})), "051a022803");
}

TEST(ValueEncodingTest, ComparesValuesAcrossEncodings) {
  const std::vector<GoldenValue> values = MakeGoldenValues();
  for (const GoldenValue& first : values) {
    const std::string positional = HexStringToBytes(std::string(first.positional));
    for (const GoldenValue& second : values)
      EXPECT_EQ(AreEqualValues(positional, Encode(second.value)), &first == &second);
    EXPECT_FALSE(AreEqualValues(positional, ""));
  }
  EXPECT_FALSE(AreEqualValues(Encode(Value()), Encode(Value()) + "\xf8\x07\x01"));
}

TEST(ValueEncodingTest, KeepsUnknownFieldsOfEveryWireType) {
  // Field 127 as a varint, 8 bytes, a string and 4 bytes.
  const std::string unknown =
      "f80701"
      "f9070102030405060708"
      "fa07026162"
      "fd0701020304";
  EXPECT_EQ(Reencode("05" + unknown + "3001"), "053001" + unknown);
  EXPECT_EQ(Reencode("051218" + unknown), "051218" + unknown);
}

TEST(ValueEncodingTest, RefusesMalformedInput) {
  for (const char* hex : {"",                            // No record.
                          "06",                          // Neither encoding.
                          "0500",                        // Field number 0.
                          "0533",                        // A group.
                          "053080",                      // A truncated varint.
                          "0530ffffffffffffffffffff01",  // A varint of 11 bytes.
                          "053200",                      // A number as bytes.
                          "050801",                      // A message as a number.
                          "050a05",                      // A length beyond the input.
                          "050affffffff0f",              // The largest length.
                          "050a025a0161",                // A length beyond its message.
                          "05fa0705",                    // A truncated unknown field.
                          "050a06088080808010",          // A mode of 33 bits.
                          "053a0100",                    // A part of an author.
                          "054a0100",                    // A part of a blob id.
                          "052a030a0100",                // A short intent id.
                          "051a191217121500000000000000000000000000000000000000000000"}) {  // A long ballot.
    EXPECT_TRUE(HasErrorCode(Decode<Value>(HexStringToBytes(hex)), EBADMSG)) << hex;
  }
}

TEST(ValueEncodingTest, RefusesTruncatedValues) {
  for (const std::string_view hex : {kPositionalInode, kPositionalEntry, kTaggedInode, kTaggedEntry}) {
    const std::string bytes = HexStringToBytes(std::string(hex));
    for (size_t size = 2; size < bytes.size(); ++size)
      EXPECT_TRUE(HasErrorCode(Decode<Value>(bytes.substr(0, size)), EBADMSG)) << size;
  }
}

TEST(ValueEncodingTest, ChangedByteGivesAnErrorOrAStableValue) {
  for (const GoldenValue& golden : MakeGoldenValues()) {
    const std::string bytes = Encode(golden.value);
    for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
      std::string changed = bytes;
      changed[bit_index / 8] =
          static_cast<char>(static_cast<uint8_t>(bytes[bit_index / 8]) ^ (1U << bit_index % 8));
      if (const Result<Value> value = Decode<Value>(changed))
        EXPECT_EQ(Encode(DecodeTrusted<Value>(Encode(*value))), Encode(*value)) << bit_index;
    }
  }
}

TEST(ValueEncodingTest, BoundsAListOfEmptyMessages) {
  Value value{Entry{.receipts = std::vector<Receipt>(kMaxMessageListSize)}};
  EXPECT_TRUE(Decode<Value>(Encode(value)));
  value.GetOrCreate<Entry>().receipts.emplace_back();
  EXPECT_TRUE(HasErrorCode(Decode<Value>(Encode(value)), EBADMSG));
}

// A lock holder without ranges is the smallest positional element of a list, and grows most with tags.
TEST(ValueEncodingTest, LargestPositionalValueCanBeRewritten) {
  constexpr size_t kPositionalHolderBytes = 30;
  const LockHolder holder{.family = LockFamily{UINT8_MAX},
                          .process_id = UINT32_MAX,
                          .renewal_count = UINT32_MAX,
                          .close_state = CloseState{UINT8_MAX}};
  const std::string bytes =
      Encode(Value{.content = Inode{.lock_holders = {(size_t{4} << 20U) / kPositionalHolderBytes, holder}},
                   .authors = std::vector<OperationId>(kMaxAuthorCount)});
  EXPECT_LE(bytes.size(), kMaxValueBytes);
  EXPECT_TRUE(Decode<Value>(bytes));
}

TEST(ValueEncodingTest, PositionalValueWithTrailingBytesIsReadableButInvalid) {
  const std::string bytes = HexStringToBytes(std::string(kPositionalCounter));
  EXPECT_TRUE(DecodeValidValue(MakeMoveLockKey(), bytes));
  EXPECT_TRUE(DecodeValue(MakeMoveLockKey(), bytes + "x"));
  EXPECT_FALSE(DecodeValidValue(MakeMoveLockKey(), bytes + "x"));
}

}  // namespace
}  // namespace mendfs::protocol_value_encoding_test
