#include "disk/rocksdb_environment.h"

#include <rocksdb/file_system.h>
#include <unistd.h>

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

class IndexFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit IndexFileSystem(std::filesystem::path commit_path)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), commit_path_(std::move(commit_path)) {}

  const char* Name() const override { return "IndexFileSystem"; }

  // RocksDB's own version also reports EACCES as a missing file.
  rocksdb::IOStatus FileExists(const std::string& path, const rocksdb::IOOptions&,
                               rocksdb::IODebugContext*) override {
    if (access(path.c_str(), F_OK) == 0) return rocksdb::IOStatus::OK();
    if (errno == ENOENT) return rocksdb::IOStatus::NotFound();
    return rocksdb::IOStatus::IOError(path, std::generic_category().message(errno));
  }

  // A failed ingestion deletes its link to the commit's file, although the MANIFEST may already name it. The
  // next open deletes the link if the MANIFEST does not.
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    std::error_code error;
    if (path != commit_path_ && std::filesystem::equivalent(path, commit_path_, error))
      return rocksdb::IOStatus::OK();
    return target()->DeleteFile(path, options, context);
  }

 private:
  std::filesystem::path commit_path_;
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

std::unique_ptr<rocksdb::Env> MakeRocksDbEnvironment(const std::filesystem::path& commit_path) {
  return rocksdb::NewCompositeEnv(std::make_shared<IndexFileSystem>(commit_path));
}

}  // namespace mendfs
