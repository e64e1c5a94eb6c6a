// ETXTBSY across clients, after a replica has missed the end of an execution.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "client/locks/executables.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_executables_test {
namespace {

// The parameter is the index of the server that misses the end.
class ExecutableUseTest : public testing::TestWithParam<size_t>, public DirectedRun {
 protected:
  Task<> StartExecution() {
    file_id_ = co_await MakeFile({kRootId, "program"}, "binary");
    use_ = (co_await StartExecuting(executor_.GetSession(), file_id_)).value();
    co_await Sleep(1s);
    EXPECT_TRUE(HasErrorCode(co_await CheckNotExecuted(client_.GetSession(), file_id_), ETXTBSY));
  }

  // A healthy set forgets a client without open files after Timing::orphan_lifetime.
  Task<> EndExecution() {
    use_.reset();
    co_await Sleep(4 * Timing().orphan_lifetime);
  }

  Task<> ExpectWritableAfterHeartbeatInterval() {
    co_await Sleep(Timing().GetHeartbeatInterval() + Timing().round_timeout);
    const Result<> result = co_await CheckNotExecuted(client_.GetSession(), file_id_);
    EXPECT_TRUE(result) << FormatError(result.error());
  }

  SimulatedServer& server_ = GetServer(GetParam());
  SimulatedClient& executor_ = cluster_.AddClient("executor");
  FileId file_id_ = 0;
  ExecutableUse use_;
};

TEST_P(ExecutableUseTest, IdleClientCorrectsARestartedReplica) {
  const auto scenario = [&]() -> Task<> {
    co_await StartExecution();
    server_.Crash(CrashType::kProcess);
    co_await EndExecution();
    server_.Start();
    co_await ExpectWritableAfterHeartbeatInterval();
  };
  ExpectCorrectRun(scenario());
}

TEST_P(ExecutableUseTest, PeersCorrectARestartedReplicaAfterTheClientHasEnded) {
  const auto scenario = [&]() -> Task<> {
    co_await StartExecution();
    server_.Crash(CrashType::kProcess);
    co_await EndExecution();
    executor_.Restart(CrashType::kProcess);
    co_await Sleep(2 * Timing().silent_client_lifetime);
    server_.Start();
    for (int count = 0; count < 30; ++count) {
      co_await Sleep(1s);
      EXPECT_TRUE(co_await CheckNotExecuted(client_.GetSession(), file_id_));
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_P(ExecutableUseTest, FailingExecutionsRefuseNoWriter) {
  const auto execute_repeatedly = [&]() -> Task<> {
    for (int count = 0; count < 3; ++count)
      EXPECT_TRUE(HasErrorCode(co_await StartExecuting(executor_.GetSession(), file_id_), ETXTBSY));
  };
  const auto scenario = [&]() -> Task<> {
    file_id_ = co_await MakeFile({kRootId, "program"}, "binary");
    use_ = (co_await StartWriting(client_.GetSession(), file_id_)).value();
    server_.Crash(CrashType::kProcess);
    TaskGroup executions(client_.host);
    executions.Spawn(execute_repeatedly());
    co_await Sleep(1s);
    EXPECT_TRUE(co_await StartWriting(client_.GetSession(), file_id_));
    co_await executions.WaitForAll();
    server_.Start();
    use_.reset();
  };
  ExpectCorrectRun(scenario());
}

// The limit is that of a dead client's locks, with a margin.
TEST_P(ExecutableUseTest, KnownIssueExecutionEndsSoonAfterItsClient) {
  const auto scenario = [&]() -> Task<> {
    co_await StartExecution();
    executor_.Restart(CrashType::kProcess);
    co_await Sleep(6 * Timing().file_lock_timeout);
    ExpectBrokenPromise(bool{co_await CheckNotExecuted(client_.GetSession(), file_id_)},
                        "ETXTBSY a minute after the death of the executing client");
    co_await Sleep(2 * Timing().silent_client_lifetime);
    EXPECT_TRUE(co_await CheckNotExecuted(client_.GetSession(), file_id_));
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(Servers, ExecutableUseTest, testing::Range<size_t>(0, kReplicaCount));

}  // namespace
}  // namespace mendfs::simulation_executables_test
