// Many clients change the same names and files. No operation may fail, and none may starve.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/operations.h"
#include "support/simulated_cluster.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs::simulation_contention_test {
namespace {

// In a sticky directory, a turn has two reads besides its accept.
constexpr int kStickyLatencyFactor = 2;
const Credentials kRoot;
const Credentials kUser{.user_id = 1000};

enum class Fault : uint8_t { kNone, kFreezeServers, kKillServers, kFreezeClients };

struct Conditions {
  std::string name;
  Duration network_delay;
  Duration disk_latency;
  Fault fault = Fault::kNone;
  Duration duration;
  Duration latency_limit;
  // In the queue of a directory, each turn is a whole operation instead of one round.
  int directory_latency_factor = 1;
  size_t client_count = 20;
  uint64_t seed = 1;
};

void PrintTo(const Conditions& conditions, std::ostream* stream) { *stream << conditions.name; }

class SimulatedContentionTest : public testing::TestWithParam<Conditions> {
 protected:
  using Step = std::function<Task<>(Session& session, size_t client_index)>;

  SimulatedContentionTest() {
    spdlog::set_level(spdlog::level::off);
    for (size_t index = 0; index < GetParam().client_count; ++index)
      clients_.push_back(&cluster_.AddClient(fmt::format("c{}", index)));
  }
  ~SimulatedContentionTest() override { spdlog::set_level(spdlog::level::info); }

  // Repeats `step` on every client, after `set_up` has run on one.
  void RunClients(const Step& step, const std::function<Task<>(Session&)>& set_up = {}) {
    ASSERT_TRUE(simulation_.Run(RunScenario(step, set_up), 1h));
    EXPECT_LT(max_latency_ / 1ms, latency_factor_ * GetParam().latency_limit / 1ms);
    const auto [min_count, max_count] = std::ranges::minmax(step_counts_);
    EXPECT_GE(4 * min_count, max_count);
    RecordProperty("max_latency_ms", static_cast<int>(max_latency_ / 1ms));
    RecordProperty("steps_per_second", static_cast<int>(step_count_ * 1s / GetParam().duration));
  }

  // Expects success or `allowed_code`.
  template <typename T>
  Task<Result<T>> MeasureCall(Task<Result<T>> call, int allowed_code = 0) {
    const Duration start_time = simulation_.GetTrueTime();
    Result<T> result = co_await call;
    max_latency_ = std::max(max_latency_, simulation_.GetTrueTime() - start_time);
    if (!result && result.error().code != allowed_code) ADD_FAILURE() << FormatError(result.error());
    co_return result;
  }

  Task<> WriteFrame(Session& session, FileId file_id) {
    std::ignore = co_await MeasureCall(Write(session, kRoot, file_id, 0, Buffer::Copy("frame")));
  }

  Task<> PublishFrame(Session& session, const Credentials& owner, const Credentials& credentials,
                      size_t client_index) {
    const Location source{frame_.directory_id,
                          fmt::format("frame.tmp{}.{}", client_index, session.cluster.clock.Tick())};
    const auto created = co_await MeasureCall(Create(session, owner, source, {.mode = S_IFREG}));
    if (created) co_await WriteFrame(session, created->file_id);
    std::ignore = co_await MeasureCall(Rename(session, credentials, source, frame_, RenameMode::kReplace));
    std::ignore = co_await MeasureCall(LookUp(session, credentials, frame_));
  }

  // Each rename must read the owner of the file that it replaces. Those of the first `root_count` racers need
  // not.
  void RunStickyRace(size_t session_count, size_t root_count = 0) {
    latency_factor_ = kStickyLatencyFactor;
    const NewFile directory{.mode = S_IFDIR | S_ISVTX | ACCESSPERMS};
    RunClients(
        [&](Session& /*session*/, size_t client_index) {
          return PublishFrame(clients_[client_index % session_count]->GetSession(), kUser,
                              client_index < root_count ? kRoot : kUser, client_index);
        },
        [&](Session& session) -> Task<> {
          frame_.directory_id = co_await MakeFile(session, {kRootId, "shared"}, directory);
        });
  }

  // Every client writes the file that `source` names, and tries to rename it.
  void RunSharedNameRace(const Location& source) {
    int unrenamed_count = 0;
    RunClients([&](Session& session, size_t /*client_index*/) -> Task<> {
      std::optional<Link> link;
      const auto created =
          co_await MeasureCall(Create(session, kRoot, source, {.mode = S_IFREG}, &link), EEXIST);
      unrenamed_count += created ? 1 : 0;
      co_await WriteFrame(session, created ? created->file_id : link.value_or(Link{}).file_id);
      if (co_await MeasureCall(Rename(session, kRoot, source, frame_, RenameMode::kReplace), ENOENT))
        --unrenamed_count;
    });
    EXPECT_EQ(unrenamed_count, 0);
  }

  void RunDirectoryRace() {
    latency_factor_ = GetParam().directory_latency_factor;
    int directory_count = 0;
    RunClients([&](Session& session, size_t /*client_index*/) -> Task<> {
      if (co_await MeasureCall(Create(session, kRoot, frame_, {.mode = S_IFDIR}), EEXIST)) ++directory_count;
      if (co_await MeasureCall(RemoveDirectory(session, kRoot, frame_), ENOENT)) --directory_count;
    });
    EXPECT_EQ(directory_count, 0);
  }

  static Task<FileId> MakeFile(Session& session, Location location, NewFile file) {
    EXPECT_TRUE(co_await Create(session, kRoot, location, file));
    co_return (co_await LookUpEntry(session, kRoot, location)).value().file_id;
  }

  Location frame_{kRootId, "frame"};
  int latency_factor_ = 1;
  Duration max_latency_{};

 private:
  Task<> RunScenario(const Step& step, const std::function<Task<>(Session&)>& set_up) {
    EXPECT_TRUE(co_await WaitForHeal(driver_.GetSession()));
    if (set_up) co_await set_up(driver_.GetSession());
    cluster_.fabric.conditions.delay = GetParam().network_delay;
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(GetParam().disk_latency);
    const Duration end_time = simulation_.GetTrueTime() + GetParam().duration;
    const auto run_client = [&](size_t index) -> Task<> {
      for (; simulation_.GetTrueTime() < end_time && !HasFailure(); ++step_counts_[index], ++step_count_)
        co_await step(clients_[index]->GetSession(), index);
    };
    for (size_t index = 0; index < GetParam().client_count; ++index)
      clients_[index]->tasks.Spawn(run_client(index));
    const auto is_running = [](const SimulatedClient* client) { return !client->tasks.IsEmpty(); };
    for (size_t index = 0; std::ranges::any_of(clients_, is_running); ++index) co_await InjectFault(index);
  }

  // Affects the same replica of every set, or one client.
  Task<> InjectFault(size_t fault_index) {
    const auto set_faulty = [&](bool is_faulty) {
      const Fault fault = GetParam().fault;
      if (fault == Fault::kFreezeClients)
        clients_[fault_index % GetParam().client_count]->host.SetFrozen(is_faulty);
      for (size_t index = fault_index % kReplicaCount; index < cluster_.servers.size();
           index += kReplicaCount) {
        SimulatedServer& server = cluster_.servers[index];
        if (fault == Fault::kFreezeServers) server.host.SetFrozen(is_faulty);
        if (fault == Fault::kKillServers) is_faulty ? server.Crash(CrashType::kProcess) : server.Start();
      }
    };
    co_await driver_.host.Sleep(200ms);
    set_faulty(true);
    co_await driver_.host.Sleep(400ms);
    set_faulty(false);
    if (GetParam().fault == Fault::kKillServers) co_await driver_.host.Sleep(1500ms);
  }

  Simulation simulation_{GetParam().seed};
  SimulatedCluster cluster_{simulation_, {.set_count = 2, .store = {.segment_bytes = 1U << 20U}}};
  SimulatedClient& driver_ = cluster_.AddClient("driver", Role::kAdmin);
  std::vector<SimulatedClient*> clients_;
  std::vector<size_t> step_counts_ = std::vector<size_t>(GetParam().client_count);
  int64_t step_count_ = 0;
};

TEST_P(SimulatedContentionTest, RenamesOntoOneName) {
  RunClients([&](Session& session, size_t client_index) {
    return PublishFrame(session, kRoot, kRoot, client_index);
  });
}

TEST_P(SimulatedContentionTest, RenamesOntoOneNameInAStickyDirectory) {
  RunStickyRace(GetParam().client_count);
}
TEST_P(SimulatedContentionTest, RenamesOfOneSessionOntoOneNameInAStickyDirectory) { RunStickyRace(1); }

TEST_P(SimulatedContentionTest, RenamesFromOneName) { RunSharedNameRace({kRootId, "shared"}); }
TEST_P(SimulatedContentionTest, RenamesFromOneNameWithAPrediction) {
  RunSharedNameRace({kRootId, "frame.tmp"});
}
TEST_P(SimulatedContentionTest, RenamesFromOneNameWithAWrongPrediction) {
  RunSharedNameRace({kRootId, "shared.tmp"});
}

TEST_P(SimulatedContentionTest, WritesOfOneFile) {
  FileId file_id = 0;
  RunClients(
      [&](Session& session, size_t /*client_index*/) { return WriteFrame(session, file_id); },
      [&](Session& session) -> Task<> { file_id = co_await MakeFile(session, frame_, {.mode = S_IFREG}); });
}

TEST_P(SimulatedContentionTest, CreationsAndRemovalsOfOneDirectory) { RunDirectoryRace(); }

// Each client moves a directory of its own, so they contend only for the move lock.
TEST_P(SimulatedContentionTest, MovesOfDirectories) {
  latency_factor_ = GetParam().directory_latency_factor;
  std::vector<std::pair<Location, Location>> moves;
  const auto make_directories = [&](Session& session) -> Task<> {
    const NewFile directory{.mode = S_IFDIR, .shard_count = 1};
    const FileId parent_id = co_await MakeFile(session, {kRootId, "parent"}, directory);
    for (size_t index = 0; index < GetParam().client_count; ++index) {
      moves.push_back({{kRootId, std::to_string(index)}, {parent_id, std::to_string(index)}});
      co_await MakeFile(session, moves.back().first, directory);
    }
  };
  RunClients(
      [&](Session& session, size_t client_index) -> Task<> {
        auto& [source, destination] = moves[client_index];
        std::ignore = co_await MeasureCall(Rename(session, kRoot, source, destination, RenameMode::kReplace));
        std::swap(source, destination);
      },
      make_directories);
}

INSTANTIATE_TEST_SUITE_P(
    Servers, SimulatedContentionTest,
    testing::Values(Conditions{"Fast", 100us, 400us, Fault::kNone, 1s, 200ms},
                    Conditions{"Frozen", 100us, 400us, Fault::kFreezeServers, 2s, 200ms},
                    Conditions{"Killed", 100us, 400us, Fault::kKillServers, 5s, 200ms},
                    Conditions{"FrozenClients", 100us, 400us, Fault::kFreezeClients, 2s, 1s},
                    Conditions{"ManyClients", 100us, 400us, Fault::kNone, 1s, 500ms, 5, 200},
                    Conditions{"Slow", 10ms, 20ms, Fault::kNone, 30s, 10s, 5},
                    Conditions{"VerySlow", 25ms, 40ms, Fault::kFreezeClients, 60s, 20s, 5}),
    testing::PrintToStringParamName());

class SimulatedFrozenServerTest : public SimulatedContentionTest {};

TEST_P(SimulatedFrozenServerTest, CreationsAndRemovalsOfOneDirectory) { RunDirectoryRace(); }

TEST_P(SimulatedFrozenServerTest, RenamesOntoOneNameInAStickyDirectory) {
  RunStickyRace(GetParam().client_count);
  EXPECT_LT(max_latency_ / 1ms, GetParam().latency_limit / 1ms);
}

std::vector<Conditions> MakeFrozenServerConditions() {
  std::vector<Conditions> conditions;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    conditions.push_back(
        {fmt::format("Seed{}", seed), 100us, 400us, Fault::kFreezeServers, 2s, 200ms, 1, 20, seed});
  }
  return conditions;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedFrozenServerTest, testing::ValuesIn(MakeFrozenServerConditions()),
                         testing::PrintToStringParamName());

// One pass of the queue takes about 6 s, so the servers find the intent of every waiting rename.
class SimulatedSlowQueueTest : public SimulatedContentionTest {};

TEST_P(SimulatedSlowQueueTest, FencesOfServersDoNotOvertakeRenames) {
  RunStickyRace(GetParam().client_count);
}

INSTANTIATE_TEST_SUITE_P(Servers, SimulatedSlowQueueTest,
                         testing::Values(Conditions{"VerySlow", 25ms, 40ms, Fault::kFreezeClients, 60s,
                                                    8500ms}),
                         testing::PrintToStringParamName());

// One pass of the queue takes about 60 s, far longer than Timing::server_settle_delay and round_timeout.
class SimulatedLongQueueTest : public SimulatedContentionTest {};

TEST_P(SimulatedLongQueueTest, RenamesOfOneSessionInAStickyDirectory) { RunStickyRace(1); }
TEST_P(SimulatedLongQueueTest, RenamesOfRootAndAUserOfOneSessionInAStickyDirectory) {
  RunStickyRace(1, GetParam().client_count - 1);
}

INSTANTIATE_TEST_SUITE_P(Servers, SimulatedLongQueueTest,
                         testing::Values(Conditions{"VerySlow", 25ms, 40ms, Fault::kNone, 10s, 60s, 5, 200}),
                         testing::PrintToStringParamName());

// With these seeds an accept is preempted while more clients queue than a value has authors.
class SimulatedAuthorHistoryTest : public SimulatedContentionTest {};

TEST_P(SimulatedAuthorHistoryTest, PreemptedRenameLearnsItsOutcome) {
  RunClients([&](Session& session, size_t client_index) {
    return PublishFrame(session, kRoot, kRoot, client_index);
  });
}

INSTANTIATE_TEST_SUITE_P(
    Servers, SimulatedAuthorHistoryTest,
    testing::Values(Conditions{"Seed16", 100us, 400us, Fault::kNone, 1s, 500ms, 5, 200, 16},
                    Conditions{"Seed21", 100us, 400us, Fault::kNone, 1s, 500ms, 5, 200, 21}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace mendfs::simulation_contention_test
