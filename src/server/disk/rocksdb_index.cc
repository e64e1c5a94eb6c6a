#include "server/disk/rocksdb_index.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "base/key_order.h"
#include "server/disk/file.h"
#include "server/disk/key_filter.h"
#include "server/disk/rocksdb_environment.h"
#include "server/disk/table_parity.h"

namespace mendfs {
namespace {

constexpr size_t kMaxPageBytes = size_t{4} << 20U;
// The table byte and the slot, kind and file id of a key. The filters hold these prefixes too, so a scan of
// one file's blobs or one directory's entries skips the table files without any.
constexpr size_t kPrefixBytes = 12;
constexpr uint64_t kMaxBoundedSkipCount = 256;
constexpr int kCompactionTriggerFileCount = 6;
constexpr uint64_t kBacklogFileCount = 24;
constexpr uint64_t kBaseLevelBytes = uint64_t{512} << 20U;
constexpr uint64_t kMinTableFileBytes = uint64_t{32} << 10U;
constexpr uint64_t kMaxTableFileBytes = uint64_t{64} << 20U;
constexpr std::string_view kCommitFileName = "commit.tmp";

class ErrorListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason, rocksdb::Status* status) override {
    const std::lock_guard lock(mutex_);
    if (result_) result_ = ConvertStatus(*status);
    has_new_failure = true;
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason, rocksdb::Status, bool* auto_recovery) override {
    *auto_recovery = false;
  }

  Result<> GetResult() {
    const std::lock_guard lock(mutex_);
    return result_;
  }

  void ClearResult() {
    const std::lock_guard lock(mutex_);
    result_ = {};
  }

  std::atomic<bool> has_new_failure = false;

 private:
  std::mutex mutex_;
  Result<> result_;
};

// For the output of compactions. The index works without the parity.
class TableParityListener final : public rocksdb::EventListener {
 public:
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& table) override {
    if (table.status.ok() && IsTablePath(table.file_path)) std::ignore = WriteTableParity(table.file_path);
  }
};

class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

rocksdb::Options MakeOptions(uint64_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(cache_bytes, /*num_shard_bits=*/4);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.optimize_filters_for_memory = true;
  // Filters and block indexes count against the cache, but are never evicted or looked up in it.
  table.cache_index_and_filter_blocks = true;
  table.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kAll;
  table.block_size = 8U << 10U;
  table.checksum = rocksdb::kXXH3;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(kPrefixBytes));
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_file_num_compaction_trigger = kCompactionTriggerFileCount;
  // The index of a store with little memory has several files in a level early, like that of a large one.
  options.target_file_size_base = std::clamp(cache_bytes / 4, kMinTableFileBytes, kMaxTableFileBytes);
  options.max_bytes_for_level_base = kBaseLevelBytes;
  options.max_bytes_for_level_multiplier = 6;
  options.max_background_jobs = 3;
  options.max_file_opening_threads = 4;
  // Spreads the writeback of table files, which would otherwise delay the syncs of the log.
  options.bytes_per_sync = 1U << 20U;
  options.allow_fallocate = false;
  // Otherwise the last reader of an obsolete file deletes it, which can stall the scheduler's thread.
  options.avoid_unnecessary_blocking_io = true;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<NullLogger>();
  options.info_log->SetInfoLogLevel(rocksdb::InfoLogLevel::HEADER_LEVEL);
  return options;
}

// Every read starts from these.
rocksdb::ReadOptions MakeReadOptions() {
  rocksdb::ReadOptions options;
  // The index has no range deletions. While RocksDB before 8.7 tracks them, an iterator whose first read of
  // a level's next file fails skips the rest of that level, and reports no error.
  options.ignore_range_deletions = true;
  return options;
}

// A read with these options ends as incomplete if it misses the block cache.
rocksdb::ReadOptions MakeCacheReadOptions() {
  rocksdb::ReadOptions options = MakeReadOptions();
  options.read_tier = rocksdb::kBlockCacheTier;
  return options;
}

std::string MakeIndexKey(char table, std::string_view key) {
  std::string index_key;
  index_key.reserve(1 + key.size());
  index_key.append(1, table).append(key);
  return index_key;
}

// Each start creates a write-ahead log, which stays empty. RocksDB deletes old ones only after a flush.
// It never deletes the temporary OPTIONS file of an interrupted start.
Result<> DeleteTemporaryFiles(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(DeleteTree(directory / kCommitFileName));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    if (entry->path().extension() == ".log" && entry->file_size(error) == 0)
      RETURN_IF_ERROR(DeleteTree(entry->path()));
    const std::string name = entry->path().filename();
    if ((name.starts_with("OPTIONS-") && name.ends_with(".dbtmp")) || IsOrphanedTableParity(entry->path()))
      std::ignore = DeleteTree(entry->path());
  }
  return MakeFileResult("list", directory, error);
}

class RocksDbIndex final : public Index {
 public:
  RocksDbIndex(std::filesystem::path directory, bool may_write)
      : directory_(std::move(directory)), may_write_(may_write) {}

  Result<> Open(bool is_new, uint64_t cache_bytes, bool may_truncate_manifest) {
    if (may_write_) RETURN_IF_ERROR(DeleteTemporaryFiles(directory_));
    file_options_ = MakeOptions(cache_bytes);
    environment_ = MakeRocksDbEnvironment(directory_ / kCommitFileName, may_truncate_manifest, may_write_);
    file_options_.env = environment_.get();
    const OpenMode write_mode = is_new ? OpenMode::kCreate : OpenMode::kReadWrite;
    Result<> result = OpenDatabase(may_write_ ? write_mode : OpenMode::kReadOnly);
    if (!is_new && HasErrorCode(result, ENOSPC)) result = OpenDatabase(OpenMode::kReadOnly);
    RETURN_IF_ERROR(result);
    const uint64_t key_count = GetIntProperty(rocksdb::DB::Properties::kEstimateNumKeys);
    filter_.emplace([this](const auto& visit) { return VisitKeys(visit); }, key_count, cache_bytes / 2);
    return {};
  }

  Result<std::optional<std::string>> Get(char table, std::string_view key) override {
    if (!filter_->MayContain(table, key)) return std::nullopt;
    std::optional<std::string> value;
    RETURN_IF_ERROR(ConvertStatus(ReadRow(read_options_, table, key, value)));
    return value;
  }

  bool MayContain(char table, std::string_view key) override { return filter_->MayContain(table, key); }

  bool TryGet(char table, std::string_view key, std::optional<std::string>& value) override {
    return !is_ingesting_ && ReadRow(cache_read_options_, table, key, value).ok();
  }

  Result<IndexPage> Scan(char table, const KeyRange& range, size_t row_limit, ScanMode mode) override {
    if (mode == ScanMode::kBounded && is_ingesting_) return IndexPage();
    const std::string end = range.end.empty() ? MakeIndexKey(table + 1, {}) : MakeIndexKey(table, range.end);
    const std::string begin = MakeIndexKey(table, range.begin);
    const rocksdb::Slice upper_bound = end;
    rocksdb::ReadOptions options = mode == ScanMode::kBounded ? cache_read_options_ : read_options_;
    options.iterate_upper_bound = &upper_bound;
    options.prefix_same_as_start = IsWithinOnePrefix(begin, end);
    options.total_order_seek = !options.prefix_same_as_start;
    options.fill_cache = mode != ScanMode::kUncached;
    options.max_skippable_internal_keys = mode == ScanMode::kBounded ? kMaxBoundedSkipCount : 0;
    const std::shared_lock lock(database_mutex_);
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    IndexPage page;
    size_t byte_count = 0;
    for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
      page.rows.push_back(
          {std::string(iterator->key().ToStringView().substr(1)), iterator->value().ToString()});
      byte_count += iterator->value().size();
      if (page.rows.size() == row_limit || (byte_count > kMaxPageBytes && row_limit != SIZE_MAX)) return page;
    }
    if (iterator->status().IsIncomplete()) return page;
    RETURN_IF_ERROR(ConvertStatus(iterator->status()));
    page.is_last = true;
    return page;
  }

  Result<> Commit(std::span<const IndexChange> changes) override {
    if (!may_write_) return MakeError(ENOSPC, "the index is open only for reading");
    if (HasRunOutOfSpace()) RETURN_IF_ERROR(ReopenForWriting());
    RETURN_IF_ERROR(listener_->GetResult());
    const std::filesystem::path path = directory_ / kCommitFileName;
    // After a failure the name may still be a hard link to a live table file.
    RETURN_IF_ERROR(DeleteTree(path));
    if (Result<> written = WriteTableFile(path, changes); !written) {
      // The partial file would keep the free blocks that the next attempt waits for.
      std::ignore = DeleteTree(path);
      return written;
    }
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    return filter_->AddKeys(changes, [&] {
      is_ingesting_ = true;
      const rocksdb::Status status = database_->IngestExternalFile({path}, options);
      is_ingesting_ = false;
      return ConvertStatus(status);
    });
  }

  bool IsBacklogged() override {
    std::string file_count;
    const std::shared_lock lock(database_mutex_);
    return !is_read_only_ && listener_->GetResult() &&
           database_->GetProperty("rocksdb.num-files-at-level0", &file_count) &&
           std::stoull(file_count) >= kBacklogFileCount;
  }

  uint64_t GetDiskBytes() override {
    const std::shared_lock lock(database_mutex_);
    return GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize);
  }

  // Each checkpoint spans all keys, so one compaction rewrites level 0 together with the whole base level.
  uint64_t GetCompactionBytes(uint64_t disk_bytes) const override {
    return std::max(Index::GetCompactionBytes(disk_bytes), std::min(disk_bytes, 2 * kBaseLevelBytes));
  }

  void Compact() override {
    if (!PrepareCompaction()) return;
    // Waits for a running compaction, whose inputs and output could otherwise leave no space for a third
    // copy.
    if (database_->PauseBackgroundWork().ok()) std::ignore = database_->ContinueBackgroundWork();
    if (!PrepareCompaction()) return;
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kSkip;
    // The listener gets the error.
    std::ignore = database_->CompactRange(options, nullptr, nullptr);
    DeleteObsoleteFiles();
  }

  bool IsChangingFiles() override {
    using Properties = rocksdb::DB::Properties;
    const std::shared_lock lock(database_mutex_);
    if (is_read_only_) return false;
    const bool may_compact = listener_->GetResult().has_value();
    // In the order of a compaction's stages. A reader of an earlier version keeps the inputs.
    if ((may_compact && GetIntProperty(Properties::kCompactionPending) > 0) ||
        GetIntProperty(Properties::kNumRunningCompactions) > 0 ||
        GetIntProperty(Properties::kNumLiveVersions) > 1)
      return true;
    if (may_compact) DeleteObsoleteFiles();
    return false;
  }

  Result<> CheckFiles() override {
    const std::shared_lock lock(database_mutex_);
    // RocksDB cannot pin its files then. ReopenForWriting finds any that is missing.
    if (HasRunOutOfSpace()) return {};
    RETURN_IF_ERROR(listener_->GetResult());
    RETURN_IF_ERROR(ConvertStatus(database_->DisableFileDeletions()));
    Result<> result = CheckLiveFiles();
    RETURN_IF_ERROR(ConvertStatus(database_->EnableFileDeletions(/*force=*/false)));
    return result;
  }

  bool TakeBackgroundFailure() override { return listener_->has_new_failure.exchange(false); }

 private:
  enum class OpenMode : uint8_t { kCreate, kReadWrite, kReadOnly };

  rocksdb::Status ReadRow(const rocksdb::ReadOptions& options, char table, std::string_view key,
                          std::optional<std::string>& value) {
    thread_local std::string index_key;
    index_key.assign(1, table).append(key);
    const std::shared_lock lock(database_mutex_);
    rocksdb::Status status = database_->Get(options, index_key, &value.emplace());
    if (!status.IsNotFound()) return status;
    value.reset();
    return rocksdb::Status::OK();
  }

  uint64_t GetIntProperty(const std::string& name) {
    uint64_t value = 0;
    database_->GetIntProperty(name, &value);
    return value;
  }

  Result<> WriteTableFile(const std::filesystem::path& path, std::span<const IndexChange> changes) {
    rocksdb::SstFileWriter writer(rocksdb::EnvOptions(file_options_), file_options_, nullptr,
                                  /*invalidate_page_cache=*/false);
    RETURN_IF_ERROR(ConvertStatus(writer.Open(path)));
    std::string key;
    for (const IndexChange& change : changes) {
      key.assign(1, change.table).append(change.key);
      RETURN_IF_ERROR(ConvertStatus(change.value ? writer.Put(key, *change.value) : writer.Delete(key)));
    }
    return ConvertStatus(writer.Finish());
  }

  // Returns whether the disk can hold another copy of the live rows.
  bool PrepareCompaction() {
    if (HasRunOutOfSpace()) return false;
    DeleteObsoleteFiles();
    std::error_code error;
    const uint64_t free_bytes = std::filesystem::space(directory_, error).available;
    return !error && GetIntProperty(rocksdb::DB::Properties::kEstimateLiveDataSize) < free_bytes;
  }

  // Replaces the open database, if there is one. Only kReadOnly needs no free space.
  Result<> OpenDatabase(OpenMode mode) {
    rocksdb::Options options = file_options_;
    options.bottommost_compression = rocksdb::kLZ4Compression;
    options.create_if_missing = mode == OpenMode::kCreate;
    options.listeners.push_back(listener_);
    options.listeners.push_back(std::make_shared<TableParityListener>());
    rocksdb::DB* opened = nullptr;
    RETURN_IF_ERROR(ConvertStatus(mode == OpenMode::kReadOnly
                                      ? rocksdb::DB::OpenForReadOnly(options, directory_, &opened)
                                      : rocksdb::DB::Open(options, directory_, &opened)));
    std::unique_ptr<rocksdb::DB> database(opened);
    const std::lock_guard lock(database_mutex_);
    database_.swap(database);
    is_read_only_ = mode == OpenMode::kReadOnly;
    return {};
  }

  // The inputs of a compaction that a reader still used at its end would stay until the end of the next one.
  void DeleteObsoleteFiles() {
    if (database_->DisableFileDeletions().ok()) std::ignore = database_->EnableFileDeletions(/*force=*/false);
  }

  bool HasRunOutOfSpace() const { return is_read_only_ || HasErrorCode(listener_->GetResult(), ENOSPC); }

  // RocksDB refuses all writes after one has failed. A read-only instance serves the readers in between.
  Result<> ReopenForWriting() {
    if (!is_read_only_) {
      // A compaction would delete files while the second instance opens them.
      rocksdb::CancelAllBackgroundWork(database_.get(), /*wait=*/true);
      RETURN_IF_ERROR(OpenDatabase(OpenMode::kReadOnly));
    }
    listener_->ClearResult();
    RETURN_IF_ERROR(DeleteTemporaryFiles(directory_));
    return OpenDatabase(OpenMode::kReadWrite);
  }

  // Whether all keys in [begin, end) start with the first kPrefixBytes of `begin`.
  static bool IsWithinOnePrefix(std::string_view begin, std::string_view end) {
    if (begin.size() < kPrefixBytes) return false;
    return end <= GetPrefixEnd(begin.substr(0, kPrefixBytes));
  }

  bool VisitKeys(const std::function<bool(char table, std::string_view key)>& visit) {
    rocksdb::ReadOptions options = read_options_;
    options.total_order_seek = true;
    options.fill_cache = false;
    const std::shared_lock lock(database_mutex_);
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
      if (!visit(iterator->key()[0], iterator->key().ToStringView().substr(1))) return false;
    }
    if (!iterator->status().ok()) listener_->has_new_failure = true;
    return iterator->status().ok();
  }

  Result<> CheckLiveFiles() {
    std::vector<std::string> names;
    uint64_t manifest_bytes = 0;
    RETURN_IF_ERROR(ConvertStatus(database_->GetLiveFiles(names, &manifest_bytes, /*flush_memtable=*/false)));
    for (const std::string& name : names) {
      if (name.starts_with("/OPTIONS")) continue;  // RocksDB writes it for people, and never reads it.
      if (database_->GetEnv()->FileExists(directory_.native() + name).IsNotFound()) {
        return MakeError(EUCLEAN, "the index file {}{} is missing", directory_.native(), name);
      }
    }
    return {};
  }

  std::filesystem::path directory_;
  bool may_write_;
  std::unique_ptr<rocksdb::Env> environment_;
  rocksdb::Options file_options_;
  const rocksdb::ReadOptions read_options_ = MakeReadOptions();
  const rocksdb::ReadOptions cache_read_options_ = MakeCacheReadOptions();
  // An ingestion reads the disk under RocksDB's mutex, which a read takes after each change of the file set.
  std::atomic<bool> is_ingesting_ = false;
  std::shared_ptr<ErrorListener> listener_ = std::make_shared<ErrorListener>();
  // Guards the next two. Only Open and Commit replace them, so their caller reads them without it.
  std::shared_mutex database_mutex_;
  bool is_read_only_ = false;
  std::unique_ptr<rocksdb::DB> database_;
  std::optional<KeyFilter> filter_;
};

}  // namespace

Result<std::unique_ptr<Index>> OpenRocksDbIndex(const std::filesystem::path& directory, bool is_new,
                                                uint64_t cache_bytes, bool may_truncate_manifest) {
  auto index = std::make_unique<RocksDbIndex>(directory, /*may_write=*/true);
  RETURN_IF_ERROR(index->Open(is_new, cache_bytes, may_truncate_manifest));
  return index;
}

Result<std::unique_ptr<Index>> OpenReadOnlyRocksDbIndex(const std::filesystem::path& directory,
                                                        uint64_t cache_bytes, bool may_truncate_manifest) {
  auto index = std::make_unique<RocksDbIndex>(directory, /*may_write=*/false);
  RETURN_IF_ERROR(index->Open(/*is_new=*/false, cache_bytes, may_truncate_manifest));
  return index;
}

}  // namespace mendfs

#if __has_feature(thread_sanitizer)
// The system's RocksDB is not instrumented, so ThreadSanitizer misses its atomic reference counts.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so\n"; }
#endif
