// The Bloom filter over the index's keys, across rebuilds that run beside commits.
#include <gtest/gtest.h>

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "server/disk/key_filter.h"

namespace mendfs::disk_key_filter_test {
namespace {

constexpr char kTable = 1;

// The index holds the keys "first_key_" to "end_key_ - 1".
class KeyFilterTest : public testing::Test {
 protected:
  bool ScanKeys(const std::function<bool(char, std::string_view)>& visit) {
    const uint64_t end = end_key_;
    for (uint64_t key = first_key_; key < end; ++key) {
      if (!visit(kTable, std::to_string(key)) || is_scan_failing_) return false;
    }
    return true;
  }

  KeyFilter OpenFilter() {
    return {[this](const auto& visit) { return ScanKeys(visit); }, end_key_ - first_key_,
            uint64_t{64} << 20U};
  }

  void CommitKeys(KeyFilter& filter, uint64_t count) {
    std::vector<std::string> keys;
    std::vector<IndexChange> changes;
    changes.reserve(count);
    for (uint64_t key = end_key_; key < end_key_ + count; ++key) keys.push_back(std::to_string(key));
    for (const std::string& key : keys) changes.push_back({kTable, key, "value"});
    ASSERT_TRUE(filter.AddKeys(changes, [&] {
      end_key_ += count;
      return Result<>();
    }));
  }

  static uint64_t CountPositives(const KeyFilter& filter, uint64_t begin, uint64_t end) {
    uint64_t count = 0;
    for (uint64_t key = begin; key < end; ++key)
      count += filter.MayContain(kTable, std::to_string(key)) ? 1 : 0;
    return count;
  }

  std::atomic<uint64_t> first_key_ = 0;
  std::atomic<uint64_t> end_key_ = 500'000;
  std::atomic<bool> is_scan_failing_ = false;
};

TEST_F(KeyFilterTest, KeepsEveryKeyAndForgetsErasedOnesAcrossRebuilds) {
  KeyFilter filter = OpenFilter();
  CommitKeys(filter, 10'000);
  while (CountPositives(filter, 9'000'000, 9'001'000) == 1000) std::this_thread::yield();
  EXPECT_EQ(CountPositives(filter, 0, end_key_), end_key_);
  EXPECT_LT(CountPositives(filter, 9'000'000, 9'001'000), 50);

  first_key_ = 1000;
  while (CountPositives(filter, 0, 1000) == 1000) CommitKeys(filter, 10'000);
  EXPECT_EQ(CountPositives(filter, first_key_, end_key_), end_key_ - first_key_);
}

TEST_F(KeyFilterTest, IncompleteScanProvesNoAbsence) {
  is_scan_failing_ = true;
  KeyFilter filter = OpenFilter();
  CommitKeys(filter, 1'100'000);
  EXPECT_EQ(CountPositives(filter, 0, end_key_), end_key_);
}

}  // namespace
}  // namespace mendfs::disk_key_filter_test
