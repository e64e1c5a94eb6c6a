#include <fuse_lowlevel.h>
#include <unistd.h>

#include "fuse/mount.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/lsan_interface.h>
#endif

namespace mendfs {

Result<> MountDisconnected(const std::filesystem::path& mount_point, std::string_view source_name) {
  const std::string options = fmt::format("-ofsname={}{}", source_name, geteuid() == 0 ? ",allow_other" : "");
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  for (const char* argument : {"mendfs", options.c_str()}) fuse_opt_add_arg(&arguments, argument);
  const fuse_lowlevel_ops operations = {};
  fuse_session* const session = fuse_session_new(&arguments, &operations, sizeof(operations), nullptr);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) return MakeError(EINVAL, "libfuse rejected {}", options);
#if __has_feature(address_sanitizer)
  const __lsan::ScopedDisabler leak_check_disabler;  // libfuse frees its copy of the path only at an unmount.
#endif
  const bool is_mounted = fuse_session_mount(session, mount_point.c_str()) == 0;
  fuse_session_destroy(session);  // Closes the device, and does not unmount.
  if (!is_mounted) return MakeError(EIO, "libfuse cannot mount at {}", mount_point.string());
  return {};
}

}  // namespace mendfs
