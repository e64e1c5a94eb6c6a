// Changes of other files under a lock, by a client that freezes after it has checked the lock.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "client/locks/guarded_change.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_guarded_change_test {
namespace {

enum class ChangeKind : uint8_t { kUnlink, kRename, kTruncate, kPunchHole };

class GuardedChangeTest : public testing::TestWithParam<ChangeKind>, public DirectedRun {
 protected:
  Task<Result<>> ChangeAfterFreeze(bool has_successor) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    locked_id_ = co_await MakeFile({kRootId, "locked"}, "content");
    file_id_ = co_await MakeFile(target_, "content");
    co_await MakeFile(source_, "");
    co_await LockFile(holder_);
    Result<> result;
    const auto run_holder = [&]() -> Task<> {
      co_await holder_.host.Yield();
      Session& session = holder_.GetSession();
      const bool changes_name = GetParam() == ChangeKind::kUnlink || GetParam() == ChangeKind::kRename;
      const Key key = changes_name ? MakeEntryKey(kRootId, target_.name) : MakeInodeKey(file_id_);
      result = co_await ApplyGuardedChange(
          session, credentials_, session.file_locks.ListGuards(0, [](uint64_t, uint32_t) { return true; }),
          key, [&] { return FreezeOnceAndChange(session); });
    };
    TaskGroup change(holder_.host);
    change.Spawn(run_holder());
    co_await Sleep(6s);
    EXPECT_EQ(attempt_count_, 1);
    if (has_successor) co_await LockFile(client_);
    holder_.host.SetFrozen(false);
    co_await change.WaitForAll();
    co_await client_.host.Yield();
    co_return result;
  }

  Task<bool> IsTargetUnchanged() {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(client_.GetSession(), {}, target_);
    if (!entry) co_return false;
    co_return (co_await Read(client_.GetSession(), entry->file_id, 0, 100)).value().GetView() == "content";
  }

 private:
  Task<> LockFile(SimulatedClient& client) {
    co_await client.host.Yield();
    EXPECT_TRUE(co_await client.GetSession().file_locks.SetLock(
        {locked_id_, 1, 1}, {.lock = {LockMode::kExclusive}}, [] { return Result<>(); }));
  }

  Task<Result<>> FreezeOnceAndChange(Session& session) {
    if (++attempt_count_ == 1) holder_.host.SetFrozen(true);
    co_await holder_.host.Sleep(1ms);
    if (GetParam() == ChangeKind::kUnlink) co_return co_await Unlink(session, credentials_, target_);
    if (GetParam() == ChangeKind::kRename)
      co_return co_await Rename(session, credentials_, source_, target_, RenameMode::kReplace);
    if (GetParam() == ChangeKind::kPunchHole) {
      co_return co_await Allocate(session, credentials_, file_id_, 0, 1,
                                  {.keeps_size = true, .makes_hole = true});
    }
    CO_RETURN_IF_ERROR(co_await SetAttributes(session, credentials_, file_id_, {.size = 0}));
    co_return {};
  }

  SimulatedClient& holder_ = cluster_.AddClient("holder");
  const Location source_{kRootId, "source"};
  const Location target_{kRootId, "target"};
  Credentials credentials_;
  FileId locked_id_ = 0;
  FileId file_id_ = 0;
  int attempt_count_ = 0;
};

TEST_P(GuardedChangeTest, IsNotAppliedAfterAnEviction) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(HasErrorCode(co_await ChangeAfterFreeze(true), EIO));
    EXPECT_TRUE(co_await IsTargetUnchanged());
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_P(GuardedChangeTest, IsRepeatedIfTheLockStillStands) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await ChangeAfterFreeze(false));
    EXPECT_FALSE(co_await IsTargetUnchanged());
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

INSTANTIATE_TEST_SUITE_P(Kinds, GuardedChangeTest,
                         testing::Values(ChangeKind::kUnlink, ChangeKind::kRename, ChangeKind::kTruncate,
                                         ChangeKind::kPunchHole));

}  // namespace
}  // namespace mendfs::simulation_guarded_change_test
