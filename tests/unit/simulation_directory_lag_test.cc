// How soon other clients see a directory's times, whose lag docs/guarantees.md bounds.
#include <gtest/gtest.h>

#include <optional>
#include <string>

#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_directory_lag_test {
namespace {

using enum OperationType;

// The interval of the summaries, their batch delay, and a lease. A mount's kernel adds up to 0.1 s.
constexpr Duration kMaxLag = 1550ms;
constexpr Duration kPollInterval = 20ms;

// The parameter is the number of clients that poll the directory.
class SimulatedDirectoryLagTest : public testing::TestWithParam<int>, public DirectedRun {
 protected:
  SimulatedDirectoryLagTest() : DirectedRun({.set_count = 2}) {}

  Task<> ChangePolledDirectory() {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"});
    TaskScope observers;
    for (int index = 0; index < GetParam(); ++index) {
      SimulatedClient& observer = cluster_.AddClient(fmt::format("observer{}", index));
      observers.Spawn(PollAttributes(observer));
    }
    co_await Sleep(3s);
    for (uint32_t round = 0; round < 4 && !HasFailure(); ++round) {
      const Location file{directory_id_, fmt::format("file{}", round)};
      const Location renamed_file{directory_id_, fmt::format("renamed{}", round)};
      const Location subdirectory{directory_id_, fmt::format("layer{}", round)};
      const Location outside{kRootId, "outside"};
      co_await ChangeAndCheck({.type = kCreate, .location = file});
      co_await ChangeAndCheck({.type = kRename, .location = file, .destination = renamed_file});
      co_await ChangeAndCheck({.type = kUnlink, .location = renamed_file});
      co_await ChangeAndCheck({.type = kMakeDirectory, .location = subdirectory});
      co_await ChangeAndCheck({.type = kRename, .location = subdirectory, .destination = outside});
      co_await ChangeAndCheck({.type = kRename, .location = outside, .destination = subdirectory});
      co_await ChangeAndCheck({.type = kRemoveDirectory, .location = subdirectory});
    }
  }

 private:
  // The wall clocks of all hosts are equal.
  struct CompletedChange {
    std::string description;
    WallTime call_time = 0;
    WallTime return_time = 0;
    int check_count = 0;
  };

  // The random sleep varies the age that the cached summaries have at the next change.
  Task<> ChangeAndCheck(RecordedOperation request) {
    const WallTime call_time = client_.host.GetWallTime();
    co_await Execute(request);
    CompletedChange& change =
        last_change_.emplace(CompletedChange{FormatCall(request), call_time, client_.host.GetWallTime()});
    co_await Sleep(kMaxLag + simulation_.GetRandom().DrawDuration(100ms, 1100ms));
    EXPECT_GE(change.check_count, GetParam()) << change.description;
    last_change_.reset();
  }

  // Keeps the observer's cached summary in use, so that only its expiry can reveal a change.
  Task<> PollAttributes(SimulatedClient& observer) {
    co_await observer.host.Sleep(simulation_.GetRandom().DrawDuration(1ms, 1s));
    while (!HasFailure()) {
      const WallTime poll_time = observer.host.GetWallTime();
      const Result<Attributes> attributes = co_await GetAttributes(observer.GetSession(), directory_id_);
      EXPECT_TRUE(attributes) << FormatError(attributes.error());
      if (attributes && last_change_ && Duration(poll_time - last_change_->return_time) >= kMaxLag)
        CheckAttributes(*attributes, *last_change_);
      co_await observer.host.Sleep(kPollInterval);
    }
  }

  static void CheckAttributes(const Attributes& attributes, CompletedChange& change) {
    ++change.check_count;
    EXPECT_EQ(attributes.link_count, 1) << change.description;
    for (const WallTime time : {attributes.modification_time, attributes.change_time}) {
      EXPECT_GE(time, change.call_time) << change.description;
      EXPECT_LE(time, change.return_time) << change.description;
    }
  }

  FileId directory_id_ = 0;
  std::optional<CompletedChange> last_change_;  // Empty while a change is in progress.
};

TEST_P(SimulatedDirectoryLagTest, OtherClientsSeeTimesWithinTheLag) {
  ExpectCorrectRun(ChangePolledDirectory());
}

INSTANTIATE_TEST_SUITE_P(ObserverCounts, SimulatedDirectoryLagTest, testing::Values(1, 200),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace mendfs::simulation_directory_lag_test
