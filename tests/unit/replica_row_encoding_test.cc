// The stored bytes of a replica's rows and pages. Disks hold them, so an expected encoding here never
// changes.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "server/replica/metadata_encoding.h"
#include "storage_fixture.h"

namespace mendfs::replica_row_encoding_test {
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
constexpr std::string_view kMetadataWithMembership =
    "0300000008031202696418022004300040084809523c0a0000000b000000000000000c000000000000000d0000000e000000"
    "000000000f000000000000001000000011000000000000001200000000000000581360146804722e12000000050000000300"
    "000003000000613a310006000000040000000000000000070000000500000000000000007a4c160000000000000017000000"
    "0000000018000000000000001900000000000000000000000000000000030000000000000000000000000400000000000000"
    "000000000005000000000000000082013f050000000000000000000000030000000000000000000000000400000000000000"
    "0000000000050000000000000000150000000600000003000000623a31038a0110150000000600000003000000623a310390"
    "0101";
constexpr std::string_view kPage =
    "0100000009000000000000000a00000000000000000100000002000000000000000300000000000000040000000500060000"
    "000b000000";
constexpr std::string_view kRecord = "0100000002000000000000000300000000000000040000000100000005";

std::string ParseHex(std::string_view hex) { return absl::HexStringToBytes(std::string(hex)); }

template <typename T>
std::string EncodeAsHex(const T& value) {
  return absl::BytesToHexString(Encode(value));
}

ReplicaMetadata MakeGoldenMetadata() {
  return {.format_version = 3,
          .cluster_id = "id",
          .set_count = 2,
          .server_index = 4,
          .is_learner = false,
          .member_id = 0,
          .ceiling = 8,
          .horizon = 9,
          .peer_positions = {{{10, 11, 12}, {13, 14, 15}, {16, 17, 18}}},
          .recovery_member_id = 19,
          .announced_position = 20,
          .member_index = 4,
          .membership = {18, {{{5, 3, "a:1"}, {6, 4}, {7, 5}}}}};
}

TEST(RowEncodingTest, ConvertsTheGenerationsOfEarlierMetadata) {
  uint32_t format_version = 0;
  for (const std::string_view hex : {kMetadataFormat1, kMetadataFormat2, kMetadataFormat3}) {
    ReplicaMetadata metadata = DecodeMetadata(ParseHex(hex)).value();
    EXPECT_EQ(std::exchange(metadata.format_version, 3), ++format_version);
    EXPECT_EQ(std::exchange(metadata.announced_position, 20), format_version == 1 ? 0 : 20);
    EXPECT_EQ(EncodeMetadata(metadata), EncodeMetadata(MakeGoldenMetadata())) << format_version;
  }
}

TEST(RowEncodingTest, WritesAndReadsTheGoldenMetadata) {
  ReplicaMetadata metadata = MakeGoldenMetadata();
  const Member spare{21, 6, "b:1", JoinCause::kSilence};
  metadata.vote = {{22, 23}, {24, 25}, MakeInitialMembership(1)};
  metadata.claim = {5, MakeInitialMembership(1), spare};
  metadata.predecessor = spare;
  metadata.has_old_blobs = true;
  const std::string row = ParseHex(kMetadataWithMembership);
  EXPECT_EQ(absl::BytesToHexString(EncodeMetadata(metadata)), kMetadataWithMembership);
  EXPECT_EQ(EncodeMetadata(DecodeMetadata(row).value()), row);
}

TEST(RowEncodingTest, MetadataKeepsUnknownFields) {
  const std::string row = ParseHex(kMetadataWithMembership) + "\xf8\x07\x01";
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
  ReplicaMetadata expected = MakeGoldenMetadata();
  expected.format_version = kReplicaFormatVersion;
  expected.may_have_missed_adoption = true;
  EXPECT_EQ(store.Get(Table::kMetadata, kMetadataKey), EncodeMetadata(expected));
  fixture.Sync();
  const LogPosition position = store.GetPosition();
  UpgradeFormat(store, metadata);
  EXPECT_EQ(store.GetPosition(), position);
}

}  // namespace
}  // namespace mendfs::replica_row_encoding_test
