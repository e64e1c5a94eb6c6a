// When ExpiringMap evicts an entry.
#include <gtest/gtest.h>

#include "base/expiring_map.h"

namespace mendfs::base_expiring_map_test {
namespace {

constexpr Duration kLifetime = 10s;

class ExpiringMapTest : public testing::Test {
 protected:
  void Touch(std::string_view key, Duration time) { map_.Touch(key, TimePoint(time)); }
  void Evict(Duration time, size_t max_size = SIZE_MAX) {
    map_.Evict(TimePoint(time), kLifetime, max_size, SIZE_MAX);
  }

  ExpiringMap<int> map_;
};

TEST_F(ExpiringMapTest, LifetimeOfRequeuedEntryStartsAtItsLastUse) {
  Touch("used", 0s);
  Touch("used", 1s);
  Evict(kLifetime);
  EXPECT_NE(map_.Find("used"), nullptr);
  Evict(kLifetime + 1s);
  EXPECT_EQ(map_.Find("used"), nullptr);
}

TEST_F(ExpiringMapTest, UsedEntryDoesNotDelayLaterEntry) {
  Touch("used", 0s);
  Touch("unused", 0s);
  Touch("used", 9s);
  Evict(kLifetime);
  EXPECT_NE(map_.Find("used"), nullptr);
  EXPECT_EQ(map_.Find("unused"), nullptr);
}

TEST_F(ExpiringMapTest, RefusedEvictionRestartsLifetime) {
  Touch("busy", 0s);
  map_.Evict(TimePoint(kLifetime), kLifetime, SIZE_MAX, SIZE_MAX,
             [](std::string_view, int) { return false; });
  Evict(2 * kLifetime - 1s);
  EXPECT_NE(map_.Find("busy"), nullptr);
  Evict(2 * kLifetime);
  EXPECT_EQ(map_.Find("busy"), nullptr);
}

TEST_F(ExpiringMapTest, FullMapEvictsOldestEntry) {
  Touch("old", 0s);
  Touch("new", 1s);
  Evict(2s, 1);
  EXPECT_EQ(map_.Find("old"), nullptr);
  EXPECT_NE(map_.Find("new"), nullptr);
}

}  // namespace
}  // namespace mendfs::base_expiring_map_test
