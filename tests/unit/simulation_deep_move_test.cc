// A move into a deep directory delays other moves only briefly, and still detects a cycle.
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/task_group.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_deep_move_test {
namespace {

enum class Hints : uint8_t { kNone, kCurrent, kOutdated };

// The tree is too deep for the final check, so the run is not recorded.
class DeepMove : public DirectedRun {
 public:
  void RunMoves(Hints hints) { ASSERT_TRUE(simulation_.Run(CheckMoves(hints), 3h)); }
  void RunMoveBelowUnknownAncestors() { ASSERT_TRUE(simulation_.Run(MoveBelowUnknownAncestors(), 3h)); }

 private:
  static constexpr size_t kDepth = 3000;

  Task<FileId> CreateDirectory(Location location) {
    Session& session = client_.GetSession();
    EXPECT_TRUE(co_await Create(session, {}, location, {.mode = S_IFDIR | 0755, .shard_count = 1}));
    const FileId file_id = (co_await LookUp(session, {}, location)).value_or(Attributes{}).file_id;
    co_return file_id;
  }

  Task<> MoveRepeatedly(Location source, Location destination) {
    for (; !is_finished_; std::swap(source, destination)) {
      const Duration start_time = simulation_.GetTrueTime();
      EXPECT_TRUE(co_await Rename(client_.GetSession(), {}, source, destination, RenameMode::kReplace));
      max_other_duration_ = std::max(max_other_duration_, simulation_.GetTrueTime() - start_time);
    }
  }

  Task<> CheckMoves(Hints hints) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    std::vector<FileId> chain{kRootId};
    while (chain.size() <= kDepth) chain.push_back(co_await CreateDirectory({chain.back(), "deep"}));
    const FileId parent_id = co_await CreateDirectory({kRootId, "parent"});
    for (const char* name : {"moved", "other"}) co_await CreateDirectory({kRootId, name});
    co_await Sleep(10s);
    TaskGroup others(client_.GetSession().scheduler);
    others.Spawn(MoveRepeatedly({kRootId, "other"}, {parent_id, "other"}));
    AncestorHints get_hints;
    if (hints == Hints::kCurrent) get_hints = [&] { return chain; };
    if (hints == Hints::kOutdated) get_hints = [&] { return std::vector(chain.begin() + 500, chain.end()); };
    for (const auto& [name, expected_code] : {std::pair("deep", EINVAL), std::pair("moved", 0)}) {
      const Duration start_time = simulation_.GetTrueTime();
      const Result<> result = co_await Rename(mover_.GetSession(), {}, {kRootId, name},
                                              {chain.back(), "name"}, RenameMode::kReplace, get_hints);
      EXPECT_EQ(result ? 0 : result.error().code, expected_code);
      if (hints == Hints::kCurrent) EXPECT_LT((simulation_.GetTrueTime() - start_time) / 1ms, 100);
    }
    is_finished_ = true;
    co_await others.WaitForAll();
    EXPECT_LT(max_other_duration_ / 1ms, 100);
  }

  // The hints are those of a mount whose destination another mount has moved to the end of the chain.
  Task<> MoveBelowUnknownAncestors() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    FileId parent_id = kRootId;
    for (size_t depth = 0; depth < kDepth; ++depth) parent_id = co_await CreateDirectory({parent_id, "deep"});
    co_await CreateDirectory({kRootId, "moved"});
    const Result<> result = co_await Rename(mover_.GetSession(), {}, {kRootId, "moved"}, {parent_id, "name"},
                                            RenameMode::kReplace, [&] { return std::vector{parent_id}; });
    EXPECT_TRUE(result);
  }

  SimulatedClient& mover_ = cluster_.AddClient("mover");
  bool is_finished_ = false;
  Duration max_other_duration_{};
};

TEST(DeepMoveTest, WithoutHintsSearchesOutsideTheMoveLock) { DeepMove().RunMoves(Hints::kNone); }
TEST(DeepMoveTest, WithHintsTakesFewRounds) { DeepMove().RunMoves(Hints::kCurrent); }
TEST(DeepMoveTest, OutdatedHintsHideNoCycle) { DeepMove().RunMoves(Hints::kOutdated); }
TEST(DeepMoveTest, UnknownAncestorsAreNoLoop) { DeepMove().RunMoveBelowUnknownAncestors(); }

}  // namespace
}  // namespace mendfs::simulation_deep_move_test
