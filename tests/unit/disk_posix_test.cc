// The store on real files and RocksDB: SIGKILL, damaged files, copies and the directory lock.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>

#include "runtime/event_loop.h"
#include "server/disk/file.h"
#include "server/disk/posix_disk.h"
#include "server/storage/bytes.h"
#include "server/storage/offline_read.h"
#include "storage_model.h"
#include "storage_salvage_check.h"
#include "volatile_counter_cleanup.h"

namespace mendfs::disk_posix_test {
namespace {

namespace fs = std::filesystem;

struct RealStore {
  explicit RealStore(const fs::path& directory) : disk(loop, directory) {}

  // Returns the error code, or 0.
  int Reopen() {
    store.reset();
    auto result = loop.RunUntilComplete(
        OpenStore(loop, disk, options, {.handle_failure = [this](const Error& error) { failure = error; }}));
    if (!result) return result.error().code;
    store = std::move(*result);
    return 0;
  }

  void Sync() { loop.RunUntilComplete(store->WaitUntilDurable(store->GetPosition())); }
  StoreModel ReadContent() { return loop.RunUntilComplete(ReadStoreContent(*store)); }

  EventLoop loop;
  PosixDisk disk;
  StoreOptions options{.segment_bytes = 256U << 10U, .memory_bytes = 256U << 10U};
  std::optional<Error> failure;
  std::unique_ptr<Store> store;
};

std::string ReadFileBytes(const fs::path& path) {
  std::string bytes(fs::file_size(path), '\0');
  std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

// Keeps the identity of the file.
void OverwriteFileBytes(const fs::path& path, size_t offset, std::string_view bytes) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
          .seekp(static_cast<std::streamoff>(offset))
      << bytes;
}

class DiskPosixTest : public ::testing::Test {
 public:
  DiskPosixTest() { fs::create_directories(root); }
  ~DiskPosixTest() override {
    fs::remove_all(root);
    DeleteVolatileCounters(root);
  }

  StoreModel CreateStore(int step_count) const {
    RealStore real(directory);
    EXPECT_EQ(real.Reopen(), 0);
    StoreModel model;
    for (int step = 0; step < step_count; ++step) {
      model.ApplyStep(1, real.store.get());
      real.Sync();
    }
    return model;
  }

  std::vector<fs::path> FindIndexFiles(std::string_view part) const {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::directory_iterator(directory / "mendfs-store/index")) {
      if (entry.path().filename().native().find(part) != std::string::npos) paths.push_back(entry.path());
    }
    return paths;
  }

  // Copies root/original to `directory`, and flips a bit of one of these index files. Returns its location.
  std::string RestoreWithFlippedBit(Random& random, std::string_view part) const {
    fs::remove_all(directory);
    fs::copy(root / "original", directory, fs::copy_options::recursive);
    const fs::path path = random.DrawElement(FindIndexFiles(part));
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const auto offset = static_cast<std::streamoff>(random.DrawBelow(fs::file_size(path)));
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ (1 << random.DrawBelow(8)))).flush();
    return fmt::format("{} at offset {}", path.native(), offset);
  }

  // Later index files overwrite and erase the records of earlier ones.
  StoreModel CreateStoreWithOverwrites() const {
    RealStore real(directory);
    real.options.memory_bytes = 4U << 20U;
    EXPECT_EQ(real.Reopen(), 0);
    Random random(1);
    StoreModel model;
    RowMap& rows = model.tables[static_cast<size_t>(Table::kRecords)];
    for (int step = 1; step <= 12'000; ++step) {
      const std::string key = fmt::format("{:016x}", random.DrawBelow(5000) * 0x9e3779b97f4a7c15U);
      const bool is_present = rows.contains(key);
      if (is_present && step % 4 == 0) {
        real.store->Erase(Table::kRecords, key);
        rows.erase(key);
      } else {
        real.store->InsertOrReplace(Table::kRecords, key, rows[key] = MakeBytes(step, 100), is_present);
      }
      if (step % 500 == 0) real.Sync();
    }
    return model;
  }

  const fs::path root = fs::path(::testing::TempDir()) / fmt::format("mendfs-disk-test-{}", getpid());
  const fs::path directory = root / "server";
};

constexpr const char* kDirectoryVariable = "MENDFS_TEST_WRITER_DIRECTORY";

// The process that SurvivesSigkill starts. Prints the number of each step that is durable.
TEST(DiskPosixWriter, DISABLED_WritesUntilKilled) {
  const char* directory = std::getenv(kDirectoryVariable);
  ASSERT_NE(directory, nullptr);
  alarm(60);
  RealStore real(directory);
  ASSERT_EQ(real.Reopen(), 0);
  StoreModel model = real.ReadContent();
  while (true) {
    model.ApplyStep(1, real.store.get());
    if (model.GetStepCount() % 3 != 0) continue;
    real.Sync();
    fmt::print("durable {}\n", model.GetStepCount());
    ASSERT_EQ(std::fflush(stdout), 0);
  }
}

// Kills a writer after `delay`. Returns the last step that it acknowledged. A writer that inherited this
// process's shard would skip its only test.
int64_t RunAndKillWriter(const fs::path& directory, Duration delay) {
  const std::string command = fmt::format(
      "unset GTEST_TOTAL_SHARDS GTEST_SHARD_INDEX; "
      "{}='{}' exec timeout --foreground --signal=KILL {:.3f} /proc/{}/exe --gtest_also_run_disabled_tests "
      "--gtest_filter='DiskPosixWriter.*'",
      kDirectoryVariable, directory.native(), std::chrono::duration<double>(delay).count(), getpid());
  FILE* output = popen(command.c_str(), "r");
  MENDFS_CHECK(output != nullptr);
  int64_t step_count = 0;
  for (std::array<char, 256> line{}; std::fgets(line.data(), line.size(), output) != nullptr;) {
    if (std::string_view(line.data()).starts_with("durable ")) step_count = std::stoll(line.data() + 8);
  }
  EXPECT_EQ(WEXITSTATUS(pclose(output)), 128 + SIGKILL);
  return step_count;
}

TEST_F(DiskPosixTest, ScanOfLargeRowsEndsNearItsByteLimit) {
  constexpr size_t kRowCount = 32;
  constexpr size_t kRowBytes = size_t{1} << 20U;
  RealStore real(directory);
  ASSERT_EQ(real.Reopen(), 0);
  for (size_t index = 0; index < kRowCount; ++index) {
    real.store->Insert(Table::kRecords, std::to_string(index), std::string(kRowBytes, 'x'));
    real.Sync();
  }
  ASSERT_EQ(real.Reopen(), 0);
  const size_t row_count =
      real.loop.RunUntilComplete(real.store->ScanBytes(Table::kRecords, {}, 1024, kRowBytes)).size();
  EXPECT_GT(row_count, 1U);
  EXPECT_LT(row_count, kRowCount / 4);
  EXPECT_EQ(real.loop.RunUntilComplete(real.store->Scan(Table::kRecords, {}, 1024)).size(), kRowCount);
}

TEST_F(DiskPosixTest, ReserveCoversACompactionOfTheWholeSmallIndex) {
  RealStore real(directory);
  real.options.capacity_bytes = 64U << 20U;
  ASSERT_EQ(real.Reopen(), 0);
  Random random(1);
  std::string value(256U << 10U, '\0');
  for (int index = 0; index < 32; ++index) {
    for (char& byte : value) byte = static_cast<char>(random.DrawBelow(256));
    real.store->Insert(Table::kRecords, std::to_string(index), value);
    real.Sync();
  }
  while (real.store->GetSpace().data_bytes < 4U << 20U) {
    real.store->StartSync();
    real.Sync();
  }
  EXPECT_GT(real.store->GetSpace().reserve_bytes, real.store->GetSpace().data_bytes);
}

TEST_F(DiskPosixTest, SurvivesSigkill) {
  Random random(1);
  StoreModel model;
  // On a slow machine no writer may start within a second. Further rounds then last up to 30 s.
  for (int round = 0; round < (model.GetStepCount() > 0 ? 30 : 40); ++round) {
    const Duration delay = round < 30 ? random.DrawDuration(10ms, 1s) : (round - 29) * 3s;
    const int64_t acknowledged_step_count = RunAndKillWriter(directory, delay);
    RealStore real(directory);
    ASSERT_EQ(real.Reopen(), 0);
    ASSERT_GE(real.store->GetCounter(0), std::max(acknowledged_step_count, model.GetStepCount()));
    while (model.GetStepCount() < real.store->GetCounter(0)) model.ApplyStep(1, nullptr);
    ASSERT_TRUE(real.ReadContent() == model);
  }
  EXPECT_GT(model.GetStepCount(), 0);
}

TEST_F(DiskPosixTest, ReadsRangesOfLargeBlobs) {
  RealStore real(directory);
  ASSERT_EQ(real.Reopen(), 0);
  for (int index = 0; index < 20; ++index) {
    real.store->PutBlob(std::to_string(index), Buffer::Copy(MakeBytes(index, 1U << 20U)));
    const auto yield = [&real]() -> Task<> { co_await real.loop.Yield(); };
    real.loop.RunUntilComplete(yield());
  }
  real.Sync();
  ASSERT_EQ(real.Reopen(), 0);
  for (int index = 0; index < 20; ++index) {
    const uint32_t offset = index * 55'000;
    const auto bytes =
        real.loop.RunUntilComplete(real.store->ReadBlob(std::to_string(index), offset, 70'000));
    EXPECT_TRUE(bytes && bytes->GetView() == MakeBytes(index, 1U << 20U).substr(offset, 70'000));
  }
}

TEST_F(DiskPosixTest, PrefixScansOfIndexMatchModel) {
  RealStore real(directory);
  ASSERT_EQ(real.Reopen(), 0);
  const auto make_prefix = [](int number) {
    return fmt::format("{:010}{}", number / 256, static_cast<char>(number));
  };
  for (int number = 0; number < 3000; number += 3) {
    for (int index = 0; index < number % 50; ++index) {
      real.store->Insert(Table::kRecords, make_prefix(number) + std::string(index, 'x'), "value");
    }
    real.Sync();
  }
  ASSERT_EQ(real.Reopen(), 0);
  for (int number = 0; number < 3000; ++number) {
    const KeyRange range{make_prefix(number), make_prefix(number + 1)};
    EXPECT_EQ(real.loop.RunUntilComplete(real.store->Scan(Table::kRecords, range, 100)).size(),
              number % 3 == 0 ? number % 50 : 0);
  }
}

TEST_F(DiskPosixTest, SecondUserOfDirectoryIsRefused) {
  RealStore first(directory);
  ASSERT_EQ(first.Reopen(), 0);
  EXPECT_EQ(RealStore(directory).Reopen(), EBUSY);
}

TEST_F(DiskPosixTest, CopyIsStaleUnlessAdoptedButRenameIsNot) {
  const StoreModel model = CreateStore(50);
  fs::copy(directory, root / "copy", fs::copy_options::recursive);
  RealStore copy(root / "copy");
  EXPECT_EQ(copy.Reopen(), ESTALE);
  copy.options.adopts_copy = true;
  ASSERT_EQ(copy.Reopen(), 0);
  EXPECT_TRUE(copy.ReadContent() == model);
  fs::rename(directory, root / "renamed");
  EXPECT_EQ(RealStore(root / "renamed").Reopen(), 0);
}

TEST_F(DiskPosixTest, SettingAsideLeavesUnrelatedFiles) {
  fs::create_directories(directory / "lost+found");
  std::ofstream(directory / "notes") << "text";
  CreateStore(10);
  RealStore real(directory);
  ASSERT_TRUE(real.loop.RunUntilComplete(SetStoreAside(real.disk)));
  ASSERT_EQ(real.Reopen(), 0);
  EXPECT_TRUE(real.ReadContent() == StoreModel());
  ASSERT_TRUE(real.loop.RunUntilComplete(DeleteSetAsideStores(real.disk)));
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory)) names.insert(entry.path().filename());
  EXPECT_EQ(names, (std::set<std::string>{"lost+found", "mendfs-store", "notes"}));
}

TEST_F(DiskPosixTest, RowIsLoadedWithoutAThreadOnlyFromTheCache) {
  const StoreModel model = CreateStore(300);
  RealStore real(directory);
  real.options.memory_bytes = 64U << 20U;
  ASSERT_EQ(real.Reopen(), 0);
  real.store->ForbidBlockingReads();
  size_t miss_count = 0;
  for (const auto& [key, value] : model.tables[static_cast<size_t>(Table::kRecords)]) {
    if (!real.store->TryLoadRow(Table::kRecords, key)) {
      ++miss_count;
      real.loop.RunUntilComplete(real.store->PinRows(Table::kRecords, {key}));
      EXPECT_TRUE(real.store->TryLoadRow(Table::kRecords, key));
    }
    EXPECT_EQ(real.store->Get(Table::kRecords, key), value);
  }
  EXPECT_GT(miss_count, 0);
  EXPECT_EQ(real.store->GetStatistics().blocking_read_count, 0);
}

TEST_F(DiskPosixTest, MissingIndexFileIsCorruption) {
  for (const std::string_view part : {".sst", "MANIFEST"}) {
    CreateStore(300);
    for (const fs::path& path : FindIndexFiles("manifest-copy")) fs::remove(path);
    for (const fs::path& path : FindIndexFiles(part)) fs::remove(path);
    EXPECT_EQ(RealStore(directory).Reopen(), EUCLEAN) << part;
    fs::remove_all(directory);
  }
}

TEST_F(DiskPosixTest, ParityRepairKeepsTheRestOfItsBatchAndLaterBatches) {
  const std::array<std::string, 3> markers = {"first batch", "second batch", "last batch"};
  for (const std::string& damaged_marker : markers) {
    SCOPED_TRACE(damaged_marker);
    fs::remove_all(directory);
    RealStore real(directory);
    real.options = {.segment_bytes = 4U << 20U, .memory_bytes = 4U << 20U};
    ASSERT_EQ(real.Reopen(), 0);
    for (const std::string& marker : markers) {
      real.store->PutBlob(marker, Buffer::Copy(marker + MakeBytes(1, 20'000)));
      real.Sync();
    }
    const StoreModel expected = real.ReadContent();
    real.store.reset();
    // As after a power cut, all batches are above the watermark.
    ASSERT_TRUE(fs::remove(directory / "mendfs-store/watermark"));
    const fs::path segment = directory / "mendfs-store/segments/000000000000.segment";
    const size_t offset = ReadFileBytes(segment).find(damaged_marker);
    ASSERT_NE(offset, std::string::npos);
    OverwriteFileBytes(segment, offset - offset % kBlockBytes, std::string(kSectorBytes, '\0'));
    ASSERT_EQ(real.Reopen(), 0);
    EXPECT_TRUE(real.ReadContent() == expected);
  }
}

TEST_F(DiskPosixTest, ZeroedManifestTailOfDiskFormat1IsCorruption) {
  CreateStore(300);
  const fs::path superblock_path = directory / "mendfs-store/superblock";
  std::string superblock = ReadFileBytes(superblock_path);
  superblock[8] = 1;
  superblock.resize(superblock.size() - sizeof(uint64_t));
  superblock.append(AsBytes(ComputeChecksum(superblock, 0)));
  OverwriteFileBytes(superblock_path, 0, superblock);
  // The header of a record of 1,024 bytes, and zeros in place of its payload.
  const fs::path manifest = FindIndexFiles("MANIFEST").at(0);
  std::ofstream(manifest, std::ios::app) << std::string("\1\0\0\0\0\4\1", 7) << std::string(1024, '\0');
  fs::copy(directory, root / "copy", fs::copy_options::recursive);
  for (const fs::path& path : {directory, root / "copy"}) {
    RealStore real(path);
    real.options.adopts_copy = true;
    EXPECT_EQ(real.Reopen(), EUCLEAN);
    EXPECT_FALSE(FindRowInClosedStore(*real.loop.RunUntilComplete(real.disk.OpenVolume()).value(),
                                      Table::kRecords, "absent key"));
    EXPECT_EQ(real.Reopen(), EUCLEAN) << "a restart must not truncate the MANIFEST";
  }
}

TEST_F(DiskPosixTest, RotInIndexIsCorruptionOrHarmless) {
  const StoreModel model = CreateStore(300);
  fs::rename(directory, root / "original");
  Random random(1);
  int corrupt_count = 0;
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(RestoreWithFlippedBit(random, round % 2 == 0 ? ".sst" : "MANIFEST"));
    RealStore real(directory);
    real.options.adopts_copy = true;
    int code = real.Reopen();
    for (TableId table = 0; code == 0 && table < kTableIdLimit; ++table) {
      if (!IsPublicTable(table)) continue;
      real.loop.RunUntilComplete(real.store->Scan(static_cast<Table>(table), {}, SIZE_MAX));
      real.loop.RunUntilComplete(real.store->ListBlobs({}, SIZE_MAX));
      if (real.failure) code = real.failure->code;
    }
    corrupt_count += code == EUCLEAN ? 1 : 0;
    EXPECT_TRUE(code == EUCLEAN || (code == 0 && real.ReadContent() == model)) << code;
  }
  EXPECT_GT(corrupt_count, 0);
}

TEST_F(DiskPosixTest, SalvageNeverShowsAnOverwrittenRow) {
  const StoreModel model = CreateStoreWithOverwrites();
  fs::rename(directory, root / "original");
  Random random(1);
  int small_loss_count = 0;
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(RestoreWithFlippedBit(random, ".sst"));
    RealStore real(directory);
    real.options.adopts_copy = true;
    const Result<uint64_t> lost_count = real.loop.RunUntilComplete(SalvageIndex(real.disk, real.options, {}));
    if (HasErrorCode(lost_count, EUCLEAN)) continue;
    ASSERT_EQ(real.Reopen(), 0);
    ExpectOnlyReportedLoss(model, real.ReadContent(), lost_count.value());
    // The block of a tiny file can span all keys.
    small_loss_count += *lost_count > 0 && *lost_count < 500 ? 1 : 0;
  }
  EXPECT_GT(small_loss_count, 10);
}

}  // namespace
}  // namespace mendfs::disk_posix_test
