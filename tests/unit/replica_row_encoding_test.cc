// The stored bytes of a replica's rows and pages. Disks hold them, so an expected encoding here never
// changes.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "replica/metadata_encoding.h"
#include "storage_fixture.h"

namespace mendfs {
namespace {

constexpr std::string_view kMetadataFormat1 =
    "0100000002000000696402000000040000000000000000000500000003000000613a31060000000000000007000000000000"
    "00080000000000000009000000000000000a0000000b000000000000000c000000000000000d0000000e000000000000000f"
    "0000000000000010000000110000000000000012000000000000000013000000";
constexpr std::string_view kMetadataFormat2 =
    "0200000002000000696402000000040000000000000000000500000003000000613a31060000000000000007000000000000"
    "00080000000000000009000000000000000a0000000b000000000000000c000000000000000d0000000e000000000000000f"
    "00000000000000100000001100000000000000120000000000000000130000001400000000000000";
constexpr std::string_view kMetadataFormat3 =
    "030000000803120269641802200430003a1b0500000003000000613a31060000000000000007000000000000004008480952"
    "3c0a0000000b000000000000000c000000000000000d0000000e000000000000000f00000000000000100000001100000000"
    "000000120000000000000058136014";
constexpr std::string_view kPage =
    "0100000009000000000000000a00000000000000000100000002000000000000000300000000000000040000000500060000"
    "000b000000";
constexpr std::string_view kRecord = "0100000002000000000000000300000000000000040000000100000005";

std::string ParseHex(std::string_view hex) { return absl::HexStringToBytes(std::string(hex)); }

template <typename T>
std::string EncodeAsHex(const T& value) {
  return absl::BytesToHexString(Encode(value));
}

TEST(RowEncodingTest, WritesAndReadsTheGoldenMetadata) {
  const ReplicaMetadata expected{.format_version = 3,
                                 .cluster_id = "id",
                                 .set_count = 2,
                                 .server_index = 4,
                                 .is_learner = false,
                                 .generation = 0,
                                 .membership = {{{{5, "a:1"}, {6}, {7}}}},
                                 .ceiling = 8,
                                 .horizon = 9,
                                 .peer_positions = {{{10, 11, 12}, {13, 14, 15}, {16, 17, 18}}},
                                 .recovery_generation = 19,
                                 .announced_position = 20};
  EXPECT_EQ(EncodeMetadata(expected), ParseHex(kMetadataFormat3));
  uint32_t format_version = 0;
  for (const std::string_view hex : {kMetadataFormat1, kMetadataFormat2, kMetadataFormat3}) {
    ReplicaMetadata metadata = DecodeMetadata(ParseHex(hex)).value();
    EXPECT_EQ(std::exchange(metadata.format_version, 3), ++format_version);
    EXPECT_EQ(std::exchange(metadata.announced_position, 20), format_version == 1 ? 0 : 20);
    EXPECT_EQ(EncodeMetadata(metadata), ParseHex(kMetadataFormat3)) << format_version;
  }
}

TEST(RowEncodingTest, MetadataKeepsUnknownFields) {
  const std::string row = ParseHex(kMetadataFormat3) + "\xf8\x07\x01";
  EXPECT_EQ(EncodeMetadata(DecodeMetadata(row).value()), row);
  EXPECT_TRUE(HasErrorCode(DecodeMetadata(row.substr(0, row.size() - 1)), EBADMSG));
}

TEST(RowEncodingTest, WritesTheGoldenPositionalRows) {
  const Version version{{1, 2, 3}, 4};
  EXPECT_EQ(EncodeAsHex(Extents{{{9, 10}, BlobId{version, 5, 6}, 11}}), kPage);
  EXPECT_EQ(EncodeAsHex(Record{version, Encode(Value())}), kRecord);
}

TEST(RowEncodingTest, UpgradeMarksTheStoreOnce) {
  SimulatedStore fixture;
  ASSERT_EQ(fixture.Reopen(), 0);
  Store& store = *fixture.store;
  store.Insert(Table::kMetadata, kMetadataKey, ParseHex(kMetadataFormat2));
  const ReplicaMetadata metadata = LoadMetadata(store, {"id", {{}, {}}}, 4).value();
  UpgradeFormat(store, metadata);
  EXPECT_EQ(store.Get(Table::kMetadata, kMetadataKey), ParseHex(kMetadataFormat3));
  fixture.Sync();
  const LogPosition position = store.GetPosition();
  UpgradeFormat(store, metadata);
  EXPECT_EQ(store.GetPosition(), position);
}

}  // namespace
}  // namespace mendfs
