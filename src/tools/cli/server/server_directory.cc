#include "tools/cli/server/server_directory.h"

#include <fcntl.h>
#include <linux/securebits.h>
#include <spdlog/spdlog.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "server/disk/file.h"
#include "server/disk/posix_disk.h"
#include "tools/cli/local_file.h"

namespace mendfs {
namespace {

// A directory changes after its content, so a private one needs no walk, also after an interrupted call.
Result<> RestrictToOwner(const LocalFile& parent, const std::string& name) {
  ASSIGN_OR_RETURN(const std::optional<struct stat> status, parent.FindEntry(name));
  if (!status || S_ISLNK(status->st_mode) || (status->st_mode & (S_IRWXG | S_IRWXO)) == 0) return {};
  ASSIGN_OR_RETURN(const LocalFile file, parent.OpenSource(name));
  if (S_ISDIR(file.GetStatus().st_mode)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, file.ListNames());
    for (const std::string& child_name : names) RETURN_IF_ERROR(RestrictToOwner(file, child_name));
  }
  return file.CheckCall(fchmod(file.GetDescriptor(), file.GetStatus().st_mode & S_IRWXU));
}

}  // namespace

void CreateFilesAsOwner(const std::filesystem::path& directory) {
  struct stat status{};
  if (geteuid() != 0 ||
      (stat((directory / kVolumeName).c_str(), &status) != 0 && stat(directory.c_str(), &status) != 0) ||
      status.st_uid == 0)
    return;
  // Keeps root's access to the ancestors of the directory. Without it, the process has the server's access.
  prctl(PR_SET_SECUREBITS, prctl(PR_GET_SECUREBITS) | SECBIT_NO_SETUID_FIXUP);
  setfsgid(status.st_gid);
  setfsuid(status.st_uid);
}

Result<> PrepareServerDirectory(const std::filesystem::path& directory) {
  CreateFilesAsOwner(directory);
  const Result<LocalFile> existing = LocalFile::OpenArgument(directory, O_PATH | O_DIRECTORY);
  if (!existing) return CreateDirectories((absolute(directory) / "").parent_path().parent_path());
  for (const std::string_view name : {kVolumeName, kSetAsideName}) {
    // The store decides what a damaged or read-only disk means for the server.
    if (const Result<> restricted = RestrictToOwner(*existing, std::string(name)); !restricted)
      spdlog::warn("cannot restrict the store to its owner: {}", FormatError(restricted.error()));
  }
  return {};
}

Result<> WipeServerDirectory(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const File lock, LockDirectory(directory));
  RETURN_IF_ERROR(DeleteTree(directory / kVolumeName));
  return DeleteTree(directory / kSetAsideName);
}

}  // namespace mendfs
