#include <gmock/gmock.h>

#include "cluster/timing.h"

namespace mendfs::cluster_timing_test {
namespace {

TEST(TimingTest, DefaultsSatisfyEveryRelation) {
  const Result<> result = CheckTiming({});
  EXPECT_TRUE(result) << result.error().message;
}

TEST(TimingTest, NamesBothValuesOfAViolatedRelation) {
  const Result<> result = CheckTiming({.lease_duration = 2s});
  ASSERT_TRUE(HasErrorCode(result, EINVAL));
  EXPECT_THAT(result.error().message,
              testing::HasSubstr("lease_duration is 2000000000ns, and must be less than round_timeout"));
  EXPECT_FALSE(CheckTiming({.history_lifetime = 20s}));
  EXPECT_FALSE(CheckTiming({.server_settle_delay = 400ms}));
  EXPECT_FALSE(CheckTiming({.hedge_delay = 30ms}));
}

}  // namespace
}  // namespace mendfs::cluster_timing_test
