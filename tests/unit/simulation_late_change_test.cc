// A server settles the change of a dead client while another one sets the directory's time.
#include <gtest/gtest.h>

#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_late_change_test {
namespace {

using enum OperationType;

class LateChangeRun : public DirectedRun {
 public:
  LateChangeRun(FeatureLevel level, uint64_t seed) : DirectedRun({.initial_feature_level = level}, seed) {}

  bool KeepsSetTime() {
    ExpectCorrectRun(SetTimeDuringSettling());
    return final_time_ == kSetTime;
  }

 private:
  static constexpr WallTime kSetTime = 1234;

  Task<> SetTimeDuringSettling() {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    co_await Sleep(5s);
    co_await Execute(dead_client_, {.type = kCreate, .location = {directory_id, "abandoned"}});
    dead_client_.Restart(CrashType::kPowerLoss);
    co_await Execute({.type = kCreate, .location = {directory_id, "later"}});
    co_await Sleep(2s);
    // The call reads the shards after the later change, and commits beside the settling.
    const size_t initial_count = hooks_.branch_counts[kShardReadBranch];
    while (hooks_.branch_counts[kShardReadBranch] == initial_count) co_await Sleep(50us);
    EXPECT_TRUE(
        co_await SetAttributes(client_.GetSession(), {}, directory_id, {.modification_time = kSetTime}));
    co_await Sleep(10s);
    EXPECT_TRUE(co_await ReadAllShards(client_.GetSession(), directory_id));
    final_time_ = (co_await GetAttributes(client_.GetSession(), directory_id)).value().modification_time;
  }

  static constexpr const char* kShardReadBranch = "shard read for a late stamp";
  DisabledRule hooks_;
  SimulatedClient& dead_client_ = cluster_.AddClient("dead");
  WallTime final_time_ = 0;
};

size_t CountOverriddenTimes(FeatureLevel level) {
  size_t count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) count += LateChangeRun(level, seed).KeepsSetTime() ? 0 : 1;
  return count;
}

TEST(LateChangeTest, KeepsATimeThatIsSetConcurrently) {
  EXPECT_EQ(CountOverriddenTimes(GetBuildInfo().max_feature_level), 0);
}

TEST(LateChangeTest, NewStampOfTheEntryOverridesIt) { EXPECT_GT(CountOverriddenTimes(0), 0); }

}  // namespace
}  // namespace mendfs::simulation_late_change_test
