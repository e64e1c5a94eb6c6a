// Listings resume at their offsets, with any budget and on any client.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/task_group.h"
#include "client/directory/directory_listing.h"
#include "unit/simulation_fixture.h"

namespace mendfs::client_directory_listing_test {
namespace {

// The names by the offset that follows them.
using OffsetMap = std::map<uint64_t, std::string>;

class ListingRun : public DirectedRun {
 public:
  ListingRun(uint32_t shard_count, size_t budget_bytes)
      : DirectedRun({.set_count = 2}), shard_count_(shard_count), budget_bytes_(budget_bytes) {}

  Task<> CheckOffsetsSurviveChanges() {
    co_await CreateDirectory();
    OffsetMap expected_names;
    co_await ReadToEnd(0, expected_names);
    EXPECT_EQ(expected_names.size(), kNameCount + 2);
    std::vector<uint64_t> offsets;
    size_t index = 0;
    for (const auto& [offset, name] : OffsetMap(expected_names)) {
      const bool is_resumed = index++ % 97 == 0;
      if (is_resumed) offsets.push_back(offset);
      if (IsDotName(name) || (!is_resumed && offset % 5 != 0)) continue;
      co_await Execute({.type = OperationType::kUnlink, .location = {directory_id_, name}});
      expected_names.erase(offset);
    }
    EXPECT_GT(offsets.size(), 2);
    for (const uint64_t offset : offsets) {
      OffsetMap names;
      co_await ReadToEnd(offset, names);
      EXPECT_EQ(names, OffsetMap(expected_names.upper_bound(offset), expected_names.end()));
    }
  }

  Task<> CheckConcurrentListings() {
    co_await CreateDirectory();
    std::vector<OffsetMap> listings(8);
    TaskGroup readers(client_.GetSession().scheduler);
    for (OffsetMap& names : listings) readers.Spawn(ReadToEnd(0, names));
    co_await readers.WaitForAll();
    for (const OffsetMap& names : listings) {
      std::set<std::string> distinct_names;
      for (const auto& [offset, name] : names) distinct_names.insert(name);
      EXPECT_EQ(names.size(), kNameCount + 2);
      EXPECT_EQ(distinct_names.size(), kNameCount + 2);
    }
    EXPECT_EQ(budget_.GetCachedBytes(), 0);
  }

  // XXH3 ignores the second word of a 32-byte name whose first word equals that of its secret. A search found
  // these two, whose SHA-256 agrees in the 47 bits that an offset has with 128 shards.
  Task<> CheckResumptionBetweenCollidingNames() {
    directory_id_ = co_await MakeDirectory({kRootId, "directory"}, shard_count_);
    std::vector<std::string> names;
    for (const char* word : {"00000319", "38133697"}) {
      names.push_back(std::string("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe") + word + "_cache_entry.tmp");
      co_await MakeFile({directory_id_, names.back()}, "");
    }
    EXPECT_EQ(HashBytes(names[0]), HashBytes(names[1]));
    OffsetMap all_names;
    co_await ReadToEnd(0, all_names);
    EXPECT_EQ(all_names.size(), 4);
    const auto& [offset, first_name] = *std::next(all_names.begin(), 2);
    const OffsetMap expected_names = {*all_names.rbegin()};
    for (const bool is_first_removed : {false, true}) {
      if (is_first_removed)
        co_await Execute({.type = OperationType::kUnlink, .location = {directory_id_, first_name}});
      OffsetMap remaining_names;
      co_await ReadToEnd(offset, remaining_names);
      EXPECT_EQ(remaining_names, expected_names);
    }
  }

 private:
  static constexpr size_t kNameCount = 600;
  static constexpr size_t kEntriesPerRead = 7;

  Task<> CreateDirectory() {
    directory_id_ = co_await MakeDirectory({kRootId, "directory"}, shard_count_);
    for (size_t index = 0; index < kNameCount; ++index)
      co_await MakeFile({directory_id_, std::to_string(index)}, "");
  }

  Task<> ReadToEnd(uint64_t offset, OffsetMap& names) {
    DirectoryListing listing(reader_.GetSession(), budget_, directory_id_);
    for (size_t entry_count = 1; entry_count > 0;) {
      entry_count = 0;
      const auto add_entry = [&](const DirectoryEntry& entry, uint64_t next_offset) {
        if (++entry_count > kEntriesPerRead) return false;
        EXPECT_GT(next_offset, offset);
        offset = next_offset;
        names.emplace(next_offset, entry.name);
        return true;
      };
      EXPECT_TRUE(co_await listing.Read(offset, add_entry));
      EXPECT_LE(budget_.GetCachedBytes(), budget_bytes_);
      co_await reader_.host.Sleep(1ms);
    }
  }

  uint32_t shard_count_;
  size_t budget_bytes_;
  SimulatedClient& reader_ = cluster_.AddClient("reader");
  ListingBudget budget_{reader_.GetSession().scheduler, budget_bytes_};
  FileId directory_id_ = 0;
};

class DirectoryListingTest : public testing::TestWithParam<std::tuple<uint32_t, size_t>> {
 protected:
  ListingRun run_{std::get<0>(GetParam()), std::get<1>(GetParam())};
};

TEST_P(DirectoryListingTest, ResumesAtTheOffsetOfARemovedName) {
  run_.ExpectCorrectRun(run_.CheckOffsetsSurviveChanges());
}

TEST_P(DirectoryListingTest, ConcurrentListingsAreCompleteWithinTheBudget) {
  run_.ExpectCorrectRun(run_.CheckConcurrentListings());
}

TEST(DirectoryCollisionTest, ResumesBetweenNamesWithOneHash) {
  ListingRun run(128, 128 << 20);
  run.ExpectCorrectRun(run.CheckResumptionBetweenCollidingNames());
}

INSTANTIATE_TEST_SUITE_P(ShardCountsAndBudgets, DirectoryListingTest,
                         testing::Combine(testing::Values(1, 4, 128), testing::Values(8 << 10, 128 << 20)));

}  // namespace
}  // namespace mendfs::client_directory_listing_test
