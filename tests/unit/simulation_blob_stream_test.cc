// The rate of bulk copies, and the latency of calls beside them, on disks that seek and on slow links.
#include <gtest/gtest.h>

#include <deque>

#include "base/task_group.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "server/heal/blobs/audit_queuer.h"
#include "server/heal/blobs/blob_stream.h"
#include "server/replica/blob_lists.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_blob_stream_test {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20U;
constexpr uint64_t kMegabitBytes = 125'000;
constexpr size_t kTargetIndex = 2;

struct FileShape {
  size_t file_count = 0;
  size_t write_count = 0;
  size_t write_bytes = 0;
  bool is_descending = false;  // Then no write is an append, and each has a blob of its own.

  size_t GetTotalBytes() const { return file_count * write_count * write_bytes; }
};

constexpr FileShape kLargeFrames{.file_count = 128, .write_count = 2, .write_bytes = kMebibyte};
constexpr FileShape kFramesInPieces{.file_count = 128, .write_count = 320, .write_bytes = 4096};
constexpr FileShape kSmallFiles{.file_count = 4096, .write_count = 1, .write_bytes = 32768};

// Its operations bypass the recorded history, so it removes its files before the final check.
class BlobStreamTest : public testing::Test, public DirectedRun {
 protected:
  explicit BlobStreamTest(uint64_t seed = 1) : DirectedRun(MakeOptions(), seed) {}

  void RunScenario(Task<> scenario) { ExpectCorrectRun(RunAndRemoveFiles(std::move(scenario))); }

  Duration GetTime() const { return simulation_.GetTrueTime(); }

  // Up to 32 files grow at the same time, so the blobs of each are far apart on the disks.
  Task<> WriteFiles(FileShape shape) {
    TaskGroup writers(mount_.host);
    for (size_t index = 0; index < shape.file_count; ++index) {
      co_await writers.WaitUntilBelow(32);
      writers.Spawn(WriteFile(shape));
      co_await mount_.host.Sleep(shape.write_count * 10us);
    }
    co_await writers.WaitForAll();
  }

  // The sources stay busy, so they do not join the fragments of the files before the copy.
  Task<> ExpectRebuildRateOfFragments(DeviceSpeed speed, double min_ratio) {
    co_await WriteFiles(kFramesInPieces);
    TaskScope writer;
    writer.Spawn(KeepStoresBusy());
    co_await Sleep(10s);
    GetServer(kTargetIndex).Crash(CrashType::kProcess);
    GetServer(kTargetIndex).disk.Wipe();
    SetDiskSpeed(speed);
    const uint64_t received_bytes = GetReceivedBytes();
    EXPECT_GE(co_await MeasureCopy(kFramesInPieces.GetTotalBytes()), min_ratio * speed.bytes_per_second);
    EXPECT_LE(GetReceivedBytes() - received_bytes, 1.05 * kFramesInPieces.GetTotalBytes());
  }

  Task<> KeepStoresBusy() {
    while (true) {
      co_await CreateFile(locations_.emplace_back(kRootId, std::to_string(locations_.size())));
      co_await mount_.host.Sleep(1s);
    }
  }

  Task<> WriteAndWipe(FileShape shape) {
    co_await WriteFiles(shape);
    // The creations are settled, and the sources finish their compaction.
    co_await Sleep(10s);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    GetServer(kTargetIndex).Crash(CrashType::kProcess);
    GetServer(kTargetIndex).disk.Wipe();
  }

  void SetDiskSpeed(DeviceSpeed speed) {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetSpeed(speed);
  }

  void SetLinkRate(uint64_t bytes_per_second) {
    for (SimulatedServer& server : cluster_.servers)
      cluster_.fabric.GetLink(server.host) = {bytes_per_second, bytes_per_second};
  }

  Task<ServerStatus> GetStatus(size_t server_index = kTargetIndex) {
    while (true) {
      auto status =
          co_await CallReplica(client_.GetSession().cluster.GetSet(0), server_index, StatusRequest{});
      if (status) co_return std::move(*status);
      co_await Sleep(10ms);
    }
  }

  Task<> WaitForHealedBytes(uint64_t byte_count) {
    while ((co_await GetStatus()).counters.healed_bytes < byte_count) co_await Sleep(5ms);
  }

  // Starts the target. Returns the bytes per second, from its first copied blob until it has 95% of them. The
  // last files are copied by key, at a cost that does not grow with the backlog.
  Task<double> MeasureCopy(uint64_t byte_count) {
    // The target has just written its index. That of a source is cold.
    GetServer(kTargetIndex).disk.SetIndexInPageCache(true);
    GetServer(kTargetIndex).Start();
    co_await WaitForHealedBytes(1);
    const Duration start_time = GetTime();
    byte_count -= byte_count / 20;
    co_await WaitForHealedBytes(byte_count);
    const double rate = byte_count / std::chrono::duration<double>(GetTime() - start_time).count();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    RecordProperty("megabytes_per_second", static_cast<int>(rate / 1e6));
    RecordProperty("longest_call_milliseconds", static_cast<int>(longest_call_ / 1ms));
    RecordProperty("milliseconds_until_heal_wait_returns", static_cast<int>((GetTime() - start_time) / 1ms));
    co_return rate;
  }

  Task<> ExpectRebuildRate(FileShape shape, DeviceSpeed speed, double min_ratio, bool has_load) {
    co_await WriteAndWipe(shape);
    SetDiskSpeed(speed);
    if (has_load) co_await StartLoad();
    EXPECT_GE(co_await MeasureCopy(shape.GetTotalBytes()), min_ratio * speed.bytes_per_second);
  }

  Task<> ExpectLinkRate(FileShape shape, uint64_t bytes_per_second) {
    co_await WriteAndWipe(shape);
    SetLinkRate(bytes_per_second);
    co_await StartLoad();
    EXPECT_GE(co_await MeasureCopy(shape.GetTotalBytes()), 0.8 * bytes_per_second);
  }

  // Four programs create, write and rename, and one reads the stored files. Each call must meet the 200 ms.
  Task<> StartLoad() {
    // With a cold index, this load alone would overload a hard disk.
    for (SimulatedServer& server : cluster_.servers) server.disk.SetIndexInPageCache(true);
    for (size_t index = 0; index < 4; ++index) load_.Spawn(PublishRepeatedly(index));
    load_.Spawn(ReadRepeatedly());
    co_await Sleep(1s);
  }

  uint64_t GetReceivedBytes() {
    return cluster_.fabric.GetTraffic(GetServer(kTargetIndex).host).received_bytes;
  }
  uint64_t GetSourceReadBytes() {
    return GetServer(0).disk.GetDeviceStatistics().read_bytes +
           GetServer(1).disk.GetDeviceStatistics().read_bytes;
  }

  // Restarts the servers without a scrub, so that the copy is all that reads their disks.
  Task<> DisableScrub() {
    for (SimulatedServer& server : cluster_.servers) {
      server.Crash(CrashType::kProcess);
      server.GetOptions().store.scrub_bytes_per_second = 0;
      server.Start();
    }
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  Task<> CatchUp() {
    constexpr FileShape kMissedFiles{.file_count = 128, .write_count = 1, .write_bytes = kMebibyte};
    co_await DisableScrub();
    co_await WriteFiles(kLargeFrames);
    co_await Sleep(5s);
    GetServer(kTargetIndex).Crash(CrashType::kProcess);
    co_await WriteFiles(kMissedFiles);
    co_await Sleep(10s);
    for (SimulatedServer& server : cluster_.servers) server.disk.SetIndexInPageCache(true);
    SetDiskSpeed(kHardDiskSpeed);
    const uint64_t received_bytes = GetReceivedBytes();
    EXPECT_GE(co_await MeasureCopy(kMissedFiles.GetTotalBytes()), 0.7 * kHardDiskSpeed.bytes_per_second);
    EXPECT_LE(GetReceivedBytes() - received_bytes, 1.02 * kMissedFiles.GetTotalBytes());
    EXPECT_LE(GetSourceReadBytes(), 2 * kMissedFiles.GetTotalBytes());
  }

  Task<> RestartDuringRebuild() {
    const uint64_t total_bytes = kLargeFrames.GetTotalBytes();
    co_await WriteAndWipe(kLargeFrames);
    SetDiskSpeed(kHardDiskSpeed);
    const uint64_t received_bytes = GetReceivedBytes();
    GetServer(kTargetIndex).Start();
    co_await WaitForHealedBytes(total_bytes / 2);
    const ServerStatus status = co_await GetStatus();
    EXPECT_GE(status.audit_bytes, total_bytes - status.blob_bytes);
    EXPECT_LE(status.audit_bytes, total_bytes * 3 / 4);
    EXPECT_NE(status.missing_blob_age_nanoseconds, 0);
    GetServer(kTargetIndex).Crash(CrashType::kPowerLoss);
    GetServer(kTargetIndex).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ((co_await GetStatus()).blob_bytes, total_bytes);
    EXPECT_LE(GetReceivedBytes() - received_bytes, 1.15 * total_bytes);
  }

  Task<> RebuildFromDamagedSource() {
    co_await DisableScrub();
    co_await WriteAndWipe(kLargeFrames);
    for (int count = 0; count < 16; ++count) EXPECT_TRUE(GetServer(0).disk.CorruptBlob());
    for (int count = 0; count < 4; ++count) EXPECT_TRUE(GetServer(0).disk.MakeSectorUnreadable());
    GetServer(kTargetIndex).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_EQ((co_await GetStatus()).blob_bytes, kLargeFrames.GetTotalBytes());
    EXPECT_GT((co_await GetStatus(0)).damaged_blob_count, 0);
  }

  // Every eighth block is overwritten. The dead blobs stay in the sources' segments, where a run meets them.
  Task<> RebuildOverwrittenFiles() {
    constexpr FileShape kShape{
        .file_count = 64, .write_count = 128, .write_bytes = 16384, .is_descending = true};
    co_await WriteFiles(kShape);
    for (const FileId file_id : file_ids_) {
      for (size_t index = 0; index < kShape.write_count; index += 8)
        co_await WriteBlock(file_id, kShape, index);
    }
    co_await WriteAndWipe({});
    const uint64_t live_bytes = (co_await GetStatus(0)).blob_bytes;
    GetServer(kTargetIndex).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    EXPECT_GT((co_await GetStatus()).counters.healed_bytes, live_bytes);
  }

  // Returns true if the target has the first blob of the file.
  Task<bool> ReadFromTarget(FileId file_id) {
    const Key key = MakeInodeKey(file_id);
    const Result<SnapshotPointer> snapshot = co_await client_.GetSession().reader.Read(key);
    const ReadBlobsRequest request{
        key, {{*snapshot.value()->value.FindInode()->extent_map.edits.at(0).blob, 0, 1}}};
    const auto reply = co_await CallReplica(client_.GetSession().cluster.GetSet(0), kTargetIndex, request);
    co_return reply.value().at(0).has_value();
  }

  Task<> ReadDuringRebuild() {
    co_await WriteAndWipe(kLargeFrames);
    SetLinkRate(100 * kMegabitBytes);
    GetServer(kTargetIndex).Start();
    co_await WaitForHealedBytes(1);
    const FileId file_id = file_ids_[file_ids_.size() / 2];
    EXPECT_FALSE(co_await ReadFromTarget(file_id));
    // The whole copy takes 22 s.
    co_await Sleep(500ms);
    EXPECT_TRUE(co_await ReadFromTarget(file_id));
  }

  // Server 1 misses the newest files, and cannot store their blobs when it returns.
  Task<> RebuildWithSingleCopies() {
    constexpr FileShape kSingleCopies{.file_count = 8, .write_count = 1, .write_bytes = kMebibyte};
    co_await WriteFiles({.file_count = 512, .write_count = 1, .write_bytes = kMebibyte / 4});
    co_await Sleep(5s);
    GetServer(1).Crash(CrashType::kProcess);
    co_await WriteFiles(kSingleCopies);
    co_await Sleep(5s);
    cluster_.fabric.GetLink(GetServer(1).host).receive_bytes_per_second = kMegabitBytes;
    GetServer(1).Start();
    while ((co_await GetStatus(1)).audit_count < kSingleCopies.file_count) co_await Sleep(10ms);
    GetServer(kTargetIndex).Crash(CrashType::kProcess);
    GetServer(kTargetIndex).disk.Wipe();
    cluster_.fabric.GetLink(GetServer(kTargetIndex).host).receive_bytes_per_second = 100 * kMegabitBytes;
    GetServer(kTargetIndex).Start();
    co_await WaitForHealedBytes(32 * kMebibyte);
    for (const FileId file_id : std::span(file_ids_).last(kSingleCopies.file_count))
      EXPECT_TRUE(co_await ReadFromTarget(file_id));
  }

  // A replica on the target's wiped disk, without a server, copies from server 0, which has no quorum.
  Task<> CopyWithinScope() {
    co_await WriteAndWipe({.file_count = 64, .write_count = 1, .write_bytes = kMebibyte});
    SimulatedServer& target = GetServer(kTargetIndex);
    const NodeOptions& options = target.GetOptions();
    const std::unique_ptr<Store> store =
        (co_await OpenStore(target.host, target.disk, options.store, {})).value();
    Replica replica{
        target.host, *store, options.timing,
        Identity(target.host, *store, options.timing,
                 LoadMetadata(*store, options.cluster_map, kTargetIndex).value(), {}, [](const Error&) {})};
    std::vector<BlobPrefix> prefixes;
    for (const FileId file_id : file_ids_) {
      const Key key = MakeInodeKey(file_id);
      const SnapshotPointer file = (co_await client_.GetSession().reader.Read(key)).value();
      replica.records.StoreLearned(key, {file->version, Encode(file->value)}, file->value,
                                   ReplicaMask().set());
      prefixes.push_back(MakeBlobPrefix(key, ListUnpagedBlobs(file->value).at(0)));
    }
    co_await QueueRebuiltFiles(replica);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    GetServer(0).Start();
    EXPECT_NE((co_await GetStatus(0)).state, ReplicaState::kVoting);

    SimulatedNetwork network(cluster_.fabric, target.host, Role::kAdmin);
    HealContext context(replica, network, options.cluster_map);
    BlobCopier copier(context);
    BlobStream stream(context, copier);
    stream.audit_copied_file = [](Key) -> Task<> { co_return; };
    const InodeFilter has_even_slot = [](const Key& key) { return GetSlot(key) % 2 == 0; };
    stream.SetScope({{{&context.GetPeers(), 0}}, has_even_slot});
    for (const BlobPrefix& prefix : prefixes) {
      const BlobId id = prefix.GetId();
      co_await stream.WaitForBlobs(GetInodeKeyOfBlob(prefix.key), {&id, 1});
    }
    for (const BlobPrefix& prefix : prefixes)
      EXPECT_EQ(replica.HasBlob(prefix), has_even_slot(GetInodeKeyOfBlob(prefix.key)));
  }

  Task<> CopyWithinScopeAndRebuild() {
    co_await CopyWithinScope();
    GetServer(kTargetIndex).disk.Wipe();
    for (SimulatedServer& server : cluster_.servers) server.Start();
  }

  SimulatedClient& mount_ = cluster_.AddClient("mount");
  std::vector<FileId> file_ids_;

 private:
  static SimulatedClusterOptions MakeOptions() {
    SimulatedClusterOptions options{.store = {.memory_bytes = 16 * kMebibyte}};
    options.disk = {.capacity_bytes = 16384 * kMebibyte, .max_latency = 100us};
    options.network.keepalive_timeout = 30s;
    return options;
  }

  Task<FileId> CreateFile(const Location& location) {
    const Result<Attributes> attributes =
        co_await Create(mount_.GetSession(), {}, location, {.mode = S_IFREG | 0644});
    co_return attributes.value().file_id;
  }

  Task<> WriteFile(FileShape shape) {
    const FileId file_id =
        co_await CreateFile(locations_.emplace_back(kRootId, std::to_string(locations_.size())));
    for (size_t index = 0; index < shape.write_count; ++index)
      co_await WriteBlock(file_id, shape, shape.is_descending ? shape.write_count - 1 - index : index);
    file_ids_.push_back(file_id);
  }

  Task<> WriteBlock(FileId file_id, FileShape shape, size_t index) {
    EXPECT_TRUE(co_await Write(mount_.GetSession(), {}, file_id, index * shape.write_bytes,
                               content_.Slice(0, shape.write_bytes), {}));
  }

  template <typename T>
  Task<T> MeasureCall(Task<T> call) {
    const Duration start_time = GetTime();
    T result = co_await call;
    longest_call_ = std::max(longest_call_, GetTime() - start_time);
    co_return result;
  }

  Task<> PublishRepeatedly(size_t program_index) {
    Session& session = mount_.GetSession();
    for (size_t count = 0; !is_load_stopped_; ++count) {
      const Location& location =
          locations_.emplace_back(kRootId, fmt::format("frame-{}-{}", program_index, count));
      const Location temporary_location{kRootId, location.name + ".tmp"};
      const FileId file_id = co_await MeasureCall(CreateFile(temporary_location));
      EXPECT_TRUE(co_await MeasureCall(Write(session, {}, file_id, 0, content_.Slice(0, 4096), {})));
      EXPECT_TRUE(
          co_await MeasureCall(Rename(session, {}, temporary_location, location, RenameMode::kReplace)));
      co_await mount_.host.Sleep(40ms);
    }
  }

  Task<> ReadRepeatedly() {
    while (!is_load_stopped_) {
      const FileId file_id = file_ids_[mount_.host.DrawRandom() % file_ids_.size()];
      const Result<Buffer> bytes = co_await MeasureCall(Read(mount_.GetSession(), file_id, 4096, 4096));
      EXPECT_EQ(bytes.value().GetView(), content_.Slice(0, 4096).GetView());
      co_await mount_.host.Sleep(40ms);
    }
  }

  Task<> RunAndRemoveFiles(Task<> scenario) {
    co_await scenario;
    is_load_stopped_ = true;
    co_await load_.WaitForAll();
    EXPECT_LE(longest_call_ / 1us, 200ms / 1us);
    SetDiskSpeed({});
    SetLinkRate(0);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    // Garbage is freed in the background.
    co_await Sleep(5s);
    EXPECT_EQ((co_await GetStatus()).blob_bytes, (co_await GetStatus(1)).blob_bytes);
    EXPECT_EQ((co_await GetStatus()).audit_count, 0);
    for (const Location& location : locations_)
      EXPECT_TRUE(co_await Unlink(client_.GetSession(), {}, location));
  }

  const Buffer content_ = Buffer::Adopt(std::string(kMebibyte, 'x'));
  std::deque<Location> locations_;
  Duration longest_call_{};
  bool is_load_stopped_ = false;
  TaskGroup load_{mount_.host};
};

TEST_F(BlobStreamTest, IdleHardDisksRebuildLargeFrames) {
  RunScenario(ExpectRebuildRate(kLargeFrames, kHardDiskSpeed, 0.7, /*has_load=*/false));
}

TEST_F(BlobStreamTest, IdleHardDisksRebuildFramesInPieces) {
  RunScenario(ExpectRebuildRate(kFramesInPieces, kHardDiskSpeed, 0.7, /*has_load=*/false));
}

// A sixth of this log is records, and two runs that meet both read the 30 MiB over which the blobs are
// spread.
TEST_F(BlobStreamTest, HardDisksRebuildFramesThatAreNotJoinedYet) {
  RunScenario(ExpectRebuildRateOfFragments(kHardDiskSpeed, 0.55));
}

TEST_F(BlobStreamTest, SolidStateDisksRebuildFramesThatAreNotJoinedYet) {
  RunScenario(ExpectRebuildRateOfFragments(kSolidStateSpeed, 0.7));
}

TEST_F(BlobStreamTest, IdleHardDisksRebuildSmallFiles) {
  RunScenario(ExpectRebuildRate(kSmallFiles, kHardDiskSpeed, 0.7, /*has_load=*/false));
}

TEST_F(BlobStreamTest, BusyHardDisksRebuildLargeFrames) {
  RunScenario(ExpectRebuildRate(kLargeFrames, kHardDiskSpeed, 0.4, /*has_load=*/true));
}

// The copy takes 2 s, and its rate varies by a fifth in either direction with the schedule.
TEST(BlobStreamRateTest, BusyHardDisksRebuildFramesInPieces) {
  class SeededRun : public BlobStreamTest {
   public:
    explicit SeededRun(uint64_t seed) : BlobStreamTest(seed) {}
    void TestBody() override { RunScenario(MeasureRate()); }

    double rate = 0;

   private:
    Task<> MeasureRate() {
      co_await WriteAndWipe(kFramesInPieces);
      SetDiskSpeed(kHardDiskSpeed);
      co_await StartLoad();
      rate = co_await MeasureCopy(kFramesInPieces.GetTotalBytes());
    }
  };
  constexpr uint64_t kSeedCount = 5;
  double total_seconds_per_byte = 0;
  double previous_rate = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SeededRun run(seed);
    run.TestBody();
    EXPECT_GE(run.rate, 0.34 * kHardDiskSpeed.bytes_per_second) << "seed " << seed;
    if (seed > 1) {
      EXPECT_GE(2 / (1 / previous_rate + 1 / run.rate), 0.375 * kHardDiskSpeed.bytes_per_second)
          << "seeds " << seed - 1 << " and " << seed;
    }
    previous_rate = run.rate;
    total_seconds_per_byte += 1 / run.rate;
  }
  EXPECT_GE(kSeedCount / total_seconds_per_byte, 0.4 * kHardDiskSpeed.bytes_per_second);
}

TEST_F(BlobStreamTest, IdleSolidStateDisksRebuildFramesInPieces) {
  RunScenario(ExpectRebuildRate(kFramesInPieces, kSolidStateSpeed, 0.7, /*has_load=*/false));
}

TEST_F(BlobStreamTest, BusySolidStateDisksRebuildLargeFrames) {
  RunScenario(ExpectRebuildRate(kLargeFrames, kSolidStateSpeed, 0.4, /*has_load=*/true));
}

TEST_F(BlobStreamTest, RebuildFillsAHundredMegabitLink) {
  RunScenario(
      ExpectLinkRate({.file_count = 32, .write_count = 2, .write_bytes = kMebibyte}, 100 * kMegabitBytes));
}

TEST_F(BlobStreamTest, RebuildFillsAGigabitLink) {
  RunScenario(ExpectLinkRate(kFramesInPieces, 1000 * kMegabitBytes));
}

TEST_F(BlobStreamTest, CatchUpReadsOnlyTheMissedPartOfTheDisks) { RunScenario(CatchUp()); }

TEST_F(BlobStreamTest, RestartResumesTheCopy) { RunScenario(RestartDuringRebuild()); }

TEST_F(BlobStreamTest, DamagedBlobsComeFromTheOtherSource) { RunScenario(RebuildFromDamagedSource()); }

TEST_F(BlobStreamTest, CopiedGarbageIsFreed) { RunScenario(RebuildOverwrittenFiles()); }

TEST_F(BlobStreamTest, RequestedBlobOvertakesTheStream) { RunScenario(ReadDuringRebuild()); }

TEST_F(BlobStreamTest, FilesWithOneCopyOvertakeTheStream) { RunScenario(RebuildWithSingleCopies()); }

TEST_F(BlobStreamTest, ScopeSelectsTheSourceAndTheFiles) { RunScenario(CopyWithinScopeAndRebuild()); }

}  // namespace
}  // namespace mendfs::simulation_blob_stream_test
