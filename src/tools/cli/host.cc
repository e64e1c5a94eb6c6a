#include "tools/cli/host.h"

#include <arpa/inet.h>
#include <mntent.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <random>

#include "runtime/address.h"

namespace mendfs {
namespace {

constexpr std::string_view kMountType = "fuse.mendfs";
constexpr uint16_t kFirstPort = 20000;
constexpr uint16_t kFirstEphemeralPort = 32768;
// Without it, connect() retransmits a dropped SYN for two minutes.
constexpr timeval kConnectTimeout{.tv_sec = 1};

// Whether `operation`, which is bind or connect, succeeds on a new socket.
bool ProbeAddress(const Address& address, decltype(&connect) operation) {
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = htons(address.port)};
  if (inet_pton(AF_INET, address.host.c_str(), &endpoint.sin_addr) != 1) return false;
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const bool succeeded =
      setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof(kConnectTimeout)) == 0 &&
      operation(descriptor, reinterpret_cast<sockaddr*>(&endpoint), sizeof(endpoint)) == 0;
  close(descriptor);
  return succeeded;
}

}  // namespace

bool IsMountPoint(const std::filesystem::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (path == entry->mnt_dir && (entry->mnt_type == kMountType || entry->mnt_fsname == kFailedSourceName))
      return true;
  }
  return false;
}

Result<> RunLazyUnmount(const std::filesystem::path& path) {
  const std::array<const char*, 5> arguments = {"fusermount3", "-u", "-z", path.c_str(), nullptr};
  pid_t child_id = 0;
  const int error_code =
      posix_spawnp(&child_id, arguments[0], nullptr, nullptr, const_cast<char**>(arguments.data()), environ);
  if (error_code != 0) return MakeError(error_code, "cannot run fusermount3");
  waitpid(child_id, nullptr, 0);
  return {};
}

Result<> DetachMount(const std::filesystem::path& path) {
  if (!IsMountPoint(path)) return {};
  RETURN_IF_ERROR(RunLazyUnmount(path));
  if (IsMountPoint(path)) return MakeError(EBUSY, "fusermount3 did not unmount {}", path.string());
  return {};
}

Result<std::vector<std::string>> AllocateLoopbackAddresses(size_t count) {
  std::random_device random;
  std::uniform_int_distribution octet(1, 254);
  const std::string host = fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
  std::vector<std::string> addresses;
  for (uint16_t port = kFirstPort; addresses.size() < count; ++port) {
    if (port == kFirstEphemeralPort) return MakeError(EADDRNOTAVAIL, "{} lacks {} free ports", host, count);
    if (ProbeAddress({host, port}, bind)) addresses.push_back(fmt::format("{}:{}", host, port));
  }
  return addresses;
}

bool IsListening(const std::string& address) {
  const Result<Address> parsed = ParseAddress(address);
  return parsed && ProbeAddress(*parsed, connect);
}

}  // namespace mendfs
