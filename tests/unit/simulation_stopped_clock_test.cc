// A client whose clock stops, as that of a paused virtual machine does.
#include <gtest/gtest.h>

#include "client/lease_export.h"
#include "client/operations.h"
#include "support/simulated_cluster.h"

namespace mendfs::simulation_stopped_clock_test {
namespace {

struct Observation {
  bool operator==(const Observation&) const = default;

  std::string content;
  bool has_new_name = false;
  bool has_new_root_time = false;
  bool is_exported_to_kernel = false;
};

class StoppedClockTest : public testing::Test {
 protected:
  // Returns what the guest sees first after a pause during which another client made changes.
  Observation RunPause() {
    Result<Observation> observation;
    const auto run = [&]() -> Task<> { observation = co_await PauseAndObserve(); };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
    EXPECT_TRUE(observation) << FormatError(observation.error());
    return observation.value_or(Observation{});
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, {}};
  SimulatedClient& guest_ = cluster_.AddClient("guest");

 private:
  Task<Result<Observation>> Observe(FileId file_id) {
    Session& session = guest_.GetSession();
    Observation observation;
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(session, file_id, 0, kMaxAtomicBytes));
    observation.content = bytes.GetView();
    observation.has_new_name = (co_await LookUp(session, {}, new_directory_)).has_value();
    CO_ASSIGN_OR_RETURN(const Attributes root, co_await GetAttributes(session, kRootId));
    observation.has_new_root_time = root.modification_time >= pause_time_;
    observation.is_exported_to_kernel = export_.ExportAttributes(file_id).has_value();
    co_return observation;
  }

  Task<Result<Observation>> PauseAndObserve() {
    const Location location{kRootId, "frame"};
    const NewFile regular_file{.mode = S_IFREG};
    const NewFile directory{.mode = S_IFDIR};
    CO_ASSIGN_OR_RETURN(const Attributes file, co_await Create(writer_, {}, location, regular_file));
    CO_RETURN_IF_ERROR(co_await Write(writer_, {}, file.file_id, 0, Buffer::Copy("old")));
    co_await writer_.scheduler.Sleep(5s);
    for (int index = 0; index < 20; ++index) CO_RETURN_IF_ERROR(co_await Observe(file.file_id));

    co_await writer_.scheduler.Yield();
    guest_.host.MakeVirtual();
    guest_.host.SetFrozen(true);
    pause_time_ = writer_.scheduler.GetWallTime();
    CO_RETURN_IF_ERROR(co_await Write(writer_, {}, file.file_id, 0, Buffer::Copy("new")));
    CO_RETURN_IF_ERROR(co_await Create(writer_, {}, new_directory_, directory));
    co_await writer_.scheduler.Sleep(3s);
    guest_.host.SetFrozen(false);
    // Starts before the guest has received any recall.
    co_return co_await Observe(file.file_id);
  }

  WallTime pause_time_ = 0;
  const Location new_directory_{kRootId, "shot"};
  Session& writer_ = cluster_.AddClient("writer").GetSession();
  LeaseExport export_{guest_.GetSession(), [](FileId) { return true; }, [] { return Duration(); }};
};

TEST_F(StoppedClockTest, LeasesGiveOldAnswers) {
  EXPECT_EQ(RunPause(), (Observation{"old", false, false, true}));
}

TEST_F(StoppedClockTest, AnswersAreCurrentWithoutLeases) {
  guest_.GetSession().reader.DisableLeases();
  EXPECT_EQ(RunPause(), (Observation{"new", true, true, false}));
}

}  // namespace
}  // namespace mendfs::simulation_stopped_clock_test
