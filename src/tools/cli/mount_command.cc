// mendfs mount.
#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <ranges>

#include "allocator/background_thread.h"
#include "cluster/timing.h"
#include "fuse/mount.h"
#include "protocol/limits.h"
#include "tools/cli/command.h"
#include "tools/cli/failed_mount.h"

namespace mendfs {
namespace {

struct MountArguments {
  MountOptions options;
  bool is_foreground = false;
  bool checks_remount = false;
};

constexpr std::string_view kOutageTimeoutName = "outage_timeout";

// Removes each `name` and `name=VALUE` from `options`, and returns their values.
std::vector<std::string> ExtractOptionValues(MountOptions& options, std::string_view name) {
  const auto has_name = [name](std::string_view option) {
    return option.substr(0, option.find('=')) == name;
  };
  std::vector<std::string> values;
  for (const std::string& option : options.fuse_options | std::views::filter(has_name))
    values.push_back(option.substr(std::min(option.size(), name.size() + 1)));
  std::erase_if(options.fuse_options, has_name);
  return values;
}

// As with other mount options, the last value counts.
Result<> ExtractOutageTimeout(MountOptions& options) {
  for (const std::string_view value : ExtractOptionValues(options, kOutageTimeoutName)) {
    uint32_t seconds = 0;
    const auto [end, error] = std::from_chars(value.begin(), value.end(), seconds);
    options.outage_timeout = std::chrono::seconds(seconds);
    if (error != std::errc() || end != value.end() || options.outage_timeout > kMaxOutageTimeout) {
      return MakeError(EINVAL,
                       "the mount option {} is {:?}, and must be a whole number of seconds from 0 to {}",
                       kOutageTimeoutName, value, kMaxOutageTimeout.count());
    }
  }
  return {};
}

Result<> ExtractSubdirectory(MountOptions& options) {
  for (const std::string& path : ExtractOptionValues(options, "subdirectory")) {
    if (path.empty() || path.size() > kMaxPathBytes) {
      return MakeError(
          EINVAL, "the mount option subdirectory needs a path of 1 to {} bytes, as in subdirectory=/shows/a",
          kMaxPathBytes);
    }
    options.subdirectory = path;
  }
  return {};
}

// Moves the values of "-o" that libfuse does not know to their own fields.
Result<> ExtractOwnOptions(MountOptions& options) {
  options.allows_unavailable = std::erase(options.fuse_options, "allow_unavailable") > 0;
  options.buffers_writes = std::erase(options.fuse_options, "buffered_writes") > 0;
  options.caches_reads = std::erase(options.fuse_options, "cached_reads") > 0;
  options.caches_paths = std::erase(options.fuse_options, "cached_paths") > 0;
  options.uses_leases = std::erase(options.fuse_options, "no_leases") == 0;
  options.is_never_paused = std::erase(options.fuse_options, "never_paused") > 0;
  options.squashes_root = std::erase(options.fuse_options, "root_squash") > 0;
  RETURN_IF_ERROR(ExtractSubdirectory(options));
  return ExtractOutageTimeout(options);
}

// The kernel does not pass the options of a remount to the mount, so those of mendfs must be in effect
// already.
Result<> CheckRemount(MountOptions options) {
  const bool requests_no_leases = std::ranges::count(options.fuse_options, "no_leases") > 0;
  std::array<char, kMaxPathBytes + 256> current_list{};
  MountOptions current;
  if (getxattr(options.mount_point.c_str(), kOptionsAttributeName, current_list.data(),
               current_list.size() - 1) >= 0) {
    current.fuse_options = CLI::detail::split(current_list.data(), ',');
  } else if (errno != EOPNOTSUPP) {  // A mount of an earlier release counts as having the defaults.
    return MakeError(errno, "cannot read the options of the mount at {}", options.mount_point.string());
  }
  options.fuse_options.insert(options.fuse_options.begin(), current.fuse_options.begin(),
                              current.fuse_options.end());
  RETURN_IF_ERROR(ExtractOwnOptions(current));
  RETURN_IF_ERROR(ExtractOwnOptions(options));
  const auto refuse_option = [&](std::string_view option) {
    return MakeError(EINVAL, "a remount cannot apply {}; unmount {} and mount it again", option,
                     options.mount_point.string());
  };
  if (options.outage_timeout != current.outage_timeout)
    return refuse_option(fmt::format("{}={}", kOutageTimeoutName, options.outage_timeout.count()));
  if (options.buffers_writes != current.buffers_writes) return refuse_option("buffered_writes");
  if (options.caches_reads != current.caches_reads) return refuse_option("cached_reads");
  if (options.caches_paths != current.caches_paths) return refuse_option("cached_paths");
  if (options.squashes_root != current.squashes_root) return refuse_option("root_squash");
  if (options.subdirectory != current.subdirectory)
    return refuse_option("subdirectory=" + options.subdirectory);
  if (options.uses_leases != current.uses_leases) return refuse_option("no_leases");
  if (options.is_never_paused != current.is_never_paused && !requests_no_leases)
    return refuse_option("never_paused");
  return CheckFuseOptions(options);
}

// A daemon that has stalled costs log lines, and blocks no call. Starts a thread, so it follows the last
// fork.
void LogToSyslog() {
  const spdlog::level::level_enum level = spdlog::get_level();
  spdlog::set_default_logger(
      spdlog::syslog_logger_mt<spdlog::async_factory_nonblock>("syslog", "mendfs", LOG_PID, LOG_DAEMON));
  spdlog::set_level(level);
}

// Those above the standard streams. The descriptors of this program are close-on-exec.
std::vector<int> ListInheritedDescriptors() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO) descriptors.push_back(descriptor);
  }
  // The iterator's own descriptor is closed now.
  std::erase_if(descriptors, [](int descriptor) { return fcntl(descriptor, F_GETFD) != 0; });
  return descriptors;
}

// Leaves the caller's terminal, working directory and descriptors, and reports that on `ready_pipe`.
void DetachFromCaller(int ready_pipe, const std::vector<int>& inherited_descriptors) {
  for (const int descriptor : inherited_descriptors) close(descriptor);
  setsid();
  MENDFS_CHECK(chdir("/") == 0);
  const int null_device = open("/dev/null", O_RDWR | O_CLOEXEC);
  MENDFS_CHECK(null_device >= 0);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device, stream);
  close(null_device);
  MENDFS_CHECK(write(ready_pipe, "+", 1) == 1 || errno == EPIPE);
  close(ready_pipe);
}

// True for `mendfs mount --config /mnt/frames /etc/mendfs`.
bool HasSwappedPaths(const MountOptions& options) {
  std::error_code error;
  return is_directory(options.config_path, error) && exists(options.mount_point / "cluster.toml", error);
}

void CoverMountPoint(const MountOptions& options) {
  if (HasSwappedPaths(options)) return;
  const std::filesystem::path& mount_point = options.mount_point;
  if (const Result<> result = AddFailedMount(mount_point); !result)
    spdlog::warn("the local directory {} stays accessible: {}", mount_point.string(), result.error().message);
}

Result<> ReplaceFailedMount(MountOptions options) {
  RETURN_IF_ERROR(ExtractOwnOptions(options));
  options.attach_mount = MountInPlaceOfFailedMount;
  return RunMount(options);
}

Result<> MountInForeground(MountOptions options) {
  bool was_mounted = false;
  options.on_mounted = [&] { was_mounted = true; };
  Result<> result = ReplaceFailedMount(options);
  if (!result && !was_mounted) CoverMountPoint(options);
  return result;
}

// Returns in the parent once mounted, and in the child once unmounted. The child prints its own errors.
Result<> MountInBackground(MountOptions options) {
  options.config_path = absolute(options.config_path);
  const std::vector<int> inherited_descriptors = ListInheritedDescriptors();
  std::array<int, 2> ready_pipe{};
  if (pipe2(ready_pipe.data(), O_CLOEXEC) != 0) return MakeError(errno, "cannot create a pipe");
  const pid_t child_id = fork();
  if (child_id < 0) return MakeError(errno, "cannot fork");
  if (child_id == 0) {
    close(ready_pipe[0]);
    RestartAllocatorThread();
    constexpr size_t kMaxEarlyLineCount = 64;
    const auto early_lines = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(kMaxEarlyLineCount);
    spdlog::default_logger()->sinks().push_back(early_lines);
    options.on_mounted = [&] {
      LogToSyslog();
      for (const auto& line : early_lines->last_raw()) spdlog::log(line.level, line.payload);
      DetachFromCaller(ready_pipe[1], inherited_descriptors);
    };
    return ReplaceFailedMount(options);
  }
  close(ready_pipe[1]);
  if (char ready = 0; read(ready_pipe[0], &ready, 1) == 1) return {};
  waitpid(child_id, nullptr, 0);
  CoverMountPoint(options);
  throw CLI::RuntimeError(1);
}

void AddMountCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& mount = *app.add_subcommand("mount", "Mount the file system; returns once it is mounted");
  mount.footer("Unmount with `umount MOUNT_POINT` or `fusermount3 -u MOUNT_POINT`.");
  AddConfigOption(mount, arguments->options.config_path);
  mount.add_option("MOUNT_POINT", arguments->options.mount_point, "An existing directory")->required();
  mount
      .add_option("-o", arguments->options.fuse_options,
                  "Comma-separated mount options, such as ro,outage_timeout=900")
      ->delimiter(',')
      ->allow_extra_args(false);
  mount.add_flag("-f,--foreground", arguments->is_foreground,
                 "Run until unmounted, and log to stderr instead of syslog");
  // Only mount.mendfs uses it. The empty group hides it from the help.
  mount.add_flag("--check-remount", arguments->checks_remount)->group("");
  SetAction(mount, [arguments]() -> Result<> {
    if (arguments->checks_remount) return CheckRemount(arguments->options);
    // "." would resolve to the directory below a failed mount.
    arguments->options.mount_point = absolute(arguments->options.mount_point);
    return arguments->is_foreground ? MountInForeground(arguments->options)
                                    : MountInBackground(arguments->options);
  });
}

const CommandRegistration kMountRegistration(AddMountCommand);

}  // namespace
}  // namespace mendfs
