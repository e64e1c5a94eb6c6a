#include "server/disk/rocksdb_environment.h"

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>
#include <unistd.h>

#include "server/disk/file.h"
#include "server/disk/manifest_copy.h"
#include "server/disk/table_parity.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

// RocksDB keeps only the text of an errno, and may append to it. Returns 0 if `message` has none.
int ParseErrorCode(std::string_view message) {
  int found_code = 0;
  size_t found_size = 0;
  for (int code = 1; code <= EHWPOISON; ++code) {
    // One text can be a prefix of another.
    const std::string text = ": " + std::generic_category().message(code);
    if (text.size() > found_size && message.find(text) != std::string_view::npos)
      std::tie(found_code, found_size) = std::pair(code, text.size());
  }
  return found_code;
}

class MemoryFile final : public rocksdb::FSSequentialFile {
 public:
  explicit MemoryFile(std::string bytes) : bytes_(std::move(bytes)) {}

  rocksdb::IOStatus Read(size_t size, const rocksdb::IOOptions&, rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext*) override {
    *result = {scratch, bytes_.copy(scratch, size, offset_)};
    return Skip(size);
  }

  rocksdb::IOStatus Skip(uint64_t size) override {
    offset_ += std::min(size, bytes_.size() - offset_);
    return rocksdb::IOStatus::OK();
  }

 private:
  std::string bytes_;
  size_t offset_ = 0;
};

class MemoryTableFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit MemoryTableFile(std::string bytes) : bytes_(std::move(bytes)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions&, rocksdb::Slice* result,
                         char* scratch, rocksdb::IODebugContext*) const override {
    *result = {scratch, bytes_.copy(scratch, size, std::min(offset, bytes_.size()))};
    return rocksdb::IOStatus::OK();
  }

 private:
  std::string bytes_;
};

class ManifestFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ManifestFile(std::unique_ptr<rocksdb::FSWritableFile> file, const std::string& path)
      : FSWritableFileOwnerWrapper(std::move(file)), copy_(path) {}

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->Append(bytes, options, context);
    if (status.ok()) unsynced_bytes_.append(bytes.ToStringView());
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo&, rocksdb::IODebugContext* context) override {
    return Append(bytes, options, context);
  }

  rocksdb::IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->Sync(options, context);
    if (status.ok()) copy_.Append(std::exchange(unsynced_bytes_, {}));
    return status;
  }

 private:
  ManifestCopy copy_;
  std::string unsynced_bytes_;
};

rocksdb::IOStatus MakeIoStatus(const std::string& path, int code) {
  return rocksdb::IOStatus::IOError(path, std::generic_category().message(code));
}

bool IsCurrentPath(const std::filesystem::path& path) { return path.filename() == "CURRENT"; }

class IndexFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  // `manifest_name` overrides CURRENT.
  IndexFileSystem(std::filesystem::path commit_path, bool may_truncate_manifest, bool may_write,
                  std::optional<std::string> manifest_name = std::nullopt)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        commit_path_(std::move(commit_path)),
        may_truncate_manifest_(may_truncate_manifest),
        may_write_(may_write),
        manifest_name_(std::move(manifest_name)) {}

  const char* Name() const override { return "IndexFileSystem"; }

  // The repair stays in memory. RocksDB never appends to a MANIFEST that it has read, but writes a new one.
  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* file,
                                      rocksdb::IODebugContext* context) override {
    if (may_truncate_manifest_ && IsCurrentPath(path)) {
      if (const std::optional<std::string> name = manifest_name_ ? manifest_name_ : ChooseManifest(path)) {
        *file = std::make_unique<MemoryFile>(*name + '\n');
        return rocksdb::IOStatus::OK();
      }
    }
    // Nothing depends on the id in IDENTITY, and RocksDB replaces an empty file.
    if (std::filesystem::path(path).filename() == "IDENTITY" &&
        HasDeviceError(ReadAroundDamage(path, /*skips_damage=*/false))) {
      *file = std::make_unique<MemoryFile>("");
      return rocksdb::IOStatus::OK();
    }
    if (!IsManifestPath(path)) return target()->NewSequentialFile(path, options, file, context);
    Result<std::string> bytes = ReadManifest(path, may_truncate_manifest_);
    // RocksDB has a status of its own for a missing file.
    if (HasErrorCode(bytes, ENOENT)) return target()->NewSequentialFile(path, options, file, context);
    if (!bytes) return MakeIoStatus(path, bytes.error().code);
    *file = std::make_unique<MemoryFile>(std::move(*bytes));
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    // RocksDB opens CURRENT in this way only to test its options.
    if (may_truncate_manifest_ && IsCurrentPath(path)) {
      *file = std::make_unique<MemoryTableFile>("");
      return rocksdb::IOStatus::OK();
    }
    std::optional<std::string> bytes =
        !may_write_ && IsTablePath(path) ? ReadRestoredTable(path) : std::nullopt;
    if (!bytes) return target()->NewRandomAccessFile(path, options, file, context);
    *file = std::make_unique<MemoryTableFile>(std::move(*bytes));
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (!status.ok() || !IsManifestPath(path)) return status;
    // An interrupted start may have used the same name.
    if (const Result<> deleted = DeleteManifestCopy(path); !deleted)
      return MakeIoStatus(path, deleted.error().code);
    *file = std::make_unique<ManifestFile>(std::move(*file), path);
    return status;
  }

  // RocksDB's own version also reports EACCES as a missing file.
  rocksdb::IOStatus FileExists(const std::string& path, const rocksdb::IOOptions&,
                               rocksdb::IODebugContext*) override {
    if (access(path.c_str(), F_OK) == 0) return rocksdb::IOStatus::OK();
    if (errno != ENOENT) return MakeIoStatus(path, errno);
    const bool is_replaceable =
        may_truncate_manifest_ && IsCurrentPath(path) && !ListManifests(commit_path_.parent_path()).empty();
    return is_replaceable ? rocksdb::IOStatus::OK() : rocksdb::IOStatus::NotFound();
  }

  // An ingestion links the commit's file. The index works without the parity.
  rocksdb::IOStatus LinkFile(const std::string& source, const std::string& destination,
                             const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->LinkFile(source, destination, options, context);
    if (status.ok() && IsTablePath(destination)) std::ignore = WriteTableParity(destination);
    return status;
  }

  // A failed ingestion deletes its link to the commit's file, although the MANIFEST may already name it. The
  // next open deletes the link if the MANIFEST does not.
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    std::error_code error;
    if (path != commit_path_ && std::filesystem::equivalent(path, commit_path_, error))
      return rocksdb::IOStatus::OK();
    if (IsManifestPath(path)) std::ignore = DeleteManifestCopy(path);
    if (IsTablePath(path)) std::ignore = DeleteTableParity(path);
    return target()->DeleteFile(path, options, context);
  }

 private:
  // CURRENT has no checksum, and matters only with several MANIFEST files. If it names none of them, the one
  // with the latest checkpoint is used. An earlier one is as safe as a truncated one.
  std::optional<std::string> ChooseManifest(const std::filesystem::path& current_path) const {
    const Result<std::string> content = ReadAroundDamage(current_path, /*skips_damage=*/true);
    if (!content && !IsDamage(content.error())) return std::nullopt;
    const std::vector<std::string> names = ListManifests(current_path.parent_path());
    for (const std::string& name : names) {
      if (names.size() == 1 || content == name + '\n') return name;
    }
    std::optional<std::string> chosen_name;
    rocksdb::SequenceNumber max_sequence = 0;
    for (const std::string& name : names) {
      const std::optional<rocksdb::SequenceNumber> sequence = ReadLastSequence(name);
      if (sequence && *sequence >= max_sequence)
        std::tie(chosen_name, max_sequence) = std::tie(name, *sequence);
    }
    return chosen_name;
  }

  // Each checkpoint raises it. Returns nothing if the MANIFEST is incomplete, or names a deleted table file.
  std::optional<rocksdb::SequenceNumber> ReadLastSequence(const std::string& manifest_name) const {
    const std::unique_ptr<rocksdb::Env> environment =
        rocksdb::NewCompositeEnv(std::make_shared<IndexFileSystem>(commit_path_, may_truncate_manifest_,
                                                                   /*may_write=*/false, manifest_name));
    rocksdb::Options options;
    options.env = environment.get();
    rocksdb::DB* opened = nullptr;
    if (!rocksdb::DB::OpenForReadOnly(options, commit_path_.parent_path(), &opened).ok()) return std::nullopt;
    return std::unique_ptr<rocksdb::DB>(opened)->GetLatestSequenceNumber();
  }

  std::filesystem::path commit_path_;
  bool may_truncate_manifest_;
  bool may_write_;
  std::optional<std::string> manifest_name_;
};

}  // namespace

Result<> ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  int code = status.IsNoSpace() ? ENOSPC : ParseErrorCode(status.ToString());
  // Damaged or missing files also surface as an invalid argument or an unsupported format. So does a failed
  // system call, whose errno then decides.
  const bool may_be_damage = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound() ||
                             status.IsInvalidArgument() || status.IsNotSupported();
  if (may_be_damage && (code == 0 || code == ENOENT || code == EINVAL)) code = EUCLEAN;
  return MakeError(code == 0 ? EIO : code, "the index failed: {}", status.ToString());
}

std::unique_ptr<rocksdb::Env> MakeRocksDbEnvironment(const std::filesystem::path& commit_path,
                                                     bool may_truncate_manifest, bool may_write) {
  return rocksdb::NewCompositeEnv(
      std::make_shared<IndexFileSystem>(commit_path, may_truncate_manifest, may_write));
}

}  // namespace mendfs
