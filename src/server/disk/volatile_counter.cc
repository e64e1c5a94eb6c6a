#include "server/disk/volatile_counter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "server/storage/bytes.h"

namespace mendfs {

Result<VolatileCounter> VolatileCounter::Open(uint64_t id, const std::filesystem::path& reference_path,
                                              bool may_create) {
  struct stat reference_status{};
  if (stat(reference_path.c_str(), &reference_status) < 0)
    return MakeFileError("stat", reference_path, errno);
  // A new owner can neither open nor delete the file of the previous one.
  const std::filesystem::path path =
      fmt::format("/dev/shm/mendfs-{:016x}", ComputeChecksum(AsBytes(reference_status.st_uid), id));
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDWR | O_NOFOLLOW | (may_create ? O_CREAT : 0)));
  // It fails before Linux 6.6, and the counter works without it.
  if (may_create) {
    fsetxattr(file.GetDescriptor(), kReferencePathAttribute, reference_path.c_str(),
              reference_path.native().size(), 0);
  }
  struct stat status{};
  if (fstat(file.GetDescriptor(), &status) < 0) return MakeFileError("stat", path, errno);
  if (status.st_uid == reference_status.st_uid) return VolatileCounter(std::move(file));
  // Every user may create files in /dev/shm. Root's file must not block a later start by the owner.
  if (status.st_uid != 0 ||
      fchown(file.GetDescriptor(), reference_status.st_uid, reference_status.st_gid) < 0)
    return MakeError(EPERM, "{} and {} have different owners", path.native(), reference_path.native());
  return VolatileCounter(std::move(file));
}

Result<> VolatileCounter::SetValue(uint64_t value) const {
  if (ftruncate(file_.GetDescriptor(), value) < 0) return MakeFileError("resize", file_.GetPath(), errno);
  return {};
}

}  // namespace mendfs
