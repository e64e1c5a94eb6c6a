#include "server/disk/posix_disk.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <optional>

#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"
#include "server/disk/file.h"
#include "server/disk/posix_volume.h"
#include "server/storage/log_format.h"

namespace mendfs {
namespace {

constexpr std::string_view kOwnerLabelName = "owner";

// Empty if the label is missing or unreadable.
std::string ReadOwnerLabel(const std::filesystem::path& volume_directory) {
  std::string label(kBlockBytes, '\0');
  const Result<File> file = File::Open(volume_directory / kOwnerLabelName, O_RDONLY);
  label.resize(file ? file->Read(0, label).value_or(0) : 0);
  return label;
}

// A bind mount may stay within one file system, so it does not count.
bool IsMountPointOfDisk(const std::filesystem::path& directory) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  mntent entry{};
  std::string buffer(2 * PATH_MAX, '\0');
  while (table != nullptr && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (std::filesystem::path(entry.mnt_dir) / "" == directory / "")
      return hasmntopt(&entry, "bind") == nullptr;
  }
  return false;
}

// Without its disk, a server would rebuild itself on the file system below the mount point. The error makes
// it report a dead disk instead.
Result<> CheckDiskIsMounted(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::weakly_canonical(directory, error);
  if (error || path == path.root_path() || !IsMountPointOfDisk(path)) return {};
  // A service manager may bind the directory onto itself, so it is a mount point even without its disk.
  struct stat status{};
  struct stat parent_status{};
  if (stat(path.parent_path().c_str(), &parent_status) != 0) return {};
  if (stat(path.c_str(), &status) == 0 ? status.st_dev != parent_status.st_dev : errno != ENOENT) return {};
  return MakeError(ENODEV, "{} has an entry in {}, but no disk is mounted there", path.native(),
                   _PATH_MNTTAB);
}

}  // namespace

Result<File> LockDirectory(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(CheckDiskIsMounted(directory));
  RETURN_IF_ERROR(CreateDirectories(directory));
  ASSIGN_OR_RETURN(File file, File::Open(directory, O_RDONLY | O_DIRECTORY));
  const Result<> locked = file.Lock();
  if (HasErrorCode(locked, EWOULDBLOCK)) {
    return MakeError(EBUSY, "another process uses the directory {}", directory.native());
  }
  RETURN_IF_ERROR(locked);
  return file;
}

struct PosixDisk::State {
  explicit State(EventLoop& loop) : pool(loop, 1) {}

  std::optional<File> lock;  // Only the pool's thread uses it.
  WorkerPool pool;
};

PosixDisk::PosixDisk(EventLoop& loop, std::filesystem::path directory)
    : loop_(loop), directory_(std::move(directory)), state_(std::make_unique<State>(loop)) {}

PosixDisk::~PosixDisk() = default;

Task<Result<>> PosixDisk::RunLocked(std::function<Result<>()> job) {
  const auto result = std::make_shared<Result<>>();
  auto lock_and_run = [&lock = state_->lock, &directory = directory_, job = std::move(job)]() -> Result<> {
    if (!lock) {
      ASSIGN_OR_RETURN(File file, LockDirectory(directory));
      lock.emplace(std::move(file));
    }
    return job();
  };
  co_await state_->pool.Execute([result, lock_and_run] { *result = lock_and_run(); });
  co_return *result;
}

Task<Result<std::unique_ptr<Volume>>> PosixDisk::OpenVolume() {
  const std::filesystem::path volume_directory = directory_ / kVolumeName;
  CO_RETURN_IF_ERROR(co_await RunLocked([volume_directory] { return PreparePosixVolume(volume_directory); }));
  co_return MakePosixVolume(loop_, volume_directory);
}

Task<Result<std::vector<std::string>>> PosixDisk::ReadOwnerLabels() {
  const auto labels = std::make_shared<std::vector<std::string>>();
  CO_RETURN_IF_ERROR(co_await RunLocked([&directory = directory_, labels]() -> Result<> {
    labels->push_back(ReadOwnerLabel(directory / kVolumeName));
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory / kSetAsideName, error), end;
         !error && entry != end; entry.increment(error))
      labels->push_back(ReadOwnerLabel(entry->path()));
    return {};
  }));
  co_return std::move(*labels);
}

Task<Result<>> PosixDisk::WriteOwnerLabel(std::string label) {
  return RunLocked([directory = directory_ / kVolumeName, label = std::move(label)]() -> Result<> {
    if (ReadOwnerLabel(directory) == label) return {};
    ASSIGN_OR_RETURN(const File file, File::Open(directory / "owner.tmp", O_WRONLY | O_CREAT | O_TRUNC));
    RETURN_IF_ERROR(file.Write(0, label));
    RETURN_IF_ERROR(file.Sync());
    return RenameDurably(file.GetPath(), directory / kOwnerLabelName);
  });
}

Task<Result<std::string>> PosixDisk::MoveVolume(std::string_view parent_name) {
  const std::filesystem::path path = directory_ / parent_name / fmt::format("{:016x}", loop_.DrawRandom());
  CO_RETURN_IF_ERROR(co_await RunLocked([&directory = directory_, path]() -> Result<> {
    RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
    const Result<> renamed = RenameDurably(directory / kVolumeName, path);
    if (!HasErrorCode(renamed, ENOENT)) RETURN_IF_ERROR(renamed);
    return SyncDirectory(directory);
  }));
  co_return path.native();
}

Task<Result<>> PosixDisk::SetVolumeAside() {
  CO_RETURN_IF_ERROR(co_await MoveVolume(kSetAsideName));
  co_return {};
}

Task<Result<std::string>> PosixDisk::QuarantineVolume() { return MoveVolume(kQuarantineName); }

Task<Result<std::vector<std::string>>> PosixDisk::ListSetAsideSegments() {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CO_RETURN_IF_ERROR(co_await RunLocked([directory = directory_ / kSetAsideName, paths] {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error); entry != end(entry);
         entry.increment(error)) {
      if (entry->path().extension() == ".segment") paths->push_back(entry->path());
    }
    std::ranges::sort(*paths, {}, [](const std::filesystem::path& path) {
      const SegmentNumber number = std::strtoull(path.stem().c_str(), nullptr, 10);
      return std::tuple(path.parent_path(), IsLogSegment(number), number);
    });
    return MakeFileResult("list", directory, error);
  }));
  co_return std::move(*paths);
}

Task<Result<std::string>> PosixDisk::ReadSetAsideSegment(std::string path, bool skips_damage) {
  const auto bytes = std::make_shared<std::string>();
  CO_RETURN_IF_ERROR(co_await RunLocked([path = std::move(path), bytes, skips_damage]() -> Result<> {
    ASSIGN_OR_RETURN(*bytes, ReadAroundDamage(path, skips_damage));
    return {};
  }));
  co_return std::move(*bytes);
}

Task<Result<>> PosixDisk::DeleteSetAsideSegment(std::string path) {
  return RunLocked([path = std::move(path)] { return DeleteTree(path); });
}

Task<Result<>> PosixDisk::DeleteSetAsideVolumes() {
  return RunLocked([&directory = directory_] { return DeleteTree(directory / kSetAsideName); });
}

}  // namespace mendfs
