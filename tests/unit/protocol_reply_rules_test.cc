// A reply that would make its caller overflow, abort or loop is refused.
#include <gtest/gtest.h>

#include "base/key_order.h"
#include "protocol/reply_rules.h"

namespace mendfs::protocol_reply_rules_test {
namespace {

template <typename RequestType>
bool IsAccepted(const typename RequestType::Reply& reply) {
  return IsWellFormedReply(std::type_identity<RequestType>(), reply);
}

TEST(ReplyRulesTest, RefusesInvalidKeys) {
  const Key key = MakeInodeKey(kRootId);
  const ScanRow row{key, {{.sequence = 1}}};
  EXPECT_TRUE(IsAccepted<ScanRequest>({{row}, GetSuccessorKey(key)}));
  EXPECT_FALSE(IsAccepted<ScanRequest>({{row}, key}));
  EXPECT_FALSE(IsAccepted<ScanRequest>({{}, key}));
  EXPECT_FALSE(IsAccepted<ScanRequest>({{row, row}}));
  EXPECT_FALSE(IsAccepted<ScanRequest>({{{"x", row.record}}}));
  EXPECT_TRUE(IsAccepted<ListBlobsRequest>({MakeBlobPrefix(key, {})}));
  EXPECT_FALSE(IsAccepted<ListBlobsRequest>({BlobPrefix{key}}));
  EXPECT_TRUE(IsAccepted<ListAuditsRequest>({key}));
  EXPECT_FALSE(IsAccepted<ListAuditsRequest>({Key()}));
}

TEST(ReplyRulesTest, RefusesNumbersThatWouldOverflow) {
  EXPECT_TRUE(IsAccepted<ReadRequest>({}));
  EXPECT_FALSE(IsAccepted<ReadRequest>({.horizon = UINT64_MAX}));
  EXPECT_FALSE(IsAccepted<ReadRequest>({.lease_nanoseconds = INT64_MAX}));
  EXPECT_FALSE(IsAccepted<ReadRequest>({.shard = {.outgoing_count = INT64_MIN}}));
  EXPECT_FALSE(IsAccepted<ReadRequest>({.renewal_nanoseconds = {INT64_MAX}}));
  EXPECT_FALSE(IsAccepted<ReadShardsRequest>({{.outgoing_count = -1}}));
  EXPECT_FALSE(IsAccepted<AcceptRequest>({.observed_clock = UINT64_MAX}));
  EXPECT_FALSE(IsAccepted<FetchRequest>({FetchedRecord{.record = {{{.clock = UINT64_MAX}}}}}));
}

}  // namespace
}  // namespace mendfs::protocol_reply_rules_test
