// How long the rename of a directory waits for a kernel that has cached its name, in simulated time.
#include <gtest/gtest.h>

#include "client/lease_export.h"
#include "client/operations.h"
#include "support/simulated_cluster.h"

namespace mendfs::client_lease_export_test {
namespace {

constexpr LeaseExport::ThreadId kThreadId = 7;
constexpr Duration kTimerLag = 12ms;
// The assumption of docs/guarantees.md.
constexpr Duration kMaxThreadDelay = 250ms;
// Covers the rounds of a rename, and one poll of a recall.
constexpr Duration kRenameDuration = 25ms;

class LeaseExportTest : public testing::Test {
 protected:
  void RunScenario(Task<Result<>> scenario) {
    const auto run = [&]() -> Task<> {
      Result<> result = co_await MakeBusyDirectory();
      if (result) result = co_await scenario;
      EXPECT_TRUE(result) << FormatError(result.error());
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Duration ExportEntry(LeaseExport::ThreadId thread_id) {
    return leases_.ExportDirectoryEntry(source_, directory_id_, thread_id);
  }

  Task<> ConfirmAfter(Duration delay, LeaseExport::ThreadId thread_id) {
    co_await reader_.scheduler.Sleep(delay);
    leases_.ConfirmReplies(thread_id);
  }

  // Expects that a rename ends soon after the cached entry, which expires in `expiry_delay`, and not before.
  Task<Result<>> ExpectRenameAfter(Duration expiry_delay) {
    const Duration start_time = simulation_.GetTrueTime();
    CO_RETURN_IF_ERROR(co_await Rename(writer_, {}, source_, {kRootId, "new"}, RenameMode::kReplace));
    const Duration duration = simulation_.GetTrueTime() - start_time;
    EXPECT_GE(duration / 1ms, expiry_delay / 1ms);
    EXPECT_LT(duration / 1ms, (expiry_delay + kRenameDuration) / 1ms);
    co_return {};
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {}};
  Session& reader_ = cluster_.AddClient("reader").GetSession();
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  LeaseExport leases_{reader_, [](FileId) { return true; }, [] { return kTimerLag; }};
  const Location source_{kRootId, "old"};
  FileId directory_id_ = 0;
  TaskScope threads_;

 private:
  // The next lookup is the first one that is exported.
  Task<Result<>> MakeBusyDirectory() {
    CO_ASSIGN_OR_RETURN(const Attributes directory, co_await Create(writer_, {}, source_, {.mode = S_IFDIR}));
    directory_id_ = directory.file_id;
    co_await writer_.scheduler.Sleep(5s);
    CO_RETURN_IF_ERROR(co_await LookUp(reader_, {}, source_));
    CO_RETURN_IF_ERROR(co_await GetAttributes(reader_, directory_id_));
    for (int count = 0; count < 31; ++count) EXPECT_EQ(ExportEntry(kThreadId), Duration::zero());
    co_return {};
  }
};

TEST_F(LeaseExportTest, RenameWaitsOnlyForTheTimeoutOfAConfirmedEntry) {
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(kThreadId);
    EXPECT_EQ(timeout, 50ms);
    leases_.ConfirmReplies(kThreadId);
    co_return co_await ExpectRenameAfter(timeout + kTimerLag);
  };
  RunScenario(scenario());
}

TEST_F(LeaseExportTest, TimeoutStartsWhenTheLastThreadConfirms) {
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(kThreadId);
    EXPECT_EQ(ExportEntry(kThreadId + 1), timeout);
    leases_.ConfirmReplies(kThreadId + 1);
    threads_.Spawn(ConfirmAfter(100ms, kThreadId));
    co_return co_await ExpectRenameAfter(100ms + timeout + kTimerLag);
  };
  RunScenario(scenario());
}

TEST_F(LeaseExportTest, UnconfirmedEntryKeepsTheWholeMargin) {
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(kThreadId);
    leases_.ConfirmReplies(kThreadId + 1);
    co_return co_await ExpectRenameAfter(kMaxThreadDelay + timeout);
  };
  RunScenario(scenario());
}

TEST_F(LeaseExportTest, ThreadWithoutAnIdConfirmsNothing) {
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(LeaseExport::kUnknownThreadId);
    leases_.ConfirmReplies(LeaseExport::kUnknownThreadId);
    co_return co_await ExpectRenameAfter(kMaxThreadDelay + timeout + kTimerLag);
  };
  RunScenario(scenario());
}

TEST_F(LeaseExportTest, AttributesAreUncachedUntilTheEntryIsConfirmed) {
  const auto get_timeout = [&] {
    const auto attributes = leases_.ExportAttributes(directory_id_);
    return attributes ? attributes->timeout : Duration::min();
  };
  const auto scenario = [&]() -> Task<Result<>> {
    std::ignore = get_timeout();  // New permissions are never cached.
    EXPECT_GT(get_timeout(), Duration::zero());
    EXPECT_GT(ExportEntry(kThreadId), Duration::zero());
    EXPECT_EQ(get_timeout(), Duration::zero());
    leases_.ConfirmReplies(kThreadId);
    EXPECT_GT(get_timeout(), Duration::zero());
    co_return {};
  };
  RunScenario(scenario());
}

TEST_F(LeaseExportTest, RewriteOfTheSameValueDoesNotWait) {
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(kThreadId);
    const Duration start_time = simulation_.GetTrueTime();
    CO_RETURN_IF_ERROR(co_await writer_.proposer.Repair(MakeEntryKey(kRootId, source_.name)));
    const Duration duration = simulation_.GetTrueTime() - start_time;
    EXPECT_LT(duration / 1ms, kRenameDuration / 1ms);
    co_return co_await ExpectRenameAfter(kMaxThreadDelay + timeout - duration);
  };
  RunScenario(scenario());
}

// The parameter is the index of the dead server. The lease is on two servers, so that in two of the cases one
// of the remaining servers could accept the rename's intent at once.
class LeaseExportFailureTest : public LeaseExportTest, public testing::WithParamInterface<size_t> {};

TEST_P(LeaseExportFailureTest, LookupsDoNotWaitForARecall) {
  Session& observer = cluster_.AddClient("observer").GetSession();
  Duration max_duration{};
  const auto look_up_repeatedly = [&]() -> Task<> {
    while (true) {
      co_await observer.scheduler.Sleep(1ms);
      const Duration start_time = simulation_.GetTrueTime();
      const Result<DirectoryEntry> entry = co_await LookUpEntry(observer, {}, source_);
      EXPECT_TRUE(entry || entry.error().code == ENOENT) << FormatError(entry.error());
      max_duration = std::max(max_duration, simulation_.GetTrueTime() - start_time);
    }
  };
  const auto scenario = [&]() -> Task<Result<>> {
    const Duration timeout = ExportEntry(kThreadId);
    cluster_.servers[GetParam()].Crash(CrashType::kProcess);
    TaskScope lookups;
    lookups.Spawn(look_up_repeatedly());
    CO_RETURN_IF_ERROR(co_await ExpectRenameAfter(kMaxThreadDelay + timeout));
    co_await writer_.scheduler.Sleep(100ms);
    EXPECT_LT(max_duration / 1ms, kRenameDuration / 1ms);
    co_return {};
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(Servers, LeaseExportFailureTest, testing::Range<size_t>(0, kReplicaCount));

}  // namespace
}  // namespace mendfs::client_lease_export_test
