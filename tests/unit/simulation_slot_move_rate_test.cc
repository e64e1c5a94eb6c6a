// The rate of a move beside that of a rebuild of the same files, on disks that seek and on slow links.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_slot_move_rate_test {
namespace {

struct MoveRateCase {
  std::string name;
  DeviceSpeed disk_speed;
  uint64_t link_bytes_per_second = 0;
  size_t file_count = 96;
  size_t file_bytes = 1'300'000;
  bool has_load = false;
  uint32_t slot_count = 2;
  double min_rate_ratio = 0.8;
};

// Its operations bypass the recorded history, so it removes its files before the final check.
class MoveRateTest : public testing::TestWithParam<MoveRateCase>, public SlotMoveRun {
 protected:
  MoveRateTest()
      : SlotMoveRun({.added_set_count = 1,
                     .store = {.memory_bytes = 16U << 20U},
                     .disk = {.capacity_bytes = uint64_t{16} << 30U, .max_latency = 100us}}) {}

  Task<> WriteFile(Location location, size_t size) {
    const FileId file_id =
        (co_await Create(session_, {}, location, {.mode = S_IFREG | 0644})).value().file_id;
    for (size_t offset = 0; offset < size; offset += kMaxAtomicBytes) {
      const std::string bytes(std::min<size_t>(size - offset, kMaxAtomicBytes), 'f');
      EXPECT_TRUE(co_await Write(session_, {}, file_id, offset, Buffer::Copy(bytes)));
    }
  }

  Task<> PublishRepeatedly() {
    const Location temporary{directory_id_, "live.tmp"};
    for (; !is_stopped_; co_await user_.host.Sleep(20ms)) {
      Duration start_time = GetTime();
      const auto record_call = [&] {
        longest_call_ = std::max(longest_call_, GetTime() - std::exchange(start_time, GetTime()));
      };
      const FileId file_id =
          (co_await Create(session_, {}, temporary, {.mode = S_IFREG | 0644})).value().file_id;
      record_call();
      EXPECT_TRUE(co_await Write(session_, {}, file_id, 0, Buffer::Copy(std::string(4096, 'l'))));
      record_call();
      EXPECT_TRUE(co_await Rename(session_, {}, temporary, {directory_id_, "live"}, RenameMode::kReplace));
      record_call();
    }
    EXPECT_TRUE(co_await Unlink(session_, {}, {directory_id_, "live"}));
  }

  // Returns the bytes per second, from the first copied byte until 95% of the files' bytes.
  Task<double> MeasureCopy(std::function<Task<uint64_t>()> get_copied_bytes) {
    const uint64_t byte_count = GetParam().file_count * GetParam().file_bytes * 19 / 20;
    while (co_await get_copied_bytes() == 0) co_await Sleep(2ms);
    const Duration start_time = GetTime();
    while (co_await get_copied_bytes() < byte_count) co_await Sleep(2ms);
    co_return static_cast<double>(byte_count) / std::chrono::duration<double>(GetTime() - start_time).count();
  }

  Task<double> MeasureRebuild() {
    GetMember(kSourceSet, 0).Crash(CrashType::kProcess);
    GetMember(kSourceSet, 0).disk.Wipe();
    GetMember(kSourceSet, 0).Start();
    co_return co_await MeasureCopy([&]() -> Task<uint64_t> {
      const auto status = co_await CallReplica(admin_.cluster.GetSet(kSourceSet), 0, StatusRequest{});
      co_return status ? status->counters.healed_bytes : 0;
    });
  }

  Task<double> MeasureMove() {
    co_await SetSlotTargets(admin_, co_await ListUsedSlots(kSourceSet), kDestinationSet);
    co_return co_await MeasureCopy(
        [&]() -> Task<uint64_t> { co_return (co_await GetMoveStatus(kSourceSet)).moved_bytes; });
  }

  Session& session_ = user_.GetSession();
  FileId directory_id_ = 0;
  bool is_stopped_ = false;
  Duration longest_call_{};
};

// A rebuild reads in the order of the disk. The files of one slot are far apart, so a move pays a seek for
// each blob.
const std::vector<MoveRateCase> kRateCases{
    {.name = "HardDisks", .disk_speed = kHardDiskSpeed, .min_rate_ratio = 0.7},
    {.name = "HardDisksUnderLoad", .disk_speed = kHardDiskSpeed, .has_load = true, .min_rate_ratio = 0.35},
    {.name = "SmallSlotsOnHardDisksUnderLoad",
     .disk_speed = kHardDiskSpeed,
     .has_load = true,
     .slot_count = 16,
     .min_rate_ratio = 0.35},
    {.name = "SmallFilesOnHardDisks",
     .disk_speed = kHardDiskSpeed,
     .file_count = 1024,
     .file_bytes = 32768,
     .min_rate_ratio = 0.07},
    {.name = "SsdsUnderLoad", .disk_speed = kSolidStateSpeed, .has_load = true},
    {.name = "LinksUnderLoad",
     .link_bytes_per_second = 125'000'000,
     .has_load = true,
     .min_rate_ratio = 0.75}};

INSTANTIATE_TEST_SUITE_P(Limits, MoveRateTest, testing::ValuesIn(kRateCases),
                         [](const auto& info) { return info.param.name; });

TEST_P(MoveRateTest, ReachesItsShareOfARebuildAndKeepsCallsShort) {
  const auto scenario = [&]() -> Task<> {
    const MoveRateCase& rate_case = GetParam();
    const Location directory{kRootId, "frames"};
    directory_id_ = (co_await Create(session_, {}, directory,
                                     {.mode = S_IFDIR | 0755, .shard_count = rate_case.slot_count}))
                        .value()
                        .file_id;
    TaskGroup tasks(user_.host);
    for (size_t index = 0; index < rate_case.file_count; ++index) {
      co_await tasks.WaitUntilBelow(16);
      tasks.Spawn(WriteFile({directory_id_, std::to_string(index)}, rate_case.file_bytes));
    }
    co_await tasks.WaitForAll();
    co_await AddDestination();
    co_await Sleep(10s);
    for (SimulatedServer& server : cluster_.servers) {
      server.disk.SetSpeed(rate_case.disk_speed);
      server.disk.SetIndexInPageCache(true);
      cluster_.fabric.GetLink(server.host) = {rate_case.link_bytes_per_second,
                                              rate_case.link_bytes_per_second};
    }
    if (rate_case.has_load) tasks.Spawn(PublishRepeatedly());
    co_await Sleep(2s);
    const double rebuild_rate = co_await MeasureRebuild();
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    co_await Sleep(10s);
    longest_call_ = {};
    const double move_rate = co_await MeasureMove();
    co_await WaitForRelease(kSourceSet);
    is_stopped_ = true;
    co_await tasks.WaitForAll();
    RecordProperty("rebuild_megabytes_per_second", static_cast<int>(rebuild_rate / 1e6));
    RecordProperty("move_megabytes_per_second", static_cast<int>(move_rate / 1e6));
    RecordProperty("longest_call_milliseconds", static_cast<int>(longest_call_ / 1ms));
    RecordProperty("aborted_seal_count", static_cast<int>(hooks_.branch_counts["move: aborted"]));
    EXPECT_GE(move_rate, rate_case.min_rate_ratio * rebuild_rate);
    EXPECT_LT(longest_call_ / 1ms, 200);
    for (size_t index = 0; index < rate_case.file_count; ++index)
      EXPECT_TRUE(co_await Unlink(session_, {}, {directory_id_, std::to_string(index)}));
    EXPECT_TRUE(co_await RemoveDirectory(session_, {}, directory));
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_slot_move_rate_test
