// The index on RocksDB, with several table files in one level.
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "server/disk/rocksdb_index.h"

namespace mendfs::disk_rocksdb_index_test {
namespace {

namespace fs = std::filesystem;

constexpr char kTable = 1;

class RocksDbIndexTest : public ::testing::Test {
 public:
  RocksDbIndexTest() {
    fs::create_directories(directory);
    index = OpenRocksDbIndex(directory, /*is_new=*/true, cache_bytes).value();
  }

  ~RocksDbIndexTest() override {
    index.reset();
    fs::remove_all(directory);
  }

  Result<> Reopen() {
    index.reset();
    ASSIGN_OR_RETURN(
        index, OpenRocksDbIndex(directory, /*is_new=*/false, cache_bytes, /*may_truncate_manifest=*/true));
    return {};
  }

  // Commits whose key ranges do not overlap become table files of the last level.
  void CommitRows(const std::vector<std::string>& keys, std::string_view value = "value") const {
    std::vector<IndexChange> changes;
    changes.reserve(keys.size());
    for (const std::string& key : keys) changes.push_back({kTable, key, value});
    ASSERT_TRUE(index->Commit(changes));
  }

  fs::path FindManifest(const std::string& prefix = "MANIFEST") const {
    std::string name;
    std::ifstream(directory / "CURRENT") >> name;
    return directory / (prefix + name.substr(name.find('-')));
  }

  // The oldest first.
  std::vector<fs::path> ListTableFiles() const {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().extension() == ".sst") paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  const fs::path directory = fs::path(::testing::TempDir()) / fmt::format("mendfs-index-test-{}", getpid());
  uint64_t cache_bytes = 16U << 20U;
  std::unique_ptr<Index> index;
};

TEST_F(RocksDbIndexTest, CacheMissInTheNextTableFileDoesNotEndABoundedScan) {
  CommitRows({"a", "b"});
  CommitRows({"c", "d"});
  ASSERT_TRUE(Reopen());
  ASSERT_TRUE(index->Get(kTable, "a"));
  const IndexPage page = index->Scan(kTable, {}, 10, ScanMode::kBounded).value();
  EXPECT_EQ(page.rows.size(), 2U);
  EXPECT_FALSE(page.is_last);
}

TEST_F(RocksDbIndexTest, CacheMissInTheNextTableFileDoesNotReturnLaterRowsOfAnotherLevel) {
  CommitRows({"a", "b"});
  CommitRows({"c", "d"});
  CommitRows({"a", "e"});
  ASSERT_TRUE(Reopen());
  for (const std::string_view key : {"a", "b"}) ASSERT_TRUE(index->Get(kTable, key));
  const IndexPage page = index->Scan(kTable, {}, 10, ScanMode::kBounded).value();
  ASSERT_FALSE(page.rows.empty());
  EXPECT_EQ(page.rows.back().key, "b");
}

TEST_F(RocksDbIndexTest, DamagedFirstBlockOfTheNextTableFileNeverReadsAsAbsence) {
  CommitRows({"a", "b"});
  CommitRows({"c", "d"});
  index.reset();
  std::fstream(ListTableFiles().at(1), std::ios::in | std::ios::out).seekp(5).put('x');
  ASSERT_TRUE(Reopen());
  for (const ScanMode mode : {ScanMode::kComplete, ScanMode::kUncached})
    EXPECT_TRUE(HasErrorCode(index->Scan(kTable, {}, 10, mode), EUCLEAN));
  // The scan for the key filter must fail too, instead of installing a filter without the row.
  while (!index->TakeBackgroundFailure()) ASSERT_TRUE(index->MayContain(kTable, "c"));
  EXPECT_TRUE(HasErrorCode(index->Get(kTable, "c"), EUCLEAN));
}

TEST_F(RocksDbIndexTest, DamagedOrTruncatedManifestIsRestoredFromItsCopy) {
  size_t row_count = 0;
  const auto commit_and_close = [&] {
    CommitRows({std::to_string(++row_count) + std::string(kBlockBytes, 'k')});
    index.reset();
  };
  for (const char fill_byte : {'\0', 'x'}) {
    for (const size_t offset : {size_t{0}, kBlockBytes}) {
      commit_and_close();
      std::fstream(FindManifest(), std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset))
          << std::string(kBlockBytes, fill_byte);
      ASSERT_TRUE(Reopen());
    }
  }
  commit_and_close();
  const fs::path copy_path = FindManifest("manifest-copy");
  fs::resize_file(FindManifest(), 0);
  ASSERT_TRUE(Reopen());
  EXPECT_EQ(index->Scan(kTable, {}, 10, ScanMode::kComplete).value().rows.size(), row_count);
  index.reset();
  EXPECT_FALSE(fs::exists(copy_path));
}

// The commit of "b" appends records that span three sectors, of which a power cut keeps any subset.
TEST_F(RocksDbIndexTest, TornManifestOpensAtThePreviousCommit) {
  CommitRows({"a"});
  for (unsigned lost_sectors = 1; lost_sectors < 8; ++lost_sectors) {
    SCOPED_TRACE(lost_sectors);
    const size_t synced_size = fs::file_size(FindManifest());
    CommitRows({std::string(kSectorBytes, 'b')});
    index.reset();
    fs::resize_file(FindManifest("manifest-copy"), synced_size);  // It gets only synced records.
    const size_t size = fs::file_size(FindManifest());
    std::fstream manifest(FindManifest(), std::ios::in | std::ios::out);
    for (size_t offset = synced_size; offset < size; ++offset) {
      if ((lost_sectors >> (offset / kSectorBytes - synced_size / kSectorBytes)) % 2 != 0)
        manifest.seekp(static_cast<std::streamoff>(offset)).put('\0');
    }
    manifest.close();
    ASSERT_TRUE(Reopen());
    EXPECT_EQ(index->Scan(kTable, {}, 10, ScanMode::kComplete).value().rows.size(), 1U);
  }
}

}  // namespace
}  // namespace mendfs::disk_rocksdb_index_test
