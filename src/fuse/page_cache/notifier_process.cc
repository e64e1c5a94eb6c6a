#include "fuse/page_cache/notifier_process.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <mntent.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <memory>
#include <vector>

#include "base/result.h"
#include "fuse/caller/thread_credentials.h"
#include "fuse/caller/thread_pool.h"
#include "fuse/page_cache/page_watchdog.h"
#include "mendfs/types.h"
#include "protocol/keys.h"

namespace mendfs::fuse {
namespace {

// A user's other processes can exhaust its limit of threads later.
constexpr size_t kMinThreadCount = 5;
constexpr int kMaxReloadCount = 8;

struct Message {
  Notification notification;
  std::array<char, PATH_MAX> path{};
};

// The kernel reads `payload_size` more bytes from address 0, which fails with EFAULT.
template <typename Fields>
void WriteNotification(int device, fuse_notify_code code, Fields fields, uint32_t payload_size) {
  fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(header) + sizeof(fields) + payload_size),
                            .error = code};
  const std::array<iovec, 3> parts = {
      {{&header, sizeof(header)}, {&fields, sizeof(fields)}, {nullptr, payload_size}}};
  // ENOENT means that the kernel has no copy of the node.
  std::ignore = writev(device, parts.data(), parts.size());
}

// Sends no request to a FUSE file system. Returns 0 unless `path` is on `device_number`.
FileId FindFileId(const std::filesystem::path& path, dev_t device_number) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return 0;
  return makedev(status.stx_dev_major, status.stx_dev_minor) == device_number ? status.stx_ino : 0;
}

// Returns the mount's current path if it has been moved from `mount_point`.
std::filesystem::path FindMountPoint(const std::filesystem::path& mount_point, dev_t device_number,
                                     FileId root_id) {
  if (FindFileId(mount_point, device_number) != 0) return mount_point;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  std::array<char, size_t{4} * PATH_MAX> line{};
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    if (std::string_view(entry.mnt_type) == "fuse.mendfs" &&
        FindFileId(entry.mnt_dir, device_number) == root_id)
      return entry.mnt_dir;
  }
  return mount_point;
}

// False if the kernel's copy has other permissions or a larger size than `reply`.
bool HasAppliedReply(int descriptor, const struct statx& reply) {
  struct statx cached = {};
  return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) == 0 &&
         cached.stx_mode == reply.stx_mode && cached.stx_uid == reply.stx_uid &&
         cached.stx_gid == reply.stx_gid && cached.stx_size <= reply.stx_size;
}

// The functions of a reload return an errno, as described at Notification::Kind::kReloadAttributes.
int CheckCachedSize(int directory, const char* path, const Notification& notification) {
  struct statx cached = {};
  if (statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) != 0 ||
      makedev(cached.stx_dev_major, cached.stx_dev_minor) != notification.device_number)
    return EPERM;
  return S_ISREG(cached.stx_mode) && cached.stx_size > notification.size ? EAGAIN : 0;
}

// Closes `descriptor`, which may be invalid.
int ReloadAndClose(int descriptor, const Notification& notification) {
  // The kernel discards the first reply if it applies an older one meanwhile. Whichever reply then overtakes
  // the second was requested after that, and is current too. The invalidation for a recall can discard
  // either.
  bool is_reloaded = descriptor >= 0;
  struct statx status = {};
  for (int count = 0; count < kMaxReloadCount && is_reloaded; ++count) {
    is_reloaded = statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) == 0;
    if (count > 0 && HasAppliedReply(descriptor, status)) break;
  }
  const int error_code = is_reloaded ? CheckCachedSize(descriptor, "", notification) : EPERM;
  close(descriptor);
  return error_code;
}

int ReloadByHandle(const std::filesystem::path& mount_point, const Notification& notification) {
  if (geteuid() != 0 || FindFileId(mount_point, notification.device_number) == 0) return EPERM;
  // The header of a file_handle, and the kernel's encoding of a FUSE node.
  constexpr uint32_t kFuseHandleType = 0x81;
  std::array<uint32_t, 5> handle = {
      3 * sizeof(uint32_t), kFuseHandleType, static_cast<uint32_t>(notification.node_id >> 32U),
      static_cast<uint32_t>(notification.node_id), static_cast<uint32_t>(notification.generation)};
  const int root = open(mount_point.c_str(), O_RDONLY | O_DIRECTORY);
  const int file = open_by_handle_at(root, reinterpret_cast<file_handle*>(handle.data()), O_PATH);
  close(root);
  return ReloadAndClose(file, notification);
}

int ReloadByPath(const std::filesystem::path& path, const Notification& notification) {
  if (FindFileId(path, notification.device_number) != notification.file_id) return EPERM;
  return ReloadAndClose(open(path.c_str(), O_PATH), notification);
}

// Uses all the thread's descriptors of the file, because they may belong to different nodes.
int ReloadByDescriptors(pid_t thread_id, const Notification& notification) {
  int error_code = EPERM;
  if (thread_id == 0 || !IsProcOfOwnNamespace()) return error_code;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && entry != end; entry.increment(error)) {
    const int code = ReloadByPath(entry->path(), notification);
    if (code != EPERM && error_code != EAGAIN) error_code = code;
  }
  return error_code;
}

// Two lookups, for the reason in ReloadAndClose.
int ReloadByLookup(const std::filesystem::path& mount_point, const std::string& name,
                   const Notification& notification) {
  const std::filesystem::path path = mount_point / name;
  if (FindFileId(mount_point, notification.device_number) == 0 ||
      FindFileId(path, notification.device_number) != notification.file_id)
    return EPERM;
  return CheckCachedSize(AT_FDCWD, path.c_str(), notification);
}

// Returns an errno. The result may be on another file system, if one is mounted on the directory.
int LookUpPath(const std::filesystem::path& mount_point, const std::string& path, dev_t device_number) {
  if (FindFileId(mount_point, device_number) == 0) return EPERM;
  struct statx status = {};
  const int flags = AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT;
  if (statx(AT_FDCWD, (mount_point / path).c_str(), flags, 0, &status) == 0) return 0;
  return errno == EACCES ? EPERM : EAGAIN;
}

// Returns an errno.
int Perform(int device, const std::filesystem::path& initial_mount_point, const Notification& notification,
            const std::string& path) {
  const uint64_t node_id = notification.node_id;
  std::filesystem::path mount_point;  // Only a reload needs it, and may allocate memory.
  if (notification.device_number != 0)
    mount_point = FindMountPoint(initial_mount_point, notification.device_number, notification.root_id);
  switch (notification.kind) {
    case Notification::Kind::kInvalidatePages:
      WriteNotification(device, FUSE_NOTIFY_INVAL_INODE,
                        fuse_notify_inval_inode_out{node_id, static_cast<int64_t>(notification.offset),
                                                    static_cast<int64_t>(notification.size)},
                        0);
      break;
    case Notification::Kind::kSetPageDeadline:
      return EINVAL;
    case Notification::Kind::kRaiseSize:
    case Notification::Kind::kRaiseSizeBesideRead:
      // A store of the last byte raises i_size before it copies the byte. The failed copy changes no page.
      WriteNotification(device, FUSE_NOTIFY_STORE,
                        fuse_notify_store_out{.nodeid = node_id, .offset = notification.size - 1, .size = 1},
                        1);
      break;
    case Notification::Kind::kReloadByLookup:
      return ReloadByLookup(mount_point, path, notification);
    case Notification::Kind::kReloadByPath:
      if (FindFileId(mount_point, notification.device_number) == 0) return EPERM;
      return ReloadByPath(mount_point / path, notification);
    case Notification::Kind::kLookUpPath:
      return LookUpPath(mount_point, path, notification.device_number);
    case Notification::Kind::kReloadAttributes:
      int error_code = ReloadByHandle(mount_point, notification);
      for (const pid_t thread_id : notification.thread_ids) {
        if (error_code == EPERM) error_code = ReloadByDescriptors(thread_id, notification);
      }
      return error_code;
  }
  return 0;
}

// Returns when the connection has ended.
void FailRequests(int device) {
  std::vector<fuse_in_header> request(2 * kMaxAtomicBytes / sizeof(fuse_in_header));
  while (read(device, request.data(), request.size() * sizeof(fuse_in_header)) > 0 || errno == ENOENT) {
    const fuse_out_header reply = {.len = sizeof(reply), .error = -ENOTCONN, .unique = request[0].unique};
    std::ignore = write(device, &reply, sizeof(reply));
  }
}

}  // namespace

std::string MakeReloadName(uint64_t node_id) { return fmt::format(".mendfs-reload-{}", node_id); }

void RunNotifierProcess(int socket, int device, DeadlineTable& deadlines,
                        const std::filesystem::path& mount_point) {
  prctl(PR_SET_NAME, "mendfs-notify");
  // A signal to the process group that has started the mount must not stop or kill this process.
  setsid();
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) std::ignore = std::signal(signal_number, SIG_IGN);
  MENDFS_CHECK(chdir("/") == 0);
  const auto [low, high] =
      std::minmax<unsigned>({static_cast<unsigned>(socket), static_cast<unsigned>(device)});
  if (low > 0) close_range(0, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  close_range(high + 1, ~0U, 0);
  // The process exits once the mount has closed the socket and every notification has returned.
  std::shared_ptr<void> exit_guard(nullptr, [](void*) { _exit(0); });
  // One file whose set is unreachable must not delay the notifications of the others.
  ThreadPool threads(kMinThreadCount);
  PageWatchdog watchdog(
      threads, deadlines,
      [device, weak_guard = std::weak_ptr(exit_guard)](uint64_t node_id, uint64_t offset, uint64_t length) {
        const std::shared_ptr<void> guard = weak_guard.lock();
        Perform(device, {}, {.node_id = node_id, .size = length, .offset = offset}, {});
      });
  std::ignore = threads.Run([&watchdog, exit_guard] { watchdog.Run(); });
  std::vector<WatchedCall> raises;  // A raise has taken effect once it blocks.
  for (Message message; recv(socket, &message, sizeof(message), 0) > 0; message = {}) {
    const Notification notification = message.notification;
    const auto reply = [socket, id = notification.id](int error_code) {
      const NotificationResult result{id, error_code};
      send(socket, &result, sizeof(result), MSG_NOSIGNAL);
    };
    const auto perform = [device, &mount_point, notification, path = std::string(message.path.data()),
                          exit_guard] { return Perform(device, mount_point, notification, path); };
    std::erase_if(raises, [](const WatchedCall& call) { return call.HasFinished(); });
    if (notification.kind == Notification::Kind::kSetPageDeadline) {
      watchdog.SetDeadline({notification.node_id, notification.size}, notification.deadline);
    } else if (notification.kind == Notification::Kind::kRaiseSize) {
      raises.emplace_back(threads, [reply, perform] { reply(perform()); });
    } else if (notification.kind == Notification::Kind::kRaiseSizeBesideRead) {
      std::ignore = threads.Run([reply, call = raises.emplace_back(threads, perform)] {
        call.WaitWhileRunning();
        reply(0);
      });
    } else {
      const bool is_reload = notification.kind == Notification::Kind::kReloadAttributes;
      const auto run = [reply, perform, earlier_raises = is_reload ? raises : std::vector<WatchedCall>()] {
        for (const WatchedCall& call : earlier_raises) call.WaitWhileRunning();
        reply(perform());
      };
      if (!threads.Run(run)) reply(ENOMEM);
    }
  }
  watchdog.Stop();
  exit_guard.reset();
  FailRequests(device);
  _exit(0);
}

}  // namespace mendfs::fuse
