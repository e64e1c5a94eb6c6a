// What clients see of a change of a name that is paused, fails, or has an unknown outcome.
#include <gtest/gtest.h>

#include "client/operations.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_undecided_names_test {
namespace {

class NameRun : public DirectedRun {
 public:
  NameRun(SafetyRule rule, bool is_enabled) {
    if (!is_enabled) hooks_.rule = rule;
  }

  void Run(Task<> scenario) { EXPECT_TRUE(simulation_.Run(RunAfterHeal(std::move(scenario)), 1h)); }

  Task<> PauseCallsAcrossChmod() {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"});
    EXPECT_TRUE(co_await SetAttributes(session_, {}, directory_id, {.mode = 0777}));
    for (const char* name : {"source", "removed"}) co_await MakeFile({directory_id, name}, "bytes");
    co_await Sleep(5s);
    const auto change_name = [&](int index) -> Task<> {
      Session& session = other_.GetSession();
      const Credentials user{1001};
      const Location source{directory_id, index == 0 ? "source" : "removed"};
      const Location destination{directory_id, std::to_string(index)};
      const NewFile file{.mode = S_IFREG | 0644};
      Result<> result;
      if (index == 0) result = co_await Rename(session, user, source, destination, RenameMode::kReplace);
      if (index == 1) result = co_await Unlink(session, user, source);
      if (index == 2) result = (co_await Create(session, user, destination, file)).map([](const auto&) {});
      if (!HasErrorCode(result, EACCES)) ++violation_count;
    };
    // The lease lets the calls read the directory before the pause.
    EXPECT_TRUE(co_await GetAttributes(other_.GetSession(), directory_id));
    for (int index = 0; index < 3; ++index) other_.tasks.Spawn(change_name(index));
    other_.host.SetFrozen(true);
    EXPECT_TRUE(co_await SetAttributes(session_, {}, directory_id, {.mode = 0555}));
    co_await Sleep(5s);
    other_.host.SetFrozen(false);
    while (!other_.tasks.IsEmpty()) co_await Sleep(10ms);
  }

  Task<> ObserveFailingLinks() {
    const FileId file_id = co_await MakeFile({kRootId, "own"}, "bytes");
    const Location lock{kRootId, "lock"};
    co_await MakeFile(lock, "bytes");
    co_await Sleep(5s);
    const auto link = [&]() -> Task<> {
      for (int count = 0; count < 20; ++count)
        EXPECT_TRUE(HasErrorCode(co_await CreateHardLink(other_.GetSession(), {}, file_id, lock), EEXIST));
    };
    session_.reader.DisableLeases();
    for (other_.tasks.Spawn(link()); !other_.tasks.IsEmpty();)
      violation_count += (co_await GetAttributes(session_, file_id)).value().link_count == 1 ? 0 : 1;
  }

  // After `crash_delay`, only server 2 can accept the commit, and it returns last.
  Task<> LookUpSourceAfterUnknownOutcome(Duration crash_delay) {
    const Location source{kRootId, "source"};
    const Location destination{kRootId, "frame"};
    co_await MakeFile(source, "bytes");
    co_await Sleep(5s);
    const auto crash = [&]() -> Task<> {
      co_await Sleep(crash_delay);
      for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    };
    client_.tasks.Spawn(crash());
    if (!HasErrorCode(co_await Rename(session_, {}, source, destination, RenameMode::kReplace), EIO))
      co_return;
    GetServer(2).Crash(CrashType::kProcess);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    Result<DirectoryEntry> entry = MakeError(EROFS);
    for (; HasErrorCode(entry, EROFS); co_await Sleep(10ms))
      entry = co_await LookUpEntry(session_, {}, source);
    GetServer(2).Start();
    co_await Sleep(20s);
    if (entry && !co_await LookUpEntry(session_, {}, source)) ++violation_count;
  }

  int violation_count = 0;

 private:
  Task<> RunAfterHeal(Task<> scenario) {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    co_await scenario;
  }

  DisabledRule hooks_;
  Session& session_ = client_.GetSession();
  SimulatedClient& other_ = cluster_.AddClient("other");
};

// The parameter says whether the rule is enabled.
class UndecidedNamesTest : public testing::TestWithParam<bool> {};

TEST_P(UndecidedNamesTest, PausedCallsCheckTheNewMode) {
  NameRun run(SafetyRule::kSlowCallRereadsDirectory, GetParam());
  run.Run(run.PauseCallsAcrossChmod());
  EXPECT_EQ(run.violation_count, GetParam() ? 0 : 3);
}

TEST_P(UndecidedNamesTest, FailingLinkNeverCounts) {
  NameRun run(SafetyRule::kReaderFollowsPendingLink, GetParam());
  run.Run(run.ObserveFailingLinks());
  EXPECT_EQ(run.violation_count == 0, GetParam());
}

TEST_P(UndecidedNamesTest, SourceThatIsFoundAfterEioStays) {
  int violation_count = 0;
  for (Duration delay{}; delay < 6ms; delay += 100us) {
    NameRun run(SafetyRule::kReaderDecidesOwnRename, GetParam());
    run.Run(run.LookUpSourceAfterUnknownOutcome(delay));
    violation_count += run.violation_count;
  }
  EXPECT_EQ(violation_count == 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(RuleIsEnabled, UndecidedNamesTest, testing::Bool());

}  // namespace
}  // namespace mendfs::simulation_undecided_names_test
