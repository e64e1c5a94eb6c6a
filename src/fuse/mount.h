// Mounts a cluster through FUSE.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

// An extended attribute of a mount: the comma-separated options of mendfs that are in effect.
inline constexpr const char* kOptionsAttributeName = "system.mendfs.options";

// Mounts a FUSE session at a directory, in the mount namespace of the calling thread.
using MountFunction = std::function<Result<>(const std::filesystem::path& directory)>;

struct MountOptions {
  std::filesystem::path config_path;
  std::filesystem::path mount_point;
  // Mount even if the root's replica set does not answer. It is off because a wrong address then gives only a
  // warning. The helper for mount(8) turns it on, so that a machine may boot before the servers. See
  // journal/packaging.md.
  bool allows_unavailable = false;
  bool buffers_writes = false;  // See fuse::Adapter::buffers_writes.
  bool caches_reads = false;    // See fuse::Adapter::caches_reads.
  // Lets the kernel cache attributes and the names of busy directories, which saves up to two requests to the
  // mount for each component of a path. It is off because the kernel starts a timeout only when the calling
  // thread runs again, so a thread that stalls for 0.25 s can leave an old name. Turn it on where processors
  // are never saturated. See journal/bugs/stalled-thread-caches-old-name.md.
  bool caches_paths = false;
  bool uses_leases = true;  // Without leases, every lookup and read asks a quorum.
  // Lets a virtual machine use leases. It is off because a guest could then read old data after a pause. Turn
  // it on for a guest that is never paused, saved or migrated. See journal/paused-virtual-machines.md.
  bool is_never_paused = false;
  // See Timing::outage_timeout. It is zero because the refusal tells a program of the outage at once. Set it
  // where jobs should outlast one. See journal/outage-wait.md.
  std::chrono::seconds outage_timeout{};
  // The directory that the mount point shows, as a path from the root of the file system. It is empty because
  // most nodes need every tree. Set it to give a container or a share one tree. It does not restrict the
  // client key. See journal/client-packages.md.
  std::string subdirectory;
  // Makes user id 0 act as kSquashedId. It is off because root then cannot administer files, and the kernel
  // caches no name. Turn it on where jobs run as root. See journal/client-packages.md.
  bool squashes_root = false;
  // The other values of "-o", for libfuse, such as "ro" and "noexec".
  std::vector<std::string> fuse_options;
  // Must call `mount` once, and leave the new mount at `mount_point`. An error fails the mount.
  std::function<Result<>(const std::filesystem::path& mount_point, const MountFunction& mount)> attach_mount =
      [](const std::filesystem::path& path, const MountFunction& mount) { return mount(path); };
  // Optional. Called once, when the mount point serves requests. It must not access the mount point.
  std::function<void()> on_mounted;
};

// Fails if libfuse rejects one of `options.fuse_options`.
Result<> CheckFuseOptions(const MountOptions& options);

// Leaves a FUSE mount without a process, in which calls fail with ENOTCONN.
Result<> MountDisconnected(const std::filesystem::path& mount_point, std::string_view source_name);

// Serves the mount on the calling thread until it is unmounted or the process gets SIGTERM or SIGINT.
Result<> RunMount(const MountOptions& options);

}  // namespace mendfs
