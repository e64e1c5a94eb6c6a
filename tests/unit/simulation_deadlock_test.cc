// Processes on different clients that wait for each other's POSIX locks.
#include <gtest/gtest.h>

#include <deque>

#include "base/task_group.h"
#include "protocol/limits.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_deadlock_test {
namespace {

struct Process {
  SimulatedClient* client = nullptr;
  bool is_interrupted = false;
  bool uses_posix_locks = true;
  std::optional<int> error_code;  // Of its wait.
};

class DeadlockTest : public testing::Test, public DirectedRun {
 protected:
  Task<> MakeFiles(size_t file_count) {
    for (size_t index = 0; index < file_count; ++index)
      file_ids_.push_back(co_await MakeFile({kRootId, std::to_string(index)}, "content"));
  }

  Task<Result<>> SetLock(Process& process, size_t file_index, LockMode mode) {
    co_await process.client->host.Yield();
    co_return co_await process.client->GetSession().file_locks.SetLock(
        {file_ids_[file_index], 1, 1}, {.lock = {mode}},
        [&] { return MakeResult(process.is_interrupted ? EINTR : 0); },
        [&] { return process.uses_posix_locks; });
  }

  Task<> AddHolder(size_t file_index, LockMode mode = LockMode::kExclusive) {
    processes_.push_back({&cluster_.AddClient(fmt::format("holder{}", processes_.size()))});
    EXPECT_TRUE(co_await SetLock(processes_.back(), file_index, mode));
  }

  Task<> WaitForLock(size_t process_index, size_t file_index) {
    const Result<> result = co_await SetLock(processes_[process_index], file_index, LockMode::kExclusive);
    processes_[process_index].error_code = result ? 0 : result.error().code;
  }

  // Sleeps for `duration`, interrupts all waits, and returns the number that had ended with EDEADLK.
  Task<int> CountDeadlockErrors(Duration duration) {
    co_await Sleep(duration);
    for (Process& process : processes_) process.is_interrupted = true;
    co_await waits_.WaitForAll();
    co_await client_.host.Yield();
    co_return std::ranges::count(processes_, EDEADLK, &Process::error_code);
  }

  std::vector<FileId> file_ids_;
  std::deque<Process> processes_;
  TaskGroup waits_{client_.host};
};

TEST_F(DeadlockTest, OneWaitOfALongCycleFails) {
  constexpr size_t kProcessCount = 12;
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(kProcessCount);
    for (size_t index = 0; index < kProcessCount; ++index) co_await AddHolder(index);
    for (size_t index = 0; index < kProcessCount; ++index)
      waits_.Spawn(WaitForLock(index, (index + 1) % kProcessCount));
    EXPECT_EQ(co_await CountDeadlockErrors(10s), 1);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(DeadlockTest, FindsACycleOfMembersOfJoinedHolders) {
  constexpr size_t kReaderCount = 2 * kMaxSeparateHolderCount;
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(2);
    for (size_t index = 0; index < 2 * kReaderCount; ++index)
      co_await AddHolder(index / kReaderCount, LockMode::kShared);
    waits_.Spawn(WaitForLock(kReaderCount - 1, 1));
    waits_.Spawn(WaitForLock(2 * kReaderCount - 1, 0));
    EXPECT_EQ(co_await CountDeadlockErrors(15s), 1);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(DeadlockTest, ACycleWithADescriptionIsNoDeadlock) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(2);
    for (const size_t index : {0, 1}) co_await AddHolder(index);
    processes_[0].uses_posix_locks = false;
    for (const size_t index : {0, 1}) waits_.Spawn(WaitForLock(index, 1 - index));
    EXPECT_EQ(co_await CountDeadlockErrors(30s), 0);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(DeadlockTest, TheEndedWaitOfAFrozenClientIsNoPartOfACycle) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(2);
    for (const size_t index : {0, 1}) co_await AddHolder(index);
    waits_.Spawn(WaitForLock(0, 1));
    EXPECT_EQ(co_await CountDeadlockErrors(5s), 0);
    processes_[0].client->host.SetFrozen(true);
    processes_[1].is_interrupted = false;
    co_await WaitForLock(1, 0);
    EXPECT_EQ(processes_[1].error_code, 0);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_deadlock_test
