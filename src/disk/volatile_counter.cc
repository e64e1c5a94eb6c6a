#include "disk/volatile_counter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace mendfs {

Result<VolatileCounter> VolatileCounter::Open(uint64_t id, const std::filesystem::path& reference_path,
                                              bool may_create) {
  const std::filesystem::path path = fmt::format("/dev/shm/mendfs-{:016x}", id);
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDWR | O_NOFOLLOW | (may_create ? O_CREAT : 0)));
  struct stat status{};
  struct stat reference_status{};
  if (fstat(file.GetDescriptor(), &status) < 0) return MakeFileError("stat", path, errno);
  if (stat(reference_path.c_str(), &reference_status) < 0)
    return MakeFileError("stat", reference_path, errno);
  // Every user may create files in /dev/shm.
  if (status.st_uid != reference_status.st_uid)
    return MakeError(EPERM, "{} and {} have different owners", path.native(), reference_path.native());
  return VolatileCounter(std::move(file));
}

Result<> VolatileCounter::SetValue(uint64_t value) const {
  if (ftruncate(file_.GetDescriptor(), value) < 0) return MakeFileError("resize", file_.GetPath(), errno);
  return {};
}

}  // namespace mendfs
